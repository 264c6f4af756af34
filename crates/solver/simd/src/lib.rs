//! Fixed-width vectors with one implementation per instruction set.
//!
//! A value of a type that implements [`Simd`] proves that the processor has that instruction set.
//! Kernels are generic over it and `#[inline(always)]`, so that [`Simd::vectorize`] compiles them
//! with the matching target features.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod scalar;

pub use scalar::Scalar;
#[cfg(target_arch = "x86_64")]
pub use {avx2::Avx2, avx512::Avx512};

use bytemuck::{Pod, Zeroable};

pub const LANE_COUNT: usize = 16;
pub const DOUBLE_LANE_COUNT: usize = 8;
const MANTISSA_RANGE: f32 = (1 << 23) as f32;

#[cfg(target_arch = "x86_64")]
const LANE_INDICES: [u32; LANE_COUNT] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];

/// One bit per lane of a [`Block`].
pub type Mask = u16;

/// A single-precision vector in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Block(pub [f32; LANE_COUNT]);

/// A double-precision vector in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct DoubleBlock(pub [f64; DOUBLE_LANE_COUNT]);

/// Vector operations. `min` and `max` return their second operand if either is NaN.
pub trait Simd: Copy {
    type Single: Copy;
    type Double: Copy;

    /// Calls `function` with the target features of this instruction set enabled.
    fn vectorize<R>(self, function: impl FnOnce() -> R) -> R;

    fn splat(self, value: f32) -> Self::Single;
    fn load(self, block: &Block) -> Self::Single;
    fn store(self, vector: Self::Single) -> Block;
    fn add(self, a: Self::Single, b: Self::Single) -> Self::Single;
    fn sub(self, a: Self::Single, b: Self::Single) -> Self::Single;
    fn mul(self, a: Self::Single, b: Self::Single) -> Self::Single;
    /// Returns `a * b + c`.
    fn mul_add(self, a: Self::Single, b: Self::Single, c: Self::Single) -> Self::Single;
    fn min(self, a: Self::Single, b: Self::Single) -> Self::Single;
    fn max(self, a: Self::Single, b: Self::Single) -> Self::Single;
    fn floor(self, a: Self::Single) -> Self::Single;
    /// Returns `1 / a` with a relative error below 2^-11.
    fn estimate_reciprocal(self, a: Self::Single) -> Self::Single;
    fn compare_greater(self, a: Self::Single, b: Self::Single) -> Mask;
    /// Takes the lanes in `mask` from `if_set`, and the others from `if_clear`.
    fn select(self, mask: Mask, if_set: Self::Single, if_clear: Self::Single) -> Self::Single;
    fn reduce_max(self, a: Self::Single) -> f32;
    /// Replaces the low mantissa bits `index_mask` of each finite lane with `first_index + lane`,
    /// so that a maximum also names its position. `first_index` is a multiple of 16.
    fn tag_lanes(self, a: Self::Single, first_index: usize, index_mask: u32) -> Self::Single;
    /// Returns lane `lane` of each of the first 16 `blocks`, padded with zeros.
    fn gather_lane(self, blocks: &[Block], lane: usize) -> Self::Single;

    fn reduce_sum(self, a: Self::Single) -> f32;
    fn and_bits(self, a: Self::Single, b: Self::Single) -> Self::Single;
    fn or_bits(self, a: Self::Single, b: Self::Single) -> Self::Single;
    /// Shifts each pair of lanes left as one 64-bit word.
    fn shift_words(self, a: Self::Single, bit_count: u32) -> Self::Single;
    fn has_set_bit(self, a: Self::Single) -> bool;
    /// Converts lanes that hold the bits of an `i32`.
    fn convert_from_integer(self, a: Self::Single) -> Self::Single;
    /// Truncates lanes within the range of `i32`, and returns the bits of those integers.
    fn convert_to_integer(self, a: Self::Single) -> Self::Single;

