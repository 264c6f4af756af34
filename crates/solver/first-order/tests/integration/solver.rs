//! Compares the first-order engine with the simplex.

use shunter_first_order::{FirstOrderSolver, RunOptions, RunStatus};
use shunter_generate::Generator;
use shunter_generate::random::{
    Answer, RandomOptions, generate_random_model, solve_by_enumeration,
};
use shunter_model::{Problem, ProblemBuilder, SparseVector};
use shunter_relax::{Limits, LpStatus, Simplex};

fn generate_problem(arguments: &str) -> Problem {
    Generator::parse_arguments(arguments).unwrap().generate_model().unwrap().problem
}

fn solve_by_simplex(simplex: &mut Simplex) -> f64 {
    assert_eq!(simplex.solve(&Limits::default()), LpStatus::Optimal);
    simplex.get_objective_value()
}

/// Runs to convergence, and checks every reported bound against `optimum`.
fn assert_convergence(solver: &mut FirstOrderSolver, optimum: f64) {
    let options = RunOptions { tolerance: 1e-7, iteration_limit: 300_000, ..RunOptions::default() };
    let status =
        solver.run(&options, |progress| assert!(progress.bound.get_value() <= optimum + 1e-6));
    assert_eq!(status, RunStatus::Converged);
    let bound = solver.certify().get_value();
    assert!(
        bound <= optimum + 1e-6 && bound >= optimum * (1.0 - 1e-5),
        "bound {bound}, optimum {optimum}"
    );
    assert!((solver.get_progress().primal_objective - optimum).abs() <= 1e-5 * optimum);
}

#[test]
fn certified_bound_converges_with_and_without_infinite_bounds() {
    for arguments in ["rail --variables 1500 --seed 3", "crew --duties 1500 --seed 3"] {
        let problem = generate_problem(arguments);
        assert_convergence(
            &mut FirstOrderSolver::new(&problem),
            solve_by_simplex(&mut Simplex::new(&problem)),
        );
    }
}

/// Capacity is bought, and its output is sold or used. The objective implies no bound on any column.
#[test]
fn columns_without_implied_bounds_get_a_bound() {
    let mut builder = ProblemBuilder::default();
    let capacity = builder.add_column(9.3, 0.0, f64::INFINITY, false);
    for period in (0..60).map(f64::from) {
        let [output, sale, purchase] =
            [0.0, -0.07, 0.61].map(|cost| builder.add_column(cost, 0.0, f64::INFINITY, false));
        let demand = 2.0 + period.cos();
        builder.add_row(
            f64::NEG_INFINITY,
            0.0,
            [(output, 1.0), (capacity, -0.5 - 0.4 * period.sin())],
        );
        builder.add_row(demand, demand, [(output, 0.9), (sale, -1.0), (purchase, 1.0)]);
    }
    let problem = builder.build();
    let (optimum, mut solver) =
        (solve_by_simplex(&mut Simplex::new(&problem)), FirstOrderSolver::new(&problem));
    solver.run(
        &RunOptions { iteration_limit: 3000, tolerance: -1.0, ..RunOptions::default() },
        |_| {},
    );
    let bound = solver.certify().get_value();
    assert!(
        (0.9999 * optimum..=optimum + 1e-6).contains(&bound),
        "bound {bound}, optimum {optimum}"
    );
}

#[test]
fn loose_finite_bounds_cost_no_more_than_infinite_ones() {
    let open = generate_problem("rail --variables 3000 --seed 9");
    let column_upper = open.column_upper.iter().map(|upper| upper.min(1e4)).collect();
    let [open_bound, loose_bound] =
        [open.clone(), Problem { column_upper, ..open }].map(|problem| {
            let mut solver = FirstOrderSolver::new(&problem);
            solver.run(&RunOptions { iteration_limit: 1500, ..RunOptions::default() }, |_| {});
            solver.certify().get_value()
        });
    assert!(
        open_bound > 0.0 && loose_bound >= 0.999 * open_bound,
        "{loose_bound} against {open_bound}"
    );
}

