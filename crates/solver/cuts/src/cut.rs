//! A finished cut, and the clean-up that makes an inequality fit for the LP.

use std::hash::{Hash, Hasher};

use rustc_hash::FxHasher;
use shunter_model::{SparseVector, is_integer};

use crate::{
    CutKind,
    accumulator::{Inequality, find_largest_magnitude},
    point::{Point, TOLERANCE},
};

/// The largest ratio between two coefficients of a cut.
const DYNAMISM_LIMIT: f64 = 1e6;
/// Relative to the largest coefficient.
const MINIMUM_VIOLATION: f64 = 1e-5;
/// Shortened coefficients are multiples of the inverse of this, and keep this share of the violation.
const GRID_SCALE: f64 = 2048.0;
const KEPT_VIOLATION_SHARE: f64 = 0.8;

/// `values * x <= upper`, with ascending `indices`.
#[derive(Clone, Debug, PartialEq)]
pub struct Cut {
    pub indices: Vec<u32>,
    pub values: Vec<f64>,
    pub upper: f64,
    pub kind: CutKind,
}

/// Hashes the coefficients in single precision.
pub fn hash_cut(entries: SparseVector) -> u64 {
    let mut hasher = FxHasher::default();
    entries.iter().for_each(|(column, value)| (column, (value as f32).to_bits()).hash(&mut hasher));
    hasher.finish()
}

pub(crate) fn find_integer_scale(values: &[f64]) -> f64 {
    if values.iter().all(|&value| is_integer(value)) { 1.0 } else { GRID_SCALE }
}

impl Cut {
    pub fn get_vector(&self) -> SparseVector<'_> {
        SparseVector { indices: &self.indices, values: &self.values }
    }

    /// Panics if the cut excludes `witness`, moved into the column bounds that it meets within the
    /// tolerance. A cut says nothing about a point that is farther outside.
    pub(crate) fn check_witness(&self, witness: &[f64], point: &Point) {
        let get_value = |column: usize| {
            witness[column].clamp(point.variables[column].lower, point.variables[column].upper)
        };
        let terms = self.get_vector().iter().map(|(column, value)| value * get_value(column));
        let violation = terms.clone().sum::<f64>() - self.upper;
        assert!(
            violation <= 1e-9 + 1e-13 * terms.map(f64::abs).sum::<f64>()
                || (0..witness.len())
                    .any(|column| (get_value(column) - witness[column]).abs() > TOLERANCE),
            "a cut excludes the witness by {violation}: {self:?}"
        );
    }

    pub fn compute_hash(&self) -> u64 {
        hash_cut(self.get_vector())
    }

    pub fn compute_violation(&self, values: &[f64]) -> f64 {
        self.get_vector().iter().map(|(column, value)| value * values[column]).sum::<f64>()
            - self.upper
    }

    /// Returns the power of two that turns shortened coefficients into integers.
    pub fn get_integer_scale(&self) -> f64 {
        find_integer_scale(&self.values)
    }

    /// Relaxes the coefficients to 13 bits, unless that loses much of the violation. The cut then takes
    /// a third of the bytes in a message, and half of them in a first-order iteration.
    pub(crate) fn shorten_coefficients(&mut self, point: &Point) {
        let (mut indices, mut values, mut upper) = (Vec::new(), Vec::new(), self.upper);
        let (mut old_activity, mut activity) = (0.0, 0.0);
        for (column, old_value) in self.get_vector().iter() {
            let (state, scaled) = (&point.variables[column], old_value * GRID_SCALE);
            let rounded = if (scaled - scaled.round()).abs() * (state.upper - state.lower) < 1e-6 {
                scaled.round()
            } else if state.value - state.lower <= state.upper - state.value {
                scaled.floor()
            } else {
                scaled.ceil()
            };
            let value = rounded / GRID_SCALE;
            if value != old_value {
                let shift =
                    (value - old_value) * if value < old_value { state.lower } else { state.upper };
                upper += shift + 2.0 * f64::EPSILON * (shift.abs() + upper.abs());
            }
            (old_activity, activity) =
                (old_activity + old_value * state.value, activity + value * state.value);
            if value != 0.0 {
                indices.push(column as u32);
                values.push(value);
            }
        }
        if !indices.is_empty()
            && activity - upper >= KEPT_VIOLATION_SHARE * (old_activity - self.upper)
        {
            *self = Self { indices, values, upper, kind: self.kind };
        }
    }

    pub(crate) fn compute_norm(&self) -> f64 {
        self.values.iter().map(|value| value * value).sum::<f64>().sqrt()
    }

    /// Returns the distance from the point to the cut within the face of the column bounds that
    /// block a move toward the cut, or 0 if the cut is not violated.
    pub(crate) fn compute_efficacy(&self, point: &Point) -> f64 {
        let (mut violation, mut norm, mut largest) = (-self.upper, 0.0, 0.0f64);
        for (column, value) in self.get_vector().iter() {
            let state = &point.variables[column];
            violation += value * state.value;
            largest = largest.max(value.abs());
            let room =
                if value > 0.0 { state.value - state.lower } else { state.upper - state.value };
            norm += if room > TOLERANCE { value * value } else { 0.0 };
        }
        if violation > MINIMUM_VIOLATION * largest.max(1.0) {
            violation / norm.sqrt().max(1e-3 * largest)
        } else {
            0.0
        }
    }

    /// Relaxes and scales an inequality in columns. Fails if it stays badly scaled.
    pub(crate) fn from_inequality(
        mut inequality: Inequality,
        point: &Point,
        kind: CutKind,
    ) -> Option<Self> {
        tighten_coefficients(&mut inequality, point);
        remove_small_coefficients(&mut inequality, point)?;
        if !scale_to_integers(&mut inequality, point) {
            let scale = (-get_largest_coefficient(&inequality).log2().floor()).exp2();
            inequality.terms.iter_mut().for_each(|term| term.1 *= scale);
            inequality.upper *= scale;
            inequality.upper += bound_representation_error(&inequality, point);
        }
        let Inequality { mut terms, upper } = inequality;
        terms.sort_by_key(|term| term.0);
        let (indices, values) =
            terms.into_iter().map(|(column, value)| (column as u32, value)).unzip();
        (upper.abs() < 1e10).then_some(Self { indices, values, upper, kind })
    }
}

