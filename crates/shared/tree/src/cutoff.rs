//! The one definition of which cutoff an incumbent justifies, and of what a cutoff prunes.
//!
//! The ledger replays stored commands with this arithmetic. A change of it needs a field of [`Tolerances`] or of
//! [`CutoffRule`] whose serde default keeps the present results.

use serde::{Deserialize, Serialize};

/// `f64` represents every integer up to 2^53.
const MAX_EXACT_INTEGER: f64 = (1u64 << 53) as f64;

/// A lattice point that is above the objective limit by at most this many steps may be the limit itself.
const LIMIT_STEP_ERROR: f64 = 1e-8;

/// The tolerances of a [`CutoffRule`]. Each job stores its own, so a new default changes no stored job.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tolerances {
    /// Without a lattice, an objective is optimal within the larger of the two gaps.
    pub absolute_gap: f64,
    pub relative_gap: f64,
    /// What the inaccuracy of continuous values may add to an objective that is at the limit.
    pub limit_allowance: f64,
}

impl Tolerances {
    pub const DEFAULT: Self =
        Self { absolute_gap: 1e-6, relative_gap: 1e-9, limit_allowance: 5e-7 };

    fn get_optimality_tolerance(self, objective: f64) -> f64 {
        (self.relative_gap * objective.abs()).max(self.absolute_gap)
    }
}

impl Default for Tolerances {
    fn default() -> Self {
        Self::DEFAULT
    }
}

/// Returns the distance within which a non-integral `objective` counts as optimal.
pub fn get_optimality_tolerance(objective: f64) -> f64 {
    Tolerances::DEFAULT.get_optimality_tolerance(objective)
}

/// Returns whether `objective` is below `bound` by more than the optimality tolerance.
pub fn is_bound_undercut(bound: f64, objective: f64) -> bool {
    bound - objective > get_optimality_tolerance(objective)
}

/// The attainable objective values `offset + k * step`, for integer `k` and positive `step`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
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

/// Returns whether `number` is a binary fraction of at most 15 decimal digits. A longer one may be the rounded
/// value of another decimal.
fn is_short_binary_fraction(number: f64) -> bool {
    (0..=10)
        .take_while(|&place_count| number.abs() * 10f64.powi(place_count) < 1e15)
        .any(|place_count| (number * 2f64.powi(place_count)).fract() == 0.0)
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
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cutoff {
    /// Only points with an objective strictly below this value are of interest.
    pub value: f64,
    /// No such point has an objective above this value, so a strictly greater bound prunes.
    pub threshold: f64,
}

impl Cutoff {
    /// Only a bound of infinity, which denotes infeasibility, is pruned.
    pub const NONE: Self = Self { value: f64::INFINITY, threshold: f64::MAX };

    #[inline]
    pub fn prunes(self, bound: f64) -> bool {
        bound > self.threshold
    }

    pub fn min(self, other: Self) -> Self {
        if other.value < self.value { other } else { self }
    }
}

/// The options and the objective structure from which a job's cutoffs follow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CutoffRule {
    pub lattice: Option<ObjectiveLattice>,
    /// The relative gap at which the job stops.
    pub gap: f64,
    /// The worst objective that the user accepts, inclusive.
    pub objective_limit: Option<f64>,
    /// Whether the job counts feasible points. An incumbent then justifies no cutoff.
    pub is_counting: bool,
    pub tolerances: Tolerances,
    /// Whether the job has the rules of protocol version 5 in [`Self::compute_job_bound`], [`Self::proves_optimal`],
    /// [`Self::admits_objective`] and the error of a lattice point.
    #[serde(default)]
    pub has_version_5_rules: bool,
}

impl CutoffRule {
    fn get_lattice(&self, value: f64) -> Option<Rounding> {
        let lattice = self.lattice?;
        if lattice.is_resolvable(value) {
            return Some(Rounding::Float(lattice));
        }
        lattice.is_representable(value, 1.0).then_some(Rounding::Integer(lattice))
    }

