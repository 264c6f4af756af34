//! Residuals and objectives of a primal-dual point, in double precision on the unscaled problem.

use shunter_model::{Problem, SparseVector};

use crate::executor::{Executor, add_partial_sums};
use crate::preconditioner::get_side_magnitude;

/// Columns or rows per task.
pub const TASK_SIZE: usize = 2048;

#[derive(Clone, Debug)]
pub struct Point {
    pub primal: Vec<f64>,
    pub duals: Vec<f64>,
    /// Derived by [`Point::evaluate`], as is `activities`.
    pub reduced_costs: Vec<f64>,
    pub activities: Vec<f64>,
}

/// The optimality conditions at a point. A residual is a Euclidean norm over 1 plus the norm of the
/// right-hand sides or of the costs.
#[derive(Clone, Copy, Debug)]
pub struct Evaluation {
    pub primal_objective: f64,
    pub dual_objective: f64,
    pub lagrangian: f64,
    pub primal_residual: f64,
    pub dual_residual: f64,
    /// The larger root mean square of the violations, each over 1 plus its own side or cost. A few
    /// huge sides or costs can hide a violation in the residuals, but not here.
    pub componentwise_residual: f64,
}

impl Evaluation {
    /// Before the first run on a problem.
    pub const UNKNOWN: Self = Self {
        primal_objective: f64::INFINITY,
        dual_objective: f64::NEG_INFINITY,
        lagrangian: f64::INFINITY,
        primal_residual: f64::INFINITY,
        dual_residual: f64::INFINITY,
        componentwise_residual: f64::INFINITY,
    };

    /// Returns the largest of the residuals, the relative duality gap and the squared componentwise
    /// residual.
    pub fn get_relative_error(&self) -> f64 {
        let magnitude = 1.0 + self.primal_objective.abs() + self.dual_objective.abs();
        let gap = (self.primal_objective - self.dual_objective).abs() / magnitude;
        if gap.is_nan() {
            f64::INFINITY
        } else {
            gap.max(self.primal_residual)
                .max(self.dual_residual)
                .max(self.componentwise_residual.powi(2))
        }
    }
}

pub fn compute_dot(vector: SparseVector, values: &[f64]) -> f64 {
    vector.iter().map(|(index, value)| value * values[index]).sum()
}

/// Returns the range of the dual of `row`: a sign needs a finite side.
pub fn get_dual_range(problem: &Problem, row: usize) -> (f64, f64) {
    let lowest = if problem.row_upper[row].is_finite() { f64::NEG_INFINITY } else { 0.0 };
    (lowest, if problem.row_lower[row].is_finite() { f64::INFINITY } else { 0.0 })
}

/// Sets `values[index] = get_value(index)` in parallel.
pub fn fill_values<Value: Send>(
    executor: &Executor,
    values: &mut [Value],
    get_value: impl Fn(usize) -> Value + Sync,
) {
    executor.map(values.chunks_mut(TASK_SIZE).enumerate(), |(task, values)| {
        (task * TASK_SIZE..).zip(values).for_each(|(index, value)| *value = get_value(index));
    });
}

/// Calls `visit(index, output)` in parallel, and adds up what it returns.
pub fn sum_over<Output: Send, const N: usize>(
    executor: &Executor,
    outputs: &mut [Output],
    visit: impl Fn(usize, &mut Output) -> [f64; N] + Sync,
) -> [f64; N] {
    add_partial_sums(executor.map(outputs.chunks_mut(TASK_SIZE).enumerate(), |(task, outputs)| {
        let mut sums = [0.0; N];
        for (index, output) in (task * TASK_SIZE..).zip(outputs) {
            sums.iter_mut().zip(visit(index, output)).for_each(|(sum, term)| *sum += term);
        }
        sums
    }))
}

impl Point {
    pub fn new(problem: &Problem) -> Self {
        let (columns, rows) = (vec![0.0; problem.column_count()], vec![0.0; problem.row_count()]);
        Self {
            primal: columns.clone(),
            duals: rows.clone(),
            reduced_costs: columns,
            activities: rows,
        }
    }

    pub fn copy_from(&mut self, executor: &Executor, other: &Self) {
        for (target, source) in [
            (&mut self.primal, &other.primal),
            (&mut self.duals, &other.duals),
            (&mut self.reduced_costs, &other.reduced_costs),
            (&mut self.activities, &other.activities),
        ] {
            fill_values(executor, target, |index| source[index]);
        }
    }

    /// `primal` lies within the column bounds `lower..=upper`, and `duals` within their ranges.
    pub fn evaluate(
        &mut self,
        executor: &Executor,
        problem: &Problem,
        (lower, upper): (&[f64], &[f64]),
    ) -> Evaluation {
        let (primal, duals) = (self.primal.as_slice(), self.duals.as_slice());
        let [primal_objective, column_terms, dual_violation, cost_norm, relative_dual_violation] =
            sum_over(executor, &mut self.reduced_costs, |column, reduced_cost| {
                let cost = problem.objective[column];
                *reduced_cost = cost - compute_dot(problem.get_column(column), duals);
                let bound = if *reduced_cost > 0.0 { lower[column] } else { upper[column] };
                let (bound, violation) =
                    if bound.is_finite() { (bound, 0.0) } else { (0.0, *reduced_cost) };
                [
                    cost * primal[column],
                    *reduced_cost * bound,
                    violation * violation,
                    cost * cost,
                    (violation / (1.0 + cost.abs())).powi(2),
                ]
            });
        let [row_terms, row_prices, primal_violation, side_norm, relative_primal_violation] =
            sum_over(executor, &mut self.activities, |row, activity| {
                *activity = compute_dot(problem.get_row(row), primal);
                let (lower, upper) = (problem.row_lower[row], problem.row_upper[row]);
                let side = if duals[row] > 0.0 { lower } else { upper };
                let violation = (lower - *activity).max(*activity - upper).max(0.0);
                let term = if duals[row] == 0.0 { 0.0 } else { duals[row] * side };
                let magnitude = get_side_magnitude(problem, row);
                [
                    term,
                    term - duals[row] * *activity,
                    violation * violation,
                    magnitude * magnitude,
                    (violation / (1.0 + magnitude)).powi(2),
                ]
            });
        Evaluation {
            primal_objective: primal_objective + problem.objective_offset,
            dual_objective: column_terms + row_terms + problem.objective_offset,
            lagrangian: primal_objective + row_prices + problem.objective_offset,
            primal_residual: primal_violation.sqrt() / (1.0 + side_norm.sqrt()),
            dual_residual: dual_violation.sqrt() / (1.0 + cost_norm.sqrt()),
            componentwise_residual: (relative_primal_violation / duals.len().max(1) as f64)
                .max(relative_dual_violation / primal.len().max(1) as f64)
                .sqrt(),
        }
    }
}
