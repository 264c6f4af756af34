//! The first-order relaxation of what a dive has left of a problem.

use shunter_first_order::FirstOrderSolver;
use shunter_model::{Problem, ProblemBuilder};

use crate::domain::Domain;

/// Setting up a solver costs some hundred iterations, so it is kept until this share of its matrix
/// entries belongs to fixed columns.
const REBUILD_FIXED_SHARE: f64 = 0.3;

/// A solver for a problem without its fixed columns and redundant rows.
pub(super) struct Remainder {
    pub solver: FirstOrderSolver,
    /// For each column and row of the solver, its index in the whole problem.
    columns: Vec<usize>,
    rows: Vec<usize>,
}

impl Remainder {
    /// `values` and `duals` are the warm start, by the indices of `problem`.
    pub fn new(problem: &Problem, domain: &Domain, values: &[f64], duals: &[f64]) -> Self {
        let (lower, upper) = domain.get_integer_bounds();
        let (mut builder, mut columns, mut rows) =
            (ProblemBuilder::default(), Vec::new(), Vec::new());
        let mut indices = vec![None; problem.column_count()];
        for column in (0..problem.column_count()).filter(|&column| lower[column] < upper[column]) {
            indices[column] = Some(builder.add_column(
                problem.objective[column],
                lower[column],
                upper[column],
                false,
            ));
            columns.push(column);
        }
        let mut entries = Vec::new();
        for row in 0..problem.row_count() {
            let (mut constant, mut lowest, mut highest) = (0.0, 0.0, 0.0);
            entries.clear();
            for (column, value) in problem.get_row(row).iter() {
                let (first, second) = (value * lower[column], value * upper[column]);
                let Some(index) = indices[column] else {
                    constant += first;
                    continue;
                };
                (lowest, highest) = (lowest + first.min(second), highest + first.max(second));
                entries.push((index, value));
            }
            let (row_lower, row_upper) =
                (problem.row_lower[row] - constant, problem.row_upper[row] - constant);
            if !entries.is_empty() && (lowest < row_lower - 1e-9 || highest > row_upper + 1e-9) {
                builder.add_row(row_lower, row_upper, entries.iter().copied());
                rows.push(row);
            }
        }
        let mut solver = FirstOrderSolver::new(&builder.build());
        let gather = |source: &[f64], indices: &[usize]| -> Vec<f64> {
            indices.iter().map(|&index| source[index]).collect()
        };
        solver.set_iterate(&gather(values, &columns), &gather(duals, &rows));
        Self { solver, columns, rows }
    }

    /// Copies the bounds of the integer columns. Returns false if a smaller solver is worth its setup.
    pub fn update_bounds(&mut self, problem: &Problem, domain: &Domain) -> bool {
        let mut fixed_entry_count = 0;
        for (index, &column) in
            self.columns.iter().enumerate().filter(|(_, column)| problem.is_integer[**column])
        {
            let (lower, upper) = (domain.get_lower()[column], domain.get_upper()[column]);
            if (lower, upper)
                != (self.solver.get_column_lower()[index], self.solver.get_column_upper()[index])
            {
                self.solver.set_column_bounds(index, lower, upper);
            }
            if lower == upper {
                fixed_entry_count += self.solver.get_problem().get_column(index).len();
            }
        }
        fixed_entry_count as f64
            <= REBUILD_FIXED_SHARE * self.solver.get_problem().nonzero_count() as f64
    }

    /// Writes the iterate into vectors that have the indices of the whole problem.
    pub fn scatter_iterate(&self, values: &mut [f64], duals: &mut [f64]) {
        self.columns
            .iter()
            .zip(self.solver.get_primal_values())
            .for_each(|(&column, &value)| values[column] = value);
        self.rows
            .iter()
            .zip(self.solver.get_row_duals())
            .for_each(|(&row, &dual)| duals[row] = dual);
    }
}
