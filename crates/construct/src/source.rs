//! The tasks that construct solutions: one attempt of one method each.

use std::{sync::Arc, time::Instant};

use parking_lot::Mutex;
use rand::{SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::Problem;
use shunter_task::{Job, TaskContext, TaskKind, TaskSource};

use crate::{
    attempt::{Attempt, MAX_THREAD_COUNT},
    chain::ChainStructure,
    dive::DiveStart,
    portfolio::{JobStatus, Method, Outcome, Portfolio},
    propagation::{FixingRule, fix_and_propagate},
    repaired_dive::{CAREFUL_DIVE, QUICK_DIVE, RepairedDive},
};

/// Once there is an incumbent, this many processes dive, and the combiner.
const DIVER_COUNT: usize = 4;

/// The source of [`TaskKind::Construct`].
pub struct ConstructionSource {
    problem: Problem,
    job: Arc<Job>,
    structure: ChainStructure,
    portfolio: Mutex<Portfolio<RepairedDive>>,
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
        let Some((method, effort, mut dive)) = self.portfolio.lock().start_attempt(status) else {
            return;
        };
        let _span = tracing::debug_span!("construction", ?method).entered();
        let thread_limit = match method {
            Method::QuickDive | Method::CarefulDive => MAX_THREAD_COUNT,
            Method::Propagation => 1,
            _ => (job.thread_count / 6).min(MAX_THREAD_COUNT),
        };
        let (ends_at_incumbent, started_at) = (!method.needs_relaxation(), Instant::now());
        let mut attempt = Attempt {
            context,
            job,
            problem,
            structure,
            effort,
            ends_at_incumbent,
            thread_limit,
            started_at,
        };
        let objective = run_method(&mut attempt, method, &mut dive);
        tracing::debug!(effort, objective, time = ?started_at.elapsed(), "end");
        let outcome = match objective {
            None if attempt.should_stop() => Outcome::Interrupted(dive),
            _ => Outcome::Finished,
        };
        self.portfolio.lock().finish_attempt(method, started_at.elapsed(), outcome);
    }
}

/// Returns the objective of the solution that `method` finds. A dive continues `dive` or creates it.
fn run_method(
    attempt: &mut Attempt,
    method: Method,
    dive: &mut Option<RepairedDive>,
) -> Option<f64> {
    let problem = attempt.problem;
    let values = match method {
        Method::QuickDive | Method::CarefulDive | Method::FeasibilityDive => {
            *dive = dive.take().or_else(|| create_dive(attempt, method));
            return dive.as_mut()?.find_solution(attempt);
        }
        Method::Rounding => attempt.job.get_relaxation()?.values.clone(),
        Method::Origin => vec![0.0; problem.column_count()],
        Method::Propagation => {
            let random = &mut Xoshiro256PlusPlus::from_rng(attempt.context.get_random());
            let rule = *FixingRule::ALL.choose(random)?;
            fix_and_propagate(problem, rule, random, &|| attempt.should_stop())?
        }
    };
    attempt.repair_point(&values)
}

fn create_dive(attempt: &mut Attempt, method: Method) -> Option<RepairedDive> {
    let problem = attempt.problem;
    if method == Method::FeasibilityDive {
        let (values, duals) = (&vec![0.0; problem.column_count()], &vec![0.0; problem.row_count()]);
        let relaxation = &Problem { objective: values.clone().into(), ..problem.clone() };
        return Some(RepairedDive::new(
            attempt,
            relaxation,
            DiveStart { relaxation, values, duals },
            QUICK_DIVE,
        ));
    }
    let root = attempt.job.get_relaxation()?;
    let start = DiveStart { relaxation: &root.problem, values: &root.values, duals: &root.duals };
    let settings = if method == Method::QuickDive { QUICK_DIVE } else { CAREFUL_DIVE };
    Some(RepairedDive::new(attempt, problem, start, settings))
}
