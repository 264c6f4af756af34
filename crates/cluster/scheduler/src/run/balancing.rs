//! Keeps all workers on the nodes with the lowest bounds of the cluster.
//!
//! The bound of a job waits for its best open nodes, so a worker that is busy with worse ones adds nothing.
//! Each worker reports the bound that it searches next, and that of its backlog. Where a backlog is below
//! another worker's next bound, half of it moves there (`journal/decisions/global-best-first.md`).

use super::{Context, Run};

/// A transfer loses the bases and the local cuts of its leaves, and a few leaves suffice to spread a bound.
const MAX_MOVED_LEAF_COUNT: u32 = 64;
/// Bounds the load on the leader.
const MAX_IN_FLIGHT_COUNT: usize = 32;
/// At a higher rate for each worker, demand alone moves the best leaves, and the tree is about to end.
const MAX_ASSIGNMENTS_PER_SECOND: f64 = 0.5;
/// A full receiver leaves its stacks open to search the pushed leaves, so each push adds open nodes.
/// Above this multiple of the open node budget, no backlog moves.
const PUSH_BUDGET_FACTOR: u64 = 10;

pub(super) fn may_push_leaves(context: &Context) -> bool {
    context.tree.leaf_count() as u64 <= PUSH_BUDGET_FACTOR * context.config.open_node_budget
}

impl Run {
    pub(super) fn balance_bounds(&mut self, context: &mut Context) {
        let rate_limit = MAX_ASSIGNMENTS_PER_SECOND * self.searchers.searcher_count() as f64;
        if self.searchers.starved_count() > 0 || self.collector.assignments_per_second > rate_limit
        {
            return;
        }
        self.push_better_leaves(context);
        if may_push_leaves(context) {
            self.request_backlogs(context);
        }
    }

    /// Gives the best pooled bundles to the workers with the highest next bounds.
    fn push_better_leaves(&mut self, context: &mut Context) {
        loop {
            let Some((bound, receiver)) = self.searchers.iter_receivers().next() else { return };
            let leaves = self.take_leaves(1, 1, bound.next_down(), context);
            if leaves.is_empty() {
                return;
            }
            self.collector.record_push(self.get_reserve_count());
            self.assign_leaves(receiver, leaves, context);
        }
    }

    fn request_backlogs(&mut self, context: &mut Context) {
        while let Some((backlog_bound, donor)) = self.searchers.find_best_backlog() {
            // The first receivers get the bundles that are under way.
            let in_flight_count =
                self.commits.bundle_count + self.searchers.expected_bundle_count();
            let receiver =
                self.searchers.iter_receivers().take(MAX_IN_FLIGHT_COUNT).nth(in_flight_count);
            if receiver.is_none_or(|(next_bound, _)| next_bound <= backlog_bound) {
                return;
            }
            let load = self.searchers.get_searcher(donor).expect("it has a backlog").load;
            let leaf_count = load.backlog_count.div_ceil(2).min(MAX_MOVED_LEAF_COUNT);
            self.request_release(donor, leaf_count, 1, context);
        }
    }
}
