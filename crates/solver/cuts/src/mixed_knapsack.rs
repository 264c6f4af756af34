//! Rewrites an inequality in nonnegative variables by bound substitution, and back.

use crate::{
    accumulator::{Accumulator, Inequality},
    point::{Point, TOLERANCE},
    variable_bounds::{TightestBounds, VariableBound},
};

/// A nonnegative variable: the distance of `sign * variable` from its upper bound.
#[derive(Clone, Copy, Debug)]
pub struct Item<'a> {
    pub weight: f64,
    pub value: f64,
    pub range: f64,
    variable: usize,
    sign: f64,
    variable_bound: Option<&'a VariableBound>,
}

impl<'a> Item<'a> {
    fn new(point: &Point, variable: usize, coefficient: f64, sign: f64) -> Self {
        let state = &point.variables[variable];
        let value = if sign > 0.0 { state.upper - state.value } else { state.value - state.lower };
        Self {
            weight: -sign * coefficient,
            value: value.max(0.0),
            range: state.upper - state.lower,
            variable,
            sign,
            variable_bound: None,
        }
    }

    fn with_variable_bound(self, point: &Point, bound: &'a VariableBound) -> Self {
        let value = bound.get_slack(point).max(0.0);
        Self { value, range: f64::INFINITY, variable_bound: Some(bound), ..self }
    }

    fn get_constant(&self, point: &Point) -> f64 {
        let state = &point.variables[self.variable];
        let simple = if self.sign > 0.0 { state.upper } else { -state.lower };
        self.variable_bound.map_or(simple, |bound| bound.constant)
    }

    /// Adds `coefficient * item` in the variables of `point`.
    pub fn add_to(&self, sum: &mut Accumulator, point: &Point, coefficient: f64) {
        sum.add_constant(coefficient * self.get_constant(point));
        sum.add_term(point, self.variable, -self.sign * coefficient);
        if let Some(bound) = self.variable_bound {
            sum.add_inexact_term(point, bound.integer_column, coefficient * bound.coefficient);
        }
    }
}

/// `integers + continuous <= capacity`, in which all continuous weights are negative.
#[derive(Clone, Debug, Default)]
pub struct MixedKnapsack<'a> {
    pub integers: Vec<Item<'a>>,
    pub continuous: Vec<Item<'a>>,
    pub capacity: f64,
}

/// Which bound replaces a variable.
#[derive(Clone, Copy, PartialEq)]
pub enum Substitution {
    Closest,
    /// Any variable bound that removes it from the row, however slack. With `cars <= 6 * trains`, that
    /// turns a demand for cars into one for trains.
    Relaxing,
}

impl Substitution {
    /// Returns whether [`Self::Relaxing`] gives another knapsack for `base` than [`Self::Closest`].
    pub fn is_relaxing_distinct(base: &Inequality, point: &Point, bounds: &TightestBounds) -> bool {
        base.terms.iter().any(|&(variable, coefficient)| {
            substitute_relaxing_bound(point, bounds, variable, coefficient).is_some_and(
                |relaxing| {
                    substitute_continuous(point, bounds, variable, coefficient)
                        .is_none_or(|closest| closest.sign != relaxing.sign)
                },
            )
        })
    }
}

/// A cut in the items of a [`MixedKnapsack`]. Its continuous part is a multiple of the knapsack's.
pub struct KnapsackCut {
    pub integer_coefficients: Vec<f64>,
    pub continuous_scale: f64,
    pub upper: f64,
}

