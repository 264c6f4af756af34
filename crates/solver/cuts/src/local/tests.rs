//! Checks local cuts against all integer points of small systems, unbounded columns included.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Problem, ProblemBuilder};

use super::LocalSeparator;
use crate::{Cut, point::Point};

/// An unbounded column is enumerated up to this distance from its bound, far past any truncation.
const ENUMERATED_RANGE: f64 = 9.0;

/// Returns a problem, and a fractional point that meets its rows.
fn generate_problem(random: &mut impl Rng) -> (Problem, Vec<f64>) {
    let (mut builder, mut values) = (ProblemBuilder::default(), Vec::new());
    for column in 0..7 {
        let origin = f64::from(random.random_range(-2..=2));
        let range: f64 = match random.random_range(0..4) {
            0 | 1 if column < 2 => f64::INFINITY,
            2 if column < 3 => 5.0,
            2 => 2.0,
            _ => 1.0,
        };
        let spread = if random.random_bool(0.2) { 6.0 } else { 1.0 };
        let distance =
            f64::from(random.random_bool(0.7)) * random.random_range(0.0..range.min(spread));
        let sign: f64 = if random.random_bool(0.3) { -1.0 } else { 1.0 };
        let end = origin + sign * range;
        builder.add_column(random.random(), origin.min(end), origin.max(end), true);
        values.push(origin + sign * distance);
    }
    for _ in 0..random.random_range(1..=4) {
        let choices: &[f64] =
            if random.random() { &[0.0, 1.0] } else { &[0.0, 0.0, 1.0, -1.0, 2.0, -3.0, 7.0] };
        let row = [(); 7].map(|()| choices[random.random_range(0..choices.len())]);
        let activity: f64 = row.iter().zip(&values).map(|(entry, value)| entry * value).sum();
        let (lower, upper) = match random.random_range(0..4) {
            0 => (activity.floor(), activity.ceil()),
            1 => (activity.round(), activity.round()),
            2 => (activity.floor(), f64::INFINITY),
            _ => (f64::NEG_INFINITY, activity.ceil()),
        };
        builder.add_row(lower, upper, (0..).zip(row).filter(|entry| entry.1 != 0.0));
    }
    (builder.build(), values)
}

fn list_feasible_points(problem: &Problem) -> Vec<Vec<f64>> {
    let mut points = vec![Vec::new()];
    for (&lower, &upper) in problem.column_lower.iter().zip(&*problem.column_upper) {
        let first = if lower.is_finite() { lower } else { upper - ENUMERATED_RANGE };
        let levels = first as i32..=upper.min(first + ENUMERATED_RANGE) as i32;
        let extend_point = |point: Vec<f64>| {
            levels.clone().map(move |level| [&point[..], &[level.into()]].concat())
        };
        points = points.into_iter().flat_map(extend_point).collect();
    }
    points.retain(|point| {
        (0..problem.row_count()).all(|row| {
            let activity =
                problem.get_row(row).iter().map(|(column, value)| value * point[column]).sum();
            (problem.row_lower[row]..=problem.row_upper[row]).contains(&activity)
        })
    });
    points
}

fn separate_all_rows(problem: &Problem, values: &[f64]) -> Option<Cut> {
    let Problem { column_lower, column_upper, is_integer, .. } = problem;
    let magnitudes = vec![f64::INFINITY; values.len()];
    let point = Point::new(problem, column_lower, column_upper, values, is_integer, &magnitudes);
    let rows = Vec::from_iter(0..problem.row_count());
    LocalSeparator::new(&point, rows.len()).separate_window(&rows)
}

fn compute_violation(cut: &Cut, values: &[f64]) -> f64 {
    cut.get_vector().iter().map(|(column, value)| value * values[column]).sum::<f64>() - cut.upper
}

#[test]
fn cuts_separate_the_point_and_keep_every_integer_point() {
    let seed_count = std::env::var("SHUNTER_SEED_COUNT").map_or(3000, |text| text.parse().unwrap());
    let mut cut_count = 0;
    for seed in 0..seed_count {
        let (problem, values) = generate_problem(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
        let Some(cut) = separate_all_rows(&problem, &values) else { continue };
        cut_count += u64::from(compute_violation(&cut, &values) > 0.0);
        for point in list_feasible_points(&problem) {
            assert!(
                compute_violation(&cut, &point) <= 0.0,
                "seed {seed}: {cut:?} cuts off {point:?}"
            );
        }
    }
    assert!(4 * cut_count > seed_count, "only {cut_count} cuts");
}

#[test]
fn odd_cycle_is_found_and_lifted() {
    let mut builder = ProblemBuilder::default();
    (0..7).for_each(|_| _ = builder.add_column(1.0, 0.0, 1.0, true));
    for row in 0..5 {
        // Column 5 covers all rows, and column 6 the first one.
        let columns = [row, (row + 1) % 5, 5].into_iter().chain((row == 0).then_some(6));
        builder.add_row(1.0, f64::INFINITY, columns.map(|column| (column, 1.0)));
    }
    let cut = separate_all_rows(&builder.build(), &[0.5, 0.5, 0.5, 0.5, 0.5, 0.0, 0.0]).unwrap();
    assert_eq!((cut.values, cut.upper), (vec![-1.0, -1.0, -1.0, -1.0, -1.0, -3.0, -1.0], -3.0));
}
