//! The tasks that construct solutions: one attempt of one method each.

use std::{sync::Arc, time::Instant};

use parking_lot::Mutex;
use rand::{SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_first_order::RoundingSchedule;
use shunter_model::Problem;
use shunter_task::{Job, TaskContext, TaskKind, TaskSource};

use crate::{
    attempt::Attempt,
    chain::ChainStructure,
    dive::{DiveStart, reserve_dive_threads, run_dive},
    portfolio::{JobStatus, Method, Portfolio},
    propagation::{FixingRule, fix_and_propagate},
};

const QUICK_DIVE: RoundingSchedule = RoundingSchedule {
    warm_up_epoch_count: 2,
    warm_up_pull: 0.0,
    first_level: 0.1,
    level_growth: 1.1,
    epoch_length: 22,
    epoch_limit: 600,
};
const CAREFUL_DIVE: RoundingSchedule = RoundingSchedule {
    first_level: 0.02,
    level_growth: 1.03,
    epoch_length: 35,
    epoch_limit: 900,
    ..QUICK_DIVE
};
/// Once there is an incumbent, this many processes dive, and the combiner.
const DIVER_COUNT: usize = 4;

/// The source of [`TaskKind::Construct`].
pub struct ConstructionSource {
    problem: Problem,
    job: Arc<Job>,
    structure: ChainStructure,
    portfolio: Mutex<Portfolio>,
    created_at: Instant,
}

impl ConstructionSource {
    pub fn new(problem: &Problem, job: Arc<Job>) -> Self {
        Self {
            problem: problem.clone(),
            job,
            structure: ChainStructure::new(problem),
            portfolio: Mutex::default(),
            created_at: Instant::now(),
        }
    }

    fn get_status(&self) -> JobStatus {
        let assignment = self.job.get_assignment();
        JobStatus {
            has_incumbent: self.job.get_incumbent().is_some(),
            round_count: self.job.get_relaxation().map(|root| root.round_count),
            is_diver: assignment.is_combiner[TaskKind::Construct]
                || assignment.process_index < DIVER_COUNT,
            age: self.created_at.elapsed(),
        }
    }
}

impl TaskSource for ConstructionSource {
    fn get_demand(&self) -> usize {
        let status = self.get_status();
        self.portfolio.lock().get_demand(status).min(self.job.thread_count)
    }

    fn run_task(&self, context: &mut dyn TaskContext) {
        let (Self { problem, job, structure, .. }, status) = (self, self.get_status());
        let Some((method, effort)) = self.portfolio.lock().start_attempt(status) else { return };
        let (ends_at_incumbent, started_at) = (!method.needs_relaxation(), Instant::now());
        let mut attempt =
            Attempt { context, job, problem, structure, effort, ends_at_incumbent, started_at };
        let objective = run_method(&mut attempt, method);
        tracing::debug!(?method, effort, objective, time = ?started_at.elapsed(), "construction");
        self.portfolio.lock().finish_attempt(method, started_at.elapsed(), objective.is_some());
    }
}

/// Returns the objective of the solution that `method` finds.
fn run_method(attempt: &mut Attempt, method: Method) -> Option<f64> {
    let (problem, root) = (attempt.problem, attempt.job.get_relaxation());
    let get_start = || {
        let root = root.as_ref()?;
        Some(DiveStart { relaxation: &root.problem, values: &root.values, duals: &root.duals })
    };
    let values = match method {
        Method::QuickDive => return attempt.dive_with_repairs(get_start()?, QUICK_DIVE),
        Method::CarefulDive => {
            let thread_count = reserve_dive_threads(attempt.context, problem);
            run_dive(attempt.context, problem, get_start()?, CAREFUL_DIVE, thread_count)?
        }
        Method::Rounding => get_start()?.values.to_vec(),
        Method::Origin => vec![0.0; problem.column_count()],
        Method::Propagation => {
            let random = &mut Xoshiro256PlusPlus::from_rng(attempt.context.get_random());
            let rule = *FixingRule::ALL.choose(random)?;
            fix_and_propagate(problem, rule, random, &|| attempt.should_stop())?
        }
    };
    attempt.context.reserve_threads(1);
    attempt.repair_point(&values)
}
