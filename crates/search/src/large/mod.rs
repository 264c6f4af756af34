//! The search on a problem whose root LP is too large to wait for.
//!
//! A first-order solver with cuts gives the bound and a guide. A dive on the guide gives a point, and
//! large neighbourhood search repairs and improves it. The threads are divided between the bound and
//! the point by which of the two is closing the gap faster.

mod dive;
mod improvement;
mod loan;
mod remainder;
mod repair;
mod start;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Instant,
};

use parking_lot::Mutex;
use shunter_cuts::FirstOrderRoot;
use shunter_first_order::RunStatus;
use shunter_lns::Guide;
use shunter_model::Problem;
use shunter_presolve::Presolved;

use self::{
    dive::{DiveEffort, DiveStart, run_dive},
    loan::{FUTILE_ATTEMPT_LIMIT, ThreadLoan, improve_until_futile},
};
pub(crate) use self::{improvement::Improvement, start::repair_start};
use crate::{
    PoolConfig,
    pool::{Heuristic, Shared, ThreadContext},
    sub_mip::SubMip,
};

/// Below either size, the dual simplex solves a typical root within seconds.
const MIN_ROW_COUNT: usize = 4000;
const MIN_NONZERO_COUNT: usize = 50_000;
/// From this size on, a pool with few threads spares none for the simplex root.
const UNRACED_ROW_COUNT: usize = 20_000;
/// The first-order solver gains nothing from a thread with fewer matrix entries.
const NONZEROS_PER_THREAD: usize = 60_000;
/// It is bound by memory traffic: at full size, 25 threads were no faster than 8.
const MAX_SOLVER_THREAD_COUNT: usize = 12;
/// Gives a first solution before any bound, about 30% above the bound on rail models.
const QUICK_DIVE: DiveEffort =
    DiveEffort { batch_share: 1.0, first_iteration_count: 500.0, iteration_count: 50.0 };
/// Starts from the solved relaxation, and ends about 12% above the bound on rail models.
const CAREFUL_DIVE: DiveEffort =
    DiveEffort { batch_share: 0.06, first_iteration_count: 0.0, iteration_count: 120.0 };

/// The first rounds of cuts make the dive some percent better.
const CAREFUL_DIVE_ROUND: usize = 2;
/// The dive is worth its time only while the incumbent is this far above the bound.
const CAREFUL_DIVE_GAP: f64 = 0.15;

/// Returns the shared state of the search, if the problem is large.
pub(crate) fn create_improvement(config: &PoolConfig) -> Option<Arc<Improvement>> {
    let problem = config.prepared.get_problem();
    let is_large = config.settings.sub_mip_depth == 0
        && config.settings.uses_special_engines
        && !config.cutoff_rule.is_counting
        && problem.is_integer.contains(&true)
        && problem.row_count()
            >= if config.thread_count > 1 { MIN_ROW_COUNT } else { UNRACED_ROW_COUNT }
        && problem.nonzero_count() >= MIN_NONZERO_COUNT;
    is_large.then(|| Improvement::new(problem).into())
}

/// Starts the search as a job that races the simplex root. With few threads there is none to spare
/// for that race, and this call returns only when the search has stalled.
pub(crate) fn start_search(context: &mut ThreadContext) {
    let shared = context.shared;
    let (Some(improvement), Some(presolved)) =
        (shared.improvement.clone(), shared.prepared.get_presolved())
    else {
        return;
    };
    shared.update_state(|state| state.heuristics.register_heuristic(improvement.clone()));
    let is_racing = shared.thread_count >= 4 || presolved.problem.row_count() < UNRACED_ROW_COUNT;
    let driver = Driver {
        presolved: presolved.clone(),
        improvement,
        thread_count: shared.thread_count - usize::from(is_racing),
    };
    if is_racing {
        let job = move |context: &mut ThreadContext| driver.run_search(context);
        shared.update_state(|state| state.jobs.push_back(Box::new(job)));
    } else {
        driver.run_search(context);
    }
}

fn choose_solver_thread_count(problem: &Problem, available_count: usize) -> usize {
    available_count
        .min(1 + problem.nonzero_count() / NONZEROS_PER_THREAD)
        .min(MAX_SOLVER_THREAD_COUNT)
}

/// Returns the best solution that `sub_mip` finds.
fn solve_for_best(context: &mut ThreadContext, sub_mip: &SubMip) -> Option<Vec<f64>> {
    let best_values = Arc::new(Mutex::new(None));
    let sink = best_values.clone();
    sub_mip.solve(context, move |values| *sink.lock() = Some(values.to_vec()));
    best_values.lock().take()
}

struct Driver {
    presolved: Arc<Presolved>,
    improvement: Arc<Improvement>,
    thread_count: usize,
}

impl Driver {
    fn run_search(&self, context: &mut ThreadContext) {
        let loan = ThreadLoan::start_jobs(context.shared, &self.improvement, self.thread_count - 1);
        self.raise_bound(context, loan);
        improve_until_futile(context, &self.improvement, FUTILE_ATTEMPT_LIMIT);
    }

