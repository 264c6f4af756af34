//! The greeting that opens every connection.
//!
//! Layout: 4 bytes of magic, the version (`u32`, little-endian), 16 bytes of cluster id, the role.
//! The first 8 bytes keep their meaning in every version.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::frame::create_invalid_data_error;
use crate::{BoxStream, ClusterId};

/// The version of every message between nodes.
pub const PROTOCOL_VERSION: u32 = 3;
const MAGIC: [u8; 4] = *b"SHNT";

/// What a node is, and so what it may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Coordinator = 1,
    Worker = 2,
}

impl Role {
    pub(crate) fn get_name(self) -> &'static str {
        match self {
            Self::Coordinator => "coordinator",
            Self::Worker => "worker",
        }
    }
}

/// Sends this node's greeting, checks the peer's, and returns the role that the peer claims.
pub(crate) async fn exchange_greetings(
    stream: &mut BoxStream,
    cluster_id: ClusterId,
    role: Role,
) -> io::Result<Role> {
    let greeting =
        [&MAGIC[..], &PROTOCOL_VERSION.to_le_bytes(), &cluster_id.0.to_le_bytes(), &[role as u8]];
    stream.write_all(&greeting.concat()).await?;
    stream.flush().await?;

    if stream.read_u32_le().await?.to_le_bytes() != MAGIC {
        return Err(create_invalid_data_error("the peer is not a Shunter node"));
    }
    let peer_version = stream.read_u32_le().await?;
    if peer_version != PROTOCOL_VERSION {
        return Err(create_invalid_data_error(format!(
            "the peer uses protocol version {peer_version}, expected {PROTOCOL_VERSION}"
        )));
    }
    let peer_cluster_id = ClusterId(stream.read_u128_le().await?);
    if peer_cluster_id != cluster_id {
        return Err(create_invalid_data_error(format!(
            "the peer belongs to cluster {peer_cluster_id}, expected {cluster_id}"
        )));
    }
    let role_code = stream.read_u8().await?;
    [Role::Coordinator, Role::Worker]
        .into_iter()
        .find(|role| *role as u8 == role_code)
        .ok_or_else(|| create_invalid_data_error(format!("unknown role code {role_code}")))
}
