//! Turns approximate duals into a certified bound or a proof of infeasibility.

use std::{collections::BTreeSet, sync::Arc};

use shunter_model::Problem;
use shunter_relax::{CertifiedBound, Certifier, RayDuals, ReducedCosts};

use crate::dual_repair::DualRepair;

/// Each loss quadruples the interval between two trials of the other repair, up to this often.
const LOSS_LIMIT: u32 = 3;
/// While the bound lags the primal objective by this share, a loss says little about later duals.
const EARLY_GAP: f64 = 0.2;
/// The range of the share by which duals shrink toward 0 after they have proven no bound.
const SHRINK_RANGE: (f64, f64) = (1e-3, 0.3);
/// Each bound lowers that share, and from this one to 0.
const MIN_SHRINK_SHARE: f64 = 1e-8;
const MIN_CORRECTED_GAP_SHARE: f64 = 0.25;
/// The repair has failed if a round of cuts ends with this many bounds whose gap is above 100%.
const USELESS_BOUND_LIMIT: u32 = 3;

#[derive(Clone, Debug)]
pub struct Certification {
    repair: DualRepair,
    certifier: Certifier,
    /// Shrinking gives each column with a positive cost some slack, in which a repair can end.
    shrink_share: f64,
    prefers_distant_repair: bool,
    /// The consecutive losses of the other repair, and the certifications that skip it.
    loss_count: u32,
    skip_count: u32,
    /// Whether [`Certifier::compute_ray_duals`] has run for these rows, or has failed for earlier ones.
    has_computed_ray_duals: bool,
    /// False once [`Certifier::optimize_ray_rows`] has reached its work limit, or is disabled.
    pub(crate) can_optimize_ray_rows: bool,
    /// True once its duals have failed with [`RayDuals::list_rounded_rows`].
    omits_rounded_rows: bool,
    /// The calls of [`Self::improve_weak_bound`] since it last closed [`MIN_CORRECTED_GAP_SHARE`].
    weak_correction_count: u32,
    /// `None` once any bound had a smaller gap.
    useless_bound_count: Option<u32>,
    /// The last duals, after their repair.
    pub duals: Vec<f64>,
    pub farkas_ray: Vec<f64>,
    /// The best one so far.
    pub bound: CertifiedBound,
    /// The reduced costs behind `bound`.
    pub reduced_costs: ReducedCosts,
    /// The multipliers behind `bound`. They prove it only if the column bounds were those of the problem.
    pub certificate: Option<Arc<shunter_relax::DualCertificate>>,
}

impl Certification {
    pub fn new(problem: &Problem) -> Self {
        Self {
            repair: DualRepair::new(problem),
            certifier: Certifier::new(problem),
            shrink_share: 0.0,
            prefers_distant_repair: false,
            loss_count: 0,
            skip_count: 0,
            has_computed_ray_duals: false,
            can_optimize_ray_rows: true,
            omits_rounded_rows: false,
            weak_correction_count: 0,
            useless_bound_count: Some(0),
            duals: Vec::new(),
            farkas_ray: vec![0.0; problem.row_count()],
            bound: CertifiedBound::TRIVIAL,
            reduced_costs: ReducedCosts::default(),
            certificate: None,
        }
    }

    pub fn discard_bound(&mut self) {
        (self.bound, self.reduced_costs) = (CertifiedBound::TRIVIAL, ReducedCosts::default());
    }

    pub fn is_infeasible(&self) -> bool {
        self.bound.reaches(f64::INFINITY)
    }

