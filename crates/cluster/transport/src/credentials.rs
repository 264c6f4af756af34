//! The files in `credentials/`, and the TLS configurations built from them.
//!
//! | Holder | Files |
//! |---|---|
//! | client | `ca.pem`, `api.token` |
//! | worker | `ca.pem`, `worker.pem` |
//! | coordinator | `ca.pem`, `ca.key`, `api.token`, `coordinator.pem`, `mark.key` |

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::config::{PRIVATE_MODE, PUBLIC_MODE, write_file};
use crate::mark_key::{MARK_KEY_FILE, format_mark_key};
use crate::revocation::TrustPeriod;
use crate::tls::{NodeTls, get_crypto_provider, get_role_host_name};
use crate::{ConfigError, Role};

pub(crate) const AUTHORITY_CERTIFICATE_FILE: &str = "ca.pem";
pub(crate) const AUTHORITY_KEY_FILE: &str = "ca.key";
pub(crate) const TOKEN_FILE: &str = "api.token";
/// Further tokens that a coordinator accepts during a rotation, one in each line.
pub(crate) const OTHER_TOKEN_FILE: &str = "rotation.tokens";

/// Explicit, because another crate in the build may enable TLS 1.2.
pub(crate) const PROTOCOL_VERSIONS: &[&rustls::SupportedProtocolVersion] =
    &[&rustls::version::TLS13];

pub(crate) type AnyError = Box<dyn std::error::Error>;

/// A credential directory. Each method reads only the files that it needs.
#[derive(Clone, Debug)]
pub struct Credentials {
    pub(crate) directory: PathBuf,
}

impl Credentials {
    pub(crate) fn new(directory: PathBuf) -> Self {
        Self { directory }
    }

    /// Returns the PEM certificate that verifies every API server of the cluster.
    pub fn read_authority_certificate(&self) -> Result<String, ConfigError> {
        self.read_file(AUTHORITY_CERTIFICATE_FILE)
    }

    /// Returns the bearer token of the API.
    pub fn read_api_token(&self) -> Result<String, ConfigError> {
        let text = self.read_file(TOKEN_FILE)?;
        match text.trim() {
            "" => Err(ConfigError::new(&self.directory.join(TOKEN_FILE), "the token is empty")),
            token if !token.bytes().all(|byte| matches!(byte, b' '..=b'~')) => {
                let message = "the token is not one line of printable ASCII characters";
                Err(ConfigError::new(&self.directory.join(TOKEN_FILE), message))
            }
            token => Ok(token.to_owned()),
        }
    }

    /// Returns the tokens of an administrator that a coordinator accepts, its own first.
    pub fn read_accepted_tokens(&self) -> Result<Vec<String>, ConfigError> {
        let text = self.read_optional_file(OTHER_TOKEN_FILE)?.unwrap_or_default();
        let other_tokens = text.split_whitespace().map(String::from);
        Ok([self.read_api_token()?].into_iter().chain(other_tokens).collect())
    }

    /// Returns a client configuration that trusts only this cluster's API servers.
    pub fn create_api_client_config(&self) -> Result<ClientConfig, ConfigError> {
        let roots = self.load_roots()?;
        self.attribute_error(AUTHORITY_CERTIFICATE_FILE, || {
            Ok(ClientConfig::builder_with_provider(get_crypto_provider())
                .with_protocol_versions(PROTOCOL_VERSIONS)?
                .with_root_certificates(roots)
                .with_no_client_auth())
        })
    }

    pub(crate) fn load_node_tls(
        &self,
        role: Role,
        previous_period: Option<&TrustPeriod>,
    ) -> Result<NodeTls, ConfigError> {
        let roots = Arc::new(self.load_roots()?);
        let file_name = get_identity_file_name(role);
        let pem = self.read_file(&file_name)?;
        self.attribute_error(&file_name, || {
            let (chain, key) = parse_identity(&pem)?;
            let provider = get_crypto_provider();
            let verifier =
                WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
            let server = ServerConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(PROTOCOL_VERSIONS)?
                .with_client_cert_verifier(verifier.build()?)
                .with_single_cert(chain.clone(), key.clone_key())?;
            let client = ClientConfig::builder_with_provider(provider)
                .with_protocol_versions(PROTOCOL_VERSIONS)?
                .with_root_certificates(roots.clone())
                .with_client_auth_cert(chain, key)?;
            Ok(NodeTls {
                server_config: Arc::new(server),
                connector: Arc::new(client).into(),
                trust_period: TrustPeriod::new(roots, previous_period),
            })
        })
    }

