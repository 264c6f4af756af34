//! Replaces the cycles of a timetable by those of a spanning tree of least span, and by those that hold the bound.
//!
//! Each new row is an integer combination of the old ones, and each old one of the new ones. So both have integral
//! offsets for the same tensions. A row stays if its offset has a cost, another row or a restrictive bound.

use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use serde_json::json;
use shunter_cuts::flips::{CycleRow, CycleSystem, Tableau, Tension};
use shunter_model::Problem;

use super::{compute_offset_range, compute_sum_range, tight_cycles::list_tight_cycles};
use crate::{
    column_map::ColumnMap,
    rewrite::{KeptColumns, NewColumn, NewRow, Rewrite},
    steps::{Context, StepResult},
};

shunter_settings::define_switch!(pub(crate) SWITCH, "structure.cycles", true, "Gives short and tight cycles of a periodic timetable their own offsets");

/// The offset is the sum of `terms`, minus `side`, divided by the period.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Offset {
    /// On columns of the old problem.
    terms: Vec<(u32, f64)>,
    side: f64,
}

impl Offset {
    fn compute_value(&self, values: &[f64], period: f64) -> f64 {
        let sum: f64 =
            self.terms.iter().map(|&(column, sign)| sign * values[column as usize]).sum();
        ((sum - self.side) / period).round() + 0.0
    }
}

/// Maps solutions across [`reformulate`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CycleMap {
    kept: KeptColumns,
    period: f64,
    removed_offsets: Vec<(u32, Offset)>,
    new_offsets: Vec<Offset>,
}

impl CycleMap {
    pub fn reduce_solution(&self, values: &[f64]) -> Vec<f64> {
        let mut new_values = self.kept.gather_values(values);
        new_values.extend(
            self.new_offsets.iter().map(|offset| offset.compute_value(values, self.period)),
        );
        new_values
    }

    pub fn restore_solution(&self, new_values: &[f64]) -> Vec<f64> {
        let mut values = self.kept.scatter_values(new_values);
        for (column, offset) in &self.removed_offsets {
            values[*column as usize] = offset.compute_value(&values, self.period);
        }
        values
    }
}

fn get_column(tension: Tension) -> Option<u32> {
    match tension {
        Tension::Column(column) => Some(column),
        Tension::Activity(_) => None,
    }
}

impl Offset {
    /// Returns the bounds that those of the tensions imply.
    fn compute_range(&self, problem: &Problem, period: f64) -> [f64; 2] {
        let terms = self.terms.iter().map(|&(column, sign)| {
            (
                sign,
                [
                    problem.column_lower[column as usize].floor(),
                    problem.column_upper[column as usize].ceil(),
                ],
            )
        });
        compute_offset_range(compute_sum_range(terms, self.side), period)
    }
}

/// Returns the offset of `row` if the row says no more than its congruence.
fn find_free_offset(problem: &Problem, row: &CycleRow, period: f64) -> Option<(u32, Offset)> {
    let [(column, value)] = row.offsets[..] else { return None };
    let terms = row
        .terms
        .iter()
        .map(|&(tension, sign)| Some((get_column(tension)?, -value.signum() * sign)));
    let offset = Offset { terms: terms.collect::<Option<_>>()?, side: -value.signum() * row.side };
    let ([least, greatest], index) = (offset.compute_range(problem, period), column as usize);
    let is_private = problem.get_column(index).len() == 1 && problem.objective[index] == 0.0;
    let is_unbounded =
        problem.column_lower[index] <= least && greatest <= problem.column_upper[index];
    (value.abs() == period && is_private && is_unbounded).then_some((column, offset))
}

pub(crate) fn reformulate(context: &Context) -> Option<StepResult> {
    let problem = &context.problem;
    let system = CycleSystem::detect(problem, |row| {
        row.terms.iter().all(|term| get_column(term.0).is_some())
    })?;
    let (tableau, period) = (Tableau::new(&system)?, system.period as f64);
    let columns = Vec::from_iter(system.tensions.iter().filter_map(|&tension| get_column(tension)));

    let (mut rewrite, mut removed_offsets) = (Rewrite::new(problem), Vec::new());
    let mut cycles = IndexSet::<_, FxBuildHasher>::default();
    for row in &system.rows {
        if let Some((column, offset)) = find_free_offset(problem, row, period) {
            rewrite.is_row_removed[row.row as usize] = true;
            rewrite.is_column_removed[column as usize] = true;
            removed_offsets.push((column, offset));
        } else {
            cycles.insert(system.convert_row(row));
        }
    }
    let kept_count = cycles.len();
    cycles.extend(tableau.list_cycles());
    let tree_count = cycles.len() - kept_count;
    cycles.extend(list_tight_cycles(context, &system, &columns, tableau.clone()));

    let mut new_offsets = Vec::new();
    for cycle in &cycles[kept_count..] {
        let terms = cycle
            .entries
            .iter()
            .map(|&(tension, sign)| (columns[tension as usize], f64::from(sign)));
        let mut offset = Offset { terms: terms.collect(), side: cycle.side as f64 };
        let [least, greatest] = offset.compute_range(problem, period);
        offset.side += period * least;
        let entries = [&offset.terms[..], &[(rewrite.get_next_column(), -period)]].concat();
        rewrite.rows.push(NewRow { lower: offset.side, upper: offset.side, entries });
        // An empty range leaves a row that no point satisfies.
        rewrite.columns.push(NewColumn::create_integer(
            0.0,
            (greatest - least).max(0.0),
            Vec::new(),
        ));
        new_offsets.push(offset);
    }
    let (new_problem, kept) = rewrite.build_problem();
    let proof = context.is_audited.then(|| {
        let pivots =
            Vec::from_iter(tableau.get_pivots().iter().map(|&tension| columns[tension as usize]));
        let rows = Vec::from_iter(system.rows.iter().map(|row| row.row));
        rewrite.create_proof(
            "cycle_basis",
            json!({"period": system.period, "rows": rows, "pivots": pivots}),
        )
    });
    Some(StepResult {
        kept_columns: Vec::from_iter(kept.columns.len() as u32..new_problem.column_count() as u32),
        problem: new_problem,
        summary: format!(
            "replaced {} cycles of period {period} by {tree_count} of least span and {} tight ones",
            removed_offsets.len(),
            new_offsets.len() - tree_count
        ),
        proof,
        map: ColumnMap::Cycles(CycleMap { kept, period, removed_offsets, new_offsets }),
    })
}
