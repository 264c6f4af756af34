//! Judges the stored jobs before the cluster version rises, so that no status waits for their models afterwards.

use std::{collections::HashMap, time::Duration};

use shunter_client::ApiError;
use shunter_coordinator::LedgerMachine;
use shunter_ledger::{BlobHash, JobId, JobRecord, JobUpgrade, Rules};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Service, postponed_restarts::withdraw_claims, upgraded_jobs::judge_checked_job};

const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// How long one request waits for restarts, before it shows their jobs without a bound.
const RESTART_TIMEOUT: Duration = Duration::from_secs(1);

/// The time of the submit, the model, the presolved model and the solution. No other input of a verdict changes, except
/// for the bound, whose rise invalidates none.
type VerdictKey = (u64, BlobHash, Option<BlobHash>, Option<BlobHash>);

pub(super) struct Verdict {
    key: VerdictKey,
    was_active: bool,
    upgrade: JobUpgrade,
}

impl Verdict {
    /// The key of a stopped job does not change, and is not computed again.
    fn may_be_stale(&self, record: &JobRecord) -> bool {
        let is_active = record.status.is_active();
        self.was_active != is_active || is_active && self.key != compute_verdict_key(record)
    }
}

pub(super) type Verdicts = HashMap<JobId, Verdict>;

fn compute_verdict_key(record: &JobRecord) -> VerdictKey {
    (record.submitted_unix_ms, record.spec.model, record.presolved_blob, record.get_plan_key())
}

/// Returns the argument of [`Service::check_shown_record`] for a request that begins now.
pub(super) fn compute_restart_deadline() -> Instant {
    Instant::now() + RESTART_TIMEOUT
}

impl Service {
    pub(super) fn find_verdict(&self, record: &JobRecord) -> Option<JobUpgrade> {
        let (key, verdicts) = (compute_verdict_key(record), self.upgrade_verdicts.lock());
        let verdict = verdicts.get(&record.id).filter(|verdict| verdict.key == key);
        judge_checked_job(record).or_else(|| Some(verdict?.upgrade.clone()))
    }

    fn store_verdict(&self, record: &JobRecord, upgrade: JobUpgrade) {
        let (key, was_active) = (compute_verdict_key(record), record.status.is_active());
        self.upgrade_verdicts.lock().insert(record.id, Verdict { key, was_active, upgrade });
    }

    /// Judges each job, and again when its verdict is stale. Returns when the ledger has the latest rules.
    pub(super) async fn prepare_verdicts(self) {
        let replica = self.coordinator.get_replica();
        let list_unjudged_ids = |LedgerMachine(ledger): &LedgerMachine| {
            let verdicts = self.upgrade_verdicts.lock();
            let is_unjudged = |record: &&JobRecord| {
                record.needs_upgrade(Rules::LATEST)
                    && judge_checked_job(record).is_none()
                    && verdicts.get(&record.id).is_none_or(|verdict| verdict.may_be_stale(record))
            };
            let records = ledger.iter_jobs().map(|job| &job.record);
            Vec::from_iter(records.filter(is_unjudged).map(|record| record.id))
        };
        while self.get_rules() < Rules::LATEST {
            let delay = self.coordinator.delay_version_raise();
            let ids = self.is_leader().then(|| replica.with_state(list_unjudged_ids));
            for id in ids.unwrap_or_default() {
                let _guard = self.conversion_lock.lock().await;
                let record = self.find_local_record(id);
                // A blob may be repaired before the rise.
                if let Some(record) = record.filter(|record| record.needs_upgrade(Rules::LATEST))
                    && record.list_blobs().into_iter().all(|hash| self.contains_blob(hash))
                    && let Ok(upgrade) = self.decide_upgrade(&record).await
                {
                    self.store_verdict(&record, upgrade);
                }
            }
            drop(delay);
            sleep(SCAN_INTERVAL).await;
        }
    }