    fn splat_double(self, value: f64) -> Self::Double;
    fn load_double(self, block: &DoubleBlock) -> Self::Double;
    fn store_double(self, vector: Self::Double) -> DoubleBlock;
    fn add_double(self, a: Self::Double, b: Self::Double) -> Self::Double;
    fn mul_add_double(self, a: Self::Double, b: Self::Double, c: Self::Double) -> Self::Double;
    fn abs_double(self, a: Self::Double) -> Self::Double;
    /// Takes `if_negative` in the lanes where `a < 0`, and `otherwise` in the others.
    fn select_negative_double(
        self,
        a: Self::Double,
        if_negative: Self::Double,
        otherwise: Self::Double,
    ) -> Self::Double;
    fn sum_double(self, a: Self::Double) -> f64;

    /// Returns `2^max(a, -60)` for `a < 128`, with a relative error below 2^-11.
    #[inline(always)]
    fn estimate_exp2(self, a: Self::Single) -> Self::Single {
        let a = self.max(a, self.splat(-60.0));
        let fraction = self.sub(a, self.floor(a));
        let parabola = self.sub(self.mul(fraction, fraction), fraction);
        let factor = self.mul_add(fraction, self.splat(0.0782), self.splat(0.304));
        let exponent = self.mul_add(parabola, factor, a);
        self.convert_to_integer(self.mul_add(
            exponent,
            self.splat(MANTISSA_RANGE),
            self.splat(127.0 * MANTISSA_RANGE),
        ))
    }

    /// Returns `log2(a)` for a normal `a > 0`, with an absolute error below 2^-9.
    #[inline(always)]
    fn estimate_log2(self, a: Self::Single) -> Self::Single {
        let bits = self.convert_from_integer(a);
        let linear = self.mul_add(bits, self.splat(MANTISSA_RANGE.recip()), self.splat(-127.0));
        let fraction = self.sub(linear, self.floor(linear));
        let parabola = self.sub(self.mul(fraction, fraction), fraction);
        self.mul_add(
            parabola,
            self.mul_add(fraction, self.splat(0.15922), self.splat(-0.42286)),
            linear,
        )
    }

    /// Writes the lanes in `mask` with a full-width store, which a later load can forward from.
    #[inline(always)]
    fn set_lanes(self, block: &mut Block, mask: Mask, values: Self::Single) {
        *block = self.store(self.select(mask, values, self.load(block)));
    }

    #[inline(always)]
    fn set_lane(self, block: &mut Block, lane: usize, value: f32) {
        self.set_lanes(block, 1 << lane, self.splat(value));
    }
}

/// The instruction set that the kernels run on.
#[derive(Clone, Copy, Debug)]
pub enum InstructionSet {
    #[cfg(target_arch = "x86_64")]
    Avx512(Avx512),
    #[cfg(target_arch = "x86_64")]
    Avx2(Avx2),
    Scalar(Scalar),
}

impl InstructionSet {
    /// Returns the instruction sets of this processor, fastest first.
    pub fn list_supported() -> Vec<Self> {
        let mut supported = Vec::new();
        #[cfg(target_arch = "x86_64")]
        {
            supported.extend(Avx512::detect().map(Self::Avx512));
            supported.extend(Avx2::detect().map(Self::Avx2));
        }
        supported.push(Self::Scalar(Scalar));
        supported
    }

    pub fn detect_fastest() -> Self {
        Self::list_supported()[0]
    }
}

/// Evaluates `$body` with `$simd` bound to the token of `$instruction_set`, and its features
/// enabled.
#[macro_export]
macro_rules! dispatch {
    ($instruction_set:expr, $simd:ident => $body:expr) => {
        match $instruction_set {
            #[cfg(target_arch = "x86_64")]
            $crate::InstructionSet::Avx512($simd) => $crate::Simd::vectorize(
                $simd,
                #[inline(always)]
                || $body,
            ),
            #[cfg(target_arch = "x86_64")]
            $crate::InstructionSet::Avx2($simd) => $crate::Simd::vectorize(
                $simd,
                #[inline(always)]
                || $body,
            ),
            $crate::InstructionSet::Scalar($simd) => $body,
        }
    };
}

