//! Compares presolved random problems with the exact oracle. `SHUNTER_SEED_COUNT` lengthens the run.

use std::sync::atomic::AtomicBool;

use crate::common::{
    generate_assignment_problem, generate_structured_problem,
    near_structure::generate_near_structure, scheduling,
};
use shunter_acceptance::accept_solution;
use shunter_generate::random::{
    Answer, RandomOptions, enumerate_feasible_points, generate_random_model, solve_by_enumeration,
};
use shunter_model::{Problem, ProblemBuilder, apply_allowances};
use shunter_presolve::{Infeasible, Mode, Options, Presolved, presolve};

fn get_seed_count() -> u64 {
    std::env::var("SHUNTER_SEED_COUNT").map_or(2100, |text| text.parse().unwrap())
}

fn generate_problems(allows_continuous: bool) -> impl Iterator<Item = (String, Problem)> {
    let options = RandomOptions {
        max_continuous_count: 3 * usize::from(allows_continuous),
        ..RandomOptions::default()
    };
    (0..get_seed_count()).flat_map(move |seed| {
        [
            (format!("random seed {seed}"), generate_random_model(seed, &options).problem),
            (
                format!("structured seed {seed}"),
                generate_structured_problem(seed, allows_continuous),
            ),
            (
                format!("assignment seed {seed}"),
                generate_assignment_problem(seed, allows_continuous),
            ),
            (
                format!("near structure seed {seed}"),
                generate_near_structure(seed, allows_continuous),
            ),
        ]
    })
}

/// Returns each of `modes` with the methods for small problems, and with those for large ones.
fn list_options<const N: usize>(modes: [Mode; N]) -> impl Iterator<Item = Options> {
    modes.into_iter().flat_map(|mode| {
        let add_cardinality_column = mode != Mode::ColumnPreserving;
        [false, true].map(|assumes_large_problem| Options {
            mode,
            add_cardinality_column,
            assumes_large_problem,
        })
    })
}

fn run_presolve(problem: &Problem, options: Options) -> Result<Presolved, Infeasible> {
    presolve(problem, &options, &AtomicBool::new(false))
}

fn assert_close(actual: f64, expected: f64, label: &str) {
    assert!(
        (actual - expected).abs() <= 1e-6 + 1e-15 * expected.abs(),
        "{label}: {actual} instead of {expected}"
    );
}

fn assert_consistent_with_point(presolved: &Presolved, values: &[f64], label: &str) {
    for clique in 0..presolved.cliques.clique_count() {
        let true_count: f64 = presolved
            .cliques
            .get_clique(clique)
            .iter()
            .map(|literal| literal.evaluate(values))
            .sum();
        assert!(true_count <= 1.0, "{label}: clique {clique}");
    }
    for implication in presolved
        .implications
        .iter()
        .filter(|implication| implication.literal.evaluate(values) == 1.0)
    {
        let excess = values[implication.column as usize] - implication.bound;
        assert!(
            if implication.is_upper { excess <= 1e-6 } else { excess >= -1e-6 },
            "{label}: {implication:?}"
        );
    }
}

fn check_optimum(problem: &Problem, expected: &Answer, options: Options, label: &str) {
    let presolved = match run_presolve(problem, options) {
        Ok(presolved) => presolved,
        Err(Infeasible { rows }) => {
            assert_eq!(*expected, Answer::Infeasible, "{label}");
            if options.mode == Mode::Full
                && problem.column_upper.iter().all(|bound| bound.is_finite())
            {
                assert_eq!(
                    solve_by_enumeration(&problem.extract_subsystem(
                        &rows,
                        &problem.column_lower,
                        &problem.column_upper
                    )),
                    Answer::Infeasible,
                    "{label}"
                );
            }
            return;
        }
    };
    let reduced = &presolved.problem;
    reduced.validate().unwrap();
    let (mut optimum, expected) = match (solve_by_enumeration(reduced), expected) {
        (Answer::Optimal(optimum), Answer::Optimal(expected)) => (optimum, expected),
        (actual, expected) => {
            return assert_eq!(actual, *expected, "{label}\n{problem:?}\n{reduced:?}");
        }
    };
    assert_close(optimum.objective, expected.objective, label);
    accept_solution(reduced, &mut optimum.values).unwrap();
    // A reduced row is wider by the rounding error of its reductions.
    let shift_sides = |sides: &[f64], shift: f64| sides.iter().map(|side| side + shift).collect();
    let widened = Problem {
        row_lower: shift_sides(&problem.row_lower, -1e-9),
        row_upper: shift_sides(&problem.row_upper, 1e-9),
        ..problem.clone()
    };
    let restored =
        accept_solution(&widened, &mut presolved.postsolve.restore_solution(&optimum.values));
    assert_close(
        restored.unwrap_or_else(|violations| panic!("{label}: {violations:?}")),
        expected.objective,
        label,
    );
    if let Some(lattice) = presolved.lattice {
        let index = ((expected.objective - lattice.offset) / lattice.step).round();
        assert_close(lattice.offset + index * lattice.step, expected.objective, label);
    }
    if !presolved.is_implied_integer.contains(&true) {
        assert_consistent_with_point(&presolved, &optimum.values, label);
    }
}

