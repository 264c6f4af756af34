//! Looks at the frontier, and sends the checkpoint or the load report that is due.

use std::time::Duration;

use rand::Rng;
use shunter_defects::{Defect, is_enabled};
use shunter_ledger::RefinementBatch;
use shunter_protocol::{CheckpointReport, Heaviness, Load, ToCoordinator};
use shunter_tree::{
    Branch, Checkpoint, Frontier, Leaf, LeafId, QueuedNode, Refinement, Statistics, Subtree,
    SubtreeNode,
};
use tokio::time::Instant;

use super::{ReleaseRequest, Session, demand::get_bound_report_interval};
use crate::Search;

pub(super) const INVENTORY_INTERVAL: Duration = Duration::from_secs(60);
/// Bounds what one worker can queue at the leader.
const MAX_UNACKNOWLEDGED_COUNT: usize = 4;
/// At most 3 MB, which fits into a frame beside an inventory.
/// One new cutoff can close millions of held leaves.
const MAX_CHECKPOINT_NODE_COUNT: usize = 1 << 16;
/// How long a worker searches a new assignment before it releases any of it. A subtree that ends
/// sooner is not worth its transfer.
const RELEASE_DELAY: Duration = Duration::from_millis(2);
/// How long a release waits for threads that are inside a node.
const RELEASE_FLUSH_TIMEOUT: Duration = Duration::from_millis(10);
/// The lowest depth is taken from this many nodes of the lowest bounds, to keep the lock short.
const DEPTH_SAMPLE_COUNT: usize = 256;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What one access to the frontier returns.
struct Inspection {
    /// With the inventory, if that is due.
    checkpoint: Option<(Checkpoint, Option<Vec<LeafId>>)>,
    /// Whether the checkpoint holds all kinds of changes, and not only the paths of a release.
    is_complete: bool,
    /// Some changes did not fit into the checkpoint, so the next one is due at once.
    has_remainder: bool,
    load: Load,
    /// A checkpoint has to wait for an acknowledgement or for the commit of a solution.
    is_blocked: bool,
    /// The queue is empty, and the running tasks may have nodes to share.
    has_only_running_nodes: bool,
    running_count: usize,
}

impl<S: Search> Session<S> {
    pub(super) fn inspect_frontier(&mut self, now: Instant) {
        self.flush_for_release(now);
        let inspection = self.search.with_frontier(|frontier| self.take_inspection(frontier, now));
        let Some(inspection) = inspection else {
            self.drained_assignment_count = Some(self.demand.assignment_count);
            self.inspect_at = now;
            return;
        };
        let Inspection {
            checkpoint,
            is_complete,
            has_remainder,
            mut load,
            is_blocked,
            has_only_running_nodes,
            running_count,
        } = inspection;
        self.demand.record_running_count(running_count);
        let has_released =
            checkpoint.as_ref().is_some_and(|(taken, _)| !taken.released_leaves.is_empty());
        let is_drained = load.open_node_count == 0;
        self.release_request.take_if(|_| has_released || is_drained);
        load.finished_release_serial =
            self.release_serial - u32::from(self.release_request.is_some());
        load.is_root_solved = self.search.is_root_solved();
        if self.shutdown_flush_limit.is_some() {
            (load.idle_thread_count, load.prefetch_count) = (0, 0);
        }
        let is_racing = self.raced_leaf.is_some();
        let mut report_at = self.demand.get_report_time(load, is_racing, &self.pacing);
        if let Some((checkpoint, inventory)) = checkpoint {
            self.raced_leaf.take_if(|_| is_drained);
            let statistics =
                if is_complete { self.finish_interval(now) } else { Statistics::default() };
            if has_remainder {
                (self.checkpoint_at, self.has_final_checkpoint) = (now, false);
            }
            self.send_checkpoint(checkpoint, inventory, statistics, load, now);
            report_at = None;
        } else if report_at.take_if(|report_at| now >= *report_at).is_some() {
            self.demand.record_report(load, now);
            self.messages.push_back(ToCoordinator::Load(self.job.run_id, load));
        }

        let release_at = self.get_release_time();
        let needs_surplus = load.is_root_solved
            && (release_at.is_some_and(|time| now >= time)
                || (is_racing && load.open_node_count == 1));
        if needs_surplus && has_only_running_nodes {
            self.search.request_surplus();
        }
        // The surplus request wakes the session, so it polls only where no event would.
        let needs_polling = (needs_surplus && !has_only_running_nodes && !is_blocked)
            || (is_racing && load.is_root_solved && load.open_node_count > 1)
            || self.demand.needs_polling(load, now);
        let poll_at = needs_polling.then(|| {
            let received_at = self.release_request.as_ref().map(|request| request.received_at);
            let age = now - received_at.unwrap_or(self.demand.started_at);
            let shortest =
                if needs_surplus { MIN_POLL_INTERVAL } else { self.pacing.load_interval };
            now + (age / 8).min(MAX_POLL_INTERVAL).max(shortest)
        });
        // Whatever ends a blockage triggers an inspection, so times that have passed need no timer.
        let bounds_at = (!is_drained && report_at.is_none())
            .then(|| now + get_bound_report_interval(&self.pacing));
        let times = [
            Some(self.checkpoint_at),
            bounds_at,
            report_at,
            release_at,
            poll_at,
            self.shutdown_flush_limit,
        ];
        let future_times = times.into_iter().flatten().filter(|&time| time > now);
        self.inspect_at = future_times.fold(now + self.pacing.checkpoint_interval, Instant::min);
        self.inspected_at = now;
    }

