//! `cluster.toml`: the cluster id and the addresses at which nodes and clients first try.

use std::collections::BTreeSet;
use std::fmt;
use std::io::Write;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::Credentials;

const CONFIG_FORMAT_VERSION: u32 = 1;

pub type ReplicaId = u64;

/// A random value that keeps the nodes and disks of different clusters apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct ClusterId(pub u128);

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

impl From<ClusterId> for String {
    fn from(id: ClusterId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for ClusterId {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        u128::from_str_radix(&text, 16)
            .map(Self)
            .map_err(|_| format!("cluster_id {text:?} is not a 128-bit hexadecimal number"))
    }
}

/// One coordinator replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub id: ReplicaId,
    /// `HOST:PORT`. It serves the other replicas, the workers and HTTPS clients.
    pub address: String,
}

/// A configuration or credential file that is missing, unreadable or invalid.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct ConfigError {
    pub path: PathBuf,
    pub cause: String,
}

impl ConfigError {
    pub(crate) fn new(path: &Path, cause: impl ToString) -> Self {
        Self { path: path.to_owned(), cause: cause.to_string() }
    }
}

/// The contents of `cluster.toml`. The credentials are in `credentials/` beside it.
///
/// After the bootstrap the replicated membership is authoritative, and `replicas` is a list of
/// contacts: any live member names the leader and the other members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    format_version: u32,
    pub cluster_id: ClusterId,
    pub replicas: Vec<Member>,
    #[serde(skip)]
    path: PathBuf,
}

impl ClusterConfig {
    /// Generates a cluster id and credentials, then writes `output_directory/cluster.toml`.
    /// Refuses to overwrite an existing `cluster.toml` or credential.
    pub fn create(output_directory: &Path, replicas: Vec<Member>) -> Result<Self, ConfigError> {
        let path = output_directory.join("cluster.toml");
        if path.exists() {
            return Err(ConfigError::new(&path, "already exists; choose another directory"));
        }
        let cluster_id = ClusterId(rand::random());
        let config = Self { format_version: CONFIG_FORMAT_VERSION, cluster_id, replicas, path };
        config.validate_replicas()?;
        config.get_credentials().generate_files()?;
        config.save()?;
        Ok(config)
    }

    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        #[derive(Deserialize)]
        struct Versioned {
            format_version: u32,
        }
        let text = std::fs::read_to_string(path).map_err(|error| ConfigError::new(path, error))?;
        let convert_error = |error| ConfigError::new(path, error);
        let Versioned { format_version } = toml::from_str(&text).map_err(convert_error)?;
        if format_version != CONFIG_FORMAT_VERSION {
            let cause =
                format!("format_version is {format_version}, expected {CONFIG_FORMAT_VERSION}");
            return Err(ConfigError::new(path, cause));
        }
        let config =
            Self { path: path.to_owned(), ..toml::from_str(&text).map_err(convert_error)? };
        config.validate_replicas()?;
        Ok(config)
    }

    /// Rewrites the file atomically, for example after a change to `replicas`.
    pub fn save(&self) -> Result<(), ConfigError> {
        self.validate_replicas()?;
        let text = toml::to_string(self).map_err(|error| ConfigError::new(&self.path, error))?;
        write_file(&self.path, &text, PUBLIC_MODE)
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn find_member(&self, id: ReplicaId) -> Option<&Member> {
        self.replicas.iter().find(|member| member.id == id)
    }

    pub fn get_credentials(&self) -> Credentials {
        Credentials::new(self.path.with_file_name("credentials"))
    }

    fn validate_replicas(&self) -> Result<(), ConfigError> {
        let fail = |cause: String| Err(ConfigError::new(&self.path, cause));
        if self.replicas.is_empty() {
            return fail("replicas is empty".to_owned());
        }
        let (mut ids, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        for member in &self.replicas {
            if !ids.insert(member.id) {
                return fail(format!("replica id {} appears twice", member.id));
            }
            let address = &member.address;
            if split_address(address).is_none() {
                return fail(format!("address {address:?} is not of the form HOST:PORT"));
            }
            if !addresses.insert(address) {
                return fail(format!("address {address} appears twice"));
            }
        }
        Ok(())
    }
}

/// Splits `HOST:PORT` and removes the brackets of an IPv6 host.
pub fn split_address(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let host = host.strip_prefix('[').and_then(|host| host.strip_suffix(']')).unwrap_or(host);
    let is_name = !host.is_empty()
        && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
    (is_name || host.parse::<std::net::Ipv6Addr>().is_ok()).then_some((host, port.parse().ok()?))
}

pub(crate) const PUBLIC_MODE: u32 = 0o644;
pub(crate) const PRIVATE_MODE: u32 = 0o600;

/// Replaces `path` atomically and durably. An existing file keeps its mode and owner. A new one
/// never has wider permissions than `mode`, and belongs to the owner of its directory.
pub(crate) fn write_file(path: &Path, text: &str, mode: u32) -> Result<(), ConfigError> {
    write_file_with_template(path, text, mode, path)
}

/// As [`write_file`], but a new file gets the mode and the owner of `template_path`, if that exists.
/// Only root can set another owner. Any other user fails if the owner would lose the access.
pub(crate) fn write_file_with_template(
    path: &Path,
    text: &str,
    mode: u32,
    template_path: &Path,
) -> Result<(), ConfigError> {
    use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
    let write = || -> std::io::Result<()> {
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let directory = path.parent().ok_or(std::io::ErrorKind::IsADirectory)?;
        std::fs::create_dir_all(directory)?;
        let permissions = std::fs::Permissions::from_mode(mode);
        let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
        if let Ok(template) = path.metadata().or_else(|_| template_path.metadata()) {
            let is_readable_by_group =
                fchown(&file, None, Some(template.gid())).is_ok() && template.mode() & 0o040 != 0;
            let owner_change = fchown(&file, Some(template.uid()), None);
            if !is_readable_by_group && template.mode() & 0o004 == 0 {
                owner_change?;
            }
            file.as_file().set_permissions(template.permissions())?;
        } else {
            fchown(&file, Some(directory.metadata()?.uid()), None).ok();
        }
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        std::fs::File::open(directory)?.sync_all()
    };
    write().map_err(|error| ConfigError::new(path, error))
}
