//! The certificates with which a coordinator serves HTTPS.

use std::path::Path;
use std::sync::Arc;

use rcgen::{ExtendedKeyUsagePurpose, Issuer, KeyPair};
use rustls::ServerConfig;
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::pki_types::{ServerName, UnixTime};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use crate::config::{PRIVATE_MODE, write_file};
use crate::credentials::{
    AUTHORITY_CERTIFICATE_FILE, AUTHORITY_KEY_FILE, AnyError, PROTOCOL_VERSIONS,
    describe_authority, issue_identity, parse_identity,
};
use crate::tls::get_crypto_provider;
use crate::{ConfigError, Credentials};

/// An optional chain and key that browsers trust.
const DASHBOARD_IDENTITY_FILE: &str = "dashboard.pem";

/// Clients verify the `issued_names` with `ca.pem`, so only another name gets `dashboard`.
#[derive(Debug)]
struct CertificateResolver {
    issued: Arc<CertifiedKey>,
    issued_names: Vec<String>,
    dashboard: Option<Arc<CertifiedKey>>,
}

impl CertificateResolver {
    fn find_dashboard_key(&self, name: &str) -> Option<&Arc<CertifiedKey>> {
        let is_issued = self.issued_names.iter().any(|other| other.eq_ignore_ascii_case(name));
        let key = self.dashboard.as_ref().filter(|_| !is_issued)?;
        let certificate = ParsedCertificate::try_from(&key.cert[0]).ok()?;
        verify_server_name(&certificate, &ServerName::try_from(name).ok()?).ok().map(|()| key)
    }
}

impl ResolvesServerCert for CertificateResolver {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let dashboard = hello.server_name().and_then(|name| self.find_dashboard_key(name));
        Some(dashboard.unwrap_or(&self.issued).clone())
    }
}

impl Credentials {
    /// Returns a server configuration with a certificate for `hosts` and the loopback names. Issuing
    /// it here lets a replica join under a host name that `init` did not know. It is kept at
    /// `cache_path`, so that a browser's exception for it survives a restart.
    pub fn create_api_server_config(
        &self,
        hosts: &[&str],
        cache_path: Option<&Path>,
    ) -> Result<ServerConfig, ConfigError> {
        let (key_pem, roots) = (self.read_file(AUTHORITY_KEY_FILE)?, self.load_roots()?);
        let dashboard_pem = self.read_optional_file(DASHBOARD_IDENTITY_FILE)?;
        let dashboard = self.attribute_error(DASHBOARD_IDENTITY_FILE, || {
            dashboard_pem.as_deref().map(parse_certified_key).transpose()
        })?;
        self.attribute_error(AUTHORITY_KEY_FILE, || {
            // rustls matches an absolute name only without its final period, and OpenSSL only with it.
            let relative_hosts =
                Vec::from_iter(hosts.iter().filter_map(|host| host.strip_suffix('.')));
            let names = [&relative_hosts, hosts, &["localhost", "127.0.0.1", "::1"]].concat();
            let provider = get_crypto_provider();
            let load_key = |pem: &str| {
                let key = parse_certified_key(pem)?;
                verify_server_cert_signed_by_trust_anchor(
                    &ParsedCertificate::try_from(&key.cert[0])?,
                    &roots,
                    &[],
                    UnixTime::now(),
                    provider.signature_verification_algorithms.all,
                )
                .map_err(|error| {
                    format!("this key does not belong to {AUTHORITY_CERTIFICATE_FILE}: {error}")
                })?;
                Ok(key)
            };
            let issued =
                issue_cached_key(KeyPair::from_pem(&key_pem)?, &names, cache_path, load_key)?;
            let issued_names = names.into_iter().map(String::from).collect();
            let resolver = CertificateResolver { issued, issued_names, dashboard };
            Ok(ServerConfig::builder_with_provider(provider)
                .with_protocol_versions(PROTOCOL_VERSIONS)?
                .with_no_client_auth()
                .with_cert_resolver(Arc::new(resolver)))
        })
    }
}

fn parse_certified_key(pem: &str) -> Result<Arc<CertifiedKey>, AnyError> {
    let (chain, key) = parse_identity(pem)?;
    Ok(Arc::new(CertifiedKey::from_der(chain, key, &get_crypto_provider())?))
}

/// Replaces a cached key that `load_key` refuses.
fn issue_cached_key(
    authority_key: KeyPair,
    names: &[&str],
    cache_path: Option<&Path>,
    load_key: impl Fn(&str) -> Result<Arc<CertifiedKey>, AnyError>,
) -> Result<Arc<CertifiedKey>, AnyError> {
    let header = format!("Issued for {names:?} by\n{}", authority_key.public_key_pem());
    if let Some(text) = cache_path.and_then(|path| std::fs::read_to_string(path).ok())
        && let Some(Ok(key)) = text.strip_prefix(&header).map(&load_key)
    {
        return Ok(key);
    }
    let issuer = Issuer::new(describe_authority(), authority_key);
    let pem = issue_identity(&issuer, names, &[ExtendedKeyUsagePurpose::ServerAuth])?;
    if let Some(Err(error)) =
        cache_path.map(|path| write_file(path, &(header + &pem), PRIVATE_MODE))
    {
        tracing::warn!("the HTTPS certificate will change at the next start: {error}");
    }
    load_key(&pem)
}
