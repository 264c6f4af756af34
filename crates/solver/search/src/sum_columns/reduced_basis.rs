//! Finds the sums of wide integer columns in which equations with penalty columns leave a narrow range.
//!
//! The relaxation meets such equations along a line or a plane that can miss every integer point, and
//! branches on single columns follow it one value at a time. The sums are the coordinates of a reduced
//! lattice basis (Lenstra, Lenstra and Lovász), in which that region is short. They replace the columns as
//! the integers of the problem. That is exact, because each step of the reduction is unimodular, whatever
//! rounding error selects it.

use std::{collections::BTreeSet, iter::zip};

use shunter_model::Problem;
use shunter_presolve::Presolved;

use super::{Sum, Terms, append_definitions};

/// Branching enumerates the values of narrower columns quickly enough.
const MIN_RANGE: f64 = 1000.0;
/// A wider column counts as this wide.
const MAX_RANGE: f64 = 1e6;
/// Of the wide columns, and of their equations.
const MAX_DIMENSION: usize = 16;
/// The violation, relative to the largest coefficient of its row, that is as long as the range of a column.
const TYPICAL_VIOLATION: f64 = 1e-3;
const MAX_COEFFICIENT: f64 = 1e6;
/// Keeps the integers of the reduction, and the terms of a sum, far below 2^53.
const MAX_INTEGER: f64 = 1e14;
const MAX_STEP_COUNT: usize = 5000;
const LOVASZ_FACTOR: f64 = 0.99;

type Matrix = Vec<Vec<f64>>;

fn get_range(problem: &Problem, column: usize) -> f64 {
    problem.column_upper[column] - problem.column_lower[column]
}

/// Returns the wide integer terms of `row`, if it is an equation that ends with a shortfall and an excess column.
fn find_wide_terms(problem: &Problem, row: usize) -> Option<Terms> {
    let mut terms =
        Terms::from_iter(problem.is_narrow_row(row).then(|| problem.get_row(row))?.iter());
    let [(first, first_value), (second, second_value)] = [terms.pop()?, terms.pop()?];
    // The other row of such a column limits the total violation.
    let is_relaxed = first_value == -second_value
        && problem.objective[first] == problem.objective[second]
        && [first, second].iter().all(|&column| problem.get_column(column).len() <= 2);
    terms.retain(|&(column, _)| {
        problem.is_integer[column] && get_range(problem, column) >= MIN_RANGE
    });
    (is_relaxed && terms.len() > 1).then_some(terms)
}

pub(crate) fn has_reduced_sums(problem: &Problem) -> bool {
    find_reduced_sums(problem).is_some_and(|sums| sums.iter().any(|terms| terms.len() > 1))
}

/// Appends a column for each coordinate, and leaves the integrality of the other columns to them.
pub(crate) fn append_reduced_sums(presolved: &mut Presolved) {
    let Some(sums) = find_reduced_sums(&presolved.problem) else { return };
    let (units, sums): (Vec<_>, Vec<_>) = sums.into_iter().partition(|terms| terms.len() == 1);
    if sums.is_empty() || presolved.cardinality_column.is_some() {
        return;
    }
    tracing::debug!(sum_count = sums.len(), "added columns for a reduced basis");
    let mut is_integer = presolved.problem.is_integer.to_vec();
    for &(column, _) in sums.iter().flatten() {
        is_integer[column] = units.iter().any(|terms| terms[0].0 == column);
        presolved.is_implied_integer[column] = !is_integer[column];
    }
    presolved.problem.is_integer = is_integer.into();
    if !presolved.row_blocks.is_empty() {
        presolved.row_blocks.resize(presolved.problem.row_count() + sums.len(), None);
    }
    let sums = sums.into_iter().map(|terms| Sum { terms, replacement: None });
    append_definitions(presolved, sums.collect());
}