    /// Repairing toward distant bounds usually wins or loses by far, depending on the model. The loser
    /// is tried beside the winner, and ever more rarely. `point` is the primal values and the duals.
    pub fn certify_duals(
        &mut self,
        problem: &Problem,
        bounds: (&[f64], &[f64]),
        point: (&[f64], &[f64]),
    ) {
        let mut bound =
            self.certify_repaired_duals(problem, bounds, point, self.prefers_distant_repair);
        if self.skip_count > 0 {
            self.skip_count -= 1;
        } else if self.repair.has_distant_bound(bounds, point.0) {
            let first_duals = std::mem::take(&mut self.duals);
            let other =
                self.certify_repaired_duals(problem, bounds, point, !self.prefers_distant_repair);
            self.prefers_distant_repair ^= other > bound;
            let objective = problem.compute_objective(point.0);
            let is_early = objective - bound.get_value() > EARLY_GAP * objective.abs();
            let loss_limit = if is_early { 1 } else { LOSS_LIMIT };
            self.loss_count = if other > bound { 0 } else { loss_limit.min(self.loss_count + 1) };
            self.skip_count = (1 << (2 * self.loss_count)) - 1;
            if other <= bound {
                self.duals = first_duals;
            }
            bound = bound.max(other);
        }
        if bound == CertifiedBound::TRIVIAL
            && (self.shrink_share == SHRINK_RANGE.1 || self.certifier.get_ray_duals().is_some())
        {
            self.certify_unbounded_columns(problem, bounds, point);
        } else if let Some(ray_duals) =
            self.certifier.get_ray_duals().filter(|x| x.iterate_columns().next().is_some())
        {
            self.improve_weak_bound(problem, bounds, point, &ray_duals, bound);
        }
        if self.certifier.get_ray_duals().is_some() {
            let objective = problem.compute_objective(point.0);
            let magnitude = (objective - problem.objective_offset).abs();
            let is_useless = objective - self.bound.get_value() > magnitude;
            self.useless_bound_count =
                self.useless_bound_count.filter(|_| is_useless).map(|x| x + 1);
        }
        self.shrink_share = match bound == CertifiedBound::TRIVIAL {
            true => (16.0 * self.shrink_share).clamp(SHRINK_RANGE.0, SHRINK_RANGE.1),
            false if self.shrink_share > MIN_SHRINK_SHARE => 0.3 * self.shrink_share,
            false => 0.0,
        };
    }

    /// Corrects the duals for the columns that nothing bounds. Along a ray without a cost, such as a shift of
    /// all event times, a bound needs reduced costs of exactly 0, which no repair reaches.
    pub fn certify_unbounded_columns(
        &mut self,
        problem: &Problem,
        bounds: (&[f64], &[f64]),
        point: (&[f64], &[f64]),
    ) {
        let certify = |this: &mut Self, ray_duals: Option<Arc<RayDuals>>| {
            ray_duals.is_some_and(|x| {
                this.certify_corrected_duals(problem, bounds, point, &x) != CertifiedBound::TRIVIAL
            })
        };
        if !certify(self, self.certifier.get_ray_duals())
            && !std::mem::replace(&mut self.has_computed_ray_duals, true)
        {
            let ray_duals = self.certifier.compute_ray_duals();
            certify(self, ray_duals);
        }
    }

    /// `bound` is that of `self.duals`. The correction becomes rarer while it closes little of their gap.
    fn improve_weak_bound(
        &mut self,
        problem: &Problem,
        bounds: (&[f64], &[f64]),
        point: (&[f64], &[f64]),
        ray_duals: &RayDuals,
        bound: CertifiedBound,
    ) {
        self.weak_correction_count += 1;
        if !self.weak_correction_count.is_power_of_two() {
            return;
        }
        let repaired_duals = self.duals.clone();
        let corrected = self.certify_corrected_duals(problem, bounds, point, ray_duals);
        let gap = (problem.compute_objective(point.0) - bound.get_value()).abs();
        if corrected.get_value() > bound.get_value() + MIN_CORRECTED_GAP_SHARE * gap {
            self.weak_correction_count = 0;
        } else if corrected < bound {
            self.duals = repaired_duals;
        }
    }

