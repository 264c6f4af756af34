//! Compares the results of jobs with that of a base job.

use std::{collections::HashMap, sync::Arc};

use shunter_client::{ApiError, ChangedVariable, JobComparison, JobStatus};
use shunter_ledger::{JobRecord, Ledger, LedgerError};
use shunter_model::{MAX_ALLOWANCE, NamedSolution, VariableKeys};
use shunter_reformulate::JobModel;
use shunter_transport::run_blocking;

use super::{
    Service, compare_results, error::convert_error, parse_job_id, solution::SOLUTION_PERMITS,
    variable_keys::KeyedSolution,
};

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
        names.iter().zip(self.values.iter().copied())
    }
}

/// Returns the number of changed variables, and the first `limit` of them. A missing variable counts as 0.
fn list_changes(base: &Plan, other: &Plan, limit: usize) -> (usize, Vec<ChangedVariable>) {
    let values = base.iter_variables().map(|(name, value)| (name.clone(), value)).collect();
    let solution = NamedSolution { objective: None, omits_zeros: false, values };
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
        let base_record = records.remove(0);
        let _permit = SOLUTION_PERMITS.acquire().await;
        let (base, mut jobs) = (self.build_status(&base_record).await?, Vec::new());
        let base_plan = self.load_plan(&base_record, &base).await?.map(Arc::new);
        for record in records {
            let mut job = compare_results(&base, self.build_status(&record).await?);
            if let Some(base_plan) = base_plan.clone()
                && let Some(plan) = self.load_plan(&record, &job.job).await?
            {
                let (count, changes) =
                    run_blocking(move || list_changes(&base_plan, &plan, limit)).await;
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
            match records.iter().find(|record| record.is_unchecked()) {
                Some(record) => self.check_converted_job(record.id).await?,
                None => return Ok(records),
            }
        }
    }
}
