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

#[cfg(test)]
mod tests {
    use shunter_client::{JobOptions, JobState, JobUpdate};
    use shunter_ledger::Action;
    use shunter_model::parse_model;

    use super::*;
    use crate::service::{Submission, tests::start_coordinator};

    const TIMEOUT: Duration = Duration::from_secs(60);

    #[tokio::test]
    async fn no_cancel_or_change_of_limits_waits_for_a_restart() {
        let (coordinator, members, _directory) = start_coordinator(4..=4).await;
        let service = Service::new(coordinator, members);
        for _ in 0..2 {
            let text = "Minimize\n x\nSubject To\n x >= 1\nEnd\n";
            let model = parse_model(text.as_bytes(), "model.lp", None).unwrap();
            let options = JobOptions { relax_rows: vec!["*".into()], ..JobOptions::default() };
            let (start, fix, decomposition, variable_keys) = Default::default();
            let submission =
                Submission { model, options, start, fix, decomposition, variable_keys };
            service.submit_job(submission, None).await.unwrap();
        }
        // The lock stands for the restart of a large model.
        let guard = service.restart_lock.lock().await;
        service.coordinator.propose(Action::AdoptRules(Rules::LATEST)).await.unwrap();
        let cancelled = timeout(TIMEOUT, service.cancel_job("2", None)).await.unwrap().unwrap();
        assert_eq!(cancelled.status, JobState::Cancelled);
        let update = JobUpdate { priority: Some(7), ..JobUpdate::default() };
        let reply = timeout(TIMEOUT, service.update_job("1", update, None)).await;
        assert_eq!(reply.expect("the update waits").unwrap().options.priority, 7);

        drop(guard);
        let record = service.read_job(JobId(1), |job| job.record.clone()).await.unwrap();
        assert!(record.status.is_active() && record.get_rules() == Rules::LATEST);
        assert_eq!(record.spec.options.priority, 7);
    }
}
