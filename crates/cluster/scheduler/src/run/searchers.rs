//! The workers that are ready for leaves, indexed by demand and by what they can donate.

use std::{collections::BTreeSet, time::Duration};

use ordered_float::OrderedFloat;
use rustc_hash::FxHashMap;
use shunter_protocol::{Heaviness, Load};

use crate::ConnectionId;

/// A depth-first stack or two explain fewer open nodes, so their number says nothing about the work.
const LARGE_NODE_COUNT_PER_THREAD: u32 = 32;

/// In order of urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Demand {
    NoWork,
    IdleThreads,
    Prefetch,
    /// No work, but the worker is still solving the root relaxation.
    RootOnly,
}

#[derive(Clone, Copy)]
pub(super) struct ReleaseRequest {
    pub sent_at: Duration,
    /// Into how many bundles the released leaves are divided.
    pub bundle_count: u32,
    /// The pool no longer counts on the reply.
    pub is_overdue: bool,
    pub has_backup: bool,
}

#[derive(Default)]
pub(super) struct Searcher {
    pub thread_count: u32,
    /// The latest report, corrected for the assignments sent since.
    pub load: Load,
    pub assignment_count: u32,
    pub release_serial: u32,
    pub release_request: Option<ReleaseRequest>,
    pub is_racing: bool,
    /// The worker needed a backup, and has not answered a release request in time since.
    pub is_straggler: bool,
    /// When the worker became ready for leaves.
    pub joined_at: Duration,
    /// When the worker last received leaves.
    pub assigned_at: Duration,
}

/// Ascending order is heaviest first.
type DonorKey = (OrderedFloat<f64>, OrderedFloat<f64>, ConnectionId);

impl Searcher {
    pub fn get_busy_thread_count(&self) -> u32 {
        self.thread_count.saturating_sub(self.load.idle_thread_count)
    }

    /// A straggler is served last.
    fn get_queue_time(&self) -> Duration {
        if self.is_straggler { Duration::MAX } else { self.assigned_at }
    }

    fn get_demand(&self) -> Option<Demand> {
        match self.load {
            _ if self.is_racing => None,
            Load { is_root_solved: false, idle_thread_count: 1.., open_node_count: 0, .. } => {
                Some(Demand::RootOnly)
            }
            Load { is_root_solved: false, .. } => None,
            Load { idle_thread_count: 1.., open_node_count: 0, .. } => Some(Demand::NoWork),
            Load { idle_thread_count: 1.., .. } => Some(Demand::IdleThreads),
            Load { prefetch_count: 1.., .. } => Some(Demand::Prefetch),
            _ => None,
        }
    }

    fn is_donor(&self) -> bool {
        self.load.is_root_solved
            && self.load.open_node_count > 0
            && self.release_request.is_none()
            && !self.is_racing
    }

    fn get_backlog_bound(&self) -> Option<f64> {
        self.load.backlog_bound.filter(|_| self.is_donor())
    }

    fn get_next_bound(&self) -> Option<f64> {
        self.load
            .next_bound
            .filter(|_| self.load.is_root_solved && !self.is_racing && !self.is_straggler)
    }

    fn is_large_donor(&self) -> bool {
        self.is_donor()
            && self.load.open_node_count / self.thread_count.max(1) >= LARGE_NODE_COUNT_PER_THREAD
    }

    fn get_donor_key(&self, connection: ConnectionId, heaviness: Heaviness) -> Option<DonorKey> {
        let (bound, depth) =
            (self.load.lowest_bound.into(), f64::from(self.load.lowest_depth).into());
        self.is_donor().then_some(match heaviness {
            Heaviness::Bound => (bound, depth, connection),
            Heaviness::Depth => (depth, bound, connection),
        })
    }
}

pub(super) struct Searchers {
    heaviness: Heaviness,
    by_connection: FxHashMap<ConnectionId, Searcher>,
    /// The worker that has gone longest without an assignment comes first within a demand.
    by_demand: BTreeSet<(Demand, Duration, ConnectionId)>,
    donors: BTreeSet<DonorKey>,
    /// The donors with a large frontier, by its size.
    large_donors: BTreeSet<(u32, ConnectionId)>,
    by_backlog_bound: BTreeSet<(OrderedFloat<f64>, ConnectionId)>,
    by_next_bound: BTreeSet<(OrderedFloat<f64>, ConnectionId)>,
    /// Workers with idle threads.
    starved_count: usize,
    thread_count: usize,
    expected_bundle_count: u64,
}

impl Searchers {
    pub fn new(heaviness: Heaviness) -> Self {
        Self {
            heaviness,
            by_connection: FxHashMap::default(),
            by_demand: BTreeSet::new(),
            donors: BTreeSet::new(),
            large_donors: BTreeSet::new(),
            by_backlog_bound: BTreeSet::new(),
            by_next_bound: BTreeSet::new(),
            starved_count: 0,
            thread_count: 0,
            expected_bundle_count: 0,
        }
    }

    /// Adds a worker without demand or supply, unless it is present.
    pub fn insert_searcher(&mut self, connection: ConnectionId, thread_count: u32, now: Duration) {
        self.by_connection.entry(connection).or_insert_with(|| {
            self.thread_count += thread_count as usize;
            Searcher { thread_count, joined_at: now, ..Searcher::default() }
        });
    }

