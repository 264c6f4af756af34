//! One small model for each reduction, with the expected result.

use std::sync::atomic::AtomicBool;

use shunter_acceptance::accept_solution;
use shunter_generate::random::solve_by_enumeration;
use shunter_model::{Format, Problem, ProblemBuilder, parse_model};
use shunter_presolve::{Infeasible, Mode, Options, Presolved, presolve, presolve_with_bounds};

/// Parses LP format in which `;` separates lines.
fn parse_problem(text: &str) -> Problem {
    let text = format!("{}\nend\n", text.replace(';', "\n"));
    parse_model(text.as_bytes(), "test.lp", Some(Format::Lp)).unwrap().model.problem
}

fn run_presolve(text: &str, mode: Mode) -> Result<Presolved, Infeasible> {
    presolve(&parse_problem(text), &Options::new(mode), &AtomicBool::new(false))
}

/// Solves the reduced problem, and returns the verified objective of the postsolved optimum.
fn solve_through_presolve(text: &str) -> f64 {
    let presolved = run_presolve(text, Mode::Full).unwrap();
    let optimum = solve_by_enumeration(&presolved.problem).into_optimum().unwrap();
    accept_solution(
        &parse_problem(text),
        &mut presolved.postsolve.restore_solution(&optimum.values),
    )
    .unwrap()
}

#[test]
fn bounded_continuous_column_does_not_dominate_an_integer_column() {
    let text = "min; -2 x - 2 y - 4 z; st; x + y + z >= 1; 5 x + 5 y - z = 5;
        bounds; x <= 3; -4 <= y <= 4; general; y; binary; z";
    assert!((solve_through_presolve(text) + 6.4).abs() < 1e-9);
}

#[test]
fn integer_rows_are_exact_with_large_coefficients_and_fractional_sides() {
    let large = "min; -3 x - y; st; 10000000000 x + 9999999999 y <= 9999999999; binary; x y";
    assert_eq!(solve_through_presolve(large), -1.0);
    let fractional = "min; -x - y; st; x + y <= 2.9999999; bounds; x <= 5; y <= 5; general; x y";
    assert_eq!(solve_through_presolve(fractional), -2.0);
}

#[test]
fn narrow_ranges_and_domains_keep_their_amplified_optimum() {
    for (text, expected) in [
        ("min; -1e9 x; st; x + y <= 5; x - y >= -2; bounds; x <= 1e-7", -100.0),
        ("min; -z; st; z - 1e9 x <= 0; x + y <= 1e-7; general; z", -100.0),
        ("min; 1e9 x - 1e9 y; st; x - y >= -1e-8; x - y <= 1e-8; bounds; x <= 1e-3", -10.0),
    ] {
        assert!((solve_through_presolve(text) - expected).abs() < 1e-6, "{text}");
    }
}

#[test]
fn count_keeps_a_row_whose_rounding_error_spans_an_integer() {
    let text = "min; x; st; 95.1 x - 79.9 y <= 797886485859276;
        bounds; 10000000000000 <= x <= 10000000000003; y = 1916314319661; general; x y";
    let reduced = run_presolve(text, Mode::CountPreserving).unwrap().problem;
    assert!(reduced.row_count() == 1 || reduced.column_upper[0] == 1e13 + 1.0, "{reduced:?}");
}

#[test]
fn fractional_offset_beside_a_large_fixed_cost_keeps_a_lattice() {
    let text =
        "min; 10 x + 10 y + 1234.56; st; x + y >= 1; bounds; x = 2000000000003; general; x y";
    let lattice = run_presolve(text, Mode::Full).unwrap().lattice.unwrap();
    assert_eq!((lattice.step, lattice.offset), (1.0, 1234.56));
}

