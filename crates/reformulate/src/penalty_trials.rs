//! Confirms the default penalty of a small model by solving that model.
//!
//! A fixed charge can be saved by an arbitrarily small continuous violation, so no estimate from the data
//! is sufficient for every model. An estimate can also be so large that it stalls the search.

use shunter_model::{Problem, ProblemBuilder};

use crate::{MAX_PENALTY, MipSolver};

/// The cost of a unit of violation by itself. It puts the optimality tolerance far below
/// `VIOLATION_TOLERANCE`.
const VIOLATION_COST: f64 = 1e3;
/// Total violations within this distance, plus 1e-9 of their magnitude, count as equal.
const VIOLATION_TOLERANCE: f64 = 1e-7;
/// The share of the cost that an optimum may lose because its slack columns pay for the rounding of the data.
const MAX_RELATIVE_LOSS: f64 = 1e-5;
/// In estimated microseconds.
const MAX_SOLVE_WORK: f64 = 2e6;

pub(crate) struct PenaltyTrials<'a> {
    /// Its costs are those that a violation must not save.
    pub problem: &'a Problem,
    /// The slack columns that have the default penalty.
    pub columns: &'a [usize],
    pub solve_mip: MipSolver,
    /// For all solves, in estimated microseconds.
    pub remaining_work: f64,
    pub should_stop: &'a dyn Fn() -> bool,
}

impl PenaltyTrials<'_> {
    /// Returns the lowest power of ten from `first_penalty` on whose optimum has the least violation.
    /// If a solve reaches its work limit, returns `estimate` or the lowest penalty that is not refuted.
    pub fn find_penalty(&mut self, first_penalty: f64, estimate: f64) -> f64 {
        let zero_costs = vec![0.0; self.problem.column_count()];
        let Some(least_violation) = self.solve_for_violation(zero_costs, VIOLATION_COST) else {
            return estimate;
        };
        let (mut penalty, mut best_penalty, mut best_violation) =
            (first_penalty, estimate, f64::INFINITY);
        while penalty <= MAX_PENALTY && is_larger_violation(best_violation, least_violation) {
            // What is optimal at half the penalty has no tie at the whole.
            let costs = self.problem.objective.to_vec();
            let Some(violation) = self.solve_for_violation(costs, 0.5 * penalty) else {
                return penalty.max(estimate);
            };
            if is_larger_violation(best_violation, violation) {
                (best_penalty, best_violation) = (penalty, violation);
            }
            penalty *= 10.0;
        }
        match is_larger_violation(best_violation, least_violation) {
            true => best_penalty.max(estimate),
            false => best_penalty,
        }
    }

    /// Returns whether the optimum of `enforced` needs the feasibility tolerance, and no optimum at `penalty`
    /// is found that matches its cost. A hard row may keep a violation for which a slack column is charged.
    pub fn does_relaxation_raise_cost(&mut self, enforced: &Problem, penalty: f64) -> bool {
        let Some(values) = self.solve_problem(enforced) else { return false };
        if shunter_acceptance::find_violations(enforced, &values).is_empty() {
            return false;
        }
        let cost = enforced.compute_objective(&values);
        let cost_limit = cost + MAX_RELATIVE_LOSS * cost.abs().max(1.0);
        // A proof of infeasibility may exclude a point with a larger violation.
        let proves_feasibility =
            |values: &[f64]| shunter_acceptance::find_violations(enforced, values).is_empty();
        let relaxed = self.create_problem(self.problem.objective.to_vec(), penalty);
        let Some(mut relaxed_values) = self.solve_problem(&relaxed) else {
            return proves_feasibility(&values);
        };
        self.columns.iter().for_each(|&column| relaxed_values[column] = 0.0);
        enforced.compute_objective(&relaxed_values) > cost_limit
            && (proves_feasibility(&values) || proves_feasibility(&relaxed_values))
    }

    /// Returns the total violation of an optimum for `costs` and `penalty`.
    fn solve_for_violation(&mut self, costs: Vec<f64>, penalty: f64) -> Option<f64> {
        let values = self.solve_problem(&self.create_problem(costs, penalty))?;
        Some(self.columns.iter().map(|&column| values[column].max(0.0)).sum())
    }

    fn create_problem(&self, mut costs: Vec<f64>, penalty: f64) -> Problem {
        self.columns.iter().for_each(|&column| costs[column] = penalty);
        Problem { objective: costs.into(), objective_offset: 0.0, ..self.problem.clone() }
    }

    fn solve_problem(&mut self, problem: &Problem) -> Option<Vec<f64>> {
        let work_limit = self.remaining_work.min(MAX_SOLVE_WORK);
        let mut unused_work = work_limit;
        let values = (self.solve_mip)(problem, &mut unused_work, self.should_stop);
        self.remaining_work -= work_limit - unused_work;
        values
    }
}

/// Returns the sorted columns that rows connect to `columns`, and their problem. No other column
/// affects the values of `columns` in an optimum.
pub(crate) fn extract_connected_problem(
    problem: &Problem,
    columns: &[usize],
) -> (Vec<usize>, Problem) {
    let mut has_column = vec![false; problem.column_count()];
    let (mut has_row, mut stack) = (vec![false; problem.row_count()], columns.to_vec());
    while let Some(column) = stack.pop() {
        if std::mem::replace(&mut has_column[column], true) {
            continue;
        }
        for (row, _) in problem.get_column(column).iter() {
            if !std::mem::replace(&mut has_row[row], true) {
                stack.extend(problem.get_row(row).iter().map(|(column, _)| column));
            }
        }
    }
    let connected_columns =
        Vec::from_iter((0..has_column.len()).filter(|&column| has_column[column]));
    let (mut builder, mut indices) = (ProblemBuilder::default(), vec![0; has_column.len()]);
    for &column in &connected_columns {
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        indices[column] =
            builder.add_column(problem.objective[column], lower, upper, problem.is_integer[column]);
    }
    for row in (0..has_row.len()).filter(|&row| has_row[row]) {
        let entries = problem.get_row(row).iter().map(|(column, value)| (indices[column], value));
        builder.add_row(problem.row_lower[row], problem.row_upper[row], entries);
    }
    (connected_columns, builder.build())
}

fn is_larger_violation(violation: f64, reference: f64) -> bool {
    violation > reference + VIOLATION_TOLERANCE + 1e-9 * reference
}
