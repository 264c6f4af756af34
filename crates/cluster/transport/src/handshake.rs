//! The greeting that opens every connection.
//!
//! Layout: 4 bytes of magic, the highest protocol version, 16 bytes of cluster id, the role, the lowest
//! protocol version. A version is a little-endian `u32`. Up to version 3 the greeting ends after the role.

use std::{io, ops::RangeInclusive};

use shunter_encoding::create_invalid_data_error;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{BoxStream, ClusterId};

/// The versions of messages and commands that this build supports. A release that adds a version keeps
/// the previous one, so that the nodes of a cluster can be replaced one at a time.
pub const PROTOCOL_VERSIONS: RangeInclusive<u32> = 5..=6;
const MAGIC: [u8; 4] = *b"SHNT";

/// With `SHUNTER_TEST_NEXT_PROTOCOL` set, a debug build also offers the next version, so that one binary
/// can test a rolling upgrade. A release build ignores it, because a raised cluster version is permanent.
pub(crate) fn get_max_version() -> u32 {
    let is_next =
        cfg!(debug_assertions) && std::env::var_os("SHUNTER_TEST_NEXT_PROTOCOL").is_some();
    PROTOCOL_VERSIONS.end() + u32::from(is_next)
}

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

/// What a node states about itself.
pub(crate) struct Greeting {
    pub cluster_id: ClusterId,
    pub role: Role,
    pub versions: RangeInclusive<u32>,
}

/// Sends `own`, and returns the peer's greeting if it has the same cluster id and a common version.
pub(crate) async fn exchange_greetings(
    stream: &mut BoxStream,
    own: Greeting,
) -> io::Result<Greeting> {
    let (min_version, max_version) = own.versions.into_inner();
    let fields = [
        &MAGIC[..],
        &max_version.to_le_bytes(),
        &own.cluster_id.0.to_le_bytes(),
        &[own.role as u8],
        &min_version.to_le_bytes(),
    ];
    stream.write_all(&fields.concat()).await?;
    stream.flush().await?;

    if stream.read_u32_le().await?.to_le_bytes() != MAGIC {
        return Err(create_invalid_data_error("the peer is not a Shunter node"));
    }
    let peer_max_version = stream.read_u32_le().await?;
    if peer_max_version < min_version {
        return Err(create_invalid_data_error(format!(
            "the peer uses protocol version {peer_max_version}, expected at least {min_version}; upgrade the peer"
        )));
    }
    let cluster_id = ClusterId(stream.read_u128_le().await?);
    let (role_code, peer_min_version) = (stream.read_u8().await?, stream.read_u32_le().await?);
    if peer_min_version > max_version {
        return Err(create_invalid_data_error(format!(
            "the peer needs protocol version {peer_min_version}, expected at most {max_version}; upgrade this node"
        )));
    }
    if cluster_id != own.cluster_id {
        return Err(create_invalid_data_error(format!(
            "the peer belongs to cluster {cluster_id}, expected {}",
            own.cluster_id
        )));
    }
    let role = [Role::Coordinator, Role::Worker]
        .into_iter()
        .find(|role| *role as u8 == role_code)
        .ok_or_else(|| create_invalid_data_error(format!("unknown role code {role_code}")))?;
    Ok(Greeting { cluster_id, role, versions: peer_min_version..=peer_max_version })
}