#[test]
fn nearly_redundant_rows_and_bounds_still_bind() {
    for (text, expected) in [
        ("min; -1e6 x - 2e6 y; st; x + y <= 1.9999999995; bounds; x <= 1; y <= 1", -2999999.9995),
        ("min; x; st; x - 2 y - 3 z = 0; bounds; x >= 1e-8; binary; y z", 2.0),
        ("min; 100 z; st; x >= 0.062500002; x - w - z <= 0; w <= 0.0625; binary; z", 100.0),
        ("min; -x - y; st; 0.5 x + 0.5 y <= 0.9999999995; binary; x y", -1.0),
    ] {
        assert!((solve_through_presolve(text) - expected).abs() < 1e-6, "{text}");
    }
}

#[test]
fn big_m_shrinks_to_the_implied_bound() {
    let text = "min; -x - 2 z + 9 y; st; x - 1000000000 y <= 0; x + 1.5 z <= 7.5; binary; y";
    let reduced = run_presolve(text, Mode::ColumnPreserving).unwrap().problem;
    assert_eq!(*reduced.get_row(0).values, [1.0, -7.5]);
}

#[test]
fn unbounded_column_is_not_reported_as_infeasible() {
    let reduced =
        run_presolve("min; -x + y; st; x + y >= 1; general; x", Mode::Full).unwrap().problem;
    assert_eq!((&*reduced.objective, &*reduced.column_upper), (&[-1.0][..], &[f64::INFINITY][..]));
}

#[test]
fn conflict_names_only_the_rows_involved() {
    let text = "min; a; st; a + d + e <= 2; a + b >= 2; d + e >= 1; b + c <= 1; c + d - e >= 0;
        a - c <= 0; binary; a b c d e";
    assert_eq!(run_presolve(text, Mode::Full).unwrap_err().rows, [1, 3, 5]);
}

#[test]
fn pairwise_conflicts_merge_into_one_clique() {
    let text = "min; -a - b - c; st; a + b <= 1; b + c <= 1; a + c <= 1; binary; a b c";
    let reduced = run_presolve(text, Mode::CountPreserving).unwrap().problem;
    assert_eq!((reduced.row_count(), reduced.nonzero_count()), (1, 3));
}

#[test]
fn probing_fixes_a_column_that_no_single_row_fixes() {
    let text = "min; a; st; a - b <= 0; a - c <= 0; b + c + d <= 1; binary; a b c d";
    let presolved = run_presolve(text, Mode::ColumnPreserving).unwrap();
    assert_eq!(
        (presolved.problem.column_count(), presolved.postsolve.get_original_column(0)),
        (3, Some(1))
    );
}

#[test]
fn penalty_column_gets_a_finite_bound_and_an_objective_lattice() {
    let text =
        "min; 6 s - 9 a - 12 b - 15 c; st; 2 a + 3 b + 4 c - s <= 4; a + b + c <= 2; binary; a b c";
    let presolved = run_presolve(text, Mode::Full).unwrap();
    assert!(presolved.problem.column_upper.iter().all(|bound| bound.is_finite()));
    assert_eq!((presolved.is_implied_integer[0], presolved.lattice.unwrap().step), (true, 3.0));
}

#[test]
fn knapsack_gets_the_cardinality_column_last() {
    let problem = parse_problem(
        "min; -5 a - 6 b - 7 c - 9 d - 4 e; st; 11 a + 13 b + 17 c + 19 d + 10 e <= 41; binary; a b c d e",
    );
    let options = Options { add_cardinality_column: true, ..Options::new(Mode::Full) };
    let presolved = presolve(&problem, &options, &AtomicBool::new(false)).unwrap();
    assert_eq!(presolved.cardinality_column, Some(5));
    assert_eq!(*presolved.problem.get_row(1).values, [1.0, 1.0, 1.0, 1.0, 1.0, -1.0]);
    assert_eq!(presolved.postsolve.reduce_solution(&[1.0, 0.0, 1.0, 0.0, 0.0])[5], 2.0);
}

