//! Finds general split disjunctions by lattice reduction.
//!
//! A split cuts off the point if the relaxation is thin along it. The model of that width is the variance
//! of a random vector whose columns and slacks vary by their distances from their bounds. Integer vectors
//! with a low variance and a fractional value are the candidates. They only propose splits, so rounding
//! errors are harmless (`journal/decisions/lattice-splits.md`).

use multiversion::multiversion;

use crate::{clusters::Cluster, point::Point};

/// Limits the cancellation in single precision, as does the variance of a tight row.
const MAX_VARIANCE: f64 = 100.0;
const ROW_NOISE: f32 = 0.005;
const SWEEP_COUNT: usize = 3;
const STEPS_PER_SWEEP: usize = 20;
const MIN_VARIANCE_GAIN: f32 = 1e-3;
/// Keeps the inaccuracy of the point in an equation from scoring high.
const VARIANCE_FLOOR: f32 = 0.02;
const MIN_SCORE: f32 = 0.25;
/// This many vectors are split on, and this share of all.
const MIN_CANDIDATE_COUNT: usize = 4;
const CANDIDATE_SHARE: f64 = 0.3;

/// `(position in the window, coefficient)`.
pub type Split = Vec<(usize, f64)>;

/// Integer vectors on the integer columns of a window.
struct Lattice {
    size: usize,
    /// By vector, as is `covariances`.
    vectors: Vec<f32>,
    covariances: Vec<f32>,
    variances: Vec<f32>,
    /// The value of each vector at the point, modulo 1.
    values: Vec<f32>,
}

#[inline(always)]
fn add_multiple(target: &mut [f32], source: &[f32], factor: f32) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target += factor * source);
}

/// Conditions `covariances` on the product with `entries` being 0, up to a noise of `variance`.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn condition_on_row(covariances: &mut [f32], size: usize, entries: &[(usize, f32)], variance: f32) {
    let mut products = vec![0.0; size];
    for &(position, value) in entries {
        add_multiple(&mut products, &covariances[position * size..], value);
    }
    let row_variance: f32 =
        entries.iter().map(|&(position, value)| value * products[position]).sum();
    let scale = (variance + row_variance.max(0.0)).sqrt().recip();
    for product in &mut products {
        *product = if (*product * scale).abs() > 1e-5 { *product * scale } else { 0.0 };
    }
    for (row, &factor) in covariances.chunks_mut(size).zip(&products) {
        if factor != 0.0 {
            add_multiple(row, &products, -factor);
        }
    }
}

fn compute_covariances(point: &Point, window: &Cluster) -> Vec<f32> {
    let size = window.columns.len();
    let get_variance =
        |distance: f64| (distance.sqrt() * distance.max(1.0)).min(MAX_VARIANCE) as f32;
    let mut covariances = vec![0.0; size * size];
    for (position, &column) in window.columns.iter().enumerate() {
        let distance = point.variables[column].get_bound_distance();
        covariances[position * (size + 1)] = get_variance(distance);
    }
    for &row in window.rows.iter().rev() {
        let entries = window.support.get_vector(row).iter();
        let entries = Vec::from_iter(entries.filter_map(|(column, value)| {
            Some((window.positions[column]? as usize, value as f32))
        }));
        let scale = entries.iter().map(|entry| entry.1.abs()).sum::<f32>() / entries.len() as f32;
        let distance = point.get_row_variable(row).get_bound_distance() / f64::from(scale);
        let variance = ROW_NOISE + get_variance(distance);
        condition_on_row(&mut covariances, size, &entries, variance * scale * scale);
    }
    covariances
}

/// Returns the index and the value of the largest of `values`, or a value of at most 0.
#[inline(always)]
fn find_maximum(values: impl Iterator<Item = f32>) -> (usize, f32) {
    // The low bits of a positive value hold its index, so that the maximum is vectorized.
    let keys = (0..).zip(values).map(|(index, value)| value.to_bits() as i32 & !0x3fff | index);
    let key = keys.fold(0, i32::max);
    ((key & 0x3fff) as usize, f32::from_bits((key & !0x3fff) as u32))
}

