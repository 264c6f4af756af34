//! What every method needs, and the way of a feasible point to the job.

use std::time::Instant;

use shunter_model::Problem;
use shunter_task::{Job, Solution, Submission, TaskContext};

use crate::{chain::ChainStructure, completion::Completion};

/// A dive gains nothing from more threads (`journal/first-order.md`).
pub const MAX_THREAD_COUNT: usize = 10;

pub struct Attempt<'a> {
    pub context: &'a mut dyn TaskContext,
    pub job: &'a Job,
    pub problem: &'a Problem,
    pub structure: &'a ChainStructure,
    /// Multiplies the work limits. It is 1 for the first attempts of a method.
    pub effort: f64,
    /// Whether any incumbent makes the attempt obsolete.
    pub ends_at_incumbent: bool,
    pub thread_limit: usize,
    pub started_at: Instant,
}

impl<'a> Attempt<'a> {
    pub fn new(
        context: &'a mut dyn TaskContext,
        job: &'a Job,
        problem: &'a Problem,
        structure: &'a ChainStructure,
    ) -> Self {
        Self {
            context,
            job,
            problem,
            structure,
            effort: 1.0,
            ends_at_incumbent: false,
            thread_limit: MAX_THREAD_COUNT,
            started_at: Instant::now(),
        }
    }

    pub fn should_stop(&self) -> bool {
        self.context.should_stop() || (self.ends_at_incumbent && self.job.get_incumbent().is_some())
    }

    /// Returns how many threads the attempt may run now, or `None` if it has to stop.
    pub fn request_threads(&self, useful_count: usize) -> Option<usize> {
        let count = useful_count.min(self.thread_limit).max(1);
        (!self.should_stop()).then(|| self.context.reserve_threads(count))
    }

    /// Submits `values`, optimizes their continuous columns, and offers the result to the population.
    /// Returns its objective, or `None` if the verifier accepts neither point.
    pub fn submit_point(&mut self, values: Vec<f64>) -> Option<f64> {
        let mut best = self.verify_point(&values);
        if self.problem.is_integer.contains(&false) {
            let (model, dive_time) = (self.problem, self.started_at.elapsed());
            let mut completion = Completion { context: self.context, model, dive_time };
            let optimized = completion.solve_continuous_columns(&values);
            best = optimized.and_then(|values| self.verify_point(&values)).or(best);
        }
        let best = best?;
        let objective = best.objective;
        self.job.offer_candidate(best);
        Some(objective)
    }

    fn verify_point(&mut self, values: &[f64]) -> Option<Solution> {
        match self.context.submit_solution(values) {
            Submission::Feasible { objective } => {
                Some(Solution { objective, values: values.into() })
            }
            Submission::Rejected | Submission::BelowBound => None,
        }
    }
}
