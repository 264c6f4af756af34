//! The duals of a job's relaxation, or of its model with the integer variables of the best solution.

use std::time::Duration;

use shunter_client::{ApiError, ErrorCode, JobDuals, MAX_DUALS_SECONDS, NamedValue};
use shunter_model::{Model, StatedConstraint};
use shunter_reformulate::{DualOptions, DualProgram};
use shunter_search::{DualSolution, compute_duals};
use tokio::sync::Semaphore;

use super::{Service, parse_job_id, start::run_preparation, status::JobMetadata};

/// The leader solves one linear program at a time, on one thread.
static SOLVER_PERMITS: Semaphore = Semaphore::const_new(1);

fn name_duals(model: &Model, program: &DualProgram, solution: &DualSolution) -> JobDuals {
    let name_values = |names: &[String], values: Vec<f64>| {
        let name_value = |(name, value): (&String, f64)| NamedValue {
            name: name.clone(),
            value: model.sense.convert_objective(value),
        };
        names.iter().zip(values).filter(|entry| entry.1 != 0.0).map(name_value).collect()
    };
    JobDuals {
        is_optimal: solution.is_optimal,
        objective: model.sense.convert_objective(solution.objective),
        duals: name_values(&model.row_names, program.convert_row_duals(&solution.row_duals)),
        reduced_costs: name_values(
            &model.column_names,
            program.convert_reduced_costs(&solution.reduced_costs),
        ),
    }
}

fn decode_dual_options(
    metadata: &JobMetadata,
    stated_constraints: Vec<StatedConstraint>,
) -> Result<DualOptions, ApiError> {
    let patterns = metadata.options.relax_rows.iter().map(|text| text.parse());
    Ok(DualOptions {
        row_count: metadata.model.row_count,
        stated_constraints,
        relaxed_rows: patterns.collect::<Result<_, _>>().map_err(ApiError::failed)?,
        change_penalty: metadata.options.change_penalty.unwrap_or(0.0),
    })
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
        let (model, metadata) = (self.load_model(&record).await?, JobMetadata::decode(&record)?);
        let (constraints, id) = (self.load_stated_constraints(&record).await?, record.id);
        run_preparation(move |cancellation| {
            let _permit = permit;
            let options = decode_dual_options(&metadata, constraints)?;
            let program =
                model.build_dual_program(&options, values.as_deref()).map_err(ApiError::failed)?;
            let time_limit = Duration::from_secs_f64(time_limit_seconds);
            let result =
                compute_duals(&program.problem, time_limit, &|| cancellation.is_cancelled());
            let solution = result.map_err(|cause| {
                let message = format!("the {name} of job {id} is {cause}, so it has no duals");
                ApiError::new(ErrorCode::Conflict, message)
            })?;
            Ok(name_duals(&model.linear, &program, &solution))
        })
        .await
    }
}
