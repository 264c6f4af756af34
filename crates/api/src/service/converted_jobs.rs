//! Decides whether a job of an earlier version continues or is retired (`journal/converted-jobs.md`).

use std::time::Duration;

use shunter_acceptance::accept_solution;
use shunter_client::ApiError;
use shunter_coordinator::LedgerMachine;
use shunter_ledger::{Action, Conversion, ConversionVerdict, JobId, JobRecord, Ledger};
use shunter_model::{Array, apply_allowances};
use shunter_reformulate::{JobModel, RowPattern};
use shunter_transport::run_blocking;
use tokio::time::sleep;

use super::{Service, error::convert_error, status::JobMetadata};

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
    let is_model_canonical = record.conversion
        == Some(Conversion::Unchecked { is_begun_in_format_4: true })
        && has_stated_penalties
        && apply_allowances(problem, &Default::default(), &Default::default()).0 == *problem;
    if is_model_canonical
        && record.statistics.uncertified_bound_count == 0
        && !record.is_bound_refuted()
        && values.is_none_or(|mut values| accept_solution(problem, &mut values).is_ok())
    {
        return Ok(ConversionVerdict::Continue);
    }
    let is_model_of_file = !model.is_reformulated() && metadata.model.fixed_count == 0;
    Ok(ConversionVerdict::Retire { is_model_reusable: is_model_canonical || is_model_of_file })
}

impl Service {
    /// Checks the queued jobs and then the others, while this replica leads. Never returns.
    pub(super) async fn check_converted_jobs(self) {
        let replica = self.coordinator.get_replica();
        let mut leadership = replica.watch_leadership();
        let find_job = |LedgerMachine(ledger): &LedgerMachine| {
            let mut records = ledger.iter_queue().chain(ledger.iter_jobs()).map(|job| &job.record);
            records.find(|record| record.is_unchecked()).map(|record| record.id)
        };
        // A leader has applied every command of an earlier format.
        while let Ok(term) = leadership.wait_for(|view| view.is_leader).await.map(|view| view.term)
        {
            while let Some(id) = replica.with_state(find_job).filter(|_| self.is_leader()) {
                if let Err(error) = self.check_converted_job(id).await {
                    tracing::warn!(job = id.0, %error, "cannot check a job of an earlier version; retrying");
                    sleep(RETRY_DELAY).await;
                }
            }
            _ = leadership.wait_for(|view| !view.is_leader || view.term != term).await;
        }
    }

    /// Commits the verdict on job `id`, unless it has one or needs none.
    pub(super) async fn check_converted_job(&self, id: JobId) -> Result<(), ApiError> {
        let _guard = self.conversion_lock.lock().await;
        let find_record = |ledger: &Ledger| Some(ledger.get_job(id).ok()?.record.clone());
        let record = self.coordinator.read(find_record).await.map_err(convert_error)?;
        let Some(record) = record.filter(JobRecord::is_unchecked) else { return Ok(()) };
        let mut verdict = ConversionVerdict::Retire { is_model_reusable: false };
        if record.list_blobs().into_iter().all(|hash| self.contains_blob(hash)) {
            let model_blob = Array::from_owner(self.get_blob(record.spec.model).await?);
            let values = self.load_values(&record).await?;
            // A model that cannot be decoded must not block the queue or the list of jobs.
            let result = run_blocking(move || judge_converted_job(&record, model_blob, values));
            verdict = result.await.unwrap_or(verdict);
        }
        tracing::info!(job = id.0, ?verdict, "checked a job of an earlier version");
        let commit = self.coordinator.propose(Action::JudgeConvertedJob(id, verdict));
        commit.await.map(drop).map_err(convert_error)
    }
}