    fn raise_bound(&self, context: &mut ThreadContext, loan: ThreadLoan) {
        let (shared, problem) = (context.shared, &self.presolved.problem);
        let useful_thread_count = choose_solver_thread_count(problem, self.thread_count);
        if !self.improvement.is_point_expected(shared) {
            let (values, duals) =
                (vec![0.0; problem.column_count()], vec![0.0; problem.row_count()]);
            let start = DiveStart { relaxation: problem, values, duals, kept_columns: Vec::new() };
            self.dive_to_point(
                context,
                start,
                QUICK_DIVE,
                loan.borrow_threads(useful_thread_count),
                &|| self.improvement.is_point_expected(shared),
            );
        }
        let (mut root, mut balance) = (FirstOrderRoot::new(&self.presolved), Balance::default());
        let mut has_dived = false;
        while !(context.should_stop() || root.has_stalled() || is_overtaken(shared, &root)) {
            let round = root.get_round_count();
            let share = if round == 0 && !self.improvement.is_repairing() {
                0.8
            } else {
                balance.bound_share
            };
            let thread_count = loan.borrow_threads(
                useful_thread_count.min((share * self.thread_count as f64).ceil() as usize),
            );
            let (start, before) = (Instant::now(), Balance::measure_gap(shared));
            let status = root.run_round(
                thread_count,
                &|| shared.signals.is_finished.load(Relaxed),
                &mut |bound| {
                    shared.raise_root_bound(bound.get_value());
                },
            );
            if matches!(status, RunStatus::Infeasible | RunStatus::Interrupted) {
                return;
            }
            let (relaxation, solver) = (root.get_problem(), root.get_solver());
            let (values, duals) = (solver.get_primal_values().to_vec(), solver.get_row_duals());
            self.improvement.set_guide(Guide::new(relaxation, values.clone(), duals).into());
            let after = Balance::measure_gap(shared);
            tracing::debug!(
                round,
                thread_count,
                bound = after.0,
                objective = after.1,
                rows = relaxation.row_count(),
                "first-order round"
            );
            balance.record_round(before, after, thread_count, self.thread_count - thread_count);
            if self.thread_count == 1 {
                self.improve_until(context, Instant::now() + start.elapsed());
            }
            let is_far =
                round >= CAREFUL_DIVE_ROUND && after.1 - after.0 > CAREFUL_DIVE_GAP * after.0.abs();
            // A repair can stall on a few rows, so dives go on until one gives a solution.
            let is_unsolved = after.1 == f64::INFINITY;
            if is_unsolved || (is_far && !std::mem::replace(&mut has_dived, true)) {
                let thread_count = loan.borrow_threads(useful_thread_count);
                let start = DiveStart {
                    relaxation,
                    values,
                    duals: duals.to_vec(),
                    kept_columns: Vec::new(),
                };
                self.dive_to_point(context, start, CAREFUL_DIVE, thread_count, &|| false);
            }
        }
    }

    fn dive_to_point(
        &self,
        context: &mut ThreadContext,
        start: DiveStart,
        effort: DiveEffort,
        thread_count: usize,
        is_obsolete: &dyn Fn() -> bool,
    ) {
        if let Some(values) =
            run_dive(context, &self.presolved.problem, start, effort, thread_count, is_obsolete)
        {
            self.improvement.abandon_repair(context.shared);
            self.improvement.offer_point(values);
            self.improvement.exchange_solutions(context);
        }
    }

    /// Gives the point its turn where no other thread works on it.
    fn improve_until(&self, context: &mut ThreadContext, deadline: Instant) {
        while (Instant::now() < deadline || self.improvement.is_repairing())
            && self.improvement.can_run(context.shared)
            && !context.should_stop()
        {
            self.improvement.run_attempt(context, 0);
        }
    }
}

/// Returns whether the simplex root has won the race.
fn is_overtaken(shared: &Shared, root: &FirstOrderRoot) -> bool {
    let state = shared.lock_state();
    state.formulation.is_some() && state.root_bound >= root.get_bound().get_value()
}

/// Divides the threads in proportion to what one thread gained on each side of the gap.
struct Balance {
    bound_share: f64,
}

impl Default for Balance {
    fn default() -> Self {
        Self { bound_share: 0.5 }
    }
}

impl Balance {
    /// Returns the bound and the objective.
    fn measure_gap(shared: &Shared) -> (f64, f64) {
        let state = shared.lock_state();
        (state.root_bound, state.incumbent_objective.unwrap_or(f64::INFINITY))
    }

    fn record_round(
        &mut self,
        before: (f64, f64),
        after: (f64, f64),
        bound_thread_count: usize,
        other_thread_count: usize,
    ) {
        let bound_rate = (after.0 - before.0) / bound_thread_count as f64;
        let objective_rate = (before.1 - after.1) / other_thread_count as f64;
        let share = bound_rate / (bound_rate + objective_rate);
        if share.is_finite() {
            self.bound_share = 0.6 * self.bound_share + 0.4 * share.clamp(0.15, 0.85);
        }
    }
}
