//! The ground truth of a set of emulated workers, which no message delays.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicI64, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::threads::Threads;

#[derive(Default)]
pub struct Monitor {
    pub(crate) busy_thread_count: AtomicI64,
    pub(crate) node_count: AtomicU64,
    pub(crate) cold_start_count: AtomicU64,
    pub(crate) searches: Mutex<Vec<Weak<Mutex<Threads>>>>,
    /// When each injected objective was discovered.
    discoveries: Mutex<BTreeMap<u64, Instant>>,
    latencies: Mutex<Vec<Duration>>,
    vector_latencies: Mutex<Vec<Duration>>,
}

impl Monitor {
    pub fn get_busy_thread_count(&self) -> u64 {
        self.busy_thread_count.load(Relaxed).max(0) as u64
    }

    /// Returns the evaluated nodes, whether or not they were committed.
    pub fn get_node_count(&self) -> u64 {
        self.node_count.load(Relaxed)
    }

    /// Returns the tasks that began without a hint, because their leaf came from the leader.
    pub fn get_cold_start_count(&self) -> u64 {
        self.cold_start_count.load(Relaxed)
    }

    /// Returns how many searches have started, including those that have ended.
    pub fn get_search_count(&self) -> usize {
        self.searches.lock().len()
    }

    /// Makes a running search, chosen by `index`, find a solution with `objective`. That changes the
    /// optimum, but within 10,000 of it prunes nothing in a tree without pruning.
    pub fn inject_solution(&self, index: usize, objective: u64) {
        let search = {
            let searches = self.searches.lock();
            let (tail, head) = searches.split_at(index % searches.len().max(1));
            head.iter().chain(tail).find_map(Weak::upgrade)
        };
        self.discoveries.lock().insert(objective, Instant::now());
        search.inspect(|search| search.lock().record_solution(0, objective as f64));
    }

    /// Returns, for each search and injected solution, the time until the search knew one as good.
    pub fn take_latencies(&self) -> Vec<Duration> {
        std::mem::take(&mut self.latencies.lock())
    }

    /// As [`Self::take_latencies`], until the search also had the values.
    pub fn take_vector_latencies(&self) -> Vec<Duration> {
        std::mem::take(&mut self.vector_latencies.lock())
    }

    pub(crate) fn record_improvement(&self, previous: Option<f64>, objective: f64) {
        self.record_latencies(&self.latencies, previous, objective);
    }

    pub(crate) fn record_vector(&self, previous: Option<f64>, objective: f64) {
        self.record_latencies(&self.vector_latencies, previous, objective);
    }

    fn record_latencies(
        &self,
        latencies: &Mutex<Vec<Duration>>,
        previous: Option<f64>,
        objective: f64,
    ) {
        let range = objective as u64..previous.map_or(u64::MAX, |previous| previous as u64);
        let discoveries = self.discoveries.lock();
        latencies.lock().extend(discoveries.range(range).map(|(_, time)| time.elapsed()));
    }

    pub(crate) fn register_search(&self, search: &Arc<Mutex<Threads>>) {
        self.searches.lock().push(Arc::downgrade(search));
    }
}
