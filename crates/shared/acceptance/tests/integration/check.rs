//! The test of a user's solution file, and the integer points of the canonical model.

use shunter_acceptance::{CheckReport, accept_solution, check_solution};
use shunter_model::{Logic, ProblemBuilder, apply_allowances};

fn check_point(text: &str, values: &[f64], feasibility_tolerance: Option<f64>) -> CheckReport {
    let parsed = crate::parse_lp(text);
    check_solution(&parsed.model, &parsed.logic, values, feasibility_tolerance)
}

/// Returns whether `check` accepts `values`, and whether they satisfy the canonical model.
fn get_verdicts(text: &str, values: &[f64], feasibility_tolerance: Option<f64>) -> (bool, bool) {
    let report = check_point(text, values, feasibility_tolerance);
    (report.violations.is_empty(), report.canonical_violations.is_empty())
}

#[test]
fn check_accepts_small_violations_and_reports_them() {
    let text = "min\nst\n x + y = 1\nend";
    for (values, expected) in [
        ([0.0, 1.0], (true, true)),
        ([0.5, 0.500_001], (true, false)),
        ([-9e-7, 1.0], (true, false)),
        ([0.5, 0.500_001_1], (false, false)),
        ([-2e-6, 1.000_002], (false, false)),
    ] {
        assert_eq!(get_verdicts(text, &values, None), expected, "{values:?}");
    }
}

#[test]
fn row_with_integer_activities_has_no_tolerance() {
    assert_eq!(
        get_verdicts("min\nst\n a <= 2.9999999\ngen\n a\nend", &[3.0], None),
        (false, false)
    );
}

#[test]
fn feasibility_tolerance_selects_the_canonical_model() {
    let text = "min\nst\n 0.333333 x >= 1\nend";
    assert_eq!(get_verdicts(text, &[3.000002], None), (true, true));
    assert_eq!(get_verdicts(text, &[3.000002], Some(0.0)), (true, false));
    assert_eq!(get_verdicts(text, &[2.9999], None), (false, false));
    assert_eq!(get_verdicts(text, &[2.9999], Some(1e-4)), (true, true));
}

#[test]
fn logical_constraints_have_both_verdicts() {
    for text in [
        "min x + y\nst\n c: y = 1 -> x <= 0\nbin\n y\nend",
        "min x + y\nst\nsos\n s: S1:: x:1 y:2\nend",
        "min x + y\nst\nbounds\n 2 <= x <= 5\nsemi\n x\nend",
    ] {
        for (value, expected) in [(0.0, (true, true)), (5e-7, (true, false)), (0.1, (false, false))]
        {
            assert_eq!(get_verdicts(text, &[value, 1.0], None), expected, "{text}: {value}");
        }
    }
}

#[test]
fn check_names_the_violations() {
    let text = "max x + y\nst\n cover: x + y >= 9\nbounds\n y <= 2\ngen\n x\nend";
    let violations = check_point(text, &[1.25, 3.0], None).violations;
    assert_eq!(
        Vec::from_iter(violations.iter().map(|violation| &violation.description)),
        [
            "column x: value 1.25 is not an integer",
            "column y: value 3 is above its upper bound 2",
            "row cover: activity 4 is below its lower bound 9"
        ]
    );
    assert_eq!(check_point(text, &[8.0, 2.0], None).get_feasible_objective(), Some(10.0));
}

/// Returns the largest integer `sign * x` with `sign * x <= bound` and `sign * coefficient * x <= side`
/// in the canonical model.
fn find_largest_value(bound: f64, coefficient: f64, side: f64, sign: f64) -> Option<i32> {
    let (mut builder, infinity) = (ProblemBuilder::default(), f64::INFINITY);
    let orient = |upper: f64| if sign > 0.0 { (-infinity, upper) } else { (-upper, infinity) };
    let column = builder.add_column(0.0, orient(bound).0, orient(bound).1, true);
    builder.add_row(orient(side).0, orient(side).1, [(column, coefficient)]);
    let (problem, _) = apply_allowances(&builder.build(), &Logic::default(), &Default::default());
    let [largest, unrounded] = [problem.round_integer_rows(), problem].map(|problem| {
        (-40..=70).rfind(|&value| accept_solution(&problem, &mut [sign * f64::from(value)]).is_ok())
    });
    assert_eq!(largest, unrounded);
    largest
}

#[test]
fn bound_has_the_same_allowance_at_every_integer() {
    for value in -33..=33 {
        for distance in [1, 4, 5, 9, 10, 11] {
            let bound = (f64::from(value) * 1e7 - f64::from(distance)) / 1e7;
            let expected = if distance < 5 { value } else { value - 1 };
            for sign in [1.0, -1.0] {
                assert_eq!(find_largest_value(bound, 1.0, 99.0, sign), Some(expected), "{bound}");
            }
        }
    }
}

#[test]
fn side_admits_noise_with_integer_coefficients_and_its_allowance_otherwise() {
    for (coefficient, side, expected) in [
        (1.0, 2.3 - 0.3, 2),
        (1.0, -(1.1 * 30.0f64).next_up(), -33),
        (1.0, 2.9999999, 2),
        (0.5, 2.66666667, 5),
        (2.5, 12.4999999, 5),
        (2.5, 12.499999, 4),
        (19.99, 59.969999, 2),
        (0.1 + 0.2, 0.899999, 2),
        (0.150001, 0.15, 0),
        (0.333333, 0.999998, 3),
    ] {
        for sign in [1.0, -1.0] {
            let largest = find_largest_value(60.0, coefficient, side, sign);
            assert_eq!(largest, Some(expected), "{coefficient} x <= {side}");
        }
    }
}
