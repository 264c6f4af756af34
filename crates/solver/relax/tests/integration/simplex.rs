//! Seeded random LPs. An optimum is checked by duality: the point is feasible, and the certified
//! bound meets its objective.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use shunter_model::{Problem, ProblemBuilder, SparseVector};
use shunter_relax::{GainEstimator, Limits, LockstepProber, LpStatus, Simplex, State, Tightening};

const INFINITY: f64 = f64::INFINITY;

/// Returns an LP with every bound type and small integer data, which makes it degenerate. Most
/// rows hold at one hidden point, so that all three statuses are frequent.
fn generate_general_problem(random: &mut Random, size: usize) -> Problem {
    let mut builder = ProblemBuilder::default();
    let (column_count, boxed_share) =
        (random.random_range(1..2 * size), random.random_range(0.3..1.2));
    let has_wide_scales = random.random_bool(0.3);
    let draw_scale = |random: &mut Random| {
        10f64.powi(if has_wide_scales { random.random_range(-2..3) } else { 0 })
    };
    let mut columns = Vec::new();
    for _ in 0..column_count {
        let (value, scale) = (f64::from(random.random_range(-2..4)), draw_scale(random));
        let [lower, upper] = [-1.0, 1.0].map(|side| {
            let is_finite = random.random::<f64>() < boxed_share;
            value + side * if is_finite { f64::from(random.random_range(0..3)) } else { INFINITY }
        });
        builder.add_column(
            f64::from(random.random_range(-3..4)) * scale,
            lower / scale,
            upper / scale,
            false,
        );
        columns.push((value, scale));
    }
    for _ in 0..random.random_range(0..size) {
        let (mut entries, mut activity, row_scale) = (Vec::new(), 0.0, draw_scale(random));
        for (column, &(value, scale)) in columns.iter().enumerate() {
            if random.random_range(0..column_count) < 4 {
                let coefficient = f64::from(random.random_range(-3..4));
                activity += coefficient * value;
                entries.push((column, coefficient * scale * row_scale));
            }
        }
        activity += if random.random_range(0..size) == 0 { 5.0 } else { 0.0 };
        let [lower, upper] = [-1.0, 1.0]
            .map(|side| activity + side * [0.0, 0.0, 2.0, INFINITY][random.random_range(0..4)]);
        builder.add_row(lower * row_scale, upper * row_scale, entries);
    }
    builder.objective_offset = 7.5;
    builder.build()
}

/// Returns a covering and partitioning LP with many more columns than rows.
fn generate_crew_problem(random: &mut Random, row_count: usize, column_count: usize) -> Problem {
    let mut builder = ProblemBuilder::default();
    let mut rows = vec![Vec::new(); row_count];
    for column in 0..column_count {
        builder.add_column(f64::from(random.random_range(1..4)), 0.0, 1.0, true);
        let length = random.random_range(2..8);
        for row in rand::seq::index::sample(random, row_count, length) {
            rows[row].push((column, 1.0));
        }
    }
    for entries in rows {
        builder.add_row(1.0, if random.random_bool(0.5) { 1.0 } else { INFINITY }, entries);
    }
    builder.build()
}

fn assert_feasible(simplex: &Simplex) {
    let problem = simplex.get_problem();
    for (column, &value) in simplex.get_column_values().iter().enumerate() {
        let (lower, upper) =
            (simplex.get_column_lower()[column], simplex.get_column_upper()[column]);
        assert!(lower - 1e-6 <= value && value <= upper + 1e-6, "column {column} is {value}");
    }
    for row in 0..problem.row_count() {
        let activity = simplex.get_row_activity(row);
        let (lower, upper) = (problem.row_lower[row], problem.row_upper[row]);
        assert!(lower - 1e-6 <= activity && activity <= upper + 1e-6, "row {row} is {activity}");
    }
}

fn compute_dot(left: &[f64], right: &[f64]) -> f64 {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}

/// Solves, checks the proof of the status, and returns the optimum.
fn solve_and_verify(simplex: &mut Simplex) -> f64 {
    let status = simplex.solve(&Limits::default());
    let problem = simplex.get_problem().clone();
    match status {
        LpStatus::Optimal => {
            assert_feasible(simplex);
            let objective = compute_dot(&problem.objective, simplex.get_column_values())
                + problem.objective_offset;
            let tolerance = 1e-6f64.max(1e-9 * objective.abs());
            assert!((simplex.get_objective_value() - objective).abs() <= tolerance);
            let bound = simplex.certify(objective - tolerance).bound.get_value();
            assert!(
                (bound - objective).abs() <= 2.0 * tolerance,
                "bound {bound}, objective {objective}"
            );
            objective
        }
        LpStatus::Infeasible => {
            assert!(simplex.certify(INFINITY).bound.reaches(INFINITY));
            INFINITY
        }
        LpStatus::Unbounded => {
            assert_feasible(simplex);
            assert!(compute_dot(&problem.objective, simplex.get_unbounded_ray()) < 0.0);
            assert_eq!(simplex.certify(0.0).bound.get_value(), -INFINITY);
            -INFINITY
        }
        _ => panic!("unexpected status {status:?}"),
    }
}

