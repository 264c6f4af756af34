//! Random bounded problems with an integer ray of zero cost added, which keeps their optimum.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_generate::random::{RandomOptions, generate_random_model, solve_by_enumeration};
use shunter_model::{Problem, ProblemBuilder};
use shunter_search::{SolveOptions, SolveStatus, solve};

const INFINITY: f64 = f64::INFINITY;

/// Substitutes `x = y - ray * t` with a new integer `t`, so that the bounds of `x` become rows.
/// For an odd `seed`, a further row makes the ray one-sided.
fn add_ray(problem: &Problem, seed: u64) -> Problem {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let column_count = problem.column_count();
    let ray: Vec<f64> = (0..column_count).map(|_| random.random_range(-3..=3).into()).collect();
    let mut builder = ProblemBuilder::default();
    builder.objective_offset = problem.objective_offset;
    for (&cost, &is_integer) in problem.objective.iter().zip(&*problem.is_integer) {
        builder.add_column(cost, -INFINITY, INFINITY, is_integer);
    }
    let cost: f64 = problem.objective.iter().zip(&ray).map(|(cost, step)| cost * step).sum();
    let multiple = builder.add_column(-cost, -INFINITY, INFINITY, true);
    for column in 0..column_count {
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        builder.add_row(lower, upper, [(column, 1.0), (multiple, -ray[column])]);
    }
    for row in 0..problem.row_count() {
        let entries = problem.get_row(row).iter();
        let rate: f64 = entries.clone().map(|(column, value)| value * ray[column]).sum();
        let entries = entries.chain([(multiple, -rate)]);
        builder.add_row(problem.row_lower[row], problem.row_upper[row], entries);
    }
    if seed % 2 == 1 {
        builder.add_row(50.0, INFINITY, [(0, 1.0), (multiple, 7.0)]);
    }
    builder.build()
}

/// With other data, the coefficients of `t` would be inexact.
fn has_small_integer_data(problem: &Problem) -> bool {
    let mut values = problem.objective.iter().chain(&*problem.rows.values);
    let mut bounds = problem.column_lower.iter().chain(&*problem.column_upper);
    values.all(|value| value.fract() == 0.0 && value.abs() < 1e4)
        && bounds.all(|bound| bound.fract() == 0.0)
}

#[test]
fn search_ends_with_the_optimum_of_the_bounded_problem() {
    let options = SolveOptions { time_limit: Some(Duration::from_secs(60)), ..Default::default() };
    let random_options = RandomOptions { allows_infinite_bounds: false, ..Default::default() };
    let problems = (0..).map(|seed| (seed, generate_random_model(seed, &random_options)));
    for (seed, model) in problems.filter(|pair| has_small_integer_data(&pair.1.problem)).take(300) {
        let result = solve(&add_ray(&model.problem, seed), &options);
        let Some(optimum) = solve_by_enumeration(&model.problem).into_optimum() else {
            assert_eq!(result.status, SolveStatus::Infeasible, "seed {seed}");
            continue;
        };
        assert_eq!(result.status, SolveStatus::Optimal, "seed {seed}");
        assert!((result.objective.unwrap() - optimum.objective).abs() < 1e-5, "seed {seed}");
    }
}
