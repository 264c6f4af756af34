//! A bounded record of how a job progressed.

use serde::{Deserialize, Serialize};

const POINT_LIMIT: usize = 1024;
const OUTAGE_LIMIT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HistoryPoint {
    pub unix_ms: u64,
    pub running_seconds: f64,
    pub objective: Option<f64>,
    pub bound: f64,
    pub node_count: u64,
    pub open_node_count: u64,
    /// Cumulative, as in `JobRecord::statistics`.
    pub thread_seconds: shunter_tree::ThreadSeconds,
}

/// An interval in which a running job had no leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    pub start_unix_ms: u64,
    pub end_unix_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// In order of commit. The first and the latest point are always present.
    pub points: Vec<HistoryPoint>,
    /// The latest outages.
    pub outages: Vec<Outage>,
}

impl History {
    pub(crate) fn record_point(&mut self, point: HistoryPoint) {
        if self.points.len() == POINT_LIMIT {
            // Dropping the point with the closest neighbours keeps the coverage of the run even.
            let get_span = |index: &usize| {
                self.points[index + 1].unix_ms.abs_diff(self.points[index - 1].unix_ms)
            };
            let index = (1..POINT_LIMIT - 1).min_by_key(get_span).expect("the range is not empty");
            self.points.remove(index);
        }
        self.points.push(point);
    }

    pub(crate) fn record_outage(&mut self, outage: Outage) {
        if self.outages.len() == OUTAGE_LIMIT {
            self.outages.remove(0);
        }
        self.outages.push(outage);
    }
}
