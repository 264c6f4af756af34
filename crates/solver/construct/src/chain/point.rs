//! A point within the column bounds, with the slacks and weights of its rows.

use shunter_heuristics::IndexSet;
use shunter_model::Problem;

use super::ChainStructure;

/// Stricter than the verifier, so that a point survives postsolve.
const TOLERANCE: f32 = 1e-7;

/// Each array has the entry of the lower side first.
#[derive(Clone, Copy)]
#[repr(align(32))]
pub struct Row {
    /// Positive if the activity violates that side.
    pub excesses: [f64; 2],
    /// With a weight for each side, a shortage is not kept from the rows that a surplus has left.
    pub weights: [f32; 2],
    /// The inverse of the largest change of the activity in a typical move.
    pub scale: f32,
    /// [`Self::measure_violation`] outside a search.
    pub base_violation: f32,
}

impl Row {
    /// Returns the smallest further change of the activity that satisfies the row after `change`.
    #[inline]
    pub fn get_shortfall(&self, change: f64) -> f64 {
        (self.excesses[0] - change).max(0.0) - (self.excesses[1] + change).max(0.0)
    }

    /// Returns the index of the side that is violated, or nearer to that.
    #[inline]
    pub fn get_side(&self) -> usize {
        usize::from(self.excesses[1] > self.excesses[0])
    }

    /// Returns the violation in typical moves. Any violation counts at least one half, because it takes
    /// a move to remove it.
    #[inline]
    pub fn measure_violation(&self) -> f32 {
        let [below, above] = self.excesses;
        self.measure_excess(if below > above { below } else { above } as f32)
    }

    #[inline(always)]
    fn measure_excess(&self, excess: f32) -> f32 {
        let units = excess * self.scale;
        let floor = 0.5 + 0.5 * units;
        let units = if units > floor { units } else { floor };
        std::hint::select_unpredictable(excess > TOLERANCE, units, 0.0)
    }

    /// Returns the weighted violations of both sides before `change`, and then after it.
    #[inline(always)]
    fn weigh_violations(&self, change: f64) -> [f32; 4] {
        let [below, above] = self.excesses;
        let excesses = [below, above, below - change, above + change].map(|excess| excess as f32);
        std::array::from_fn(|lane| self.weights[lane % 2] * self.measure_excess(excesses[lane]))
    }

    #[inline]
    pub fn add_activity(&mut self, change: f64) {
        self.excesses = [self.excesses[0] - change, self.excesses[1] + change];
    }
}

#[derive(Clone)]
pub struct WeightedPoint {
    pub values: Vec<f64>,
    /// By column, whether it may decrease and whether it may increase.
    pub can_move: Vec<[bool; 2]>,
    pub rows: Vec<Row>,
    /// Outside a search.
    violated_rows: IndexSet,
}

impl WeightedPoint {
    /// `values` satisfy the column bounds and integrality.
    pub fn new(problem: &Problem, structure: &ChainStructure, values: Vec<f64>) -> Self {
        let create_row = |row: usize| Row {
            excesses: [0.0; 2],
            weights: [1.0; 2],
            scale: structure.row_scales[row],
            base_violation: 0.0,
        };
        let rows = (0..problem.row_count()).map(create_row).collect();
        let mut point = Self {
            rows,
            can_move: vec![[false; 2]; values.len()],
            values,
            violated_rows: IndexSet::new(problem.row_count()),
        };
        point.recompute_rows(problem);
        point
    }

    /// Removes the rounding errors that the moves have added up.
    pub fn recompute_rows(&mut self, problem: &Problem) {
        (0..self.values.len()).for_each(|column| self.record_bounds(problem, column));
        for row in 0..problem.row_count() {
            let terms = problem.get_row(row).iter();
            let activity: f64 = terms.map(|(column, value)| value * self.values[column]).sum();
            self.rows[row].excesses =
                [problem.row_lower[row] - activity, activity - problem.row_upper[row]];
            self.record_violation(row);
        }
    }

    pub fn get_violated_rows(&self) -> &[u32] {
        self.violated_rows.members()
    }

    /// Moves the point outside a search.
    pub fn set_value(&mut self, problem: &Problem, column: usize, value: f64) {
        let change = value - std::mem::replace(&mut self.values[column], value);
        self.record_bounds(problem, column);
        for (row, coefficient) in problem.get_column(column).iter() {
            self.rows[row].add_activity(coefficient * change);
            self.record_violation(row);
        }
    }

    #[inline]
    pub fn record_bounds(&mut self, problem: &Problem, column: usize) {
        let value = self.values[column];
        self.can_move[column] =
            [value > problem.column_lower[column], value < problem.column_upper[column]];
    }

    #[inline]
    fn record_violation(&mut self, row: usize) {
        let violation = self.rows[row].measure_violation();
        if std::mem::replace(&mut self.rows[row].base_violation, violation) != violation {
            self.violated_rows.set_membership(row, violation > 0.0);
        }
    }

    /// Returns the increase of the weighted violation if `column` moves by `change`.
    #[inline]
    pub fn evaluate_move(&self, problem: &Problem, column: usize, change: f64) -> f32 {
        let mut sums = [0.0; 4];
        for (row, value) in problem.get_column(column).iter() {
            let violations = self.rows[row].weigh_violations(value * change);
            sums = std::array::from_fn(|lane| sums[lane] + violations[lane]);
        }
        (sums[2] - sums[0]) + (sums[3] - sums[1])
    }
}