fn get_largest_coefficient(inequality: &Inequality) -> f64 {
    find_largest_magnitude(inequality.terms.iter().map(|term| term.1))
}

/// Bounds the violation that the last bits of the numbers of `inequality` can cause. Certificates take
/// each for its shortest decimal, and allow no tolerance. Where a column has no finite magnitude, the
/// accumulator has moved its coefficient instead.
fn bound_representation_error(inequality: &Inequality, point: &Point) -> f64 {
    let terms = inequality.terms.iter().map(|term| (term.1, point.variables[term.0].magnitude));
    (terms.chain([(inequality.upper, 1.0)]))
        .filter(|&(value, magnitude)| value != f64::from(value as f32) && magnitude.is_finite())
        .map(|(value, magnitude)| 4.0 * f64::EPSILON * value.abs() * magnitude)
        .sum()
}

fn remove_small_coefficients(inequality: &mut Inequality, point: &Point) -> Option<()> {
    let threshold = get_largest_coefficient(inequality) / DYNAMISM_LIMIT;
    let Inequality { terms, upper } = inequality;
    terms.retain_mut(|(column, value)| {
        if value.abs() >= threshold {
            return true;
        }
        let state = &point.variables[*column];
        let (minimizer, maximizer) =
            if *value > 0.0 { (state.lower, state.upper) } else { (state.upper, state.lower) };
        // Without a bound to remove the term at, growing the coefficient is also a relaxation.
        let (new_value, bound) = if minimizer.is_finite() {
            (0.0, minimizer)
        } else {
            (threshold.copysign(*value), maximizer)
        };
        let shift = (new_value - *value) * bound;
        *upper += shift + f64::EPSILON * (shift.abs() + upper.abs());
        *value = new_value;
        new_value != 0.0
    });
    (upper.is_finite() && !terms.is_empty()).then_some(())
}

/// Caps the coefficients of integer columns at the largest possible violation.
fn tighten_coefficients(inequality: &mut Inequality, point: &Point) {
    let get_maximizer = |column: usize, value: f64| {
        if value > 0.0 { point.variables[column].upper } else { point.variables[column].lower }
    };
    let (mut excess, mut magnitude) = (-inequality.upper, inequality.upper.abs());
    for &(column, value) in &inequality.terms {
        excess += value * get_maximizer(column, value);
        magnitude += (value * get_maximizer(column, value)).abs();
    }
    let error = f64::EPSILON * magnitude * (inequality.terms.len() + 2) as f64;
    if !excess.is_finite() || excess <= 1e7 * error {
        return;
    }
    let (cap, old_upper) = (excess + error, inequality.upper);
    for (column, value) in &mut inequality.terms {
        if point.variables[*column].is_integral && value.abs() > cap * (1.0 + 1e-6) {
            inequality.upper -= (*value - cap.copysign(*value)) * get_maximizer(*column, *value);
            *value = cap.copysign(*value);
        }
    }
    inequality.upper += if inequality.upper == old_upper { 0.0 } else { error };
}

/// Scales a cut in integer columns to small integers if that is possible, and rounds its side down.
fn scale_to_integers(inequality: &mut Inequality, point: &Point) -> bool {
    if !inequality.terms.iter().all(|term| point.variables[term.0].is_integral) {
        return false;
    }
    let smallest =
        inequality.terms.iter().fold(f64::INFINITY, |smallest, term| term.1.abs().min(smallest));
    let scale_limit = 1e3 / get_largest_coefficient(inequality);
    let is_integral = |&scale: &f64| {
        inequality
            .terms
            .iter()
            .all(|term| (term.1 * scale - (term.1 * scale).round()).abs() <= 1e-7)
    };
    let mut scales = (1..=24)
        .map(|factor| f64::from(factor) / smallest)
        .take_while(|&scale| scale <= scale_limit);
    let Some(scale) = scales.find(is_integral) else { return false };
    let get_error = |&(column, value): &(usize, f64)| {
        let change = (-value).mul_add(scale, (value * scale).round());
        point.variables[column].get_largest_increase(change)
    };
    let error = inequality.terms.iter().map(get_error).sum::<f64>()
        + f64::EPSILON * (inequality.upper * scale).abs();
    if error > 0.01 {
        return false;
    }
    inequality.terms.iter_mut().for_each(|term| term.1 = (term.1 * scale).round());
    inequality.upper = (inequality.upper * scale + error + TOLERANCE).floor();
    true
}
