//! Models with tight rows on decimal, rounded or large data, which need every rounding error.

use std::path::Path;

use shunter_model::{AllowanceOptions, ProblemBuilder, read_model};
use shunter_search::{SolveOptions, SolveStatus, solve};

use crate::exact_data::{build_canonical_problem, widen_problem};

#[test]
fn optimum_is_that_of_the_decimal_data() {
    for (name, expected) in [
        ("decimal_false_infeasible", 8398.0),
        ("decimal_wrong_optimum", -1472.8),
        ("mixed_magnitude_false_infeasible", 73.0),
        ("mixed_magnitude_wrong_optimum", -790.0),
        ("rounded_fraction", 114.0),
        ("substitution", 0.0),
    ] {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/data/{name}.lp"));
        let model = read_model(&path, None).unwrap();
        let result = solve(&build_canonical_problem(&model.problem), &SolveOptions::default());
        assert_eq!(result.status, SolveStatus::Optimal, "{name}");
        let objective = model.sense.convert_objective(result.objective.unwrap());
        assert!((objective - expected).abs() <= 1e-6, "{name}: {objective}, expected {expected}");
    }
}

#[test]
fn tolerance_does_not_undo_a_strict_inequality() {
    let mut builder = ProblemBuilder::default();
    let [first, second] = [(); 2].map(|()| builder.add_column(0.0, 0.0, 1.0, false));
    let [is_near, is_far] = [-2.0, -3.0].map(|cost| builder.add_column(cost, 0.0, 1.0, true));
    builder.add_row(f64::NEG_INFINITY, 1.15, [(first, 1.0), (second, -1.0), (is_near, 1.0)]);
    builder.add_row(-1.849999, f64::INFINITY, [(first, 1.0), (second, -1.0), (is_far, -2.0)]);
    let options =
        SolveOptions { start_solution: Some(vec![Some(0.0); 4]), ..SolveOptions::default() };
    let result = solve(&build_canonical_problem(&builder.build()), &options);
    assert_eq!((result.status, result.objective), (SolveStatus::Optimal, Some(-3.0)));
}

/// Each link passes on an eighth of its input, so the conflict of 1e-6 needs a violation of only 2e-9.
#[test]
fn small_violation_does_not_undo_a_strict_inequality_through_further_rows() {
    let mut builder = ProblemBuilder::default();
    let chain = [(); 4].map(|()| builder.add_column(0.0, -9.0, 9.0, false));
    let [is_near, is_far] = [-2.0, -3.0].map(|cost| builder.add_column(cost, 0.0, 1.0, true));
    for link in chain.windows(2) {
        builder.add_row(f64::NEG_INFINITY, 0.0, [(link[0], 1.0), (link[1], -8.0)]);
    }
    builder.add_row(-0.999999, f64::INFINITY, [(chain[0], 1.0), (is_far, -1.0)]);
    builder.add_row(f64::NEG_INFINITY, 1.0, [(chain[3], 1.0), (is_near, 1.0)]);
    let options =
        SolveOptions { start_solution: Some(vec![Some(0.0); 6]), ..SolveOptions::default() };
    let result = solve(&build_canonical_problem(&builder.build()), &options);
    assert_eq!((result.status, result.objective), (SolveStatus::Optimal, Some(-3.0)));
}

#[test]
fn limit_includes_an_optimum_in_which_large_decimal_terms_cancel() {
    for (cost, offset) in [(774_875.03, -7_748_750_300.0), (135_853.08, -1_358_530_800.0)] {
        let mut builder = ProblemBuilder::default();
        builder.objective_offset = offset;
        builder.add_column(cost, 1e4, 1e4, true);
        let columns = [0.03, 0.04, 0.05].map(|cost| builder.add_column(cost, 0.0, 9.0, true));
        builder.add_row(17.0, 18.0, columns.into_iter().zip([4.0, 6.0, 7.0]));
        let problem = builder.build();
        let reported = solve(&problem, &SolveOptions::default()).objective;
        for objective_limit in [Some(0.12), reported] {
            let result =
                solve(&problem, &SolveOptions { objective_limit, ..SolveOptions::default() });
            assert_eq!((result.status, result.objective), (SolveStatus::Optimal, reported));
        }
    }
}