#[test]
fn every_status_comes_with_its_proof() {
    let mut status_counts = [0; 3];
    for seed in 0..6000 {
        let mut random = Random::seed_from_u64(seed);
        let problem =
            generate_general_problem(&mut random, [3, 8, 30, 8, 30, 150][seed as usize % 6]);
        println!("seed {seed}");
        let optimum = solve_and_verify(&mut Simplex::new(&problem));
        status_counts[usize::from(optimum > -INFINITY) + usize::from(optimum == INFINITY)] += 1;
    }
    assert!(status_counts.iter().all(|&count| count > 500), "{status_counts:?}");
}

fn apply_random_change(simplex: &mut Simplex, state: &mut State, random: &mut Random) {
    let problem = simplex.get_problem().clone();
    let column_count = problem.column_count();
    match random.random_range(0..10) {
        0 => simplex.save_state(state),
        1 => simplex.restore_state(state),
        2 => {
            let objective: Vec<f64> = problem
                .objective
                .iter()
                .map(|cost| cost * f64::from(random.random_range(0..3)))
                .collect();
            simplex.set_objective(&objective, -1.0);
        }
        3 => {
            let indices: Vec<u32> =
                (0..column_count as u32).rev().filter(|_| random.random_bool(0.3)).collect();
            let values = vec![1.0; indices.len()];
            simplex.add_rows([(
                -INFINITY,
                2.0,
                SparseVector { indices: &indices, values: &values },
            )]);
        }
        4 => simplex.remove_rows(
            &(0..problem.row_count()).map(|_| random.random_bool(0.05)).collect::<Vec<_>>(),
        ),
        5 => {
            let iteration_limit = random.random_range(0..4);
            simplex.solve(&Limits { iteration_limit, is_estimate: true, ..Limits::default() });
        }
        _ => {
            let (share, is_relaxing) = (random.random::<f64>().powi(3), random.random_bool(0.5));
            for column in (0..column_count).filter(|_| random.random_bool(share)) {
                let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
                let value = 0f64.clamp(lower, upper);
                let (lower, upper) = if is_relaxing { (lower, upper) } else { (value, value) };
                simplex.set_column_bounds(column, lower, upper);
            }
        }
    }
}

#[test]
fn warm_solves_stay_correct_through_every_kind_of_change() {
    for seed in 0..300 {
        let mut random = Random::seed_from_u64(seed);
        let problem = match seed % 10 {
            // Wide enough for sifting.
            0 => generate_crew_problem(&mut random, 60, 12_000),
            1..4 => generate_crew_problem(&mut random, 25, 300),
            _ => generate_general_problem(&mut random, 30),
        };
        let (mut simplex, mut state) = (Simplex::new(&problem), State::default());
        for step in 0..60 {
            println!("seed {seed}, step {step}");
            apply_random_change(&mut simplex, &mut state, &mut random);
            if random.random_bool(0.6) {
                solve_and_verify(&mut simplex);
            }
        }
    }
}

#[test]
fn early_stops_give_valid_bounds() {
    let problem = generate_crew_problem(&mut Random::seed_from_u64(1), 80, 2000);
    let mut solved = Simplex::new(&problem);
    let optimum = solve_and_verify(&mut solved);
    let cases = [
        (Limits { iteration_limit: 30, ..Limits::default() }, LpStatus::IterationLimit),
        (Limits { should_stop: Some(&|| true), ..Limits::default() }, LpStatus::Interrupted),
        (Limits { objective_limit: 0.9 * optimum, ..Limits::default() }, LpStatus::ObjectiveLimit),
    ];
    for (limits, expected) in cases {
        let mut simplex = Simplex::new(&problem);
        assert_eq!(simplex.solve(&limits), expected);
        assert!(simplex.get_iteration_count() < solved.get_iteration_count());
        let bound = simplex.certify(limits.objective_limit).bound;
        assert!(bound.get_value().is_finite() && bound.get_value() <= optimum);
        assert_eq!(bound.reaches(limits.objective_limit), expected == LpStatus::ObjectiveLimit);
    }
}