#[test]
fn optimum_and_status_are_preserved() {
    for (label, problem) in generate_problems(true) {
        let expected = solve_by_enumeration(&problem);
        for options in list_options([Mode::Full, Mode::Fast, Mode::ColumnPreserving]) {
            check_optimum(&problem, &expected, options, &format!("{label}, {options:?}"));
        }
    }
}

/// The scaled data are inexact, so rows get allowances and equations become narrow ranges.
#[test]
fn inexact_scaling_does_not_change_the_optimum() {
    const SCALES: [f64; 7] = [0.1, 1.0 / 3.0, 1.0, 7.3, 0.007, 12345.678, 0.7];
    for seed in 0..4 * get_seed_count() {
        let problem = generate_structured_problem(seed, true);
        let get_scale = |index: usize| SCALES[(3 * index + seed as usize) % SCALES.len()];
        let get_column_scale = |column: usize| {
            if problem.is_integer[column] { 1.0 } else { get_scale(column).min(3.0) }
        };
        let mut builder = ProblemBuilder::default();
        for column in 0..problem.column_count() {
            let scale = get_column_scale(column);
            let (lower, upper) =
                (problem.column_lower[column] / scale, problem.column_upper[column] / scale);
            builder.add_column(
                problem.objective[column] * scale,
                lower,
                upper,
                problem.is_integer[column],
            );
        }
        for row in 0..problem.row_count() {
            let scale = get_scale(2 * row + 1);
            let entries = problem
                .get_row(row)
                .iter()
                .map(|(column, value)| (column, value * scale * get_column_scale(column)));
            builder.add_row(
                problem.row_lower[row] * scale,
                problem.row_upper[row] * scale,
                entries,
            );
        }
        // With an unbounded feasible set, a rounding error can tilt a flat direction.
        let is_bounded = problem
            .column_lower
            .iter()
            .chain(problem.column_upper.iter())
            .all(|bound| bound.is_finite());
        if is_bounded {
            let (canonical, _) =
                apply_allowances(&builder.build(), &Default::default(), &Default::default());
            let (expected, label) = (solve_by_enumeration(&canonical), format!("seed {seed}"));
            for options in list_options([Mode::Full]) {
                check_optimum(&canonical, &expected, options, &label);
            }
        }
    }
}

#[test]
fn feasible_points_are_mapped_one_to_one() {
    for (label, problem) in generate_problems(false) {
        let expected = enumerate_feasible_points(&problem);
        for options in list_options([Mode::CountPreserving, Mode::ColumnPreserving]) {
            let Ok(presolved) = run_presolve(&problem, options) else {
                assert!(expected.is_empty(), "{label}");
                continue;
            };
            let mut actual = Vec::new();
            for values in enumerate_feasible_points(&presolved.problem) {
                let restored = presolved.postsolve.restore_solution(&values);
                assert_eq!(presolved.postsolve.reduce_solution(&restored), values, "{label}");
                assert_close(
                    presolved.problem.compute_objective(&values),
                    problem.compute_objective(&restored),
                    &label,
                );
                assert_consistent_with_point(&presolved, &values, &label);
                actual.push(restored);
            }
            actual.sort_by(|first, second| first.partial_cmp(second).unwrap());
            assert_eq!(actual, expected, "{label}, {options:?}");
        }
    }
}

