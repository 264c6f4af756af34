//! Adds the incumbent to its job's pool before a better solution replaces it.

use shunter_ledger::{Action, JobId};

use crate::{Coordinator, CoordinatorError};

/// Compares only the columns of `is_integer`.
pub fn count_integer_differences(is_integer: &[bool], first: &[f64], second: &[f64]) -> usize {
    is_integer
        .iter()
        .zip(first.iter().zip(second))
        .filter(|&(&is_integer, (a, b))| is_integer && a != b)
        .count()
}

impl Coordinator {
    /// An incumbent near a pooled solution does not replace it. A search improves in small steps, so
    /// replacements would leave one solution that follows the incumbent.
    pub(crate) async fn pool_incumbent(&self, job_id: JobId) -> Result<(), CoordinatorError> {
        let Some((options, incumbent, pool, model)) = self.read_local(|ledger| {
            let job = ledger.get_job(job_id).ok()?;
            let spec = &job.record.spec;
            Some((spec.options.pool?, job.record.incumbent.clone()?, job.pool.clone(), spec.model))
        }) else {
            return Ok(());
        };
        let values = self.get_solution_values(&incumbent).await?;
        // A copy does not keep the blob of the problem in memory.
        let is_integer = self.load_problem(model).await?.0.is_integer.to_vec();
        for other in &pool {
            let other_values = self.get_solution_values(other).await?;
            if count_integer_differences(&is_integer, &values, &other_values)
                < options.min_distance as usize
            {
                return Ok(());
            }
        }
        self.propose(Action::AddPooledSolution(job_id, incumbent)).await.map(drop)
    }
}