    pub(crate) fn generate_files(&self) -> Result<(), ConfigError> {
        let files = self.attribute_error("", || {
            let key = generate_key()?;
            let certificate = describe_authority().self_signed(&key)?;
            let token = format!("{:032x}{:032x}\n", rand::random::<u128>(), rand::random::<u128>());
            let mut files = vec![
                (AUTHORITY_CERTIFICATE_FILE.to_owned(), certificate.pem()),
                (AUTHORITY_KEY_FILE.to_owned(), key.serialize_pem()),
                (TOKEN_FILE.to_owned(), token),
                (MARK_KEY_FILE.to_owned(), format_mark_key(&key, &[&key])),
            ];
            let issuer = Issuer::new(describe_authority(), key);
            let usages = [ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
            for role in [Role::Coordinator, Role::Worker] {
                let pem = issue_identity(&issuer, &[get_role_host_name(role)], &usages)?;
                files.push((get_identity_file_name(role), pem));
            }
            Ok(files)
        })?;
        let mut paths = files.iter().map(|(name, ..)| self.directory.join(name));
        if let Some(path) = paths.find(|path| path.symlink_metadata().is_ok()) {
            let cause =
                "already exists, and may belong to another cluster; choose another directory";
            return Err(ConfigError::new(&path, cause));
        }
        self.attribute_error("", || {
            std::fs::create_dir_all(self.directory.parent().unwrap_or(&self.directory))?;
            Ok(DirBuilder::new().recursive(true).mode(0o700).create(&self.directory)?)
        })?;
        files.iter().try_for_each(|(name, text)| self.write_file(name, text))
    }

    pub(crate) fn load_roots(&self) -> Result<RootCertStore, ConfigError> {
        let pem = self.read_authority_certificate()?;
        self.attribute_error(AUTHORITY_CERTIFICATE_FILE, || {
            let mut roots = RootCertStore::empty();
            parse_certificates(&pem)?.into_iter().try_for_each(|root| roots.add(root))?;
            Ok(roots)
        })
    }

    pub(crate) fn read_file(&self, file_name: &str) -> Result<String, ConfigError> {
        self.attribute_error(file_name, || {
            let text = std::fs::read_to_string(self.directory.join(file_name))?;
            Ok(text.trim_start_matches('\u{feff}').to_owned())
        })
    }

    pub(crate) fn read_optional_file(
        &self,
        file_name: &str,
    ) -> Result<Option<String>, ConfigError> {
        self.directory.join(file_name).exists().then(|| self.read_file(file_name)).transpose()
    }

    pub(crate) fn write_file(&self, file_name: &str, text: &str) -> Result<(), ConfigError> {
        let mode = if file_name == AUTHORITY_CERTIFICATE_FILE { PUBLIC_MODE } else { PRIVATE_MODE };
        write_file(&self.directory.join(file_name), text, mode)
    }

    /// Runs `action` and names `file_name` in its error.
    pub(crate) fn attribute_error<T>(
        &self,
        file_name: &str,
        action: impl FnOnce() -> Result<T, AnyError>,
    ) -> Result<T, ConfigError> {
        action().map_err(|error| ConfigError::new(&self.directory.join(file_name), error))
    }
}

/// Does not depend on the cluster id, so that a cluster can adopt newly generated credentials.
pub(crate) fn describe_authority() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "Shunter cluster authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}

/// P-256, for which ring has assembly. Every worker makes a handshake after a failover.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

pub(crate) fn get_identity_file_name(role: Role) -> String {
    format!("{}.pem", role.get_name())
}

/// Returns a new certificate followed by its private key, as PEM.
pub(crate) fn issue_identity(
    issuer: &Issuer<KeyPair>,
    names: &[&str],
    usages: &[ExtendedKeyUsagePurpose],
) -> Result<String, AnyError> {
    let names: Vec<String> = names.iter().map(|name| (*name).to_owned()).collect();
    let mut parameters = CertificateParams::new(names)?;
    parameters.distinguished_name.push(DnType::CommonName, "Shunter node");
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages = usages.to_vec();
    // Python 3.13 verifies strictly and requires both key identifiers.
    parameters.use_authority_key_identifier_extension = true;
    parameters.is_ca = IsCa::ExplicitNoCa;
    let key = generate_key()?;
    Ok(parameters.signed_by(&key, issuer)?.pem() + &key.serialize_pem())
}

pub(crate) fn parse_identity(
    pem: &str,
) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), AnyError> {
    Ok((parse_certificates(pem)?, PrivateKeyDer::from_pem_slice(pem.as_bytes())?))
}

fn parse_certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>, AnyError> {
    let certificates: Vec<_> =
        CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?;
    if certificates.is_empty() {
        Err("the file has no certificate".into())
    } else {
        Ok(certificates)
    }
}
