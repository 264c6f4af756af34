//! Models on which the search once failed.

use std::path::Path;

use shunter_model::{Problem, ProblemBuilder, read_model};
use shunter_search::{Settings, SolveOptions, SolveStatus, solve};

use crate::exact_data::build_canonical_problem;

const INFINITY: f64 = f64::INFINITY;

fn read_problem(file_name: &str) -> Problem {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data").join(file_name);
    build_canonical_problem(&read_model(&path, None).unwrap().problem)
}

/// Solves with and without the special engines. `expected` is the objective of the minimization.
fn assert_optimum(problem: &Problem, expected: f64, tolerance: f64) {
    for uses_special_engines in [true, false] {
        let settings = Settings { uses_special_engines, ..Settings::default() };
        let result = solve(problem, &SolveOptions { settings, ..SolveOptions::default() });
        assert_eq!(result.status, SolveStatus::Optimal, "{result:?}");
        let objective = result.objective.unwrap();
        assert!(
            (objective - expected).abs() < tolerance && result.bound <= objective,
            "{result:?}"
        );
    }
}

/// With all integer columns fixed, the node LP uses its primal tolerance to stay 4e-4 below the
/// optimum, and the verifier rejects its solution.
#[test]
fn leaf_with_an_inexact_lp_is_solved_from_scratch() {
    assert_optimum(&read_problem("inexact_leaf.mps"), 139_569.276_14, 2e-4);
}

#[test]
fn bound_does_not_pass_the_objective_of_an_ill_conditioned_leaf() {
    assert_optimum(&read_problem("ill_conditioned_leaf.lp"), -138.936_37, 1e-4);
}

/// The best blend has 4 ingredients for 5 tight rows, which hold only within 2.6e-7.
#[test]
fn tree_keeps_an_optimum_that_needs_the_allowances() {
    let problem = read_problem("rounded_blend.lp");
    for (thread_count, uses_special_engines) in [(1, true), (1, false), (2, true), (2, false)] {
        for heuristic_share in [0.0, 0.06] {
            let settings =
                Settings { uses_special_engines, heuristic_share, ..Settings::default() };
            let options = SolveOptions { thread_count, settings, ..SolveOptions::default() };
            let objective = solve(&problem, &options).objective.unwrap();
            assert!((objective - 46_574.431_9).abs() < 1e-3, "{objective} with {options:?}");
        }
    }
}

#[test]
fn bounds_of_1e18_leave_no_unsolvable_leaf() {
    assert_optimum(&read_problem("huge_bounds.mps"), -800.783_038, 1e-5);
}

#[test]
fn ray_that_violates_a_row_by_1e_minus_9_is_not_unbounded() {
    assert_optimum(&read_problem("nearly_unbounded.lp"), -2.0 / 9.313_226e-10, 100.0);
}

/// The ratio test ignores the difference of two nearly parallel rows, which gives a false Farkas ray.
#[test]
fn nearly_parallel_rows_are_not_infeasible() {
    let mut builder = ProblemBuilder::default();
    builder.add_column(0.0, -INFINITY, INFINITY, false);
    builder.add_column(-12.35, 0.0, 10.0, false);
    builder.add_column(22.1, -INFINITY, INFINITY, false);
    builder.add_row(-INFINITY, -275245.28, [(1, -91748.76), (2, 6828.613)]);
    builder.add_row(-INFINITY, 382.69, [(0, -4525275.22), (1, 127.23), (2, 76.698)]);
    builder.add_row(381.69, INFINITY, [(0, -4525275.21954747), (1, 127.23), (2, 76.698)]);
    builder.add_row(2651.83, INFINITY, [(0, -31676926.54), (1, 890.61), (2, 536.886)]);
    builder.add_row(1700338.36, INFINITY, [(0, 800.03), (1, 566786.12)]);
    assert_optimum(&builder.build(), -2_881_415_668.767, 10.0);
}

/// No point is exactly feasible, but `(1/3, 1/3, 1/3)` is within the allowances.
#[test]
fn rounded_sides_that_contradict_each_other_are_feasible() {
    let mut builder = ProblemBuilder::default();
    for column in 0..3 {
        builder.add_column(1.0 + f64::from(column), 0.0, 1.0, false);
    }
    for column in 0..3 {
        builder.add_row(1.333_333_6, INFINITY, [(column, 3.0), ((column + 1) % 3, 1.0)]);
    }
    builder.add_row(-INFINITY, 1.0, (0..3).map(|column| (column, 1.0)));
    assert_optimum(&build_canonical_problem(&builder.build()), 2.0, 1e-5);
}

#[test]
fn contradicting_residues_of_free_integers_are_infeasible() {
    let result = solve(&read_problem("free_integers.lp"), &SolveOptions::default());
    assert_eq!(result.status, SolveStatus::Infeasible);
}

#[test]
fn integer_bounds_of_2e9_are_not_enumerated() {
    assert_optimum(&read_problem("large_integer_bounds.lp"), 0.0, 1e-9);
}

/// The second thread closes the root while the first solves a leaf in rational arithmetic.
#[test]
fn interrupted_leaf_is_not_unsolvable() {
    let problem = read_problem("interrupted_exact_leaf.lp");
    for seed in 0..200 {
        let result =
            solve(&problem, &SolveOptions { thread_count: 2, seed, ..SolveOptions::default() });
        assert_eq!(result.status, SolveStatus::Optimal, "seed {seed}");
        assert!((result.objective.unwrap() + 20_902.06).abs() < 1e-3, "{result:?}");
    }
}
