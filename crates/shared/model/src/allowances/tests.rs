use super::*;
use crate::{Condition, Indicator, ProblemBuilder, Semicontinuous};

const INFINITY: f64 = f64::INFINITY;

fn widen_problem(problem: &Problem, options: &AllowanceOptions) -> Problem {
    apply_allowances(problem, &Logic::default(), options).0
}

fn get_sides(problem: &Problem, row: usize) -> (f64, f64) {
    (problem.row_lower[row], problem.row_upper[row])
}

/// Returns a problem with the row `lower <= coefficient * x <= upper`.
fn build_row(coefficient: f64, is_integer: bool, (lower, upper): (f64, f64)) -> ProblemBuilder {
    let mut builder = ProblemBuilder::default();
    let column = builder.add_column(0.0, 0.0, 100.0, is_integer);
    builder.add_row(lower, upper, [(column, coefficient)]);
    builder
}

#[test]
fn sides_follow_the_table() {
    for (coefficient, is_integer, sides, expected) in [
        (0.12345, false, (-1.5, 23.99999), (-1.5, 23.99999)),
        (1.0, false, (0.150001, 2.0), (0.150000501, 2.0)),
        (0.333333, false, (-INFINITY, 1.0), (-INFINITY, 1.000000499)),
        (0.333333, false, (1.0, 1.0), (0.999999001, 1.000000999)),
        (1.0, false, (0.333333, 0.333333), (0.333332501, 0.333333499)),
        (1.0 / 3.0, false, (1.0, 1.0), (0.99999999, 1.00000001)),
        (1.0 / 3.0, true, (1.0, 2.0), (0.999999501, 2.000000499)),
        (0.333333, true, (1.0, 2.000001), (0.999999, 2.000001499)),
        (1.0, true, (6.000000001, 6.9999999), (6.0, 6.9999999)),
        (1.0, true, (0.0, 2.3 - 0.3), (0.0, 2.0)),
    ] {
        let problem = build_row(coefficient, is_integer, sides).build();
        let canonical = widen_problem(&problem, &AllowanceOptions::default());
        assert_eq!(get_sides(&canonical, 0), expected, "{coefficient} x in {sides:?}");
    }
}

#[test]
fn feasibility_tolerance_replaces_the_table() {
    let problem = build_row(0.333333, false, (1.0, 1.0)).build();
    for (tolerance, expected) in [(0.0, (1.0, 1.0)), (1e-4, (0.9999, 1.0001))] {
        let options = AllowanceOptions { feasibility_tolerance: Some(tolerance), fixings: vec![] };
        assert_eq!(get_sides(&widen_problem(&problem, &options), 0), expected);
    }
}

#[test]
fn share_allowance_needs_a_connection_through_continuous_columns() {
    for (is_link_integer, expected) in [(false, (0.99999999, 1.00000001)), (true, (1.0, 1.0))] {
        let mut builder = build_row(1.0, false, (1.0, 1.0));
        let link = builder.add_column(0.0, 0.0, INFINITY, is_link_integer);
        builder.add_row(-INFINITY, 0.0, [(0, 5e5), (link, -1.0)]);
        builder.add_row(-INFINITY, 168_189.682_5, [(link, 1.0)]);
        let canonical = widen_problem(&builder.build(), &AllowanceOptions::default());
        assert_eq!(get_sides(&canonical, 0), expected);
    }
}

#[test]
fn fixed_value_moves_only_if_it_violates_a_row_by_itself() {
    for (value, expected) in
        [(0.3333333, (0.3333333, 0.3333333)), (0.333333, (0.333332501, 0.333333499))]
    {
        let problem = build_row(3.0, false, (1.0, INFINITY)).build();
        let options = AllowanceOptions { feasibility_tolerance: None, fixings: vec![(0, value)] };
        let canonical = widen_problem(&problem, &options);
        assert_eq!((canonical.column_lower[0], canonical.column_upper[0]), expected);
        let summary = AllowanceSummary::compare_problems(&problem, &canonical);
        assert_eq!((summary.row_count, summary.column_count), (1, 0));
        assert!((4.99e-7..5e-7).contains(&summary.maximum), "{summary}");
    }
}

#[test]
fn logical_constraints_get_the_allowances_of_rows_and_bounds() {
    let mut builder = build_row(1.0, false, (-INFINITY, INFINITY));
    let condition = Condition { column: builder.add_column(0.0, 0.0, 1.0, true), value: true };
    let logic = Logic {
        auxiliary_columns: Vec::new(),
        indicators: vec![Indicator { condition, row: 0, lower: 0.150001, upper: INFINITY }],
        semicontinuous: vec![Semicontinuous { column: 0, lower: 0.333333, upper: 100.0 }],
        sets: vec![],
    };
    let problem = builder.build();
    let (canonical, logic) = apply_allowances(&problem, &logic, &AllowanceOptions::default());
    assert_eq!(canonical, problem);
    assert_eq!(
        (logic.indicators[0].lower, logic.semicontinuous[0].lower),
        (0.150000501, 0.333332501)
    );
}

#[test]
fn integer_rows_are_rounded_to_attainable_sides() {
    for (coefficient, sides, expected) in [
        (2.5, (2.500001, 12.4999999), (5.0, 12.5)),
        (0.333333, (-1.0, 0.999998), (-0.999999, 0.999999)),
        (1.0, (0.5, 2.9999999), (0.5, 2.0)),
        // No `f64` stands for 90 * 0.3333333333333333.
        (1.0 / 3.0, (0.0, 30.0), (0.0, 30.000000499)),
    ] {
        let problem = build_row(coefficient, true, sides).build();
        let canonical = widen_problem(&problem, &AllowanceOptions::default()).round_integer_rows();
        assert_eq!(get_sides(&canonical, 0), expected, "{coefficient} x in {sides:?}");
    }
}

#[test]
fn fixed_values_move_if_they_miss_a_big_m_row_by_1e_minus_15() {
    let mut builder = ProblemBuilder::default();
    let [end, start] = [(); 2].map(|()| builder.add_column(0.0, 0.0, 100.0, false));
    let switch = builder.add_column(0.0, 0.0, 1.0, true);
    builder.add_row(-999_999_993.666_666_6, INFINITY, [(end, 1.0), (start, -1.0), (switch, -1e9)]);
    let problem = builder.build();
    for (value, must_move) in [(7.966_666_656_666_667, true), (7.966_666_156_666_666, false)] {
        let fixings = vec![(end, 14.299_999_556_666_666), (start, value), (switch, 1.0)];
        let canonical =
            widen_problem(&problem, &AllowanceOptions { fixings, ..Default::default() });
        assert_eq!(canonical.column_lower[end] < canonical.column_upper[end], must_move);
    }
}
