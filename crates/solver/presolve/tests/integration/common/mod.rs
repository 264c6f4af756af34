//! Random problems with the structures that the reductions look for.

pub mod near_structure;
pub mod scheduling;

use rand::{Rng, SeedableRng, seq::IndexedRandom, seq::index::sample};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Problem, ProblemBuilder};

const INFINITY: f64 = f64::INFINITY;

/// Returns a sparse problem with few distinct coefficients and with copied rows and columns.
pub fn generate_structured_problem(seed: u64, allows_continuous: bool) -> Problem {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let continuous_count =
        if allows_continuous && rng.random_bool(0.5) { rng.random_range(1..=5) } else { 0 };
    let general_count = if rng.random_bool(0.4) { rng.random_range(1..=2) } else { 0 };
    let binary_count =
        rng.random_range(2..=if continuous_count > 0 { 5 } else { 11 }) - general_count;
    let column_count = continuous_count + general_count + binary_count;
    let palettes: [&[f64]; 5] =
        [&[1.0], &[1.0], &[1.0, -1.0], &[1.0, -1.0, 1.0, 2.0, -3.0], &[1.0, -1.0, 0.5, 5.0, -12.0]];
    let palette = *palettes.choose(&mut rng).unwrap();
    let mut matrix = vec![vec![0.0; column_count]; rng.random_range(1..=10)];
    for row in 0..matrix.len() {
        if row > 0 && rng.random_bool(0.2) {
            let scale = *[1.0, 1.0, -2.0].choose(&mut rng).unwrap();
            matrix[row] = matrix[row - 1].iter().map(|value| value * scale).collect();
        }
        let length = rng.random_range(if matrix[row].iter().any(|&value| value != 0.0) {
            0..=1
        } else {
            2..=4
        });
        for column in sample(&mut rng, column_count, length.min(column_count)) {
            matrix[row][column] = *palette.choose(&mut rng).unwrap();
        }
    }
    // The cyclic shifts of the rows over the binaries make a symmetric problem.
    if rng.random_bool(0.1) {
        matrix.truncate(2);
        for row in 0..matrix.len() * (binary_count.max(1) - 1) {
            let mut shifted = matrix[row].clone();
            shifted[column_count - binary_count..].rotate_left(1);
            matrix.push(shifted);
        }
    }
    let mut builder = ProblemBuilder::default();
    let costs = *[&[1.0, 2.0, 3.0, 5.0][..], &[-1.0, -2.0, -4.0], &[0.0, 1.0, -1.0, 2.5], &[1.0]]
        .choose(&mut rng)
        .unwrap();
    let mut anchor = Vec::new();
    for column in 0..column_count {
        let mut cost = *costs.choose(&mut rng).unwrap();
        if column > 0 && rng.random_bool(0.15) {
            let scale = *[1.0, 1.0, -1.0, 2.0].choose(&mut rng).unwrap();
            matrix.iter_mut().for_each(|row| row[column] = scale * row[column - 1]);
            cost = if rng.random_bool(0.6) { scale * builder.objective[column - 1] } else { cost };
        }
        let domains: &[(f64, f64)] = if column < continuous_count {
            &[
                (0.0, INFINITY),
                (0.0, INFINITY),
                (0.0, 3.0),
                (-2.0, 1.5),
                (-INFINITY, 4.0),
                (-INFINITY, INFINITY),
            ]
        } else if column < continuous_count + general_count {
            &[(0.0, 3.0), (-2.0, 2.0), (0.0, 2.0)]
        } else {
            &[(0.0, 1.0)]
        };
        let &(lower, upper) = domains.choose(&mut rng).unwrap();
        builder.add_column(cost, lower, upper, column >= continuous_count);
        anchor.push(f64::from(rng.random_bool(0.4)));
    }
    let style = rng.random_range(0..8);
    for row in &matrix {
        let center: f64 = row.iter().zip(&anchor).map(|(value, x)| value * x).sum();
        let slack = f64::from(rng.random_range(0..=1));
        let (lower, upper) = match (style, rng.random_range(0..7)) {
            (0, _) | (2, 0..3) => (1.0, INFINITY),
            (1, _) | (2, 3..6) => (-INFINITY, 1.0),
            (2, _) => (1.0, 1.0),
            (_, 0 | 1) => (center - slack, INFINITY),
            (_, 2 | 3) => (-INFINITY, center + slack),
            (_, 4) => (center - slack, center + 1.0),
            _ => (center, center),
        };
        builder.add_row(lower, upper, row.iter().copied().enumerate());
    }
    builder.build()
}

/// Returns a problem with overlapping assignment rows, and with rows that weight their columns.
pub fn generate_assignment_problem(seed: u64, allows_continuous: bool) -> Problem {
    const BINARY_COUNT: usize = 8;
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut builder = ProblemBuilder::default();
    for column in 0..=BINARY_COUNT {
        let is_binary = column < BINARY_COUNT;
        let is_integer = is_binary || !allows_continuous || rng.random_bool(0.7);
        let cost = f64::from(rng.random_range(-5..=5));
        builder.add_column(cost, 0.0, if is_binary { 1.0 } else { 4.0 }, is_integer);
    }
    let groups = [0..3, rng.random_range(2..=3)..6];
    for group in groups.clone() {
        let (lower, upper, value) =
            *[(1.0, 1.0, 1.0), (-INFINITY, 1.0, 1.0), (-1.0, -1.0, -1.0)].choose(&mut rng).unwrap();
        builder.add_row(lower, upper, group.map(|column| (column, value)));
    }
    for _ in 0..rng.random_range(1..=5) {
        let mut row = [0.0; BINARY_COUNT + 1];
        row[groups.choose(&mut rng).unwrap().clone()].fill(f64::from(rng.random_range(-2..=2)));
        let length = rng.random_range(1..=4);
        for column in sample(&mut rng, row.len(), length) {
            row[column] = f64::from(rng.random_range(-9..=9));
        }
        let upper = f64::from(rng.random_range(-1..=8));
        let range = *[INFINITY, INFINITY, INFINITY, INFINITY, 6.0, 0.0].choose(&mut rng).unwrap();
        builder.add_row(upper - range, upper, row.into_iter().enumerate());
    }
    builder.build()
}
