//! Relaxes a problem that states its costs through totals, as in `min total` with `c x <= total`.
//!
//! Presolve keeps a total that is an integer or has further rows. The first-order method and the local
//! searches stall on its row, so they run on a relaxation in which `c x` replaces the total.

mod completion;

use std::collections::BTreeMap;

use shunter_model::{Problem, ProblemBuilder};

use crate::{number::Number, substitution::MIN_COST_ROW_LENGTH};

const MAX_TOTAL_COUNT: usize = 64;
/// Each further row of a total receives all of its terms.
const MAX_TOTAL_ROW_COUNT: usize = 6;
/// The relaxation loses little by ignoring a range of a total that is this narrow.
const NEGLIGIBLE_WIDTH: f64 = 1e-5;

/// A relaxation with the column indices, column bounds and row indices of its problem. It contains
/// each feasible point of that problem, at the same or a lower objective.
#[derive(Clone, Debug, PartialEq)]
pub struct CostRelaxation {
    pub problem: Problem,
    /// `(column, defining row)`, with each total before its subtotals.
    totals: Vec<(usize, usize)>,
}

impl CostRelaxation {
    /// Returns `None` unless most costs of `problem` are terms of totals.
    /// The `floored_totals` keep their bound in the direction of a lower cost.
    pub fn from_problem(problem: &Problem, floored_totals: &[u32]) -> Option<Self> {
        let mut draft = Draft {
            problem,
            floored_totals,
            costs: problem.objective.to_vec(),
            offset: problem.objective_offset,
            changed_rows: BTreeMap::new(),
        };
        let (mut candidates, mut totals) = (list_candidates(problem), Vec::new());
        while totals.len() < MAX_TOTAL_COUNT
            && let Some(index) = candidates.iter().position(|total| draft.costs[total.0] != 0.0)
        {
            let (column, row) = candidates.remove(index);
            totals.extend(draft.substitute_total(column, row).map(|()| (column, row)));
        }
        let count_costs = |costs: &[f64]| costs.iter().filter(|&&cost| cost != 0.0).count();
        (count_costs(&draft.costs) > MIN_COST_ROW_LENGTH.max(2 * count_costs(&problem.objective)))
            .then(|| Self { problem: draft.build_problem(), totals })
    }

    /// Returns whether the relaxation has the terms of `column` in its place.
    pub fn is_total(&self, column: usize) -> bool {
        self.totals.iter().any(|total| total.0 == column)
    }
}

/// Returns the totals of `reduced` whose bound in the direction of a lower cost is the modeller's, such as a
/// minimum spend. `original_columns` maps its columns to those of `original`.
pub(crate) fn list_floored_totals(
    reduced: &Problem,
    original: &Problem,
    original_columns: impl Fn(usize) -> Option<usize>,
) -> Vec<u32> {
    let is_floored = |&column: &usize| {
        let Some(source) = original_columns(column) else { return false };
        let (bound, stated_bound) = match reduced.objective[column] < 0.0 {
            true => (reduced.column_upper[column], original.column_upper[source]),
            false => (reduced.column_lower[column], original.column_lower[source]),
        };
        let singleton_rows =
            original.get_column(source).iter().filter(|entry| original.get_row(entry.0).len() == 1);
        let row_bounds = singleton_rows.flat_map(|(row, value)| {
            [original.row_lower[row] / value, original.row_upper[row] / value]
        });
        // An integer total has its bound rounded.
        bound != 0.0 && row_bounds.chain([stated_bound]).any(|stated| (stated - bound).abs() < 1.0)
    };
    let totals = list_candidates(reduced).into_iter().map(|total| total.0);
    totals.filter(is_floored).map(|column| column as u32).collect()
}

