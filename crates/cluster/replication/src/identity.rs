//! Keeps two live processes from acting as one replica.
//!
//! A second process with a copy of a data directory could otherwise complete a second quorum. The
//! member address decides between them: a replica accepts Raft requests only from the boot that
//! answers at the sender's address, and a process stops when another one answers at its own.
//! `admission.rs` covers an address that moves from one live process to another.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use shunter_transport::ReplicaId;
use tokio::time::sleep;

use crate::history::HistoryId;
use crate::messages::Hello;
use crate::node::Node;
use crate::peer_client::PeerClient;

const OWN_ADDRESS_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Fails unless the sender of `hello` is the process that last answered at its member address.
pub(crate) async fn verify_sender(node: &Arc<Node>, hello: &Hello) -> io::Result<()> {
    let Hello { sender_id, sender_boot_id, .. } = *hello;
    if node.peer_boot_ids.lock().get(&sender_id) == Some(&sender_boot_id) {
        return Ok(());
    }
    let address = (hello.sender_address.clone())
        .ok_or_else(|| io::Error::other(format!("replica {sender_id} has no member address")))?;
    if fetch_boot_id(node, sender_id, &address).await? != sender_boot_id {
        tracing::warn!(sender_id, address, "refusing a coordinator that is not at its address");
        return Err(io::Error::other(format!("another process is replica {sender_id}")));
    }
    Ok(())
}

/// Returns whether the sender of `hello` is admitted already, or answers at `address` now.
pub(crate) async fn may_admit_sender(
    node: &Arc<Node>,
    hello: &Hello,
    history_id: HistoryId,
    address: &str,
) -> bool {
    let Hello { sender_id, sender_boot_id, .. } = *hello;
    let get_admitted_id = || node.storage.log.get_admissions().get_boot_id(history_id, sender_id);
    let admitted_id = get_admitted_id();
    admitted_id == Some(sender_boot_id)
        || fetch_boot_id(node, sender_id, address).await.is_ok_and(|id| id == sender_boot_id)
            // A delayed answer can arrive after the sender's successor was admitted.
            && [admitted_id, Some(sender_boot_id)].contains(&get_admitted_id())
}

pub(crate) fn restart_replaced_boot(node: &Node) {
    node.request_restart(format!("another process was admitted as replica {}", node.id));
}

/// Returns when another process answers as this replica at its member address.
pub(crate) async fn detect_duplicate(node: &Arc<Node>) -> io::Error {
    loop {
        // An address that this machine cannot reach proves nothing: a NAT may not loop back.
        if let Some(address) =
            node.find_own_address().or_else(|| node.claimed_address.lock().clone())
            && let Ok(boot_id) = fetch_boot_id(node, node.id, &address).await
            && boot_id != node.seed
        {
            return io::Error::other(format!(
                "another coordinator with id {} is running at its member address {address}; give \
                 this one a new id and an empty data directory, and add it with `replica add`",
                node.id
            ));
        }
        sleep(OWN_ADDRESS_CHECK_INTERVAL).await;
    }
}

async fn fetch_boot_id(node: &Arc<Node>, id: ReplicaId, address: &str) -> io::Result<u64> {
    Ok(PeerClient::new(node.clone(), id, address.to_owned()).fetch_report().await?.boot_id)
}
