use rand::{Rng, SeedableRng, seq::index::sample};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::ProblemBuilder;

use super::*;

const COLUMN_COUNT: usize = 12_000;

/// Returns a model, and a solution that is rounded down to 8 decimals.
fn build_rounded_plan(equation_share: f64) -> (ProblemBuilder, Vec<f64>) {
    let (rng, mut builder) = (&mut Xoshiro256PlusPlus::seed_from_u64(1), ProblemBuilder::default());
    let values = Vec::from_iter((0..COLUMN_COUNT).map(|_| {
        builder.add_column(rng.random_range(1..99).into(), 0.0, f64::INFINITY, false);
        rng.random_range(-0.3..1.0f64).max(0.0)
    }));
    for _ in 0..COLUMN_COUNT / 2 {
        let columns = sample(rng, COLUMN_COUNT, 5);
        let side = columns.iter().map(|column| values[column]).sum();
        let upper = if rng.random_bool(equation_share) { side } else { f64::INFINITY };
        builder.add_row(side, upper, columns.iter().map(|column| (column, 1.0)));
    }
    (builder, values.iter().map(|value| (value * 1e8).floor() / 1e8).collect())
}

/// Returns the gain of `start` from its violations, and its completion.
fn repair_start(problem: &Problem, start: Vec<f64>) -> (f64, Vec<f64>) {
    assert!(!is_objective_accurate(problem, &start));
    let given_objective = problem.compute_objective(&start);
    let (objective, values) = complete_solution(problem, start, &|| false).unwrap();
    assert!(is_objective_accurate(problem, &values));
    (objective - given_objective, values)
}

#[test]
fn rounded_start_moves_to_a_nearby_feasible_point() {
    for equation_share in [0.0, 0.5, 1.0] {
        let (builder, start) = build_rounded_plan(equation_share);
        let problem = builder.build();
        let (gain, values) = repair_start(&problem, start.clone());
        assert!(gain < 0.01 && has_only_rounding_error(&problem, &values));
        assert!(values.iter().zip(start).all(|(value, given)| (value - given).abs() < 1e-6));
    }
}

#[test]
fn gain_through_a_chain_of_rows_is_removed() {
    let (mut builder, mut start) = build_rounded_plan(0.5);
    let chain = [0.0, 0.0, 0.0, -1.0].map(|cost| builder.add_column(cost, 0.0, 10.0, false));
    builder.add_row(f64::NEG_INFINITY, 0.0, [(chain[0], 1.0)]);
    for pair in chain.windows(2) {
        builder.add_row(f64::NEG_INFINITY, 0.0, [(pair[0], -1000.0), (pair[1], 1.0)]);
    }
    start.extend([9e-10, 9e-7, 9e-4, 0.9]);
    let (gain, values) = repair_start(&builder.build(), start);
    assert!((gain - 0.9).abs() < 0.01 && values[chain[3]] == 0.0, "{gain}");
}

#[test]
fn gain_above_a_tenth_of_the_optimality_tolerance_is_removed() {
    let mut builder = ProblemBuilder::default();
    let amount = builder.add_column(1e6, 0.0, f64::INFINITY, false);
    let switch = builder.add_column(2e6, 0.0, 1.0, true);
    builder.add_row(1.0, f64::INFINITY, [(amount, 1.0), (switch, 1.0)]);
    let problem = builder.build();
    for violation in [2e-9, 9e-10, 2e-10, 1e-12] {
        assert_eq!(repair_start(&problem, vec![1.0 - violation, 0.0]).1, [1.0, 0.0]);
    }
    assert!(is_objective_accurate(&problem, &[1.0 - 1e-14, 0.0]));
}

#[test]
fn accepted_point_without_an_exact_completion_is_refused() {
    let mut builder = ProblemBuilder::default();
    let [flow, share] = [1e-5, 0.0].map(|lower| builder.add_column(0.0, lower, 1.0, false));
    let switch = builder.add_column(50.0, 0.0, 1.0, true);
    builder.add_row(f64::NEG_INFINITY, 0.0, [(flow, 1.0), (share, -1e7)]);
    builder.add_row(f64::NEG_INFINITY, 0.0, [(share, 1.0), (switch, -1.0)]);
    let (problem, values) = (builder.build(), vec![1e-5, 1e-12, 0.0]);
    assert!(find_violations(&problem, &values).is_empty());
    assert!(!is_objective_accurate(&problem, &values));
    assert_eq!(complete_solution(&problem, values.clone(), &|| false), None);
    assert!(matches!(optimize_completion(&problem, values, &|| false), AccurateResult::Infeasible));
}

#[test]
fn large_component_gains_nothing_from_the_rounding_of_epoch_times() {
    let mut builder = ProblemBuilder::default();
    let time = builder.add_column(0.0, 1_700_000_011.5, 1.8e9, false);
    let delay = builder.add_column(42.0, 0.0, f64::INFINITY, false);
    builder.add_row(f64::NEG_INFINITY, 1_700_000_011.0, [(time, 1.0), (delay, -1.0)]);
    for _ in 0..OPTIMIZED_NONZERO_COUNT {
        builder.add_row(0.0, 9.0, [(delay, 1.0)]);
    }
    let (_, values) = repair_start(&builder.build(), vec![1_700_000_011.5, 0.5 - 5e-7]);
    assert_eq!(values[delay], 0.5);
}

/// The balance rows of this Markov chain are dependent only up to 1e-17.
#[test]
fn component_that_is_infeasible_by_less_than_an_ulp_is_refused() {
    let text = "min\n a + b + c + d + e\nst\n\
        -0.28888888888888886 a + b - 0.2459016393442623 c - 0.47368421052631576 e = 0\n\
        a - 0.3611111111111111 b - 0.29545454545454547 d = 0\n\
        -0.08888888888888889 a - 0.25 b + 0.6229508196721312 c - 0.5227272727272727 d \
        - 0.3684210526315789 e = 0\n\
        d - 0.15789473684210525 e = 0\n\
        -0.6222222222222222 a - 0.3888888888888889 b - 0.3770491803278688 c \
        - 0.18181818181818182 d + e = 0\n\
        a + b + c + d + e = 1\nend\n";
    let problem = shunter_model::parse_model(text.as_bytes(), "model", None).unwrap().model.problem;
    let result = optimize_completion(&problem, vec![0.2; 5], &|| false);
    assert!(matches!(result, AccurateResult::Infeasible));
}
