//! Keeps an active job readable while its restart by the upgrade fails, as on full disks, or is slow.

use std::{pin::pin, time::Duration};

use shunter_client::{ApiError, ErrorCode};
use shunter_ledger::{Job, JobId, JobRecord, Ledger, Rules};
use tokio::time::{sleep, timeout};

use super::{Service, error::convert_error};

/// After this time, reads stop waiting for a restart.
const POSTPONEMENT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Returns `record`, which waits for its restart, without its bound and count. Unlike a retired job, it stays active.
pub(super) fn withdraw_claims(mut record: JobRecord) -> JobRecord {
    let status = record.status;
    record.withdraw_result(true);
    JobRecord { status, ..record }
}

impl Service {
    /// Runs `restart` to its end. Job `id` counts as postponed once that fails or is slow.
    pub(super) async fn run_restart(
        &self,
        id: JobId,
        restart: impl Future<Output = Result<(), ApiError>>,
    ) -> Result<(), ApiError> {
        let mut restart = pin!(restart);
        let result = timeout(POSTPONEMENT_TIMEOUT, &mut restart).await.ok();
        if result
            .as_ref()
            .is_none_or(|result| result.as_ref().is_err_and(|error| !error.is_transient()))
        {
            self.postponed_restarts.lock().insert(id);
        }
        match result {
            Some(result) => result,
            None => restart.await,
        }
    }

    pub(super) fn is_restart_postponed(&self, record: &JobRecord) -> bool {
        record.status.is_active()
            && record.needs_upgrade(Rules::LATEST)
            && self.postponed_restarts.lock().contains(&record.id)
    }

    /// As [`Self::read_job`], for a request that stores nothing. The record of a postponed job lacks its claims.
    pub(super) async fn read_record_with<T>(
        &self,
        id: JobId,
        select: impl Fn(&Job) -> T,
    ) -> Result<(JobRecord, T), ApiError> {
        let select = |job: &Job| (job.record.clone(), select(job));
        if let Some(parts) = self.read_postponed_job(self.check_job_id(id)?, &select).await? {
            return Ok(parts);
        }
        let error = tokio::select! {
            biased;
            result = self.read_job(id, &select) => match result {
                Ok(parts) => return Ok(parts),
                Err(error) => error,
            },
            () = self.wait_for_postponement(id) => {
                ApiError::new(ErrorCode::NoQuorum, format!("job {id} is being restarted; try again"))
            }
        };
        self.read_postponed_job(id, &select).await?.ok_or(error)
    }

    async fn wait_for_postponement(&self, id: JobId) {
        loop {
            sleep(POLL_INTERVAL).await;
            if self.find_local_record(id).is_some_and(|record| self.is_restart_postponed(&record)) {
                return;
            }
        }
    }

    async fn read_postponed_job<T>(
        &self,
        id: JobId,
        select: impl Fn(&Job) -> (JobRecord, T),
    ) -> Result<Option<(JobRecord, T)>, ApiError> {
        if !self.postponed_restarts.lock().contains(&id) {
            return Ok(None);
        }
        let find_parts = |ledger: &Ledger| {
            ledger.get_job(id).ok().filter(|job| self.is_restart_postponed(&job.record)).map(select)
        };
        let parts = self.coordinator.read(find_parts).await.map_err(convert_error)?;
        Ok(parts.map(|(record, part)| (withdraw_claims(record), part)))
    }
}
