//! Bounds for LPs whose objective charges the differences of unbounded event times.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_first_order::{Certification, FirstOrderSolver, RunOptions};
use shunter_model::{Problem, ProblemBuilder};
use shunter_relax::{ExactResult, solve_exactly};

const INFINITY: f64 = f64::INFINITY;
const EVENT_COUNT: usize = 4;

/// Trains have running times and headways. A missed connection costs a penalty or a delay.
fn create_timetable(seed: u64) -> Problem {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let (mut builder, mut trains) = (ProblemBuilder::default(), Vec::<[usize; EVENT_COUNT]>::new());
    let (lower, upper) =
        [(0.0, INFINITY), (-INFINITY, INFINITY), (-INFINITY, 9.0)][seed as usize % 3];
    for _ in 0..random.random_range(2..6) {
        let weight = f64::from(random.random_range(1..200)) / 10.0;
        let costs = [-weight, 0.0, 0.0, weight];
        let times = costs.map(|cost| builder.add_column(cost, lower, upper, false));
        for pair in times.windows(2) {
            let minutes = random.random_range(100..2000).into();
            builder.add_row(minutes, INFINITY, [(pair[0], -60.0), (pair[1], 60.0)]);
        }
        for other in &trains {
            for event in [0, random.random_range(1..EVENT_COUNT)] {
                let difference = [(other[event], -1.0), (times[event], 1.0)];
                let (limit, factor) = [(1.0, -500.0), (INFINITY, -1.0)][random.random_range(0..2)];
                let slack =
                    builder.add_column(random.random_range(1..90).into(), 0.0, limit, false);
                builder.add_row(3.0, INFINITY, difference);
                builder.add_row(-INFINITY, 8.0, difference.into_iter().chain([(slack, factor)]));
            }
        }
        trains.push(times);
    }
    builder.build()
}

fn certify_point(problem: &Problem, point: (&[f64], &[f64])) -> f64 {
    let mut certification = Certification::new(problem);
    let bounds = (&*problem.column_lower, &*problem.column_upper);
    certification.certify_unbounded_columns(problem, bounds, point);
    certification.bound.get_value()
}

#[test]
fn bound_with_duration_costs_is_valid_and_near_the_optimum() {
    for seed in 0..300 {
        let problem = create_timetable(seed);
        let ExactResult::Optimal(values) = solve_exactly(&problem, &|| false) else {
            panic!("seed {seed} has no optimum");
        };
        let (optimum, mut solver) =
            (problem.compute_objective(&values), FirstOrderSolver::new(&problem));
        solver.run(&RunOptions { iteration_limit: 1000, ..RunOptions::default() }, |_| {});
        let bound = certify_point(&problem, (solver.get_primal_values(), solver.get_row_duals()));
        let loss = (optimum - bound) / optimum;
        assert!((-1e-13..1e-4).contains(&loss), "seed {seed}: bound {bound}, optimum {optimum}");
    }
}

#[test]
fn shift_with_a_tiny_gain_has_no_bound() {
    for seed in 0..90 {
        let mut problem = create_timetable(seed);
        let mut objective = problem.objective.to_vec();
        let direction = if problem.column_upper[0] == INFINITY { 1.0 } else { -1.0 };
        objective[0] -= direction * [1e-3, 1e-9, 1e-14][seed as usize / 30];
        problem.objective = objective.into();
        let (primal, duals) = (vec![0.0; problem.column_count()], vec![0.0; problem.row_count()]);
        assert_eq!(certify_point(&problem, (&primal, &duals)), -INFINITY, "seed {seed}");
    }
}
