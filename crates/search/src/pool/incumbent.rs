//! The incumbent of a pool: verifies the solutions of its threads, and adopts committed ones.

use std::sync::Arc;

use shunter_engine::Submission;
use shunter_task::Solution;
use shunter_tree::CutoffRule;

use super::{SearchEvent, Shared, State};
use crate::{
    completion::minimize_violations,
    objective_rounding::remove_noise_gain,
    objective_shift::{raise_to_bound, remove_postsolve_loss},
    undercut::remove_tolerance_gain,
};

impl State {
    /// Returns whether a solution with `objective` becomes the incumbent.
    pub fn accepts_objective(&self, objective: f64) -> bool {
        // A gain within the optimality tolerance is not worth a commit.
        self.incumbent_objective
            .is_none_or(|best| !self.cutoff_rule.proves_optimal(best, objective))
            && self.cutoff_rule.admits_objective(objective)
    }
}

impl Shared {
    /// Returns the best known solution, projected on the presolved columns.
    pub fn get_incumbent_values(&self) -> Option<Vec<f64>> {
        let solution = self.lock_state().best_solution.clone()?;
        Some(self.prepared.reduce_solution(&solution.values))
    }

    /// Verifies a point in the original columns, and makes it the incumbent if it is better.
    pub fn submit_original_solution(&self, mut values: Vec<f64>) -> Submission {
        match self.original.verify_solution(&mut values) {
            Ok(objective) => self.accept_solution(objective, (objective, values)),
            Err(_) => Submission::Rejected,
        }
    }

    /// Submits the integer columns of a point that uses the whole feasibility tolerance.
    pub fn submit_widened_solution(&self, values: &[f64]) {
        let (rule, stop) = (self.get_applied_rule(), &self.signals.is_finished);
        if let Some(solution) = minimize_violations(&self.original, values, rule, stop) {
            self.accept_solution(self.original.compute_objective(values), solution);
        }
    }

    /// `given_objective` is that of the point from which the verified solution was completed.
    fn accept_solution(
        &self,
        given_objective: f64,
        (objective, values): (f64, Vec<f64>),
    ) -> Submission {
        let (objective, values) =
            self.prepared.penalties.remove_excess_charges(&self.original, objective, values);
        let Some((objective, values)) =
            remove_tolerance_gain(self, given_objective, objective, values)
        else {
            return Submission::BelowBound;
        };
        let (objective, values) = self.remove_noise_gain(objective, values);
        let (objective, values) =
            raise_to_bound(self, objective, &values).unwrap_or((objective, values));
        let (objective, values) = self.move_toward_limit(given_objective, objective, values);
        // The cutoff of the objective limit includes the tolerances of pruning.
        let is_admitted = self.lock_state().cutoff_rule.admits_objective(objective);
        if is_admitted && !self.is_within_limit(&values) {
            return Submission::BelowBound;
        }
        self.wait_for_final_checkpoint(objective);
        let values: Arc<[f64]> = values.into();
        let is_accepted = self.update_state(|state| {
            let is_accepted = state.accepts_objective(objective);
            if is_accepted {
                self.emit_event(SearchEvent::Solution { objective, values: values.clone() });
                state.incumbent_objective = Some(objective);
                state.best_solution = Some(Solution { objective, values: values.clone() });
            }
            is_accepted
        });
        if is_accepted {
            self.share_incumbent(objective, &values);
        }
        Submission::Feasible { objective }
    }

    /// Corrects only a solution that the job may report.
    fn remove_noise_gain(&self, objective: f64, values: Vec<f64>) -> (f64, Vec<f64>) {
        let is_reported = self.settings.sub_mip_depth == 0
            && objective <= self.signals.improvement_threshold.load();
        is_reported
            .then(|| {
                remove_noise_gain(&self.original, objective, &values, &self.signals.is_finished)
            })
            .flatten()
            .unwrap_or((objective, values))
    }

    /// Returns whether the objective of `values` is within the job's objective limit. That of a
    /// sub-MIP is only a threshold.
    pub fn is_within_limit(&self, values: &[f64]) -> bool {
        let limit = self.lock_state().cutoff_rule.objective_limit;
        self.settings.sub_mip_depth > 0
            || limit.is_none_or(|limit| self.original.is_objective_within(values, limit))
    }

    fn share_incumbent(&self, objective: f64, original_values: &[f64]) {
        if let Some(job) = &self.job
            && job.get_incumbent().is_none_or(|known| objective < known.objective)
        {
            let values = self.prepared.reduce_solution(original_values).into();
            job.set_incumbent(Solution { objective, values });
        }
    }

    /// As [`Self::submit_original_solution`], for a point in the presolved columns.
    pub fn submit_presolved_solution(&self, values: Vec<f64>) -> Submission {
        let presolved_objective = self.prepared.get_problem().compute_objective(&values);
        let mut values = self.prepared.restore_solution(values);
        let stop = &self.signals.is_finished;
        let solution = match self.original.verify_solution(&mut values) {
            Ok(objective) => Some((objective, values)),
            Err(_) if self.settings.sub_mip_depth > 0 => None,
            Err(violations) => {
                self.polisher.repair_solution(&self.original, &values, &violations, stop)
            }
        };
        solution.map_or(Submission::Rejected, |solution| {
            let solution =
                remove_postsolve_loss(self, presolved_objective, &solution).unwrap_or(solution);
            self.accept_solution(solution.0, solution)
        })
    }

    /// Adopts a committed incumbent.
    pub fn set_incumbent(&self, objective: f64, values: Option<Arc<[f64]>>) {
        let values = values.filter(|values| values.len() == self.original.column_count());
        values.iter().for_each(|values| self.share_incumbent(objective, values));
        self.update_state(|state| {
            let lowest = state.incumbent_objective.map_or(objective, |best| best.min(objective));
            state.incumbent_objective = Some(lowest);
            if let Some(job) = &self.job {
                let rule = CutoffRule { gap: 0.0, ..state.cutoff_rule };
                job.lower_committed_threshold(
                    rule.get_engine_threshold(rule.get_cutoff(Some(objective))),
                );
            }
            if let Some(values) = values
                && state.best_solution.as_ref().is_none_or(|best| objective < best.objective)
            {
                state.best_solution = Some(Solution { objective, values });
            }
        });
    }
}
