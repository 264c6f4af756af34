//! The file `mark.key`, which keeps commit marks valid through a rotation.
//!
//! It has the first key of the authority, and the public keys of the authorities that continue it.
//! Credentials with any other authority, such as those of a rehearsed restore, ignore the file.

use rcgen::KeyPair;

use crate::credentials::AUTHORITY_KEY_FILE;
use crate::{ConfigError, Credentials};

pub(crate) const MARK_KEY_FILE: &str = "mark.key";

pub(crate) fn format_mark_key(key: &KeyPair, authority_keys: &[&KeyPair]) -> String {
    let public_pems = authority_keys.iter().map(|key| key.public_key_pem());
    [key.serialize_pem()].into_iter().chain(public_pems).collect()
}

impl Credentials {
    /// Returns a constant secret that only coordinators hold.
    pub fn read_coordinator_secret(&self) -> Result<Vec<u8>, ConfigError> {
        Ok(self.read_mark_key()?.serialize_der())
    }

    /// Returns the content of `mark.key` for a rotation to `next`.
    pub(crate) fn extend_mark_key(&self, next: &Self) -> Result<String, ConfigError> {
        let (current_key, next_key) = (self.read_authority_key()?, next.read_authority_key()?);
        Ok(format_mark_key(&self.read_mark_key()?, &[&current_key, &next_key]))
    }

    fn read_authority_key(&self) -> Result<KeyPair, ConfigError> {
        let pem = self.read_file(AUTHORITY_KEY_FILE)?;
        self.attribute_error(AUTHORITY_KEY_FILE, || Ok(KeyPair::from_pem(&pem)?))
    }

    fn read_mark_key(&self) -> Result<KeyPair, ConfigError> {
        let authority_key = self.read_authority_key()?;
        let remove_whitespace = |text: &str| String::from_iter(text.split_whitespace());
        // A file of 0.3.0 names no authority.
        let is_applicable = |pem: &String| {
            !pem.contains("PUBLIC KEY")
                || remove_whitespace(pem)
                    .contains(&remove_whitespace(&authority_key.public_key_pem()))
        };
        match self.read_optional_file(MARK_KEY_FILE)?.filter(is_applicable) {
            Some(pem) => self.attribute_error(MARK_KEY_FILE, || Ok(KeyPair::from_pem(&pem)?)),
            None => Ok(authority_key),
        }
    }
}
