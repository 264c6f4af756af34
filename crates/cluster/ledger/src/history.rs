//! A bounded record of how a job progressed.

use serde::{Deserialize, Serialize};

const POINT_LIMIT: usize = 1024;
const OUTAGE_LIMIT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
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
#[serde(deny_unknown_fields)]
pub struct Outage {
    pub start_unix_ms: u64,
    pub end_unix_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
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

    pub(crate) fn record_outage(&mut self, outage: Outage) {
        if self.outages.len() == OUTAGE_LIMIT {
            self.outages.remove(0);
        }
        self.outages.push(outage);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records `improvement_count` solutions 1 ms apart, and then only the time, for 3 hours.
    fn record_run(improvement_count: u64) -> History {
        let mut history = History::default();
        let times = (0..=improvement_count).chain((1..10_800).map(|second| 5000 + 1000 * second));
        for unix_ms in times {
            history.record_point(HistoryPoint {
                unix_ms,
                running_seconds: unix_ms as f64 / 1e3,
                objective: (unix_ms > 0).then(|| -(unix_ms.min(improvement_count) as f64)),
                bound: -1e6,
                node_count: 0,
                open_node_count: 0,
                thread_seconds: Default::default(),
            });
        }
        assert_eq!(history.points.len(), POINT_LIMIT);
        history
    }

    #[test]
    fn a_long_run_keeps_every_improvement() {
        let times = record_run(300).points.into_iter().map(|point| point.unix_ms);
        assert!(times.take(301).eq(0..=300));
    }

    #[test]
    fn many_improvements_keep_the_first_solution_and_the_coverage() {
        let points = record_run(3000).points;
        assert_eq!((points[1].unix_ms, points[1].objective), (1, Some(-1.0)));
        assert!(points.windows(2).all(|pair| pair[1].unix_ms - pair[0].unix_ms <= 60_000));
    }
}
