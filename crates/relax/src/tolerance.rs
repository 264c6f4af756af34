//! The feasibility tolerance as certificates have to cover it (`docs/guarantees.md`).

use shunter_model::{FEASIBILITY_TOLERANCE, Problem, is_integer};
use shunter_propagate::{RowTolerance, find_sensitive_columns};

use crate::CertifiedBound;

/// A Farkas ray excludes the points that violate no continuous column's bound, and no row that has
/// a tolerance, by more than this.
pub const FARKAS_TOLERANCE: f64 = 0.5 * FEASIBILITY_TOLERANCE;

/// Returns false if the verifier checks `row` exactly.
pub fn has_row_tolerance(problem: &Problem, row: usize) -> bool {
    let mut entries = problem.get_row(row).iter();
    entries.any(|(column, value)| !problem.is_integer[column] || !is_integer(value))
}

/// Returns `problem` with each side and bound that has a tolerance moved outward by `amount`.
pub fn widen_problem(problem: &Problem, amount: f64) -> Problem {
    let shift_values = |values: &[f64], shift: f64, has_tolerance: &dyn Fn(usize) -> bool| {
        let values = values.iter().enumerate();
        // Above 1e10, `shift` is less than the rounding error that the check also allows.
        let shift_value = |value: f64| match value + shift {
            shifted if shifted != value || value.is_infinite() || amount < 5e-7 => shifted,
            _ if shift > 0.0 => value.next_up(),
            _ => value.next_down(),
        };
        values
            .map(|(index, &value)| if has_tolerance(index) { shift_value(value) } else { value })
            .collect()
    };
    let is_continuous = |column: usize| !problem.is_integer[column];
    let has_tolerance = |row: usize| has_row_tolerance(problem, row);
    Problem {
        column_lower: shift_values(&problem.column_lower, -amount, &is_continuous),
        column_upper: shift_values(&problem.column_upper, amount, &is_continuous),
        row_lower: shift_values(&problem.row_lower, -amount, &has_tolerance),
        row_upper: shift_values(&problem.row_upper, amount, &has_tolerance),
        ..problem.clone()
    }
}

/// The tolerance of each row with data such as 2.66666667, which its intended points may need.
/// Further rows, such as cuts, have none.
#[derive(Clone, Debug, Default)]
pub struct RoundedRows {
    /// Empty if no row has rounded data.
    tolerances: std::sync::Arc<[f64]>,
    /// What the objective gains directly from the bound tolerance of the sensitive columns.
    pub bound_gain: f64,
}

impl RoundedRows {
    pub fn new(problem: &Problem) -> Self {
        let rows = RowTolerance::compute_all(problem);
        let count = rows.iter().rposition(|row| row.has_rounded_data).map_or(0, |row| row + 1);
        let costs = problem.objective.iter().zip(find_sensitive_columns(problem));
        let cost_weight: f64 = costs.filter(|entry| entry.1).map(|entry| entry.0.abs()).sum();
        Self {
            bound_gain: FEASIBILITY_TOLERANCE * cost_weight,
            tolerances: rows[..count].iter().map(|row| row.get_carried_value()).collect(),
        }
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
        match self.reaches(threshold) {
            true => self,
            false => Self::from_value_and_error(self.get_value(), objective_gain),
        }
    }
}
