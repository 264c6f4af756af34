//! Certifies approximate duals although propagation leaves some columns unbounded.
//!
//! A cost such as `arrival - departure` has no finite minimum over the column bounds, so an objective limit
//! implies no bound on any column. One exactly feasible dual vector restates the objective with costs that do
//! imply bounds. The columns that are left lie on rays without a cost, and get reduced costs of exactly 0.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use shunter_model::{Problem, ProblemBuilder};

use super::{Certifier, EnclosedMultipliers};
use crate::{
    CertifiedBound, ImpliedBounds, Limits, LpStatus, Simplex,
    exact::{Correction, DoubtfulColumn, NOISE_SHARE, WORK_LIMIT},
    factor::is_factorization_stopped,
    zero_cost_rays::may_have_rounding_error,
};

/// The dual vector leaves each unbounded column this share of its cost, where that is possible.
const COST_MARGIN: f64 = 0.1;
/// The weight of that margin in the dual objective.
const MARGIN_WEIGHT: f64 = 1e6;
const LP_CYCLE_LIMIT: u64 = 10_000_000_000;
/// A reduced cost below this share of its terms counts as 0. That is far above their rounding error.
const ZERO_COST_SHARE: f64 = 1e-6;

/// A dual vector that is feasible for all unbounded columns of a problem, and what it proves.
#[derive(Debug, Default)]
pub struct RayDuals {
    duals: Vec<f64>,
    /// The columns that no objective limit bounds, with their finite sides and whether `duals` gives them a
    /// reduced cost of 0.
    pub(super) columns: Vec<DoubtfulColumn>,
    /// Columns whose implied bounds are so wide that approximate duals lose much on them.
    wide_columns: Vec<usize>,
    includes_wide_columns: AtomicBool,
    /// The objective is at least `bound + cost * (x[column] - reference)` for each `(column, cost, reference)`.
    bound: f64,
    costs: Vec<(usize, f64, f64)>,
}

impl RayDuals {
    /// Overwrites `duals` in the rows of the unbounded columns, which makes them feasible for those columns.
    pub fn overwrite_duals(&self, problem: &Problem, duals: &mut [f64]) {
        for row in self.list_rows(problem) {
            duals[row] = self.duals.get(row).copied().unwrap_or(0.0);
        }
    }

    /// Returns the rows with a rounded coefficient on an unbounded column. The rounding of such a cut can let
    /// a ray without a cost leave it, so that it has a dual of 0 in every proof.
    pub fn list_rounded_rows(&self, problem: &Problem) -> BTreeSet<usize> {
        let entries = self.columns.iter().flat_map(|x| problem.get_column(x.column).iter());
        entries.filter(|entry| may_have_rounding_error(entry.1)).map(|entry| entry.0).collect()
    }

    /// Returns the columns whose rows get new duals.
    pub fn iterate_columns(&self) -> impl Iterator<Item = usize> {
        let wide_columns = self.includes_wide_columns.load(Relaxed).then_some(&self.wide_columns);
        self.columns.iter().map(|x| x.column).chain(wide_columns.into_iter().flatten().copied())
    }

    /// Adds all columns with wide implied bounds to [`Self::iterate_columns`].
    pub fn include_wide_columns(&self) {
        self.includes_wide_columns.store(true, Relaxed);
    }

    fn list_rows(&self, problem: &Problem) -> Vec<usize> {
        let rows = self.iterate_columns().flat_map(|column| problem.get_column(column).indices);
        Vec::from_iter(BTreeSet::from_iter(rows.map(|&row| row as usize)))
    }

    /// Estimates which columns an objective `limit` bounds, without rational arithmetic. The values of the
    /// finite bounds are not certified.
    pub(crate) fn estimate_implied_bounds(problem: &Problem, limit: f64) -> ImpliedBounds {
        let bounds = ImpliedBounds::compute(problem, f64::INFINITY);
        let (duals, _) = solve_ray_lp(problem, &bounds);
        let mut costs = list_reduced_costs(problem, &bounds, &duals);
        costs.retain(|&(.., reference)| reference.is_finite());
        Self { costs, ..Self::default() }.compute_implied_bounds(problem, limit)
    }

