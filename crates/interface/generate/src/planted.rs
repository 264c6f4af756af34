//! Small MIPs with a planted point that makes many rows tight, on data that binary cannot represent.
//!
//! All data are computed as exact fractions, and then rounded as a model file would round them.

use dashu_ratio::RBig;
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, index::sample},
};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_acceptance::accept_solution;
use shunter_model::{Decimal, Model, ProblemBuilder, Sense};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataKind {
    /// Up to 9 significant digits, such as 68845.32.
    Decimal,
    /// Two significant digits, from 1e-4 to 1e5.
    MixedMagnitude,
    /// Fractions that are rounded to 7 to 12 significant digits, such as 2.66666667.
    RoundedFraction,
    /// Integer coefficients and values of up to 1e6, and columns without bounds.
    LargeInteger,
}

/// A bounded minimization model, and a point that is exactly feasible before its rounding to `f64`.
#[derive(Clone, Debug)]
pub struct PlantedModel {
    pub model: Model,
    pub kind: DataKind,
    /// Whether sides and bounds were moved outward, by up to 4e-7, to contain the point.
    pub uses_tolerance: bool,
    pub values: Vec<f64>,
    pub objective: f64,
}

/// Returns the model for `seed`. Consecutive seeds cycle through the kinds of data. One in five
/// has a point that is only nearly feasible, and one in three of the others has 5,000 redundant
/// nonzeros, because presolve treats large models differently.
pub fn generate_planted_model(seed: u64) -> PlantedModel {
    use DataKind::*;
    let kind = [Decimal, MixedMagnitude, RoundedFraction, LargeInteger][seed as usize % 4];
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let digit_count = if kind == RoundedFraction { random.random_range(7..=12) } else { 17 };
    let builder = ProblemBuilder::default();
    let mut draft =
        Draft { kind, random, digit_count, builder, point: Vec::new(), shifts: Vec::new() };
    let max_column_count = draft.choose(&[4, 8, 8, 14, 30]);
    let column_count = draft.random.random_range(2..=max_column_count);
    let continuous_share = draft.choose(&[0.0, 0.25, 0.5, 0.8]);
    (0..column_count).for_each(|_| draft.add_column(continuous_share));
    let is_shifted = seed % 5 == 4;
    (0..column_count)
        .for_each(|column| draft.add_shift(column, if is_shifted { 0.5 } else { 0.0 }));
    let equality_share = draft.choose(&[0.0, 0.2, 0.5]);
    let mut entries = Vec::new();
    for _ in 0..draft.random.random_range(1..=column_count + 2) {
        entries = draft.draw_entries(&entries);
        draft.add_row(&entries, equality_share);
    }
    for _ in 0..if seed % 3 == 2 && !is_shifted { 5000 / column_count + 1 } else { 0 } {
        let entries = (0..column_count).map(|column| (column, 1.0));
        draft.builder.add_row(f64::NEG_INFINITY, f64::INFINITY, entries);
    }
    let mut values: Vec<f64> = (0..column_count).map(|column| draft.get_value(column)).collect();
    let problem = draft.builder.build();
    let objective = (accept_solution(&problem, &mut values))
        .unwrap_or_else(|violations| panic!("seed {seed}: the planted point has {violations:?}"));
    let model = Model {
        name: format!("planted_{seed}"),
        sense: Sense::Minimize,
        column_names: (0..column_count).map(|column| format!("x{column}")).collect(),
        row_names: (0..problem.row_count()).map(|row| format!("r{row}")).collect(),
        problem,
    };
    PlantedModel {
        model,
        kind,
        uses_tolerance: is_shifted || kind == RoundedFraction,
        values,
        objective,
    }
}

fn create_fraction(numerator: i64, denominator: i64) -> RBig {
    RBig::from(numerator) / RBig::from(denominator)
}

/// Returns the nearest `f64`, as the parser of a model file does.
fn convert_to_float(value: &RBig) -> f64 {
    let digits = (value * RBig::from(10u128.pow(30))).round();
    format!("{digits}e-30").parse().expect("the text is a number")
}

