//! The different solutions that a job with `pool_size` has kept.

use shunter_client::{ApiError, ErrorCode, JobPool, PooledSolution};
use shunter_coordinator::count_integer_differences;
use shunter_ledger::{JobRecord, PoolOptions};
use shunter_transport::run_blocking;

use super::{JobPart, Service, format_solution, memory_estimates::REPLY_COPY_COUNT, parse_job_id};
use crate::http::memory::Demand;

impl Service {
    pub async fn get_pool(&self, job_id: &str) -> Result<JobPool, ApiError> {
        let (record, pool) = self
            .read_job(parse_job_id(job_id)?, |job| (job.record.clone(), job.pool.clone()))
            .await?;
        let Some(PoolOptions { size, min_distance }) = record.spec.options.pool else {
            return Err(ApiError::new(
                ErrorCode::Conflict,
                format!("job {job_id} was submitted without --pool-size"),
            ));
        };
        self.reserve_memory(self.estimate_demand(&record, JobPart::Names).await).await?;
        let (model, mut solutions) = (self.load_model(&record).await?, Vec::new());
        let (is_integer, mut points) = (
            &model.linear.problem.is_integer[..model.get_user_column_count()],
            Vec::<Vec<f64>>::new(),
        );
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
