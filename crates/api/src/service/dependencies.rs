//! Releases a job when the job of its `after` has ended, and reads `start_job` again when a job starts.

use std::time::Duration;

use shunter_client::ApiError;
use shunter_coordinator::CoordinatorError;
use shunter_ledger::{Action, BlobHash, CheckedStart, JobRecord, Ledger};
use shunter_transport::run_blocking;
use tokio::time::sleep;

use super::{Service, error::convert_error};

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Each search visits the whole queue.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(20);

fn is_release_due(record: &JobRecord, ledger: &Ledger) -> bool {
    match record.relations.predecessor {
        Some(id) => !ledger.get_job(id).is_ok_and(|job| job.record.status.is_active()),
        None => record.relations.start_source.is_some() && record.is_running(),
    }
}

impl Service {
    /// Never returns.
    pub(super) async fn release_jobs(self) {
        let mut changes = self.coordinator.subscribe_changes();
        let find_record = |ledger: &Ledger| {
            ledger
                .iter_queue()
                .map(|job| &job.record)
                .find(|record| is_release_due(record, ledger))
                .cloned()
        };
        loop {
            if self.is_leader()
                && let Some(record) =
                    self.coordinator.get_replica().with_state(|state| find_record(&state.0))
            {
                if let Err(error) = self.release_job(&record).await {
                    tracing::warn!(job = record.id.0, %error, "cannot release the job; retrying");
                    sleep(RETRY_DELAY).await;
                }
                continue;
            }
            sleep(MIN_SEARCH_INTERVAL).await;
            changes.changed().await.expect("the coordinator holds the sender");
        }
    }

    async fn release_job(&self, record: &JobRecord) -> Result<(), ApiError> {
        let start = match self.prepare_later_start(record).await {
            Err(error) if !error.is_transient() => {
                tracing::warn!(job = record.id.0, %error, "cannot read the solution of start_job again");
                None
            }
            start => start?,
        };
        match self.coordinator.propose(Action::ReleaseJob(record.id, start.map(Box::new))).await {
            // The ledger refuses the action only if the job has ended.
            Ok(_) | Err(CoordinatorError::Ledger(_)) => Ok(()),
            Err(error) => Err(convert_error(error)),
        }
    }

    /// Returns the solution of `start_job`, unless it is the one that the submit has read.
    async fn prepare_later_start(
        &self,
        record: &JobRecord,
    ) -> Result<Option<CheckedStart>, ApiError> {
        let Some(source) = record.relations.start_source else { return Ok(None) };
        // With levels, plans that differ can have equal objectives.
        let source_record = self.read_record(source.job).await?;
        let objective = source_record.get_best_objective();
        if objective == source.objective && (source_record.levels.is_empty() || objective.is_none())
        {
            return Ok(None);
        }
        let keys = self.load_variable_keys(record).await?;
        let (_, solution) = self.load_keyed_solution(source.job, !keys.is_empty()).await?;
        let model = self.load_model(record).await?;
        let solution =
            run_blocking(move || solution.rename_variables(&model.linear.column_names, &keys))
                .await;
        let (spec, start) = self.prepare_level_start(record, solution).await?;
        let blob = BlobHash::hash_bytes(&start.blob);
        if record.starts.iter().any(|earlier| earlier.blob == blob) {
            return Ok(None);
        }
        self.check_start(&spec, start).await.map(Some)
    }
}
