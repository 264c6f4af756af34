//! Moves the running job to the current rule version, if an earlier version began it.

use std::{sync::atomic::AtomicBool, time::Duration};

use shunter_client::{ApiError, JobState, JobStatus};
use shunter_coordinator::Phase;
use shunter_ledger::{Action, BlobHash, JobId, JobRecord, JobUpgrade, RULE_VERSION};
use shunter_model::{Array, DecodeError, Logic, Problem, decode_row_blocks};
use shunter_reformulate::JobModel;
use shunter_search::{
    SolveOptions, SolveStatus, StartAccuracy, amplifies_tolerance, check_start_accuracy,
    find_amplified_violations, find_strict_violations, solve_until_stopped,
};
use shunter_tree::is_bound_undercut;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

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
/// Limits the search for a solution that meets the rule for amplified violations.
const RULE_SEARCH_TIMEOUT: Duration = Duration::from_secs(10);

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
                    let needs_bounds = tokio::select! {
                        result = self.needs_unfixed_bounds(&record, upgrade.model) => result?,
                        () = self.wait_for_job_stop(id) => continue,
                    };
                    let action = match needs_bounds {
                        true => Action::Fail(id, MISSING_BOUNDS_MESSAGE.into()),
                        false => Action::UpgradeJob(id, upgrade),
                    };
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
        if patterns.is_empty() {
            return Ok(patterns);
        }
        self.load_model(&record).await?.state_default_penalty(&patterns).map_err(ApiError::failed)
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

    /// Returns once job `id` no longer awaits its upgrade by this replica.
    async fn wait_for_job_stop(&self, id: JobId) {
        while self.find_job_to_upgrade(None).is_some_and(|record| record.id == id) {
            sleep(POLL_INTERVAL).await;
        }
    }

    fn is_scheduler_before_presolve(&self, id: JobId) -> bool {
        let summary = self.coordinator.get_summary();
        summary.job.as_ref().is_some_and(|job| job.job_id == id && job.phase == Phase::Presolve)
    }

    /// Returns whether the job's result may depend on the bounds that its fixings replaced, which
    /// rule version 0 did not store. `model` is the normalized model of `record`.
    async fn needs_unfixed_bounds(
        &self,
        record: &JobRecord,
        model: BlobHash,
    ) -> Result<bool, ApiError> {
        if JobMetadata::decode(record)?.model.fixed_count == 0 {
            return Ok(false);
        }
        let blob = Array::from_owner(self.get_blob(model).await?);
        let values = self.load_values(record).await?;
        let check_rule = move |cancellation: &_| {
            Problem::decode_blob(blob)
                .map(|problem| is_rule_undecided(&problem, values, cancellation))
        };
        run_preparation(check_rule).await.map_err(ApiError::failed)
    }

    /// Returns `None` if the current rules refuse the job's solution.
    async fn prepare_upgrade(&self, record: &JobRecord) -> Result<Option<JobUpgrade>, ApiError> {
        let stored_blob = Array::from_owner(self.get_blob(record.spec.model).await?);
        let (values, limit) =
            (self.load_values(record).await?, record.spec.options.objective_limit);
        let normalize_model = move |_: &_| {
            let mut model = JobModel::decode_blob(stored_blob.clone())?;
            let (problem, mut blob) = (model.linear.problem.normalize_integer_parts(), None);
            if values.is_some_and(|values| !is_solution_valid(&problem, values, limit)) {
                return Ok(None);
            }
            // The rest of the normalization only tightens and scales rows.
            let mut snapped = model.linear.problem.clone();
            snapped.snap_integer_parts(&mut Logic::default());
            let is_widened = has_wider_limits(&snapped, &model.linear.problem);
            if problem != model.linear.problem {
                model.linear.problem = problem;
                blob = Some(model.encode_blob_with_blocks(&decode_row_blocks(stored_blob)?));
            }
            Ok::<_, DecodeError>(Some((blob, is_widened)))
        };
        let result = run_preparation(normalize_model).await.map_err(ApiError::failed)?;
        let Some((blob, is_widened)) = result else { return Ok(None) };
        let model = match blob {
            Some(blob) => self.put_blob(blob.into()).await?,
            None => record.spec.model,
        };
        Ok(Some(JobUpgrade { rule_version: RULE_VERSION, model, is_widened }))
    }
}

fn has_penalties(record: &JobRecord) -> Result<bool, ApiError> {
    let options = JobMetadata::decode(record)?.options;
    Ok(!options.relax_rows.is_empty() || options.change_penalty.is_some())
}

/// Applies the rules of `shunter check`, and the job's cutoff.
fn is_solution_valid(
    problem: &Problem,
    mut values: Vec<f64>,
    objective_limit: Option<f64>,
) -> bool {
    is_feasible_within_limit(problem, &mut values, objective_limit)
        && find_strict_violations(problem, &values).is_empty()
        && find_amplified_violations(problem, &values, 1).is_empty()
}

/// Returns whether `problem` amplifies the tolerance, and may have only solutions that break that rule.
/// The solutions of the model without the fixings then decide whether it applies.
fn is_rule_undecided(
    problem: &Problem,
    values: Option<Vec<f64>>,
    cancellation: &CancellationToken,
) -> bool {
    let meets_rule = |values: &[f64]| {
        check_start_accuracy(problem, values, &AtomicBool::new(false)) != StartAccuracy::Unconfirmed
    };
    if !amplifies_tolerance(problem) || values.as_deref().is_some_and(meets_rule) {
        return false;
    }
    let objective = vec![0.0; problem.column_count()].into();
    let feasibility_problem = Problem { objective, objective_offset: 0.0, ..problem.clone() };
    let options = SolveOptions { time_limit: Some(RULE_SEARCH_TIMEOUT), ..SolveOptions::default() };
    let result =
        solve_until_stopped(&feasibility_problem, &options, &|| cancellation.is_cancelled());
    match result.values {
        Some(solution) => !meets_rule(&solution),
        None => values.is_some() || result.status != SolveStatus::Infeasible,
    }
}

fn has_wider_limits(problem: &Problem, stored: &Problem) -> bool {
    [
        (&problem.row_lower, &stored.row_lower),
        (&stored.row_upper, &problem.row_upper),
        (&problem.column_lower, &stored.column_lower),
        (&stored.column_upper, &problem.column_upper),
    ]
    .iter()
    .any(|(first, second)| first.iter().zip(second.iter()).any(|(first, second)| first < second))
}
