//! Removes the rounding error of a vertex of an LP. Only its basic columns move, which are few in a wide LP.

use shunter_model::{MAX_ALLOWANCE, Problem, SparseMatrix};
use shunter_relax::{Basis, Simplex};

use super::accuracy::{has_only_rounding_error, iterate_violations};
use crate::accurate_lp::{AccurateResult, Vertex, correct_vertex};

/// Returns whether the columns between their bounds are no more than the rows at a side, as at each vertex.
pub(super) fn may_be_vertex(problem: &Problem, values: &[f64]) -> bool {
    let is_inside = |&column: &usize| {
        problem.column_lower[column] < values[column]
            && values[column] < problem.column_upper[column]
    };
    let is_tight = |&row: &usize| {
        let (activity, magnitude) = problem.compute_activity_and_magnitude(row, values);
        (activity - problem.row_lower[row]).min(problem.row_upper[row] - activity)
            <= MAX_ALLOWANCE * (1.0 + magnitude)
    };
    let is_basic = |column: &usize| values[*column] != 0.0 && is_inside(column);
    (0..values.len()).filter(is_basic).count() <= (0..problem.row_count()).filter(is_tight).count()
}

/// Returns an accurate point of `problem` next to the nearly feasible vertex `values`. Without a `basis`, the columns
/// between their bounds count as basic. `None` proves nothing.
pub(crate) fn correct_on_support(
    problem: &Problem,
    values: &[f64],
    basis: Option<&Basis>,
    should_stop: &dyn Fn() -> bool,
) -> Option<Vertex> {
    let Problem { column_lower, column_upper, .. } = problem;
    let clamp_value =
        |(column, value): (usize, &f64)| value.max(column_lower[column]).min(column_upper[column]);
    let mut values = Vec::from_iter(values.iter().enumerate().map(clamp_value));
    let is_basic = |column: usize| match basis {
        Some(basis) => basis.is_basic(column),
        None => column_lower[column] < values[column] && values[column] < column_upper[column],
    };
    let columns = Vec::from_iter(
        (0..values.len()).filter(|&column| values[column] != 0.0 || is_basic(column)),
    );
    let select_bounds = |bounds: &[f64]| {
        columns
            .iter()
            .map(|&column| if is_basic(column) { bounds[column] } else { values[column] })
            .collect()
    };
    let support = Problem {
        column_lower: select_bounds(column_lower),
        column_upper: select_bounds(column_upper),
        ..select_columns(problem, &columns)
    };
    let start = Vec::from_iter(columns.iter().map(|&column| values[column]));
    if iterate_violations(&support, &start).next().is_none() {
        return Some(Vertex::from_values(values));
    }
    let logicals = values.len()..values.len() + problem.row_count();
    let basis = match basis {
        Some(basis) => basis
            .select_variables(&Vec::from_iter(columns.iter().copied().chain(logicals).map(Some))),
        None => find_basis(&support, &start, should_stop)?,
    };
    let AccurateResult::Optimal(vertex) = correct_vertex(&support, (&start, basis), should_stop)
    else {
        return None;
    };
    has_only_rounding_error(&support, &vertex.values).then_some(())?;
    columns.iter().zip(&vertex.values).for_each(|(&column, &value)| values[column] = value);
    Some(Vertex { values, ..vertex })
}

fn select_columns(problem: &Problem, columns: &[usize]) -> Problem {
    let select_elements =
        |elements: &[f64]| columns.iter().map(|&column| elements[column]).collect();
    let lengths = columns.iter().map(|&column| problem.get_column(column).len() as u32);
    let matrix =
        SparseMatrix::from_vectors(lengths, |index| problem.get_column(columns[index]).iter());
    Problem {
        objective: select_elements(&problem.objective),
        column_lower: select_elements(&problem.column_lower),
        column_upper: select_elements(&problem.column_upper),
        is_integer: vec![false; columns.len()].into(),
        rows: matrix.transpose(problem.row_count()),
        columns: matrix,
        ..problem.clone()
    }
}

/// Without costs, the duals 0 are optimal, so a crossover keeps `values`.
fn find_basis(problem: &Problem, values: &[f64], should_stop: &dyn Fn() -> bool) -> Option<Basis> {
    let mut lp =
        Simplex::new(&Problem { objective: vec![0.0; values.len()].into(), ..problem.clone() });
    lp.cross_over(values, &vec![0.0; problem.row_count()], Some(should_stop))
        .then(|| lp.get_basis())
}