impl Lattice {
    /// Returns the lowest variance of an integer whose mean is the value of `vector`, over its variance.
    fn compute_score(&self, vector: usize) -> f32 {
        let fraction = self.values[vector].abs();
        fraction * (1.0 - fraction) / (self.variances[vector].abs() + VARIANCE_FLOOR)
    }
}

/// Subtracts vectors from each other as long as that lowers their variance.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn reduce_lattice(lattice: &mut Lattice) {
    let Lattice { size, vectors, covariances, variances, values } = lattice;
    let (size, mut source) = (*size, Vec::new());
    for target in (0..size).rev().cycle().take(SWEEP_COUNT * size) {
        variances[target] = f32::INFINITY;
        for _ in 0..STEPS_PER_SWEEP {
            let row = covariances[target * size..][..size].iter().zip(&*variances);
            let (other, gain) =
                find_maximum(row.map(|(value, variance)| 2.0 * value.abs() - variance));
            if gain < MIN_VARIANCE_GAIN {
                break;
            }
            let sign = -covariances[target * size + other].signum();
            for matrix in [&mut *vectors, &mut *covariances] {
                source.clear();
                source.extend_from_slice(&matrix[other * size..][..size]);
                add_multiple(&mut matrix[target * size..], &source, sign);
            }
            covariances[target * (size + 1)] += sign * covariances[target * size + other];
            for index in 0..size {
                covariances[index * size + target] = covariances[target * size + index];
            }
            values[target] = (values[target] + sign * values[other]).fract();
        }
        variances[target] = covariances[target * (size + 1)];
    }
}

/// Returns splits on the integer columns of `window`, the most promising first.
pub fn list_thin_splits(point: &Point, window: &Cluster) -> Vec<Split> {
    let width = window.columns.len();
    let positions = Vec::from_iter(
        (0..width).filter(|&position| point.variables[window.columns[position]].is_integral),
    );
    let (size, all_covariances) = (positions.len(), compute_covariances(point, window));
    let get_covariance = |first: usize, second: usize| all_covariances[first * width + second];
    let mut lattice = Lattice {
        size,
        vectors: vec![0.0; size * size],
        covariances: Vec::with_capacity(size * size),
        variances: positions.iter().map(|&position| get_covariance(position, position)).collect(),
        values: positions
            .iter()
            .map(|&position| point.variables[window.columns[position]].value.fract() as f32)
            .collect(),
    };
    for (index, &first) in positions.iter().enumerate() {
        lattice.vectors[index * (size + 1)] = 1.0;
        lattice.covariances.extend(positions.iter().map(|&second| get_covariance(first, second)));
    }
    let column_scores = Vec::from_iter((0..size).map(|vector| lattice.compute_score(vector)));
    reduce_lattice(&mut lattice);
    // The reduction ignores the values, so it can replace a good column by a vector with an integral value.
    let mut candidates = Vec::new();
    for (vector, column_score) in column_scores.into_iter().enumerate() {
        let score = lattice.compute_score(vector);
        candidates.push((score, vector, false));
        candidates.extend((score != column_score).then_some((column_score, vector, true)));
    }
    candidates.retain(|candidate| candidate.0 > MIN_SCORE);
    candidates.sort_by(|first, second| second.0.total_cmp(&first.0));
    candidates.truncate(MIN_CANDIDATE_COUNT + (CANDIDATE_SHARE * size as f64) as usize);
    let list_terms = |(_, vector, is_column): (f32, usize, bool)| {
        if is_column {
            return vec![(positions[vector], 1.0)];
        }
        let entries = positions.iter().zip(&lattice.vectors[vector * size..]);
        let entries = entries.filter(|entry| *entry.1 != 0.0);
        entries.map(|(&position, &value)| (position, f64::from(value))).collect()
    };
    candidates.into_iter().map(list_terms).collect()
}
