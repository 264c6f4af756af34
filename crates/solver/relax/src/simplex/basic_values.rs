//! The values of the basic variables, and dual steepest-edge selection of the leaving row.

use crate::kernels::vectorized;
use crate::work_vector::WorkVector;

/// The selection keeps the best key of each group of this many positions.
const GROUP_SIZE: usize = 64;

pub const MINIMUM_WEIGHT: f64 = 1e-4;

/// The merit of a position that is selected only when no other is infeasible.
const POSTPONED_MERIT: u64 = 1 << 32;

/// All arrays are indexed by basis position.
#[derive(Clone, Debug, Default)]
pub struct BasicValues {
    pub values: Vec<f64>,
    /// The bounds, widened by the feasibility tolerance.
    pub lower: Vec<f64>,
    pub upper: Vec<f64>,
    /// The squared norm of each row of the inverse.
    pub weights: Vec<f64>,
    /// The high half of the merit's bits above the position, so that one integer maximum selects.
    keys: Vec<u64>,
    group_keys: Vec<u64>,
}

/// The changes of one pivot.
pub struct Step<'a> {
    pub column: &'a WorkVector,
    /// The values fall by `length * column`.
    pub length: f64,
    /// The inverse times the leaving row of the inverse.
    pub cross_products: &'a WorkVector,
    pub pivot_value: f64,
    pub leaving_weight: f64,
}

#[inline(always)]
fn get_larger(left: f64, right: f64) -> f64 {
    if left > right { left } else { right }
}

#[inline(always)]
fn compute_key(position: usize, value: f64, lower: f64, upper: f64, weight: f64) -> u64 {
    let infeasibility = get_larger(get_larger(lower - value, value - upper), 0.0);
    (infeasibility * infeasibility / weight).to_bits() & !0xffff_ffff | position as u64
}

#[inline(always)]
fn compute_weight(weight: f64, ratio: f64, cross_product: f64, leaving_weight: f64) -> f64 {
    get_larger(weight + ratio * (ratio * leaving_weight - 2.0 * cross_product), MINIMUM_WEIGHT)
}

vectorized! {
    fn compute_keys(basic: &mut BasicValues) {
        let count = basic.values.len();
        let (values, weights, keys) = (&basic.values[..count], &basic.weights[..count], &mut basic.keys[..count]);
        let (lower, upper) = (&basic.lower[..count], &basic.upper[..count]);
        for k in 0..count {
            keys[k] = compute_key(k, values[k], lower[k], upper[k], weights[k]);
        }
        for (group_key, keys) in basic.group_keys.iter_mut().zip(basic.keys.as_chunks::<GROUP_SIZE>().0) {
            *group_key = keys.iter().fold(0, |best, &key| best.max(key));
        }
    }
}

vectorized! {
    fn find_largest_key(keys: &[u64]) -> u64 {
        keys.iter().fold(0, |best, &key| best.max(key))
    }
}

vectorized! {
    fn apply_dense_step(values: &mut [f64], weights: &mut [f64], step: &Step) {
        let count = values.len();
        let (column, cross_products) = (&step.column.values[..count], &step.cross_products.values[..count]);
        let (weights, inverse_pivot) = (&mut weights[..count], 1.0 / step.pivot_value);
        for k in 0..count {
            values[k] -= step.length * column[k];
            weights[k] = compute_weight(weights[k], column[k] * inverse_pivot, cross_products[k], step.leaving_weight);
        }
    }
}

impl BasicValues {
    pub fn new(row_count: usize) -> Self {
        Self {
            values: vec![0.0; row_count],
            lower: vec![0.0; row_count],
            upper: vec![0.0; row_count],
            weights: vec![1.0; row_count],
            keys: vec![0; row_count.next_multiple_of(GROUP_SIZE)],
            group_keys: vec![0; row_count.div_ceil(GROUP_SIZE)],
        }
    }

    /// Returns the position with the largest infeasibility relative to its weight.
    pub fn select_leaving_position(&self) -> Option<usize> {
        let key = find_largest_key(&self.group_keys);
        (key >= POSTPONED_MERIT).then_some(key as u32 as usize)
    }

    /// Must follow direct changes of the arrays.
    pub fn refresh_all(&mut self) {
        compute_keys(self);
    }

    /// Must follow a direct change at `position`.
    #[inline]
    pub fn refresh(&mut self, position: usize) {
        let (lower, upper) = (self.lower[position], self.upper[position]);
        let key =
            compute_key(position, self.values[position], lower, upper, self.weights[position]);
        self.set_key(position, key);
    }

    /// Gives `position` the lowest priority until its value changes. Returns false if it had it.
    pub fn postpone(&mut self, position: usize) -> bool {
        let key = POSTPONED_MERIT | position as u64;
        let is_new = self.keys[position] != key;
        self.set_key(position, key);
        is_new
    }

    #[inline]
    fn set_key(&mut self, position: usize, key: u64) {
        let group = position / GROUP_SIZE;
        let old_key = std::mem::replace(&mut self.keys[position], key);
        let group_key = &mut self.group_keys[group];
        if old_key == *group_key && key < old_key {
            *group_key = find_largest_key(&self.keys[group * GROUP_SIZE..][..GROUP_SIZE]);
        } else {
            *group_key = key.max(*group_key);
        }
    }

    /// Subtracts `change` from the values.
    pub fn subtract(&mut self, change: &WorkVector) {
        change.iter().for_each(|(position, value)| self.values[position] -= value);
        if change.is_dense() {
            self.refresh_all();
        } else {
            change.iter().for_each(|(position, _)| self.refresh(position));
        }
    }

    /// Updates the values and weights. The caller overwrites those of the leaving position.
    pub fn apply_step(&mut self, step: &Step) {
        if step.column.is_dense() {
            apply_dense_step(&mut self.values, &mut self.weights, step);
            return self.refresh_all();
        }
        let inverse_pivot = 1.0 / step.pivot_value;
        for (position, value) in step.column.iter() {
            self.values[position] -= step.length * value;
            let (weight, cross_product) =
                (&mut self.weights[position], step.cross_products.values[position]);
            *weight =
                compute_weight(*weight, value * inverse_pivot, cross_product, step.leaving_weight);
            self.refresh(position);
        }
    }
}
