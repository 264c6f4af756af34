//! Passes proposals to Raft in the order of their calls, and holds them through late heartbeats.
//!
//! A leader appends nothing without a recent acknowledgement of a quorum, so that it can refuse a
//! write for certain. But a refusal restarts the scheduler and disconnects every worker, whose
//! handshakes then delay the heartbeats again.

use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::impls::ProgressResponder;
use openraft::raft::ClientWriteResult;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};

use crate::health::has_heard_from_quorum;
use crate::node::Node;
use crate::round_trips::MAX_ROUND_TRIP;
use crate::types::{Proposal, Raft, Types};

const PREFERRED_ACKNOWLEDGEMENT_AGE: Duration = Duration::from_millis(400);
/// The age counts from the sending of a heartbeat, so it is never below the round trip. Once the
/// preferred age was not met for [`SLOW_LINK_DELAY`], the round trip is added, up to this limit.
pub(crate) const MAX_ACKNOWLEDGEMENT_AGE: Duration = MAX_ROUND_TRIP;
const SLOW_LINK_DELAY: Duration = Duration::from_secs(1);
/// Proposals are refused after waiting this long for a recent acknowledgement.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_BATCH_LENGTH: usize = 4096;

pub(crate) type Responder = ProgressResponder<Types, ClientWriteResult<Types>>;

pub(crate) struct QueuedProposal {
    pub proposal: Proposal,
    pub responder: Responder,
    /// Dropped without a message if the proposal never reaches Raft.
    pub on_submitted: oneshot::Sender<()>,
}

pub(crate) async fn forward_proposals(node: Arc<Node>, mut queue: mpsc::Receiver<QueuedProposal>) {
    let raft = node.raft.wait().await;
    let (mut batch, mut slow_since) = (Vec::new(), None);
    while queue.recv_many(&mut batch, MAX_BATCH_LENGTH).await > 0 {
        let wait = wait_for_quorum(&node, raft, &mut slow_since);
        if timeout(QUORUM_TIMEOUT, wait).await != Ok(true) {
            batch.clear();
            continue;
        }
        let writes = batch.drain(..).map(|QueuedProposal { proposal, responder, on_submitted }| {
            on_submitted.send(()).ok();
            (proposal, Some(responder))
        });
        if raft.write_many(writes).await.is_err() {
            return;
        }
    }
}

/// Returns true once a quorum has answered recently, and false if the leadership ends first.
/// `slow_since` is the time since which no call has seen the preferred age.
async fn wait_for_quorum(node: &Node, raft: &Raft, slow_since: &mut Option<Instant>) -> bool {
    let (mut metrics, mut leadership) = (raft.metrics(), node.leadership.subscribe());
    loop {
        if has_heard_from_quorum(&metrics.borrow_watched(), PREFERRED_ACKNOWLEDGEMENT_AGE) {
            *slow_since = None;
            return true;
        }
        let max_age = PREFERRED_ACKNOWLEDGEMENT_AGE + node.round_trips.get_maximum();
        if slow_since.get_or_insert_with(Instant::now).elapsed() >= SLOW_LINK_DELAY
            && has_heard_from_quorum(
                &metrics.borrow_watched(),
                max_age.min(MAX_ACKNOWLEDGEMENT_AGE),
            )
        {
            return true;
        }
        tokio::select! {
            biased;
            _ = leadership.wait_for(|view| !view.is_leader) => return false,
            result = metrics.changed() => if result.is_err() { return false },
        }
    }
}
