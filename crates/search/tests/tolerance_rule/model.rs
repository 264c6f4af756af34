//! Small models at the edge of the feasibility tolerance, with numbers in exact fixed point.

use rand::{Rng, SeedableRng, seq::IndexedRandom, seq::index::sample};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::ProblemBuilder;

/// A multiple of 1e-9.
pub type Fixed = i128;
pub const ONE: Fixed = 1_000_000_000;
pub const TOLERANCE: Fixed = ONE / 1_000_000;

pub fn convert_to_float(value: Fixed) -> f64 {
    format!("{value}e-9").parse().unwrap()
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Feature {
    StrictMargins,
    NearIntegerBounds,
    RoundedRows,
    CancellingCosts,
    NearlyParallelRows,
    /// Sides with 5 decimal places, which large coefficients bring within the tolerance.
    AmplifiedTolerance,
}

#[derive(Clone, Debug)]
pub struct Column {
    pub cost: Fixed,
    pub bounds: [Fixed; 2],
    pub is_integer: bool,
}

#[derive(Clone, Debug)]
pub struct Row {
    pub entries: Vec<(usize, Fixed)>,
    pub sides: [Option<Fixed>; 2],
}

#[derive(Clone, Debug)]
pub struct FixedModel {
    pub features: Vec<Feature>,
    pub columns: Vec<Column>,
    pub rows: Vec<Row>,
}

struct Generator {
    random: Xoshiro256PlusPlus,
    model: FixedModel,
    /// The rows are tight near this point.
    point: Vec<Fixed>,
}

impl Generator {
    fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.random).unwrap()
    }

    fn draw_feature(&mut self, feature: Feature, probability: f64) -> bool {
        self.model.features.contains(&feature) && self.random.random_bool(probability)
    }

    fn add_column(&mut self, is_integer: bool) {
        let lower = ONE * self.choose(&[0, 0, 0, -1, 3]);
        let width = self.choose(if is_integer { &[1, 1, 2, 3] } else { &[1, 1, 4, 20] });
        let inner = match is_integer {
            true => ONE * self.random.random_range(0..=width),
            false => ONE / 20 * self.random.random_range(0..=20 * width),
        };
        let value = lower + self.choose(&[0, width * ONE, inner, inner]);
        let mut bounds = [lower, lower + width * ONE];
        for (bound, sign) in bounds.iter_mut().zip([1, -1]) {
            if is_integer && self.draw_feature(Feature::NearIntegerBounds, 0.3) {
                *bound += sign * self.choose(&[1, 100, 900, 1000, 1100, -100]);
            } else if !is_integer && self.draw_feature(Feature::StrictMargins, 0.05) {
                *bound += sign * TOLERANCE;
            }
        }
        let cost = self.random.random_range(-50..=50) * self.choose(&[ONE, ONE, ONE / 100]);
        self.model.columns.push(Column { cost, bounds, is_integer });
        self.point.push(value);
    }

    /// Adds a cost and a revenue that occur only together.
    fn add_cancelling_pair(&mut self) {
        let amount = ONE / 100 * self.random.random_range(10_000_000_000..100_000_000_000);
        let margin = ONE / 100 * self.random.random_range(-3..=3);
        let first = self.point.len();
        for cost in [amount, margin - amount] {
            self.model.columns.push(Column { cost, bounds: [0, ONE], is_integer: true });
            self.point.push(0);
        }
        let entries = vec![(first, ONE), (first + 1, -ONE)];
        self.model.rows.push(Row { entries, sides: [Some(0), None] });
    }

    fn add_row(&mut self, column_count: usize) {
        let length = self.choose(&[1, 2, 2, 3, 3, 4]).min(column_count);
        let is_amplified = self.draw_feature(Feature::AmplifiedTolerance, 0.7);
        let is_rounded = !is_amplified && self.draw_feature(Feature::RoundedRows, 0.5);
        let denominator = if is_rounded { self.choose(&[3, 7, 9]) } else { 1 };
        let unit = self.choose(&[1, 10, 100]);
        let round_fraction = |numerator: Fixed| match is_rounded {
            true => (2 * numerator + denominator * unit).div_euclid(2 * denominator * unit) * unit,
            false => numerator,
        };
        let (mut entries, mut activity) = (Vec::new(), 0);
        for column in sample(&mut self.random, column_count, length) {
            let scale = self.choose(if is_amplified { &[2, 100, 2000] } else { &[2, 2, 1] });
            let numerator =
                self.choose(&[-1, 1]) * self.random.random_range(1..=5) * scale * ONE / 2;
            activity += numerator * self.point[column] / ONE;
            entries.push((column, round_fraction(numerator)));
        }
        let mut side = round_fraction(activity);
        let mut sign = self.choose(&[-1, 1, -1, 1, 0]);
        if is_amplified {
            side += self.choose(&[-9, -4, -1, 1, 2]) * 10 * TOLERANCE;
        } else if !is_rounded && self.draw_feature(Feature::StrictMargins, 0.5) {
            sign = self.choose(&[-1, 1]);
            let index = entries.iter().position(|entry| self.model.columns[entry.0].is_integer);
            match index.filter(|_| self.random.random_bool(0.3)) {
                Some(index) => entries[index].1 += sign * TOLERANCE,
                None => side -= sign * TOLERANCE,
            }
        } else if !is_rounded && self.draw_feature(Feature::NearIntegerBounds, 0.3) {
            side += self.choose(&[-100, -1, 1, 100]);
        } else {
            side += sign * self.choose(&[0, 0, ONE]);
        }
        let sides = [(sign <= 0).then_some(side), (sign >= 0).then_some(side)];
        if sign != 0 && self.draw_feature(Feature::NearlyParallelRows, 0.5) {
            let mut entries = entries.clone();
            entries[0].1 += self.choose(&[-1, 1]) * self.choose(&[3, 300, 30_000]);
            let side = side - sign * self.choose(&[0, 0, ONE]);
            let sides = [(sign > 0).then_some(side), (sign < 0).then_some(side)];
            self.model.rows.push(Row { entries, sides });
        }
        self.model.rows.push(Row { entries, sides });
    }
}