    pub(super) fn compute_implied_bounds(&self, problem: &Problem, limit: f64) -> ImpliedBounds {
        let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        for &(column, cost, reference) in &self.costs {
            // The factor 2 covers the rounding errors of `cost` and of the quotient.
            let value = reference + 2.0 * (limit - self.bound).max(0.0) / cost;
            match cost > 0.0 {
                true => upper[column] = value.next_up(),
                false => lower[column] = value.next_down(),
            }
        }
        let mut bounded = problem.clone();
        (bounded.column_lower, bounded.column_upper) = (lower.into(), upper.into());
        ImpliedBounds::compute(&bounded, limit)
    }
}

impl Certifier {
    /// Returns the last result of [`Self::compute_ray_duals`], which may be inherited.
    pub fn get_ray_duals(&self) -> Option<Arc<RayDuals>> {
        self.ray_duals.clone()
    }

    /// Later certifications use the bounds that the result implies. Returns `None` if the relaxation is
    /// unbounded, or at a work limit.
    pub fn compute_ray_duals(&mut self) -> Option<Arc<RayDuals>> {
        let problem = &self.problem.clone();
        let bounds = ImpliedBounds::compute(problem, f64::INFINITY);
        let (duals, wide_columns) = solve_ray_lp(problem, &bounds);
        // Integer columns are mostly flows of vehicles, for which a repair of the duals is faster.
        let integer_count = wide_columns.iter().filter(|&&x| problem.is_integer[x]).count();
        let includes_wide_columns = AtomicBool::new(2 * integer_count <= wide_columns.len());
        let columns = list_unbounded_columns(problem, &bounds, &duals);
        let enclosed = correct_duals(problem, &bounds.lower, &bounds.upper, &duals, &columns)?;
        // `bound` must not depend on an objective limit.
        enclosed.lower.iter().chain(&enclosed.upper).all(|x| x.is_finite()).then_some(())?;
        let bound = self.certify_enclosure(&enclosed, false).get_value();
        bound.is_finite().then_some(())?;
        let duals = enclosed.multipliers;
        let costs = list_reduced_costs(problem, &bounds, &duals);
        let mut result =
            RayDuals { duals, columns, wide_columns, includes_wide_columns, bound, costs };
        // Each finite limit bounds the same columns.
        let implied = result.compute_implied_bounds(problem, 1e12 * (1.0 + bound.abs()));
        result.columns = list_unbounded_columns(problem, &implied, &result.duals);
        self.set_ray_duals(result.into());
        self.get_ray_duals()
    }

    fn set_ray_duals(&mut self, duals: Arc<RayDuals>) {
        if let Some(bounds) = &mut self.objective_implied_bounds {
            *bounds = duals.compute_implied_bounds(&self.problem, bounds.objective_limit).into();
        }
        self.ray_duals = Some(duals);
    }

    /// Computes the ray duals if the last certification had unbounded columns, and a cost keeps the objective
    /// from bounding them. Returns whether that certification has to be repeated, which is at most once.
    pub(super) fn extend_implied_bounds(&mut self) -> bool {
        let Some(bounds) = &self.objective_implied_bounds else { return false };
        let Some(cell) = self.shared_ray_duals.take_if(|_| !self.unbounded_columns.is_empty())
        else {
            return false;
        };
        if !(0..bounds.lower.len()).any(|column| has_unbounded_cost(&self.problem, bounds, column))
        {
            return false;
        }
        if let Some(duals) = cell.get_or_init(|| self.compute_ray_duals()) {
            self.set_ray_duals(duals.clone());
        }
        true
    }

