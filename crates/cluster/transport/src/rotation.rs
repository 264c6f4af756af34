//! Replaces all credentials in three stages. The files of adjacent stages work together, in any
//! mixture, so they need not reach the machines at the same time (`journal/decisions/credential-rotation.md`).

use std::io::ErrorKind;

use crate::config::{PRIVATE_MODE, write_file_with_template};
use crate::credentials::{
    AUTHORITY_CERTIFICATE_FILE, AUTHORITY_KEY_FILE, OTHER_TOKEN_FILE, TOKEN_FILE,
    get_identity_file_name,
};
use crate::mark_key::MARK_KEY_FILE;
use crate::{ConfigError, Credentials, Role};

/// Holds the new credentials until the end of a rotation.
const NEXT_DIRECTORY: &str = "next";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RotationStage {
    /// The old credentials are used, and both are accepted.
    Accept = 1,
    /// The new credentials are used, and both are accepted.
    Switch = 2,
    /// Only the new credentials are accepted.
    Revoke = 3,
}

impl Credentials {
    /// Rewrites the files for `stage`. A repeated call completes an interrupted one.
    pub fn enter_rotation_stage(&self, stage: RotationStage) -> Result<(), ConfigError> {
        let next = Self::new(self.directory.join(NEXT_DIRECTORY));
        let expected_stage = next.read_completed_stage()?.unwrap_or(0) + 1;
        if ![expected_stage - 1, expected_stage].contains(&(stage as u8)) {
            let cause = format!("the next stage is {expected_stage}, not {}", stage as u8);
            return Err(ConfigError::new(&self.directory, cause));
        }
        match stage {
            RotationStage::Accept => self.accept_credentials(&next)?,
            RotationStage::Switch => {
                let identities = [Role::Coordinator, Role::Worker].map(get_identity_file_name);
                for name in [AUTHORITY_KEY_FILE, TOKEN_FILE, &identities[0], &identities[1]] {
                    self.write_file(name, &next.read_file(name)?)?;
                }
            }
            RotationStage::Revoke => {
                self.write_file(AUTHORITY_CERTIFICATE_FILE, &next.read_authority_certificate()?)?;
                // Copying the directory distributes an empty file, but not a deletion.
                self.write_file(OTHER_TOKEN_FILE, "")?;
                // A stage without the other files of `next` could be neither repeated nor completed.
                next.write_file("stage", "")?;
                return next.remove_directory();
            }
        }
        next.write_file("stage", &(stage as u8).to_string())
    }

    fn read_completed_stage(&self) -> Result<Option<u8>, ConfigError> {
        Ok(self.read_optional_file("stage")?.and_then(|text| text.parse().ok()))
    }

    fn accept_credentials(&self, next: &Self) -> Result<(), ConfigError> {
        // Fails where the credentials are incomplete, before anything is written.
        self.read_coordinator_secret()?;
        if next.read_completed_stage()?.is_none() {
            next.remove_directory()?;
            next.generate_files()?;
        }
        self.write_secret(MARK_KEY_FILE, AUTHORITY_KEY_FILE, &self.extend_mark_key(next)?)?;
        let certificates = self.read_authority_certificate()?;
        let certificate = next.read_authority_certificate()?;
        if !certificates.contains(&certificate) {
            let text = format!("{}\n{certificate}", certificates.trim_end());
            self.write_file(AUTHORITY_CERTIFICATE_FILE, &text)?;
        }
        let tokens = format!("{}\n{}\n", self.read_api_token()?, next.read_api_token()?);
        self.write_secret(OTHER_TOKEN_FILE, TOKEN_FILE, &tokens)
    }

    /// Whoever reads the file `template_name` can read the file `name`, also after `sudo`.
    fn write_secret(&self, name: &str, template_name: &str, text: &str) -> Result<(), ConfigError> {
        let [path, template_path] = [name, template_name].map(|name| self.directory.join(name));
        write_file_with_template(&path, text, PRIVATE_MODE, &template_path)
    }

    fn remove_directory(&self) -> Result<(), ConfigError> {
        match std::fs::remove_dir_all(&self.directory) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                Err(ConfigError::new(&self.directory, error))
            }
            _ => Ok(()),
        }
    }
}
