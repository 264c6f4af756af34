//! Runs the cut loop on the root relaxation.

use shunter_cuts::{RootLoopOptions, Separator};
use shunter_engine::SearchContext;
use shunter_presolve::Presolved;
use shunter_relax::{LpStatus, Simplex};

use super::RootInput;
use crate::{
    domain::{Domain, Infeasible},
    pool::ThreadContext,
    relaxation::{Relaxation, apply_reduced_costs},
};

/// The work for the cuts of a sub-MIP in simplex iterations, which is a few dozen nodes.
const SUB_MIP_ITERATION_COUNT: f64 = 500.0;

/// Adds rounds of cuts, and publishes the bound and applies the reduced costs after each.
/// `on_round` sees the solution of each round, and returns whether to go on.
pub(super) fn separate_cuts(
    context: &mut ThreadContext,
    input: &RootInput,
    relaxation: &mut Relaxation,
    on_round: &mut dyn FnMut(&mut Simplex, &Domain) -> bool,
) -> Result<(), Infeasible> {
    let Presolved { problem, cliques, implications, is_implied_integer, .. } = &*input.presolved;
    // The separator treats the cuts of an earlier root as model rows, so the slack ones go first.
    let is_slack_cut = |row| row >= problem.row_count() && relaxation.lp.is_row_basic(row);
    let is_removed: Vec<_> =
        (0..relaxation.lp.get_problem().row_count()).map(is_slack_cut).collect();
    relaxation.lp.remove_rows(&is_removed);
    if relaxation.solve_lp(context) != LpStatus::Optimal {
        return Ok(());
    }
    let mut options = RootLoopOptions {
        round_limit: context.shared.settings.cut_round_limit,
        objective_limit: context.get_threshold().next_up(),
        ..RootLoopOptions::default()
    };
    if context.shared.settings.limits_cut_work {
        options.work_limit = SUB_MIP_ITERATION_COUNT * relaxation.get_iteration_work();
    }
    let (Relaxation { lp, domain, .. }, mut fixing) = (&mut *relaxation, Ok(()));
    let mut finish_round = |lp: &mut Simplex| {
        let threshold = context.get_threshold();
        let certificate = lp.certify(threshold.next_up());
        if !certificate.uses_tolerance {
            context.shared.raise_root_bound(certificate.bound);
        }
        let should_continue = on_round(lp, domain);
        fixing = apply_reduced_costs(domain, lp.get_reduced_costs(), threshold);
        domain.drain_changed_columns(|column, lower, upper| {
            lp.set_column_bounds(column, lower, upper)
        });
        fixing.is_ok() && should_continue
    };
    let result = Separator::new(lp.get_problem(), cliques, implications, is_implied_integer)
        .run_root_loop(lp, &options, &|| context.should_stop(), &mut finish_round);
    context.add_work(result.work);
    fixing
}