#[test]
fn tightened_bounds_are_applied_also_when_stopped() {
    let problem = parse_problem("min; a + 2 b + 3 c; st; a + b + c >= 2; binary; a b c");
    for is_stopped in [false, true] {
        let (options, stop) = (Options::new(Mode::Fast), AtomicBool::new(is_stopped));
        let presolved =
            presolve_with_bounds(&problem, &[0.0, 0.0, 1.0], &[1.0; 3], &options, &stop).unwrap();
        let optimum = solve_by_enumeration(&presolved.problem).into_optimum().unwrap();
        assert_eq!(optimum.objective, 4.0);
        assert_eq!(presolved.postsolve.restore_solution(&optimum.values), [1.0, 0.0, 1.0]);
    }
}

#[test]
fn small_integer_block_is_replaced_by_its_hull() {
    let text = "min; 60 x + 82 y + 76 z; st; 42 x + 64 y + 33 z >= 70; x + y + z <= 3;
        bounds; x <= 2; y <= 2; z <= 2; general; x y z";
    let reduced = run_presolve(text, Mode::ColumnPreserving).unwrap().problem;
    let relaxation = Problem { is_integer: vec![false; 3].into(), ..reduced };
    assert_eq!(solve_by_enumeration(&relaxation).into_optimum().unwrap().objective, 120.0);
}

#[test]
fn items_are_fixed_to_interchangeable_bins() {
    let text = "min; 9 y1 + 9 y2 + 9 y3; st;
        a1 + a2 + a3 = 1; b1 + b2 + b3 = 1; c1 + c2 + c3 = 1; 3 a1 + 4 b1 + 5 c1 - 8 y1 <= 0;
        3 a2 + 4 b2 + 5 c2 - 8 y2 <= 0; 3 a3 + 4 b3 + 5 c3 - 8 y3 <= 0;
        binary; a1 a2 a3 b1 b2 b3 c1 c2 c3 y1 y2 y3";
    let reduced = run_presolve(text, Mode::Full).unwrap().problem;
    assert!(reduced.column_count() <= 6, "{} of 12 columns remain", reduced.column_count());
    let is_optimal = |mask: &u32| {
        let values = (0..reduced.column_count()).map(|column| f64::from(mask >> column & 1));
        accept_solution(&reduced, &mut Vec::from_iter(values)) == Ok(18.0)
    };
    // Up to the order of the bins, `a` shares one with `b` or with `c`.
    assert!((1..=2).contains(&(0..1 << reduced.column_count()).filter(is_optimal).count()));
    assert_eq!(solve_through_presolve(text), 18.0);
}

#[test]
fn conflicting_residues_of_free_integers_are_infeasible() {
    let rows = "min; y; st; 4 x - 11 y + 4 w = -33; 8 z - 5 y - 4 x =";
    let text =
        |side: i32| format!("{rows} {side}; bounds; x free; z free; w free; general; x y z w");
    assert!(run_presolve(&text(10), Mode::Full).is_err());
    assert!(run_presolve(&text(9), Mode::Full).is_ok());
}

#[test]
fn objective_step_is_found_in_a_cost_row_and_in_long_decimals() {
    let rows = "3 x + 5 y + 7 z >= 101; 7 x + 2 y + 3 z >= 97; general; x y z";
    for (objective, step) in [
        ("cost; st; cost - 3200 x - 4800 y - 8000 z = 0", 1600.0),
        ("2.46914 x + 3.70371 y + 6.17285 z; st", 1.23457),
    ] {
        let presolved = run_presolve(&format!("min; {objective}; {rows}"), Mode::Full).unwrap();
        assert!(!presolved.problem.is_integer.contains(&false));
        assert_eq!(presolved.lattice.map(|lattice| lattice.step), Some(step));
    }
}

#[test]
fn large_fractional_offset_keeps_the_lattice() {
    let text = "min; 7000000001 a + 9000000002 b + 30000000000.5; st; a + b >= 1; binary; a b";
    let lattice = run_presolve(text, Mode::CountPreserving).unwrap().lattice.unwrap();
    assert_eq!((lattice.step, lattice.offset), (1.0, 30000000000.5));
}

