//! Compares each strategy, and all of them together, with known optima.

use shunter_generate::random::{
    Answer, RandomOptions, generate_random_model, solve_by_enumeration,
};
use shunter_model::Problem;
use shunter_sat::{
    RowPrices,
    StrategyKind::{self, *},
};

use crate::{
    context::{create_portfolio, run_portfolio, solve_problem},
    problems::*,
};

const PORTFOLIOS: [&[StrategyKind]; 4] = [
    &[CoreGuided],
    &[Descent],
    &[Neighbourhood, Descent],
    &[Ejection, Descent, CoreGuided, CoreGuided],
];

/// Each clause is also checked against `witness`.
pub fn check_optimum(
    problem: &Problem,
    prices: Option<RowPrices>,
    (expected, witness): (f64, Option<Vec<f64>>),
    seed: u64,
) {
    for kinds in PORTFOLIOS {
        let Some(mut portfolio) = create_portfolio(problem, prices.clone(), usize::MAX) else {
            return assert_eq!(expected, f64::INFINITY, "seed {seed} has no formula");
        };
        if let Some(witness) = &witness {
            portfolio = portfolio.with_witness(witness);
        }
        let result = run_portfolio(problem, &portfolio, kinds);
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

pub fn enumerate_optimum(problem: &Problem) -> (f64, Option<Vec<f64>>) {
    match solve_by_enumeration(problem) {
        Answer::Infeasible => (f64::INFINITY, None),
        Answer::Unbounded => (f64::NEG_INFINITY, None),
        Answer::Optimal(optimum) => (optimum.objective, Some(optimum.values)),
    }
}

pub fn check_against_enumeration(problem: &Problem, prices: Option<RowPrices>, seed: u64) {
    check_optimum(problem, prices, enumerate_optimum(problem), seed);
}

#[test]
fn nearly_logical_problems_match_enumeration() {
    for seed in 0..400 {
        let problem = generate_logical_problem(seed, 10);
        check_against_enumeration(&problem, None, seed);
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
        check_against_enumeration(&problem, None, seed);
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
        assert!(bound <= enumerate_optimum(&problem).0, "seed {seed}: bound {bound}");
    }
}

#[test]
fn strategies_agree_on_larger_problems() {
    for seed in 0..150 {
        let problem = generate_logical_problem(seed, 45);
        check_optimum(
            &problem,
            None,
            (solve_problem(&problem, &[CoreGuided], usize::MAX).unwrap().objective, None),
            seed,
        );
    }
}

#[test]
fn long_searches_prove_the_known_optimum() {
    let (problem, optimum) = build_sequencing_problem(7);
    check_optimum(&problem, None, (optimum, None), 0);
    check_optimum(&build_pigeonhole_problem(7), None, (-7.0, None), 0);
}

#[test]
fn weighted_cliques_match_enumeration() {
    for seed in 0..300 {
        let problem = generate_selection_problem(seed, 4);
        check_against_enumeration(&problem, None, seed);
    }
}

#[test]
fn clause_that_excludes_the_witness_panics() {
    // It gives two trains to the first driver.
    let problem = build_pigeonhole_problem(4);
    let witness = Vec::from_iter(
        (0..problem.column_count()).map(|column| f64::from(column % 4 == column / 4 % 4)),
    );
    let portfolio = create_portfolio(&problem, None, usize::MAX).unwrap().with_witness(&witness);
    let search = std::panic::AssertUnwindSafe(|| {
        run_portfolio(&problem, &portfolio, &[CoreGuided]).objective
    });
    let message = std::panic::catch_unwind(search).unwrap_err().downcast::<String>().unwrap();
    assert!(message.contains("excludes the witness"), "{message}");
}