/// Returns the number that the finite `value` stands for in a problem.
pub(crate) fn to_rational(value: f64) -> RBig {
    if value.fract() == 0.0 {
        return RBig::try_from(value).expect("value is finite");
    }
    let Decimal { mantissa, exponent } = Decimal::from_f64(value);
    let power = RBig::from(10).pow(exponent.unsigned_abs() as usize);
    RBig::from(mantissa) / power
}

/// Returns the narrowest range that contains `lower..=upper` and `value`.
fn extend_range((lower, upper): (f64, f64), value: &RBig) -> (f64, f64) {
    let extend_upper = |side: f64, value: &RBig| {
        let mut side = side.max(convert_to_float(value));
        while side.is_finite() && to_rational(side) < *value {
            side = side.next_up();
        }
        side
    };
    (0.0 - extend_upper(-lower, &-value), extend_upper(upper, value))
}

struct Draft {
    kind: DataKind,
    random: Xoshiro256PlusPlus,
    /// The significant digits that are written for each number.
    digit_count: usize,
    builder: ProblemBuilder,
    point: Vec<RBig>,
    /// The planted point is `point + shifts`.
    shifts: Vec<RBig>,
}

impl Draft {
    fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.random).expect("`options` is not empty")
    }

    fn round_to_digits(&self, value: &RBig) -> f64 {
        let text = format!("{:.*e}", self.digit_count - 1, convert_to_float(value));
        text.parse().expect("the text is a number")
    }

    fn add_column(&mut self, continuous_share: f64) {
        let is_integer = !self.random.random_bool(continuous_share);
        // Several wide integer columns in one equality would make the search itself hard.
        let is_wide = self.kind == DataKind::LargeInteger
            && (!is_integer || self.point.is_empty())
            && self.random.random_bool(0.7);
        let width = if is_wide { 1_000_000 } else { self.choose(&[1, 1, 1, 6, 10, 10, 200]) };
        let lower = if self.random.random_bool(0.1) { -width / 2 } else { 0 };
        let denominator = match self.kind {
            _ if is_integer => 1,
            DataKind::RoundedFraction => self.choose(&[1, 1, 2, 3, 7]),
            DataKind::LargeInteger => 1,
            _ => self.choose(&[1, 1, 10, 100]),
        };
        let has_fractional_bound = width < 10 && self.random.random_bool(0.3);
        let upper =
            (lower + width) * denominator + i64::from(has_fractional_bound) * (denominator / 3);
        let interior = self.random.random_range(lower * denominator..=upper);
        let value = self.choose(&[lower * denominator, upper, interior, interior]);
        let mut cost = self.random.random_range(-5000..=5000) as f64 / 100.0;
        if self.kind != DataKind::Decimal {
            cost = cost.round();
        }
        if self.random.random_bool(0.15) {
            cost = 0.0;
        }
        let mut bounds = [lower as f64, self.round_to_digits(&create_fraction(upper, denominator))];
        if !is_integer && self.random.random_bool(if is_wide { 0.5 } else { 0.1 }) {
            (bounds[1], cost) = (f64::INFINITY, cost.abs());
            if self.random.random_bool(0.4) {
                (bounds[0], cost) = (f64::NEG_INFINITY, 0.0);
            }
        }
        // Some modelling tools write a missing bound as the largest 64-bit integer.
        if self.point.len().is_multiple_of(3) {
            bounds = bounds.map(|bound| bound.clamp(-9.2e18, 9.2e18));
        }
        self.builder.add_column(cost, bounds[0], bounds[1], is_integer);
        self.point.push(create_fraction(value, denominator));
    }

    fn add_shift(&mut self, column: usize, probability: f64) {
        let mut shift = RBig::ZERO;
        if !self.builder.is_integer[column] && self.random.random_bool(probability) {
            let value = convert_to_float(&self.point[column]);
            let distance = (value - self.builder.column_lower[column])
                .min(self.builder.column_upper[column] - value);
            let exponent = self.random.random_range(if distance > 5e-3 { 3 } else { 7 }..=8);
            if distance >= 0.0 {
                shift = create_fraction(self.choose(&[-3, -1, 1, 3]), 10i64.pow(exponent));
            }
        }
        let ProblemBuilder { column_lower: lower, column_upper: upper, .. } = &mut self.builder;
        (lower[column], upper[column]) =
            extend_range((lower[column], upper[column]), &(&self.point[column] + &shift));
        self.shifts.push(shift);
    }

    fn get_value(&self, column: usize) -> f64 {
        convert_to_float(&(&self.point[column] + &self.shifts[column]))
    }

    fn draw_coefficient(&mut self) -> RBig {
        let (numerator, denominator) = match self.kind {
            _ if self.random.random_bool(0.1) => (1, 1),
            DataKind::Decimal => {
                let limit = self.choose(&[1000, 100_000, 10_000_000, 1_000_000_000]);
                (self.random.random_range(1..limit), self.choose(&[100, 100, 1000]))
            }
            DataKind::MixedMagnitude => {
                let scale = 10i64.pow(self.random.random_range(0..=8));
                (self.random.random_range(10..100) * scale, 100_000)
            }
            DataKind::RoundedFraction => {
                (self.random.random_range(1..=30), self.choose(&[1, 3, 3, 6, 7, 9, 11]))
            }
            DataKind::LargeInteger => {
                (self.choose(&[4, 4, 1000, 1_000_000]) + self.random.random_range(-3..=3), 1)
            }
        };
        create_fraction(self.choose(&[-1, 1]) * numerator, denominator)
    }

    /// Returns new entries, or sometimes a multiple of the `previous` ones.
    fn draw_entries(&mut self, previous: &[(usize, RBig)]) -> Vec<(usize, RBig)> {
        if !previous.is_empty() && self.random.random_bool(0.06) {
            let factor = RBig::from(self.choose(&[-1, 2, -3, 7]));
            return previous.iter().map(|(column, value)| (*column, value * &factor)).collect();
        }
        let length = self.choose(&[1, 2, 2, 2, 3, 3, 3, 4, 4, 5, 7]).min(self.point.len());
        let columns = sample(&mut self.random, self.point.len(), length);
        columns.into_iter().map(|column| (column, self.draw_coefficient())).collect()
    }

    /// Adds no row if its rounding makes the point violate it by more than 4e-7.
    fn add_row(&mut self, entries: &[(usize, RBig)], equality_share: f64) {
        let activity = (entries.iter())
            .fold(RBig::ZERO, |sum, (column, value)| sum + value * &self.point[*column]);
        let shift = (entries.iter())
            .fold(RBig::ZERO, |sum, (column, value)| sum + value * &self.shifts[*column]);
        let activity =
            if convert_to_float(&shift).abs() > 4e-7 { activity + shift } else { activity };
        let mut draw_side = |sign: i64| {
            let slack = RBig::from(sign * self.choose(&[0, 0, 0, 0, 1, 20]));
            self.round_to_digits(&(&activity + slack))
        };
        let (lower, upper) = (draw_side(-1), draw_side(1));
        let side = self.round_to_digits(&activity);
        let (lower, upper) = match self.random.random_range(0..9) {
            _ if self.random.random_bool(equality_share) => (side, side),
            0 => (lower, upper),
            1..5 => (lower, f64::INFINITY),
            _ => (f64::NEG_INFINITY, upper),
        };
        let rounded: Vec<(usize, f64)> =
            entries.iter().map(|(column, value)| (*column, self.round_to_digits(value))).collect();
        let get_term = |&(column, value): &(usize, f64)| value * self.get_value(column);
        let rounded_activity: f64 = rounded.iter().map(get_term).sum();
        if self.kind != DataKind::RoundedFraction
            || (lower - rounded_activity).max(rounded_activity - upper) <= 4e-7
        {
            let exact_activity = rounded.iter().fold(RBig::ZERO, |sum, &(column, value)| {
                sum + to_rational(value) * (&self.point[column] + &self.shifts[column])
            });
            let (lower, upper) = extend_range((lower, upper), &exact_activity);
            self.builder.add_row(lower, upper, rounded);
        }
    }
}
