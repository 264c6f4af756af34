//! Which cutoff an incumbent justifies, and what a cutoff prunes.

use serde::{Deserialize, Serialize};

/// `f64` represents every integer up to 2^53.
const MAX_EXACT_INTEGER: f64 = (1u64 << 53) as f64;

/// A lattice point that is above the objective limit by at most this many steps may be the limit itself.
const LIMIT_STEP_ERROR: f64 = 1e-8;
/// What the inaccuracy of continuous values may add to an objective that is at the limit.
const LIMIT_ALLOWANCE: f64 = 5e-7;

/// Returns the distance within which a non-integral `objective` counts as optimal.
pub fn get_optimality_tolerance(objective: f64) -> f64 {
    (1e-9 * objective.abs()).max(1e-6)
}

/// Returns whether `objective` is below `bound` by more than the optimality tolerance.
pub fn is_bound_undercut(bound: f64, objective: f64) -> bool {
    bound - objective > get_optimality_tolerance(objective)
}

/// The attainable objective values `offset + k * step`, for integer `k` and positive `step`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ObjectiveLattice {
    pub step: f64,
    pub offset: f64,
}

impl ObjectiveLattice {
    /// Returns the distance within which `value` counts as a lattice point.
    pub fn get_slack(self, value: f64) -> f64 {
        1e-6 * self.step.min(1.0) + self.get_rounding_error(value)
    }

    fn get_rounding_error(self, value: f64) -> f64 {
        2.0 * f64::EPSILON * (value.abs() + self.offset.abs())
    }

    /// Returns whether `f64` still separates the lattice points around `value`.
    fn is_resolvable(self, value: f64) -> bool {
        self.get_slack(value) < 0.45 * self.step
    }

    /// Returns whether `step` and `offset` are multiples of `1 / denominator`, a power of two, and
    /// `f64` represents the lattice points around `value`.
    fn is_representable(self, value: f64, denominator: f64) -> bool {
        let magnitude = value.abs().max(self.offset.abs()) + self.step;
        [self.step, self.offset].iter().all(|number| (number * denominator).fract() == 0.0)
            && magnitude * denominator <= MAX_EXACT_INTEGER
    }
}

/// A lattice, with the arithmetic that separates its points around some value.
#[derive(Clone, Copy)]
enum Rounding {
    Float(ObjectiveLattice),
    /// For integer points at which the slack of `Float` would span a step. The slack is a quarter step.
    Integer(ObjectiveLattice),
}

impl Rounding {
    fn get_step(self) -> f64 {
        let (Self::Float(lattice) | Self::Integer(lattice)) = self;
        lattice.step
    }

    fn get_slack(self, value: f64) -> f64 {
        match self {
            Self::Float(lattice) => lattice.get_slack(value),
            Self::Integer(lattice) => 0.25 * lattice.step,
        }
    }

    /// Returns the lowest lattice point that is not below `value` by more than the slack.
    fn round_up(self, value: f64) -> f64 {
        match self {
            Self::Float(lattice @ ObjectiveLattice { step, offset }) => {
                offset + ((value - lattice.get_slack(value) - offset) / step).ceil() * step
            }
            Self::Integer(ObjectiveLattice { step, offset }) => {
                let (step, offset) = (step as i128, offset as i128);
                let quarter_count = (4.0 * value).ceil() as i128 - step - 4 * offset;
                (offset - (-quarter_count).div_euclid(4 * step) * step) as f64
            }
        }
    }

    /// Returns the lowest lattice point above `value`.
    fn find_next_point(self, value: f64) -> f64 {
        match self {
            Self::Float(lattice) => self.round_up(value + 2.0 * lattice.get_slack(value)),
            Self::Integer(lattice) => {
                let point = self.round_up(value);
                if point > value { point } else { point + lattice.step }
            }
        }
    }
}

/// A cutoff, with the test that prunes under it.
#[derive(Clone, Copy)]
pub struct Cutoff {
    /// Only points with an objective strictly below this value are of interest.
    pub value: f64,
    /// No such point has an objective above this value, so a strictly greater bound prunes.
    pub threshold: f64,
}

impl Cutoff {
    pub fn prunes(self, bound: f64) -> bool {
        bound > self.threshold
    }
}

/// The options and the objective structure from which a job's cutoffs follow.
#[derive(Clone, Copy, Default)]
pub struct CutoffRule {
    pub lattice: Option<ObjectiveLattice>,
    /// The relative gap at which the job stops.
    pub gap: f64,
    /// The worst objective that the user accepts, inclusive.
    pub objective_limit: Option<f64>,
    /// Whether the job counts feasible points. An incumbent then justifies no cutoff.
    pub is_counting: bool,
    /// Selects the arithmetic of the ledger's rule version 0, which the logs of such jobs need.
    pub is_version_0: bool,
}

impl CutoffRule {
    fn get_lattice(&self, value: f64) -> Option<Rounding> {
        let lattice = self.lattice?;
        if lattice.is_resolvable(value) {
            return Some(Rounding::Float(lattice));
        }
        (!self.is_version_0 && lattice.is_representable(value, 1.0))
            .then_some(Rounding::Integer(lattice))
    }