impl<'a> MixedKnapsack<'a> {
    /// Fails if a variable has no bound.
    pub fn new(
        base: &Inequality,
        point: &Point,
        bounds: &TightestBounds<'a>,
        substitution: Substitution,
        sum: &mut Accumulator,
    ) -> Option<Self> {
        let mut knapsack = Self::default();
        sum.clear();
        sum.add_constant(-base.upper);
        for &(variable, coefficient) in &base.terms {
            let relaxing = (substitution == Substitution::Relaxing)
                .then(|| substitute_relaxing_bound(point, bounds, variable, coefficient));
            let Some(item) = relaxing
                .flatten()
                .or_else(|| substitute_continuous(point, bounds, variable, coefficient))
            else {
                sum.add_term(point, variable, coefficient);
                continue;
            };
            let constant = item.get_constant(point);
            if constant.is_infinite() {
                return None;
            }
            sum.add_constant(-item.weight * constant);
            if let Some(bound) = item.variable_bound {
                sum.add_inexact_term(point, bound.integer_column, -item.weight * bound.coefficient);
            }
            knapsack.continuous.extend((item.weight < 0.0).then_some(item));
        }
        let integer_part = sum.create_inequality(point, 1.0);
        knapsack.capacity = integer_part.upper;
        for (variable, coefficient) in integer_part.terms {
            let state = &point.variables[variable];
            let sign =
                if state.upper - state.value < state.value - state.lower { 1.0 } else { -1.0 };
            let item = Item::new(point, variable, coefficient, sign);
            knapsack.shift_capacity(item.weight * item.get_constant(point));
            knapsack.integers.push(item);
        }
        knapsack.capacity.is_finite().then_some(knapsack)
    }

    fn shift_capacity(&mut self, shift: f64) {
        if shift != 0.0 {
            self.capacity += shift + 2.0 * f64::EPSILON * (shift.abs() + self.capacity.abs());
        }
    }

    /// Measures the integer item `index`, which has a finite range, from its other bound.
    pub fn complement_item(&mut self, index: usize) {
        let item = self.integers[index];
        self.shift_capacity(-item.weight * item.range);
        self.integers[index] = Item {
            weight: -item.weight,
            value: (item.range - item.value).max(0.0),
            sign: -item.sign,
            ..item
        };
    }

    /// Writes `cut - upper` in the variables of `point` to `sum`.
    pub fn expand_cut(&self, cut: &KnapsackCut, point: &Point, sum: &mut Accumulator) {
        sum.clear();
        sum.add_constant(-cut.upper);
        // The items are nonnegative, so that a lower coefficient absorbs the rounding.
        let scale = cut.continuous_scale * (1.0 + 4.0 * f64::EPSILON);
        let continuous = self.continuous.iter().map(|item| (item, item.weight * scale));
        for (item, coefficient) in
            self.integers.iter().zip(cut.integer_coefficients.iter().copied()).chain(continuous)
        {
            if coefficient != 0.0 {
                item.add_to(sum, point, coefficient);
            }
        }
    }
}

/// Returns the continuous item for a term, or `None` if the variable is to be treated as integer.
fn substitute_continuous<'a>(
    point: &Point,
    bounds: &TightestBounds<'a>,
    variable: usize,
    coefficient: f64,
) -> Option<Item<'a>> {
    let state = &point.variables[variable];
    let has_bound = |sign: f64| bounds.get_bound(variable, sign).is_some();
    if state.is_integral && !has_bound(1.0) && !has_bound(-1.0) {
        return None;
    }
    let [upper_slack, lower_slack] =
        [1.0, -1.0].map(|sign| bounds.get_slack(point, variable, sign));
    let is_at_variable_bound =
        upper_slack.min(lower_slack) <= TOLERANCE && state.get_bound_distance() > TOLERANCE;
    if point.problem.is_integer[..].get(variable) == Some(&true) && !is_at_variable_bound {
        return None;
    }
    // On this side the item has a positive weight and drops out of the cut.
    let dropping_sign = -coefficient.signum();
    let sign = if (upper_slack - lower_slack).abs() > TOLERANCE {
        if upper_slack < lower_slack { 1.0 } else { -1.0 }
    } else if !has_bound(dropping_sign) && has_bound(-dropping_sign) {
        -dropping_sign
    } else {
        dropping_sign
    };
    let item = Item::new(point, variable, coefficient, sign);
    Some(
        bounds
            .get_bound(variable, sign)
            .map_or(item, |bound| item.with_variable_bound(point, bound)),
    )
}

/// Returns the item for a term that drops out of the cut, if its variable is not binary and has that bound.
fn substitute_relaxing_bound<'a>(
    point: &Point,
    bounds: &TightestBounds<'a>,
    variable: usize,
    coefficient: f64,
) -> Option<Item<'a>> {
    let sign = -coefficient.signum();
    let bound =
        bounds.get_bound(variable, sign).filter(|_| !point.variables[variable].is_binary())?;
    Some(Item::new(point, variable, coefficient, sign).with_variable_bound(point, bound))
}
