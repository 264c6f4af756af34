//! Any duals leave the optimum unchanged, and those of the relaxation prove what clauses cannot count.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_generate::random::{RandomOptions, generate_random_model};
use shunter_model::Problem;
use shunter_relax::{Limits, Simplex};
use shunter_sat::{RowPrices, StrategyKind::*};

use crate::{
    context::{create_portfolio, run_portfolio},
    enumeration::check_against_enumeration,
    problems::{build_cancellation_problem, generate_logical_problem, generate_selection_problem},
};

fn solve_duals(problem: &Problem) -> Vec<f64> {
    let mut simplex = Simplex::new(problem);
    simplex.solve(&Limits::default());
    simplex.get_row_duals().to_vec()
}

#[test]
fn priced_problems_match_enumeration() {
    for seed in 0..600 {
        let options = RandomOptions { max_continuous_count: 0, ..Default::default() };
        let problem = match seed % 3 {
            0 => generate_logical_problem(seed, 10),
            1 => generate_selection_problem(seed, 4),
            _ => generate_random_model(seed, &options).problem,
        };
        let (mut duals, mut random) =
            (solve_duals(&problem), Xoshiro256PlusPlus::seed_from_u64(seed));
        if seed % 2 == 0 {
            duals.iter_mut().for_each(|dual| *dual += random.random_range(-2.0..2.0));
        }
        // The last rows also serve as cuts.
        let prices = RowPrices::new(&problem, &duals, problem.row_count() / 2);
        check_against_enumeration(&problem, Some(prices), seed);
    }
}

#[test]
fn duals_prove_a_pigeonhole_bound_that_no_resolution_reaches() {
    let (problem, optimum) = build_cancellation_problem(40);
    let prices = RowPrices::new(&problem, &solve_duals(&problem), problem.row_count());
    let portfolio = create_portfolio(&problem, Some(prices), usize::MAX).unwrap();
    let result = run_portfolio(&problem, &portfolio, &[CoreGuided]);
    assert_eq!((result.objective, result.get_bound()), (optimum, optimum));
}