    /// Returns `None` when it first sees the frontier drained, in a job without a solution. That
    /// checkpoint may end the job, and the event with its solution or conflict may still be unread.
    fn take_inspection(&self, frontier: &mut Frontier, now: Instant) -> Option<Inspection> {
        let justified_cutoff = self.job.cutoff_rule.get_cutoff(self.job.objective);
        let is_drained = frontier.queued_count() + frontier.running_count() == 0;
        if is_drained
            && frontier.has_changes()
            && self.job.objective.is_none()
            && self.drained_assignment_count != Some(self.demand.assignment_count)
        {
            return None;
        }
        // A counting job can end with any checkpoint, and its best solution has to commit first.
        let awaits_solution = frontier.get_cutoff().value < justified_cutoff.value
            || (is_drained && self.findings.has_candidate());
        let is_blocked = (awaits_solution && !is_enabled(Defect::AcceptUncommittedCutoff))
            || self.unacknowledged.len() >= MAX_UNACKNOWLEDGED_COUNT;
        let release_count = self.count_releasable_leaves(frontier, now);
        let mut has_remainder = false;
        let is_complete = now >= self.checkpoint_at
            || (is_drained && frontier.has_changes())
            || !self.leaves_to_split.is_empty()
            || self.is_final_checkpoint_due(frontier, now);
        let checkpoint = ((is_complete || release_count > 0) && !is_blocked).then(|| {
            let mut checkpoint = match self.raced_leaf {
                Some(root) if !is_drained => summarize_race(frontier, root),
                _ if is_complete => {
                    let (checkpoint, is_limited) =
                        frontier.take_limited_checkpoint(MAX_CHECKPOINT_NODE_COUNT);
                    has_remainder = is_limited;
                    checkpoint
                }
                _ => Checkpoint::default(),
            };
            if let Some(request) = self.release_request.as_ref().filter(|_| release_count > 0) {
                let get_weight = |node| get_weight(node, request.heaviness);
                frontier.release_leaves(release_count, get_weight, &mut checkpoint);
            }
            let is_inventory_due =
                now >= self.inventory_at || frontier.iter_held_leaves().len() == 0;
            (checkpoint, is_inventory_due.then(|| frontier.iter_held_leaves().collect()))
        });
        let mut load = self.demand.measure_load(frontier, self.thread_count, now);
        if checkpoint.is_some() {
            let depths =
                frontier.iter_queued_nodes().take(DEPTH_SAMPLE_COUNT).map(|node| node.depth as u32);
            load.lowest_depth = depths.min().unwrap_or(load.lowest_depth);
        }
        let has_only_running_nodes = frontier.queued_count() == 0 && !is_drained;
        Some(Inspection {
            checkpoint,
            is_complete,
            has_remainder,
            load,
            is_blocked,
            has_only_running_nodes,
            running_count: frontier.running_count(),
        })
    }

    fn is_final_checkpoint_due(&self, frontier: &Frontier, now: Instant) -> bool {
        !self.has_final_checkpoint
            && (self.shutdown_flush_limit)
                .is_some_and(|limit| frontier.running_count() == 0 || now >= limit)
    }

    fn get_release_time(&self) -> Option<Instant> {
        let request = self.release_request.as_ref().filter(|_| self.raced_leaf.is_none())?;
        Some(request.flush_limit.unwrap_or(self.demand.started_at + RELEASE_DELAY))
    }

    /// The heaviest nodes are running, so a release without their stacks would be light.
    fn flush_for_release(&mut self, now: Instant) {
        if self.get_release_time().is_some_and(|time| now >= time)
            && let Some(request @ ReleaseRequest { flush_limit: None, .. }) =
                &mut self.release_request
        {
            request.flush_limit = Some(now + RELEASE_FLUSH_TIMEOUT);
            self.search.request_flush();
        }
    }

