//! Proves the result of the simplex method: as it is, after iterative refinement, or in rational arithmetic.

use shunter_acceptance::accept_solution;
use shunter_model::Problem;
use shunter_relax::{Basis, CertifiedBound, LpStatus};
use shunter_tree::get_optimality_tolerance;

use super::{LpOutcome, LpSession};
use crate::{
    accurate_lp::{AccurateResult, Vertex, refine_solution, run_refinement, solve_rationally},
    completion::{accept_vertex, correct_on_support, get_negligible_gap, has_only_rounding_error},
    duals::{build_solution, refine_duals, solve_dual_rationally},
    root::confirm_ray,
};

type StopCondition<'a> = &'a dyn Fn() -> bool;

impl LpSession {
    /// Returns `None` if nothing is proven.
    pub(super) fn certify_outcome(
        &mut self,
        status: LpStatus,
        should_stop: StopCondition,
    ) -> Option<LpOutcome> {
        let problem = &self.lp.get_problem().clone();
        let outcome = match status {
            LpStatus::Optimal => self.certify_optimum(problem, should_stop),
            LpStatus::Infeasible if self.lp.certify(f64::INFINITY).bound.reaches(f64::INFINITY) => {
                Some(LpOutcome::Infeasible { farkas_ray: Some(self.lp.get_farkas_ray().to_vec()) })
            }
            LpStatus::Unbounded => self.certify_unboundedness(problem, should_stop),
            _ => None,
        };
        outcome.or_else(|| self.refine_outcome(problem, should_stop)).or_else(|| {
            tracing::debug!(?status, "solving the linear program in rational arithmetic");
            self.solve_exactly(problem, should_stop)
        })
    }

    fn certify_optimum(
        &mut self,
        problem: &Problem,
        should_stop: StopCondition,
    ) -> Option<LpOutcome> {
        let estimate = self.lp.get_objective_value();
        // This may move to another optimal basis, so it precedes the reading of the point.
        let bound = self.lp.certify(estimate - 0.5 * get_optimality_tolerance(estimate)).bound;
        let (values, basis) = (self.lp.get_column_values(), self.lp.get_basis());
        let vertex = correct_on_support(problem, values, Some(&basis), should_stop)?;
        let row_duals = self.lp.get_row_duals().to_vec();
        self.build_optimum(problem, accept_vertex(problem, vertex)?, bound, row_duals, should_stop)
    }

    /// Returns `None` unless `bound` proves that the accepted solution is optimal.
    fn build_optimum(
        &self,
        problem: &Problem,
        (objective, values): (f64, Vec<f64>),
        bound: CertifiedBound,
        mut row_duals: Vec<f64>,
        should_stop: StopCondition,
    ) -> Option<LpOutcome> {
        let tolerance = get_optimality_tolerance(objective);
        ((objective - bound.get_value()).abs() <= tolerance).then_some(())?;
        remove_unusable_multipliers(problem, &mut row_duals);
        let duals = build_solution(problem, true, objective, &row_duals);
        let duals =
            refine_duals(problem, &duals, (values.clone(), &self.lp.get_basis()), should_stop)?;
        let duals = crate::DualSolution { objective, ..duals };
        let bound = bound.min(CertifiedBound::from_value_and_error(objective, 0.0));
        Some(LpOutcome::Optimal { values, bound, duals })
    }

    fn certify_unboundedness(
        &self,
        problem: &Problem,
        should_stop: StopCondition,
    ) -> Option<LpOutcome> {
        let values = self.lp.get_column_values();
        let is_accepted = |mut values: Vec<f64>| accept_solution(problem, &mut values).is_ok();
        let has_refined_point = || {
            let feasibility =
                Problem { objective: vec![0.0; values.len()].into(), ..problem.clone() };
            match refine_solution(
                &feasibility,
                (values, Some(self.lp.get_basis())),
                None,
                should_stop,
            ) {
                AccurateResult::Optimal(vertex) => is_accepted(vertex.values),
                _ => false,
            }
        };
        let is_feasible = is_accepted(values.to_vec()) || has_refined_point();
        (is_feasible && confirm_ray(problem, &self.lp, should_stop))
            .then(|| LpOutcome::Unbounded { ray: Some(self.lp.get_unbounded_ray().to_vec()) })
    }

    fn refine_outcome(
        &mut self,
        problem: &Problem,
        should_stop: StopCondition,
    ) -> Option<LpOutcome> {
        let basis = self.lp.get_basis();
        let start = (self.lp.get_column_values(), Some(basis.clone()));
        let target_gap = get_negligible_gap(problem.compute_objective(start.0));
        let (mut multipliers, mut refined_basis) = (Vec::new(), Basis::default());
        let result =
            run_refinement(problem, start, Some(target_gap), should_stop, &mut |vertex, lp| {
                multipliers =
                    if vertex.is_some() { lp.get_row_duals() } else { lp.get_farkas_ray() }
                        .to_vec();
                refined_basis = lp.get_basis();
            });
        match result {
            AccurateResult::Infeasible => {
                Some(LpOutcome::Infeasible { farkas_ray: Some(multipliers) })
            }
            AccurateResult::Optimal(vertex)
                if !vertex.has_uncertified_ray
                    && has_only_rounding_error(problem, &vertex.values) =>
            {
                self.lp.set_basis(&restore_fixed_columns(problem, &refined_basis));
                self.accept_optimum(problem, vertex, multipliers, should_stop)
            }
            _ => None,
        }
    }

    fn accept_optimum(
        &self,
        problem: &Problem,
        vertex: Vertex,
        row_duals: Vec<f64>,
        should_stop: StopCondition,
    ) -> Option<LpOutcome> {
        let bound = vertex.certify_bound(problem);
        self.build_optimum(problem, accept_vertex(problem, vertex)?, bound, row_duals, should_stop)
    }

    fn solve_exactly(&self, problem: &Problem, should_stop: StopCondition) -> Option<LpOutcome> {
        match solve_rationally(problem, should_stop) {
            AccurateResult::Optimal(vertex) => {
                let row_duals = solve_dual_rationally(problem, should_stop)?.row_duals;
                self.accept_optimum(problem, vertex, row_duals, should_stop)
            }
            AccurateResult::Infeasible => Some(LpOutcome::Infeasible { farkas_ray: None }),
            AccurateResult::Unbounded(_) => Some(LpOutcome::Unbounded { ray: None }),
            AccurateResult::Undecided => None,
        }
    }
}

/// Sets each multiplier of an infinite side to 0. It is rounding error, which a certificate ignores too.
pub(super) fn remove_unusable_multipliers(problem: &Problem, multipliers: &mut [f64]) {
    for (row, multiplier) in multipliers.iter_mut().enumerate() {
        let side = if *multiplier > 0.0 { problem.row_lower[row] } else { problem.row_upper[row] };
        *multiplier = if side.is_finite() { *multiplier + 0.0 } else { 0.0 };
    }
}

/// Converts the `basis` of a refinement, which lacks the fixed columns, to one of `problem`.
fn restore_fixed_columns(problem: &Problem, basis: &Basis) -> Basis {
    let is_fixed = |variable: usize| {
        variable < problem.column_count()
            && problem.column_lower[variable] == problem.column_upper[variable]
    };
    let mut indices = 0..;
    let variables = 0..problem.column_count() + problem.row_count();
    let sources =
        Vec::from_iter(variables.map(|variable| (!is_fixed(variable)).then(|| indices.next())?));
    basis.select_edited_variables(&sources, problem.column_count())
}
