//! The relaxation of a neighbourhood, with the cuts and the iterate of the root.

use std::collections::BTreeMap;

use shunter_model::{Problem, ProblemBuilder};

use crate::{Guide, Subproblem, WorkingPoint};

/// A [`Subproblem`] with cuts as its last rows, and a start for a first-order solver.
pub struct GuidedRelaxation {
    pub problem: Problem,
    pub values: Vec<f64>,
    pub duals: Vec<f64>,
}

impl GuidedRelaxation {
    /// `subproblem` was made from `point`, and has no elastic columns.
    pub fn new(subproblem: &Subproblem, point: &WorkingPoint, guide: &Guide) -> Self {
        let (problem, mut builder) = (&subproblem.problem, ProblemBuilder::default());
        let mut cuts = BTreeMap::<usize, Vec<(usize, f64)>>::new();
        for (index, &column) in subproblem.columns.iter().enumerate() {
            let (lower, upper) = (problem.column_lower[index], problem.column_upper[index]);
            builder.add_column(problem.objective[index], lower, upper, problem.is_integer[index]);
            let entries = guide.relaxation.get_column(column as usize).iter();
            for (row, value) in entries.filter(|&(row, _)| row >= point.problem.row_count()) {
                cuts.entry(row).or_default().push((index, value));
            }
        }
        for row in 0..problem.row_count() {
            let entries = problem.get_row(row).iter();
            builder.add_row(problem.row_lower[row], problem.row_upper[row], entries);
        }
        let mut duals: Vec<_> = subproblem.rows.iter().map(|&row| guide.duals[row]).collect();
        for (row, entries) in cuts {
            let cut = guide.relaxation.get_row(row);
            // A slack column follows the move even if it is outside the subproblem.
            if cut.iter().any(|(column, _)| point.is_slack(column)) {
                continue;
            }
            let activity: f64 =
                cut.iter().map(|(column, value)| value * point.values[column]).sum();
            let free_activity: f64 =
                entries.iter().map(|&(index, value)| value * subproblem.start_values[index]).sum();
            let slack = (guide.relaxation.row_upper[row] - activity).max(0.0);
            builder.add_row(f64::NEG_INFINITY, free_activity + slack, entries);
            duals.push(guide.duals[row]);
        }
        let values =
            subproblem.columns.iter().map(|&column| guide.values[column as usize]).collect();
        Self { problem: builder.build(), values, duals }
    }
}
