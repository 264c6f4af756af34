//! The feasibility tolerance as certificates have to cover it (`docs/guarantees.md`).

use shunter_model::{FEASIBILITY_TOLERANCE, Problem, is_integer};
use shunter_propagate::{
    RowTolerance, find_sensitive_columns, has_rounded_digits, is_rounded_number,
};

use crate::CertifiedBound;

/// A Farkas ray excludes the points that violate no continuous column's bound, and no row that has
/// a tolerance, by more than this, unless [`UNROUNDED_RAY_TOLERANCE`] applies. It is the largest violation that the
/// completion of a solution may have, so that no ray excludes integer values that rounded numbers justify.
pub const FARKAS_TOLERANCE: f64 = 0.99 * FEASIBILITY_TOLERANCE;
/// The violation that a ray covers if its rows and bounds have no number with 6 to 12 decimal places. No rounding explains a
/// violation there, and the sum of the covered violations must stay below a margin such as 1e-5.
pub(crate) const UNROUNDED_RAY_TOLERANCE: f64 = 0.5 * FEASIBILITY_TOLERANCE;

/// Returns false if the verifier checks `row` exactly.
pub fn has_row_tolerance(problem: &Problem, row: usize) -> bool {
    let mut entries = problem.get_row(row).iter();
    entries.any(|(column, value)| !problem.is_integer[column] || !is_integer(value))
}

/// Returns `problem` with each side and bound that has a tolerance moved outward by `amount`.
pub fn widen_problem(problem: &Problem, amount: f64) -> Problem {
    let shift_bounds = |bounds: &[f64], shift: f64| {
        let entries = bounds.iter().zip(&*problem.is_integer);
        entries
            .map(|(&bound, &is_integer)| if is_integer { bound } else { bound + shift })
            .collect()
    };
    let shift_sides = |sides: &[f64], shift: f64| {
        let shift_side = |(row, &side): (usize, &f64)| match side + shift {
            _ if side.is_infinite() || !has_row_tolerance(problem, row) => side,
            shifted if shifted != side || amount < 0.5 * FEASIBILITY_TOLERANCE => shifted,
            // Above 1e10, `shift` is less than the rounding error that the check also allows.
            _ if shift > 0.0 => side.next_up(),
            _ => side.next_down(),
        };
        sides.iter().enumerate().map(shift_side).collect()
    };
    Problem {
        column_lower: shift_bounds(&problem.column_lower, -amount),
        column_upper: shift_bounds(&problem.column_upper, amount),
        row_lower: shift_sides(&problem.row_lower, -amount),
        row_upper: shift_sides(&problem.row_upper, amount),
        ..problem.clone()
    }
}

/// The tolerances that the bound of an open node covers, so that no point of interest undercuts it.
#[derive(Clone, Debug, Default)]
pub struct RoundedRows {
    /// What the bound of an open node covers. A point below that bound would be refused.
    pub covered: CoveredTolerances,
    /// The part that numbers such as 2.66666667 call for.
    pub(crate) rounded: CoveredTolerances,
    /// Whether only exactly feasible points are of interest.
    pub(crate) refuses_inexact_points: bool,
    /// Under a strict rule, the share of the tolerance that rows and bounds with short numbers have.
    pub(crate) short_row_share: Option<f64>,
}

impl RoundedRows {
    pub fn new(problem: &Problem) -> Self {
        let covered = CoveredTolerances::from_sensitive_rows(problem);
        let rounded = match covered.tolerances.is_empty() {
            true => covered.clone(),
            false => CoveredTolerances::from_rounded_numbers(problem),
        };
        Self { covered, rounded, ..Self::default() }
    }

    /// Returns the tolerances that pruning covers where they can move an integer column.
    pub(crate) fn get_pruning_cover(&self) -> &CoveredTolerances {
        if self.short_row_share.is_some() || self.refuses_inexact_points {
            &self.rounded
        } else {
            &self.covered
        }
    }

    /// Returns the violation that a Farkas ray has to cover.
    pub(crate) fn get_farkas_tolerance(&self) -> f64 {
        const ROUNDING_VIOLATION: f64 = 1e-10;
        if self.refuses_inexact_points { ROUNDING_VIOLATION } else { FARKAS_TOLERANCE }
    }
}