#[test]
fn side_of_17_digits_stands_for_the_shortest_number_with_the_same_float() {
    let mut builder = ProblemBuilder::default();
    let columns = [(); 2].map(|()| builder.add_column(0.0, 1e6, 1e6 + 6.0, true));
    builder.add_row(5_562_915.719_1, 5_562_915.719_1, columns.into_iter().zip([3.46754, 2.09535]));
    let side = "-448568260140.06896".parse().unwrap();
    let entries = columns.into_iter().zip([529_197.911_32, -977_764.906_39]);
    builder.add_row(f64::NEG_INFINITY, side, entries);
    assert_eq!(
        solve(&build_canonical_problem(&builder.build()), &SolveOptions::default()).status,
        SolveStatus::Infeasible
    );
}

#[test]
fn nothing_leaks_through_a_big_m_row_with_a_large_side() {
    let mut builder = ProblemBuilder::default();
    let flow = builder.add_column(-1.0, 0.0, f64::INFINITY, false);
    let is_closed = builder.add_column(0.0, 1.0, 1.0, true);
    builder.add_row(f64::NEG_INFINITY, 1e12, [(flow, 0.5), (is_closed, 1e12)]);
    assert_eq!(
        solve(&build_canonical_problem(&builder.build()), &SolveOptions::default()).objective,
        Some(0.0)
    );
}

#[test]
fn ray_from_a_point_that_violates_short_decimals_is_infeasible() {
    let mut builder = ProblemBuilder::default();
    let amount = builder.add_column(17.0, 0.0, 1.0, false);
    builder.add_column(42.0, f64::NEG_INFINITY, f64::INFINITY, false);
    builder.add_row(-0.00012, -0.00012, [(amount, 400.0)]);
    assert_eq!(
        solve(&build_canonical_problem(&builder.build()), &SolveOptions::default()).status,
        SolveStatus::Infeasible
    );
}

#[test]
fn integer_coefficient_amplifies_no_violation_in_a_large_model() {
    let mut builder = ProblemBuilder::default();
    let [amount, share] = [200.0, 1.0].map(|upper| builder.add_column(-1.0, 0.0, upper, false));
    let [first, second] = [(); 2].map(|()| builder.add_column(0.0, -9.0, 9.0, false));
    builder.add_row(203.0, 203.0, [(amount, 7.0)]);
    builder.add_row(
        f64::NEG_INFINITY,
        29e6 - 1.0,
        [(amount, 1e6), (share, -1.0), (first, 1.0), (second, 1.0)],
    );
    builder.add_row(f64::NEG_INFINITY, 0.9900003, [(share, 1.0), (first, -2.0)]);
    builder.add_row(f64::NEG_INFINITY, 0.9900003, [(share, 1.0), (second, -2.0)]);
    (0..5000).for_each(|_| _ = builder.add_row(-99.0, 99.0, [(first, 1.0)]));
    let problem = build_canonical_problem(&builder.build());
    assert_eq!(solve(&problem, &SolveOptions::default()).status, SolveStatus::Infeasible);
}

/// A violation of 2.5e-7 at the start of the chain would make up a shortage of 1.
#[test]
fn unrelated_padding_does_not_change_the_status_of_integer_data() {
    for padding_row_count in [0, 5200] {
        let mut builder = ProblemBuilder::default();
        let [first, second, unrelated] = [(); 3].map(|()| builder.add_column(1.0, 0.0, 9.0, true));
        let [pallets, boxes, items] =
            [1.0, 9e3, 9e6].map(|upper| builder.add_column(0.0, 0.0, upper, false));
        builder.add_row(0.0, 0.0, [(boxes, 1.0), (pallets, -2000.0)]);
        builder.add_row(0.0, 0.0, [(items, 1.0), (boxes, -2000.0)]);
        builder.add_row(3_999_996.0, f64::INFINITY, [(items, 1.0), (first, -1.0), (second, -1.0)]);
        builder.add_row(9.0, f64::INFINITY, [(first, 3.0), (second, 1.0)]);
        builder.add_row(9.0, f64::INFINITY, [(first, 1.0), (second, 3.0)]);
        (0..padding_row_count).for_each(|_| _ = builder.add_row(-99.0, 99.0, [(unrelated, 1.0)]));
        let result = solve(&build_canonical_problem(&builder.build()), &SolveOptions::default());
        assert_eq!(result.status, SolveStatus::Infeasible, "{padding_row_count} padding rows");
    }
}

