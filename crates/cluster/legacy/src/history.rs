//! A bounded record of how a job progressed.

use serde::{Deserialize, Serialize};

const POINT_LIMIT: usize = 1024;
const OUTAGE_LIMIT: usize = 1024;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct HistoryPoint {
    pub unix_ms: u64,
    pub running_seconds: f64,
    pub objective: Option<f64>,
    pub bound: f64,
    pub node_count: u64,
    pub open_node_count: u64,
    /// Cumulative, as in `JobRecord::statistics`.
    pub thread_seconds: crate::record::ThreadSeconds,
}

/// An interval in which a running job had no leader.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    pub start_unix_ms: u64,
    pub end_unix_ms: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History {
    /// In order of commit. The first point, the first solution and the latest point are always present.
    pub points: Vec<HistoryPoint>,
    /// The latest outages.
    pub outages: Vec<Outage>,
}

impl History {
    pub(crate) fn record_point(&mut self, point: HistoryPoint) {
        if self.points.len() == POINT_LIMIT {
            self.points.remove(self.select_redundant_point());
        }
        self.points.push(point);
    }

    /// Returns the index of the point with the closest neighbours, which keeps the coverage of the
    /// run even. Improvements stay while they take at most half the points, and the first always.
    fn select_redundant_point(&self) -> usize {
        let points = &self.points;
        let is_improvement = |index: usize| points[index].objective != points[index - 1].objective;
        let indices = 1..points.len() - 1;
        let improvement_count = indices.clone().filter(|&index| is_improvement(index)).count();
        let is_improvement_dropped = improvement_count > POINT_LIMIT / 2;
        let is_candidate = |&index: &usize| match is_improvement_dropped {
            true => is_improvement(index) && points[index - 1].objective.is_some(),
            false => !is_improvement(index),
        };
        let get_span =
            |index: &usize| points[index + 1].unix_ms.abs_diff(points[index - 1].unix_ms);
        indices.filter(is_candidate).min_by_key(get_span).expect("the larger group is not empty")
    }

    pub(crate) fn clear_bounds(&mut self) {
        self.points.iter_mut().for_each(|point| point.bound = f64::NEG_INFINITY);
    }

    pub(crate) fn record_outage(&mut self, outage: Outage) {
        if self.outages.len() == OUTAGE_LIMIT {
            self.outages.remove(0);
        }
        self.outages.push(outage);
    }
}