#[test]
fn bound_follows_tightened_and_loosened_columns() {
    let problem = generate_problem("crew --duties 1000 --seed 4");
    let (mut solver, mut simplex) = (FirstOrderSolver::new(&problem), Simplex::new(&problem));
    let root_optimum = solve_by_simplex(&mut simplex);
    let is_used = |column: &usize| simplex.get_column_values()[*column] > 0.3;
    let columns: Vec<usize> = (0..problem.column_count()).filter(is_used).take(10).collect();
    for upper in [1.0, 0.0, 1.0] {
        for &column in &columns {
            solver.set_column_bounds(column, 0.0, upper);
            simplex.set_column_bounds(column, 0.0, upper);
        }
        let optimum = solve_by_simplex(&mut simplex);
        assert_eq!(optimum > root_optimum + 1.0, upper == 0.0);
        assert_convergence(&mut solver, optimum);
    }
}

#[test]
fn omitted_columns_and_rows_return_when_the_optimum_needs_them() {
    let problem = generate_problem("rail --variables 1500 --seed 8");
    let (mut solver, mut simplex) = (FirstOrderSolver::new(&problem), Simplex::new(&problem));
    let root_optimum = solve_by_simplex(&mut simplex);
    assert_convergence(&mut solver, root_optimum);
    // Without its cheap duties, the optimum uses columns that had a high reduced cost.
    for column in 0..problem.column_count() {
        let is_duty = problem.column_upper[column] == 1.0 && problem.get_column(column).len() > 4;
        if is_duty && solver.get_primal_values()[column] > 0.0 {
            solver.set_column_bounds(column, 0.0, 0.0);
            simplex.set_column_bounds(column, 0.0, 0.0);
        }
    }
    let optimum = solve_by_simplex(&mut simplex);
    assert!(optimum > 1.02 * root_optimum, "{optimum} against {root_optimum}");
    assert_convergence(&mut solver, optimum);
}

#[test]
fn iterates_do_not_depend_on_threads_or_on_pauses() {
    let problem = generate_problem("rail --variables 9000 --seed 5");
    let run = |thread_count, run_count: u64| {
        let mut solver = FirstOrderSolver::new(&problem);
        let options =
            RunOptions { thread_count, iteration_limit: 600 / run_count, ..RunOptions::default() };
        (0..run_count)
            .for_each(|_| assert_eq!(solver.run(&options, |_| {}), RunStatus::IterationLimit));
        (solver.get_primal_values().to_vec(), solver.get_row_duals().to_vec())
    };
    assert!(run(1, 1) == run(3, 3));
}

#[test]
fn warm_start_at_the_optimum_needs_no_iteration_and_stop_flag_ends_a_run() {
    let problem = generate_problem("rail --variables 1000 --seed 6");
    let mut solver = FirstOrderSolver::new(&problem);
    let options = RunOptions { should_stop: Some(&|| true), ..RunOptions::default() };
    assert_eq!(solver.run(&options, |_| {}), RunStatus::Interrupted);
    let mut simplex = Simplex::new(&problem);
    solve_by_simplex(&mut simplex);
    let duals = simplex.get_row_duals().to_vec();
    solver.set_iterate(simplex.get_column_values(), &duals);
    assert_eq!(solver.run(&options, |_| {}), RunStatus::Converged);
    assert_eq!(solver.get_progress().iteration_count, 0);
}

