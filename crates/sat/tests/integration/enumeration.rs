//! Compares each strategy, and all of them together, with known optima.

use shunter_generate::random::{
    Answer, RandomOptions, generate_random_model, solve_by_enumeration,
};
use shunter_model::Problem;
use shunter_sat::StrategyKind::{self, *};

use crate::{context::solve_problem, problems::*};

const PORTFOLIOS: [&[StrategyKind]; 3] =
    [&[CoreGuided], &[Descent], &[Ejection, Descent, CoreGuided, CoreGuided]];

fn check_optimum(problem: &Problem, expected: f64, seed: u64) {
    for kinds in PORTFOLIOS {
        let Some(result) = solve_problem(problem, kinds, usize::MAX) else {
            return assert_eq!(expected, f64::INFINITY, "seed {seed} has no formula");
        };
        let is_expected = |value: f64| {
            value == expected || (value - expected).abs() <= 1e-9 * expected.abs().max(1.0)
        };
        let (objective, bound) = (result.objective, result.get_bound());
        assert!(!result.has_rejection, "seed {seed}, {kinds:?}: a solution was rejected");
        assert!(
            is_expected(objective) && is_expected(bound) && bound <= objective,
            "seed {seed}, {kinds:?}: objective {objective}, bound {bound}, expected {expected}"
        );
    }
}

fn enumerate_optimum(problem: &Problem) -> f64 {
    match solve_by_enumeration(problem) {
        Answer::Infeasible => f64::INFINITY,
        Answer::Unbounded => f64::NEG_INFINITY,
        Answer::Optimal(optimum) => optimum.objective,
    }
}

#[test]
fn nearly_logical_problems_match_enumeration() {
    for seed in 0..400 {
        let problem = generate_logical_problem(seed, 10);
        check_optimum(&problem, enumerate_optimum(&problem), seed);
    }
}

#[test]
fn random_integer_problems_match_enumeration() {
    for seed in 0..600 {
        let problem = generate_random_model(
            seed,
            &RandomOptions { max_continuous_count: 0, ..Default::default() },
        )
        .problem;
        check_optimum(&problem, enumerate_optimum(&problem), seed);
    }
}

#[test]
fn continuous_columns_give_no_invalid_bound() {
    for seed in 0..400 {
        let problem = generate_random_model(
            seed,
            &RandomOptions {
                allows_infinite_bounds: false,
                allows_large_coefficients: false,
                max_point_count: 64,
                ..Default::default()
            },
        )
        .problem;
        let bound = solve_problem(&problem, &[CoreGuided], usize::MAX)
            .map_or(f64::NEG_INFINITY, |result| result.get_bound());
        assert!(bound <= enumerate_optimum(&problem), "seed {seed}: bound {bound}");
    }
}

#[test]
fn strategies_agree_on_larger_problems() {
    for seed in 0..150 {
        let problem = generate_logical_problem(seed, 45);
        check_optimum(
            &problem,
            solve_problem(&problem, &[CoreGuided], usize::MAX).unwrap().objective,
            seed,
        );
    }
}

#[test]
fn long_searches_prove_the_known_optimum() {
    let (problem, optimum) = build_sequencing_problem(7);
    check_optimum(&problem, optimum, 0);
    check_optimum(&build_pigeonhole_problem(7), -7.0, 0);
}

#[test]
fn weighted_cliques_match_enumeration() {
    for seed in 0..300 {
        let problem = generate_selection_problem(seed, 4);
        check_optimum(&problem, enumerate_optimum(&problem), seed);
    }
}
