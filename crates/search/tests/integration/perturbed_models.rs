//! Compares barely feasible and barely bounded models with an enumeration in rational arithmetic.
//!
//! `SHUNTER_SEED_COUNT` sets the number of models and `SHUNTER_FIRST_SEED` the first seed.

use std::time::Duration;

use crate::strict_oracle::{StrictOracle, check_excused_seeds};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_generate::planted::generate_planted_model;
use shunter_model::{Problem, ProblemBuilder};
use shunter_relax::{ExactResult, FARKAS_TOLERANCE, solve_exactly, widen_problem};
use shunter_search::{Settings, SolveOptions, SolveStatus, solve};
use shunter_tree::get_optimality_tolerance;

const INFINITY: f64 = f64::INFINITY;
const SEED_COUNT: u64 = 1000;
const MAX_ASSIGNMENT_COUNT: f64 = 100.0;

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

/// Returns the exact optimum, which may be infinite, or `None` if that takes too long.
fn enumerate_optimum(problem: &Problem) -> Option<f64> {
    let columns = (0..problem.column_count()).filter(|&column| problem.is_integer[column]);
    let count_values =
        |column: usize| problem.column_upper[column] - problem.column_lower[column] + 1.0;
    let count = Some(columns.clone().map(count_values).product())
        .filter(|&count: &f64| count <= MAX_ASSIGNMENT_COUNT)?;
    (0..count as usize).try_fold(INFINITY, |optimum, mut index| {
        let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        for column in columns.clone() {
            lower[column] += index as f64 % count_values(column);
            (upper[column], index) = (lower[column], index / count_values(column) as usize);
        }
        let fixed =
            Problem { column_lower: lower.into(), column_upper: upper.into(), ..problem.clone() };
        match solve_exactly(&fixed, &|| false) {
            ExactResult::Optimal(values) => Some(optimum.min(problem.compute_objective(&values))),
            ExactResult::Unbounded(_) => Some(-INFINITY),
            ExactResult::Infeasible => Some(optimum),
            ExactResult::Interrupted => None,
        }
    })
}

/// Adds `seed` to `excused_seeds` if only a strict inequality justifies its status.
fn find_failure(
    seed: u64,
    perturbation: Perturbation,
    excused_seeds: &mut Vec<u64>,
) -> Option<String> {
    let problem = generate_problem(seed, perturbation);
    let expected = enumerate_optimum(&problem)?;
    let settings =
        Settings { uses_special_engines: (seed / 4).is_multiple_of(2), ..Settings::default() };
    let time_limit = Some(Duration::from_secs(30));
    let result =
        solve(&problem, &SolveOptions { seed, time_limit, settings, ..SolveOptions::default() });
    let (status, bound, objective) =
        (result.status, result.bound, result.objective.unwrap_or(INFINITY));
    let is_correct = match status {
        SolveStatus::Optimal => {
            bound <= objective && objective - 2.0 * get_optimality_tolerance(objective) <= expected
        }
        SolveStatus::Infeasible => {
            let is_infeasible =
                |problem: &Problem| enumerate_optimum(problem).unwrap_or(expected) == INFINITY;
            let widened = widen_problem(&problem, 0.98 * FARKAS_TOLERANCE);
            // In a model with a strict inequality, only rows and bounds with long numbers have a tolerance.
            is_infeasible(&widened) || {
                excused_seeds.push(seed);
                is_infeasible(&StrictOracle::new(&problem).select_limits(&widened))
            }
        }
        SolveStatus::Unbounded => expected.is_infinite(),
        _ => false,
    };
    (!is_correct).then(|| {
        format!("seed {seed}: {status:?} at {objective} with bound {bound}, expected {expected}")
    })
}

fn check_models(perturbation: Perturbation, regression_seeds: &[u64]) {
    let mut excused_seeds = Vec::new();
    let failures = Vec::from_iter(
        crate::seeds::list_seeds(SEED_COUNT)
            .chain(regression_seeds.iter().copied())
            .filter_map(|seed| find_failure(seed, perturbation, &mut excused_seeds)),
    );
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n"));
    // A side that moves by 1e-6 becomes a margin. Other margins arise only by chance.
    let max_share = if perturbation == Perturbation::MovedSides { 0.005 } else { 0.001 };
    check_excused_seeds(&excused_seeds, crate::seeds::list_seeds(SEED_COUNT).count(), max_share);
}

#[test]
fn moved_sides_give_the_exact_result() {
    check_models(Perturbation::MovedSides, &[1705, 19_944, 225_875]);
}

#[test]
fn nearly_parallel_rows_give_the_exact_result() {
    let regression_seeds = [1834, 6124, 7944, 12_144, 15_499, 17_949, 20_879, 29_989];
    check_models(Perturbation::NearlyParallelRows, &regression_seeds);
}

/// Presolve keeps a point that a strict row with terms of 1e9 refuses.
#[test]
fn strict_model_with_large_terms_is_infeasible() {
    assert_eq!(find_failure(1988, Perturbation::MovedSides, &mut Vec::new()), None);
}