    /// Replaces `duals` in the rows of the unbounded columns by the best ones for the given duals of all other
    /// rows. `omitted_rows` get 0. Returns false at a work limit.
    pub fn optimize_ray_rows(
        &mut self,
        ray_duals: &RayDuals,
        (lower, upper): (&[f64], &[f64]),
        objective_estimate: f64,
        omitted_rows: &BTreeSet<usize>,
        duals: &mut [f64],
    ) -> bool {
        let implied = self.get_objective_implied_bounds(objective_estimate);
        let (problem, mut builder) = (&self.problem, ProblemBuilder::default());
        let (mut rows, mut indices) = (ray_duals.list_rows(problem), vec![None; lower.len()]);
        rows.iter().for_each(|&row| duals[row] = 0.0);
        rows.retain(|row| !omitted_rows.contains(row));
        for &row in &rows {
            let map_entry = |(column, value): (usize, f64)| {
                let add_column = || {
                    let price: f64 =
                        problem.get_column(column).iter().map(|(row, x)| x * duals[row]).sum();
                    let lower = lower[column].max(implied.lower[column]);
                    let upper = upper[column].min(implied.upper[column]).max(lower);
                    builder.add_column(problem.objective[column] - price, lower, upper, false)
                };
                (*indices[column].get_or_insert_with(add_column), value)
            };
            let entries = Vec::from_iter(problem.get_row(row).iter().map(map_entry));
            builder.add_row(problem.row_lower[row], problem.row_upper[row], entries);
        }
        solve_for_duals(&builder.build(), &rows, duals) != LpStatus::IterationLimit
    }

    /// Returns the bound of `duals` after an exact correction for the unbounded columns of `ray_duals`. That
    /// removes only errors of about the rounding error reliably.
    pub fn certify_corrected_duals(
        &mut self,
        ray_duals: &RayDuals,
        (lower, upper): (&[f64], &[f64]),
        duals: &[f64],
    ) -> CertifiedBound {
        let bound = self.certify_duals(lower, upper, duals);
        if bound != CertifiedBound::TRIVIAL {
            return bound;
        }
        correct_duals(&self.problem, lower, upper, duals, &ray_duals.columns)
            .map_or(bound, |enclosed| self.certify_enclosure(&enclosed, false))
    }
}

fn has_unbounded_cost(problem: &Problem, bounds: &ImpliedBounds, column: usize) -> bool {
    let cost = problem.objective[column];
    [bounds.lower[column], bounds.upper[column]].iter().any(|x| cost * x == f64::NEG_INFINITY)
}

pub(super) fn correct_duals(
    problem: &Problem,
    lower: &[f64],
    upper: &[f64],
    multipliers: &[f64],
    columns: &[DoubtfulColumn],
) -> Option<EnclosedMultipliers> {
    let correction = Correction {
        problem,
        lower,
        upper,
        cost_factor: 1.0,
        multipliers,
        is_adjustable: multipliers.iter().map(|&multiplier| multiplier != 0.0).collect(),
        doubtful_columns: columns.to_vec(),
    };
    let mut remaining_work = WORK_LIMIT;
    let enclosed = correction.correct_multipliers(&mut remaining_work);
    tracing::debug!(rational_work = WORK_LIMIT - remaining_work, "ray correction");
    enclosed
}

/// Returns 0 for a reduced cost below [`ZERO_COST_SHARE`].
fn compute_reduced_cost(problem: &Problem, column: usize, duals: &[f64]) -> f64 {
    let (mut cost, mut magnitude) = (problem.objective[column], problem.objective[column].abs());
    for (row, value) in problem.get_column(column).iter() {
        cost -= value * duals[row];
        magnitude += (value * duals[row]).abs();
    }
    if cost.abs() > ZERO_COST_SHARE * magnitude { cost } else { 0.0 }
}

/// Returns `(column, cost, reference)` for the unbounded columns with a nonzero reduced cost. `reference` is
/// the bound that minimizes it.
fn list_reduced_costs(
    problem: &Problem,
    bounds: &ImpliedBounds,
    duals: &[f64],
) -> Vec<(usize, f64, f64)> {
    let get_cost = |&DoubtfulColumn { column, .. }: &DoubtfulColumn| {
        let cost = compute_reduced_cost(problem, column, duals);
        let reference = if cost > 0.0 { bounds.lower[column] } else { bounds.upper[column] };
        (cost != 0.0).then_some((column, cost, reference))
    };
    list_unbounded_columns(problem, bounds, duals).iter().filter_map(get_cost).collect()
}

