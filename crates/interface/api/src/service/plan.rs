//! The penalties in a job's best solution.

use std::collections::HashMap;

use shunter_client::{ApiError, JobStatus, JobViolations, PlanSummary, ViolatedRow};
use shunter_ledger::{JobId, JobRecord};
use shunter_reformulate::{JobModel, RowViolation};
use shunter_transport::run_blocking;

use super::{Service, parse_job_id, status::get_solution_key};

const MAX_LISTED_ROW_COUNT: usize = 100;
const MAX_CACHED_PLAN_COUNT: usize = 256;

/// By job and [`get_solution_key`].
pub(super) type PlanCache = HashMap<(JobId, String), PlanSummary>;

fn name_violations(model: &JobModel, violations: &[RowViolation]) -> Vec<ViolatedRow> {
    let name_violation = |&RowViolation { row, amount, activity, limit, penalty }| {
        let name = model.linear.row_names[row].clone();
        ViolatedRow { name, violation: amount, activity, limit, penalty }
    };
    violations.iter().map(name_violation).collect()
}

fn summarize_plan(model: &JobModel, values: &[f64], has_reference: bool) -> PlanSummary {
    let evaluation = model.evaluate_solution(values);
    let rows = &evaluation.violations;
    PlanSummary {
        true_cost: evaluation.true_cost,
        change_count: has_reference.then_some(evaluation.change_count),
        changed_variable_count: has_reference.then_some(evaluation.changed_column_count),
        violated_row_count: rows.len(),
        total_violation: rows.iter().fold(0.0, |sum, row| sum + row.amount),
        violated_rows: name_violations(model, &rows[..rows.len().min(MAX_LISTED_ROW_COUNT)]),
    }
}

impl Service {
    /// As [`Self::complete_status`], with the fields `plan` and `methods`.
    pub(super) async fn build_status(&self, record: &JobRecord) -> Result<JobStatus, ApiError> {
        let mut job = self.complete_status(record, &self.coordinator.get_summary())?;
        job.methods = self.list_methods(record.id);
        let has_reference = job.options.change_penalty.is_some();
        let has_penalties = has_reference || !job.options.relax_rows.is_empty();
        let Some(solution) = record.get_best_solution().filter(|_| has_penalties) else {
            return Ok(job);
        };
        let key = (record.id, get_solution_key(record));
        job.plan = self.cached_plans.lock().get(&key).cloned();
        let solution_blobs = solution.list_blobs().into_iter();
        let is_readable =
            solution_blobs.chain([record.spec.model]).all(|hash| self.contains_blob(hash));
        if job.plan.is_none()
            && is_readable
            && let Some(values) = self.load_values(record).await?
        {
            let model = self.load_model(record).await?;
            let plan = run_blocking(move || summarize_plan(&model, &values, has_reference)).await;
            let mut plans = self.cached_plans.lock();
            if plans.len() >= MAX_CACHED_PLAN_COUNT {
                plans.clear();
            }
            plans.insert(key, job.plan.insert(plan).clone());
        }
        Ok(job)
    }

    pub async fn get_violations(&self, job_id: &str) -> Result<JobViolations, ApiError> {
        let (_, model, values) = self.load_solution(parse_job_id(job_id)?).await?;
        let list_rows =
            move || name_violations(&model, &model.evaluate_solution(&values).violations);
        Ok(JobViolations { rows: run_blocking(list_rows).await })
    }
}