/// Returns `(column, defining row)` for each column that sums a long row, or sums such subtotals.
fn list_candidates(problem: &Problem) -> Vec<(usize, usize)> {
    let is_long = |&row: &usize| problem.get_row(row).len() > MIN_COST_ROW_LENGTH;
    let list_rows = |column: usize| problem.get_column(column).iter().map(|entry| entry.0);
    let can_be_total = |&column: &usize| {
        problem.get_column(column).len() <= MAX_TOTAL_ROW_COUNT
            && problem.column_upper[column] - problem.column_lower[column] > 1.0
    };
    let find_long_row = |column: usize, parent_row: Option<usize>| {
        list_rows(column).filter(is_long).find(|&row| Some(row) != parent_row)
    };
    let list_subtotals = |total: usize, row: usize| {
        let columns = problem.get_row(row).iter().map(|entry| entry.0);
        (columns.filter(move |&column| column != total && problem.objective[column] == 0.0))
            .filter(can_be_total)
            .filter_map(move |column| Some((column, find_long_row(column, Some(row))?)))
    };
    let mut candidates = Vec::new();
    if !(0..problem.row_count()).any(|row| is_long(&row)) {
        return candidates;
    }
    let has_cost = |&column: &usize| problem.objective[column] != 0.0;
    for column in (0..problem.column_count()).filter(has_cost).filter(can_be_total) {
        let is_short = |&row: &usize| problem.get_row(row).len() <= MAX_TOTAL_COUNT;
        let sums_subtotals = |&row: &usize| list_subtotals(column, row).next().is_some();
        if let Some(row) = find_long_row(column, None) {
            candidates.push((column, row));
        } else if let Some(row) = list_rows(column).filter(is_short).find(sums_subtotals) {
            candidates.push((column, row));
            candidates.extend(list_subtotals(column, row));
        }
        if candidates.len() > 2 * MAX_TOTAL_COUNT {
            return Vec::new();
        }
    }
    candidates
}

#[derive(Clone, Default)]
struct Row {
    lower: f64,
    upper: f64,
    entries: BTreeMap<usize, f64>,
}

/// `problem` after the substitutions so far.
struct Draft<'a> {
    problem: &'a Problem,
    floored_totals: &'a [u32],
    costs: Vec<f64>,
    offset: f64,
    changed_rows: BTreeMap<usize, Row>,
}

impl Draft<'_> {
    fn copy_row(&self, row: usize) -> Row {
        self.changed_rows.get(&row).cloned().unwrap_or_else(|| Row {
            lower: self.problem.row_lower[row],
            upper: self.problem.row_upper[row],
            entries: self.problem.get_row(row).iter().collect(),
        })
    }

    /// Replaces `column` by the terms of `row`, which then holds the bounds of `column`. Changes nothing
    /// if a coefficient would be rounded, or if more than the rounding of the total would be lost.
    fn substitute_total(&mut self, column: usize, row: usize) -> Option<()> {
        let definition = Definition::from_row(self.copy_row(row), column)?;
        let (problem, terms, cost) = (self.problem, &definition.terms, self.costs[column]);
        let magnitude: f64 = terms.iter().map(|term| term.1.abs()).sum();
        // A count of vehicles depends on its rounding, and the terms beside a penalized slack have costs.
        let is_coarse = problem.is_integer[column] && magnitude < terms.len() as f64;
        let priced_count = terms.iter().filter(|term| problem.objective[term.0] != 0.0).count();
        let offset = (definition.scale_constant(cost)[0] + self.offset).get_lower_bound();
        if is_coarse || 2 * priced_count > terms.len() || offset.is_infinite() {
            return None;
        }
        let costs = definition.add_terms(cost, |other| self.costs[other])?;
        let mut rows = BTreeMap::from([(row, self.convert_bounds_to_row(column, &definition)?)]);
        let targets = problem.get_column(column).iter().map(|entry| entry.0);
        for target in targets.chain(self.changed_rows.keys().copied()) {
            let has_column = |changed: &Row| changed.entries.contains_key(&column);
            if !rows.contains_key(&target) && self.changed_rows.get(&target).is_none_or(has_column)
            {
                rows.insert(target, definition.substitute_in_row(self.copy_row(target), column)?);
            }
        }
        self.changed_rows.extend(rows);
        costs.into_iter().for_each(|(other, cost)| self.costs[other] = cost);
        (self.costs[column], self.offset) = (0.0, offset);
        Some(())
    }

    /// Returns the bounds of `column` that restrict the choice of its terms as a row, or an empty row.
    fn convert_bounds_to_row(&self, column: usize, definition: &Definition) -> Option<Row> {
        let Problem { column_lower, column_upper, is_integer, .. } = self.problem;
        let [low, high] = definition.constant.map(|constant| constant.value);
        let mut range = [if low.is_finite() { low } else { high }; 2];
        for &(other, value) in &definition.terms {
            let (first, second) = (value * column_lower[other], value * column_upper[other]);
            range = [range[0] + first.min(second), range[1] + first.max(second)];
        }
        let margin = if is_integer[column] { 1.0 } else { NEGLIGIBLE_WIDTH };
        // Most bounds in the direction of a lower cost are derived ones. A bound of 0 can define an excess,
        // as in `max(0, c x - budget)`, which has the minimizers of `c x` only if it is the only cost.
        let is_only_cost = self.costs.iter().filter(|&&cost| cost != 0.0).count() == 1;
        let is_stated = self.floored_totals.contains(&(column as u32));
        let is_omitted =
            |bound: f64, cost: f64| cost > 0.0 && (is_only_cost || (bound != 0.0 && !is_stated));
        let (mut lower, mut upper) = (column_lower[column], column_upper[column]);
        if lower - margin <= range[0] || is_omitted(lower, self.costs[column]) {
            lower = f64::NEG_INFINITY;
        }
        if upper + margin >= range[1] || is_omitted(upper, -self.costs[column]) {
            upper = f64::INFINITY;
        }
        if lower.is_infinite() && upper.is_infinite() {
            return Some(Row::default());
        }
        definition.substitute_in_row(Row { lower, upper, entries: [(column, 1.0)].into() }, column)
    }

    fn build_problem(self) -> Problem {
        let (problem, mut builder) = (self.problem, ProblemBuilder::default());
        (builder.objective, builder.objective_offset) = (self.costs, self.offset);
        builder.column_lower = problem.column_lower.to_vec();
        builder.column_upper = problem.column_upper.to_vec();
        builder.is_integer = problem.is_integer.to_vec();
        let mut changed_rows = self.changed_rows;
        for row in 0..problem.row_count() {
            let (lower, upper) = (problem.row_lower[row], problem.row_upper[row]);
            match changed_rows.remove(&row) {
                Some(Row { lower, upper, entries }) => builder.add_row(lower, upper, entries),
                None => builder.add_row(lower, upper, problem.get_row(row).iter()),
            };
        }
        builder.build()
    }
}

