//! Compares the simplex with exact rational solutions of small LPs, badly scaled ones included.

use shunter_acceptance::accept_solution;
use shunter_generate::random::{
    Answer, RandomOptions, generate_random_model, solve_by_enumeration,
};
use shunter_model::Problem;
use shunter_relax::{ExactResult, Limits, LpStatus, Simplex, solve_exactly};

const SEED_COUNT: usize = 8000;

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

fn is_feasible_within_tolerance(problem: &Problem) -> bool {
    let shift_limits =
        |limits: &[f64], shift: f64| limits.iter().map(|limit| limit + shift).collect();
    let widened = Problem {
        row_lower: shift_limits(&problem.row_lower, -1e-6),
        row_upper: shift_limits(&problem.row_upper, 1e-6),
        column_lower: shift_limits(&problem.column_lower, -1e-6),
        column_upper: shift_limits(&problem.column_upper, 1e-6),
        ..problem.clone()
    };
    !matches!(solve_by_enumeration(&widened), Answer::Infeasible)
}

/// The seeds whose result is valid, but not the exact one.
#[derive(Debug, Default)]
struct InexactSeeds {
    weak_bounds: Vec<u64>,
    /// `Optimal` for an LP that only the tolerance makes feasible, with a violation above the tolerance.
    concentrated_violations: Vec<u64>,
    /// `Optimal` for an LP that is infeasible even with the tolerance.
    missed_rays: Vec<u64>,
}

#[test]
fn certified_bounds_never_exceed_the_exact_optimum_and_nearly_always_meet_it() {
    let seeds = check_random_problems();
    assert!(seeds.weak_bounds.len() <= SEED_COUNT / 1000, "{seeds:?}");
    assert!(seeds.concentrated_violations.len() <= 3 * SEED_COUNT / 1000, "{seeds:?}");
}

#[test]
fn lp_that_is_infeasible_with_the_tolerance_has_a_ray() {
    let missed_rays = check_random_problems().missed_rays;
    assert!(missed_rays.is_empty(), "missed_rays={missed_rays:?}");
}

fn check_random_problems() -> InexactSeeds {
    let mut seeds = InexactSeeds::default();
    for seed in 0..SEED_COUNT as u64 {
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
                let coefficient_sum: f64 =
                    problem.rows.values.iter().map(|value| value.abs()).sum();
                let violations =
                    shunter_acceptance::find_violations(&problem, simplex.get_column_values());
                let violation = (violations.iter())
                    .filter(|item| item.kind != shunter_model::ViolationKind::Integrality)
                    .map(|item| (item.value - item.limit).abs())
                    .fold(0.0, f64::max);
                assert!(violation <= 1e-6 * coefficient_sum, "seed {seed}: violation={violation}");
                if is_feasible_within_tolerance(&problem) {
                    seeds.concentrated_violations.push(seed);
                } else {
                    assert!(is_within_tolerance(&simplex, 1e-6), "seed {seed}: infeasible point");
                    seeds.missed_rays.push(seed);
                }
            }
        }
        if !simplex.certify(target).bound.reaches(target)
            || (is_unbounded && status != LpStatus::Unbounded)
        {
            seeds.weak_bounds.push(seed);
        }
    }
    seeds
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
                let error = accept_solution(&problem, &mut values).unwrap() - optimum.objective;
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
