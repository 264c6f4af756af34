//! Certification of dual vectors and Farkas rays (Neumaier and Shcherbina).
//!
//! For any `y` and `d = c - A^T y`, a feasible `x` has `c x = y (A x) + d x`. Minimizing each term
//! over the row and column bounds gives a lower bound, whatever the quality of `y`.

pub(crate) mod dual_certificate;
mod ray_duals;

use std::sync::{Arc, OnceLock};

use shunter_model::Problem;

pub use self::ray_duals::RayDuals;
use crate::reduced_costs::{SafeReducedCost, TIGHTENING_DISTANCE_LIMIT};
use crate::{CertifiedBound, CompensatedSum, ImpliedBounds, PlainSum, ProductSum, ReducedCosts};

/// Smaller multipliers are replaced by 0, so that no product underflows.
const MULTIPLIER_FLOOR: f64 = 1e-100;

/// Implied bounds assume an objective limit this many times the absolute bound above the bound.
const OBJECTIVE_LIMIT_FACTOR: f64 = 100.0;

/// Covers the rounding of a sum of up to 2^32 nonnegative error terms.
const ERROR_SUM_FACTOR: f64 = 1.0 + 1e-6;

pub(crate) fn is_multiplier_kept(multiplier: f64) -> bool {
    multiplier.abs() > MULTIPLIER_FLOOR
}

/// The arithmetic of a certification.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Precision {
    #[default]
    Plain,
    /// About 4 times slower, with an error near the last bit of the result.
    Compensated,
}

/// Exact multipliers lie within `radii` of `multipliers`, and have their signs except on equalities.
pub(crate) struct EnclosedMultipliers {
    pub multipliers: Vec<f64>,
    pub radii: Vec<f64>,
    /// The region, with some columns fixed where their term under the exact multipliers is least.
    pub lower: Vec<f64>,
    pub upper: Vec<f64>,
}

/// A reduced cost within `error` of the exact one.
#[derive(Clone, Copy, Debug)]
struct ReducedCostInterval {
    column: usize,
    value: f64,
    error: f64,
}

/// The sum of the minimized terms, and the loss that the errors of the reduced costs can cause.
#[derive(Clone, Default)]
struct DualObjective<Sum> {
    sum: Sum,
    loss: f64,
}

impl<Sum: ProductSum> DualObjective<Sum> {
    /// Adds the minimum of `cost * x` over `lower..=upper`, or returns false if it is infinite.
    #[inline]
    fn add_column(&mut self, cost: ReducedCostInterval, lower: f64, upper: f64) -> bool {
        let is_at_lower = cost.value > 0.0 || (cost.value == 0.0 && lower.is_finite());
        let minimizer = if is_at_lower { lower } else { upper };
        let sign_doubt = cost.error - cost.value.abs();
        let sign_loss = if sign_doubt > 0.0 { sign_doubt * (upper - lower).abs() } else { 0.0 };
        let loss = cost.error * minimizer.abs() + sign_loss;
        if !loss.is_finite() {
            return cost.value == 0.0 && cost.error == 0.0;
        }
        self.sum.add_decimal_product(minimizer, cost.value);
        self.loss += loss;
        true
    }

    fn get_bound(&self) -> CertifiedBound {
        let (value, error) = self.sum.get_value_and_error();
        CertifiedBound::from_value_and_error(value, (error + self.loss) * ERROR_SUM_FACTOR)
    }
}