#[test]
fn optimal_basis_needs_no_pivot_and_foreign_basis_is_repaired() {
    let mut random = Random::seed_from_u64(2);
    let problem = generate_crew_problem(&mut random, 40, 400);
    let mut solved = Simplex::new(&problem);
    let optimum = solve_and_verify(&mut solved);
    let mut simplex = Simplex::new(&problem);
    simplex.set_basis(&solved.get_basis());
    assert!((solve_and_verify(&mut simplex) - optimum).abs() < 1e-7);
    assert_eq!(simplex.get_iteration_count(), 0);
    for (row_count, column_count) in [(40, 400), (10, 50), (90, 420)] {
        let mut foreign =
            Simplex::new(&generate_crew_problem(&mut random, row_count, column_count));
        foreign.solve(&Limits::default());
        simplex.set_basis(&foreign.get_basis());
        assert!((solve_and_verify(&mut simplex) - optimum).abs() < 1e-7);
    }
}

#[test]
fn tableau_multipliers_isolate_one_basic_column() {
    for seed in 0..100 {
        let problem = generate_general_problem(&mut Random::seed_from_u64(seed), 20);
        let mut simplex = Simplex::new(&problem);
        simplex.solve(&Limits::default());
        let basic = simplex.get_basic_variables().to_vec();
        let basic_columns = || {
            basic.iter().enumerate().filter(|entry| (*entry.1 as usize) < problem.column_count())
        };
        for (position, &column) in basic_columns() {
            let mut combination = vec![0.0; problem.column_count()];
            for (row, multiplier) in simplex.get_tableau_multipliers(position) {
                problem
                    .get_row(row)
                    .iter()
                    .for_each(|(other, value)| combination[other] += multiplier * value);
            }
            for (_, &other) in basic_columns() {
                assert!(
                    (combination[other as usize] - f64::from(other == column)).abs() < 1e-7,
                    "seed {seed}"
                );
            }
        }
    }
}

#[test]
fn crossed_bounds_are_infeasible_until_they_are_restored() {
    let mut simplex = Simplex::new(&generate_crew_problem(&mut Random::seed_from_u64(3), 10, 80));
    simplex.set_column_bounds(0, 1.0, 0.0);
    assert_eq!(solve_and_verify(&mut simplex), INFINITY);
    simplex.set_column_bounds(0, 0.0, 1.0);
    assert!(solve_and_verify(&mut simplex).is_finite());
}

/// Returns two children for each of the first fractional columns. Each also fixes one other column.
fn list_children(simplex: &Simplex, random: &mut Random) -> Vec<[Tightening; 2]> {
    let values = simplex.get_column_values();
    let fractional = (0..values.len()).filter(|&column| (0.1..0.9).contains(&values[column]));
    let mut children = Vec::new();
    for column in fractional.take(LockstepProber::BATCH_SIZE / 2) {
        for value in [0.0, 1.0] {
            let other = (column + random.random_range(1..values.len())) % values.len();
            children.push(
                [(column, value), (other, 1.0 - value)].map(|(column, value)| Tightening {
                    column,
                    lower: value,
                    upper: value,
                }),
            );
        }
    }
    children
}

#[test]
fn lockstep_children_match_sequential_solves() {
    let Some(mut prober) = LockstepProber::new() else { return };
    let (mut optimal_count, mut pruned_count) = (0, 0);
    for seed in 0..60 {
        let mut random = Random::seed_from_u64(seed);
        let mut parent = Simplex::new(&generate_crew_problem(&mut random, 40, 400));
        let objective_limit = solve_and_verify(&mut parent) + [0.3, 5.0][seed as usize % 2];
        let children = list_children(&parent, &mut random);
        prober.prepare(&mut parent);
        let slices: Vec<&[Tightening]> = children.iter().map(|child| child.as_slice()).collect();
        for (index, result) in
            prober.probe(&parent, &slices, 200, objective_limit).into_iter().enumerate()
        {
            let bound = prober.certify_child(&mut parent, index, &children[index]).get_value();
            let mut child = parent.clone();
            children[index]
                .iter()
                .for_each(|fix| child.set_column_bounds(fix.column, fix.lower, fix.upper));
            child.restore_state(&prober.get_child_state(&parent, index));
            let optimum = solve_and_verify(&mut child);
            assert!(bound <= optimum, "seed {seed}: bound {bound} exceeds {optimum}");
            if result.status == LpStatus::Optimal {
                assert!(
                    (result.objective - optimum).abs() < 2e-3 && bound > optimum - 2e-3,
                    "seed {seed}"
                );
                assert!(
                    child.get_iteration_count() <= parent.get_iteration_count() + 8,
                    "seed {seed}"
                );
                optimal_count += 1;
            }
            pruned_count +=
                usize::from(result.status == LpStatus::ObjectiveLimit && bound >= objective_limit);
        }
    }
    assert!(
        optimal_count > 200 && pruned_count > 100,
        "{optimal_count} optimal, {pruned_count} pruned"
    );
}

