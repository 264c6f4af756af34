//! The duals of a job's relaxation, or of its model with the integer variables of the best solution.

use std::time::Duration;

use shunter_client::{ApiError, ErrorCode, JobDuals, MAX_DUALS_SECONDS, NamedValue};
use shunter_reformulate::JobModel;
use shunter_search::{DualSolution, compute_duals, fix_integer_columns};
use tokio::sync::Semaphore;

use super::{Service, parse_job_id, start::run_preparation};

/// The leader solves one linear program at a time, on one thread.
static SOLVER_PERMITS: Semaphore = Semaphore::const_new(1);

fn name_duals(model: &JobModel, solution: &DualSolution) -> JobDuals {
    let linear = &model.linear;
    let name_values = |indices: Vec<usize>, names: &[String], values: &[f64]| {
        let name_value = |index: usize| NamedValue {
            name: names[index].clone(),
            value: linear.sense.convert_objective(values[index]),
        };
        indices.into_iter().filter(|&index| values[index] != 0.0).map(name_value).collect()
    };
    JobDuals {
        is_optimal: solution.is_optimal,
        objective: linear.sense.convert_objective(solution.objective),
        duals: name_values(model.list_constraints(), &linear.row_names, &solution.row_duals),
        reduced_costs: name_values(
            (0..model.get_user_column_count()).collect(),
            &linear.column_names,
            &solution.reduced_costs,
        ),
    }
}

impl Service {
    pub async fn get_duals(
        &self,
        job_id: &str,
        is_relaxation: bool,
        time_limit_seconds: f64,
    ) -> Result<JobDuals, ApiError> {
        if !(time_limit_seconds > 0.0 && time_limit_seconds <= MAX_DUALS_SECONDS) {
            return Err(ApiError::bad_input(format!(
                "time_limit is {time_limit_seconds}; expected above 0, and at most {MAX_DUALS_SECONDS}"
            )));
        }
        let record = self.read_record(parse_job_id(job_id)?).await?;
        if !record.levels.is_empty() {
            let message = format!(
                "job {job_id} has several objective levels, and duals need one objective; give each relaxed row a penalty"
            );
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        let permit = SOLVER_PERMITS.acquire().await;
        let (name, values) = match is_relaxation {
            true => ("relaxation", None),
            false => ("fixed model", Some(self.load_solution(record.id).await?.2)),
        };
        let model = self.load_model(&record).await?;
        let result = run_preparation(move |cancellation| {
            let (_permit, problem) = (permit, &model.linear.problem);
            let fixed = values.map(|values| fix_integer_columns(problem, &values));
            let time_limit = Duration::from_secs_f64(time_limit_seconds);
            compute_duals(fixed.as_ref().unwrap_or(problem), time_limit, &|| {
                cancellation.is_cancelled()
            })
            .map(|solution| name_duals(&model, &solution))
        });
        result.await.map_err(|cause| {
            ApiError::new(
                ErrorCode::Conflict,
                format!("the {name} of job {job_id} is {cause}, so it has no duals"),
            )
        })
    }
}
