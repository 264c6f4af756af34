//! A point within the column bounds, with the activities and weights of its rows.

use shunter_model::Problem;

/// Stricter than the verifier, so that a point survives postsolve.
pub const TOLERANCE: f64 = 1e-7;

#[derive(Clone, Copy)]
pub struct Row {
    pub lower: f64,
    pub upper: f64,
    pub activity: f64,
    pub weight: f32,
    /// The inverse of the largest coefficient.
    pub scale: f32,
}

impl Row {
    /// Returns the smallest change of `activity` that satisfies the row.
    #[inline]
    pub fn get_shortfall(&self, activity: f64) -> f64 {
        activity.max(self.lower).min(self.upper) - activity
    }

    /// Returns the violation in units of the largest coefficient. Any violation counts at least one
    /// half, because it takes a move to remove it.
    #[inline]
    pub fn measure_violation(&self, activity: f64) -> f32 {
        let violation = (self.lower - activity).max(activity - self.upper);
        let units = violation as f32 * self.scale;
        if violation > TOLERANCE { units.max(0.5 + 0.5 * units) } else { 0.0 }
    }
}

#[derive(Clone)]
pub struct WeightedPoint {
    pub values: Vec<f64>,
    pub rows: Vec<Row>,
}

impl WeightedPoint {
    /// `values` satisfy the column bounds and integrality.
    pub fn new(problem: &Problem, values: Vec<f64>) -> Self {
        let create_row = |row: usize| {
            let (mut activity, mut largest) = (0.0, 1e-30f64);
            for (column, value) in problem.get_row(row).iter() {
                (activity, largest) = (activity + value * values[column], largest.max(value.abs()));
            }
            let (lower, upper) = (problem.row_lower[row], problem.row_upper[row]);
            Row { lower, upper, activity, weight: 1.0, scale: largest.recip() as f32 }
        };
        Self { rows: (0..problem.row_count()).map(create_row).collect(), values }
    }

    pub fn is_violated(&self, row: usize) -> bool {
        self.rows[row].measure_violation(self.rows[row].activity) > 0.0
    }

    /// Returns the increase of the weighted violation if `column` moves by `change`.
    #[inline]
    pub fn evaluate_move(&self, problem: &Problem, column: usize, change: f64) -> f32 {
        let get_increase = |(row, value): (usize, f64)| {
            let row = &self.rows[row];
            let after = row.measure_violation(row.activity + value * change);
            row.weight * (after - row.measure_violation(row.activity))
        };
        problem.get_column(column).iter().map(get_increase).sum()
    }
}
