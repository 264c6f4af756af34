//! Submits a feasible point, and removes the losses that its construction and repair have left.

use rand::Rng;
use shunter_task::{Solution, Submission};

use crate::{
    attempt::{Attempt, NONZEROS_PER_THREAD},
    chain::{Prices, SearchTeam, WeightedPoint, improve_point, list_first_moves},
};

/// The work limit of each search, for each pass of the descent.
const DESCENT_WORK_LIMITS: [usize; 6] = [300, 1200, 4000, 4000, 12_000, 12_000];
/// The descent ends after a pass that closes less of the gap, or less in proportion to long searches,
const MIN_GAP_SHARE: f64 = 0.025;
/// unless the relative gap is above this, and the searches may have been too short for any move.
const LARGE_GAP: f64 = 0.4;
const SHORT_WORK_LIMIT: usize = 2000;
/// The work between two polls for a stop request.
const BATCH_WORK: usize = 8_000_000;

impl Attempt<'_> {
    /// Submits `values` and their improvements, and offers the last to the population. Returns its
    /// objective, or `None` if the verifier accepts none.
    pub fn submit_point(&mut self, mut values: Vec<f64>, prices: &Prices) -> Option<f64> {
        let ends_at_incumbent = std::mem::take(&mut self.ends_at_incumbent);
        let mut best = self.verify_point(&values);
        if let Some(improved) = best
            .as_ref()
            .filter(|_| self.is_polished)
            .and_then(|start| self.descend_by_chains(start, prices))
        {
            values = improved.values.to_vec();
            best = Some(improved);
        }
        let optimized = self.solve_continuous_columns(&values);
        self.ends_at_incumbent = ends_at_incumbent;
        let best = optimized.and_then(|values| self.verify_point(&values)).or(best)?;
        let objective = best.objective;
        self.job.offer_candidate(best);
        Some(objective)
    }

    fn descend_by_chains(&mut self, start: &Solution, prices: &Prices) -> Option<Solution> {
        let (seed, root) = (self.context.get_random().random(), self.job.get_relaxation());
        let guide = root.as_ref().map_or(&start.values[..], |root| &root.values);
        let point = WeightedPoint::new(self.problem, self.structure, start.values.to_vec());
        let team = &mut SearchTeam::new(self.problem, self.structure, point, seed);
        let useful_count = self.problem.nonzero_count() / NONZEROS_PER_THREAD;
        let (mut best, mut objective) = (None, start.objective);
        for work_limit in DESCENT_WORK_LIMITS {
            let midpoint = (objective + self.job.get_bound()) / 2.0;
            // The descent cannot catch up with an incumbent of half the gap, or with a better dive.
            let is_overtaken = || {
                (self.is_superseded)()
                    || self.job.get_incumbent().is_some_and(|best| best.objective < midpoint)
            };
            for batch in list_first_moves(team, guide)
                .chunks(BATCH_WORK / work_limit)
                .take_while(|_| !is_overtaken())
            {
                let Some(thread_count) = self.request_threads(useful_count) else { break };
                improve_point(team, batch, prices, work_limit, thread_count);
            }
            let values = &team.get_point().values;
            let gain = objective - self.problem.compute_objective(values);
            let gap = (objective - self.job.get_bound()).min(objective.abs());
            tracing::debug!(work_limit, objective, gain, "descent");
            if gain > 0.0 {
                (best, objective) = (self.verify_point(values).or(best), objective - gain);
            }
            let min_share = MIN_GAP_SHARE * (work_limit as f64 / SHORT_WORK_LIMIT as f64).max(1.0);
            let is_too_short = work_limit < SHORT_WORK_LIMIT && gap > LARGE_GAP * objective.abs();
            if gain <= min_share * gap.max(0.0) && !(is_too_short && root.is_some()) {
                break;
            }
        }
        best
    }

    fn verify_point(&mut self, values: &[f64]) -> Option<Solution> {
        match self.context.submit_solution(values) {
            Submission::Feasible { .. } => Some(Solution {
                objective: self.problem.compute_objective(values),
                values: values.into(),
            }),
            Submission::Rejected => None,
        }
    }
}