/// Certifies bounds for one problem. Column bounds passed to it must lie within the problem's.
#[derive(Clone, Debug)]
pub struct Certifier {
    problem: Problem,
    precision: Precision,
    multipliers: Vec<f64>,
    /// The errors of `multipliers`. Empty outside [`Self::certify_enclosure`].
    radii: Vec<f64>,
    /// The columns that are not fixed at 0.
    support: Vec<u32>,
    /// All columns, with equal lengths adjacent so that the end of a dot product is predictable.
    column_order: Arc<[u32]>,
    /// The columns whose term is infinite under the given bounds.
    unbounded_columns: Vec<ReducedCostInterval>,
    row_implied_bounds: Option<Arc<ImpliedBounds>>,
    objective_implied_bounds: Option<Arc<ImpliedBounds>>,
    ray_duals: Option<Arc<RayDuals>>,
    /// The result of [`Self::extend_implied_bounds`] for all clones. `None` once this one has taken it.
    shared_ray_duals: Option<Arc<OnceLock<Option<Arc<RayDuals>>>>>,
    reduced_costs: ReducedCosts,
}

impl Certifier {
    pub fn new(problem: &Problem) -> Self {
        let mut column_order: Vec<u32> = (0..problem.column_count() as u32).collect();
        for window in column_order.chunks_mut(512) {
            window.sort_unstable_by_key(|&column| problem.get_column(column as usize).len());
        }
        Self {
            column_order: column_order.into(),
            problem: problem.clone(),
            precision: Precision::Plain,
            multipliers: vec![0.0; problem.row_count()],
            radii: Vec::new(),
            support: vec![0; problem.column_count()],
            unbounded_columns: Vec::new(),
            row_implied_bounds: None,
            objective_implied_bounds: None,
            ray_duals: None,
            shared_ray_duals: Some(Arc::default()),
            reduced_costs: ReducedCosts::default(),
        }
    }

    /// Reuses the bounds that the rows of `other` imply, which has the same columns and objective. Later
    /// results then hold only for the points that are feasible in both problems.
    pub fn inherit_implied_bounds(&mut self, other: &Self) {
        self.row_implied_bounds.clone_from(&other.row_implied_bounds);
        self.objective_implied_bounds.clone_from(&other.objective_implied_bounds);
        self.ray_duals.clone_from(&other.ray_duals);
    }

    pub fn set_precision(&mut self, precision: Precision) {
        self.precision = precision;
    }

    /// Returns the reduced costs of the last [`Self::certify_duals`]. Certifying a ray clears them.
    pub fn get_reduced_costs(&self) -> &ReducedCosts {
        &self.reduced_costs
    }

    /// Returns the multipliers of the last certification, with those of an unusable sign set to 0.
    pub(crate) fn get_multipliers(&self) -> &[f64] {
        &self.multipliers
    }

    pub(crate) fn clear_reduced_costs(&mut self) {
        self.reduced_costs.entries.clear();
        self.reduced_costs.bound = CertifiedBound::TRIVIAL;
        self.reduced_costs.threshold_limit = f64::INFINITY;
    }

    /// Returns the bound that `row_duals` proves over the column bounds `lower..=upper`. A positive
    /// dual multiplies the lower side of its row.
    pub fn certify_duals(
        &mut self,
        lower: &[f64],
        upper: &[f64],
        row_duals: &[f64],
    ) -> CertifiedBound {
        match self.precision {
            Precision::Plain => self.certify_duals_with::<PlainSum>(lower, upper, row_duals),
            Precision::Compensated => {
                self.certify_duals_with::<CompensatedSum>(lower, upper, row_duals)
            }
        }
    }

    /// Returns an infinite bound if `ray` proves that no point within `lower..=upper` is feasible.
    /// A proof that needs bounds implied by the objective gives a large finite bound.
    pub fn certify_ray(&mut self, lower: &[f64], upper: &[f64], ray: &[f64]) -> CertifiedBound {
        let bound = match self.precision {
            Precision::Plain => self.certify_ray_with::<PlainSum>(lower, upper, ray),
            Precision::Compensated => self.certify_ray_with::<CompensatedSum>(lower, upper, ray),
        };
        if bound == CertifiedBound::TRIVIAL && self.extend_implied_bounds() {
            return self.certify_ray(lower, upper, ray);
        }
        bound
    }

