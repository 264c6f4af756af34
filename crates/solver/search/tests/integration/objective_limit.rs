//! An objective limit at the optimum has a solution, and a lower one has none.

use shunter_model::ProblemBuilder;
use shunter_search::{SolveOptions, SolveStatus, solve};

/// The terms are near 1e13 and cancel, so the rounding of their values moves the objective by 1e-3.
#[test]
fn limit_at_the_exact_or_reported_optimum_has_a_solution() {
    for divisor in [3.0, 7.0, 11.0, 13.0] {
        for side in (1..30).map(|index| 1e7 + f64::from(index)) {
            let mut builder = ProblemBuilder::default();
            let (cost, infinity) = (1e6 * divisor, f64::INFINITY);
            let purchase = builder.add_column(cost, 0.0, infinity, false);
            let sale = builder.add_column(-cost, 0.0, infinity, false);
            let rest = builder.add_column(1.234567e-3, 0.0, infinity, false);
            builder.add_row(side, infinity, [(purchase, divisor), (rest, -0.7)]);
            builder.add_row(-infinity, side - 100.0, [(sale, divisor), (rest, 0.3)]);
            let problem = builder.build();
            let solve_with_limit = |objective_limit| {
                solve(&problem, &SolveOptions { objective_limit, ..SolveOptions::default() })
            };
            for limit in [1e8, solve_with_limit(None).objective.unwrap()] {
                let result = solve_with_limit(Some(limit));
                assert_eq!(result.status, SolveStatus::Optimal, "{divisor} {side} {limit}");
                assert!(result.objective.unwrap() <= limit + 1e-6);
            }
            assert_eq!(solve_with_limit(Some(1e8 - 0.05)).status, SolveStatus::Infeasible);
        }
    }
}