fn list_unbounded_columns(
    problem: &Problem,
    bounds: &ImpliedBounds,
    duals: &[f64],
) -> Vec<DoubtfulColumn> {
    let inspect_column = |column: usize| {
        let has_near_bounds = [bounds.lower[column], bounds.upper[column]].map(f64::is_finite);
        (has_near_bounds != [true; 2]).then(|| {
            let is_basic = compute_reduced_cost(problem, column, duals) == 0.0;
            DoubtfulColumn { column, is_basic, has_near_bounds }
        })
    };
    (0..problem.column_count()).filter_map(inspect_column).collect()
}

/// Returns the duals and the columns of the LP of the unbounded columns that rows connect to one whose cost falls without
/// limit. Bounded columns only widen the sides of those rows. The other rows get a dual of 0.
fn solve_ray_lp(problem: &Problem, bounds: &ImpliedBounds) -> (Vec<f64>, Vec<usize>) {
    let get_range = |column: usize, factor: f64| {
        let [first, second] = [bounds.lower[column], bounds.upper[column]].map(|x| factor * x);
        if factor == 0.0 { (0.0, 0.0) } else { (first.min(second), first.max(second)) }
    };
    let add_column = |builder: &mut ProblemBuilder, column: usize| {
        let cost = problem.objective[column];
        let first = builder.add_column(cost, bounds.lower[column], bounds.upper[column], false);
        if cost == 0.0 || has_unbounded_cost(problem, bounds, column) {
            return first..=first;
        }
        // A cheaper copy with a finite range makes the margin a soft constraint of the dual.
        let (cost, limit) = ((1.0 - COST_MARGIN) * cost, MARGIN_WEIGHT.copysign(cost));
        first..=builder.add_column(cost, limit.min(0.0), limit.max(0.0), false)
    };
    let mut builder = ProblemBuilder::default();
    let mut pending = Vec::from_iter(
        (0..problem.column_count()).filter(|&x| has_unbounded_cost(problem, bounds, x)),
    );
    let mut duals = vec![0.0; problem.row_count()];
    let mut copies = vec![None; problem.column_count()];
    pending.iter().for_each(|&column| copies[column] = Some(add_column(&mut builder, column)));
    let (mut rows, mut is_included) = (Vec::new(), vec![false; problem.row_count()]);
    while let Some(source) = pending.pop() {
        for (row, _) in problem.get_column(source).iter() {
            if std::mem::replace(&mut is_included[row], true) {
                continue;
            }
            let (mut lower, mut upper) = (problem.row_lower[row], problem.row_upper[row]);
            let mut entries = Vec::new();
            for (column, value) in problem.get_row(row).iter() {
                let (minimum, maximum) = get_range(column, value);
                if (maximum - minimum).is_finite() {
                    (lower, upper) = (lower - maximum, upper - minimum);
                    continue;
                }
                let indices = copies[column].get_or_insert_with(|| {
                    pending.push(column);
                    add_column(&mut builder, column)
                });
                entries.extend(indices.clone().map(|index| (index, value)));
            }
            builder.add_row(lower, upper, entries);
            rows.push(row);
        }
    }
    // The dual simplex method is usually dual feasible long before it ends, and the caller checks that.
    solve_for_duals(&builder.build(), &rows, &mut duals);
    (duals, (0..copies.len()).filter(|&column| copies[column].is_some()).collect())
}

/// Stores the dual of each row of `subproblem` at its index in `rows`.
fn solve_for_duals(subproblem: &Problem, rows: &[usize], duals: &mut [f64]) -> LpStatus {
    if rows.is_empty() {
        return LpStatus::Optimal;
    }
    let mut lp = Simplex::new(subproblem);
    let limits = Limits { should_stop: Some(&is_factorization_stopped), ..Limits::default() };
    let status = lp.solve_until_total_cycle(LP_CYCLE_LIMIT, &limits);
    let (iteration_count, cycle_count) = (lp.get_iteration_count(), lp.get_cycle_count());
    tracing::debug!(?status, row_count = rows.len(), iteration_count, cycle_count, "ray LP");
    let values = lp.get_row_duals();
    let noise = NOISE_SHARE * values.iter().fold(0.0, |largest, value| value.abs().max(largest));
    for (&row, &value) in rows.iter().zip(values) {
        duals[row] = if value.abs() > noise { value } else { 0.0 };
    }
    status
}
