//! Compares the results of jobs with that of a base job.

use std::{collections::HashMap, sync::Arc};

use shunter_client::{ApiError, ChangedVariable, JobComparison, JobStatus};
use shunter_ledger::{JobRecord, Ledger, LedgerError};
use shunter_model::{MAX_ALLOWANCE, NamedSolution, VariableKeys, is_auxiliary_name};
use shunter_reformulate::JobModel;
use shunter_transport::run_blocking;

use super::{
    JobPart, Service, compare_results, error::convert_error, memory_estimates::REPLY_COPY_COUNT,
    parse_job_id, postponed_restarts::withdraw_claims, variable_keys::KeyedSolution,
};
use crate::http::memory::Demand;

/// The numbers and the JSON syntax of a listed variable.
const CHANGE_BYTES: usize = 64;
const MAX_JOB_COUNT: usize = 100;
/// In all jobs of one comparison.
const MAX_LISTED_CHANGE_COUNT: usize = 2_000_000;

/// The best solution of a job.
struct Plan {
    model: Arc<JobModel>,
    values: Vec<f64>,
    keys: VariableKeys,
}

impl Plan {
    fn iter_variables(&self) -> impl Iterator<Item = (&String, f64)> {
        let names = &self.model.linear.column_names[..self.model.get_user_column_count()];
        names.iter().zip(self.values.iter().copied()).filter(|(name, _)| !is_auxiliary_name(name))
    }
}

/// Returns the number of changed variables, and the first `limit` of them. A missing variable counts as 0.
fn list_changes(base: &Plan, other: &Plan, limit: usize) -> (usize, Vec<ChangedVariable>) {
    let values = base.iter_variables().map(|(name, value)| (name.clone(), value)).collect();
    let solution = NamedSolution { values, ..NamedSolution::default() };
    let base = KeyedSolution::new(solution, &base.model.linear.column_names, &base.keys)
        .rename_variables(&other.model.linear.column_names, &other.keys);
    let base = base.values.iter().map(|(name, value)| (name, *value));
    let mut base_values: HashMap<_, _> = base.clone().collect();
    let mut pairs = Vec::from_iter(
        other.iter_variables().map(|(name, value)| (name, base_values.remove(name), Some(value))),
    );
    pairs.extend(
        base.filter(|(name, _)| base_values.contains_key(name))
            .map(|(name, value)| (name, Some(value), None)),
    );
    pairs.retain(|(_, base_value, value)| {
        (base_value.unwrap_or(0.0) - value.unwrap_or(0.0)).abs() > MAX_ALLOWANCE
    });
    let changes = pairs.iter().take(limit).map(|&(name, base_value, value)| ChangedVariable {
        name: name.clone(),
        base_value,
        value,
    });
    (pairs.len(), changes.collect())
}

impl Service {
    pub async fn compare_jobs(
        &self,
        base_id: &str,
        job_ids: &[&str],
        limit: usize,
    ) -> Result<JobComparison, ApiError> {
        let job_count = job_ids.len();
        if job_count > MAX_JOB_COUNT || limit.saturating_mul(job_count) > MAX_LISTED_CHANGE_COUNT {
            return Err(ApiError::bad_input(format!(
                "there are {job_count} jobs, and limit is {limit}; expected at most {MAX_JOB_COUNT} jobs, \
                 and {MAX_LISTED_CHANGE_COUNT} variables in all"
            )));
        }
        let mut records =
            self.read_records([base_id].iter().chain(job_ids).copied().collect()).await?;
        self.reserve_statuses(&records).await?;
        let base_record = records.remove(0);
        self.reserve_memory(self.estimate_demand(&base_record, JobPart::Names).await).await?;
        // The other jobs are loaded one at a time.
        let mut largest = Demand::default();
        for record in records.iter().filter(|record| record.spec.model != base_record.spec.model) {
            let demand = self.estimate_demand(record, JobPart::Names).await;
            largest = std::cmp::max_by_key(largest, demand, |demand| demand.required_bytes);
        }
        self.reserve_memory(largest).await?;
        let (base, mut jobs) = (self.build_status(&base_record).await?, Vec::new());
        let base_plan = self.load_plan(&base_record, &base).await?.map(Arc::new);
        for record in records {
            let mut job = compare_results(&base, self.build_status(&record).await?);
            if let Some(base_plan) = base_plan.clone()
                && let Some(plan) = self.load_plan(&record, &job.job).await?
            {
                let (count, changes) =
                    run_blocking(move || list_changes(&base_plan, &plan, limit)).await;
                let bytes: usize = changes.iter().map(|item| CHANGE_BYTES + item.name.len()).sum();
                self.reserve_memory(Demand::from_required_bytes(REPLY_COPY_COUNT * bytes)).await?;
                (job.changed_variable_count, job.changed_variables) = (Some(count), changes);
            }
            jobs.push(job);
        }
        Ok(JobComparison { base, jobs })
    }

    async fn load_plan(
        &self,
        record: &JobRecord,
        job: &JobStatus,
    ) -> Result<Option<Plan>, ApiError> {
        let Some(values) = self.load_values(record).await? else { return Ok(None) };
        let keys = match job.model.has_variable_keys {
            true => self.load_variable_keys(record).await?,
            false => Vec::new(),
        };
        Ok(Some(Plan { model: self.load_model(record).await?, values, keys }))
    }

    /// Reads all jobs at one instant.
    async fn read_records(&self, job_ids: Vec<&str>) -> Result<Vec<JobRecord>, ApiError> {
        let ids: Vec<_> = job_ids.into_iter().map(parse_job_id).collect::<Result<_, _>>()?;
        let clone_records = |ledger: &Ledger| -> Result<Vec<_>, LedgerError> {
            ids.iter().map(|&id| Ok(ledger.get_job(id)?.record.clone())).collect()
        };
        loop {
            let records = self
                .coordinator
                .read(clone_records)
                .await
                .map_err(convert_error)?
                .map_err(convert_error)?;
            let is_postponed = |record: &JobRecord| self.is_restart_postponed(record);
            match records.iter().find(|record| self.needs_check(record) && !is_postponed(record)) {
                Some(record) => _ = self.read_record(record.id).await?,
                None => {
                    let hide_claims = |record| {
                        if is_postponed(&record) { withdraw_claims(record) } else { record }
                    };
                    return Ok(records.into_iter().map(hide_claims).collect());
                }
            }
        }
    }
}