    /// Returns the lowest cutoff that the options and an incumbent with this objective justify.
    pub fn get_cutoff(&self, incumbent_objective: Option<f64>) -> Cutoff {
        let from_limit = self.objective_limit.map(|limit| match self.get_lattice(limit) {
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
            None => limit + self.tolerances.limit_allowance + 16.0 * f64::EPSILON * limit.abs(),
        });
        let from_incumbent = incumbent_objective.filter(|_| !self.is_counting).map(|objective| {
            // A gap above 1 is capped, so that a better incumbent never raises the cutoff.
            // The last factor and the point error keep the reported gap at or below `gap` despite rounding.
            let allowance = self.gap.min(1.0) * objective.abs() * (1.0 - 1e-9);
            let allowance = allowance - 3.0 * self.get_point_error(objective);
            let value = objective - allowance.max(self.get_tolerance(objective));
            // The error of continuous values can put `objective` just above its lattice point.
            value.min(self.round_bound(value))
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
        // A point between the limit and its cutoff is no solution, but it closes its leaf. Its objective may be
        // just beyond the limit although its lattice point is not, which the earlier rules ignore.
        if let Some(limit) = self.objective_limit
            && lowest_cutoff < f64::INFINITY
            && (self.has_version_5_rules
                || self.get_lattice(limit).is_none_or(|lattice| lattice.round_up(limit) > limit))
        {
            bound = bound.min(limit);
        }
        let point = self.round_bound(bound);
        point - self.get_point_error(point)
    }

    /// Returns the bound to report once `objective` is proven optimal. Without a lattice, the proof
    /// stops short of the objective by the optimality tolerance.
    pub fn compute_optimal_bound(&self, objective: f64) -> f64 {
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
        let is_exact = |lattice @ ObjectiveLattice { step, offset }| {
            lattice.is_representable(value, 1.0)
                || lattice.is_representable(value, 1024.0)
                    && (!self.has_version_5_rules
                        || [step, offset].into_iter().all(is_short_binary_fraction))
        };
        match self.get_lattice(value) {
            Some(Rounding::Float(lattice)) if !is_exact(lattice) => lattice.get_slack(value),
            _ => 0.0,
        }
    }

    /// Returns whether an exactly feasible point with `objective` shows that `bound` is invalid.
    pub fn refutes_bound(&self, objective: f64, bound: f64) -> bool {
        let is_point_skipped = |lattice: Rounding| bound - objective > 0.5 * lattice.get_step();
        bound - objective > self.tolerances.get_optimality_tolerance(objective)
            || self.get_lattice(objective).is_some_and(is_point_skipped)
    }

    /// Returns whether `bound` proves that `objective` is optimal.
    pub fn proves_optimal(&self, objective: f64, bound: f64) -> bool {
        // A slack of nearly half a step lowers the bound of a closed tree to the threshold of the previous point.
        let is_closed_tree_bound = || {
            let rule = Self { gap: 0.0, objective_limit: None, is_counting: false, ..*self };
            bound >= rule.compute_job_bound(f64::INFINITY, rule.get_cutoff(Some(objective)).value)
        };
        self.convert_to_cutoff(objective - self.get_tolerance(objective)).prunes(bound)
            || self.has_version_5_rules && is_closed_tree_bound()
    }

    /// Returns whether `objective` is within `objective_limit`.
    pub fn admits_objective(&self, objective: f64) -> bool {
        // The lattice contains some optimal solution, but a feasible point may lie between its points.
        objective <= self.get_cutoff(None).threshold
            || self.has_version_5_rules
                && self.objective_limit.is_some_and(|limit| objective <= limit)
    }

    fn get_tolerance(&self, objective: f64) -> f64 {
        match self.get_lattice(objective) {
            Some(_) => 0.0,
            // The factor keeps the reported bound within the tolerance despite rounding.
            None => self.tolerances.get_optimality_tolerance(objective) * (1.0 - 1e-6),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_rule(step: f64, offset: f64) -> CutoffRule {
        CutoffRule { lattice: Some(ObjectiveLattice { step, offset }), ..CutoffRule::default() }
    }

    #[test]
    fn lattice_keeps_the_next_better_value_and_prunes_above_it() {
        for (step, offset) in [(1.0, 0.0), (0.1, 0.3), (5.0, -2.5)] {
            for index in [-4e12, -1001.0, 0.0, 7.0, 3e10, 4e12] {
                let objective = offset + index * step;
                let cutoff = make_rule(step, offset).get_cutoff(Some(objective));
                assert!(!cutoff.prunes(offset + (index - 1.0) * step));
                assert!(cutoff.prunes(objective - 0.9 * step));
            }
        }
    }

    #[test]
    fn integer_lattice_is_exact_up_to_2_to_the_53() {
        let limit = MAX_EXACT_INTEGER - 100.0;
        for (step, offset) in [(1.0, 0.0), (1.0, -1.2e15), (3.0, 8e15 + 1.0), (7.0, -limit)] {
            let rule = make_rule(step, offset);
            for near in [-limit, -4.6e15, -1.2e15, 0.0, 5.2e14, 2.3e15, 4.6e15, limit] {
                let index = (near as i128 - offset as i128) / step as i128;
                for index in index..index + 4 {
                    let point = (offset as i128 + index * step as i128) as f64;
                    let cutoff = rule.get_cutoff(Some(point));
                    assert!(cutoff.prunes(point) && !cutoff.prunes(point - step), "{point}");
                    assert!(cutoff.threshold < point);
                    assert!(rule.proves_optimal(point, point));
                    assert!(!rule.proves_optimal(point, point - step));
                    assert_eq!(rule.compute_job_bound(point, f64::INFINITY), point);
                    assert!(
                        rule.refutes_bound(point - step, point)
                            && !rule.refutes_bound(point, point)
                    );
                    let limited = CutoffRule { objective_limit: Some(point), ..rule };
                    assert!(limited.admits_objective(point), "{point}");
                    assert!(!limited.admits_objective(point + step), "{point}");
                }
            }
        }
    }

    #[test]
    fn bound_on_a_decimal_lattice_passes_no_objective_and_keeps_the_gap() {
        let rule = CutoffRule { gap: 0.01, ..make_rule(0.01, 0.3) };
        for cent_count in 1..100_000 {
            let objective = f64::from(cent_count) / 100.0;
            let bound = rule.compute_job_bound(objective - 0.004, f64::INFINITY);
            assert!(bound <= objective && rule.proves_optimal(objective, bound), "{objective}");
            let cutoff = rule.get_cutoff(Some(objective));
            let bound = rule.compute_job_bound(f64::INFINITY, cutoff.value);
            assert!(cutoff.prunes(bound), "{objective}");
            assert!((objective - bound) / objective <= 0.01, "{objective}");
        }
    }

    #[test]
    fn rounded_decimal_offset_does_not_raise_the_bound() {
        let rule =
            CutoffRule { has_version_5_rules: true, ..make_rule(1.0, -2_549_999_004_999.55) };
        assert!(rule.compute_job_bound(995_000.0, f64::INFINITY) <= 995_000.45);
        assert_eq!(rule.compute_optimal_bound(995_000.45), 995_000.45);
        let rule =
            CutoffRule { has_version_5_rules: true, ..make_rule(1.0, -2_549_999_004_999.75) };
        assert_eq!(rule.compute_job_bound(995_000.0, f64::INFINITY), 995_000.25);
    }

    #[test]
    fn closed_tree_proves_an_objective_at_every_slack() {
        for offset in [0.0, 0.37, 5e12] {
            let rule = CutoffRule { has_version_5_rules: true, ..make_rule(0.01, offset) };
            for cent_count in (1..1_100_000_000_000_000_i64).step_by(9_999_999_967) {
                let [objective, previous] =
                    [cent_count, cent_count - 1].map(|count| count as f64 / 100.0);
                let bound =
                    rule.compute_job_bound(f64::INFINITY, rule.get_cutoff(Some(objective)).value);
                assert!(rule.proves_optimal(objective, bound), "{objective}");
                if rule.get_lattice(objective).is_some() {
                    assert!(!rule.proves_optimal(objective, previous), "{objective}");
                }
            }
        }
    }

    #[test]
    fn error_of_an_optimal_objective_does_not_raise_the_bound() {
        for (step, offset, denominator) in [(1.0, 0.0, 1.0), (0.25, -3.0, 4.0), (0.01, 0.3, 100.0)]
        {
            let rule = make_rule(step, offset);
            for index in -20_000..20_000 {
                let point = f64::from(index) / denominator;
                assert_eq!(rule.compute_optimal_bound(point), point);
                for objective in [point + 1e-15 * point.abs(), point + 2.5e-11, point + 4e-10] {
                    let bound = rule.compute_optimal_bound(objective);
                    assert!(bound <= point && rule.proves_optimal(objective, bound), "{objective}");
                }
            }
        }
    }

    #[test]
    fn bound_passes_no_point_that_the_limit_refuses() {
        for (rule, limit, expected) in [
            (CutoffRule::default(), 1000.0, 1000.0),
            (make_rule(1.0, 0.0), 999.999_999_9, 1000.0),
            (make_rule(1.0, 0.0), 1000.0, 1001.0),
        ] {
            let rule = CutoffRule { objective_limit: Some(limit), ..rule };
            assert_eq!(
                rule.compute_job_bound(f64::INFINITY, rule.get_cutoff(None).value),
                expected
            );
        }
    }

    #[test]
    fn bound_passes_no_point_that_misses_the_limit_by_its_rounding_error() {
        for step in [1.0, 0.25, 1.0 / 3.0] {
            let rule = CutoffRule {
                objective_limit: Some(-1.0),
                has_version_5_rules: true,
                ..make_rule(step, 0.0)
            };
            let bound = rule.compute_job_bound(f64::INFINITY, rule.get_cutoff(None).value);
            assert!((-1.000_001..=-1.0).contains(&bound), "{step} {bound}");
        }
    }

    #[test]
    fn objective_limit_is_inclusive() {
        for (limit, admitted, refused) in
            [(10.0, 10.0, 11.0), (10.9999999, 10.0, 11.0), (10.5, 10.0, 11.0), (-3.0, -3.0, -2.0)]
        {
            let rule = CutoffRule { objective_limit: Some(limit), ..make_rule(1.0, 0.0) };
            assert!(rule.admits_objective(admitted) && !rule.admits_objective(refused));
        }
        let rule = CutoffRule { objective_limit: Some(0.25), ..CutoffRule::default() };
        assert!(rule.admits_objective(0.25) && !rule.admits_objective(0.2501));
    }

    #[test]
    fn no_incumbent_and_counting_prune_only_infeasibility() {
        assert_eq!(make_rule(1.0, 0.0).get_cutoff(None), Cutoff::NONE);
        let rule = CutoffRule { is_counting: true, ..make_rule(1.0, 0.0) };
        assert_eq!(rule.get_cutoff(Some(3.0)), Cutoff::NONE);
        assert!(Cutoff::NONE.prunes(f64::INFINITY) && !Cutoff::NONE.prunes(1e300));
    }

    #[test]
    fn gap_cutoff_does_not_prove_optimality() {
        let rule = CutoffRule { gap: 0.01, ..make_rule(1.0, 0.0) };
        let cutoff = rule.get_cutoff(Some(1000.0));
        assert_eq!(rule.round_bound(cutoff.value), 990.0);
        assert!(!rule.proves_optimal(1000.0, cutoff.value));
        assert!(rule.proves_optimal(1000.0, 999.5));
    }
}
