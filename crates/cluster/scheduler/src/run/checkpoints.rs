//! Takes checkpoints to the ledger, and updates the holdings with them.
//!
//! The holdings change when a checkpoint arrives, so they always describe the worker's frontier. The
//! leaves that it consumed or released stay pinned until the commit, when the ledger tells which of
//! them are still open.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rustc_hash::FxHashSet;
use shunter_ledger::{Action, Preparation, RefinementBatch, RefinementOutcome};
use shunter_protocol::{CheckpointReport, Load, Resumption, ToWorker};
use shunter_tree::{LeafId, Refinement, SubtreeNode};

use super::{Context, Run};
use crate::{ConnectionId, Output};

/// One proposal is being committed while the next one is being replicated.
const MAX_PROPOSALS_IN_FLIGHT: usize = 2;
/// Checkpoints that nobody waits for share one log entry within this time.
const BATCH_DELAY: Duration = Duration::from_millis(20);
const MAX_PROPOSAL_BYTES: usize = 1 << 20;
const BATCH_HEADER_BYTES: usize = 200;
const REFINEMENT_HEADER_BYTES: usize = 53;
const SUBTREE_NODE_BYTES: usize = 4;

/// What remains to be done for a checkpoint once it is committed.
struct PendingCheckpoint {
    connection: ConnectionId,
    sequence: u64,
    arrived_at: Duration,
    /// Pinned, and known not to be open if all refinements apply.
    consumed_leaves: Vec<LeafId>,
    pinned_leaves: Vec<LeafId>,
    /// The worker holds these, but they exist only if the refinements apply.
    opened_leaves: Vec<LeafId>,
    /// Pinned too, and heaviest first.
    released_leaves: Vec<LeafId>,
    bundle_count: usize,
    /// What a returning worker claims to hold after this checkpoint.
    reclaimed_leaves: Vec<LeafId>,
}

#[derive(Default)]
pub(super) struct CommitQueue {
    unproposed: VecDeque<(RefinementBatch, Vec<LeafId>, PendingCheckpoint)>,
    /// One element for each proposal in flight.
    proposed: VecDeque<Vec<PendingCheckpoint>>,
    /// Whether a worker or the end of the job may be waiting for an unproposed checkpoint.
    is_urgent: bool,
    /// Released bundles that reach the pool with their commit.
    pub bundle_count: usize,
}

impl CommitQueue {
    pub fn poll_timeout(&self) -> Option<Duration> {
        let (.., first) = self.unproposed.front()?;
        let delay = if self.is_urgent { Duration::ZERO } else { BATCH_DELAY };
        (self.proposed.len() < MAX_PROPOSALS_IN_FLIGHT).then_some(first.arrived_at + delay)
    }
}

impl Run {
    pub fn handle_checkpoint(
        &mut self,
        connection: ConnectionId,
        report: CheckpointReport,
        load: Load,
        context: &mut Context,
    ) {
        let is_periodic = report.released_leaves.is_empty() && load.open_node_count > 0;
        let is_urgent = !is_periodic && !report.batch.refinements.is_empty();
        self.commits.is_urgent |= is_urgent || !report.released_leaves.is_empty();
        self.enqueue_checkpoint(connection, report, load.assignment_count, context);
        self.handle_load(connection, load, context);
        if load.open_node_count > 1 && self.searchers.searcher_count() > 1 {
            self.relay.request_hints(connection, context.now, context.outbox);
        }
    }

    pub fn handle_resumption(
        &mut self,
        connection: ConnectionId,
        resumption: Resumption,
        context: &mut Context,
    ) {
        self.reconciliation.extend_reclaim_period(context.now);
        if let Some(conflict) = resumption.conflict {
            let preparation = Preparation::Infeasible(conflict);
            context.outbox.propose_action(Action::Prepare(self.id.job_id, preparation));
        }
        let has_checkpoints = !resumption.checkpoints.is_empty();
        for report in resumption.checkpoints {
            let report = CheckpointReport { inventory: None, ..report };
            self.enqueue_checkpoint(connection, report, 0, context);
        }
        let dropped_leaves = self.apply_inventory(connection, &resumption.held_leaves, 0);
        match self.commits.unproposed.back_mut().filter(|_| has_checkpoints) {
            Some((.., pending)) => {
                pending.pinned_leaves.extend(dropped_leaves);
                pending.reclaimed_leaves = resumption.held_leaves;
                self.commits.is_urgent = true;
            }
            None => {
                let revoked = self.list_stale_claims(connection, &resumption.held_leaves, context);
                self.revoke_leaves(revoked, context);
            }
        }
    }