    /// Solves for the duals of the rows with unbounded columns. Those of `ray_duals` are weaker, and replace
    /// them if that fails.
    fn certify_corrected_duals(
        &mut self,
        problem: &Problem,
        bounds: (&[f64], &[f64]),
        (primal, duals): (&[f64], &[f64]),
        ray_duals: &RayDuals,
    ) -> CertifiedBound {
        self.repair.is_strict = false;
        let mut best = (CertifiedBound::TRIVIAL, std::mem::take(&mut self.duals));
        // A repair of these columns can diverge, and use up the work that the others need.
        let (mut lower, mut upper) = (bounds.0.to_vec(), bounds.1.to_vec());
        ray_duals.iterate_columns().for_each(|x| (lower[x], upper[x]) = (primal[x], primal[x]));
        let repair_bounds = (&*lower, &*upper);
        let has_distant_bound = self.repair.has_distant_bound(repair_bounds, primal);
        for distant_from in [None].into_iter().chain(has_distant_bound.then_some(Some(primal))) {
            let mut bound = CertifiedBound::TRIVIAL;
            self.duals = duals.to_vec();
            if self.can_optimize_ray_rows {
                self.repair.repair(problem, repair_bounds, distant_from, 1.0, &mut self.duals);
                let objective = problem.compute_objective(primal);
                let (no_rows, rounded_rows) =
                    (BTreeSet::new(), ray_duals.list_rounded_rows(problem));
                loop {
                    let rows = if self.omits_rounded_rows { &rounded_rows } else { &no_rows };
                    self.can_optimize_ray_rows = self.certifier.optimize_ray_rows(
                        ray_duals,
                        bounds,
                        objective,
                        rows,
                        &mut self.duals,
                    );
                    bound = self.certifier.certify_corrected_duals(ray_duals, bounds, &self.duals);
                    if bound != CertifiedBound::TRIVIAL
                        || !self.can_optimize_ray_rows
                        || *rows == rounded_rows
                    {
                        break;
                    }
                    self.omits_rounded_rows = true;
                }
            }
            if bound == CertifiedBound::TRIVIAL || !self.can_optimize_ray_rows {
                ray_duals.overwrite_duals(problem, &mut self.duals);
                self.repair.repair(problem, repair_bounds, distant_from, 1.0, &mut self.duals);
                ray_duals.overwrite_duals(problem, &mut self.duals);
                bound = self.certifier.certify_corrected_duals(ray_duals, bounds, &self.duals);
            }
            let bound = self.record_bound(bound);
            if bound > best.0 {
                best = (bound, std::mem::take(&mut self.duals));
            }
        }
        self.duals = best.1;
        best.0
    }

    fn certify_repaired_duals(
        &mut self,
        problem: &Problem,
        bounds: (&[f64], &[f64]),
        (primal, duals): (&[f64], &[f64]),
        is_distant: bool,
    ) -> CertifiedBound {
        self.repair.is_strict = self.shrink_share > 0.0;
        self.duals.clear();
        self.duals.extend(duals.iter().map(|dual| (1.0 - self.shrink_share) * dual));
        self.repair.repair(problem, bounds, is_distant.then_some(primal), 1.0, &mut self.duals);
        let bound = self.certifier.certify_duals(bounds.0, bounds.1, &self.duals);
        self.record_bound(bound)
    }

    /// `bound` is that of `self.duals`.
    fn record_bound(&mut self, bound: CertifiedBound) -> CertifiedBound {
        if bound > self.bound {
            (self.bound, self.reduced_costs) = (bound, self.certifier.get_reduced_costs().clone());
            self.certificate =
                Some(self.certifier.export_certificate(&self.duals, false, bound).into());
        }
        bound
    }

    /// Takes over what `old` has learned about a problem with the same columns and other cuts.
    pub fn inherit_state(&mut self, old: &Self) {
        self.certifier.inherit_implied_bounds(&old.certifier);
        self.has_computed_ray_duals =
            old.has_computed_ray_duals && old.certifier.get_ray_duals().is_none();
        self.can_optimize_ray_rows = old.can_optimize_ray_rows;
        self.weak_correction_count = old.weak_correction_count;
        self.useless_bound_count = old.useless_bound_count;
        if old.useless_bound_count >= Some(USELESS_BOUND_LIMIT) {
            self.certifier.get_ray_duals().inspect(|x| x.include_wide_columns());
        }
        (self.loss_count, self.skip_count) = (old.loss_count, old.skip_count);
        (self.shrink_share, self.prefers_distant_repair) =
            (old.shrink_share, old.prefers_distant_repair);
    }

    /// Repairs and certifies `farkas_ray`.
    pub fn certify_ray(&mut self, problem: &Problem, (lower, upper): (&[f64], &[f64])) {
        self.repair.repair(problem, (lower, upper), None, 0.0, &mut self.farkas_ray);
        let bound = self.certifier.certify_ray(lower, upper, &self.farkas_ray);
        if bound > self.bound {
            self.bound = bound;
            self.certificate =
                Some(self.certifier.export_certificate(&self.farkas_ray, true, bound).into());
        }
    }

    pub fn certify_crossed_bounds(&mut self, problem: &Problem, (lower, upper): (&[f64], &[f64])) {
        let rows = problem.row_lower.iter().zip(problem.row_upper.iter());
        if lower.iter().zip(upper).chain(rows).any(|(lower, upper)| lower > upper) {
            self.bound = CertifiedBound::INFEASIBLE;
            self.farkas_ray.fill(0.0);
        }
    }
}
