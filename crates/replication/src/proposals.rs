//! Passes proposals to Raft in the order of their calls, and holds them through late heartbeats.
//!
//! openraft refuses writes 750 ms after the last acknowledgement of a quorum, which is before any
//! follower campaigns. A refusal restarts the scheduler and disconnects every worker, whose
//! handshakes then delay the heartbeats again.

use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::impls::ProgressResponder;
use openraft::raft::ClientWriteResult;
use tokio::sync::{mpsc, oneshot};

use crate::health::has_heard_from_quorum;
use crate::node::Node;
use crate::types::{Proposal, Raft, Types};

/// Leaves the rest of openraft's 750 ms for the way through its queue.
const MAX_ACKNOWLEDGEMENT_AGE: Duration = Duration::from_millis(400);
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
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, MAX_BATCH_LENGTH).await > 0 {
        if !wait_for_quorum(&node, raft).await {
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
async fn wait_for_quorum(node: &Node, raft: &Raft) -> bool {
    let (mut metrics, mut leadership) = (raft.metrics(), node.leadership.subscribe());
    while !has_heard_from_quorum(&metrics.borrow_watched(), MAX_ACKNOWLEDGEMENT_AGE) {
        tokio::select! {
            biased;
            _ = leadership.wait_for(|view| !view.is_leader) => return false,
            result = metrics.changed() => if result.is_err() { return false },
        }
    }
    true
}
