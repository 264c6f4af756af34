//! Decides whether a job of an earlier version continues or is retired (`journal/decisions/converted-jobs.md`).

use std::time::Duration;

use shunter_acceptance::accept_solution;
use shunter_client::ApiError;
use shunter_coordinator::LedgerMachine;
use shunter_ledger::{Action, Conversion, ConversionVerdict, JobId, JobRecord, Ledger};
use shunter_model::{Array, apply_allowances};
use shunter_reformulate::{JobModel, RowPattern};
use shunter_transport::run_blocking;
use tokio::time::sleep;

use super::{Service, error::convert_error, status::JobMetadata, upgraded_jobs::may_be_normalized};

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// `values` is the solution of `record`, if it has one.
pub fn judge_converted_job(
    record: &JobRecord,
    model_blob: Array<u8>,
    values: Option<Vec<f64>>,
) -> Result<ConversionVerdict, ApiError> {
    let model = JobModel::decode_blob(model_blob).map_err(ApiError::failed)?;
    let (metadata, problem) = (JobMetadata::decode(record)?, &model.linear.problem);
    // Rows without a stated penalty had a default one. They now form an objective level.
    let has_stated_penalties = (metadata.options.relax_rows.iter())
        .all(|text| text.parse().is_ok_and(|pattern: RowPattern| pattern.has_penalty()));
    let is_model_literal = !may_be_normalized(problem);
    let is_model_canonical = record.conversion
        == Some(Conversion::Unchecked { is_begun_in_format_4: true })
        && has_stated_penalties
        && is_model_literal
        && apply_allowances(problem, &Default::default(), &Default::default()).0 == *problem;
    if is_model_canonical
        && record.statistics.uncertified_bound_count == 0
        && !record.is_bound_refuted()
        && values.is_none_or(|mut values| accept_solution(problem, &mut values).is_ok())
    {
        return Ok(ConversionVerdict::Continue);
    }
    let is_model_of_file =
        is_model_literal && !model.is_reformulated() && metadata.model.fixed_count == 0;
    Ok(ConversionVerdict::Retire { is_model_reusable: is_model_canonical || is_model_of_file })
}

impl Service {
    /// Checks the queued jobs and then the others, while this replica leads. Never returns.
    pub(super) async fn check_converted_jobs(self) {
        let replica = self.coordinator.get_replica();
        let mut changes = self.coordinator.subscribe_changes();
        // A postponed restart delays no other job.
        let find_job = |LedgerMachine(ledger): &LedgerMachine| {
            let records = ledger.iter_queue().chain(ledger.iter_jobs()).map(|job| &job.record);
            let mut records = records.filter(|record| ledger.needs_check(record));
            let record = records.find(|record| !self.is_restart_postponed(record));
            let mut queue = ledger.iter_queue().map(|job| &job.record);
            let record = record.or_else(|| queue.find(|record| ledger.needs_check(record)))?;
            Some((record.id, self.is_restart_postponed(record)))
        };
        // A leader has applied every command of an earlier format, and later jobs get the present rules.
        let get_stage = || {
            let view = replica.watch_leadership().borrow().clone();
            (view.is_leader, view.term, replica.with_state(|state| state.0.get_rules()))
        };
        loop {
            let stage = get_stage();
            while self.is_leader()
                && let Some((id, is_postponed)) = replica.with_state(find_job)
            {
                if is_postponed && replica.is_out_of_space() {
                    sleep(RETRY_DELAY).await;
                } else if let Err(error) = self.check_converted_job(id).await {
                    tracing::warn!(job = id.0, %error, "cannot check a job of an earlier version; retrying");
                    sleep(RETRY_DELAY).await;
                }
            }
            while get_stage() == stage {
                changes.changed().await.expect("this service keeps the coordinator");
            }
        }
    }

    pub(super) fn needs_check(&self, record: &JobRecord) -> bool {
        self.coordinator.get_replica().with_state(|state| state.0.needs_check(record))
    }

    /// Commits the next verdict on job `id`, if it needs one: that on its conversion, or that on its upgrade.
    pub(super) async fn check_converted_job(&self, id: JobId) -> Result<(), ApiError> {
        let guard = match self.is_upgrade_prepared(id) {
            true => None,
            false => Some(self.conversion_lock.lock().await),
        };
        let Some(record) = self.find_unchecked_record(id).await? else { return Ok(()) };
        if !record.is_unchecked() {
            return self.upgrade_job(id, guard).await;
        }
        let _memory = self.reserve_check_memory(&record).await?;
        let mut verdict = ConversionVerdict::Retire { is_model_reusable: false };
        if let Some((model_blob, values)) = self.load_judged_data(&record).await? {
            // A model that cannot be decoded must not block the queue or the list of jobs.
            let result = run_blocking(move || judge_converted_job(&record, model_blob, values));
            verdict = result.await.unwrap_or(verdict);
        }
        tracing::info!(job = id.0, ?verdict, "checked a job of an earlier version");
        let commit = self.coordinator.propose(Action::JudgeConvertedJob(id, verdict));
        commit.await.map(drop).map_err(convert_error)
    }

    pub(super) async fn find_unchecked_record(
        &self,
        id: JobId,
    ) -> Result<Option<JobRecord>, ApiError> {
        let find_record = |ledger: &Ledger| {
            Some(&ledger.get_job(id).ok()?.record)
                .filter(|record| ledger.needs_check(record))
                .cloned()
        };
        self.coordinator.read(find_record).await.map_err(convert_error)
    }

    /// Returns the model and the solution of `record`, unless one of its blobs is lost.
    pub(super) async fn load_judged_data(
        &self,
        record: &JobRecord,
    ) -> Result<Option<(Array<u8>, Option<Vec<f64>>)>, ApiError> {
        if !record.list_blobs().into_iter().all(|hash| self.contains_blob(hash)) {
            return Ok(None);
        }
        let model_blob = Array::from_owner(self.get_blob(record.spec.model).await?);
        Ok(Some((model_blob, self.load_values(record).await?)))
    }
}
