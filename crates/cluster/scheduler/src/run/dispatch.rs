//! Hands pooled leaves to workers.

use shunter_protocol::{LeafSet, ToWorker};
use shunter_tree::{LeafId, SubtreeNode};

use super::{Context, Run, searchers::Demand, suspects::Treatment};
use crate::{ConnectionId, exposure::find_farthest_connection};

/// When all replies are late, the leader is the straggler, and backups would only add to its load.
const STRAGGLER_REPLY_FACTOR: u32 = 8;
/// Bounds the backups of one maintenance interval, for a stall that no reply has revealed yet.
const WORKERS_PER_BACKUP: usize = 256;
/// Bounds the work for each forwarded suspect. It exceeds the workers that a suspect remembers.
const MAX_FORWARDING_CANDIDATE_COUNT: usize = 32;

impl Run {
    pub(super) fn dispatch_leaves(&mut self, context: &mut Context) {
        while let Some((demand, connection)) = self.searchers.find_most_urgent() {
            if demand == Demand::NoWork && self.assign_suspect(connection, context) {
                continue;
            }
            let load = self.searchers.get_searcher(connection).expect("it has a demand").load;
            // Prefetching must not take the reserve for workers that run out of work.
            let share = match demand {
                Demand::Prefetch => {
                    self.pool.bundle_count().saturating_sub(self.get_reserve_count())
                }
                Demand::RootOnly => usize::from(context.tree.is_open(context.tree.root_id())),
                _ => self.pool.bundle_count().div_ceil(self.searchers.starved_count()),
            };
            let leaf_count = (load.idle_thread_count + load.prefetch_count) as usize;
            let isolated_count = self.isolated_leaves.len();
            let leaves = self.take_leaves(leaf_count, share, f64::INFINITY, context);
            if leaves.is_empty() {
                if demand == Demand::NoWork && self.isolated_leaves.len() > isolated_count {
                    continue;
                }
                return;
            }
            self.collector.record_assignment();
            if !self.start_race(connection, &leaves, context) {
                self.assign_leaves(connection, leaves, context);
            }
        }
    }

    /// Duplicates the leaves of workers that neither finish nor split them while others are idle.
    pub(super) fn assign_backups(&mut self, context: &mut Context) {
        if self.searchers.find_empty_worker().is_none() {
            return;
        }
        let stragglers: Vec<_> = (self.searchers.iter_searchers())
            .filter(|(_, searcher)| {
                let delay =
                    context.config.backup_delay / if searcher.is_straggler { 16 } else { 1 };
                let delay = delay.max(STRAGGLER_REPLY_FACTOR * self.collector.full_reply_time);
                (searcher.release_request).is_some_and(|request| {
                    !request.has_backup && context.now >= request.sent_at + delay
                })
            })
            .map(|(connection, _)| connection)
            .take(1 + self.searchers.searcher_count() / WORKERS_PER_BACKUP)
            .collect();
        for straggler in stragglers {
            let Some(backup) = self.searchers.find_empty_worker() else { return };
            self.searchers.update_searcher(straggler, |searcher| {
                searcher.release_request.iter_mut().for_each(|request| request.has_backup = true);
                searcher.is_straggler = true;
            });
            let leaves: Vec<_> = (self.holdings.iter_leaves(straggler))
                .filter(|&(id, _)| self.holdings.get_holders(id).len() == 1)
                .filter(|&(id, _)| self.suspects.get_treatment(id) == Treatment::Normal)
                .map(|(id, _)| id)
                .filter(|&id| context.tree.is_open(id))
                .collect();
            if !leaves.is_empty() {
                context.metrics.backup_count += 1;
                self.assign_leaves(backup, leaves, context);
            }
        }
    }

    /// Gives the root to a further worker if its holders take long to branch. They are racing or have not
    /// solved their root relaxation, so they get no release request that could become overdue.
    pub(super) fn assign_root_backup(&mut self, context: &mut Context) {
        let root_id = context.tree.root_id();
        let holders = self.holdings.get_holders(root_id);
        let searchers = holders.iter().filter_map(|&holder| self.searchers.get_searcher(holder));
        let is_unbranched = searchers.clone().all(|searcher| {
            !searcher.load.is_root_solved
                || (searcher.is_racing && searcher.load.open_node_count <= 1)
        });
        let times = searchers.map(|searcher| searcher.assigned_at);
        let Some((first_at, last_at)) = times.clone().min().zip(times.max()) else { return };
        // The delay doubles, so a root that is slow on every worker gets few backups.
        if is_unbranched
            && context.now >= last_at + context.config.backup_delay.max(last_at - first_at)
            && context.tree.is_open(root_id)
            && self.suspects.get_treatment(root_id) == Treatment::Normal
            && let Some(backup) = self.searchers.find_empty_worker()
        {
            context.metrics.backup_count += 1;
            match self.race {
                Some(_) => self.enter_racer(backup, context),
                None => self.assign_leaves(backup, vec![root_id], context),
            }
        }
    }

    pub(super) fn assign_leaves(
        &mut self,
        connection: ConnectionId,
        leaves: Vec<LeafId>,
        context: &mut Context,
    ) {
        let leaves = self.record_assignment(connection, &leaves, context);
        let message = ToWorker::Assign { leaves, racing_variant: None };
        context.outbox.send_message(connection, message);
    }