    /// Returns whether the check of job `id` is only a commit, which needs no memory for its model.
    pub(super) fn is_upgrade_prepared(&self, id: JobId) -> bool {
        let record = self.find_local_record(id);
        record.is_some_and(|record| match self.find_verdict(&record) {
            Some(JobUpgrade::Retire { is_model_reusable: true }) => !record.status.is_active(),
            verdict => verdict.is_some(),
        })
    }

    pub(super) fn find_local_record(&self, id: JobId) -> Option<JobRecord> {
        let replica = self.coordinator.get_replica();
        replica.with_state(|state| Some(state.0.get_job(id).ok()?.record.clone()))
    }

    pub(super) fn is_check_pending(&self, id: JobId) -> bool {
        self.coordinator.get_replica().with_state(|LedgerMachine(ledger)| {
            ledger.get_job(id).is_ok_and(|job| ledger.needs_check(&job.record))
        })
    }

    /// As [`Self::read_record`], but only for a reply: the ledger may still lack the upgrade of the result.
    pub(super) async fn read_shown_record(&self, id: JobId) -> Result<JobRecord, ApiError> {
        if self.is_check_pending(self.check_job_id(id)?)
            && let Some(record) = self.find_unchecked_record(id).await?
        {
            return self.check_shown_record(record, compute_restart_deadline()).await;
        }
        self.read_record(id).await
    }