    /// Returns the lowest cutoff that the options and an incumbent with this objective justify.
    pub fn get_cutoff(&self, incumbent_objective: Option<f64>) -> Cutoff {
        let from_limit = self.objective_limit.map(|limit| match self.get_lattice(limit) {
            Some(lattice) if self.is_version_0 => lattice.find_next_point(limit),
            None if self.is_version_0 => limit + get_optimality_tolerance(limit),
            Some(Rounding::Float(lattice)) => {
                let point = Rounding::Float(lattice).round_up(limit);
                let error = LIMIT_STEP_ERROR * lattice.step.min(1.0)
                    + 2.0 * lattice.get_rounding_error(limit);
                if point > limit + error {
                    point
                } else {
                    Rounding::Float(lattice).find_next_point(limit)
                }
            }
            Some(lattice) => lattice.find_next_point(limit),
            None => limit + LIMIT_ALLOWANCE + 16.0 * f64::EPSILON * limit.abs(),
        });
        let from_incumbent = incumbent_objective.filter(|_| !self.is_counting).map(|objective| {
            // A gap above 1 is capped, so that a better incumbent never raises the cutoff.
            // The last factor and the point error keep the reported gap at or below `gap` despite rounding.
            let allowance = self.gap.min(1.0) * objective.abs() * (1.0 - 1e-9);
            let allowance = allowance - 3.0 * self.get_point_error(objective);
            let value = objective - allowance.max(self.get_tolerance(objective));
            // The error of continuous values can put `objective` just above its lattice point.
            if self.is_version_0 { value } else { value.min(self.round_bound(value)) }
        });
        self.convert_to_cutoff(
            from_limit.into_iter().chain(from_incumbent).fold(f64::INFINITY, f64::min),
        )
    }

    /// Attaches the pruning threshold to the cutoff `value`.
    pub fn convert_to_cutoff(&self, value: f64) -> Cutoff {
        let threshold = match self.get_lattice(value) {
            Some(lattice) => {
                lattice.round_up(value) - lattice.get_step() + lattice.get_slack(value)
            }
            None => value.next_down(),
        };
        Cutoff { value, threshold }
    }

    /// Raises `bound` to the next attainable objective value.
    pub fn round_bound(&self, bound: f64) -> f64 {
        self.get_lattice(bound).map_or(bound, |lattice| lattice.round_up(bound))
    }

    /// Returns the bound to report for a tree with `open_bound`, whose refinements assumed `lowest_cutoff`.
    pub fn compute_job_bound(&self, open_bound: f64, lowest_cutoff: f64) -> f64 {
        let mut bound = open_bound.min(lowest_cutoff);
        // A point between the limit and its cutoff is no solution, but it closes its leaf.
        if let Some(limit) = self.objective_limit
            && !self.is_version_0
            && lowest_cutoff < f64::INFINITY
            && self.get_lattice(limit).is_none_or(|lattice| lattice.round_up(limit) > limit)
        {
            bound = bound.min(limit);
        }
        let point = self.round_bound(bound);
        point - self.get_point_error(point)
    }

    /// Returns the bound to report once `objective` is proven optimal. Without a lattice, the proof
    /// stops short of the objective by the optimality tolerance.
    pub fn compute_optimal_bound(&self, objective: f64) -> f64 {
        if self.is_version_0 {
            return objective;
        }
        let value = Self { gap: 0.0, ..*self }.get_cutoff(Some(objective)).value;
        match self.lattice.filter(|_| self.get_point_error(objective) > 0.0) {
            // The computed point is inexact. Its error spans only one decimal of 13 digits.
            Some(lattice) => {
                let error = 2.0 * lattice.get_rounding_error(objective);
                let is_decimal = format!("{objective:.12e}").parse() == Ok(objective);
                if is_decimal && objective - value <= error { objective } else { value - error }
            }
            None => value,
        }
    }

    /// Returns by how much a computed lattice point near `value` can pass the objective that it denotes.
    fn get_point_error(&self, value: f64) -> f64 {
        match self.get_lattice(value) {
            Some(Rounding::Float(lattice))
                if !self.is_version_0
                    && !lattice.is_representable(value, 1.0)
                    && !lattice.is_representable(value, 1024.0) =>
            {
                lattice.get_slack(value)
            }
            _ => 0.0,
        }
    }

    /// Returns whether an exactly feasible point with `objective` shows that `bound` is invalid.
    pub fn refutes_bound(&self, objective: f64, bound: f64) -> bool {
        let is_point_skipped = |lattice: Rounding| bound - objective > 0.5 * lattice.get_step();
        is_bound_undercut(bound, objective)
            || !self.is_version_0 && self.get_lattice(objective).is_some_and(is_point_skipped)
    }

    /// Returns whether `bound` proves that `objective` is optimal.
    pub fn proves_optimal(&self, objective: f64, bound: f64) -> bool {
        self.convert_to_cutoff(objective - self.get_tolerance(objective)).prunes(bound)
    }

    /// Returns whether `objective` is within `objective_limit`.
    pub fn admits_objective(&self, objective: f64) -> bool {
        objective <= self.get_cutoff(None).threshold
    }

    fn get_tolerance(&self, objective: f64) -> f64 {
        match self.get_lattice(objective) {
            Some(_) => 0.0,
            None if self.is_version_0 => get_optimality_tolerance(objective),
            // The factor keeps the reported bound within the tolerance despite rounding.
            None => get_optimality_tolerance(objective) * (1.0 - 1e-6),
        }
    }
}