#[test]
fn bounds_are_valid_on_random_problems_and_most_infeasible_ones_are_proven() {
    let (mut infeasible_count, mut proven_count) = (0, 0);
    for seed in 0..1500 {
        let options = RandomOptions { max_integer_count: 0, ..RandomOptions::default() };
        let problem = generate_random_model(seed, &options).problem;
        let mut solver = FirstOrderSolver::new(&problem);
        let status =
            solver.run(&RunOptions { iteration_limit: 2000, ..RunOptions::default() }, |_| {});
        let bound = solver.certify().get_value();
        match solve_by_enumeration(&problem) {
            Answer::Optimal(optimum) => {
                let objective = optimum.objective;
                assert!(bound <= objective.next_up(), "seed {seed}: {bound} > {objective}")
            }
            Answer::Unbounded => assert_eq!(bound, f64::NEG_INFINITY, "seed {seed}"),
            Answer::Infeasible => {
                infeasible_count += 1;
                proven_count += usize::from(status == RunStatus::Infeasible);
            }
        }
    }
    assert!(
        infeasible_count > 20 && 2 * proven_count > infeasible_count,
        "{proven_count} of {infeasible_count}"
    );
}

#[test]
fn replaced_rows_keep_the_iterate_and_converge_to_the_new_optimum() {
    let problem = generate_problem("crew --duties 1000 --seed 7");
    let (mut solver, mut simplex) = (FirstOrderSolver::new(&problem), Simplex::new(&problem));
    assert_convergence(&mut solver, solve_by_simplex(&mut simplex));
    let primal = solver.get_primal_values().to_vec();
    let indices: Vec<u32> =
        (0u32..).zip(&primal).filter(|entry| *entry.1 > 0.3).map(|entry| entry.0).collect();
    let cut = SparseVector { indices: &indices, values: &vec![1.0; indices.len()] };
    simplex.remove_rows(&(0..problem.row_count()).map(|row| row == 0).collect::<Vec<_>>());
    simplex.add_rows([(f64::NEG_INFINITY, 1.0, cut)]);
    let old_rows: Vec<_> = (1..problem.row_count()).map(Some).chain([None]).collect();
    solver.replace_rows(simplex.get_problem(), &old_rows);
    assert_eq!(solver.get_primal_values(), primal);
    assert_convergence(&mut solver, solve_by_simplex(&mut simplex));
}

#[test]
fn one_huge_side_does_not_hide_a_violated_row() {
    let mut builder = ProblemBuilder::default();
    builder.add_column(5.0, 0.0, 10.0, false);
    builder.add_row(1.0, f64::INFINITY, [(0, 1.0)]);
    builder.add_row(f64::NEG_INFINITY, 1e10, [(0, 1.0)]);
    let mut solver = FirstOrderSolver::new(&builder.build());
    let options = RunOptions { tolerance: 1e-6, iteration_limit: 100_000, ..RunOptions::default() };
    assert_eq!(solver.run(&options, |_| {}), RunStatus::Converged);
    assert!((solver.certify().get_value() - 5.0).abs() < 1e-2);
}

#[test]
fn polishing_closes_most_of_the_lag_of_the_bound_and_keeps_the_iterate() {
    let problem = generate_problem("rail --variables 1500 --seed 3");
    let (mut solver, optimum) =
        (FirstOrderSolver::new(&problem), solve_by_simplex(&mut Simplex::new(&problem)));
    let options = RunOptions { tolerance: 0.0, iteration_limit: 800, ..RunOptions::default() };
    solver.run(&options, |_| {});
    solver.set_primal_weight(30.0 * solver.get_primal_weight());
    solver.run(&RunOptions { iteration_limit: 100, ..options }, |_| {});
    let (values, duals) = (solver.get_primal_values().to_vec(), solver.get_row_duals().to_vec());
    let (primal_weight, lag) = (solver.get_primal_weight(), optimum - solver.certify().get_value());
    solver.polish_bound(&RunOptions { iteration_limit: 600, ..options });
    let polished_lag = optimum - solver.get_progress().bound.get_value();
    assert!((-1e-6..0.5 * lag).contains(&polished_lag), "lag={lag}, polished_lag={polished_lag}");
    assert_eq!((solver.get_primal_values(), solver.get_row_duals()), (&*values, &*duals));
    assert_eq!(solver.get_primal_weight(), primal_weight);
}
