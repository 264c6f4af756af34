//! A node's identity on a network: it opens and accepts verified connections.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use rustls::ServerConfig;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_rustls::LazyConfigAcceptor;

use crate::handshake::{Greeting, PROTOCOL_VERSIONS, exchange_greetings, get_max_version};
use crate::tls::{NodeTls, get_role_host_name};
use crate::{
    BoxStream, ClusterConfig, ClusterId, ConfigError, FrameReader, FrameWriter, Listener, Network,
    Reloading, Role, TcpNetwork,
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Further clients wait in the kernel's backlog.
const MAX_PENDING_HANDSHAKES: usize = 4096;
const MAX_QUEUED_API_CLIENTS: usize = 1024;
/// `accept` fails immediately and repeatedly while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A connection whose peer is a verified node of this cluster.
pub struct Connection {
    pub peer_role: Role,
    /// The highest version that both sides support. Neither may send a variant of a later one.
    pub protocol_version: u32,
    pub peer_address: String,
    pub reader: FrameReader,
    pub writer: FrameWriter,
}

/// An encrypted stream from a client that is not a node.
pub struct ApiClient {
    pub stream: BoxStream,
    pub peer_address: String,
}

/// Opens and accepts connections as one role of one cluster. Clones are cheap.
#[derive(Clone)]
pub struct Endpoint {
    network: Arc<dyn Network>,
    cluster_id: ClusterId,
    role: Role,
    /// Clones share it.
    min_version: Arc<AtomicU32>,
    max_version: u32,
    tls: Option<Reloading<NodeTls>>,
    api: Option<(Reloading<ServerConfig>, mpsc::Sender<ApiClient>)>,
}

impl Endpoint {
    /// Creates an endpoint on TCP with mutual TLS. It reads only the credentials of `role`.
    pub fn new(config: &ClusterConfig, role: Role) -> Result<Self, ConfigError> {
        let mut trust_period = None;
        let tls = Some(Reloading::new(&config.get_credentials(), move |credentials| {
            let tls = credentials.load_node_tls(role, trust_period.as_ref())?;
            if trust_period.replace(tls.trust_period.clone()).is_some() {
                tracing::info!("loaded the changed credentials");
            }
            Ok(tls)
        })?);
        Ok(Self {
            network: Arc::new(TcpNetwork),
            cluster_id: config.cluster_id,
            role,
            min_version: Arc::new(AtomicU32::new(*PROTOCOL_VERSIONS.start())),
            max_version: get_max_version(),
            tls,
            api: None,
        })
    }

    /// Creates an endpoint without TLS, for a `network` that does not leave the process.
    pub fn new_in_process(network: Arc<dyn Network>, cluster_id: ClusterId, role: Role) -> Self {
        Self {
            network,
            cluster_id,
            role,
            min_version: Arc::new(AtomicU32::new(*PROTOCOL_VERSIONS.start())),
            max_version: *PROTOCOL_VERSIONS.end(),
            tls: None,
            api: None,
        }
    }

    /// Makes later listeners also serve TLS clients that do not ask for a node's server name, with
    /// `config`, and returns the queue of those clients. They are not authenticated.
    pub fn divert_api_clients(
        &mut self,
        config: Reloading<ServerConfig>,
    ) -> mpsc::Receiver<ApiClient> {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_API_CLIENTS);
        self.api = Some((config, sender));
        receiver
    }

    /// Replaces [`PROTOCOL_VERSIONS`], so that one build can test a cluster of several releases.
    pub fn with_protocol_versions(self, versions: RangeInclusive<u32>) -> Self {
        Self {
            min_version: Arc::new(AtomicU32::new(*versions.start())),
            max_version: *versions.end(),
            ..self
        }
    }

    pub fn get_protocol_versions(&self) -> RangeInclusive<u32> {
        self.min_version.load(Relaxed)..=self.max_version
    }

    /// Makes this endpoint and its clones refuse new connections with a peer that lacks `version`.
    pub fn raise_min_version(&self, version: u32) {
        self.min_version.fetch_max(version.min(self.max_version), Relaxed);
    }

    pub fn is_in_process(&self) -> bool {
        self.tls.is_none()
    }

    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id
    }

    /// Connects to the node at `address`, which must have `peer_role`. Times out after 10 s.
    pub async fn connect(&self, address: &str, peer_role: Role) -> io::Result<Connection> {
        let handshake = async {
            let mut stream = self.network.connect(address).await?;
            if let Some(tls) = &self.tls {
                stream = tls.get_current().connect(stream, peer_role).await?;
            }
            self.greet_peer(stream, address.to_owned(), Some(peer_role)).await
        };
        tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    /// Binds `address`. Handshakes run concurrently, so a silent client delays no other.
    pub async fn listen(&self, address: &str) -> io::Result<Acceptor> {
        let listener = self.network.listen(address).await.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
        })?;
        let local_address = listener.get_local_address()?;
        let (sender, connections) = mpsc::channel(MAX_PENDING_HANDSHAKES);
        let mut accept_task = JoinSet::new();
        accept_task.spawn(self.clone().accept_connections(listener, sender));
        Ok(Acceptor { local_address, connections, _accept_task: accept_task })
    }

    async fn accept_connections(
        self,
        mut listener: Box<dyn Listener>,
        sender: mpsc::Sender<Connection>,
    ) {
        // A permit covers the handshake and the queued connection, so the channel bounds both.
        while let Ok(permit) = sender.clone().reserve_owned().await {
            let (stream, peer_address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let endpoint = self.clone();
            tokio::spawn(async move {
                match endpoint.verify_client(stream, peer_address.clone()).await {
                    Ok(Some(connection)) => drop(permit.send(connection)),
                    Ok(None) => {}
                    Err(error) if is_refusal(&error) => {
                        tracing::warn!(peer_address, %error, "refused a connection");
                    }
                    Err(error) => tracing::debug!(peer_address, %error, "handshake interrupted"),
                }
            });
            // When all workers reconnect at once, their handshakes must not queue ahead of Raft.
            tokio::task::yield_now().await;
        }
    }

    /// Returns `None` for a client of the API.
    async fn verify_client(
        &self,
        stream: BoxStream,
        address: String,
    ) -> io::Result<Option<Connection>> {
        let handshake = async {
            let Some(tls) = &self.tls else {
                return self.greet_peer(stream, address, None).await.map(Some);
            };
            let hello = LazyConfigAcceptor::new(Default::default(), stream).await?;
            if let Some((config, api_clients)) = &self.api
                && hello.client_hello().server_name() != Some(get_role_host_name(self.role))
            {
                let stream = Box::new(hello.into_stream(config.get_current()).await?);
                // A full queue closes the connection.
                api_clients.try_send(ApiClient { stream, peer_address: address }).ok();
                return Ok(None);
            }
            let (stream, certified_role) = tls.get_current().accept(hello).await?;
            self.greet_peer(stream, address, Some(certified_role)).await.map(Some)
        };
        tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    async fn greet_peer(
        &self,
        mut stream: BoxStream,
        peer_address: String,
        expected_role: Option<Role>,
    ) -> io::Result<Connection> {
        let own = Greeting {
            cluster_id: self.cluster_id,
            role: self.role,
            versions: self.get_protocol_versions(),
        };
        let Greeting { role: peer_role, versions, .. } =
            exchange_greetings(&mut stream, own).await?;
        let protocol_version = self.max_version.min(*versions.end());
        if let Some(expected_role) = expected_role.filter(|role| *role != peer_role) {
            let message = format!("the peer claims role {peer_role:?}, expected {expected_role:?}");
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        let (reader, writer) = tokio::io::split(stream);
        let (reader, writer) = (FrameReader::new(reader), FrameWriter::new(writer));
        Ok(Connection { peer_role, protocol_version, peer_address, reader, writer })
    }
}

/// Returns whether a handshake failed because of the credentials, the cluster id or the version. The
/// operating system reports the rejection by a firewall or a route as `PermissionDenied` too.
pub fn is_refusal(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::PermissionDenied)
        && error.raw_os_error().is_none()
}

/// Yields the verified connections of one listening address. Dropping it releases the address.
pub struct Acceptor {
    local_address: String,
    connections: mpsc::Receiver<Connection>,
    _accept_task: JoinSet<()>,
}

impl Acceptor {
    /// Returns the next connection. Cancel safe.
    pub async fn accept(&mut self) -> Connection {
        match self.connections.recv().await {
            Some(connection) => connection,
            // The accept task ends before `self` only when the runtime shuts down.
            None => std::future::pending().await,
        }
    }

    pub fn get_local_address(&self) -> &str {
        &self.local_address
    }
}