    /// Certifies the exact duals in `enclosed`, or its exact ray if `is_ray`.
    pub(crate) fn certify_enclosure(
        &mut self,
        enclosed: &EnclosedMultipliers,
        is_ray: bool,
    ) -> CertifiedBound {
        let EnclosedMultipliers { multipliers, radii, lower, upper } = enclosed;
        self.radii.clone_from(radii);
        let bound = if is_ray {
            self.certify_ray_with::<CompensatedSum>(lower, upper, multipliers)
        } else {
            self.certify_duals_with::<CompensatedSum>(lower, upper, multipliers)
        };
        self.radii.clear();
        self.clear_reduced_costs();
        bound
    }

    fn certify_duals_with<Sum: ProductSum + Clone>(
        &mut self,
        lower: &[f64],
        upper: &[f64],
        row_duals: &[f64],
    ) -> CertifiedBound {
        let objective = self.sum_finite_terms::<Sum>(lower, upper, row_duals, 1.0);
        let mut bound = objective.get_bound();
        if !self.unbounded_columns.is_empty() && bound != CertifiedBound::TRIVIAL {
            let implied = self.get_objective_implied_bounds(bound.get_value());
            bound = self.add_unbounded_columns(objective, lower, upper, &implied);
            bound = bound.min(CertifiedBound::from_value_and_error(implied.objective_limit, 0.0));
            self.reduced_costs.threshold_limit = implied.objective_limit;
        }
        self.reduced_costs.bound = bound;
        bound
    }

    fn certify_ray_with<Sum: ProductSum + Clone>(
        &mut self,
        lower: &[f64],
        upper: &[f64],
        ray: &[f64],
    ) -> CertifiedBound {
        let objective = self.sum_finite_terms::<Sum>(lower, upper, ray, 0.0);
        if self.unbounded_columns.is_empty() {
            return objective.get_bound().into_infeasibility_bound();
        }
        self.row_implied_bounds
            .get_or_insert_with(|| Arc::new(ImpliedBounds::compute(&self.problem, f64::INFINITY)));
        for implied in
            [&self.row_implied_bounds, &self.objective_implied_bounds].into_iter().flatten()
        {
            let value = self.add_unbounded_columns(objective.clone(), lower, upper, implied);
            if value.get_value() > 0.0 {
                return match implied.objective_limit {
                    f64::INFINITY => value.into_infeasibility_bound(),
                    limit => CertifiedBound::from_value_and_error(limit, 0.0),
                };
            }
        }
        CertifiedBound::TRIVIAL
    }

    /// Sums the terms that are finite, and lists the others in `unbounded_columns`.
    /// `cost_factor` is 1 for a dual vector and 0 for a ray.
    fn sum_finite_terms<Sum: ProductSum>(
        &mut self,
        lower: &[f64],
        upper: &[f64],
        multipliers: &[f64],
        cost_factor: f64,
    ) -> DualObjective<Sum> {
        let mut objective = DualObjective::<Sum>::default();
        objective.sum.add_decimal_product(self.problem.objective_offset, cost_factor);
        self.add_rows(multipliers, &mut objective.sum);
        for (row, &radius) in self.radii.iter().enumerate().filter(|entry| *entry.1 > 0.0) {
            let (lower, upper) = (self.problem.row_lower[row], self.problem.row_upper[row]);
            objective.loss += radius * if multipliers[row] > 0.0 { lower } else { upper }.abs();
        }
        self.unbounded_columns.clear();
        self.clear_reduced_costs();

        let support_count = self.collect_support(lower, upper);
        let (problem, multipliers) = (&self.problem, self.multipliers.as_slice());
        for &column in &self.support[..support_count] {
            let column = column as usize;
            let mut sum = Sum::default();
            sum.add_decimal_product(problem.objective[column], cost_factor);
            for (row, coefficient) in problem.get_column(column).iter() {
                sum.add_decimal_product(-coefficient, multipliers[row]);
            }
            let (value, mut error) = sum.get_value_and_error();
            if !self.radii.is_empty() {
                let entries = problem.get_column(column).iter();
                let spread: f64 = entries.map(|(row, value)| value.abs() * self.radii[row]).sum();
                error = (error + spread) * ERROR_SUM_FACTOR;
            }
            let cost = ReducedCostInterval { column, value, error };
            let (lower, upper) = (lower[column], upper[column]);
            if !objective.add_column(cost, lower, upper) {
                self.unbounded_columns.push(cost);
            } else if problem.is_integer[column] && value.abs() > error && lower < upper {
                let reference = if value > 0.0 { lower } else { upper };
                if reference == reference as i32 as f64 {
                    self.reduced_costs.entries.push(SafeReducedCost {
                        column: column as u32,
                        value: ((value.abs() - error) * (1.0 - 2.0 * f64::EPSILON)).copysign(value),
                        reference,
                        range: (upper - lower).min(TIGHTENING_DISTANCE_LIMIT),
                    });
                }
            }
        }
        objective
    }

