//! Portable vector operations: the fallback, and the reference for the other instruction sets.

use std::array::from_fn;

use bytemuck::cast;

use super::{Block, DOUBLE_LANE_COUNT, DoubleBlock, LANE_COUNT, Mask, Simd};

#[derive(Clone, Copy, Debug)]
pub struct Scalar;

impl Simd for Scalar {
    type Single = [f32; LANE_COUNT];
    type Double = [f64; DOUBLE_LANE_COUNT];

    #[inline(always)]
    fn vectorize<R>(self, function: impl FnOnce() -> R) -> R {
        function()
    }

    #[inline(always)]
    fn splat(self, value: f32) -> Self::Single {
        [value; LANE_COUNT]
    }

    #[inline(always)]
    fn load(self, block: &Block) -> Self::Single {
        block.0
    }

    #[inline(always)]
    fn store(self, vector: Self::Single) -> Block {
        Block(vector)
    }

    #[inline(always)]
    fn add(self, a: Self::Single, b: Self::Single) -> Self::Single {
        from_fn(|lane| a[lane] + b[lane])
    }

    #[inline(always)]
    fn sub(self, a: Self::Single, b: Self::Single) -> Self::Single {
        from_fn(|lane| a[lane] - b[lane])
    }

    #[inline(always)]
    fn mul(self, a: Self::Single, b: Self::Single) -> Self::Single {
        from_fn(|lane| a[lane] * b[lane])
    }

    #[inline(always)]
    fn mul_add(self, a: Self::Single, b: Self::Single, c: Self::Single) -> Self::Single {
        from_fn(|lane| a[lane] * b[lane] + c[lane])
    }

    #[inline(always)]
    fn min(self, a: Self::Single, b: Self::Single) -> Self::Single {
        from_fn(|lane| if a[lane] < b[lane] { a[lane] } else { b[lane] })
    }

    #[inline(always)]
    fn max(self, a: Self::Single, b: Self::Single) -> Self::Single {
        from_fn(|lane| if a[lane] > b[lane] { a[lane] } else { b[lane] })
    }

    #[inline(always)]
    fn floor(self, a: Self::Single) -> Self::Single {
        a.map(f32::floor)
    }

    #[inline(always)]
    fn estimate_reciprocal(self, a: Self::Single) -> Self::Single {
        a.map(f32::recip)
    }

    #[inline(always)]
    fn compare_greater(self, a: Self::Single, b: Self::Single) -> Mask {
        (0..LANE_COUNT).fold(0, |mask, lane| mask | Mask::from(a[lane] > b[lane]) << lane)
    }

    #[inline(always)]
    fn select(self, mask: Mask, if_set: Self::Single, if_clear: Self::Single) -> Self::Single {
        from_fn(|lane| if mask >> lane & 1 != 0 { if_set[lane] } else { if_clear[lane] })
    }

    #[inline(always)]
    fn reduce_max(self, a: Self::Single) -> f32 {
        a.into_iter().fold(f32::NEG_INFINITY, f32::max)
    }

    #[inline(always)]
    fn tag_lanes(self, a: Self::Single, first_index: usize, index_mask: u32) -> Self::Single {
        from_fn(|lane| {
            f32::from_bits(a[lane].to_bits() & !index_mask | (first_index + lane) as u32)
        })
    }

    #[inline(always)]
    fn gather_lane(self, blocks: &[Block], lane: usize) -> Self::Single {
        from_fn(|index| blocks.get(index).map_or(0.0, |block| block.0[lane % LANE_COUNT]))
    }

    #[inline(always)]
    fn reduce_sum(self, a: Self::Single) -> f32 {
        a.iter().sum()
    }

    #[inline(always)]
    fn and_bits(self, a: Self::Single, b: Self::Single) -> Self::Single {
        from_fn(|lane| f32::from_bits(a[lane].to_bits() & b[lane].to_bits()))
    }

    #[inline(always)]
    fn or_bits(self, a: Self::Single, b: Self::Single) -> Self::Single {
        from_fn(|lane| f32::from_bits(a[lane].to_bits() | b[lane].to_bits()))
    }

    #[inline(always)]
    fn convert_from_integer(self, a: Self::Single) -> Self::Single {
        a.map(|lane| lane.to_bits() as i32 as f32)
    }

    #[inline(always)]
    fn convert_to_integer(self, a: Self::Single) -> Self::Single {
        a.map(|lane| f32::from_bits(lane as i32 as u32))
    }

    #[inline(always)]
    fn shift_words(self, a: Self::Single, bit_count: u32) -> Self::Single {
        cast(cast::<_, [u64; 8]>(a).map(|word| word << bit_count))
    }

    #[inline(always)]
    fn has_set_bit(self, a: Self::Single) -> bool {
        a.iter().fold(0, |bits, value| bits | value.to_bits()) != 0
    }

    #[inline(always)]
    fn splat_double(self, value: f64) -> Self::Double {
        [value; DOUBLE_LANE_COUNT]
    }

    #[inline(always)]
    fn load_double(self, block: &DoubleBlock) -> Self::Double {
        block.0
    }

    #[inline(always)]
    fn store_double(self, vector: Self::Double) -> DoubleBlock {
        DoubleBlock(vector)
    }

    #[inline(always)]
    fn add_double(self, a: Self::Double, b: Self::Double) -> Self::Double {
        from_fn(|lane| a[lane] + b[lane])
    }

    #[inline(always)]
    fn mul_add_double(self, a: Self::Double, b: Self::Double, c: Self::Double) -> Self::Double {
        from_fn(|lane| a[lane] * b[lane] + c[lane])
    }

    #[inline(always)]
    fn abs_double(self, a: Self::Double) -> Self::Double {
        a.map(f64::abs)
    }

    #[inline(always)]
    fn select_negative_double(
        self,
        a: Self::Double,
        if_negative: Self::Double,
        otherwise: Self::Double,
    ) -> Self::Double {
        from_fn(|lane| if a[lane] < 0.0 { if_negative[lane] } else { otherwise[lane] })
    }

    #[inline(always)]
    fn sum_double(self, a: Self::Double) -> f64 {
        a.iter().sum()
    }
}