#[test]
fn first_order_estimates_converge_to_the_gains_of_the_children() {
    let mut errors = [0.0; 2];
    for seed in 0..20 {
        let mut random = Random::seed_from_u64(seed);
        let mut parent = Simplex::new(&generate_crew_problem(&mut random, 40, 400));
        let objective = solve_and_verify(&mut parent);
        let children = list_children(&parent, &mut random);
        let slices: Vec<&[Tightening]> = children.iter().map(|child| child.as_slice()).collect();
        // With this typical gain no column is omitted.
        let estimator = GainEstimator::new(&mut parent, 10.0, 0.3);
        let estimates = [20, 2000].map(|count| estimator.estimate_gains(&parent, &slices, count));
        for (index, tightenings) in children.iter().enumerate() {
            let mut child = parent.clone();
            tightenings
                .iter()
                .for_each(|fix| child.set_column_bounds(fix.column, fix.lower, fix.upper));
            let gain = solve_and_verify(&mut child) - objective;
            if gain.is_finite() {
                (0..2).for_each(|run| errors[run] += (estimates[run][index] - gain).abs());
                assert!(
                    (estimates[1][index] - gain).abs() < 0.02 * (1.0 + gain),
                    "seed {seed}: {} for {gain}",
                    estimates[1][index]
                );
            }
        }
    }
    assert!(errors[1] < 0.1 * errors[0], "{errors:?}");
}

#[test]
fn large_cost_does_not_widen_the_fallback_tolerance() {
    for large_cost in [1.0, 1e10, 1e14] {
        let mut builder = ProblemBuilder::default();
        builder.add_column(large_cost, 0.0, 1.0, false);
        builder.add_column(-1e-6, 0.0, INFINITY, false);
        builder.add_row(1.0, INFINITY, [(0, 1.0), (1, 1.0)]);
        let mut simplex = Simplex::new(&builder.build());
        let status = simplex.solve(&Limits::default());
        assert!(status == LpStatus::Unbounded || large_cost > 1e10, "{large_cost}: {status:?}");
        assert_eq!(simplex.certify(-1.0).bound.get_value(), -INFINITY, "{large_cost}");
    }
}

#[test]
fn a_crossover_from_any_point_keeps_the_result() {
    for seed in 0..3000 {
        let mut random = Random::seed_from_u64(seed);
        let problem = match seed % 100 {
            0 => generate_crew_problem(&mut random, 60, 9000),
            _ => generate_general_problem(&mut random, [3, 8, 30, 150][seed as usize % 4]),
        };
        println!("seed {seed}");
        let mut cold = Simplex::new(&problem);
        let optimum = solve_and_verify(&mut cold);
        let error = [0.0, 1e-5, 1e-2, 10.0, 1e30][random.random_range(0..5)];
        let mut add_error = |values: &[f64]| {
            Vec::from_iter(
                values.iter().map(|value| value + error * random.random_range(-1.0..1.0)),
            )
        };
        let mut simplex = Simplex::new(&problem);
        simplex.cross_over(
            &add_error(cold.get_column_values()),
            &add_error(cold.get_row_duals()),
            None,
        );
        let result = solve_and_verify(&mut simplex);
        assert!(
            result == optimum || (result - optimum).abs() <= 1e-5,
            "{result} against {optimum}"
        );
    }
}

/// With new costs, each column moves to its other bound in one primal iteration, which has no pivot.
#[test]
fn total_cycle_limit_ends_primal_bound_flips() {
    const COLUMN_COUNT: usize = 5000;
    let mut builder = ProblemBuilder::default();
    let entries =
        Vec::from_iter((0..COLUMN_COUNT).map(|_| (builder.add_column(1.0, 0.0, 1.0, false), 1.0)));
    builder.add_row(f64::NEG_INFINITY, 2.0 * COLUMN_COUNT as f64, entries);
    let mut simplex = Simplex::new(&builder.build());
    assert_eq!(simplex.solve(&Limits::default()), LpStatus::Optimal);
    simplex.set_objective(&[-1.0; COLUMN_COUNT], 0.0);
    let cycle_limit = simplex.get_cycle_count() + 1000 * COLUMN_COUNT as u64;
    let status = simplex.solve_until_total_cycle(cycle_limit, &Limits::default());
    assert_eq!(status, LpStatus::IterationLimit);
    assert!((1..=1000).contains(&simplex.get_iteration_count()));
}
