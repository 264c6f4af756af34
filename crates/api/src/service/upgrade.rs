//! Moves the running job to the current rule version, if an earlier version began it.

use std::time::Duration;

use shunter_client::ApiError;
use shunter_coordinator::Phase;
use shunter_ledger::{Action, JobId, JobRecord, JobSpec, JobUpgrade};
use shunter_model::{Array, DecodeError, decode_row_blocks};
use shunter_reformulate::JobModel;
use tokio::time::sleep;

use super::{
    Service,
    error::convert_error,
    start::{prepare_start, run_preparation},
};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_DELAY: Duration = Duration::from_secs(1);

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
            if record.presolved_blob.is_some() {
                let upgrade = self.prepare_upgrade(&record).await?;
                if upgrade.model != record.spec.model
                    || !upgrade.confirms_incumbent()
                    || record.statistics.uncertified_bound_count > 0
                {
                    propose(Action::DiscardInheritedSearch(id)).await?;
                }
                *checked_id = Some(id);
            } else if self.is_scheduler_before_presolve(id) {
                let _exclusive = self.coordinator.get_solution_lock(id).write_owned().await;
                propose(Action::UpgradeJob(id, self.prepare_upgrade(&record).await?.into()))
                    .await?;
            } else {
                // The scheduler can still propose results of the discarded search.
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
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

    async fn prepare_upgrade(&self, record: &JobRecord) -> Result<JobUpgrade, ApiError> {
        let stored_blob = Array::from_owner(self.get_blob(record.spec.model).await?);
        let values = self.load_values(record).await?;
        let normalize_model = move |_: &_| {
            let mut model = JobModel::decode_blob(stored_blob.clone())?;
            let (problem, mut blob) = (model.linear.problem.normalize_integer_parts(), None);
            if problem != model.linear.problem {
                model.linear.problem = problem;
                blob = Some(model.encode_blob_with_blocks(&decode_row_blocks(stored_blob)?));
            }
            let start = values.map(|values| prepare_start(&model, &model.name_solution(&values)));
            Ok::<_, DecodeError>((blob, start))
        };
        let (blob, start) = run_preparation(normalize_model).await.map_err(ApiError::failed)?;
        let model = match blob {
            Some(blob) => self.put_blob(blob.into()).await?,
            None => record.spec.model,
        };
        let spec = JobSpec { model, ..record.spec.clone() };
        let start = match start {
            Some(start) => Some(self.check_start(&spec, start, Duration::MAX).await?),
            None => None,
        };
        Ok(JobUpgrade::new(model, record.get_objective().zip(start)))
    }
}
