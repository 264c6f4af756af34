//! The running time since a job last closed a part of its gap.

use serde::{Deserialize, Serialize};

use crate::JobRecord;

/// A gain closes this fraction of the difference between the objective and the bound.
const MIN_GAIN_FRACTION: f64 = 0.01;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Gain {
    running_seconds: f64,
    objective: f64,
    bound: f64,
}

impl JobRecord {
    /// Returns `None` for a counting job, during presolve, and before the first result of the last objective level.
    pub fn get_stalled_seconds(&self) -> Option<f64> {
        self.last_gain.map(|gain| self.running_seconds - gain.running_seconds)
    }

    pub fn is_past_stall_limit(&self) -> bool {
        self.get_stalled_seconds()
            .zip(self.spec.options.stall_limit_seconds)
            .is_some_and(|(seconds, limit)| seconds >= limit)
    }

    /// Once the last level has a result, this measures the level that the job searches.
    pub(crate) fn record_gain(&mut self) {
        let has_plan_order = self.has_plan_order();
        let (objective, bound) = match has_plan_order && self.levels.has_last_level_result() {
            true => (self.get_objective(), self.bound),
            false => self.get_last_level_result(),
        };
        let objective =
            objective.filter(|_| self.presolved_blob.is_some() && !self.spec.options.is_counting);
        self.last_gain = objective.map(|objective| {
            let is_stalled = |last: &Gain| match bound.is_finite() {
                true => {
                    let (distance, last_distance) =
                        (objective - bound, last.objective - last.bound);
                    distance > (1.0 - MIN_GAIN_FRACTION) * last_distance
                        || has_plan_order && distance == last_distance
                }
                false => objective == last.objective,
            };
            self.last_gain.filter(is_stalled).unwrap_or(Gain {
                running_seconds: self.running_seconds,
                objective,
                bound,
            })
        });
    }
}