#[test]
fn every_reduced_point_postsolves_to_a_feasible_point() {
    for (label, problem) in generate_problems(false) {
        let Ok(presolved) = run_presolve(&problem, Options::new(Mode::Full)) else { continue };
        for values in enumerate_feasible_points(&presolved.problem) {
            let objective =
                accept_solution(&problem, &mut presolved.postsolve.restore_solution(&values));
            assert_close(
                objective.expect(&label),
                presolved.problem.compute_objective(&values),
                &label,
            );
        }
    }
}

/// Three vehicles take some of five trips within a capacity and conflicts. In some problems, one differs.
#[test]
fn precedence_of_nearly_identical_parts_keeps_the_optimum() {
    use rand::{Rng, SeedableRng};
    let mut ordered_count = 0;
    for seed in 0..300 {
        let (mut random, mut builder) =
            (rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(seed), ProblemBuilder::default());
        for _ in 0..5 {
            let cost = f64::from(random.random_range(-20..-1));
            let entries = [0; 3].map(|_| (builder.add_column(cost, 0.0, 1.0, true), 1.0));
            builder.add_row(f64::from(random.random_bool(0.2)), 1.0, entries);
        }
        for _ in 0..2 {
            let weights = [0; 5].map(|_| f64::from(random.random_range(-4..12)));
            let capacity = f64::from(random.random_range(8..14));
            for vehicle in 0..3 {
                let excess = f64::from(vehicle == 2 && seed % 4 == 0) * 3.0;
                builder.add_row(
                    f64::NEG_INFINITY,
                    capacity + excess,
                    (0..5).map(|trip| (3 * trip + vehicle, weights[trip])),
                );
            }
        }
        let (problem, options) = (builder.build(), Options::new(Mode::Full));
        check_optimum(&problem, &solve_by_enumeration(&problem), options, &format!("seed {seed}"));
        let presolved = presolve(&problem, &options, &false.into());
        ordered_count += usize::from(presolved.is_ok_and(|presolved| {
            let is_precedence = |row| {
                presolved.problem.row_lower[row] == 0.0
                    && presolved.problem.get_row(row).values.contains(&-1.0)
            };
            (0..presolved.problem.row_count()).any(is_precedence)
        }));
    }
    assert!(ordered_count > 20, "ordered_count = {ordered_count}");
}

/// Checks the optimum of each generated problem, and returns for how many the reduced problem `is_reformulated`.
fn check_schedules(
    generate_problem: fn(&mut rand_xoshiro::Xoshiro256PlusPlus) -> Problem,
    is_reformulated: impl Fn(&Problem) -> bool,
) -> usize {
    let check_seed = |&seed: &u64| {
        let problem = generate_problem(&mut rand::SeedableRng::seed_from_u64(seed));
        let options = Options::new(Mode::Full);
        check_optimum(&problem, &solve_by_enumeration(&problem), options, &format!("seed {seed}"));
        run_presolve(&problem, options).is_ok_and(|presolved| is_reformulated(&presolved.problem))
    };
    (0..get_seed_count() / 10).filter(check_seed).count()
}

/// Yields the counts of the integer and of the other columns of each row.
fn count_row_columns(problem: &Problem) -> impl Iterator<Item = (usize, usize)> {
    (0..problem.row_count()).map(|row| problem.get_row(row)).map(|entries| {
        let integer_count = entries.iter().filter(|entry| problem.is_integer[entry.0]).count();
        (integer_count, entries.len() - integer_count)
    })
}

#[test]
fn equal_orders_keep_the_optimum() {
    let count = check_schedules(scheduling::generate_successive_tracks, |problem| {
        problem.is_integer.iter().filter(|is_integer| **is_integer).count() == 1
    });
    assert!(count > 30, "count = {count}");
}

#[test]
fn merged_time_windows_keep_the_optimum() {
    let count = check_schedules(scheduling::generate_time_windows, |problem| {
        count_row_columns(problem).any(|counts| counts.0 >= 2 && counts.1 > 0)
    });
    assert!(count > 30, "count = {count}");
}

#[test]
fn knapsacks_of_resource_levels_keep_the_optimum() {
    let count = check_schedules(scheduling::generate_resource_levels, |problem| {
        problem.row_count() > 0 && count_row_columns(problem).all(|counts| counts.1 == 0)
    });
    assert!(count > 30, "count = {count}");
}
