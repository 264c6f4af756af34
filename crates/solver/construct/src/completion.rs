//! The exact solve for the continuous columns of a point.

use std::time::Duration;

use shunter_clock::Instant;
use shunter_task::SubMip;

use crate::attempt::Attempt;

/// The solve may take this long, plus this share of the time that its attempt has taken.
const MIN_TIMEOUT: Duration = Duration::from_millis(500);
const TIMEOUT_SHARE: f64 = 0.4;

impl Attempt<'_> {
    /// Returns the best point with the integer columns of `values`, if there are continuous ones.
    pub fn solve_continuous_columns(&mut self, values: &[f64]) -> Option<Vec<f64>> {
        let problem = Some(self.problem).filter(|problem| problem.is_integer.contains(&false))?;
        self.request_threads(1)?;
        let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        for column in (0..values.len()).filter(|&column| problem.is_integer[column]) {
            (lower[column], upper[column]) = (values[column], values[column]);
        }
        let timeout =
            MIN_TIMEOUT.mul_f64(self.effort) + self.started_at.elapsed().mul_f64(TIMEOUT_SHARE);
        let (lower, upper, deadline) = (&lower, &upper, Some(Instant::now() + timeout));
        let sub_mip = SubMip { lower, upper, deadline, ..SubMip::new(problem, f64::INFINITY) };
        Some(self.context.solve_sub_mip(&sub_mip).solutions.pop()?.values.to_vec())
    }
}
