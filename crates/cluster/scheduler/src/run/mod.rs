//! The tree search of one run: who holds which leaf, and how leaves move between workers.

mod balancing;
mod checkpoints;
mod collecting;
mod dispatch;
mod holdings;
mod pool;
mod racing;
mod reconciliation;
mod searchers;
mod suspects;

use std::{collections::BTreeSet, time::Duration};

use shunter_ledger::{Job, OpenTree};
use shunter_protocol::{Load, RunId};
use shunter_tree::LeafId;

use crate::{
    ConnectionId, Departure, Phase, SchedulerConfig, SchedulerMetrics, WorkerSummary,
    exposure::Exposure, failures::FailureEvidence, members::JobWorkers, outbox::Outbox,
    relay::Relay,
};
use checkpoints::CommitQueue;
use collecting::Collector;
use holdings::Holdings;
use pool::{Bundle, Pool};
use racing::Race;
use reconciliation::Reconciliation;
use searchers::Searchers;
use suspects::{Suspects, Treatment};

/// The leaves of a lost worker are spread over many others, which also narrows down a suspect.
const ORPHAN_BUNDLE_SIZE: usize = 8;

/// What the methods of a [`Run`] read and write besides the run.
pub(crate) struct Context<'a> {
    pub config: &'a SchedulerConfig,
    pub workers: JobWorkers<'a>,
    pub job: &'a Job,
    pub tree: &'a OpenTree,
    pub now: Duration,
    pub outbox: &'a mut Outbox,
    pub metrics: &'a mut SchedulerMetrics,
}

pub(crate) struct Run {
    id: RunId,
    /// The root of the tree that the holdings and the pool belong to.
    root_id: Option<LeafId>,
    holdings: Holdings,
    pool: Pool,
    searchers: Searchers,
    commits: CommitQueue,
    collector: Collector,
    race: Option<Race>,
    suspects: Suspects,
    /// Suspects that were taken from the pool, and wait for a worker without work.
    isolated_leaves: BTreeSet<LeafId>,
    /// Covers the time until the ledger has committed a quarantine.
    quarantined_leaves: BTreeSet<LeafId>,
    pub relay: Relay,
    reconciliation: Reconciliation,
}

impl Run {
    pub fn new(id: RunId, config: &SchedulerConfig, is_inherited: bool, now: Duration) -> Self {
        Self {
            id,
            root_id: None,
            holdings: Holdings::default(),
            pool: Pool::default(),
            searchers: Searchers::new(config.heaviness),
            commits: CommitQueue::default(),
            collector: Collector::default(),
            race: None,
            suspects: Suspects::default(),
            isolated_leaves: BTreeSet::new(),
            quarantined_leaves: BTreeSet::new(),
            relay: Relay::default(),
            reconciliation: Reconciliation::new(config, is_inherited, now),
        }
    }

    pub fn add_searcher(&mut self, connection: ConnectionId, thread_count: u32, now: Duration) {
        self.searchers.insert_searcher(connection, thread_count, now);
    }

    pub fn handle_load(&mut self, connection: ConnectionId, load: Load, context: &mut Context) {
        let answered_request = self.searchers.update_searcher(connection, |searcher| {
            let is_current = load.assignment_count == searcher.assignment_count;
            if is_current {
                searcher.load = load;
            }
            // A request that is still in transit reaches a worker without work, which drops it.
            let is_finished = load.finished_release_serial == searcher.release_serial
                || (is_current && load.open_node_count == 0);
            let request = searcher.release_request.take_if(|_| is_finished)?;
            searcher.is_straggler &= request.has_backup || load.open_node_count == 0;
            Some(request)
        });
        if let Some(request) = answered_request.flatten() {
            self.collector.record_reply(context.now - request.sent_at);
        }
        self.record_race_progress(connection, load, context.now);
    }

    pub fn remove_worker(
        &mut self,
        connection: ConnectionId,
        (departure, process_id): (Departure, u64),
        evidence: &FailureEvidence,
        context: &mut Context,
    ) {
        let searcher = self.searchers.get_searcher(connection);
        let is_root_solved = searcher.is_some_and(|searcher| searcher.load.is_root_solved);
        let unreported = searcher.filter(|_| departure == Departure::Crash).map(|searcher| {
            let has_concurrent_crash =
                self.suspects.unrelated_crash_at.is_some_and(|time| time > searcher.assigned_at);
            let exposure = Exposure::new(searcher.joined_at, searcher.assigned_at, context.now);
            (process_id, Exposure { has_concurrent_crash, ..exposure })
        });
        self.searchers.remove_searcher(connection);
        self.relay.remove_worker(connection);
        self.remove_racer(connection, departure != Departure::Other && is_root_solved);
        let leaves = self.holdings.remove_worker(connection);
        let is_normal = |&id: &LeafId| self.suspects.get_treatment(id) == Treatment::Normal;
        if departure == Departure::Crash && leaves.iter().all(is_normal) {
            self.suspects.unrelated_crash_at = Some(context.now);
        }
        match departure {
            _ if !leaves.is_empty() => {}
            Departure::Crash => self.clear_waiting_suspects(context),
            // The worker left before it reached the required uptime, and the next one may do the same.
            Departure::Other => {
                self.isolated_leaves.iter().for_each(|&id| self.suspects.waive_required_uptime(id));
            }
            Departure::Failure => {}
        }
        for &id in &leaves {
            // A worker solves the root relaxation whatever it holds, so no leaf explains a crash in
            // it. Nor does a leaf that has another holder, which is still alive.
            let is_suspicious = match departure {
                Departure::Crash => is_root_solved && !self.holdings.is_claimed(id),
                Departure::Failure => true,
                Departure::Other => false,
            };
            if is_suspicious
                && let Some(bound) = context.tree.get_leaf_bound(id)
                && self.suspects.record_crash((id, bound), connection, evidence, unreported)
            {
                self.forward_suspect(id, context);
            }
        }
        leaves
            .chunks(ORPHAN_BUNDLE_SIZE)
            .for_each(|ids| self.pool_leaves(ids.iter().copied(), context));
    }