    /// Assumes that the leaves meet the worker's demand, until it reports again.
    pub(super) fn record_assignment(
        &mut self,
        connection: ConnectionId,
        ids: &[LeafId],
        context: &mut Context,
    ) -> LeafSet {
        let subtree = context.tree.extract_leaves(ids);
        let assignment_number = self.searchers.update_searcher(connection, |searcher| {
            let load = &mut searcher.load;
            if load.open_node_count == 0 {
                (load.lowest_bound, load.lowest_depth) = (f64::INFINITY, u32::MAX);
            }
            subtree.walk_nodes(0, |node, parent_depth, decision| {
                let depth = parent_depth + u32::from(decision.is_some());
                if let SubtreeNode::Open { bound } = node {
                    load.lowest_bound = load.lowest_bound.min(bound);
                    load.lowest_depth = load.lowest_depth.min(depth);
                    load.open_node_count += 1;
                }
                depth
            });
            (load.idle_thread_count, load.prefetch_count, load.next_bound) = (0, 0, None);
            searcher.assigned_at = context.now;
            searcher.assignment_count += 1;
            searcher.assignment_count
        });
        let assignment_number = assignment_number.expect("only searchers receive leaves");
        for &id in ids {
            self.holdings.add_holder(id, connection, assignment_number);
        }
        context.metrics.assignment_count += 1;
        context.metrics.assigned_leaf_count += ids.len() as u64;
        self.relay.update_worker(connection, context.now, context.outbox);
        LeafSet { root_id: context.tree.root_id(), subtree }
    }

    /// Takes bundles with a bound up to `max_bound`, until it has `leaf_count` leaves or
    /// `bundle_count` bundles. It sets suspects aside.
    pub(super) fn take_leaves(
        &mut self,
        leaf_count: usize,
        mut bundle_count: usize,
        max_bound: f64,
        context: &mut Context,
    ) -> Vec<LeafId> {
        let mut leaves: Vec<LeafId> = Vec::new();
        while leaves.len() < leaf_count
            && bundle_count > 0
            && self.pool.get_lowest_bound().is_some_and(|bound| bound <= max_bound)
            && let Some(bundle) = self.pool.pop_bundle()
        {
            let previous_count = leaves.len();
            for id in bundle {
                if !self.is_assignable(id, context) {
                    continue;
                }
                match self.suspects.get_treatment(id) {
                    Treatment::Normal => leaves.push(id),
                    Treatment::Isolate | Treatment::Split => _ = self.isolated_leaves.insert(id),
                    Treatment::Quarantine => self.quarantine_leaves(vec![id], context),
                }
            }
            bundle_count -= usize::from(leaves.len() > previous_count);
        }
        leaves
    }

    /// Assigns an isolated leaf to `idle_connection` or to another worker without work.
    fn assign_suspect(&mut self, idle_connection: ConnectionId, context: &mut Context) -> bool {
        let now = context.now;
        let is_eligible = |run: &Self, id, connection| {
            let searcher = run.searchers.get_searcher(connection).expect("it has a demand");
            searcher.joined_at + run.suspects.get_required_uptime(id) <= now
        };
        while let Some(&id) =
            self.isolated_leaves.iter().find(|&&id| is_eligible(self, id, idle_connection))
        {
            self.isolated_leaves.remove(&id);
            if !self.is_assignable(id, context) {
                continue;
            }
            let candidates =
                self.searchers.iter_empty_workers().filter(|&other| is_eligible(self, id, other));
            let connection = (self.suspects.get_crashed_connection(id))
                .and_then(|crashed| find_farthest_connection(candidates, crashed))
                .unwrap_or(idle_connection);
            self.send_suspect(id, connection, context);
            return true;
        }
        false
    }

    /// Assigns a suspect to a healthy worker, even a busy one. Workers that fail are the first to be
    /// idle, so they would otherwise get every attempt.
    pub(super) fn forward_suspect(&mut self, id: LeafId, context: &mut Context) {
        let candidates =
            context.workers.iter_healthy_workers().filter_map(|(connection, worker)| {
                let searcher = self.searchers.get_searcher(connection)?;
                let has_tried = self.suspects.has_failed_on(id, worker.identity);
                (searcher.load.is_root_solved && !searcher.is_racing).then_some((
                    has_tried,
                    searcher.load.open_node_count,
                    connection,
                ))
            });
        if let Some((.., connection)) = candidates.take(MAX_FORWARDING_CANDIDATE_COUNT).min()
            && self.is_assignable(id, context)
        {
            self.send_suspect(id, connection, context);
        }
    }

    fn send_suspect(&mut self, id: LeafId, connection: ConnectionId, context: &mut Context) {
        if self.suspects.get_treatment(id) == Treatment::Split {
            tracing::warn!(%id, "splitting a leaf whose holders crashed repeatedly");
            self.suspects.record_split(id);
            let leaf = self.record_assignment(connection, &[id], context);
            context.outbox.send_message(connection, ToWorker::Split(leaf));
        } else {
            self.assign_leaves(connection, vec![id], context);
        }
    }

    pub(super) fn is_assignable(&self, id: LeafId, context: &Context) -> bool {
        self.is_available(id, context.job) && context.tree.is_open(id)
    }
}
