//! The duals of a job's relaxation, or of its model with the integer variables of the best solution.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use shunter_client::{ApiError, ErrorCode, JobDuals, MAX_DUALS_SECONDS, NamedValue};
use shunter_model::{Model, StatedConstraint, is_auxiliary_name};
use shunter_reformulate::{DualOptions, DualProgram};
use shunter_search::DualSolution;
use tokio::sync::Semaphore;

use super::{
    JobPart, Service, parse_job_id,
    solver_memory::{create_memory_guard, estimate_solver_bytes},
    start::run_preparation,
    status::JobMetadata,
};
use crate::http::memory::Demand;

/// The leader solves one large linear program at a time, on one thread. Small ones do not wait for it.
static LARGE_SOLVER_PERMITS: Semaphore = Semaphore::const_new(1);
static SMALL_SOLVER_PERMITS: Semaphore = Semaphore::const_new(1);
const MAX_SMALL_NONZERO_COUNT: usize = 20_000;

fn name_duals(model: &Model, program: &DualProgram, solution: &DualSolution) -> JobDuals {
    let name_values = |names: &[String], values: Vec<f64>| {
        let name_value = |(name, value): (&String, f64)| NamedValue {
            name: name.clone(),
            value: model.sense.convert_objective(value),
        };
        names
            .iter()
            .zip(values)
            .filter(|entry| entry.1 != 0.0 && !is_auxiliary_name(entry.0))
            .map(name_value)
            .collect()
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
        let (metadata, request_start) = (JobMetadata::decode(&record)?, Instant::now());
        let permits = match metadata.model.nonzero_count <= MAX_SMALL_NONZERO_COUNT {
            true => &SMALL_SOLVER_PERMITS,
            false => &LARGE_SOLVER_PERMITS,
        };
        let time_limit = Duration::from_secs_f64(time_limit_seconds);
        let permit = tokio::time::timeout(time_limit, permits.acquire()).await.map_err(|_| {
            let message = format!(
                "the leader computed the duals of other requests for all of time_limit \
                 ({time_limit_seconds} s); try again later, or with a larger one"
            );
            ApiError::new(ErrorCode::Conflict, message)
        })?;
        let time_limit = time_limit.saturating_sub(request_start.elapsed());
        let reservation = self.get_reservation();
        reservation.set_wait_timeout(time_limit);
        let model_bytes = self.estimate_demand(&record, JobPart::Names).await.required_bytes;
        // Building the program takes as much as the model, and the solvers then use that memory.
        self.reserve_memory(Demand::from_required_bytes(2 * model_bytes)).await?;
        let (name, values) = match is_relaxation {
            true => ("relaxation", None),
            false => ("fixed model", Some(self.load_solution(record.id).await?.2)),
        };
        let model = self.load_model(&record).await?;
        let constraints = self.load_stated_constraints(&record).await?;
        let (model, program) = run_preparation(move |_| {
            let options = decode_dual_options(&metadata, constraints)?;
            let program = model.build_dual_program(&options, values.as_deref());
            Ok::<_, ApiError>((model, program.map_err(ApiError::failed)?))
        })
        .await?;
        let solver_bytes = estimate_solver_bytes(&program.problem).max(model_bytes);
        if let Some(memory) = &self.memory {
            memory.add_last_demand(Demand::from_required_bytes(solver_bytes - model_bytes)).await?;
        }
        let time_limit = reservation.get_wait_timeout().unwrap_or(time_limit);
        let is_out_of_memory = Arc::new(create_memory_guard(self.memory.clone(), solver_bytes));
        let coordinator = self.coordinator.clone();
        let result = run_preparation(move |cancellation| {
            let (_permit, cancellation) = (permit, cancellation.clone());
            let is_cancelled = Arc::new(move || cancellation.is_cancelled());
            coordinator
                .compute_duals(&program.problem, time_limit, is_cancelled, is_out_of_memory)
                .map(|solution| name_duals(&model.linear, &program, &solution))
        });
        result.await.map_err(|cause| {
            let message = format!("the {name} of job {job_id} is {cause}, so it has no duals");
            ApiError::new(ErrorCode::Conflict, message)
        })
    }
}