/// Returns the rows of a unimodular matrix.
fn find_reduced_sums(problem: &Problem) -> Option<Vec<Terms>> {
    let find_equation = |row| Some((problem.row_upper[row], find_wide_terms(problem, row)?));
    let (sides, equations): (Vec<_>, Vec<_>) =
        (0..problem.row_count()).filter_map(find_equation).take(MAX_DIMENSION + 1).unzip();
    let columns = BTreeSet::from_iter(equations.iter().flatten().map(|term| term.0));
    if equations.len().max(columns.len()) > MAX_DIMENSION {
        return None;
    }
    let build_vector = |&column: &usize| {
        let violations = equations.iter().map(|terms| {
            let largest = terms.iter().map(|term| term.1.abs()).fold(0.0, f64::max);
            let value = terms.iter().find(|term| term.0 == column).map_or(0.0, |term| term.1);
            value / (TYPICAL_VIOLATION * largest)
        });
        let step = 1.0 / get_range(problem, column).min(MAX_RANGE);
        let steps = columns.iter().map(|&other| if other == column { step } else { 0.0 });
        violations.chain(steps).collect()
    };
    let coordinates = reduce_basis(columns.iter().map(build_vector).collect())?;
    let bounds = columns
        .iter()
        .flat_map(|&column| [problem.column_lower[column], problem.column_upper[column]]);
    let magnitude =
        bounds.chain(sides).filter(|value| value.is_finite()).map(f64::abs).fold(1.0, f64::max);
    let max_coefficient = MAX_COEFFICIENT.min(MAX_INTEGER / magnitude);
    let convert_row = |row: Vec<f64>| {
        let terms = zip(columns.iter().copied(), row).filter(|term| term.1 != 0.0);
        Some(Terms::from_iter(terms))
            .filter(|terms| terms.iter().all(|term| term.1.abs() <= max_coefficient))
    };
    coordinates.into_iter().map(convert_row).collect()
}

/// Returns the integer matrix that maps coordinates in `basis` to coordinates in its reduced form,
/// unless an entry grows too large.
fn reduce_basis(mut basis: Matrix) -> Option<Matrix> {
    let size = basis.len();
    let mut coordinates = Matrix::from_iter(
        (0..size).map(|row| (0..size).map(|column| f64::from(row == column)).collect()),
    );
    let (mut orthogonal, mut index) = (Matrix::new(), 0);
    for _ in 0..MAX_STEP_COUNT {
        if index == size {
            break;
        }
        orthogonal.truncate(index);
        for earlier in (0..index).rev() {
            let factor = compute_projection(&basis[index], &orthogonal[earlier]).round();
            basis[index] = add_multiple(&basis[index], -factor, &basis[earlier]);
            coordinates[earlier] = add_multiple(&coordinates[earlier], factor, &coordinates[index]);
            coordinates[earlier].iter().all(|value| value.abs() <= MAX_INTEGER).then_some(())?;
        }
        let vector = orthogonal.iter().fold(basis[index].clone(), |vector, earlier| {
            add_multiple(&vector, -compute_projection(&vector, earlier), earlier)
        });
        let is_shorter = orthogonal.last().is_some_and(|previous| {
            let factor = LOVASZ_FACTOR - compute_projection(&basis[index], previous).powi(2);
            compute_dot_product(&vector, &vector) < factor * compute_dot_product(previous, previous)
        });
        if is_shorter {
            basis.swap(index - 1, index);
            coordinates.swap(index - 1, index);
            index -= 1;
        } else {
            orthogonal.push(vector);
            index += 1;
        }
    }
    Some(coordinates)
}

fn compute_dot_product(first: &[f64], second: &[f64]) -> f64 {
    zip(first, second).map(|(first, second)| first * second).sum()
}

fn compute_projection(vector: &[f64], direction: &[f64]) -> f64 {
    compute_dot_product(vector, direction) / compute_dot_product(direction, direction)
}

fn add_multiple(vector: &[f64], factor: f64, other: &[f64]) -> Vec<f64> {
    zip(vector, other).map(|(value, other)| value + factor * other).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coordinates_of_a_skewed_basis_are_its_rows() {
        let coordinates = reduce_basis(vec![vec![89.0, 55.0], vec![55.0, 34.0]]).unwrap();
        let mut rows = Vec::from_iter(coordinates.iter().map(|row| [row[0].abs(), row[1].abs()]));
        rows.sort_by(|first, second| first[0].total_cmp(&second[0]));
        assert_eq!(rows, [[55.0, 34.0], [89.0, 55.0]]);
    }
}
