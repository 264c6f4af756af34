//! Decides a node whose floating-point LP neither prunes it nor names a column to branch on.

use std::{cell::RefCell, sync::atomic::Ordering::Relaxed};

use shunter_engine::{NodeResult, Request, SearchContext};
use shunter_model::Problem;
use shunter_relax::CertifiedBound;
use shunter_tree::Side;

use super::GeneralEngine;
use crate::{
    accurate_lp::{AccurateResult, refine_solution, solve_rationally},
    completion::get_negligible_gap,
    count::bisect_range,
    domain::Infeasible,
    relaxation::{Fractional, Relaxation},
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Method {
    Refinement,
    Rational,
}

impl GeneralEngine {
    /// Solves the LP accurately. If that decides nothing, it splits any integer column, and without one it
    /// solves the leaf on the original problem. Only a certificate closes the node.
    pub(super) fn decide_accurately(
        &mut self,
        context: &mut dyn SearchContext,
    ) -> Result<NodeResult, Infeasible> {
        let domain = &self.relaxation.domain;
        let bounds = domain.get_lower().iter().zip(domain.get_upper());
        let entries = self.relaxation.lp.get_column_values().iter().zip(bounds);
        let mut values =
            Vec::from_iter(entries.map(|(value, (&lower, &upper))| value.max(lower).min(upper)));
        let is_leaf = self.iterate_unfixed_columns().next().is_none();
        let mut is_leaf_closed = None;
        for method in [Method::Refinement, Method::Rational] {
            let Some(optimum) = self.solve_accurately(context, method, &values)? else { continue };
            values = optimum;
            if let Some(fractional) = self.find_costliest_rounding(&values, 0.0) {
                return Ok(self.push_rounding_branch(fractional));
            }
            context.submit_solution(&values);
            self.prune_integral_node(context)?;
            // Postsolve or the completion may have raised the objective.
            is_leaf_closed = Some(context.solve_leaf_exactly(&values));
            self.prune_integral_node(context)?;
            if is_leaf && is_leaf_closed == Some(true) {
                break;
            }
        }
        if !is_leaf {
            return Ok(self.bisect_column());
        }
        match is_leaf_closed.unwrap_or_else(|| context.solve_leaf_exactly(&values)) {
            true => Err(Infeasible),
            false => Ok(NodeResult::abandon_node(self.entry.bound)),
        }
    }

    fn iterate_unfixed_columns(&self) -> impl Iterator<Item = usize> {
        let Relaxation { problem, domain, .. } = &self.relaxation;
        (0..problem.column_count())
            .filter(|&column| problem.is_integer[column] && !domain.is_fixed(column))
    }

    /// Raises the bound of the node, and returns the optimum of its LP if `method` finds one.
    fn solve_accurately(
        &mut self,
        context: &mut dyn SearchContext,
        method: Method,
        start: &[f64],
    ) -> Result<Option<Vec<f64>>, Infeasible> {
        let (signals, Relaxation { problem, lp, domain, .. }) =
            (&self.shared.signals, &self.relaxation);
        if method == Method::Rational
            && (self.shared.settings.is_approximate
                || signals.has_rational_node_failed.load(Relaxed))
        {
            return Ok(None);
        }
        // The basis belongs to the LP with its cuts, whose long coefficients slow down rational arithmetic.
        let problem = if method == Method::Refinement { lp.get_problem() } else { problem };
        let (lower, upper) = domain.get_integer_bounds();
        let problem =
            Problem { column_lower: lower.into(), column_upper: upper.into(), ..problem.clone() };
        let polled_context = RefCell::new(&mut *context);
        let should_stop = || polled_context.borrow_mut().poll_request() == Request::Stop;
        let result = match method {
            Method::Refinement => {
                let target_gap = Some(get_negligible_gap(problem.compute_objective(start)));
                refine_solution(&problem, (start, Some(lp.get_basis())), target_gap, &should_stop)
            }
            Method::Rational => solve_rationally(&problem, &should_stop),
        };
        let (bound, values) = match result {
            AccurateResult::Optimal(vertex) => {
                (vertex.certify_bound(&problem), Some(vertex.values))
            }
            AccurateResult::Infeasible => (CertifiedBound::INFEASIBLE, None),
            AccurateResult::Unbounded(_) | AccurateResult::Undecided => {
                let has_failed = method == Method::Rational && !should_stop();
                signals.has_rational_node_failed.fetch_or(has_failed, Relaxed);
                (CertifiedBound::TRIVIAL, None)
            }
        };
        let objective = lp.get_objective_value();
        tracing::trace!(?method, objective, bound = bound.get_value(), "solved a node accurately");
        if bound.reaches(objective + get_negligible_gap(objective)) {
            signals.needs_accurate_lp.store(true, Relaxed);
        }
        self.relaxation.add_work((problem.nonzero_count() + problem.row_count()) as f64);
        self.entry.bound = self.entry.bound.max(bound);
        self.prune_by_bound(context).map(|()| values)
    }

    /// For a node whose optimum was submitted. Without the objective limit, the search would enumerate the
    /// ties between that limit and the threshold.
    fn prune_integral_node(&self, context: &dyn SearchContext) -> Result<(), Infeasible> {
        match self.shared.is_beyond_limit(self.entry.bound) {
            true => Err(Infeasible),
            false => self.prune_by_bound(context),
        }
    }

    /// Returns the integer column whose rounding changes a row or the objective most, if by over `min_change`.
    pub(super) fn find_costliest_rounding(
        &self,
        values: &[f64],
        min_change: f64,
    ) -> Option<Fractional> {
        let Relaxation { problem, domain, .. } = &self.relaxation;
        let measure_change = |column: usize| {
            let value = values[column];
            let coefficients = problem.get_column(column).values.iter().map(|value| value.abs());
            let largest = coefficients.fold(problem.objective[column].abs(), f64::max);
            let change = largest * (value - value.round()).abs();
            let is_inside =
                domain.get_lower()[column] < value && value < domain.get_upper()[column];
            (is_inside && change > min_change)
                .then(|| (change, Fractional { column, value, floor: value.floor() }))
        };
        let changes = self.iterate_unfixed_columns().filter_map(measure_change);
        changes.max_by(|first, second| first.0.total_cmp(&second.0)).map(|entry| entry.1)
    }

    fn bisect_column(&mut self) -> NodeResult {
        let (domain, values) = (&self.relaxation.domain, self.relaxation.lp.get_column_values());
        let (lower, upper) = (domain.get_lower(), domain.get_upper());
        // A value outside its bounds is the likeliest cause of a rejected solution.
        let get_excess =
            |column: usize| (lower[column] - values[column]).max(values[column] - upper[column]);
        let branch = (self.iterate_unfixed_columns())
            .max_by(|&first, &second| get_excess(first).total_cmp(&get_excess(second)))
            .and_then(|column| bisect_range(column, lower[column], upper[column]));
        let Some(branch) = branch else { return NodeResult::abandon_node(self.entry.bound) };
        let is_above = values[branch.column as usize] > branch.value as f64 + 0.5;
        self.push_plain_branch(branch, if is_above { Side::Up } else { Side::Down })
    }
}
