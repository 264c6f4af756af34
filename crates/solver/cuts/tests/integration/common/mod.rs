//! The exact check of a cut.

use shunter_cuts::Cut;
use shunter_generate::random::{Answer, solve_by_enumeration};
use shunter_model::Problem;

pub fn get_seed_count(default: u64) -> u64 {
    std::env::var("SHUNTER_SEED_COUNT").map_or(default, |text| text.parse().unwrap())
}

/// Maximizes the left-hand side of `cut` exactly over the feasible points.
pub fn assert_valid(problem: &Problem, cut: &Cut, label: &str) {
    let mut objective = vec![0.0; problem.column_count()];
    cut.get_vector().iter().for_each(|(column, value)| objective[column] = -value);
    match solve_by_enumeration(&Problem {
        objective: objective.into(),
        objective_offset: cut.upper,
        ..problem.clone()
    }) {
        Answer::Optimal(optimum) => {
            assert!(optimum.objective >= 0.0, "{label}: {cut:?} cuts off {optimum:?}")
        }
        answer => assert_eq!(answer, Answer::Infeasible, "{label}: {cut:?}"),
    }
}
