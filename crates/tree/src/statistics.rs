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
    pub thread_seconds: ThreadSeconds,
}

impl AddAssign for Statistics {
    fn add_assign(&mut self, other: Self) {
        self.node_count = self.node_count.saturating_add(other.node_count);
        self.uncertified_bound_count =
            self.uncertified_bound_count.saturating_add(other.uncertified_bound_count);
        self.thread_seconds += other.thread_seconds;
    }
}