    /// Applies the known verdict to `record`, which needs a check. Without one, it waits for that check.
    pub(super) async fn check_shown_record(
        &self,
        mut record: JobRecord,
        restart_deadline: Instant,
    ) -> Result<JobRecord, ApiError> {
        let (id, is_active) = (record.id, record.status.is_active());
        match self.find_verdict(&record) {
            Some(JobUpgrade::Keep) => Ok(record),
            Some(JobUpgrade::Retire { is_model_reusable }) if !is_active => {
                record.withdraw_result(is_model_reusable);
                Ok(record)
            }
            Some(JobUpgrade::Retire { is_model_reusable: true })
                if !self.is_restart_postponed(&record) =>
            {
                let mut changes = self.coordinator.subscribe_changes();
                let wait_for_restart =
                    async { while self.is_check_pending(id) && changes.changed().await.is_ok() {} };
                match timeout_at(restart_deadline, wait_for_restart).await {
                    Ok(()) => self.read_record(id).await,
                    Err(_) => Ok(withdraw_claims(record)),
                }
            }
            _ => self.read_record(id).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use shunter_client::{JobOptions, JobState, JobUpdate, Upload};
    use shunter_ledger::{Action, JobSpec, NewJob, Operation};
    use shunter_model::parse_model;
    use tokio::time::timeout;

    use super::*;
    use crate::service::{Submission, tests::start_coordinator};

    const TIMEOUT: Duration = Duration::from_secs(60);

    async fn wait_until(condition: impl Fn() -> bool) {
        let wait = async {
            while !condition() {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(TIMEOUT, wait).await.unwrap();
    }

    #[tokio::test]
    async fn no_status_waits_for_the_checks_after_the_rise() {
        let (coordinator, members, _directory) = start_coordinator(4..=4).await;
        let service = Service::new(coordinator, members);
        // The upgrade keeps the first job, retires the second and restarts the third.
        for pattern in [None, Some("*"), Some("*")] {
            let text = "Minimize\n x\nSubject To\n x >= 1\nEnd\n";
            let model = parse_model(text.as_bytes(), "model.lp", None).unwrap();
            let relax_rows = Vec::from_iter(pattern.map(str::to_owned));
            let options = JobOptions { relax_rows, ..JobOptions::default() };
            let start = Some(Upload { file_name: "start.sol".into(), content: "x 2\n".into() });
            let (fix, decomposition, variable_keys) = Default::default();
            let submission =
                Submission { model, options, start, fix, decomposition, variable_keys };
            service.submit_job(submission, None).await.unwrap();
        }
        service.coordinator.propose(Operation::Cancel(JobId(2)).into()).await.unwrap();
        wait_until(|| {
            let verdicts = service.upgrade_verdicts.lock();
            verdicts.len() == 3 && !verdicts[&JobId(2)].was_active
        })
        .await;

        // The lock stands for the check of a large model.
        let guard = service.conversion_lock.lock().await;
        service.coordinator.propose(Action::AdoptRules(Rules::LATEST)).await.unwrap();
        let read_jobs = async || {
            let _: Vec<_> = service.stream_job_list().await.unwrap().try_collect().await.unwrap();
            let mut jobs = Vec::new();
            for id in ["1", "2", "3"] {
                jobs.push(service.get_job(id).await.unwrap());
            }
            jobs
        };
        let shown = timeout(TIMEOUT, read_jobs()).await.unwrap();
        assert_eq!((shown[0].objective, &shown[0].earlier_result), (Some(2.0), &None));
        assert!(shown[1].earlier_result.is_some());
        assert_eq!((shown[2].status, shown[2].bound), (JobState::Queued, None));
        assert!(shown[2].plan.is_some());

        timeout(TIMEOUT, service.read_record(JobId(2))).await.unwrap().unwrap();

        drop(guard);
        wait_until(|| (1..=3).all(|id| !service.is_check_pending(JobId(id)))).await;
        let upgraded = read_jobs().await;
        assert_eq!(upgraded[1].earlier_result, shown[1].earlier_result);
        assert!(upgraded[2].warnings[0].contains("restarted"));
    }

    #[tokio::test]
    async fn no_status_waits_for_the_check_of_an_improved_job() {
        let (coordinator, members, _directory) = start_coordinator(4..=4).await;
        let service = Service::new(coordinator, members);
        let text = "Minimize\n x\nSubject To\n x >= 1\nGenerals\n x\nEnd\n";
        let model = parse_model(text.as_bytes(), "model.lp", None).unwrap();
        let (options, start, fix, decomposition, variable_keys) = Default::default();
        let submission = Submission { model, options, start, fix, decomposition, variable_keys };
        service.submit_job(submission, None).await.unwrap();
        let has_verdict =
            || service.find_verdict(&service.find_local_record(JobId(1)).unwrap()).is_some();
        wait_until(has_verdict).await;
        let update = JobUpdate { start: Some("x 2\n".into()), ..JobUpdate::default() };
        assert_eq!(service.update_job("1", update, None).await.unwrap().objective, Some(2.0));
        wait_until(has_verdict).await;

        let _guard = service.conversion_lock.lock().await;
        service.coordinator.propose(Action::AdoptRules(Rules::LATEST)).await.unwrap();
        let job = timeout(TIMEOUT, service.get_job("1")).await.unwrap().unwrap();
        assert_eq!(job.objective, Some(2.0));
    }

    #[tokio::test]
    async fn periodic_rise_waits_for_the_verdicts() {
        let (coordinator, members, _directory) =
            start_coordinator(shunter_transport::PROTOCOL_VERSIONS).await;
        let delay = coordinator.delay_version_raise();
        let model = coordinator.put_blob("content".into()).await.unwrap();
        let (request_id, name, options, metadata) = Default::default();
        let job = NewJob::from_spec(JobSpec {
            settings: None,
            request_id,
            name,
            model,
            options,
            metadata,
        });
        coordinator.propose(Operation::Submit(job).into()).await.unwrap();
        let service = Service::new(coordinator, members);
        let guard = service.conversion_lock.try_lock().unwrap();
        tokio::task::yield_now().await;
        drop(delay);
        sleep(Duration::from_secs(6)).await;
        assert_eq!(service.get_rules(), Rules::Version4);
        drop(guard);
        wait_until(|| service.get_rules() == Rules::LATEST).await;
    }
}
