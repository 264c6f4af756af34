//! Divides a large problem into the systems of rows in which a conflict can lie.

use petgraph::unionfind::UnionFind;
use shunter_model::Problem;

/// Each pass drops the rows that the previous one has left without a binding side.
const MAX_PASS_COUNT: usize = 4;

/// Returns the rows of the connected components that fit into `small_nonzero_count` together, and then the
/// other rows. The relaxation of `problem` is infeasible only if that of one of the two is.
pub(super) fn split_rows(problem: &Problem, small_nonzero_count: usize) -> [Vec<usize>; 2] {
    let rows = list_binding_rows(problem);
    let mut components = UnionFind::<usize>::new(problem.column_count() + 1);
    let get_first_column = |row: usize| {
        problem.get_row(row).iter().next().map_or(problem.column_count(), |entry| entry.0)
    };
    for &row in &rows {
        problem
            .get_row(row)
            .iter()
            .for_each(|(column, _)| _ = components.union(get_first_column(row), column));
    }
    let (labels, mut sizes) = (components.into_labeling(), vec![0; problem.column_count() + 1]);
    rows.iter().for_each(|&row| sizes[labels[get_first_column(row)]] += problem.get_row(row).len());
    let mut sorted_sizes = sizes.clone();
    sorted_sizes.sort_unstable();
    let mut total = 0;
    let first_large_size = sorted_sizes.into_iter().find(|size| {
        total += size;
        total > small_nonzero_count
    });
    let is_small = |&row: &usize| {
        first_large_size.is_none_or(|size| sizes[labels[get_first_column(row)]] < size)
    };
    let (small_rows, large_rows) = rows.into_iter().partition(is_small);
    [small_rows, large_rows]
}

/// Omits the rows that hold once each column that helps all its rows is at that bound.
fn list_binding_rows(problem: &Problem) -> Vec<usize> {
    let mut rows = Vec::from_iter(0..problem.row_count());
    for _ in 0..MAX_PASS_COUNT {
        // By column: whether a row limits its decrease, and its increase.
        let mut locks = vec![[false; 2]; problem.column_count()];
        for &row in &rows {
            for (column, value) in problem.get_row(row).iter() {
                locks[column][usize::from(value < 0.0)] |= problem.row_lower[row].is_finite();
                locks[column][usize::from(value > 0.0)] |= problem.row_upper[row].is_finite();
            }
        }
        // Returns whether `sign * activity <= side` holds with a margin for rounding error.
        let is_satisfied = |row: usize, sign: f64, side: f64| {
            let terms = Vec::from_iter(problem.get_row(row).iter().map(|(column, value)| {
                let (bounds, value) =
                    ([problem.column_lower[column], problem.column_upper[column]], sign * value);
                let is_free_to_help = !locks[column][usize::from(value < 0.0)];
                value * bounds[usize::from((value > 0.0) != is_free_to_help)]
            }));
            side == f64::INFINITY
                || terms.contains(&f64::NEG_INFINITY)
                || terms.iter().map(|term| term + 1e-9 * term.abs()).sum::<f64>() <= side
        };
        let previous_count = rows.len();
        rows.retain(|&row| {
            !(is_satisfied(row, 1.0, problem.row_upper[row])
                && is_satisfied(row, -1.0, -problem.row_lower[row]))
        });
        if rows.len() == previous_count {
            break;
        }
    }
    rows
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    #[test]
    fn small_component_is_apart_from_the_large_one_and_from_satisfiable_rows() {
        let mut builder = ProblemBuilder::default();
        (0..9).for_each(|_| _ = builder.add_column(0.0, 0.0, 1.0, true));
        builder.add_row(1.0, 1.0, [(0, 1.0), (1, 1.0)]);
        builder.add_row(1.0, 1.0, (2..8).map(|column| (column, 1.0)));
        // Column 8 satisfies the first of these rows, but not the second.
        builder.add_row(1.0, f64::INFINITY, [(0, 1.0), (2, 1.0), (8, 2.0)]);
        builder.add_row(3.0, f64::INFINITY, [(3, 1.0), (8, 2.0)]);
        assert_eq!(split_rows(&builder.build(), 4), [vec![0], vec![1, 3]]);
    }
}
