//! Kernel search: a sub-MIP on the columns of a best-bound node that have the lowest reduced costs.
//!
//! The best nodes are close to the optimum, so a solution below them can afford only columns with a
//! small reduced cost, however poor the incumbent is (`journal/decisions/node-selection.md`).

use std::sync::Arc;

use ordered_float::OrderedFloat;
use parking_lot::Mutex;
use rand::Rng;
use shunter_engine::SearchContext;

use crate::{
    heuristics::fixing::try_fix_columns,
    pool::{Shared, ThreadContext},
    relaxation::{INTEGRALITY_TOLERANCE, Relaxation, compute_reduced_costs},
    restriction::Restriction,
    sources::is_unraced,
    sub_mip::{SubMipEnd, SubMipSearch},
};

/// The work for kernels per unit of search work. It falls from the second value to the first as the
/// latest success recedes.
const WORK_SHARES: (f64, f64) = (0.08, 0.35);
/// The work limit of a kernel is this fraction of the search so far, within these iteration counts.
const WORK_LIMIT_FRACTION: f64 = 0.02;
const ITERATION_LIMITS: (f64, f64) = (3000.0, 30_000.0);
/// The cuts of the node help the kernels of some models, and slow down those of others.
const CUT_PROBABILITY: f64 = 0.4;
const INITIAL_FREE_FRACTION: f64 = 0.15;
const FREE_FRACTIONS: (f64, f64) = (0.001, 0.8);

/// Shared by the threads of a pool.
#[derive(Default)]
pub(crate) struct KernelSchedule(Mutex<ScheduleState>);

#[derive(Default)]
struct ScheduleState {
    credit: f64,
    search_work: f64,
    /// The value of `search_work` when the incumbent last improved during a kernel.
    success_work: Option<f64>,
    /// The fraction of the unfixed integer columns that a kernel leaves free.
    free_fraction: Option<f64>,
}

impl KernelSchedule {
    pub(super) fn record_search_work(&self, work: f64) {
        let state = &mut *self.0.lock();
        state.search_work += work;
        let recency = state.success_work.map_or(1.0, |work| work / state.search_work);
        state.credit += work * WORK_SHARES.0.max(recency * WORK_SHARES.1);
    }

    /// Returns the work limit and the free fraction of a kernel, if one is due.
    fn start_kernel(&self, iteration_work: f64) -> Option<(f64, f64)> {
        let state = &mut *self.0.lock();
        let work_limit = (WORK_LIMIT_FRACTION * state.search_work)
            .clamp(ITERATION_LIMITS.0 * iteration_work, ITERATION_LIMITS.1 * iteration_work);
        (state.credit > 0.5 * work_limit).then(|| {
            state.credit -= work_limit;
            (work_limit, state.free_fraction.unwrap_or(INITIAL_FREE_FRACTION))
        })
    }

    fn finish_kernel(&self, unused_work: f64, next_free_fraction: f64, has_improved: bool) {
        let state = &mut *self.0.lock();
        state.credit += unused_work;
        state.free_fraction = Some(next_free_fraction.clamp(FREE_FRACTIONS.0, FREE_FRACTIONS.1));
        if has_improved || state.success_work.is_none() {
            state.success_work = Some(state.search_work);
        }
    }
}

/// Queues the kernel of the solved node in `relaxation` as a job, if one is due.
pub(super) fn schedule_kernel(
    shared: &Shared,
    relaxation: &Relaxation,
    columns: &Arc<Restriction>,
) {
    let settings = &shared.settings;
    if !settings.uses_auxiliary_searches
        || is_unraced(&relaxation.problem)
        || !settings.searches_neighbourhoods
        || settings.heuristic_share == 0.0
    {
        return;
    }
    let Some((work_limit, free_fraction)) =
        shared.kernels.start_kernel(relaxation.get_iteration_work())
    else {
        return;
    };
    let (relaxation, columns) = (relaxation.clone(), columns.clone());
    let job = move |context: &mut ThreadContext| {
        let threshold = context.get_threshold();
        let end = search_kernel(context, relaxation, columns, free_fraction, work_limit);
        let factor = if end == SubMipEnd::Exhausted { 1.15 } else { 0.8 };
        let has_improved = context.get_threshold() < threshold;
        // The floor covers the copy of the relaxation.
        let unused_work = work_limit - context.get_work().max(0.02 * work_limit);
        context.shared.kernels.finish_kernel(unused_work, factor * free_fraction, has_improved);
    };
    shared.update_state(|state| state.jobs.push_back(Box::new(job)));
}

/// Frees `free_fraction` of the unfixed integer columns of the solved `relaxation`.
fn search_kernel(
    context: &mut ThreadContext,
    mut relaxation: Relaxation,
    columns: Arc<Restriction>,
    free_fraction: f64,
    work_limit: f64,
) -> SubMipEnd {
    let prices = compute_reduced_costs(&mut relaxation.lp);
    let Relaxation { problem, lp, domain, .. } = &mut relaxation;
    let values = lp.get_column_values();
    let is_free = |&column: &usize| problem.is_integer[column] && !domain.is_fixed(column);
    let mut candidates = Vec::from_iter((0..columns.get_column_count()).filter(is_free));
    candidates.sort_by_cached_key(|&column| {
        let distance = (values[column] - values[column].round()).abs();
        let priority =
            if distance > INTEGRALITY_TOLERANCE { -distance } else { prices[column].abs() + 1e-7 };
        OrderedFloat(priority * context.random.random_range(1.0..1.5))
    });
    let free_count = (free_fraction * candidates.len() as f64) as usize;
    let fixings =
        candidates[free_count..].iter().rev().map(|&column| (column, values[column].round()));
    try_fix_columns(domain, fixings, &|| context.should_stop());
    let (lower, upper) = domain.get_integer_bounds();
    context.columns = Some(columns.clone());
    let submit_solution = context.create_solution_sink();
    let problem =
        if context.random.random_bool(CUT_PROBABILITY) { lp.get_problem() } else { problem };
    let search = SubMipSearch::new(context, problem, (&lower, &upper), work_limit);
    SubMipSearch { pool_columns: Some(&columns), ..search }
        .solve(context, move |values| _ = submit_solution(values))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::root::testing::{create_witnessed_pool, run_job};

    #[test]
    fn kernel_of_half_the_columns_finds_a_solution_near_the_optimum() {
        let (shared, optimum) = create_witnessed_pool(1);
        run_job(&shared, |context| {
            let mut relaxation = Relaxation::new(context.shared.prepared.get_problem());
            relaxation.solve_lp(context);
            let columns = Restriction::identity(relaxation.problem.column_count());
            search_kernel(context, relaxation, columns.into(), 0.5, 1e6)
        });
        let objective = shared.lock_state().incumbent_objective.unwrap();
        assert!(objective < 1.02 * optimum, "objective={objective} optimum={optimum}");
    }
}
