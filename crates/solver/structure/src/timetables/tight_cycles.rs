//! Finds the cycles that hold the bound, by a loop of flip inequalities.

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use shunter_cuts::flips::{Cycle, CycleSystem, FlipSearch, Tableau};
use shunter_model::SparseVector;
use shunter_relax::{Limits, LpStatus, Simplex};

use crate::steps::Context;

/// The loop ends when this many rounds have together gained under `MIN_GAIN_SHARE` of all its gain.
const STALL_ROUND_COUNT: usize = 10;
const MIN_GAIN_SHARE: f64 = 1e-3;
/// In nonzeros times simplex iterations, which takes a few seconds. The last solve may take as long again.
const WORK_LIMIT: f64 = 5e9;
/// A term of the search costs as much as this many of those.
const SEARCH_WORK_FACTOR: f64 = 10.0;
/// A cycle's score is the sum of the duals of its cuts, of which this share is left after a round.
const SCORE_DECAY: f64 = 0.9;
/// More offsets slow the LP by more than they gain (`journal/decisions/periodic-timetables.md`).
const MAX_CYCLE_COUNT_PER_RANK: usize = 2;

/// Returns the cycles with the highest scores. `columns` has the tensions of `system`.
pub(super) fn list_tight_cycles(
    context: &Context,
    system: &CycleSystem,
    columns: &[u32],
    tableau: Tableau,
) -> Vec<Cycle> {
    let cycle_limit = MAX_CYCLE_COUNT_PER_RANK * tableau.get_pivots().len();
    let (mut lp, mut search) = (Simplex::new(&context.problem), FlipSearch::new(system, tableau));
    let (model_row_count, mut work) = (context.problem.row_count(), 0.0);
    let (mut objectives, mut cut_cycles) = (Vec::new(), Vec::<Cycle>::new());
    let mut scores = IndexMap::<Cycle, f64, FxBuildHasher>::default();
    loop {
        let (iteration_work, first_iteration) =
            (lp.get_problem().nonzero_count() as f64, lp.get_iteration_count());
        let iteration_limit = (WORK_LIMIT / iteration_work) as u64;
        let limits = Limits {
            iteration_limit,
            should_stop: Some(&|| context.should_stop()),
            ..Limits::default()
        };
        if lp.solve(&limits) != LpStatus::Optimal {
            break;
        }
        work += iteration_work * (lp.get_iteration_count() - first_iteration) as f64
            + SEARCH_WORK_FACTOR * search.take_work() as f64;
        let objective = lp.get_objective_value();
        objectives.push(objective);
        scores.values_mut().for_each(|score| *score *= SCORE_DECAY);
        let duals = cut_cycles.iter().zip(&lp.get_row_duals()[model_row_count..]);
        duals
            .filter(|(_, dual)| **dual > 0.0)
            .for_each(|(cycle, dual)| *scores.entry(cycle.clone()).or_default() += dual);

        let earlier = objectives.iter().rev().nth(STALL_ROUND_COUNT);
        if work > WORK_LIMIT
            || earlier.is_some_and(|earlier| {
                objective - earlier <= MIN_GAIN_SHARE * (objective - objectives[0])
            })
        {
            break;
        }
        let values =
            Vec::from_iter(columns.iter().map(|&column| lp.get_column_values()[column as usize]));
        let cuts = search.find_cuts(&values, &system.bounds);
        let mut is_tight = (model_row_count..).map(|row| !lp.is_row_basic(row));
        cut_cycles.retain(|_| is_tight.next() == Some(true));
        lp.remove_slack_cuts(model_row_count);
        let indices = Vec::from_iter(cuts.iter().map(|cut| {
            Vec::from_iter(cut.cycle.entries.iter().map(|entry| columns[entry.0 as usize]))
        }));
        lp.add_rows(cuts.iter().zip(&indices).map(|(cut, indices)| {
            (cut.lower, f64::INFINITY, SparseVector { indices, values: &cut.values })
        }));
        cut_cycles.extend(cuts.into_iter().map(|cut| cut.cycle));
    }
    tracing::debug!(
        round_count = objectives.len(),
        objective = objectives.last(),
        work,
        "flip inequalities"
    );
    Vec::from_iter(
        scores
            .sorted_by(|_, first, _, second| second.total_cmp(first))
            .map(|(cycle, _)| cycle)
            .take(cycle_limit),
    )
}
