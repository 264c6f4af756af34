//! Completes a plan for each level that it improves, other than the one that it was found for.
//!
//! A plan's rounding errors are negligible only under the costs that it was completed for. If they lowered the
//! value of another level, no exact point would meet the limit of that level.

use shunter_ledger::{Action, BlobHash, Incumbent, JobId, LedgerError, compare_level_values};
use shunter_search::CompletedStart;
use shunter_transport::run_blocking;

use crate::{Coordinator, CoordinatorError, trivial_solution::complete_accepted_solution};

impl Coordinator {
    /// Returns the command that commits `plan`, a solution of the current search of `job_id`.
    pub(crate) async fn build_commit_action(
        &self,
        job_id: JobId,
        plan: Incumbent,
    ) -> Result<Action, CoordinatorError> {
        let levels = self.read_local(|ledger| {
            Ok::<_, LedgerError>(ledger.get_job(job_id)?.list_improved_levels(&plan))
        })?;
        let mut completions = Vec::new();
        for (index, model) in levels {
            let completion = self.find_worse_completion(&plan, index, model).await?;
            completions.extend(completion.map(|completion| (index, completion)));
        }
        Ok(match completions.is_empty() {
            true => Action::CommitSolution(job_id, plan),
            false => Action::CommitSolutionWithCompletions(job_id, plan, completions),
        })
    }

    /// Returns the completion of `plan` for the level with `index` and `model`, if its objective is worse.
    async fn find_worse_completion(
        &self,
        plan: &Incumbent,
        index: usize,
        model: BlobHash,
    ) -> Result<Option<Incumbent>, CoordinatorError> {
        let _memory = self.acquire_solution_memory(model).await;
        let values = self.get_solution_values(plan).await?;
        let (problem, _, permit) = self.load_problem(model).await?;
        // `build_incumbent` loads the problem again, so it must not wait for this permit.
        let complete = move || {
            let (_permit, problem) = (permit, problem);
            complete_accepted_solution(&problem, values)
        };
        let is_worse = |completed: &CompletedStart| {
            compare_level_values(completed.objective, plan.level_objectives[index]).is_gt()
        };
        let Some(CompletedStart { objective, values, .. }) =
            run_blocking(complete).await.filter(is_worse)
        else {
            return Ok(None);
        };
        Ok(self.build_incumbent(model, plan.base_blob, Some(objective), values).await?.ok())
    }
}