/// Starts to load `items` into the cache.
#[inline(always)]
#[allow(unsafe_code, unused_variables)]
pub fn prefetch_slice<Item>(items: &[Item]) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of_val(items)).step_by(size_of::<Block>()) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: x86-64 has SSE, and a prefetch accesses no memory.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(items.as_ptr().cast::<i8>().wrapping_add(offset)) };
    }
}

/// Iterates over the set lanes of `mask` in ascending order.
#[inline(always)]
pub fn iterate_lanes(mut mask: Mask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        (mask != 0).then(|| {
            let lane = mask.trailing_zeros() as usize;
            mask &= mask - 1;
            lane
        })
    })
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    /// Applies every exact operation. The inputs are small dyadic numbers, so nothing is rounded.
    #[inline(always)]
    fn apply_operations<S: Simd>(simd: S, blocks: &[Block], mask: Mask, lane: usize) -> Vec<f64> {
        let [a, b, c] = [0, 1, 2].map(|index| simd.load(&blocks[index]));
        let singles = [
            simd.add(a, b),
            simd.sub(a, b),
            simd.mul(a, simd.splat(3.0)),
            simd.mul_add(a, b, c),
            simd.min(a, b),
            simd.max(a, b),
            simd.floor(a),
            simd.and_bits(a, b),
            simd.and_bits(simd.or_bits(a, b), c),
            simd.and_bits(simd.shift_words(a, lane as u32), c),
            simd.select(mask, a, b),
            simd.tag_lanes(a, 32, 63),
            simd.gather_lane(blocks, lane),
        ];
        let [x, y, z] = [0, 1, 2].map(|index| {
            simd.load_double(&DoubleBlock(std::array::from_fn(|k| blocks[index].0[k].into())))
        });
        let doubles = [
            simd.add_double(x, simd.splat_double(0.5)),
            simd.mul_add_double(x, y, z),
            simd.abs_double(x),
            simd.select_negative_double(x, y, z),
        ];
        let mut results = vec![
            simd.sum_double(x),
            simd.reduce_sum(a).into(),
            simd.has_set_bit(simd.select(mask & mask >> 4 & mask >> 8, a, simd.splat(0.0))).into(),
            simd.compare_greater(a, b).into(),
            simd.reduce_max(a).into(),
        ];
        results.extend(singles.iter().flat_map(|&vector| simd.store(vector).0.map(f64::from)));
        results.extend(doubles.iter().flat_map(|&vector| simd.store_double(vector).0));
        results
    }

    #[test]
    fn every_instruction_set_matches_the_scalar_operations() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        for _ in 0..1000 {
            let blocks: Vec<Block> = (0..random.random_range(3..20))
                .map(|_| Block(std::array::from_fn(|_| random.random_range(-40..40) as f32 / 4.0)))
                .collect();
            let (mask, lane) = (random.random(), random.random_range(0..LANE_COUNT));
            let expected = apply_operations(Scalar, &blocks, mask, lane);
            let divisor = random.random_range(1e-6..1e6);
            for instruction_set in InstructionSet::list_supported() {
                let actual =
                    dispatch!(instruction_set, simd => apply_operations(simd, &blocks, mask, lane));
                assert_eq!(actual, expected, "{instruction_set:?}");
                let reciprocal = dispatch!(instruction_set, simd => {
                    simd.store(simd.estimate_reciprocal(simd.splat(divisor))).0[lane]
                });
                assert!((reciprocal * divisor - 1.0).abs() < 1.0 / 2048.0, "{instruction_set:?}");
                let exponent: f32 = divisor * 6e-5;
                let (power, logarithm) = dispatch!(instruction_set, simd => (
                    simd.store(simd.estimate_exp2(simd.splat(exponent))).0[lane],
                    simd.store(simd.estimate_log2(simd.splat(exponent.exp2()))).0[lane],
                ));
                assert!(
                    (power / exponent.exp2() - 1.0).abs() < 1.0 / 2048.0,
                    "{instruction_set:?}"
                );
                assert!((logarithm - exponent).abs() < 1.0 / 512.0, "{instruction_set:?}");
            }
        }
    }
}
