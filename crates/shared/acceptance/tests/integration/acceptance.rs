//! The test that accepts a solution.

use shunter_acceptance::accept_solution;
use shunter_generate::random::{RandomOptions, enumerate_feasible_points, generate_random_model};
use shunter_model::{Problem, ViolationKind};

fn parse_problem(text: &str) -> Problem {
    crate::parse_lp(text).model.problem
}

fn is_accepted(problem: &Problem, values: &[f64]) -> bool {
    accept_solution(problem, &mut values.to_vec()).is_ok()
}

#[test]
fn acceptance_agrees_with_the_oracle_on_every_binary_point() {
    let options = RandomOptions {
        max_integer_count: 7,
        max_continuous_count: 0,
        allows_general_integers: false,
        allows_infinite_bounds: false,
        ..RandomOptions::default()
    };
    for seed in 0..1000 {
        let problem = generate_random_model(seed, &options).problem;
        let (feasible_points, count) =
            (enumerate_feasible_points(&problem), problem.column_count());
        for bits in 0..1u32 << count {
            let point: Vec<f64> = (0..count).map(|column| f64::from(bits >> column & 1)).collect();
            let expected = feasible_points.contains(&point);
            assert_eq!(is_accepted(&problem, &point), expected, "seed {seed}, {point:?}");
        }
    }
}

#[test]
fn integer_columns_are_rounded_before_a_big_m_row_is_checked() {
    let problem = parse_problem("min y\nst\n x - 1e9 y <= 0\nbin\n y\nend");
    assert!(!is_accepted(&problem, &[1e-7, 50.0]));
    let mut values = [0.999_999_9, 50.0];
    assert_eq!((accept_solution(&problem, &mut values), values), (Ok(1.0), [1.0, 50.0]));
}

#[test]
fn integer_rows_are_exact_beyond_the_precision_of_f64() {
    let problem = parse_problem("min\nst\n 1e18 a + b - 1e18 c <= 0\ngen\n a b c\nend");
    assert!(is_accepted(&problem, &[3.0, 0.0, 3.0]));
    assert!(!is_accepted(&problem, &[3.0, 1.0, 3.0]));
    for (row, expected) in [
        ("a <= 2.9999999", false),
        ("0.1 a <= 0.3", true),
        ("0.1 a >= 0.30000000000000004", false),
        ("0.3333333333333333 a >= 1", false),
    ] {
        let problem = parse_problem(&format!("min\nst\n {row}\ngen\n a\nend"));
        assert_eq!(is_accepted(&problem, &[3.0]), expected, "{row}");
    }
}

#[test]
fn continuous_rows_and_bounds_allow_only_rounding_error() {
    let problem = parse_problem("min\nst\n x + y = 1\nend");
    assert!(is_accepted(&problem, &[1.0 / 3.0, 2.0 / 3.0]));
    assert!(!is_accepted(&problem, &[0.5, 0.5 + 2e-11]) && !is_accepted(&problem, &[-2e-11, 1.0]));
    let mut values = [-1e-12, 1.0];
    assert_eq!((accept_solution(&problem, &mut values), values), (Ok(0.0), [0.0, 1.0]));
}

#[test]
fn only_continuous_terms_add_to_the_rounding_error() {
    let text = "min\nst\n x + 1e9 y <= 1e9\nbin\n y\nend";
    assert!(!is_accepted(&parse_problem(text), &[1e-9, 1.0]));
    assert!(is_accepted(&parse_problem(&text.replace("bin\n y\n", "")), &[1e-9, 1.0]));
}

#[test]
fn values_that_are_not_numbers_are_rejected() {
    let problem = parse_problem("min 1e10 x\nst\n 1e10 y - 1e10 z <= 0\nbounds\n x free\nend");
    for value in [f64::NAN, f64::NEG_INFINITY, -1e300] {
        let violations = accept_solution(&problem, &mut [value, 0.0, 0.0]).unwrap_err();
        assert_eq!(violations[0].kind, ViolationKind::NotFinite);
    }
    assert!(!is_accepted(&problem, &[0.0, 2e300, 1e300]) && !is_accepted(&problem, &[0.0]));
}

#[test]
fn objective_survives_cancellation() {
    let problem = parse_problem("min 1e17 a + b - 1e17 c + 0.5\nend");
    assert_eq!(accept_solution(&problem, &mut [1.0; 3]), Ok(1.5));
}

#[test]
fn offered_objective_counts_only_within_the_rounding_error_of_continuous_terms() {
    for (is_integer, offered, expected) in
        [(false, 2.0001, 2.0001), (false, 1.999, 2.0), (false, f64::NAN, 2.0), (true, 2.0001, 2.0)]
    {
        let mut builder = shunter_model::ProblemBuilder::default();
        for cost in [1.0, -1.0] {
            builder.add_column(cost, 0.0, 1e12, is_integer);
        }
        let objective = shunter_acceptance::select_objective(
            &builder.build(),
            &[1e11 + 2.0, 1e11],
            2.0,
            offered,
        );
        assert_eq!(objective, expected, "offered={offered}");
    }
}
