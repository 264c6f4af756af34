//! Strong branching at the root on one shard of the columns, so that many threads can share it.

use std::sync::Arc;

use shunter_engine::SearchContext;
use shunter_relax::{LpStatus, State};

use super::{
    history::History,
    probing::{Method, Outcome, Prober},
};
use crate::{
    domain::{BoundChange, Infeasible},
    pool::ThreadContext,
    relaxation::{INTEGRALITY_TOLERANCE, Relaxation, apply_reduced_costs},
    root::RootModel,
};

const ITERATION_LIMIT: u64 = 200;
/// In estimated microseconds, for the fractional columns and again for the others.
const WORK_LIMIT: f64 = 200_000.0;
/// Probing the nonbasic columns ends after this many in a row without a tightened bound.
const MAX_FAILURE_COUNT: usize = 12;

/// The columns of the job's tree whose index is `index` modulo `count`.
#[derive(Clone, Copy)]
pub(crate) struct Shard {
    pub index: usize,
    pub count: usize,
}

/// Records the pseudocosts of the fractional columns of `shard`. Returns a copy of the relaxation of
/// `root` without the children that probing has pruned.
pub(crate) fn probe_root(
    context: &mut ThreadContext,
    root: &RootModel,
    shard: Shard,
) -> Result<Relaxation, Infeasible> {
    context.columns = Some(root.columns.clone());
    let (mut relaxation, mut fractionals) = (root.relaxation.clone(), Vec::new());
    apply_reduced_costs(&mut relaxation.domain, &root.reduced_costs, context.get_threshold())?;
    let is_candidate = |relaxation: &Relaxation, column: usize| {
        root.columns.get_full_column(column) % shard.count == shard.index
            && relaxation.problem.is_integer[column]
            && !relaxation.domain.is_fixed(column)
    };
    let prober = Prober {
        history: History::new(Arc::clone(&context.shared.pseudocosts), root),
        objective: relaxation.lp.get_objective_value(),
        iteration_limit: ITERATION_LIMIT,
        method: Method::Simplex,
    };
    relaxation.collect_fractionals(INTEGRALITY_TOLERANCE, &mut fractionals);
    relaxation.take_work();
    for fractional in fractionals {
        if is_candidate(&relaxation, fractional.column)
            && relaxation.get_work() < WORK_LIMIT
            && let (_, Outcome::Pruned { side, .. }) =
                prober.probe_candidate(&mut relaxation, &root.lp_state, fractional, context)
        {
            relaxation.domain.apply_change(fractional.get_change(side.get_opposite()))?;
        }
    }
    context.add_work(relaxation.take_work());

    let prices = &root.column_prices;
    let is_priced =
        |&column: &usize| is_candidate(&relaxation, column) && prices[column].abs() > 1e-6;
    let mut columns = Vec::from_iter((0..prices.len()).filter(is_priced));
    columns.sort_by(|&first, &second| prices[second].abs().total_cmp(&prices[first].abs()));
    let mut failure_count = 0;
    for column in columns {
        if failure_count >= MAX_FAILURE_COUNT || relaxation.get_work() >= WORK_LIMIT {
            break;
        }
        let value = root.relaxation.lp.get_column_values()[column].round();
        let change = match prices[column] > 0.0 {
            true => BoundChange::lower(column, value + 1.0),
            false => BoundChange::upper(column, value - 1.0),
        };
        failure_count += 1;
        if is_child_pruned(context, &mut relaxation, &root.lp_state, change) {
            relaxation.domain.apply_change(change.negate())?;
            failure_count = 0;
        }
    }
    Ok(relaxation)
}

/// Unlike [`Prober::probe_candidate`] it records no pseudocost, which the reduced cost would distort.
fn is_child_pruned(
    context: &mut ThreadContext,
    relaxation: &mut Relaxation,
    state: &State,
    change: BoundChange,
) -> bool {
    let trail_length = relaxation.domain.get_trail_length();
    let is_pruned = relaxation.domain.apply_change(change).is_err()
        || (matches!(
            relaxation.estimate_lp(context, ITERATION_LIMIT),
            LpStatus::Infeasible | LpStatus::ObjectiveLimit
        ) && relaxation.certify_bound(context).get_value() > context.get_threshold());
    relaxation.domain.backtrack(trail_length);
    relaxation.lp.restore_state(state);
    is_pruned
}
