//! What the search of a large model exchanges with the other processes of its job.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use shunter_lns::StrategyTable;
use shunter_model::Array;

const USAGE_INTERVAL: Duration = Duration::from_secs(1);

/// The role of this process. It changes as processes come and go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Assignment {
    pub process_index: usize,
    pub process_count: usize,
    /// The threads of the processes with a lower `process_index`.
    pub first_thread_index: usize,
    pub cluster_thread_count: usize,
    /// Whether this process solves the root for all.
    pub solves_root: bool,
    /// Whether it dives from the root's solution even though there is an incumbent.
    pub is_diver: bool,
    /// Whether the root solver has finished its simplex root, so that the others can do so too.
    pub has_tree: bool,
}

/// Data for other processes. It may be lost.
#[derive(Clone, Debug)]
pub enum LinkEvent {
    /// Improvements of the incumbent, for [`shunter_lns::decode_moves`].
    Moves(Vec<u8>),
    /// For [`ClusterLink::set_root_snapshot`].
    RootSnapshot(Vec<u8>),
    /// What each neighbourhood strategy has gained and cost, for [`ClusterLink::add_usage`].
    Usage(Vec<f64>),
}

/// See the module documentation. No method waits for a search thread.
pub struct ClusterLink {
    assignment: Mutex<Assignment>,
    /// The latest snapshot, with the number of snapshots so far.
    root_snapshot: Mutex<Option<(u64, Array<u8>)>>,
    received_usages: Mutex<Vec<Vec<f64>>>,
    usage_sent_at: Mutex<Instant>,
    is_in_use: AtomicBool,
    on_event: Box<dyn Fn(LinkEvent) + Send + Sync>,
}

impl ClusterLink {
    /// The process does not solve the root until [`Self::set_assignment`] says so.
    pub fn new(on_event: impl Fn(LinkEvent) + Send + Sync + 'static) -> Self {
        let assignment = Assignment {
            process_index: 0,
            process_count: 1,
            first_thread_index: 0,
            cluster_thread_count: 1,
            solves_root: false,
            is_diver: false,
            has_tree: false,
        };
        Self {
            assignment: Mutex::new(assignment),
            root_snapshot: Mutex::default(),
            received_usages: Mutex::default(),
            usage_sent_at: Mutex::new(Instant::now()),
            is_in_use: AtomicBool::new(false),
            on_event: Box::new(on_event),
        }
    }

    /// Returns the link of a process that has every role.
    pub(super) fn create_standalone() -> Self {
        let link = Self::new(|_| {});
        link.set_assignment(Assignment {
            solves_root: true,
            is_diver: true,
            ..link.get_assignment()
        });
        link
    }

    pub(super) fn attach_pool(&self, thread_count: usize) {
        self.assignment.lock().cluster_thread_count = thread_count;
        self.is_in_use.store(true, Relaxed);
    }

    /// Returns whether a pool has found its model large enough to use this link.
    pub fn is_in_use(&self) -> bool {
        self.is_in_use.load(Relaxed)
    }

    pub fn get_assignment(&self) -> Assignment {
        *self.assignment.lock()
    }

    pub fn set_assignment(&self, assignment: Assignment) {
        *self.assignment.lock() = assignment;
    }

    pub fn set_root_snapshot(&self, snapshot: Array<u8>) {
        let mut latest = self.root_snapshot.lock();
        *latest = Some((latest.as_ref().map_or(1, |(version, _)| version + 1), snapshot));
    }

    pub(super) fn get_root_snapshot(&self) -> Option<(u64, Array<u8>)> {
        self.root_snapshot.lock().clone()
    }

    /// Takes a sum of the [`LinkEvent::Usage`] of other processes, in reply to an own one.
    pub fn add_usage(&self, usage: Vec<f64>) {
        self.received_usages.lock().push(usage);
    }

    /// Alone, a process with few threads would take minutes to learn which strategies pay.
    pub(super) fn exchange_usage(&self, strategies: &mut StrategyTable) {
        self.received_usages.lock().drain(..).for_each(|usage| strategies.add_usage(&usage));
        let mut sent_at = self.usage_sent_at.lock();
        if self.has_peers() && sent_at.elapsed() >= USAGE_INTERVAL {
            *sent_at = Instant::now();
            self.emit_event(LinkEvent::Usage(strategies.take_usage()));
        }
    }

    pub(super) fn has_peers(&self) -> bool {
        self.get_assignment().process_count > 1
    }

    pub(super) fn emit_event(&self, event: LinkEvent) {
        (self.on_event)(event);
    }
}