#[test]
fn costs_that_cancel_over_several_substitutions_leave_no_improving_ray() {
    for objective in
        ["1000.1 x - 1000 y - 0.1 z", "-0.1 x + 1000.1 y - 1000 z", "-1000 x - 0.1 y + 1000.1 z"]
    {
        let text =
            format!("min; {objective}; st; x - y = 0; y - z = 0; bounds; x free; y free; z free");
        assert!(solve_through_presolve(&text).abs() < 1e-9, "{objective}");
    }
}

/// The ray is `(x, y) = (3, 2)`. The optimum needs `2 x - 3 y = 1`.
#[test]
fn zero_cost_ray_is_cut_to_one_period() {
    let start = "min; 2 x - 3 y + 5 z; st; 2 x - 3 y + 4 z >= 1; 4 x - 6 y - z <= 7";
    for rest in ["bounds; x free; y free", "5 x + 7 y - z >= 100; bounds; x >= 20; y >= -4"] {
        let text = format!("{start}; {rest}; general; x y; binary; z");
        let Presolved { problem, postsolve, .. } = run_presolve(&text, Mode::Full).unwrap();
        assert!(problem.column_upper.iter().all(|bound| bound.is_finite()), "{rest}");
        assert_eq!(solve_through_presolve(&text), 1.0, "{rest}");
        let mut start = postsolve.reduce_solution(&[302.0, 201.0, 0.0]);
        assert_eq!(accept_solution(&problem, &mut start), Ok(1.0), "{rest}");
    }
}

#[test]
fn ray_with_a_small_cost_stays() {
    let text = "min; 2 x - 3.000001 y + 5 z; st; 2 x - 3 y + 4 z >= 1; 4 x - 6 y - z <= 7;
        general; x y; binary; z";
    assert!(run_presolve(text, Mode::Full).unwrap().problem.column_upper.contains(&f64::INFINITY));
}

/// A cycle of covering rows, in which neighbouring columns have distant indices.
#[test]
fn large_shuffled_problem_is_renumbered_and_postsolved() {
    const COUNT: usize = 170_000;
    let get_column = |position: usize| position % COUNT * 7_919 % COUNT;
    let mut builder = ProblemBuilder::default();
    for column in 0..COUNT {
        builder.add_column(1.0 + (column % 2) as f64 / 8.0, 0.0, 1.0, true);
    }
    for first in (0..COUNT).map(|row| row * 104_729 % COUNT) {
        builder.add_row(1.0, f64::INFINITY, [0, 1, 3].map(|step| (get_column(first + step), 1.0)));
    }
    let problem = builder.build();
    let Presolved { problem: reduced, postsolve, .. } =
        presolve(&problem, &Options::new(Mode::Full), &AtomicBool::new(false)).unwrap();
    let is_local = |&row: &usize| {
        let columns = reduced.get_row(row).indices;
        columns[columns.len() - 1] - columns[0] < 100
    };
    assert!((0..reduced.row_count()).filter(is_local).count() > COUNT * 9 / 10);

    let mut values = vec![1.0; COUNT];
    (0..COUNT).step_by(4).for_each(|position| values[get_column(position)] = 0.0);
    let mut reduced_values = postsolve.reduce_solution(&values);
    assert_eq!(postsolve.restore_solution(&reduced_values), values);
    assert_eq!(
        accept_solution(&reduced, &mut reduced_values),
        accept_solution(&problem, &mut values)
    );
}

/// Returns the largest coefficient of `column` after the reductions that keep all columns.
fn find_largest_coefficient(text: &str, column: usize) -> f64 {
    let reduced = run_presolve(text, Mode::ColumnPreserving).unwrap().problem;
    reduced.get_column(column).values.iter().fold(0.0, |largest, value| value.abs().max(largest))
}