    /// A worker crashed without any leaf, so the crashes of the suspects need no other explanation.
    fn clear_waiting_suspects(&mut self, context: &Context) {
        for id in std::mem::take(&mut self.isolated_leaves) {
            if !self.suspects.get_required_uptime(id).is_zero() {
                self.suspects.clear_suspicion(id);
            }
            self.pool_leaves([id], context);
        }
    }

    /// The process is alive, so the end of its last connection was no crash.
    pub fn withdraw_crash(&mut self, process_id: u64) {
        self.suspects.withdraw_crash(process_id);
    }

    pub fn advance(&mut self, context: &mut Context) {
        self.follow_restart(context);
        self.propose_checkpoints(context);
        self.advance_reconciliation(context);
        self.advance_race(context);
        self.dispatch_leaves(context);
        self.request_releases(context);
        self.balance_bounds(context);
    }

    /// After a restart of the tree, revokes all leaves of the old one and pools the new root.
    fn follow_restart(&mut self, context: &mut Context) {
        let root_id = context.tree.root_id();
        if self.root_id.replace(root_id).is_none_or(|previous| previous == root_id) {
            return;
        }
        let list_claims = |(connection, _)| {
            self.holdings.iter_leaves(connection).map(move |(id, _)| (connection, id))
        };
        let mut claims = Vec::from_iter(self.searchers.iter_searchers().flat_map(list_claims));
        claims.sort_unstable();
        self.revoke_leaves(claims, context);
        self.pool = Pool::default();
        self.isolated_leaves.clear();
        self.reconciliation = Reconciliation::new(context.config, false, context.now);
    }

    /// The work that may scan all workers, and so runs only at the maintenance interval.
    pub fn maintain_run(&mut self, interval: Duration, context: &mut Context) {
        context.metrics.assignments_per_second += self.collector.update_rate(interval);
        self.assign_backups(context);
        self.assign_root_backup(context);
    }

    pub fn poll_timeout(&self) -> Duration {
        let timeouts = [
            self.commits.poll_timeout(),
            self.collector.poll_timeout(),
            self.race.as_ref().and_then(Race::poll_timeout),
        ];
        timeouts.into_iter().flatten().fold(self.reconciliation.due_at, Duration::min)
    }

    /// Returns a ready worker outside `assignees`. It prefers one without the relaxation, for which all workers
    /// wait, then one with many threads, and then one without work.
    pub fn find_start_worker(
        &self,
        assignees: &[ConnectionId],
        relax_combiner: Option<ConnectionId>,
    ) -> Option<ConnectionId> {
        let searchers = self.searchers.iter_searchers();
        let best =
            searchers.filter(|(id, _)| !assignees.contains(id)).max_by_key(|&(id, searcher)| {
                let has_work = searcher.load.open_node_count > 0 || self.holds_leaves(id);
                (Some(id) != relax_combiner, searcher.thread_count, !has_work, id)
            });
        best.map(|(id, _)| id)
    }

    pub fn holds_leaves(&self, connection: ConnectionId) -> bool {
        self.holdings.count_leaves(connection) > 0
    }

    pub fn searcher_count(&self) -> usize {
        self.searchers.searcher_count()
    }

    /// Returns whether no leaf is being searched, because the remaining ones need an older worker.
    pub fn is_waiting_for_uptime(&self) -> bool {
        !self.isolated_leaves.is_empty()
            && self.holdings.claimed_count() == 0
            && self.searchers.find_empty_worker().is_some()
    }

    pub fn pool_size(&self) -> usize {
        self.pool.bundle_count()
    }

    pub fn get_phase(&self, tree: &OpenTree) -> Phase {
        match &self.race {
            Some(race) if race.racer_count() > 1 => Phase::Racing,
            _ if tree.is_open(tree.root_id()) => Phase::Root,
            _ => Phase::Search,
        }
    }

    pub fn describe_worker(&self, connection: ConnectionId, summary: &mut WorkerSummary) {
        if let Some(searcher) = self.searchers.get_searcher(connection) {
            summary.busy_thread_count = searcher.get_busy_thread_count();
            summary.open_node_count = searcher.load.open_node_count;
            summary.leaf_count = self.holdings.count_leaves(connection);
        }
    }

    fn is_available(&self, id: LeafId, job: &Job) -> bool {
        !self.holdings.is_claimed(id)
            && !self.quarantined_leaves.contains(&id)
            && !job.search.quarantined_leaves.contains(&id)
    }

    /// Pools those of `ids` that are open and unclaimed, as one bundle.
    fn pool_leaves(&mut self, ids: impl IntoIterator<Item = LeafId>, context: &Context) {
        let (mut bundle, mut lowest_bound) = (Bundle::new(), f64::INFINITY);
        for id in ids.into_iter().filter(|&id| self.is_available(id, context.job)) {
            if let Some(bound) = context.tree.get_leaf_bound(id) {
                bundle.push(id);
                lowest_bound = lowest_bound.min(bound);
            }
        }
        if !bundle.is_empty() {
            self.pool.push_bundle(bundle, lowest_bound);
        }
    }
}
