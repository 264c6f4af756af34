//! Repairs a point that is feasible after presolve but misses the tolerance in the original model.
//!
//! Postsolve can amplify an error in a continuous column. Solving for the continuous columns of the
//! original model, with the integer columns fixed, removes it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use shunter_model::{Problem, Violation};
use shunter_relax::{Limits, LpStatus, Simplex};

/// A larger relative violation is not a numerical error.
const MAX_RELATIVE_VIOLATION: f64 = 1e-3;

#[derive(Default)]
pub(crate) struct Polisher {
    /// The requests since the last success. Only the powers of two are served.
    request_count: AtomicU64,
}

impl Polisher {
    /// Returns the best completion of the integer columns of `values`, which has `violations`.
    pub fn polish_solution(
        &self,
        problem: &Problem,
        values: &[f64],
        violations: &[Violation],
        should_stop: &dyn Fn() -> bool,
    ) -> Option<(f64, Vec<f64>)> {
        let is_small = |violation: &Violation| {
            (violation.value - violation.limit).abs()
                <= MAX_RELATIVE_VIOLATION * (1.0 + violation.limit.abs())
        };
        if !violations.iter().all(is_small)
            || !problem.is_integer.contains(&false)
            || !(self.request_count.fetch_add(1, Relaxed) + 1).is_power_of_two()
        {
            return None;
        }
        let mut lp = Simplex::new(problem);
        for column in (0..values.len()).filter(|&column| problem.is_integer[column]) {
            let value =
                values[column].max(problem.column_lower[column]).min(problem.column_upper[column]);
            lp.set_column_bounds(column, value, value);
        }
        if lp.solve(&Limits { should_stop: Some(should_stop), ..Limits::default() })
            != LpStatus::Optimal
        {
            return None;
        }
        let mut values = lp.get_column_values().to_vec();
        let objective = problem.verify_solution(&mut values).ok()?;
        self.request_count.store(0, Relaxed);
        Some((objective, values))
    }
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    #[test]
    fn small_violation_is_repaired_and_large_one_is_not() {
        let mut builder = ProblemBuilder::default();
        let count = builder.add_column(1.0, 0.0, 9.0, true);
        let amount = builder.add_column(2.0, 0.0, 9.0, false);
        builder.add_row(3.5, 3.5, [(count, 1.0), (amount, 1.0)]);
        let problem = builder.build();
        for (amount, expected) in [(0.5001, Some((4.0, vec![3.0, 0.5]))), (0.7, None)] {
            let violations = problem.verify_solution(&mut [3.0, amount]).unwrap_err();
            let polished =
                Polisher::default()
                    .polish_solution(&problem, &[3.0, amount], &violations, &|| false);
            assert_eq!(polished, expected);
        }
    }
}
