//! Authenticated, framed connections between nodes, and the cluster configuration.
//!
//! Invariants:
//! - A [`Connection`] exists only after both sides agreed on one of [`PROTOCOL_VERSIONS`] and the
//!   [`ClusterId`]. Over TCP, both sides have also proved their [`Role`] with a certificate.
//! - A frame has at most [`MAX_FRAME_BYTES`], and a reader allocates only for bytes that arrived.
//! - Cluster code opens sockets through a [`Network`] and blocks only in [`run_blocking`], so the
//!   simulator can run it on one thread.

mod api_certificate;
mod blocking;
mod config;
mod credentials;
mod endpoint;
mod frame;
mod handshake;
mod mark_key;
mod memory;
mod network;
mod reloading;
mod revocation;
mod rotation;
mod tls;

pub use blocking::{run_blocking, set_inline_blocking};
pub use config::{ClusterConfig, ClusterId, ConfigError, Member, ReplicaId, split_address};
pub use credentials::Credentials;
pub use endpoint::{Acceptor, ApiClient, Connection, Endpoint, is_refusal};
pub use frame::{FrameReader, FrameWriter, Input, MAX_FRAME_BYTES};
pub use handshake::{PROTOCOL_VERSIONS, Role};
pub use memory::MemoryNetwork;
pub use network::{BoxStream, Listener, Network, Stream, TcpNetwork};
pub use reloading::Reloading;
pub use rotation::RotationStage;
pub use shunter_encoding::{decode_message, encode_message};
