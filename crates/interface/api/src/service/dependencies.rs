//! Releases a job when the job of its `after` has ended, and reads `start_job` again when a job starts.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use shunter_client::{ApiError, JobStatus};
use shunter_coordinator::CoordinatorError;
use shunter_ledger::{
    Action, CheckedStart, JobId, JobRecord, Ledger, RetainedPlan, Rules, StartSource,
};
use shunter_transport::run_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::{JobPart, Service, change::StartFindings, error::convert_error, status::JobMetadata};
use crate::http::memory::Demand;

/// The warnings about a start have this prefix.
const START_PREFIX: &str = "start: ";
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// The model of `start_job`, its decoded names, and its solution by name.
const SOURCE_COPY_COUNT: usize = 3;
/// Each search visits the whole queue.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(20);

fn is_release_due(record: &JobRecord, ledger: &Ledger) -> bool {
    match record.relations.predecessor {
        Some(id) => !ledger.get_job(id).is_ok_and(|job| job.record.status.is_active()),
        None => record.relations.start_source.is_some() && record.is_running(),
    }
}

/// The latest error of each job that the leader could not release, and the time of its next attempt.
#[derive(Default)]
pub(super) struct ReleaseFailures(Mutex<BTreeMap<JobId, (ApiError, Instant)>>);

impl ReleaseFailures {
    pub fn describe_failure(&self, record: &JobRecord, job: &mut JobStatus) {
        if let Some(source) = record.relations.start_source.filter(|_| record.status.is_active())
            && let Some((error, _)) = self.0.lock().get(&record.id)
        {
            let reason = format!("retrying to read the solution of job {}: {error}", source.job);
            match record.relations.predecessor {
                Some(_) => job.waiting_reason = Some(reason),
                None => job.warnings.push(format!("{START_PREFIX}{reason}")),
            }
        }
    }
}

impl Service {
    /// Never returns.
    pub(super) async fn release_jobs(self) {
        let (mut changes, failures) =
            (self.coordinator.subscribe_changes(), &self.release_failures.0);
        let find_record = |ledger: &Ledger| {
            let mut failures = failures.lock();
            let is_due =
                |record: &JobRecord| record.status.is_active() && is_release_due(record, ledger);
            failures.retain(|&id, _| ledger.get_job(id).is_ok_and(|job| is_due(&job.record)));
            // A job whose release fails does not delay the others.
            let get_retry_time =
                |record: &JobRecord| failures.get(&record.id).map(|failure| failure.1);
            let records =
                ledger.iter_queue().map(|job| &job.record).filter(|record| is_due(record));
            let record = records.min_by_key(|record| get_retry_time(record))?;
            get_retry_time(record).is_none_or(|time| Instant::now() >= time).then(|| record.clone())
        };
        loop {
            if self.is_leader()
                && let Some(record) =
                    self.coordinator.get_replica().with_state(|state| find_record(&state.0))
            {
                let started_at = Instant::now();
                if let Err(error) = self.release_job(record.id).await {
                    tracing::warn!(job = record.id.0, %error, "cannot release the job; retrying");
                    let retry_at = Instant::now() + RETRY_DELAY.max(started_at.elapsed());
                    failures.lock().insert(record.id, (error, retry_at));
                }
                continue;
            }
            sleep(MIN_SEARCH_INTERVAL).await;
            let has_failures = self.is_leader() && !failures.lock().is_empty();
            match has_failures {
                true => _ = timeout(RETRY_DELAY, changes.changed()).await,
                false => changes.changed().await.expect("the coordinator holds the sender"),
            }
        }
    }

    /// Every error leaves the job as it is. Only a plan that does not exist any more is given up, with a warning.
    async fn release_job(&self, id: JobId) -> Result<(), ApiError> {
        // The read completes a pending upgrade of the job, whose restart replaces the metadata too.
        let record = &self.read_record(id).await?;
        let mut action = Action::ReleaseJob(record.id, None);
        if let Some(source) = record.relations.start_source {
            let mut metadata = JobMetadata::decode(record)?;
            let start =
                self.prepare_later_start(record, source, &mut metadata).await?.map(Box::new);
            let metadata = serde_json::to_vec(&metadata).map_err(ApiError::failed)?;
            action = match record.get_rules() >= Rules::Version5 && record.spec.metadata != metadata
            {
                true => Action::ReleaseJobWithMetadata(record.id, start, metadata.into()),
                false => Action::ReleaseJob(record.id, start),
            };
        }
        match self.coordinator.propose(action).await {
            // The ledger refuses the action only if the job has ended.
            Ok(_) | Err(CoordinatorError::Ledger(_)) => Ok(()),
            Err(error) => Err(convert_error(error)),
        }
    }

    /// Returns the solution of `source`, unless it is the one that the submit has read. Describes it in `metadata`.
    async fn prepare_later_start(
        &self,
        record: &JobRecord,
        source: StartSource,
        metadata: &mut JobMetadata,
    ) -> Result<Option<CheckedStart>, ApiError> {
        let is_stored = |plan: &RetainedPlan| {
            plan.list_blobs().into_iter().all(|hash| self.contains_blob(hash))
        };
        let find_plan = |ledger: &Ledger| match ledger.get_job(source.job) {
            Ok(job) => {
                (RetainedPlan::from_job(job).filter(is_stored), job.record.levels.is_empty())
            }
            Err(_) => {
                let job = ledger.get_job(record.id).ok();
                (
                    job.and_then(|job| job.record.relations.retained_plan.clone())
                        .filter(is_stored),
                    false,
                )
            }
        };
        let (plan, has_one_level) =
            self.coordinator.read(find_plan).await.map_err(convert_error)?;
        // With levels, plans that differ can have equal objectives.
        if has_one_level
            && plan.as_ref().is_some_and(|plan| Some(plan.solution.objective) == source.objective)
        {
            return Ok(None);
        }
        let Some(plan) = plan else {
            let warning = match source.objective {
                Some(_) => format!(
                    "{START_PREFIX}the solution of job {} is lost, so this job has the one from its submit",
                    source.job
                ),
                None => format!("{START_PREFIX}job {} has no solution to start from", source.job),
            };
            metadata.warnings.retain(|other| *other != warning);
            metadata.warnings.push(warning);
            return Ok(None);
        };
        let source_bytes = self.coordinator.measure_blob(plan.model).await.unwrap_or(0);
        let peak_bytes = self.estimate_demand(record, JobPart::Names).await.peak_bytes
            + SOURCE_COPY_COUNT * source_bytes;
        // The submit has admitted both models.
        let _memory = self.reserve_task_memory(Demand { required_bytes: 0, peak_bytes }).await?;
        let keys = self.load_variable_keys(record).await?;
        let source_model = (plan.model, self.load_model_blob(plan.model).await?);
        let values = self.load_incumbent(&plan.solution).await?;
        let solution = self.name_values(source_model, values, !keys.is_empty()).await?;
        let model = self.load_model(record).await?;
        let solution =
            run_blocking(move || solution.rename_variables(&model.linear.column_names, &keys))
                .await;
        let (spec, start) = self.prepare_level_start(record, solution).await?;
        let StartFindings { blob, name_match, warnings } = StartFindings::new(&start);
        (metadata.start_blob, metadata.start_match) = (Some(blob), Some(name_match));
        metadata.warnings.retain(|warning| !warning.starts_with(START_PREFIX));
        metadata.warnings.extend(warnings);
        if record.starts.iter().any(|earlier| earlier.blob == blob) {
            return Ok(None);
        }
        self.check_start(&spec, start).await.map(Some)
    }
}
