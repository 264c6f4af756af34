//! Turns a stale plan, such as last week's, into a solution of a large problem.

use shunter_model::Problem;
use shunter_task::{Job, TaskContext};

use crate::{
    attempt::Attempt,
    chain::ChainStructure,
    dive::{DiveStart, RepairedDive},
    dive_variants::START_DIVE,
};

/// Repairs `values`, submits the result and offers it to the population of `job`. The values are
/// finite, with 0 for an undecided column. Returns whether that gave a solution.
pub fn repair_start(
    context: &mut dyn TaskContext,
    job: &Job,
    problem: &Problem,
    values: &[f64],
) -> bool {
    let structure = &ChainStructure::new(problem);
    let mut attempt = Attempt::new(context, job, problem, structure);
    let values = &structure.round_point(problem, values);
    if attempt.repair_point(values).is_some() {
        return true;
    }
    let start = DiveStart { relaxation: problem, values, duals: &vec![0.0; problem.row_count()] };
    RepairedDive::new(&mut attempt, problem, start, START_DIVE)
        .find_solution(&mut attempt)
        .is_some()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{TestContext, build_circulation_problem};

    fn repair_values(problem: &Problem, values: &[f64]) -> Vec<f64> {
        let job = Job::new(1, true, |_| {});
        assert!(repair_start(&mut TestContext::new(problem, &job, 1), &job, problem, values));
        job.take_candidates().pop().unwrap().values.to_vec()
    }

    #[test]
    fn completes_an_empty_plan_and_keeps_most_of_a_damaged_one() {
        let problem = build_circulation_problem(4);
        let mut plan = repair_values(&problem, &vec![0.0; problem.column_count()]);
        plan[..24].fill(0.0);
        assert!(problem.verify_solution(&mut plan.clone()).is_err());
        let repaired = repair_values(&problem, &plan);
        let changed_count = plan.iter().zip(&repaired).filter(|(old, new)| old != new).count();
        assert!(
            changed_count < plan.len() / 4,
            "{changed_count} of {} columns changed",
            plan.len()
        );
    }
}