impl FixedModel {
    /// Consecutive seeds cycle through the features, and half of the models have a second one.
    pub fn generate_from_seed(seed: u64) -> Self {
        use Feature::*;
        const FEATURES: [Feature; 6] = [
            StrictMargins,
            NearIntegerBounds,
            RoundedRows,
            CancellingCosts,
            NearlyParallelRows,
            AmplifiedTolerance,
        ];
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut features = vec![FEATURES[seed as usize % FEATURES.len()]];
        features.extend(FEATURES.choose(&mut random).filter(|_| random.random_bool(0.5)));
        let model = Self { features, columns: Vec::new(), rows: Vec::new() };
        let mut generator = Generator { random, model, point: Vec::new() };
        (0..generator.choose(&[1, 2, 3])).for_each(|_| generator.add_column(true));
        (0..generator.choose(&[0, 1, 1, 2, 3])).for_each(|_| generator.add_column(false));
        let column_count = generator.point.len();
        (0..generator.choose(&[1, 2, 2, 3, 4])).for_each(|_| generator.add_row(column_count));
        if generator.draw_feature(CancellingCosts, 1.0) {
            (0..generator.choose(&[1, 2])).for_each(|_| generator.add_cancelling_pair());
        }
        generator.model
    }

    pub fn create_builder(&self) -> ProblemBuilder {
        let mut builder = ProblemBuilder::default();
        for Column { cost, bounds, is_integer } in &self.columns {
            let [lower, upper] = bounds.map(convert_to_float);
            builder.add_column(convert_to_float(*cost), lower, upper, *is_integer);
        }
        for Row { entries, sides: [lower, upper] } in &self.rows {
            builder.add_row(
                lower.map_or(f64::NEG_INFINITY, convert_to_float),
                upper.map_or(f64::INFINITY, convert_to_float),
                entries.iter().map(|&(column, value)| (column, convert_to_float(value))),
            );
        }
        builder
    }
}