/// The bound omits the tolerance of this row, which is valid only because no solution keeps it.
#[test]
fn start_gains_nothing_from_a_badly_scaled_row() {
    let mut builder = ProblemBuilder::default();
    let amount = builder.add_column(1.0, 0.0, 9.0, false);
    builder.add_row(1e-4, f64::INFINITY, [(amount, 1e-4)]);
    let options =
        SolveOptions { start_solution: Some(vec![Some(0.991)]), ..SolveOptions::default() };
    let result = solve(&build_canonical_problem(&builder.build()), &options);
    assert!(result.objective == Some(1.0) && result.bound <= 1.0, "{result:?}");
}

#[test]
fn integer_row_is_exact_with_a_side_above_1e15() {
    for side in [1_500_000_000_000_001i64, 3_000_000_000_000_001, 3_999_999_999_999_999] {
        for (coefficient, sign) in [(1, 1.0), (2, 1.0), (7, -1.0)] {
            let mut builder = ProblemBuilder::default();
            let count = builder.add_column(-sign, f64::NEG_INFINITY, f64::INFINITY, true);
            builder.add_row(f64::NEG_INFINITY, side as f64, [(count, sign * coefficient as f64)]);
            let result =
                solve(&build_canonical_problem(&builder.build()), &SolveOptions::default());
            let expected = (SolveStatus::Optimal, Some(-(side / coefficient) as f64));
            assert_eq!((result.status, result.objective), expected, "{coefficient} x <= {side}");
        }
    }
}

#[test]
fn unit_row_is_exact_with_a_side_above_4e15() {
    let base = 5_000_000_000_000_037.0;
    let mut builder = ProblemBuilder::default();
    let count = builder.add_column(-1.0, base, base + 9.0, true);
    builder.add_row(f64::NEG_INFINITY, base + 2.0, [(count, 1.0)]);
    let result = solve(&build_canonical_problem(&builder.build()), &SolveOptions::default());
    assert_eq!((result.status, result.objective), (SolveStatus::Optimal, Some(-base - 2.0)));
}

/// A violation of 4e-7 at the start of the chain would make up the shortage that `order` causes.
#[test]
fn padding_of_a_component_does_not_change_its_optimum() {
    for padding_row_count in [0, 5200] {
        let mut builder = ProblemBuilder::default();
        let order = builder.add_column(-35.0, 0.0, 1.0, true);
        let [pallets, boxes, items] =
            [1.0, 99.0, 9999.0].map(|upper| builder.add_column(0.0, 0.0, upper, false));
        builder.add_row(0.0, 0.0, [(boxes, 1.0), (pallets, -50.0)]);
        builder.add_row(0.0, 0.0, [(items, 1.0), (boxes, -60.0)]);
        builder.add_row(0.0, f64::INFINITY, [(items, 1.0), (order, -3000.001)]);
        (0..padding_row_count).for_each(|_| _ = builder.add_row(-99.0, 99.0, [(pallets, 1.0)]));
        let result = solve(&build_canonical_problem(&builder.build()), &SolveOptions::default());
        assert_eq!(result.objective, Some(0.0), "{padding_row_count} padding rows");
    }
}

#[test]
fn fixed_values_that_differ_by_a_margin_are_infeasible() {
    for lower in [0.0, 1.500001] {
        let mut builder = ProblemBuilder::default();
        let [least, mean] = [lower, 0.0].map(|lower| builder.add_column(-1.0, lower, 9.0, false));
        let days = builder.add_column(0.0, 0.0, 3.0, true);
        builder.add_row(0.0, 0.0, [(mean, 2.0), (days, -1.0)]);
        builder.add_row(f64::NEG_INFINITY, 0.0, [(least, 1.0), (mean, -1.0)]);
        let options = AllowanceOptions {
            fixings: vec![(least, 1.500001), (mean, 1.5)],
            ..Default::default()
        };
        let result = solve(&widen_problem(&builder.build(), &options), &SolveOptions::default());
        assert_eq!(result.status, SolveStatus::Infeasible, "lower={lower}");
    }
}