    /// The worker keeps a node for each thread, and half of the rest.
    fn count_releasable_leaves(&self, frontier: &Frontier, now: Instant) -> usize {
        let is_due = self.get_release_time().is_some_and(|time| now >= time);
        let Some(request) = self.release_request.as_ref().filter(|_| is_due) else { return 0 };
        let open_node_count = frontier.queued_count() + frontier.running_count();
        let surplus_count = open_node_count.saturating_sub(self.thread_count as usize);
        surplus_count.div_ceil(2).min(request.leaf_count as usize).min(frontier.releasable_count())
    }

    fn send_checkpoint(
        &mut self,
        mut checkpoint: Checkpoint,
        inventory: Option<Vec<LeafId>>,
        statistics: Statistics,
        load: Load,
        now: Instant,
    ) {
        for (leaf, branch) in std::mem::take(&mut self.leaves_to_split) {
            split_leaf(&leaf, branch, &mut checkpoint);
        }
        let Checkpoint { mut refinements, released_leaves, unsolvable_leaves } = checkpoint;
        let released_leaves: Vec<_> = released_leaves.into_iter().map(|(id, _)| id).collect();
        if is_enabled(Defect::DropReleasedLeaf)
            && let Some(&leaf_id) = released_leaves.first()
        {
            refinements.push(Refinement {
                leaf_id,
                subtree: Subtree::closed(0),
                cutoff: f64::INFINITY,
            });
        }
        if inventory.is_some() {
            self.inventory_at = now + INVENTORY_INTERVAL;
        }
        let batch = RefinementBatch {
            worker: self.worker_id,
            sequence: self.next_sequence,
            refinements,
            statistics: Statistics {
                has_unreduced_proof: self.search.has_unreduced_proof(),
                ..statistics
            },
        };
        let report = CheckpointReport { batch, released_leaves, unsolvable_leaves, inventory };
        self.next_sequence += 1;
        self.unacknowledged.push_back(report.clone());
        self.messages.push_back(ToCoordinator::Checkpoint(self.job.run_id, report, load));
        self.demand.record_report(load, now);
    }

    /// Starts the next checkpoint interval, and returns the work of the one that ends.
    fn finish_interval(&mut self, now: Instant) -> Statistics {
        self.has_final_checkpoint |= self.shutdown_flush_limit.is_some_and(|limit| {
            now >= limit
                || self.search.with_frontier(|frontier| {
                    frontier.running_count() == 0 && !frontier.has_changes()
                })
        });
        self.checkpoint_interval =
            (2 * self.checkpoint_interval).min(self.pacing.checkpoint_interval);
        // The jitter spreads the checkpoints of workers that started together.
        self.checkpoint_at =
            now + self.checkpoint_interval.mul_f64(self.random.random_range(0.75..1.0));

        self.statistics += self.search.take_statistics();
        let mut statistics = std::mem::take(&mut self.statistics);
        self.demand.record_nodes(statistics.node_count, now);
        if self.raced_leaf.is_some() && self.gap_sequence.is_none() {
            // A racer's nodes count only if its tree wins or ends the job.
            self.statistics.node_count = std::mem::take(&mut statistics.node_count);
            if self.is_challenger {
                statistics.thread_seconds.racing += statistics.take_leaf_seconds(1.0);
            }
        }
        Statistics { task_seconds: 0.0, ..statistics }
    }
}

fn split_leaf(leaf: &Leaf, branch: Branch, checkpoint: &mut Checkpoint) {
    let child = SubtreeNode::Open { bound: leaf.bound };
    let subtree = Subtree::try_from(vec![SubtreeNode::Branch(branch), child, child])
        .expect("a branch with two leaves is a full tree");
    let children = subtree.list_open_leaves(leaf.id);
    checkpoint.released_leaves.extend(children.into_iter().map(|(id, _)| (id, None)));
    checkpoint.refinements.push(Refinement { leaf_id: leaf.id, subtree, cutoff: f64::INFINITY });
}

/// Returns a checkpoint that raises the bound of `root` to that of the racer's private tree.
fn summarize_race(frontier: &Frontier, root: LeafId) -> Checkpoint {
    let subtree = Subtree::open(frontier.get_lowest_bound());
    let refinement = Refinement { leaf_id: root, subtree, cutoff: frontier.get_cutoff().value };
    Checkpoint { refinements: vec![refinement], ..Checkpoint::default() }
}

fn get_weight(node: QueuedNode, heaviness: Heaviness) -> f64 {
    let depth = node.depth as f64;
    match heaviness {
        // The depth term is below the optimality tolerance, so it only breaks ties.
        Heaviness::Bound if node.bound.is_finite() => {
            -node.bound - depth * 1e-13 * node.bound.abs().max(1.0)
        }
        Heaviness::Bound | Heaviness::Depth => -depth,
    }
}
