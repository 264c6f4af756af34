//! Confirms that a replica is a voter under the current leader.
//!
//! A heartbeat cannot prove that. It may have been delayed, or come from a leader without a quorum,
//! while an override has begun another history.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::node::Node;
use crate::peer_client::PeerClient;
use crate::replica::confirm_leadership;

/// Covers a new connection and a read at `MAX_ROUND_TRIP`.
const READINESS_TIMEOUT: Duration = Duration::from_secs(9);

/// Runs one check at a time, because the callers are not authenticated.
#[derive(Default)]
pub(crate) struct ReadinessChecker {
    started_check_count: AtomicU64,
    last_check: Mutex<CompletedCheck>,
}

#[derive(Default)]
struct CompletedCheck {
    /// The value of `started_check_count` during the check.
    number: u64,
    is_ready: bool,
}

impl ReadinessChecker {
    /// Returns the result of a check that has started after this call.
    pub async fn check_readiness(&self, node: &Arc<Node>) -> bool {
        let earlier_check_count = self.started_check_count.load(Ordering::SeqCst);
        let check = async {
            let mut last_check = self.last_check.lock().await;
            if last_check.number <= earlier_check_count {
                let number = self.started_check_count.fetch_add(1, Ordering::SeqCst) + 1;
                *last_check = CompletedCheck { number, is_ready: confirm_with_leader(node).await };
            }
            last_check.is_ready
        };
        let mut leadership = node.leadership.subscribe();
        tokio::select! {
            biased;
            _ = leadership.wait_for(|view| view.leader.is_none()) => false,
            is_ready = check => is_ready,
            () = sleep(READINESS_TIMEOUT) => false,
        }
    }
}

async fn confirm_with_leader(node: &Arc<Node>) -> bool {
    let Some(leader) = node.leadership.borrow().leader.clone() else { return false };
    if leader.id == node.id {
        return confirm_leadership(node).await.is_ok();
    }
    PeerClient::new(node.clone(), leader.id, leader.address).confirm_voter().await
}
