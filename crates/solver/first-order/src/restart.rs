//! When to restart, and the balance between the primal and dual step sizes.

use crate::iteration::StepMeasures;

/// A restart follows when the fixed-point error falls by this factor,
const SUFFICIENT_DECAY: f64 = 0.2;
/// or by this factor and then rises,
const NECESSARY_DECAY: f64 = 0.5;
/// or when the epoch is this share of all iterations.
const EPOCH_SHARE_LIMIT: f64 = 0.15;
/// An epoch of this length also ends if its last batch has kept this share of the error. The iterate then
/// moves along a line, and only new step sizes make it faster (`journal/decisions/root-pipeline.md`).
const DRIFT_EPOCH_LENGTH: u64 = 200;
const DRIFT_DECAY: f64 = 0.85;

/// One restart changes the primal weight by at most this factor.
const WEIGHT_CHANGE_LIMIT: f64 = 10.0;

#[derive(Clone, Debug)]
pub struct RestartPolicy {
    /// The dual step size over the primal one is its square.
    pub primal_weight: f64,
    /// The part of the measured imbalance that a restart corrects, geometrically.
    pub weight_exponent: f64,
    initial_error: f64,
    previous_error: f64,
    /// The iterations of the finished epochs that count toward the limit on the length of the next one.
    pub finished_iteration_count: u64,
}

impl RestartPolicy {
    pub fn new(primal_weight: f64) -> Self {
        Self {
            primal_weight,
            weight_exponent: 1.0,
            initial_error: 0.0,
            previous_error: 0.0,
            finished_iteration_count: 0,
        }
    }

    /// Returns the fixed-point error of the last measured step.
    pub fn get_last_error(&self) -> f64 {
        if self.previous_error.is_finite() { self.previous_error } else { self.initial_error }
    }

    /// Keeps the primal weight and its damping.
    pub fn reset_errors(&mut self) {
        *self = Self { weight_exponent: self.weight_exponent, ..Self::new(self.primal_weight) };
    }

    pub fn start_epoch(&mut self, measures: &StepMeasures) {
        (self.initial_error, self.previous_error) = (measures.fixed_point_error, f64::INFINITY);
    }

    /// Returns whether to restart, and then adapts the primal weight.
    pub fn finish_epoch_if_due(
        &mut self,
        measures: &StepMeasures,
        epoch_length: u64,
        is_forced: bool,
    ) -> bool {
        let error = measures.fixed_point_error;
        let is_drifting =
            epoch_length == DRIFT_EPOCH_LENGTH && error > DRIFT_DECAY * self.previous_error;
        let has_risen = error > std::mem::replace(&mut self.previous_error, error);
        let total_count = self.finished_iteration_count + epoch_length;
        let is_due = is_forced
            || is_drifting
            || error <= SUFFICIENT_DECAY * self.initial_error
            || (error <= NECESSARY_DECAY * self.initial_error && has_risen)
            || epoch_length as f64 >= EPOCH_SHARE_LIMIT * total_count as f64;
        if is_due {
            self.finished_iteration_count = total_count;
            let imbalance = measures.dual_distance / measures.primal_distance;
            if !imbalance.is_nan() {
                let factor = imbalance
                    .clamp(1.0 / WEIGHT_CHANGE_LIMIT, WEIGHT_CHANGE_LIMIT)
                    .powf(self.weight_exponent);
                self.primal_weight = (self.primal_weight * factor).clamp(1e-12, 1e12);
            }
        }
        is_due
    }
}
