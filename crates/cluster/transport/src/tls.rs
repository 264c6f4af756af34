//! Mutual TLS between nodes. A certificate names a role, not a host, so nodes can move.

use std::io;
use std::sync::Arc;

use rustls::ServerConfig;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use tokio_rustls::{StartHandshake, TlsConnector};

use crate::revocation::TrustPeriod;
use crate::{BoxStream, Role};

#[derive(Clone)]
pub(crate) struct NodeTls {
    pub server_config: Arc<ServerConfig>,
    pub connector: TlsConnector,
    pub trust_period: TrustPeriod,
}

/// Returns the subject alternative name in the certificates of `role`.
pub(crate) fn get_role_host_name(role: Role) -> &'static str {
    match role {
        Role::Coordinator => "coordinator.shunter.invalid",
        Role::Worker => "worker.shunter.invalid",
    }
}

fn get_server_name(role: Role) -> ServerName<'static> {
    ServerName::try_from(get_role_host_name(role)).expect("role host names are valid DNS names")
}

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds without cmake")]
pub(crate) fn get_crypto_provider() -> Arc<rustls::crypto::CryptoProvider> {
    use rustls::crypto::ring::{default_provider, kx_group};
    // A server selects P-384 whenever both sides have it, and it takes several times as long as the
    // rest of a handshake.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(rustls::crypto::CryptoProvider { kx_groups, ..default_provider() })
}

impl NodeTls {
    /// Fails unless the server holds a certificate for `server_role`.
    pub async fn connect(&self, stream: BoxStream, server_role: Role) -> io::Result<BoxStream> {
        let stream = self.connector.connect(get_server_name(server_role), stream).await?;
        Ok(self.trust_period.limit_stream(Box::new(stream)))
    }

    /// Returns the encrypted stream and the role in the client's certificate.
    pub async fn accept(&self, hello: StartHandshake<BoxStream>) -> io::Result<(BoxStream, Role)> {
        let stream = hello.into_stream(self.server_config.clone()).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let role = certificate.and_then(find_certified_role).ok_or_else(|| {
            io::Error::new(io::ErrorKind::PermissionDenied, "the client certificate has no role")
        })?;
        Ok((self.trust_period.limit_stream(Box::new(stream)), role))
    }
}

fn find_certified_role(certificate: &CertificateDer) -> Option<Role> {
    let certificate = ParsedCertificate::try_from(certificate).ok()?;
    [Role::Worker, Role::Coordinator].into_iter().find(|role| {
        rustls::client::verify_server_name(&certificate, &get_server_name(*role)).is_ok()
    })
}