    pub fn count_uncommitted_checkpoints(&self) -> usize {
        self.commits.unproposed.len() + self.commits.proposed.iter().map(Vec::len).sum::<usize>()
    }

    /// Handles the reply to the oldest proposal of checkpoints.
    pub fn handle_outcomes(&mut self, outcomes: Vec<RefinementOutcome>, context: &mut Context) {
        let checkpoints = self.commits.proposed.pop_front().expect("each reply has a proposal");
        for (pending, outcome) in checkpoints.into_iter().zip(outcomes) {
            let latency_seconds = (context.now - pending.arrived_at).as_secs_f64();
            let metrics = &mut *context.metrics;
            metrics.checkpoint_queue_depth -= 1;
            metrics.commit_latency_seconds +=
                0.05 * (latency_seconds - metrics.commit_latency_seconds);
            metrics.max_commit_latency_seconds =
                metrics.max_commit_latency_seconds.max(latency_seconds);
            self.finish_checkpoint(pending, outcome, context);
        }
    }

    pub(super) fn propose_checkpoints(&mut self, context: &mut Context) {
        while self.commits.poll_timeout().is_some_and(|timeout| context.now >= timeout) {
            let (mut batches, mut checkpoints) = (Vec::new(), Vec::new());
            let (mut unsolvable_leaves, mut byte_count) = (Vec::new(), 0);
            while byte_count < MAX_PROPOSAL_BYTES
                && let Some((batch, unsolvable, pending)) = self.commits.unproposed.pop_front()
            {
                byte_count += estimate_bytes(&batch);
                batches.push(batch);
                unsolvable_leaves.extend(unsolvable);
                checkpoints.push(pending);
            }
            context.metrics.checkpoint_bytes += byte_count as u64;
            self.commits.proposed.push_back(checkpoints);
            self.commits.is_urgent &= !self.commits.unproposed.is_empty();
            context.outbox.push_output(Output::Refine(self.id, batches));
            self.quarantine_leaves(unsolvable_leaves, context);
        }
    }

    pub(super) fn quarantine_leaves(&mut self, ids: Vec<LeafId>, context: &mut Context) {
        if !ids.is_empty() {
            tracing::warn!(job = %self.id.job_id, ?ids, "quarantining unsolvable leaves");
            self.quarantined_leaves.extend(&ids);
            context.outbox.propose_action(Action::Quarantine(self.id.job_id, ids));
        }
    }

    /// Tells each holder to drop its leaf. It stays the holder until its inventory arrives, because a
    /// leaf that is not open yet may become so with a checkpoint in flight.
    pub(super) fn revoke_leaves(&self, claims: Vec<(ConnectionId, LeafId)>, context: &mut Context) {
        let mut by_holder: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (holder, id) in claims {
            if self.holdings.get_holders(id).contains(&holder) {
                by_holder.entry(holder).or_default().push(id);
            }
        }
        for (holder, ids) in by_holder {
            context.metrics.revoked_leaf_count += ids.len() as u64;
            context.outbox.send_message(holder, ToWorker::Revoke(ids));
        }
    }

    fn enqueue_checkpoint(
        &mut self,
        connection: ConnectionId,
        report: CheckpointReport,
        assignment_count: u32,
        context: &mut Context,
    ) {
        let CheckpointReport { batch, released_leaves, unsolvable_leaves, inventory } = report;
        let (mut consumed_leaves, mut pinned_leaves) = (Vec::new(), Vec::new());
        for Refinement { leaf_id, subtree, .. } in &batch.refinements {
            match subtree.nodes() {
                [SubtreeNode::Open { .. }] => pinned_leaves.push(*leaf_id),
                _ => consumed_leaves.push(*leaf_id),
            }
        }
        self.holdings.pin_leaves(&consumed_leaves, connection);
        self.holdings.pin_leaves(&pinned_leaves, connection);
        let mut opened_leaves = Vec::new();
        for refinement in &batch.refinements {
            for (id, _) in refinement.subtree.list_open_leaves(refinement.leaf_id) {
                self.holdings.add_holder(id, connection, 0);
                self.suspects.inherit_suspicion(refinement.leaf_id, id);
                opened_leaves.push(id);
            }
        }
        pinned_leaves.extend(&unsolvable_leaves);
        self.holdings.pin_leaves(&released_leaves, connection);
        self.holdings.pin_leaves(&unsolvable_leaves, connection);
        if let Some(inventory) = inventory {
            pinned_leaves.extend(self.apply_inventory(connection, &inventory, assignment_count));
        }
        let request =
            self.searchers.get_searcher(connection).and_then(|searcher| searcher.release_request);
        let bundle_count = request
            .map_or(usize::MAX, |request| request.bundle_count as usize)
            .min(released_leaves.len());
        self.commits.bundle_count += bundle_count;
        context.metrics.released_leaf_count += released_leaves.len() as u64;
        context.metrics.checkpoint_count += 1;
        context.metrics.checkpoint_queue_depth += 1;
        let pending = PendingCheckpoint {
            connection,
            sequence: batch.sequence,
            arrived_at: context.now,
            consumed_leaves,
            pinned_leaves,
            opened_leaves,
            released_leaves,
            bundle_count,
            reclaimed_leaves: Vec::new(),
        };
        self.commits.unproposed.push_back((batch, unsolvable_leaves, pending));
    }

