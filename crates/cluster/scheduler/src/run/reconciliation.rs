//! Scans the ledger's leaves for those that nobody holds, and pools them.
//!
//! This fills the pool after a failover, refills it while the tree has more unheld leaves than the
//! pool takes, and otherwise finds nothing. Commits wait during a step of the scheduler, so each step
//! scans only a slice of the tree.

use std::time::Duration;

use shunter_tree::LeafId;
use smallvec::smallvec;

use super::{Context, Run};
use crate::SchedulerConfig;

/// One scan pools about this many leaves at most, those with the lowest bounds.
const POOLED_LEAF_TARGET: usize = 50_000;
const SAMPLE_COUNT: usize = 4096;
/// A slice ends after this many partitions and lookups, which take under 1 ms.
const SLICE_COST: usize = 2048;
const MIN_INTERVAL: Duration = Duration::from_secs(10);
/// Keeps the scans under 1% of the leader's time.
const INTERVAL_PER_LEAF: Duration = Duration::from_micros(20);
/// Each returning holder extends the reclaim period by this time.
const RECLAIM_EXTENSION: Duration = Duration::from_millis(500);
/// The longest reclaim period, as a multiple of the reclaim delay.
const MAX_RECLAIM_FACTOR: u32 = 10;

pub(super) struct Reconciliation {
    /// When the next scan starts, or the current one continues.
    pub due_at: Duration,
    /// The latest end of the period in which holders reclaim their leaves after a failover.
    reclaim_limit: Option<Duration>,
    /// The last scan left out leaves with this bound or a higher one.
    omitted_bound: Option<f64>,
    scan: Option<Scan>,
}

struct Scan {
    next_partition: usize,
    max_bound: f64,
    added_count: usize,
    /// Whether every unheld leaf should be in the pool already.
    is_leak_check: bool,
}

impl Reconciliation {
    pub fn new(config: &SchedulerConfig, is_inherited: bool, now: Duration) -> Self {
        let reclaim_delay = if is_inherited { config.reclaim_delay } else { Duration::ZERO };
        Self {
            due_at: now + reclaim_delay,
            reclaim_limit: Some(now + MAX_RECLAIM_FACTOR * reclaim_delay),
            omitted_bound: None,
            scan: None,
        }
    }

    pub fn extend_reclaim_period(&mut self, now: Duration) {
        if let Some(limit) = self.reclaim_limit {
            self.due_at = self.due_at.max(now + RECLAIM_EXTENSION).min(limit);
        }
    }
}

impl Run {
    pub(super) fn advance_reconciliation(&mut self, context: &mut Context) {
        if context.now < self.reconciliation.due_at && !self.lacks_best_leaf() {
            return;
        }
        let mut scan = self.reconciliation.scan.take().unwrap_or_else(|| self.start_scan(context));
        self.scan_slice(&mut scan, context);
        self.reconciliation.due_at = context.now;
        if scan.next_partition < context.tree.partition_count() {
            self.reconciliation.scan = Some(scan);
        } else {
            self.finish_scan(scan, context);
        }
    }

    /// Returns whether the best leaf that waits for a worker may be missing from the pool.
    fn lacks_best_leaf(&self) -> bool {
        let lowest_bound = self.pool.get_lowest_bound();
        (self.reconciliation.omitted_bound)
            .is_some_and(|omitted| lowest_bound.is_none_or(|lowest| lowest > omitted))
    }

    fn start_scan(&mut self, context: &Context) -> Scan {
        let mut pool = std::mem::take(&mut self.pool);
        pool.start_tracking(|id| self.is_assignable(id, context));
        self.pool = pool;
        let was_reclaiming = self.reconciliation.reclaim_limit.take().is_some();
        let was_incomplete = self.reconciliation.omitted_bound.take().is_some();
        Scan {
            next_partition: 0,
            max_bound: self.estimate_max_bound(context),
            added_count: 0,
            is_leak_check: !was_reclaiming && !was_incomplete,
        }
    }

    /// Estimates the bound below which [`POOLED_LEAF_TARGET`] leaves are available.
    fn estimate_max_bound(&self, Context { tree, job, .. }: &Context) -> f64 {
        if tree.leaf_count() <= POOLED_LEAF_TARGET {
            return f64::INFINITY;
        }
        let partitions =
            (0..tree.partition_count()).step_by(tree.partition_count() / SAMPLE_COUNT + 1);
        let mut samples: Vec<(LeafId, f64)> =
            partitions.filter_map(|partition| tree.iter_partition(partition).next()).collect();
        let rank = samples.len() * POOLED_LEAF_TARGET / tree.leaf_count();
        samples.retain(|&(id, _)| self.is_available(id, job));
        samples.sort_unstable_by(|left, right| left.1.total_cmp(&right.1));
        samples.get(rank).map_or(f64::INFINITY, |&(_, bound)| bound)
    }

    fn scan_slice(&mut self, scan: &mut Scan, context: &Context) {
        let mut cost = 0;
        while cost < SLICE_COST && scan.next_partition < context.tree.partition_count() {
            for (id, bound) in context.tree.iter_partition(scan.next_partition) {
                // Millions of leaves can share one bound.
                let is_full = scan.added_count >= POOLED_LEAF_TARGET;
                if bound > scan.max_bound || (is_full && bound == scan.max_bound) {
                    self.reconciliation.omitted_bound = Some(scan.max_bound);
                    continue;
                }
                cost += 1;
                if self.is_available(id, context.job)
                    && !self.pool.was_pooled(id)
                    && !self.isolated_leaves.contains(&id)
                {
                    self.pool.push_bundle(smallvec![id], bound);
                    scan.added_count += 1;
                }
            }
            (scan.next_partition, cost) = (scan.next_partition + 1, cost + 1);
        }
    }

    fn finish_scan(
        &mut self,
        Scan { added_count, is_leak_check, .. }: Scan,
        context: &mut Context,
    ) {
        if is_leak_check && added_count > 0 {
            tracing::warn!(added_count, "reconciliation found open leaves that nobody held");
            context.metrics.recovered_leaf_count += added_count as u64;
        }
        self.pool.stop_tracking();
        self.suspects.retain_leaves(|id| context.tree.is_open(id));
        let lookup_count = self.holdings.claimed_count() + self.pool.bundle_count();
        self.reconciliation.due_at =
            context.now + MIN_INTERVAL.max(INTERVAL_PER_LEAF * lookup_count as u32);
    }
}
