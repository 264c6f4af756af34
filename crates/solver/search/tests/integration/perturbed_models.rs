//! Compares barely feasible and barely bounded models with an enumeration in rational arithmetic.
//!
//! `SHUNTER_SEED_COUNT` sets the number of models and `SHUNTER_FIRST_SEED` the first seed.

use std::time::Duration;

use crate::exact_data::{build_canonical_problem, enumerate_optimum};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_generate::planted::generate_planted_model;
use shunter_model::{Problem, ProblemBuilder};
use shunter_search::{Settings, SolveOptions, SolveStatus, solve};
use shunter_tree::get_optimality_tolerance;

const INFINITY: f64 = f64::INFINITY;
const SEED_COUNT: u64 = 1000;

#[derive(Clone, Copy, PartialEq)]
enum Perturbation {
    MovedSides,
    /// Also removes column bounds.
    NearlyParallelRows,
}

fn round_to_15_digits(value: f64) -> f64 {
    format!("{value:.14e}").parse().unwrap()
}

fn draw_small_number(random: &mut Xoshiro256PlusPlus) -> f64 {
    [-1.0, 1.0, 3.0, -3.0].choose(random).unwrap() * 10f64.powi(-random.random_range(4..=10))
}

fn generate_problem(seed: u64, perturbation: Perturbation) -> Problem {
    let (planted, random) =
        (generate_planted_model(seed), &mut Xoshiro256PlusPlus::seed_from_u64(!seed));
    let (problem, mut builder) = (&planted.model.problem, ProblemBuilder::default());
    let has_rays = perturbation == Perturbation::NearlyParallelRows;
    for (column, value) in planted.values.iter().enumerate() {
        let (mut lower, mut upper) = (problem.column_lower[column], problem.column_upper[column]);
        if problem.is_integer[column] {
            (lower, upper) = (lower.max(value - 1.0), upper.min(value + 1.0));
        } else if has_rays {
            lower = if random.random_bool(0.3) { -INFINITY } else { lower };
            upper = if random.random_bool(0.7) { INFINITY } else { upper };
        }
        builder.add_column(problem.objective[column], lower, upper, problem.is_integer[column]);
    }
    for row in 0..problem.row_count() {
        let (lower, upper, entries) =
            (problem.row_lower[row], problem.row_upper[row], problem.get_row(row));
        let mut sides = [lower, upper];
        if !has_rays && random.random_bool(0.3) {
            let shift = draw_small_number(random);
            sides = sides.map(|side| round_to_15_digits(side + shift));
        }
        builder.add_row(sides[0], sides[1], entries.iter());
        if has_rays && (lower.is_finite() || upper.is_finite()) && random.random_bool(0.2) {
            let perturb_entry = |(column, value): (usize, f64)| match random.random_bool(0.4) {
                true => (column, round_to_15_digits(value * (1.0 + draw_small_number(random)))),
                false => (column, value),
            };
            let sides =
                if lower.is_finite() { [-INFINITY, lower + 1.0] } else { [upper - 1.0, INFINITY] };
            let [lower, upper] = sides.map(round_to_15_digits);
            builder.add_row(lower, upper, entries.iter().map(perturb_entry));
        }
    }
    builder.build()
}

fn find_failure(seed: u64, problem: &Problem) -> Option<String> {
    let expected = enumerate_optimum(problem)?;
    let settings =
        Settings { uses_special_engines: (seed / 4).is_multiple_of(2), ..Settings::default() };
    let time_limit = Some(Duration::from_secs(30));
    let result =
        solve(problem, &SolveOptions { seed, time_limit, settings, ..SolveOptions::default() });
    let (status, bound, objective) =
        (result.status, result.bound, result.objective.unwrap_or(INFINITY));
    let is_correct = match status {
        SolveStatus::Optimal => {
            bound <= objective
                && (objective - expected).abs() <= 2.0 * get_optimality_tolerance(objective)
        }
        SolveStatus::Infeasible => expected == INFINITY,
        SolveStatus::Unbounded => expected == -INFINITY,
        _ => false,
    };
    (!is_correct).then(|| {
        format!("seed {seed}: {status:?} at {objective} with bound {bound}, expected {expected}")
    })
}

/// Checks each model with its allowances, and as literal data.
fn check_models(perturbation: Perturbation, regression_seeds: &[u64]) {
    let mut failures = Vec::new();
    for seed in crate::seeds::list_seeds(SEED_COUNT).chain(regression_seeds.iter().copied()) {
        let literal = generate_problem(seed, perturbation);
        failures.extend(find_failure(seed, &build_canonical_problem(&literal)));
        failures.extend(find_failure(seed, &literal).map(|message| format!("literal {message}")));
    }
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn moved_sides_give_the_exact_result() {
    check_models(Perturbation::MovedSides, &[1705, 1988, 19_944, 225_875]);
}

#[test]
fn nearly_parallel_rows_give_the_exact_result() {
    let regression_seeds = [1834, 5775, 6124, 7944, 12_144, 15_499, 17_949, 20_879, 29_989];
    check_models(Perturbation::NearlyParallelRows, &regression_seeds);
}