    /// Makes the worker the holder of `inventory` and of the assignments that are still in transit.
    /// Pins and returns the other leaves that it held.
    fn apply_inventory(
        &mut self,
        connection: ConnectionId,
        inventory: &[LeafId],
        assignment_count: u32,
    ) -> Vec<LeafId> {
        let mut unknown_leaves: FxHashSet<_> = inventory.iter().copied().collect();
        let dropped_leaves: Vec<_> = (self.holdings.iter_leaves(connection))
            .filter(|&(id, number)| !unknown_leaves.remove(&id) && number <= assignment_count)
            .map(|(id, _)| id)
            .collect();
        self.holdings.pin_leaves(&dropped_leaves, connection);
        unknown_leaves.into_iter().for_each(|id| self.holdings.add_holder(id, connection, 0));
        dropped_leaves
    }

    fn finish_checkpoint(
        &mut self,
        mut pending: PendingCheckpoint,
        outcome: RefinementOutcome,
        context: &mut Context,
    ) {
        let PendingCheckpoint { connection, sequence, .. } = pending;
        self.commits.bundle_count -= pending.bundle_count;
        let mut revoked = self.list_stale_claims(connection, &pending.reclaimed_leaves, context);
        let is_fully_applied = matches!(&outcome, RefinementOutcome::Applied { superseded, rejected }
            if superseded.is_empty() && rejected.is_empty());
        if is_fully_applied {
            // Most leaves have no other claim, and need no look at the ledger.
            pending.consumed_leaves.retain(|&id| {
                self.suspects.clear_suspicion(id);
                self.holdings.unpin_leaf(id)
            });
            for &id in &pending.consumed_leaves {
                revoked.extend(self.holdings.get_holders(id).iter().map(|&holder| (holder, id)));
            }
        } else {
            pending.pinned_leaves.append(&mut pending.consumed_leaves);
            revoked.extend(self.list_stale_claims(connection, &pending.opened_leaves, context));
        }
        let unpinned_leaves = pending.pinned_leaves.iter().chain(&pending.released_leaves).copied();
        context.tree.prefetch_leaves(unpinned_leaves.clone());
        for id in unpinned_leaves {
            self.holdings.unpin_leaf(id);
            if !context.tree.is_open(id) {
                self.suspects.clear_suspicion(id);
                revoked.extend(self.holdings.get_holders(id).iter().map(|&holder| (holder, id)));
            }
        }
        self.pool_leaves(pending.pinned_leaves, context);
        for index in 0..pending.bundle_count {
            self.pool_leaves(
                pending.released_leaves[index..].iter().copied().step_by(pending.bundle_count),
                context,
            );
        }
        if self.searchers.get_searcher(connection).is_none() {
            // The worker left before its new leaves existed, so its departure could not pool them.
            self.pool_leaves(pending.opened_leaves, context);
        } else if let RefinementOutcome::NotYetApplicable { expected_sequence } = outcome {
            tracing::warn!(sequence, expected_sequence, "a checkpoint is missing");
            context.outbox.push_output(Output::Close(connection));
        } else {
            context.outbox.send_message(connection, ToWorker::Acknowledge { sequence });
        }
        self.revoke_leaves(revoked, context);
    }

    /// Lists the claims of `connection` on those of `ids` that are closed or have an earlier holder.
    fn list_stale_claims(
        &self,
        connection: ConnectionId,
        ids: &[LeafId],
        context: &Context,
    ) -> Vec<(ConnectionId, LeafId)> {
        let is_stale = |id: LeafId| {
            !context.tree.is_open(id) || self.holdings.get_holders(id).first() != Some(&connection)
        };
        ids.iter().filter(|&&id| is_stale(id)).map(|&id| (connection, id)).collect()
    }
}

fn estimate_bytes(batch: &RefinementBatch) -> usize {
    let node_counts = batch.refinements.iter().map(|refinement| refinement.subtree.nodes().len());
    BATCH_HEADER_BYTES
        + node_counts
            .map(|count| REFINEMENT_HEADER_BYTES + SUBTREE_NODE_BYTES * count)
            .sum::<usize>()
}
