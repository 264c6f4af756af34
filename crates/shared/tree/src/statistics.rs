//! Counters that workers report with their refinements.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// Thread time by state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ThreadSeconds {
    pub search: f64,
    pub heuristics: f64,
    pub racing: f64,
    pub waiting: f64,
    /// Search whose result was thrown away, because another worker committed the leaf first.
    pub discarded: f64,
}

impl ThreadSeconds {
    pub fn list_states(&self) -> [(&'static str, f64); 5] {
        [
            ("search", self.search),
            ("heuristics", self.heuristics),
            ("racing", self.racing),
            ("waiting", self.waiting),
            ("discarded", self.discarded),
        ]
    }

    pub fn get_total(&self) -> f64 {
        self.search + self.heuristics + self.racing + self.waiting + self.discarded
    }
}

impl AddAssign for ThreadSeconds {
    fn add_assign(&mut self, other: Self) {
        self.search += other.search;
        self.heuristics += other.heuristics;
        self.racing += other.racing;
        self.waiting += other.waiting;
        self.discarded += other.discarded;
    }
}

/// Work done in one interval, or the sum over intervals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Statistics {
    pub node_count: u64,
    /// Bounds that rely on the dual feasibility tolerance instead of a certificate.
    pub uncertified_bound_count: u64,
    /// A leaf may have been closed by a proof on the problem before presolve. The ledger moves it to the job.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unreduced_proof: bool,
    pub thread_seconds: ThreadSeconds,
    /// The part of `thread_seconds.search` that no leaf has caused, such as the rounds of cuts. It stays in the worker.
    #[serde(skip)]
    pub task_seconds: f64,
}

impl Statistics {
    /// Removes `fraction` of the search time of the leaves from `thread_seconds`, and returns it.
    pub fn take_leaf_seconds(&mut self, fraction: f64) -> f64 {
        let seconds = fraction * (self.thread_seconds.search - self.task_seconds).max(0.0);
        self.thread_seconds.search -= seconds;
        seconds
    }
}

impl AddAssign for Statistics {
    fn add_assign(&mut self, other: Self) {
        self.node_count = self.node_count.saturating_add(other.node_count);
        self.uncertified_bound_count =
            self.uncertified_bound_count.saturating_add(other.uncertified_bound_count);
        self.has_unreduced_proof |= other.has_unreduced_proof;
        self.thread_seconds += other.thread_seconds;
        self.task_seconds += other.task_seconds;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_of_tasks_stays_search_time() {
        let thread_seconds = ThreadSeconds { search: 10.0, ..ThreadSeconds::default() };
        let mut statistics =
            Statistics { thread_seconds, task_seconds: 6.0, ..Statistics::default() };
        assert_eq!(
            [0.25, 1.0, 1.0].map(|fraction| statistics.take_leaf_seconds(fraction)),
            [1.0, 3.0, 0.0]
        );
        assert_eq!(statistics.thread_seconds.search, 6.0);
    }
}
