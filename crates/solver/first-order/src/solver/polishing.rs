//! Turns a nearly optimal iterate into duals with a nearly optimal bound.
//!
//! The error of the Lagrangian is the product of the primal and the dual error, but that of the bound is
//! linear in the dual one. Balanced step sizes keep converting primal error into dual error. With a far
//! lower primal weight, the iteration approaches a proximal step on the dual function, which only
//! ascends (`journal/decisions/dual-polishing.md`).

use super::FirstOrderSolver;
use crate::options::{RunOptions, RunStatus};

/// Each stage multiplies the primal weight by this factor.
const WEIGHT_FACTOR: f64 = 0.1;
const STAGE_ITERATION_COUNT: u64 = 100;
/// A further stage follows while the last one has raised the dual objective by this share.
const MIN_RELATIVE_GAIN: f64 = 1e-4;
const MIN_STAGE_COUNT: u64 = 2;

impl FirstOrderSolver {
    /// Certifies polished duals, within the limits of `options`. The iterate and its step sizes stay as
    /// they are, because the primal values become less accurate.
    pub fn polish_bound(&mut self, options: &RunOptions) {
        let (point, preconditioner) =
            self.executor.join(|| self.current.clone(), || self.preconditioner.clone());
        let (evaluation, primal_weight) = (self.evaluation, self.policy.primal_weight);
        let stage = RunOptions { iteration_limit: STAGE_ITERATION_COUNT, ..*options };
        let weight_exponent = std::mem::take(&mut self.policy.weight_exponent);
        for stage_count in 1..=options.iteration_limit / STAGE_ITERATION_COUNT {
            let old_objective = self.evaluation.dual_objective;
            self.set_primal_weight(WEIGHT_FACTOR * self.policy.primal_weight);
            let status = self.run(&stage, |_| {});
            let gain = self.evaluation.dual_objective - old_objective;
            let magnitude = (self.evaluation.lagrangian - self.problem.objective_offset).abs();
            if status != RunStatus::IterationLimit
                || stage_count >= MIN_STAGE_COUNT && gain <= MIN_RELATIVE_GAIN * magnitude
            {
                break;
            }
        }
        self.certify();
        (self.current, self.preconditioner, self.evaluation) = (point, preconditioner, evaluation);
        self.policy.weight_exponent = weight_exponent;
        self.set_primal_weight(primal_weight);
    }
}
