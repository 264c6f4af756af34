//! The groups of continuous columns that rows connect. With the integer columns fixed, each is an LP of its own.

use std::mem::replace;

use shunter_model::{Problem, ProblemBuilder};

use crate::accurate_lp::Vertex;

pub(super) struct Component {
    /// Ascending, with the nonzero integer columns of `rows`.
    columns: Vec<usize>,
    rows: Vec<usize>,
}

/// Yields the component of each continuous column among `columns`, once.
pub(super) fn iterate_components(
    problem: &Problem,
    values: &[f64],
    columns: impl Iterator<Item = usize>,
) -> impl Iterator<Item = Component> {
    let mut is_visited = problem.is_integer.to_vec();
    let sides = problem.row_lower.iter().zip(&*problem.row_upper);
    let mut is_row_visited =
        Vec::from_iter(sides.map(|(lower, upper)| lower.is_infinite() && upper.is_infinite()));
    columns.filter_map(move |first_column| {
        if replace(&mut is_visited[first_column], true) {
            return None;
        }
        let (mut pending, mut columns, mut rows) =
            (vec![first_column], vec![first_column], Vec::new());
        while let Some(column) = pending.pop() {
            for (row, _) in problem.get_column(column).iter() {
                if replace(&mut is_row_visited[row], true) {
                    continue;
                }
                rows.push(row);
                for (other, _) in problem.get_row(row).iter() {
                    let is_new = !replace(&mut is_visited[other], true);
                    let is_nonzero_integer = problem.is_integer[other] && values[other] != 0.0;
                    pending.extend(is_new.then_some(other));
                    columns.extend((is_new || is_nonzero_integer).then_some(other));
                }
            }
        }
        rows.sort_unstable();
        columns.sort_unstable();
        columns.dedup();
        Some(Component { columns, rows })
    })
}

impl Component {
    /// Returns the LP, whose integer columns are fixed at `values` and have no cost, and its part of `values`.
    pub fn extract_problem(&self, problem: &Problem, values: &[f64]) -> (Problem, Vec<f64>) {
        let mut builder = ProblemBuilder::default();
        for &column in &self.columns {
            let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
            match problem.is_integer[column] {
                true => builder.add_column(0.0, values[column], values[column], true),
                false => builder.add_column(problem.objective[column], lower, upper, false),
            };
        }
        let map_entry = |(column, value)| Some((self.columns.binary_search(&column).ok()?, value));
        for &row in &self.rows {
            let entries = problem.get_row(row).iter().filter_map(map_entry);
            builder.add_row(problem.row_lower[row], problem.row_upper[row], entries);
        }
        (builder.build(), self.columns.iter().map(|&column| values[column]).collect())
    }

    /// Writes `part`, a solution of the extracted LP, into `whole`.
    pub fn merge_solution(&self, part: Vertex, whole: &mut Vertex) {
        for (&column, value) in self.columns.iter().zip(part.values) {
            whole.values[column] = value;
        }
        whole.objective_correction += part.objective_correction;
        whole.duality_gap += part.duality_gap;
    }
}