    /// Stores the usable multipliers and adds their row terms to `sum`.
    fn add_rows(&mut self, multipliers: &[f64], sum: &mut impl ProductSum) {
        assert_eq!(multipliers.len(), self.multipliers.len(), "expected one multiplier per row");
        for (row, &multiplier) in multipliers.iter().enumerate() {
            let (lower, upper) = (self.problem.row_lower[row], self.problem.row_upper[row]);
            let side = if multiplier > 0.0 { lower } else { upper };
            let is_usable = side.is_finite() && is_multiplier_kept(multiplier);
            self.multipliers[row] = if is_usable { multiplier } else { 0.0 };
            if is_usable {
                sum.add_decimal_product(side, multiplier);
            }
        }
    }

    /// Fills the front of `support` without a branch per column, and returns the count.
    fn collect_support(&mut self, lower: &[f64], upper: &[f64]) -> usize {
        let column_count = self.support.len();
        assert!(lower.len() == column_count && upper.len() == column_count, "bound count mismatch");
        let mut count = 0;
        for &column in self.column_order.iter() {
            self.support[count] = column;
            let column = column as usize;
            count += usize::from((lower[column] != 0.0) | (upper[column] != 0.0));
        }
        count
    }

    fn add_unbounded_columns<Sum: ProductSum>(
        &self,
        mut objective: DualObjective<Sum>,
        lower: &[f64],
        upper: &[f64],
        implied: &ImpliedBounds,
    ) -> CertifiedBound {
        let is_finite = self.unbounded_columns.iter().all(|&cost| {
            let column = cost.column;
            let lower = lower[column].max(implied.lower[column]);
            objective.add_column(cost, lower, upper[column].min(implied.upper[column]))
        });
        if is_finite { objective.get_bound() } else { CertifiedBound::TRIVIAL }
    }

    /// Returns implied bounds whose objective limit is well above `bound_estimate`.
    fn get_objective_implied_bounds(&mut self, bound_estimate: f64) -> Arc<ImpliedBounds> {
        let magnitude = bound_estimate.abs().max(1.0);
        let is_suitable = |implied: &Arc<ImpliedBounds>| {
            let headroom = (implied.objective_limit - bound_estimate) / magnitude;
            (1.0..OBJECTIVE_LIMIT_FACTOR * OBJECTIVE_LIMIT_FACTOR).contains(&headroom)
        };
        let implied =
            self.objective_implied_bounds.take().filter(is_suitable).unwrap_or_else(|| {
                let objective_limit = bound_estimate + OBJECTIVE_LIMIT_FACTOR * magnitude;
                Arc::new(match &self.ray_duals {
                    Some(duals) => duals.compute_implied_bounds(&self.problem, objective_limit),
                    None => ImpliedBounds::compute(&self.problem, objective_limit),
                })
            });
        self.objective_implied_bounds.insert(implied).clone()
    }
}
