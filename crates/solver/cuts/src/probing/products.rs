//! Products of a row with one side of a branch (the reformulation-linearization technique).
//!
//! Let `z` be 1 on the *active* side and 0 on the other. The product of `a x <= b` with `z` has the terms
//! `z a_j x_j`. Each is at least `z` times its minimum on the active side, and at least `a_j x_j` less
//! `1 - z` times its maximum on the other side. A cut takes the estimate that is larger at the point.

use rand::{Rng, seq::SliceRandom};
use shunter_propagate::{BoundChange, Domain, Slack};

use super::create_domain;
use crate::{CutKind, accumulator::Inequality, generator::Generator, point::Point};

const MIN_FRACTIONALITY: f64 = 0.005;
/// Covers the outward rounding of the propagated bounds of continuous columns.
const TIE_TOLERANCE: f64 = 1e-4;
const MIN_VIOLATION: f64 = 0.005;

/// The column bounds on one side of a branch.
struct Probe {
    /// By column: `[lower, upper]`.
    bounds: Vec<[f64; 2]>,
    /// The branching column comes first.
    changed_columns: Vec<usize>,
}

fn get_bounds(domain: &Domain, column: usize) -> [f64; 2] {
    [domain.get_lower()[column], domain.get_upper()[column]]
}

/// Returns an upper bound on `side` less the sum of `terms`.
fn compute_slack(side: f64, terms: impl Iterator<Item = f64>) -> f64 {
    let slack = Slack::compute(side, terms);
    if slack.infinite_term_count == 0 { slack.get_upper_bound() } else { f64::INFINITY }
}

impl Probe {
    fn new(domain: &Domain) -> Self {
        let bounds = (0..domain.get_lower().len()).map(|column| get_bounds(domain, column));
        Self { bounds: bounds.collect(), changed_columns: Vec::new() }
    }

    /// Stores the consequences of `change`, and returns whether it is feasible.
    fn apply_change(&mut self, domain: &mut Domain, change: BoundChange) -> bool {
        for column in self.changed_columns.drain(..) {
            self.bounds[column] = get_bounds(domain, column);
        }
        let trail_length = domain.get_trail_length();
        let is_feasible = domain.apply_change(change).is_ok();
        for change in domain.iter_changes(trail_length..domain.get_trail_length()) {
            let column = change.column as usize;
            if self.bounds[column] != get_bounds(domain, column) {
                self.bounds[column] = get_bounds(domain, column);
                self.changed_columns.push(column);
            }
        }
        domain.backtrack(trail_length);
        is_feasible
    }

    /// Yields the columns whose value is outside these bounds, each with the sign of its excess.
    fn list_violated_columns(&self, point: &Point) -> impl Iterator<Item = (usize, f64)> {
        self.changed_columns.iter().skip(1).filter_map(|&column| {
            let ([lower, upper], value) = (self.bounds[column], point.variables[column].value);
            let is_inside = (lower - MIN_VIOLATION..=upper + MIN_VIOLATION).contains(&value);
            (!is_inside).then_some((column, (value - upper).signum()))
        })
    }

    fn get_minimum(&self, (column, coefficient): (usize, f64)) -> f64 {
        coefficient * self.bounds[column][usize::from(coefficient < 0.0)]
    }

    fn get_maximum(&self, (column, coefficient): (usize, f64)) -> f64 {
        -self.get_minimum((column, -coefficient))
    }
}

/// A branch with `z = sign * (x[column] - origin)`, which is at most 0 on the inactive side and at least
/// 1 on the active one.
struct Multiplier<'a> {
    point: &'a Point<'a>,
    column: usize,
    sign: f64,
    origin: f64,
    active: &'a Probe,
    inactive: &'a Probe,
}

