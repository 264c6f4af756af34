//! Proves that the integer equalities have no integer solution, which branching cannot do on
//! unbounded columns.

use std::collections::BTreeMap;

use shunter_model::{EXACT_INTEGER_LIMIT, Problem, is_integer};

/// Branching enumerates a smaller range quickly enough.
const MIN_WIDE_RANGE: f64 = 1e4;
/// The entries that the elimination may visit.
const WORK_LIMIT: usize = 1_000_000;

/// The nonzero entries of a column, by row.
type Column = BTreeMap<usize, i128>;

/// Ignores the bounds of the columns and all other rows.
pub(super) fn are_equalities_infeasible(problem: &Problem) -> bool {
    let is_exact = |value: f64| is_integer(value) && value.abs() < EXACT_INTEGER_LIMIT;
    let is_integer_equality = |&row: &usize| {
        problem.row_lower[row] == problem.row_upper[row]
            && is_exact(problem.row_lower[row])
            && (problem.get_row(row).iter())
                .all(|(column, value)| problem.is_integer[column] && is_exact(value))
    };
    let is_wide = |(column, _): (usize, f64)| {
        problem.column_upper[column] - problem.column_lower[column] >= MIN_WIDE_RANGE
    };
    let rows: Vec<usize> = (0..problem.row_count()).filter(is_integer_equality).collect();
    if !rows.iter().any(|&row| problem.get_row(row).iter().any(is_wide)) {
        return false;
    }
    let system = problem.extract_subsystem(&rows, &problem.column_lower, &problem.column_upper);
    system.row_count() * system.column_count() <= WORK_LIMIT
        && has_integer_solution(&system) == Some(false)
}

/// Brings the columns to echelon form with unimodular steps. Returns `None` on overflow or past the
/// work limit.
fn has_integer_solution(system: &Problem) -> Option<bool> {
    let convert_entry = |(row, value): (usize, f64)| (value != 0.0).then_some((row, value as i128));
    let convert_column =
        |column| system.get_column(column).iter().filter_map(convert_entry).collect();
    let mut columns: Vec<Column> = (0..system.column_count()).map(convert_column).collect();
    let mut sides: Column =
        system.row_lower.iter().copied().enumerate().filter_map(convert_entry).collect();
    let mut remaining_work = WORK_LIMIT;
    for row in 0..system.row_count() {
        let mut pivot = Column::new();
        for mut column in
            columns.extract_if(.., |column| column.contains_key(&row)).collect::<Vec<_>>()
        {
            // Euclid's algorithm on the entries of `row`.
            while column.contains_key(&row) {
                remaining_work = remaining_work.checked_sub(column.len())?;
                reduce_column(&mut pivot, &column, row)?;
                std::mem::swap(&mut pivot, &mut column);
            }
            columns.push(column);
        }
        if pivot.contains_key(&row) {
            reduce_column(&mut sides, &pivot, row)?;
        }
        if sides.contains_key(&row) {
            return Some(false);
        }
    }
    Some(true)
}

/// Subtracts the multiple of `divisor` that leaves only a remainder in `row`. Returns `None` on overflow.
fn reduce_column(column: &mut Column, divisor: &Column, row: usize) -> Option<()> {
    let quotient = column.get(&row).unwrap_or(&0).checked_div(divisor[&row])?;
    for (&index, value) in divisor {
        let entry = column.remove(&index).unwrap_or(0).checked_sub(value.checked_mul(quotient)?)?;
        column.extend((entry != 0).then_some((index, entry)));
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;
    use shunter_model::ProblemBuilder;

    use super::*;

    /// The last row equals the first one modulo 5, so its side may not move by 1.
    #[test]
    fn planted_solution_is_kept_and_a_contradicting_residue_is_found() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        for side_shift in [0.0, 1.0].repeat(200) {
            let [point, first, second, third]: [[f64; 6]; 4] = std::array::from_fn(|_| {
                std::array::from_fn(|_| f64::from(random.random_range(-9..=9)))
            });
            let last = std::array::from_fn(|column| first[column] + 5.0 * third[column]);
            let mut builder = ProblemBuilder::default();
            point.iter().for_each(|_| _ = builder.add_column(0.0, -1e9, 1e9, true));
            for (values, shift) in [(first, 0.0), (second, 0.0), (last, side_shift)] {
                let side = values.iter().zip(point).fold(shift, |sum, (a, x)| sum + a * x);
                builder.add_row(side, side, values.into_iter().enumerate());
            }
            assert_eq!(are_equalities_infeasible(&builder.build()), side_shift != 0.0);
        }
    }
}
