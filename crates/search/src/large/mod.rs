//! The search on a problem whose root LP is too large to wait for.
//!
//! A first-order solver with cuts gives the bound and a guide. A dive on the guide gives a point, and
//! large neighbourhood search repairs and improves it. The threads are divided between the bound and
//! the point by which of the two is closing the gap faster. One process of a job solves the root, and
//! the others receive its result.

mod balance;
mod dive;
mod diving;
mod driver;
mod exchange;
mod improvement;
mod link;
mod loan;
mod neighbourhood;
mod repair;
mod start;
mod throttle;
mod tree;
mod trial;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use shunter_model::Problem;
use shunter_relax::{Limits, LpStatus, Simplex};

pub use self::link::{Assignment, ClusterLink, LinkEvent};
pub(crate) use self::{improvement::Improvement, start::repair_start, throttle::SimplexThrottle};
use crate::{
    PoolConfig,
    pool::{Activity, ThreadContext},
    sub_mip::SubMip,
};

/// Below either size, the dual simplex solves a typical root within seconds.
const MIN_ROW_COUNT: usize = 4000;
const MIN_NONZERO_COUNT: usize = 50_000;
/// From this size on, only the root solver tries the simplex root, and only with threads to spare.
const UNRACED_ROW_COUNT: usize = 20_000;
const MIN_RACING_THREAD_COUNT: usize = 4;
/// A pool with fewer threads first tries the simplex root for this long, because some large ones are easy.
const SIMPLEX_TRIAL_DURATION: Duration = Duration::from_secs(2);
/// The first-order solver gains nothing from a thread with fewer matrix entries.
const NONZEROS_PER_THREAD: usize = 60_000;
/// At full size, 32 threads are slower than 12 (`journal/first-order.md`).
const MAX_SOLVER_THREAD_COUNT: usize = 12;

/// Returns the shared state of the search, if the problem is large.
pub(crate) fn create_improvement(config: &PoolConfig) -> Option<Arc<Improvement>> {
    let problem = config.prepared.get_problem();
    let is_large = config.settings.sub_mip_depth == 0
        && !crate::sources::is_enabled()
        && config.settings.uses_special_engines
        && !config.cutoff_rule.is_counting
        && problem.is_integer.contains(&true)
        && problem.row_count()
            >= if config.thread_count > 1 { MIN_ROW_COUNT } else { UNRACED_ROW_COUNT }
        && problem.nonzero_count() >= MIN_NONZERO_COUNT;
    is_large.then(|| {
        let link = config.link.clone().unwrap_or_else(|| ClusterLink::create_standalone().into());
        link.attach_pool(config.thread_count);
        Improvement::new(problem, link).into()
    })
}

/// Starts the search, and returns when the calling thread is to solve the simplex root. With few
/// threads there is none to spare for that race, and unless that root is easy, it returns only when the
/// search has stalled.
pub(crate) fn start_search(context: &mut ThreadContext) {
    let shared = context.shared;
    let (Some(improvement), Some(presolved)) =
        (shared.improvement.clone(), shared.prepared.get_presolved().cloned())
    else {
        return;
    };
    shared.update_state(|state| state.heuristics.register_heuristic(improvement.clone()));
    let (thread_count, is_small) =
        (shared.thread_count, presolved.problem.row_count() < UNRACED_ROW_COUNT);
    if thread_count < MIN_RACING_THREAD_COUNT && !is_small {
        let deadline = Instant::now() + SIMPLEX_TRIAL_DURATION;
        let should_stop = || Instant::now() > deadline || context.should_stop();
        let limits = Limits { should_stop: Some(&should_stop), ..Limits::default() };
        if Simplex::new(&presolved.problem).solve(&limits) == LpStatus::Interrupted {
            driver::run_search(context, &presolved, &improvement, thread_count);
        }
        return;
    }
    let job_improvement = improvement.clone();
    let job = move |context: &mut ThreadContext| {
        driver::run_search(context, &presolved, &job_improvement, thread_count - 1);
    };
    shared.update_state(|state| state.jobs.push_back(Box::new(job)));
    let is_simplex_due = || {
        let assignment = improvement.link.get_assignment();
        is_small || assignment.solves_root || assignment.has_tree
    };
    while !is_simplex_due() && !context.should_stop() {
        loan::improve_or_wait(context, &improvement);
    }
    context.set_activity(Activity::Search);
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