impl Multiplier<'_> {
    fn get_value(&self) -> f64 {
        self.sign * (self.point.variables[self.column].value - self.origin)
    }

    /// Returns the two estimates of `z` times `term`: with the column, and without it.
    fn estimate_product(&self, term: (usize, f64)) -> (f64, f64) {
        let (weight, value) = (self.get_value(), self.point.variables[term.0].value);
        let with_column = term.1 * value - (1.0 - weight) * self.inactive.get_maximum(term);
        (with_column, weight * self.active.get_minimum(term))
    }

    fn keeps_term(&self, term: (usize, f64)) -> bool {
        let (with_column, without_column) = self.estimate_product(term);
        // In a tie, a column that the inactive side holds at its minimum strengthens the cut.
        let is_fixed =
            self.inactive.get_maximum(term) <= self.inactive.get_minimum(term) + TIE_TOLERANCE;
        let margin = if is_fixed { -TIE_TOLERANCE } else { TIE_TOLERANCE };
        term.0 != self.column && with_column > without_column + margin
    }

    /// Returns the product with `row_sign * row <= side`, if it is violated.
    fn multiply_row(&self, row: usize, row_sign: f64, side: f64) -> Option<Inequality> {
        let terms = self
            .point
            .problem
            .get_row(row)
            .iter()
            .map(|(column, value)| (column, row_sign * value));
        let estimates = terms.clone().map(|term| self.estimate_product(term));
        let activity: f64 = estimates.map(|(first, second)| first.max(second)).sum();
        (activity > self.get_value() * side + MIN_VIOLATION).then_some(())?;
        let (kept, dropped): (Vec<_>, Vec<_>) = terms.partition(|&term| self.keeps_term(term));
        let minima = dropped.into_iter().map(|term| self.active.get_minimum(term));
        self.combine_sides(kept, compute_slack(side, minima))
    }

    /// Returns the inequality that bounds `terms` on both sides. They are at most `active_limit` on the
    /// active one.
    fn combine_sides(&self, mut terms: Vec<(usize, f64)>, active_limit: f64) -> Option<Inequality> {
        let [active_maximum, inactive_maximum] = [self.active, self.inactive]
            .map(|probe| compute_slack(0.0, terms.iter().map(|&term| -probe.get_maximum(term))));
        let slope = active_maximum.min(active_limit) - inactive_maximum;
        let state = &self.point.variables[self.column];
        let [first, second] = [state.lower, state.upper].map(|x| self.sign * (x - self.origin));
        // Beyond the branch, the right-hand side must not fall.
        let is_valid =
            if slope > 0.0 { first.min(second) >= 0.0 } else { first.max(second) <= 1.0 };
        let shift = slope * self.sign * self.origin;
        let error = 4.0 * f64::EPSILON * (inactive_maximum.abs() + slope.abs() + shift.abs());
        terms.push((self.column, -slope * self.sign));
        (is_valid && slope.is_finite())
            .then_some(Inequality { terms, upper: inactive_maximum - shift + error })
    }
}

impl Generator<'_> {
    /// Probes each fractional column, and multiplies the rows that its branch affects.
    pub fn separate_products(&mut self, model_row_count: usize, random: &mut impl Rng) {
        let point = self.point;
        let Some(mut domain) = create_domain(point, model_row_count) else { return };
        let mut probes = [Probe::new(&domain), Probe::new(&domain)];
        let mut columns = Vec::from_iter((0..point.problem.column_count()).filter(|&column| {
            let state = &point.variables[column];
            state.is_integral && state.get_fractionality() > MIN_FRACTIONALITY
        }));
        columns.shuffle(random);
        for column in columns {
            if self.should_stop(u64::MAX) {
                break;
            }
            let floor = point.variables[column].value.floor();
            let down = BoundChange::upper(column, floor);
            let feasibilities = [(0, down), (1, down.negate())]
                .map(|(side, change)| probes[side].apply_change(&mut domain, change));
            for (side, sign, origin) in [(0, -1.0, floor + 1.0), (1, 1.0, floor)] {
                if !feasibilities[side] {
                    let fixing = Inequality { terms: vec![(column, sign)], upper: sign * origin };
                    self.add_inequality(&fixing, CutKind::ImpliedBound);
                } else if feasibilities[1 - side] {
                    let (active, inactive) = (&probes[side], &probes[1 - side]);
                    self.add_products(&Multiplier {
                        point,
                        column,
                        sign,
                        origin,
                        active,
                        inactive,
                    });
                }
            }
        }
    }

    fn add_products(&mut self, multiplier: &Multiplier) {
        let point = self.point;
        for term in multiplier.inactive.list_violated_columns(point) {
            if let Some(bound) = multiplier.combine_sides(vec![term], f64::INFINITY) {
                self.add_inequality(&bound, CutKind::ImpliedBound);
            }
        }
        let probes = [multiplier.active, multiplier.inactive].into_iter();
        let columns = probes.flat_map(|probe| probe.list_violated_columns(point));
        let entries = columns.flat_map(|(column, _)| point.problem.get_column(column).iter());
        let mut rows: Vec<usize> = entries.map(|entry| entry.0).collect();
        rows.sort_unstable();
        rows.dedup();
        for row in rows {
            let activity = point.get_row_variable(row);
            let sides = [(1.0, activity.upper), (-1.0, -activity.lower)];
            for (sign, side) in sides.into_iter().filter(|side| side.1.is_finite()) {
                if let Some(cut) = multiplier.multiply_row(row, sign, side) {
                    self.add_inequality(&cut, CutKind::ImpliedBound);
                }
            }
        }
    }
}
