//! The different solutions that a job with `pool_size` has kept.

use std::time::Duration;

use shunter_client::{ApiError, ErrorCode, JobPool, PooledSolution};
use shunter_coordinator::count_integer_differences;
use shunter_ledger::{CheckedStart, Incumbent, JobRecord, JobSpec, PoolOptions};
use shunter_model::is_auxiliary_name;
use shunter_transport::run_blocking;
use tokio::time::{Instant, timeout_at};

use super::{
    JobPart, Service, format_solution,
    memory_estimates::REPLY_COPY_COUNT,
    parse_job_id,
    start::{prepare_start, run_preparation},
};
use crate::http::memory::Demand;

/// A submit also checks its starts, and clients wait 300 s for its reply.
const POOL_COMPLETION_TIMEOUT: Duration = Duration::from_secs(60);

impl Service {
    /// Returns the completions of the pool of `record`, whose objectives an earlier version may have got wrong, as
    /// solutions of `spec`. One that beats all `starts` becomes the first of them, and the best of those replaces it.
    /// Also returns whether all were checked within [`POOL_COMPLETION_TIMEOUT`].
    pub(super) async fn complete_pool(
        &self,
        record: &JobRecord,
        spec: &JobSpec,
        starts: &mut Vec<CheckedStart>,
    ) -> Result<(Vec<Incumbent>, bool), ApiError> {
        let find_pool = |state: &shunter_coordinator::LedgerMachine| {
            state.0.get_job(record.id).map(|job| job.pool.clone())
        };
        let pool = self.coordinator.get_replica().with_state(find_pool).unwrap_or_default();
        let is_stored = |solution: &&Incumbent| {
            solution.list_blobs().into_iter().all(|hash| self.contains_blob(hash))
        };
        let (deadline, mut completed) = (Instant::now() + POOL_COMPLETION_TIMEOUT, Vec::new());
        for solution in pool.iter().filter(is_stored) {
            let (model, values) =
                (self.load_model(record).await?, self.load_incumbent(solution).await?);
            let start =
                run_preparation(move |_| prepare_start(&model, &model.name_solution(&values)));
            let Ok(checked) = timeout_at(deadline, self.check_start(spec, start.await)).await
            else {
                return Ok((completed, false));
            };
            let checked = checked?;
            let Some(solution) = checked.solution.clone() else { continue };
            let others = starts.iter().flat_map(|start| &start.solution);
            match others.min_by(|first, second| first.objective.total_cmp(&second.objective)) {
                Some(best) if best.objective <= solution.objective => completed.push(solution),
                best => {
                    completed.extend(best.cloned());
                    starts.insert(0, checked);
                }
            }
        }
        Ok((completed, true))
    }

    pub async fn get_pool(&self, job_id: &str) -> Result<JobPool, ApiError> {
        let (record, pool) =
            self.read_record_with(parse_job_id(job_id)?, |job| job.pool.clone()).await?;
        let Some(PoolOptions { size, min_distance }) = record.spec.options.pool else {
            return Err(ApiError::new(
                ErrorCode::Conflict,
                format!("job {job_id} was submitted without --pool-size"),
            ));
        };
        self.reserve_memory(self.estimate_demand(&record, JobPart::Names).await).await?;
        let (model, mut solutions) = (self.load_model(&record).await?, Vec::new());
        let is_integer = &Vec::from_iter((0..model.get_user_column_count()).map(|column| {
            model.linear.problem.is_integer[column]
                && !is_auxiliary_name(&model.linear.column_names[column])
        }));
        let mut points = Vec::<Vec<f64>>::new();
        for incumbent in record.incumbent.clone().into_iter().chain(pool) {
            let values = self.load_incumbent(&incumbent).await?;
            let distances = Vec::from_iter(
                points.iter().map(|point| count_integer_differences(is_integer, point, &values)),
            );
            if points.len() == size as usize
                || distances.iter().any(|&distance| distance < min_distance as usize)
            {
                continue;
            }
            points.push(values.clone());
            let point_bytes = size_of_val(&values[..]);
            let objective = model.linear.sense.convert_objective(incumbent.objective);
            let (model, record) =
                (model.clone(), JobRecord { incumbent: Some(incumbent), ..record.clone() });
            let text = run_blocking(move || format_solution(&model, &record, &values)).await?;
            let byte_count = point_bytes + REPLY_COPY_COUNT * text.len();
            self.reserve_memory(Demand::from_required_bytes(byte_count)).await?;
            solutions.push(PooledSolution {
                objective,
                distance: distances.first().copied().unwrap_or(0),
                text,
            });
        }
        Ok(JobPool { solutions })
    }
}
