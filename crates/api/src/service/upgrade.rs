//! Moves the running job to the current rule version, if an earlier version began it.

use std::time::Duration;

use shunter_client::{ApiError, JobState, JobStatus};
use shunter_coordinator::Phase;
use shunter_ledger::{Action, JobId, JobRecord, JobUpgrade, RULE_VERSION};
use shunter_tree::is_bound_undercut;
use tokio::time::sleep;

use super::{
    Service,
    error::convert_error,
    parse_job_id,
    solution::is_feasible_within_limit,
    start::run_preparation,
    status::{JobMetadata, convert_state, get_sense},
};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const INVALID_SOLUTION_MESSAGE: &str = "the solution of an earlier version breaks the current \
    tolerances or the cutoff; solve the model as a new job, with that solution as --start";
const MISSING_BOUNDS_MESSAGE: &str = "an earlier version did not store the bounds that --fix \
    replaced, and the rule for amplified violations needs them; solve the model as a new job";

impl Service {
    /// Calls [`Self::upgrade_running_job`] after each change, until the coordinator stops.
    pub fn spawn_job_upgrades(&self) {
        let (service, mut changes) = (self.clone(), self.coordinator.subscribe_changes());
        changes.mark_changed();
        self.coordinator.spawn_task(async move {
            while changes.changed().await.is_ok() {
                while let Err(error) = service.upgrade_running_job().await {
                    tracing::warn!(%error, "cannot upgrade the job of an earlier version; retrying");
                    sleep(RETRY_DELAY).await;
                }
            }
        });
    }

    /// Leaves a stored search running, unless its model, its solution or its bounds are known to be wrong.
    pub async fn upgrade_running_job(&self) -> Result<(), ApiError> {
        let mut checked_id = self.checked_inherited_job.lock().await;
        let propose = async |action| self.coordinator.propose(action).await.map_err(convert_error);
        while let Some(record) = self.find_job_to_upgrade(*checked_id) {
            let id = record.id;
            let has_search = record.presolved_blob.is_some();
            if !has_search && !self.is_scheduler_before_presolve(id) {
                // The scheduler can still propose results of the discarded search.
                sleep(POLL_INTERVAL).await;
                continue;
            }
            // The stored objective may charge violations and changes that the solution lacks.
            if has_penalties(&record)?
                && let Some(values) = self.load_values(&record).await?
            {
                self.coordinator.commit_solution(id, values).await.map_err(convert_error)?;
            }
            match self.prepare_upgrade(&record).await? {
                None => _ = propose(Action::Fail(id, INVALID_SOLUTION_MESSAGE.into())).await?,
                Some(upgrade) if has_search => {
                    if upgrade.is_widened || record.statistics.uncertified_bound_count > 0 {
                        propose(Action::DiscardInheritedSearch(id)).await?;
                    }
                    *checked_id = Some(id);
                }
                Some(upgrade) => {
                    let action = Action::UpgradeJob(id, upgrade);
                    let _exclusive = self.coordinator.get_solution_lock(id).write_owned().await;
                    // The job can have reached a limit, or taken a start, during these checks.
                    if self.find_job_to_upgrade(None).is_some_and(|current| {
                        current.id == id && current.get_objective() == record.get_objective()
                    }) {
                        propose(action).await?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns whether an earlier version has ended the job with a proof that no resumption repeats.
    pub async fn has_inherited_proof(&self, job_id: &str) -> Result<bool, ApiError> {
        use JobState::{Counted, Cutoff, GapLimit, Infeasible, Optimal};
        let record = self.read_record(parse_job_id(job_id)?).await?;
        Ok(record.rule_version == 0
            && !record.is_resumable()
            && matches!(
                convert_state(record.status),
                Optimal | GapLimit | Infeasible | Cutoff | Counted
            ))
    }

    /// Returns whether the current rules refuse the solution of a job of an earlier version.
    pub async fn has_invalid_solution(&self, job_id: &str) -> Result<bool, ApiError> {
        let record = self.read_record(parse_job_id(job_id)?).await?;
        Ok(self.prepare_upgrade(&record).await?.is_none())
    }

    /// Returns whether the upgrade has failed the job because it lacks the bounds of its fixed columns.
    pub async fn has_missing_bounds(&self, job_id: &str) -> Result<bool, ApiError> {
        let record = self.read_record(parse_job_id(job_id)?).await?;
        Ok(convert_state(record.status) == JobState::Failed
            && record.message.as_deref() == Some(MISSING_BOUNDS_MESSAGE))
    }

    /// Returns the job's `relax_rows` with its default penalty stated, so that a new job has its objective.
    pub async fn list_stated_relaxations(&self, job_id: &str) -> Result<Vec<String>, ApiError> {
        let record = self.read_record(parse_job_id(job_id)?).await?;
        let patterns = JobMetadata::decode(&record)?.options.relax_rows;
        Ok(patterns)
    }

    /// Returns whether `result`, from another search of the same model, refutes the job's bound, count
    /// or objective.
    pub async fn is_proof_refuted(
        &self,
        job_id: &str,
        result: &JobStatus,
    ) -> Result<bool, ApiError> {
        let record = self.read_record(parse_job_id(job_id)?).await?;
        if let Some(count) = result.solution_count {
            let is_final = result.status == JobState::Counted;
            return Ok(count > record.solution_count || is_final && count < record.solution_count);
        }
        let convert = |value| get_sense(&result.model).convert_objective(value);
        let is_bound_refuted = result.objective.map(convert).is_some_and(|objective| {
            record.incumbent.is_none() || is_bound_undercut(record.bound, objective)
        });
        let proven_bound = match result.status {
            JobState::Optimal | JobState::GapLimit => result.bound.map(convert),
            JobState::Infeasible | JobState::Cutoff => Some(f64::INFINITY),
            _ => None,
        };
        let is_objective_refuted = (proven_bound.zip(record.get_objective()))
            .is_some_and(|(bound, objective)| is_bound_undercut(bound, objective));
        Ok(is_bound_refuted || is_objective_refuted)
    }

    fn find_job_to_upgrade(&self, checked_id: Option<JobId>) -> Option<JobRecord> {
        let record = self.coordinator.get_replica().with_state(|state| {
            let record = &state.0.get_running_job()?.record;
            let is_due = record.presolved_blob.is_none() || checked_id != Some(record.id);
            (record.rule_version == 0 && is_due).then(|| record.clone())
        });
        record.filter(|_| self.is_leader())
    }

    fn is_scheduler_before_presolve(&self, id: JobId) -> bool {
        let summary = self.coordinator.get_summary();
        summary.job.as_ref().is_some_and(|job| job.job_id == id && job.phase == Phase::Presolve)
    }

    /// Returns `None` if the current rules refuse the job's solution.
    async fn prepare_upgrade(&self, record: &JobRecord) -> Result<Option<JobUpgrade>, ApiError> {
        let (model, values) = (self.load_model(record).await?, self.load_values(record).await?);
        let limit = record.spec.options.objective_limit;
        let check_values = move |_: &_| {
            values.is_none_or(|mut values| {
                is_feasible_within_limit(&model.linear.problem, &mut values, limit)
            })
        };
        let upgrade =
            JobUpgrade { rule_version: RULE_VERSION, model: record.spec.model, is_widened: false };
        Ok(run_preparation(check_values).await.then_some(upgrade))
    }
}

fn has_penalties(record: &JobRecord) -> Result<bool, ApiError> {
    let options = JobMetadata::decode(record)?.options;
    Ok(!options.relax_rows.is_empty() || options.change_penalty.is_some())
}