#[test]
fn big_m_shrinks_to_the_largest_weight_of_an_assignment() {
    let text = "min; 9 y - a - b - c - d - e - f - g; st; a + b + c + d + e + f + g <= 1;
        2 a + 3 b + 4 c + 5 d + 6 e + 7 f + 8 g - 100 y - s <= 0; binary; y a b c d e f g";
    assert_eq!(find_largest_coefficient(text, 0), 8.0);
}

#[test]
fn big_m_shrinks_to_the_bounds_that_its_binary_implies() {
    let text = "min; y - a - b; st; a + b - 1000 y <= 50; a + 10 y <= 40; b + 10 y <= 40;
        general; a b; binary; y";
    assert_eq!(find_largest_coefficient(text, 0), 10.0);
}

#[test]
fn equality_cancels_its_columns_in_a_longer_row() {
    let text = "min; 3 a + 5 b + 8 c - 4 x - 7 y; st; 2 a + 3 b + 5 c = 310;
        2 a + 3 b + 5 c + 7 x + 11 y <= 710; general; a b c x y";
    assert_eq!(run_presolve(text, Mode::Full).unwrap().problem.nonzero_count(), 5);
}

#[test]
fn selected_value_needs_the_residue_of_its_equation() {
    let text = "min; x; st; 3 a + 4 b + 5 c + 6 d + 7 e - x - y = 0; a + b + c + d + e = 1;
        x - 3 u - 3 v = 0; y - 3 u + 3 v = 0; bounds; x <= 9; y <= 9; -9 <= u <= 9; -9 <= v <= 9;
        general; x y u v; binary; a b c d e";
    let reduced = run_presolve(text, Mode::ColumnPreserving).unwrap();
    let columns = (0..reduced.problem.column_count())
        .filter_map(|column| reduced.postsolve.get_original_column(column));
    assert_eq!(Vec::from_iter(columns.filter(|column| (1..=5).contains(column))), [1, 4]);
}

#[test]
fn first_item_is_fixed_to_the_first_of_identical_bins() {
    let mut builder = ProblemBuilder::default();
    (0..21).for_each(|column| _ = builder.add_column(-f64::from(5 + column / 3), 0.0, 1.0, true));
    for item in 0..7 {
        builder.add_row(f64::NEG_INFINITY, 1.0, (0..3).map(|bin| (3 * item + bin, 1.0)));
    }
    for bin in 0..3 {
        builder.add_row(
            f64::NEG_INFINITY,
            13.0,
            (0..7).map(|item| (3 * item + bin, 3.0 + item as f64)),
        );
    }
    let options = Options { assumes_large_problem: true, ..Options::new(Mode::Full) };
    let reduced = presolve(&builder.build(), &options, &AtomicBool::new(false)).unwrap().problem;
    assert_eq!(reduced.column_count(), 21 - 2 - 1);
}

#[test]
fn durations_in_the_cycle_rows_of_a_periodic_timetable_are_implied_integers() {
    // Without the middle duration of one cycle, the rows are no paths in a tree.
    for is_network in [true, false] {
        let mut builder = shunter_model::ProblemBuilder::default();
        (0..6).for_each(|arc| _ = builder.add_column(f64::from(1 + arc % 3), 1.0, 40.0, false));
        for (first, last) in (0..6).flat_map(|last| (0..last).map(move |first| (first, last))) {
            let arcs = (first..=last).filter(|&arc| is_network || (first, arc, last) != (1, 2, 3));
            let period_count = builder.add_column(0.0, 0.0, 4.0, true);
            let lower = (3 * first + 7 * last) as f64;
            builder.add_row(
                lower,
                lower + 45.0,
                arcs.map(|arc| (arc, 1.0)).chain([(period_count, -60.0)]),
            );
        }
        let presolved =
            presolve(&builder.build(), &Options::new(Mode::Full), &false.into()).unwrap();
        let implied_count = presolved.is_implied_integer.iter().filter(|flag| **flag).count();
        assert_eq!(implied_count, if is_network { 6 } else { 0 });
    }
}
