//! Recognizes a set cover problem.

use shunter_model::Problem;

use crate::pricing::COLUMNS_PER_ROW;

/// The engine computes in `f32`, which has to resolve differences between sums of costs.
const COST_RANGE: std::ops::RangeInclusive<f64> = 1e-6..=1e9;
/// Each subproblem on the stack has two bit matrices of up to this many entries.
const ENGINE_ENTRY_LIMIT: usize = 1 << 24;
const HEURISTIC_ENTRY_LIMIT: usize = 1 << 28;
const ENGINE_MIN_DENSITY: f64 = 0.01;

/// A problem in which each row asks for at least one of its binary columns, at nonnegative cost.
#[derive(Clone, Debug)]
pub struct CoverProblem {
    pub(crate) problem: Problem,
}

impl CoverProblem {
    pub fn detect_structure(problem: &Problem) -> Option<Self> {
        let is_binary = |column: usize| {
            problem.is_integer[column]
                && (problem.column_lower[column], problem.column_upper[column]) == (0.0, 1.0)
                && problem.objective[column] >= 0.0
        };
        let is_covering = |row: usize| {
            let (lower, upper) = (problem.row_lower[row], problem.row_upper[row]);
            let values = problem.get_row(row).values;
            let is_lower_form = lower > 0.0 && upper == f64::INFINITY;
            let is_upper_form = upper < 0.0 && lower == f64::NEG_INFINITY;
            !values.is_empty()
                && (is_lower_form && values.iter().all(|&value| value >= lower)
                    || is_upper_form && values.iter().all(|&value| value <= upper))
        };
        let is_cover = problem.row_count() > 0
            && (0..problem.column_count()).all(is_binary)
            && (0..problem.row_count()).all(is_covering);
        is_cover.then(|| Self { problem: problem.clone() })
    }

    /// Returns whether [`crate::CoverEngine`] is expected to beat the sparse simplex.
    pub fn is_engine_preferred(&self) -> bool {
        let problem = &self.problem;
        let entry_count = problem.row_count() * problem.column_count();
        // The root of a wide problem is cheaper on a priced core. A restart can then use the engine.
        let is_wide = problem.column_count() > 25 * problem.row_count() && entry_count > 1 << 21;
        entry_count <= ENGINE_ENTRY_LIMIT
            && !is_wide
            && problem.nonzero_count() as f64 >= ENGINE_MIN_DENSITY * entry_count as f64
            && problem.objective.iter().all(|cost| COST_RANGE.contains(cost))
    }

    /// Returns whether the bit matrices of the core of [`crate::CoverHeuristic`] are small enough.
    pub fn is_heuristic_suitable(&self) -> bool {
        let (row_count, column_count) = (self.problem.row_count(), self.problem.column_count());
        row_count * column_count.min(COLUMNS_PER_ROW * row_count) <= HEURISTIC_ENTRY_LIMIT
            && self.problem.objective.iter().all(|cost| cost <= COST_RANGE.end())
    }

    /// Returns the rows that `column` covers.
    #[inline]
    pub(crate) fn get_rows(&self, column: usize) -> &[u32] {
        self.problem.get_column(column).indices
    }

    /// Returns the columns that cover `row`.
    #[inline]
    pub(crate) fn get_columns(&self, row: usize) -> &[u32] {
        self.problem.get_row(row).indices
    }

    /// Returns the objective offset and the costs of `columns`.
    pub(crate) fn list_cost_terms(&self, columns: &[u32]) -> impl Iterator<Item = f64> {
        let costs = columns.iter().map(|&column| self.problem.objective[column as usize]);
        costs.chain([self.problem.objective_offset])
    }

    /// Returns what a solution of interest may cost in addition to `columns`.
    pub(crate) fn get_remaining_budget(&self, threshold: f64, columns: &[u32]) -> f64 {
        threshold - self.list_cost_terms(columns).sum::<f64>()
    }

    /// Returns the vector of column values in which `columns` are 1.
    pub(crate) fn expand_solution(&self, columns: &[u32]) -> Vec<f64> {
        let mut values = vec![0.0; self.problem.column_count()];
        columns.iter().for_each(|&column| values[column as usize] = 1.0);
        values
    }
}
