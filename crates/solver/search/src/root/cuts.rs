//! Runs the cut loop on the root relaxation.

use std::time::Duration;

use shunter_clock::Instant;
use shunter_cuts::RootLoopOptions;
use shunter_engine::SearchContext;
use shunter_relax::{Certificate, LpStatus, RayColumns, Simplex};

use super::{RootInput, class_cuts::add_class_cuts, cut_sources::CutSources};
use crate::{
    domain::{Domain, Infeasible},
    pool::{Shared, ThreadContext},
    relaxation::{Relaxation, apply_reduced_costs},
    sources::{get_search_age, is_large, is_unraced},
};

/// The work for the cuts of a sub-MIP in simplex iterations, which is a few dozen nodes.
const SUB_MIP_ITERATION_COUNT: f64 = 500.0;

/// The limits for the cuts of a subtree. The work is in estimated microseconds.
const LOCAL_ROUND_LIMIT: usize = 10;
const LOCAL_WORK_LIMIT: f64 = 500_000.0;

/// The threads that separate for the first root loop.
const SEPARATION_THREAD_SHARE: f64 = 0.4;
const MAX_SEPARATION_THREAD_COUNT: usize = 12;
/// A concurrent loop then hands its root to the tree, and later loops continue from that.
const CONCURRENT_WORK_LIMIT: f64 = 3e6;
/// The budgets of such a loop grow by their initial size with each such time of the search.
const BUDGET_GROWTH_INTERVAL: Duration = Duration::from_secs(20);

/// Adds rounds of cuts, and publishes the bound and applies the reduced costs after each.
/// `on_round` sees the solution of each round, and returns whether to go on.
pub(super) fn separate_cuts(
    context: &mut ThreadContext,
    input: &RootInput,
    relaxation: &mut Relaxation,
    deadline: Option<Instant>,
    on_round: &mut dyn FnMut(&mut Simplex, &Domain) -> bool,
) -> Result<(), Infeasible> {
    // The separator treats the cuts of an earlier root as model rows, so the slack ones go first.
    relaxation.lp.remove_slack_cuts(relaxation.problem.row_count());
    let (ray_columns, problem) =
        (RayColumns::from_problem(&relaxation.problem), relaxation.lp.get_problem());
    let is_removed = |row| {
        row >= relaxation.problem.row_count() && !ray_columns.allows_cut(problem.get_row(row))
    };
    relaxation.lp.remove_rows(&Vec::from_iter((0..problem.row_count()).map(is_removed)));
    if !solve_with_class_cuts(context, relaxation) {
        return Ok(());
    }
    let mut options = RootLoopOptions {
        round_limit: context.shared.settings.cut_round_limit,
        window_round_limit: context.shared.settings.window_round_limit,
        objective_limit: context.get_threshold().next_up(),
        // After a restart, a kept tree waits for the smaller problem.
        is_concurrent: context.shared.thread_count >= super::race::MIN_THREAD_COUNT
            && (input.basis.is_none() || context.shared.lock_state().frontier.is_provisional()),
        deadline,
        ray_columns,
        ..RootLoopOptions::default()
    };
    if context.shared.settings.limits_cut_work {
        options.work_limit = SUB_MIP_ITERATION_COUNT * relaxation.get_iteration_work();
    }
    let shared = context.shared;
    let mut sources = options.is_concurrent.then(|| {
        let (sources, receiver) = CutSources::new(shared, input, choose_job_count(shared));
        options.budget_factor += get_search_age(shared).div_duration_f64(BUDGET_GROWTH_INTERVAL);
        options.round_limit *= options.budget_factor as usize;
        (options.external_cuts, options.work_limit) =
            (Some(receiver), options.budget_factor * CONCURRENT_WORK_LIMIT);
        sources
    });
    run_rounds(context, input, relaxation, &options, &mut |lp, domain, certificate| {
        shared.raise_root_bound(certificate.bound);
        sources.iter_mut().for_each(|sources| sources.finish_round(lp));
        on_round(lp, domain)
    })?;
    drop(sources);
    solve_with_class_cuts(context, relaxation);
    Ok(())
}

/// Returns whether the LP is optimal.
fn solve_with_class_cuts(context: &mut ThreadContext, relaxation: &mut Relaxation) -> bool {
    relaxation.solve_lp(context) == LpStatus::Optimal
        && (context.shared.settings.limits_cut_work
            || add_class_cuts(context, relaxation) == LpStatus::Optimal)
}

/// Returns the number of other threads that separate for a concurrent loop.
fn choose_job_count(shared: &Shared) -> usize {
    let problem = shared.prepared.get_problem();
    // The tasks of the first-order root run the same separators.
    if is_unraced(problem) {
        return 0;
    }
    // More threads are cheap only while their tree may be discarded.
    if is_large(problem) || shared.lock_state().is_root_solved() {
        return 1;
    }
    ((SEPARATION_THREAD_SHARE * shared.thread_count as f64) as usize)
        .clamp(1, MAX_SEPARATION_THREAD_COUNT)
}

/// Adds a few rounds of cuts that hold within the domain of `relaxation`, whose LP is optimal.
pub(super) fn separate_local_cuts(
    context: &mut ThreadContext,
    input: &RootInput,
    relaxation: &mut Relaxation,
) -> Result<(), Infeasible> {
    let options = RootLoopOptions {
        round_limit: context.shared.settings.cut_round_limit.min(LOCAL_ROUND_LIMIT),
        objective_limit: context.get_threshold().next_up(),
        work_limit: LOCAL_WORK_LIMIT,
        ray_columns: RayColumns::from_problem(&relaxation.problem),
        ..RootLoopOptions::default()
    };
    run_rounds(context, input, relaxation, &options, &mut |_, _, _| true)
}

fn run_rounds(
    context: &mut ThreadContext,
    input: &RootInput,
    relaxation: &mut Relaxation,
    options: &RootLoopOptions,
    on_round: &mut dyn FnMut(&mut Simplex, &Domain, Certificate) -> bool,
) -> Result<(), Infeasible> {
    let (Relaxation { lp, domain, .. }, mut fixing) = (&mut *relaxation, Ok(()));
    let mut finish_round = |lp: &mut Simplex| {
        let threshold = context.get_threshold();
        let certificate = lp.certify(threshold.next_up());
        let should_continue = on_round(lp, domain, certificate);
        fixing = apply_reduced_costs(domain, lp.get_reduced_costs(), threshold);
        domain.drain_changed_columns(|column, lower, upper| {
            lp.set_column_bounds(column, lower, upper)
        });
        fixing.is_ok() && should_continue
    };
    let result = input.create_separator(lp.get_problem()).run_root_loop(
        lp,
        options,
        &|| context.should_stop(),
        &mut finish_round,
    );
    context.add_work(result.work);
    fixing
}
