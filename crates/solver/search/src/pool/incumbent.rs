//! The incumbent of a pool: completes the candidates of its threads, and adopts committed ones.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Instant,
};

use shunter_engine::{Submission, accept_candidate};
use shunter_relax::CertifiedBound;
use shunter_task::Solution;

use super::{SearchEvent, Shared, State};
use crate::{
    completion::complete_solution,
    heuristics::{register_incumbent_completion, register_tie_search},
    start_solution::record_start_solution,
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

    /// Completes a point in the original columns, and makes it the incumbent if it is better.
    pub fn submit_original_solution(&self, mut values: Vec<f64>) -> Submission {
        let solution = match self.settings.is_approximate {
            true => {
                accept_candidate(&self.original, &mut values).map(|objective| (objective, values))
            }
            false => {
                let start = Instant::now();
                let solution = complete_solution(&self.original, values, &|| self.is_finished());
                tracing::trace!(
                    seconds = start.elapsed().as_secs_f64(),
                    is_accepted = solution.is_some(),
                    "completion"
                );
                solution
            }
        };
        solution.map_or(Submission::Rejected, |solution| self.offer_incumbent(solution))
    }

    /// As [`Self::submit_original_solution`], for a point in the presolved columns.
    ///
    /// An engine closes the region of a feasible point without continuous columns. So such a point counts as
    /// rejected if its completion is worse, and its presolved objective is still of interest.
    pub fn submit_presolved_solution(&self, mut values: Vec<f64>) -> Submission {
        let presolved = self.prepared.get_problem();
        let presolved_objective = (!presolved.is_integer.contains(&false)).then(|| {
            values.iter_mut().for_each(|value| *value = value.round());
            presolved.compute_objective(&values)
        });
        match (
            self.submit_original_solution(self.prepared.restore_solution(values)),
            presolved_objective,
        ) {
            (Submission::Feasible { objective }, Some(bound))
                if objective > bound
                    && !self.is_pruned(bound)
                    && !self.lock_state().cutoff_rule.is_counting =>
            {
                Submission::Rejected
            }
            (submission, _) => submission,
        }
    }

    /// Returns whether a region with the lower bound `bound` has no point of interest.
    pub fn is_pruned(&self, bound: f64) -> bool {
        bound > self.signals.threshold.load()
            || self.get_objective_limit().is_some_and(|limit| bound > limit)
    }

    /// Returns the highest bound that [`Self::is_pruned`] refuses once a point with `objective` is offered.
    pub fn compute_pruning_limit(&self, objective: f64) -> f64 {
        let state = self.lock_state();
        let limit = state.objective_limit.unwrap_or(f64::MAX);
        let cutoff = state.compute_cutoff(0.0, (objective <= limit).then_some(objective));
        cutoff.threshold.min(self.signals.threshold.load()).min(limit)
    }

    /// See [`shunter_task::SolverLog::add_line`].
    pub fn add_log_line(&self, text: std::fmt::Arguments, value: Option<f64>) {
        self.job.iter().for_each(|job| job.log.add_line(text.to_string(), value));
    }

    pub fn is_finished(&self) -> bool {
        self.signals.is_finished.load(Relaxed)
    }

    /// Makes an accepted solution the incumbent if it is better.
    pub fn offer_incumbent(&self, (objective, values): (f64, Vec<f64>)) -> Submission {
        let (objective, values) =
            self.prepared.penalties.remove_excess_charges(&self.original, objective, values);
        // The cutoff of the objective limit includes the tolerances of pruning.
        let is_admitted = self.lock_state().cutoff_rule.admits_objective(objective);
        if is_admitted && !self.is_within_limit(objective, &values) {
            if !self.settings.has_parent && !self.has_refused_tie.swap(true, Relaxed) {
                register_tie_search(self, objective, &values);
            }
            return Submission::Rejected;
        }
        self.wait_for_final_checkpoint(objective);
        let values: Arc<[f64]> = values.into();
        let is_start = !self.settings.has_parent && shunter_task::is_repairing_start();
        if is_admitted && is_start {
            record_start_solution(Solution { objective, values: values.clone() });
        }
        let is_accepted = self.update_state(|state| {
            let is_accepted = state.accepts_objective(objective);
            if is_accepted {
                self.job.iter().for_each(|job| job.log.record_solution(objective));
                self.emit_event(SearchEvent::Solution { objective, values: values.clone() });
                let previous = state.incumbent_objective.replace(objective);
                if !self.settings.has_parent {
                    shunter_settings::record_solution(
                        previous.map_or(0.0, |best| best - objective),
                    );
                }
                state.best_solution = Some(Solution { objective, values: values.clone() });
                if is_start {
                    register_incumbent_completion(self, state);
                }
            }
            is_accepted
        });
        if is_accepted {
            self.share_incumbent(objective, &values);
            // No solution ends a counting job, so its last checkpoint could overtake this one.
            let state = &mut self.lock_state();
            if state.cutoff_rule.is_counting {
                self.wait_for_commit(state, objective);
            }
        }
        Submission::Feasible { objective }
    }

    pub fn get_objective_limit(&self) -> Option<f64> {
        self.lock_state().objective_limit
    }

    /// A sub-MIP has no tolerance here, since it must not prune with a solution that its parent ignores.
    fn is_within_limit(&self, objective: f64, values: &[f64]) -> bool {
        self.get_objective_limit().is_none_or(|limit| match self.settings.has_parent {
            true => objective <= limit,
            false => self.original.is_objective_within(values, limit),
        })
    }

    pub fn is_beyond_limit(&self, bound: CertifiedBound) -> bool {
        self.get_objective_limit().is_some_and(|limit| bound.get_value() > limit)
    }

    fn share_incumbent(&self, objective: f64, original_values: &[f64]) {
        if let Some(job) = &self.job
            && job.get_incumbent().is_none_or(|known| objective < known.objective)
        {
            let values = self.prepared.reduce_solution(original_values).into();
            job.set_incumbent(Solution { objective, values });
        }
    }

    pub(super) fn share_committed_objective(&self, state: &State, objective: Option<f64>) {
        if let Some(job) = self.job.as_ref().filter(|_| objective.is_some()) {
            job.lower_committed_threshold(state.compute_cutoff(0.0, objective).threshold);
        }
    }

    /// Adopts a committed incumbent.
    pub fn set_incumbent(&self, objective: f64, values: Option<Arc<[f64]>>) {
        let values = values.filter(|values| values.len() == self.original.column_count());
        values.iter().for_each(|values| self.share_incumbent(objective, values));
        self.update_state(|state| {
            let lowest = state.incumbent_objective.map_or(objective, |best| best.min(objective));
            state.incumbent_objective = Some(lowest);
            let committed = &mut state.synchronization.committed_objective;
            *committed = Some(committed.map_or(objective, |best| best.min(objective)));
            if !state.synchronization.allocates_itself {
                self.share_committed_objective(state, Some(objective));
            }
            if let Some(values) = values
                && state.best_solution.as_ref().is_none_or(|best| objective < best.objective)
            {
                state.best_solution = Some(Solution { objective, values });
                register_incumbent_completion(self, state);
            }
        });
    }
}