/// A tolerance for each row. Further rows, such as cuts, have none.
#[derive(Clone, Debug, Default)]
pub struct CoveredTolerances {
    tolerances: std::sync::Arc<[f64]>,
    /// What the objective gains directly from the tolerance of column bounds.
    pub bound_gain: f64,
}

/// Returns what the costs of `columns` gain beyond their bounds. No point needs that of a column that
/// no row keeps from its bound, or of a penalty column, whose one row can take the violation instead.
fn compute_bound_gain(problem: &Problem, columns: impl Iterator<Item = usize>) -> f64 {
    let may_need_violation = |&column: &usize| {
        let (cost, entries) = (problem.objective[column], problem.get_column(column));
        let is_locked = |(row, value): (usize, f64)| {
            let sides = if value * cost > 0.0 { &problem.row_upper } else { &problem.row_lower };
            sides[row].is_finite()
        };
        !matches!(entries.values, [value] if value.abs() <= 1.0) && entries.iter().any(is_locked)
    };
    let costs = columns.filter(may_need_violation).map(|column| problem.objective[column].abs());
    FEASIBILITY_TOLERANCE * costs.sum::<f64>()
}

impl CoveredTolerances {
    fn from_sensitive_rows(problem: &Problem) -> Self {
        let rows = RowTolerance::compute_all(problem);
        let count = rows.iter().rposition(|row| row.has_rounded_data).map_or(0, |row| row + 1);
        let is_sensitive = find_sensitive_columns(problem);
        let columns = (0..problem.column_count()).filter(|&column| is_sensitive[column]);
        Self {
            bound_gain: compute_bound_gain(problem, columns),
            tolerances: rows[..count].iter().map(|row| row.get_carried_value()).collect(),
        }
    }

    fn from_rounded_numbers(problem: &Problem) -> Self {
        let Problem { row_lower, row_upper, column_lower, column_upper, is_integer, .. } = problem;
        let (mut tolerances, mut is_in_rounded_row) = (Vec::new(), vec![false; is_integer.len()]);
        for row in 0..problem.row_count() {
            let (entries, sides) = (problem.get_row(row), [row_lower[row], row_upper[row]]);
            if !sides.iter().chain(entries.values).any(|&value| is_rounded_number(value)) {
                continue;
            }
            let mut tolerance = RowTolerance::from_sides(sides[0], sides[1]);
            for (column, value) in entries.iter() {
                tolerance.add_entry(value, !is_integer[column], false);
                is_in_rounded_row[column] = true;
            }
            tolerances.resize(row, 0.0);
            tolerances.push(tolerance.value);
        }
        let has_rounded_data = |&column: &usize| {
            !is_integer[column]
                && (is_in_rounded_row[column]
                    || has_rounded_digits(column_lower[column])
                    || has_rounded_digits(column_upper[column]))
        };
        let columns = (0..is_integer.len()).filter(has_rounded_data);
        Self { bound_gain: compute_bound_gain(problem, columns), tolerances: tolerances.into() }
    }

    pub fn is_empty(&self) -> bool {
        self.tolerances.is_empty() && self.bound_gain == 0.0
    }

    #[inline]
    pub fn get_tolerance(&self, row: usize) -> f64 {
        self.tolerances.get(row).copied().unwrap_or(0.0)
    }

    /// Returns how far a point that uses these tolerances can lie below the bound of `row_duals`.
    pub fn compute_objective_gain(&self, row_duals: &[f64]) -> f64 {
        let gains =
            self.tolerances.iter().zip(row_duals).map(|(tolerance, dual)| tolerance * dual.abs());
        self.bound_gain + gains.sum::<f64>()
    }
}

impl CertifiedBound {
    /// Lowers the bound of a node that stays open under `threshold` by `objective_gain`, so that no
    /// point that is later found there undercuts it. Pruning needs no such margin, and with it a
    /// node that ties with the incumbent would never close.
    #[inline]
    pub fn cover_tolerance(self, objective_gain: f64, threshold: f64) -> Self {
        match self.reaches(threshold) || objective_gain == 0.0 {
            true => self,
            false => Self::from_value_and_error(self.get_value(), objective_gain),
        }
    }
}