/// A total is the sum of `terms` and of a value in the interval `constant`.
struct Definition {
    terms: Vec<(usize, f64)>,
    constant: [Number; 2],
}

impl Definition {
    /// Solves `row` for `column`. Returns `None` for a range, or if a quotient would be rounded.
    fn from_row(mut row: Row, column: usize) -> Option<Self> {
        let pivot = row.entries.remove(&column)?;
        let width = row.upper - row.lower;
        if width.is_finite() && width > NEGLIGIBLE_WIDTH {
            return None;
        }
        let divide = |(other, value): (usize, f64)| {
            Some((other, (Number::from(-value) / pivot).get_exact_value()?))
        };
        let sides = if pivot > 0.0 { [row.lower, row.upper] } else { [row.upper, row.lower] };
        Some(Self {
            terms: row.entries.into_iter().map(divide).collect::<Option<_>>()?,
            constant: sides.map(|side| Number::from(side) / pivot),
        })
    }

    /// Returns the minimum and the maximum of `factor * constant`.
    fn scale_constant(&self, factor: f64) -> [Number; 2] {
        let [first, second] = self.constant.map(|constant| constant * factor);
        if factor > 0.0 { [first, second] } else { [second, first] }
    }

    /// Returns the old coefficients plus `factor` times `terms`, or `None` if a sum would be rounded.
    fn add_terms(
        &self,
        factor: f64,
        get_old_value: impl Fn(usize) -> f64,
    ) -> Option<Vec<(usize, f64)>> {
        let add_term = |&(other, value): &(usize, f64)| {
            Some((other, (Number::from(value) * factor + get_old_value(other)).get_exact_value()?))
        };
        self.terms.iter().map(add_term).collect()
    }

    /// Returns `row` without the total `column`, or `None` if it would lose a side.
    fn substitute_in_row(&self, mut row: Row, column: usize) -> Option<Row> {
        let factor = row.entries.remove(&column)?;
        let [minimum, maximum] = self.scale_constant(factor);
        let shift_upper = |side: f64, shift: Number| match side.is_finite() {
            true => Some((-shift + side).get_upper_bound()).filter(|side| side.is_finite()),
            false => Some(side),
        };
        row.lower = 0.0 - shift_upper(-row.lower, -maximum)?;
        row.upper = shift_upper(row.upper, minimum)?;
        let get_old_value = |other| row.entries.get(&other).copied().unwrap_or(0.0);
        let entries = self.add_terms(factor, get_old_value)?;
        row.entries.extend(entries);
        Some(row)
    }
}
