//! Turns a stale plan, such as last week's, into a solution of a large problem.

use shunter_model::Problem;
use shunter_task::{Job, OfferedPlan, StartPlan, TaskContext};

use crate::{
    attempt::Attempt,
    chain::{ChainStructure, RepairState},
    dive::{DiveStart, RepairedDive},
    dive_variants::START_DIVE,
    nearest_point::NearestPoint,
};

/// After this many interrupted runs of the chains, only the dive repairs a start, because it can be resumed.
const MAX_CHAIN_RUN_COUNT: usize = 4;

/// Returns a feasible point that chains reach from `values`, or else the point at which they stalled.
/// `context` has to verify points of `problem`. With `is_urgent`, the chains fail less often and lose more.
pub fn find_feasible_point(
    context: &mut dyn TaskContext,
    problem: &Problem,
    values: &[f64],
    is_urgent: bool,
) -> Result<Vec<f64>, Vec<f64>> {
    let (job, structure) = (&Job::new(1, true, |_| {}), &ChainStructure::new(problem));
    let stalled = NearestPoint::default();
    let attempt = Attempt::new(context, job, problem, structure);
    Attempt { is_polished: false, is_urgent, nearest_point: Some(&stalled), ..attempt }
        .repair_point(values);
    let solution = job.take_candidates().pop().map(|solution| solution.values.to_vec());
    solution.ok_or_else(|| {
        stalled.take_repair().as_ref().map_or(values, RepairState::get_values).to_vec()
    })
}

impl Attempt<'_> {
    /// Returns the objective of the repaired `values`. `dive` keeps the state across a stop request.
    pub fn repair_start(
        &mut self,
        plan: &mut StartPlan,
        dive: &mut Option<RepairedDive>,
    ) -> Option<f64> {
        let (problem, values) =
            (self.problem, &self.structure.round_point(self.problem, &plan.values));
        let relaxation = self.capped_problem.unwrap_or(problem);
        let start = DiveStart { relaxation, values, duals: &vec![0.0; problem.row_count()] };
        if plan.chain_run_count == 0 {
            // An interrupted dive belongs to the start that this one has replaced.
            *dive = None;
            let (objective, on_end) =
                (problem.compute_objective(values), Some(plan.on_end.clone()));
            self.job.queue_plan(OfferedPlan { objective, values: values.clone(), on_end });
        }
        plan.chain_run_count += usize::from(dive.is_none());
        // Chains are quick and rarely fail, but lose several percent, because they change nothing around
        // the violated rows.
        self.is_polished = false;
        let first_objective = dive.is_none().then(|| self.repair_point(values)).flatten();
        // The dive can take minutes, and the job may stop with this solution meanwhile.
        if first_objective.is_some() {
            plan.report_outcome(true);
        } else if dive.is_none() && self.should_stop() && plan.chain_run_count < MAX_CHAIN_RUN_COUNT
        {
            return None;
        }
        (self.is_polished, self.fewest_violations) = (true, problem.row_count());
        let dive =
            dive.get_or_insert_with(|| RepairedDive::new(self, relaxation, start, START_DIVE));
        dive.objective = dive.objective.or(first_objective);
        dive.find_solution(self)
    }
}

#[cfg(test)]
mod tests {
    use shunter_model::Problem;
    use shunter_task::{Job, StartPlan, TaskSource};

    use crate::ConstructionSource;
    use crate::testing::{TestContext, build_circulation_problem};

    fn repair_values(problem: &Problem, values: &[f64]) -> Vec<f64> {
        let (job, (sender, outcomes)) =
            (std::sync::Arc::new(Job::new(1, true, |_| {})), std::sync::mpsc::channel());
        let on_end = std::sync::Arc::new(move |is_repaired| sender.send(is_repaired).unwrap());
        job.offer_start(StartPlan::new(values.to_vec(), on_end));
        ConstructionSource::new(problem, job.clone())
            .run_task(&mut TestContext::new(problem, &job, 1));
        assert_eq!(outcomes.try_recv(), Ok(true));
        job.take_candidates().pop().unwrap().values.to_vec()
    }

    #[test]
    fn start_is_reported_once_at_its_first_solution() {
        let problem = build_circulation_problem(4);
        let job = std::sync::Arc::new(Job::new(1, true, |_| {}));
        let (reported_job, (sender, reports)) = (job.clone(), std::sync::mpsc::channel());
        let on_end = std::sync::Arc::new(move |is_repaired| {
            sender.send((is_repaired, reported_job.take_candidates().len())).unwrap()
        });
        job.offer_start(StartPlan::new(vec![0.0; problem.column_count()], on_end));
        ConstructionSource::new(&problem, job.clone())
            .run_task(&mut TestContext::new(&problem, &job, 1));
        assert_eq!(Vec::from_iter(reports.try_iter()), [(true, 1)]);
        assert!(job.has_candidates());
    }

    #[test]
    fn start_precedes_an_interrupted_dive() {
        let problem = build_circulation_problem(4);
        let job = std::sync::Arc::new(Job::new(1, true, |_| {}));
        job.set_relaxation(crate::testing::solve_relaxation(&problem).into());
        let source = ConstructionSource::new(&problem, job.clone());
        let mut context = TestContext::new(&problem, &job, 1);
        context.poll_limit.set(3);
        source.run_task(&mut context);
        let (sender, outcomes) = std::sync::mpsc::channel();
        let on_end = std::sync::Arc::new(move |is_repaired| sender.send(is_repaired).unwrap());
        job.offer_start(StartPlan::new(vec![0.0; problem.column_count()], on_end));
        source.run_task(&mut TestContext::new(&problem, &job, 1));
        assert_eq!(outcomes.try_recv(), Ok(true));
    }

    #[test]
    fn completes_an_empty_plan_and_keeps_most_of_a_damaged_one() {
        let problem = build_circulation_problem(4);
        let mut plan = repair_values(&problem, &vec![0.0; problem.column_count()]);
        plan[..24].fill(0.0);
        assert!(shunter_acceptance::accept_solution(&problem, &mut plan.clone()).is_err());
        let repaired = repair_values(&problem, &plan);
        let changed_count = plan.iter().zip(&repaired).filter(|(old, new)| old != new).count();
        assert!(
            changed_count < plan.len() / 4,
            "{changed_count} of {} columns changed",
            plan.len()
        );
    }
}
