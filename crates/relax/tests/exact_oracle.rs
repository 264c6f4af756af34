//! Compares the simplex with exact rational solutions of small LPs, badly scaled ones included.

use shunter_generate::random::{
    Answer, RandomOptions, generate_random_model, solve_by_enumeration,
};
use shunter_relax::{ExactResult, Limits, LpStatus, Simplex, solve_exactly, widen_problem};

/// Large coefficients widen the tolerance of a row by what a relative `column_error` causes.
fn is_within_tolerance(simplex: &Simplex, column_error: f64) -> bool {
    let problem = simplex.get_problem();
    (0..problem.row_count()).all(|row| {
        let terms = problem
            .get_row(row)
            .iter()
            .map(|(j, value)| value.abs() * (1.0 + simplex.get_column_values()[j].abs()));
        let (tolerance, activity) =
            (1e-6 + column_error * terms.sum::<f64>(), simplex.get_row_activity(row));
        (problem.row_lower[row] - tolerance..=problem.row_upper[row] + tolerance)
            .contains(&activity)
    })
}

#[test]
fn certified_bounds_never_exceed_the_exact_optimum_and_nearly_always_meet_it() {
    const SEED_COUNT: u64 = 8000;
    let (mut inexact_seeds, mut missed_ray_seeds) = (Vec::new(), Vec::new());
    for seed in 0..SEED_COUNT {
        let options = RandomOptions { max_integer_count: 3, ..RandomOptions::default() };
        let mut problem = generate_random_model(seed, &options).problem;
        problem.is_integer = vec![false; problem.column_count()].into();
        let optimum = match solve_by_enumeration(&problem) {
            Answer::Optimal(optimum) => optimum.objective,
            Answer::Infeasible => f64::INFINITY,
            Answer::Unbounded => f64::NEG_INFINITY,
        };
        let mut simplex = Simplex::new(&problem);
        let status = simplex.solve(&Limits::default());
        let tolerance = if optimum.is_finite() { 1e-6f64.max(1e-9 * optimum.abs()) } else { 0.0 };
        let certificate = simplex.certify(optimum - tolerance);
        assert!(
            certificate.bound.get_value() <= optimum.next_up(),
            "seed {seed}: {certificate:?} exceeds {optimum}"
        );
        let is_unbounded = optimum == f64::NEG_INFINITY;
        assert!(status != LpStatus::Unbounded || is_unbounded, "seed {seed}: false unbounded ray");
        let mut target = optimum - tolerance;
        if status == LpStatus::Optimal {
            // A point within the feasibility tolerance can undercut the exact optimum.
            let objective = simplex.get_objective_value();
            target = target.min(objective - 1e-6f64.max(1e-9 * objective.abs()));
            // A ray proves nothing if the tolerance of the bounds or of the rows undoes it. In the
            // second case, one row takes the violation of all rows of the ray.
            if !is_within_tolerance(&simplex, 1e-12) {
                assert_eq!(optimum, f64::INFINITY, "seed {seed}: infeasible point");
                if matches!(
                    solve_by_enumeration(&widen_problem(&problem, 1e-6)),
                    Answer::Infeasible
                ) {
                    assert!(is_within_tolerance(&simplex, 1e-6), "seed {seed}: infeasible point");
                    missed_ray_seeds.push(seed);
                }
            }
        }
        if !simplex.certify(target).bound.reaches(target)
            || (is_unbounded && status != LpStatus::Unbounded)
        {
            inexact_seeds.push((seed, status, optimum, certificate.bound));
        }
    }
    assert!(missed_ray_seeds.len() as u64 <= SEED_COUNT / 1000, "{missed_ray_seeds:?}");
    assert!(inexact_seeds.len() as u64 <= SEED_COUNT / 1000, "{inexact_seeds:#?}");
}

#[test]
fn rational_simplex_agrees_with_the_oracle() {
    let mut answer_counts = [0; 3];
    for seed in 0..3000 {
        let options = RandomOptions { max_integer_count: 3, ..RandomOptions::default() };
        let mut problem = generate_random_model(seed, &options).problem;
        problem.is_integer = vec![false; problem.column_count()].into();
        match (solve_exactly(&problem, &|| false), solve_by_enumeration(&problem)) {
            (ExactResult::Optimal(mut values), Answer::Optimal(optimum)) => {
                let error = problem.verify_solution(&mut values).unwrap() - optimum.objective;
                assert!(error.abs() <= 1e-9 * optimum.objective.abs().max(1.0), "seed {seed}");
                answer_counts[0] += 1;
            }
            (ExactResult::Infeasible, Answer::Infeasible) => answer_counts[1] += 1,
            (ExactResult::Unbounded(_), Answer::Unbounded) => answer_counts[2] += 1,
            (result, answer) => panic!("seed {seed}: {result:?}, expected {answer:?}"),
        }
    }
    assert!(answer_counts.iter().all(|&count| count > 10), "{answer_counts:?}");
}