    pub fn remove_searcher(&mut self, connection: ConnectionId) {
        let removed = self.update_searcher(connection, std::mem::take);
        self.thread_count -= removed.map_or(0, |searcher| searcher.thread_count as usize);
        self.by_connection.remove(&connection);
    }

    /// The only way to change a searcher, which keeps the indexes consistent.
    pub fn update_searcher<T>(
        &mut self,
        connection: ConnectionId,
        update: impl FnOnce(&mut Searcher) -> T,
    ) -> Option<T> {
        let searcher = self.by_connection.get_mut(&connection)?;
        let get_keys = |searcher: &Searcher| {
            (
                searcher.get_demand().map(|demand| (demand, searcher.get_queue_time(), connection)),
                searcher.get_donor_key(connection, self.heaviness),
                searcher.is_large_donor().then_some((searcher.load.open_node_count, connection)),
                (searcher.release_request.filter(|request| !request.is_overdue))
                    .map_or(0, |request| u64::from(request.bundle_count)),
            )
        };
        let (old_demand, old_donor, old_large_donor, old_expected_count) = get_keys(searcher);
        let get_bound_keys = |searcher: &Searcher| {
            [searcher.get_backlog_bound(), searcher.get_next_bound()]
                .map(|bound| Some((OrderedFloat(bound?), connection)))
        };
        let [old_backlog, old_next] = get_bound_keys(searcher);
        let result = update(searcher);
        let [new_backlog, new_next] = get_bound_keys(searcher);
        replace_key(&mut self.by_backlog_bound, old_backlog, new_backlog);
        replace_key(&mut self.by_next_bound, old_next, new_next);
        let (new_demand, new_donor, new_large_donor, new_expected_count) = get_keys(searcher);
        let count_starved = |key: Option<(Demand, _, _)>| {
            usize::from(key.is_some_and(|key| key.0 < Demand::Prefetch))
        };
        self.starved_count =
            self.starved_count + count_starved(new_demand) - count_starved(old_demand);
        self.expected_bundle_count =
            self.expected_bundle_count + new_expected_count - old_expected_count;
        replace_key(&mut self.by_demand, old_demand, new_demand);
        replace_key(&mut self.donors, old_donor, new_donor);
        replace_key(&mut self.large_donors, old_large_donor, new_large_donor);
        Some(result)
    }

    pub fn get_searcher(&self, connection: ConnectionId) -> Option<&Searcher> {
        self.by_connection.get(&connection)
    }

    pub fn iter_searchers(&self) -> impl ExactSizeIterator<Item = (ConnectionId, &Searcher)> {
        self.by_connection.iter().map(|(&connection, searcher)| (connection, searcher))
    }

    pub fn find_most_urgent(&self) -> Option<(Demand, ConnectionId)> {
        self.by_demand.first().map(|&(demand, _, connection)| (demand, connection))
    }

    pub fn find_empty_worker(&self) -> Option<ConnectionId> {
        let (demand, connection) = self.find_most_urgent()?;
        (demand == Demand::NoWork).then_some(connection)
    }

    pub fn iter_empty_workers(&self) -> impl Iterator<Item = ConnectionId> {
        let empty = self.by_demand.iter().take_while(|(demand, ..)| *demand == Demand::NoWork);
        empty.map(|&(.., connection)| connection)
    }

    /// Returns a worker without work, which need not have solved the root relaxation.
    pub fn find_worker_for_root(&self) -> Option<ConnectionId> {
        let mut unready =
            self.by_demand.range((Demand::RootOnly, Duration::ZERO, ConnectionId(0))..);
        self.find_empty_worker().or_else(|| unready.next().map(|&(.., connection)| connection))
    }

    pub fn find_heaviest_donor(&self) -> Option<ConnectionId> {
        self.donors.first().map(|&(.., connection)| connection)
    }

    /// Returns the donor with the most open nodes, unless its frontier is small.
    pub fn find_largest_donor(&self) -> Option<ConnectionId> {
        self.large_donors.last().map(|&(_, connection)| connection)
    }

    /// Returns the donor whose backlog has the lowest bound, with that bound.
    pub fn find_best_backlog(&self) -> Option<(f64, ConnectionId)> {
        self.by_backlog_bound.first().map(|&(bound, connection)| (bound.0, connection))
    }

    /// Iterates over the workers that would search a better leaf at once, by descending next bound.
    pub fn iter_receivers(&self) -> impl Iterator<Item = (f64, ConnectionId)> {
        self.by_next_bound.iter().rev().map(|&(bound, connection)| (bound.0, connection))
    }

    pub fn searcher_count(&self) -> usize {
        self.by_connection.len()
    }

    pub fn thread_count(&self) -> usize {
        self.thread_count
    }

    pub fn donor_count(&self) -> usize {
        self.donors.len()
    }

    pub fn starved_count(&self) -> usize {
        self.starved_count
    }

    pub fn expected_bundle_count(&self) -> usize {
        self.expected_bundle_count as usize
    }
}

fn replace_key<Key: Ord>(index: &mut BTreeSet<Key>, old_key: Option<Key>, new_key: Option<Key>) {
    if old_key != new_key {
        old_key.map(|key| index.remove(&key));
        index.extend(new_key);
    }
}
