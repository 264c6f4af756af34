//! Vector operations on AVX2, as pairs of registers.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{Block, DoubleBlock, LANE_INDICES, Mask, Scalar, Simd};

#[derive(Clone, Copy, Debug)]
pub struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("fma")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2"))
        .then_some(Self(()))
    }
}

macro_rules! call_intrinsics {
    ($body:expr) => {
        // SAFETY: `self` exists only if `detect` found the features, and `$body` accesses no
        // memory.
        unsafe { $body }
    };
}

impl Simd for Avx2 {
    type Single = [__m256; 2];
    type Double = [__m256d; 2];

    #[inline(always)]
    fn vectorize<R>(self, function: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx2,fma,bmi1,bmi2")]
        fn call_with_features<R>(function: impl FnOnce() -> R) -> R {
            function()
        }
        // SAFETY: `self` exists only if `detect` found the features.
        unsafe { call_with_features(function) }
    }

    #[inline(always)]
    fn splat(self, value: f32) -> Self::Single {
        call_intrinsics!([_mm256_set1_ps(value); 2])
    }

    #[inline(always)]
    fn load(self, block: &Block) -> Self::Single {
        cast(block.0)
    }

    #[inline(always)]
    fn store(self, vector: Self::Single) -> Block {
        Block(cast(vector))
    }

    #[inline(always)]
    fn add(self, a: Self::Single, b: Self::Single) -> Self::Single {
        call_intrinsics!([_mm256_add_ps(a[0], b[0]), _mm256_add_ps(a[1], b[1])])
    }

    #[inline(always)]
    fn sub(self, a: Self::Single, b: Self::Single) -> Self::Single {
        call_intrinsics!([_mm256_sub_ps(a[0], b[0]), _mm256_sub_ps(a[1], b[1])])
    }

    #[inline(always)]
    fn mul(self, a: Self::Single, b: Self::Single) -> Self::Single {
        call_intrinsics!([_mm256_mul_ps(a[0], b[0]), _mm256_mul_ps(a[1], b[1])])
    }

    #[inline(always)]
    fn mul_add(self, a: Self::Single, b: Self::Single, c: Self::Single) -> Self::Single {
        call_intrinsics!([_mm256_fmadd_ps(a[0], b[0], c[0]), _mm256_fmadd_ps(a[1], b[1], c[1])])
    }

    #[inline(always)]
    fn min(self, a: Self::Single, b: Self::Single) -> Self::Single {
        call_intrinsics!([_mm256_min_ps(a[0], b[0]), _mm256_min_ps(a[1], b[1])])
    }

    #[inline(always)]
    fn max(self, a: Self::Single, b: Self::Single) -> Self::Single {
        call_intrinsics!([_mm256_max_ps(a[0], b[0]), _mm256_max_ps(a[1], b[1])])
    }

    #[inline(always)]
    fn floor(self, a: Self::Single) -> Self::Single {
        call_intrinsics!([_mm256_floor_ps(a[0]), _mm256_floor_ps(a[1])])
    }

    #[inline(always)]
    fn estimate_reciprocal(self, a: Self::Single) -> Self::Single {
        call_intrinsics!([_mm256_rcp_ps(a[0]), _mm256_rcp_ps(a[1])])
    }

    #[inline(always)]
    fn compare_greater(self, a: Self::Single, b: Self::Single) -> Mask {
        call_intrinsics!({
            let low = _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_GT_OQ>(a[0], b[0]));
            let high = _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_GT_OQ>(a[1], b[1]));
            (low | high << 8) as Mask
        })
    }

    #[inline(always)]
    fn select(self, mask: Mask, if_set: Self::Single, if_clear: Self::Single) -> Self::Single {
        call_intrinsics!({
            // Shifting moves the mask bit of each lane into its sign bit.
            let bits = _mm256_set1_epi32(mask.into());
            let low = _mm256_sllv_epi32(bits, _mm256_setr_epi32(31, 30, 29, 28, 27, 26, 25, 24));
            let high = _mm256_sllv_epi32(bits, _mm256_setr_epi32(23, 22, 21, 20, 19, 18, 17, 16));
            [
                _mm256_blendv_ps(if_clear[0], if_set[0], cast(low)),
                _mm256_blendv_ps(if_clear[1], if_set[1], cast(high)),
            ]
        })
    }

    #[inline(always)]
    fn reduce_max(self, a: Self::Single) -> f32 {
        call_intrinsics!({
            let a = _mm256_max_ps(a[0], a[1]);
            let a = _mm256_max_ps(a, _mm256_permute2f128_ps::<1>(a, a));
            let a = _mm256_max_ps(a, _mm256_permute_ps::<0b01_00_11_10>(a));
            _mm256_cvtss_f32(_mm256_max_ps(a, _mm256_permute_ps::<0b10_11_00_01>(a)))
        })
    }

    #[inline(always)]
    fn tag_lanes(self, a: Self::Single, first_index: usize, index_mask: u32) -> Self::Single {
        call_intrinsics!({
            let lanes: [__m256; 2] = cast(LANE_INDICES);
            let first = cast(_mm256_set1_epi32(first_index as i32));
            let mask = cast(_mm256_set1_epi32(index_mask as i32));
            [
                _mm256_or_ps(_mm256_andnot_ps(mask, a[0]), _mm256_or_ps(lanes[0], first)),
                _mm256_or_ps(_mm256_andnot_ps(mask, a[1]), _mm256_or_ps(lanes[1], first)),
            ]
        })
    }

    #[inline(always)]
    fn gather_lane(self, blocks: &[Block], lane: usize) -> Self::Single {
        cast(Scalar.gather_lane(blocks, lane))
    }

    #[inline(always)]
    fn reduce_sum(self, a: Self::Single) -> f32 {
        let sums: [f32; 8] = cast(call_intrinsics!(_mm256_add_ps(a[0], a[1])));
        sums.iter().sum()
    }

    #[inline(always)]
    fn and_bits(self, a: Self::Single, b: Self::Single) -> Self::Single {
        call_intrinsics!([_mm256_and_ps(a[0], b[0]), _mm256_and_ps(a[1], b[1])])
    }

    #[inline(always)]
    fn or_bits(self, a: Self::Single, b: Self::Single) -> Self::Single {
        call_intrinsics!([_mm256_or_ps(a[0], b[0]), _mm256_or_ps(a[1], b[1])])
    }

    #[inline(always)]
    fn convert_from_integer(self, a: Self::Single) -> Self::Single {
        call_intrinsics!([_mm256_cvtepi32_ps(cast(a[0])), _mm256_cvtepi32_ps(cast(a[1]))])
    }

    #[inline(always)]
    fn convert_to_integer(self, a: Self::Single) -> Self::Single {
        cast(call_intrinsics!([_mm256_cvttps_epi32(a[0]), _mm256_cvttps_epi32(a[1])]))
    }

    #[inline(always)]
    fn shift_words(self, a: Self::Single, bit_count: u32) -> Self::Single {
        let counts = call_intrinsics!(_mm256_set1_epi64x(bit_count.into()));
        cast(call_intrinsics!([
            _mm256_sllv_epi64(cast(a[0]), counts),
            _mm256_sllv_epi64(cast(a[1]), counts)
        ]))
    }

    #[inline(always)]
    fn has_set_bit(self, a: Self::Single) -> bool {
        call_intrinsics!({
            let bits = cast(_mm256_or_ps(a[0], a[1]));
            _mm256_testz_si256(bits, bits) == 0
        })
    }

    #[inline(always)]
    fn splat_double(self, value: f64) -> Self::Double {
        call_intrinsics!([_mm256_set1_pd(value); 2])
    }

    #[inline(always)]
    fn load_double(self, block: &DoubleBlock) -> Self::Double {
        cast(block.0)
    }

    #[inline(always)]
    fn store_double(self, vector: Self::Double) -> DoubleBlock {
        DoubleBlock(cast(vector))
    }

    #[inline(always)]
    fn add_double(self, a: Self::Double, b: Self::Double) -> Self::Double {
        call_intrinsics!([_mm256_add_pd(a[0], b[0]), _mm256_add_pd(a[1], b[1])])
    }

    #[inline(always)]
    fn mul_add_double(self, a: Self::Double, b: Self::Double, c: Self::Double) -> Self::Double {
        call_intrinsics!([_mm256_fmadd_pd(a[0], b[0], c[0]), _mm256_fmadd_pd(a[1], b[1], c[1])])
    }

    #[inline(always)]
    fn abs_double(self, a: Self::Double) -> Self::Double {
        call_intrinsics!({
            let sign = _mm256_set1_pd(-0.0);
            [_mm256_andnot_pd(sign, a[0]), _mm256_andnot_pd(sign, a[1])]
        })
    }

    #[inline(always)]
    fn select_negative_double(
        self,
        a: Self::Double,
        if_negative: Self::Double,
        otherwise: Self::Double,
    ) -> Self::Double {
        call_intrinsics!({
            let low = _mm256_cmp_pd::<_CMP_LT_OQ>(a[0], _mm256_setzero_pd());
            let high = _mm256_cmp_pd::<_CMP_LT_OQ>(a[1], _mm256_setzero_pd());
            [
                _mm256_blendv_pd(otherwise[0], if_negative[0], low),
                _mm256_blendv_pd(otherwise[1], if_negative[1], high),
            ]
        })
    }

    #[inline(always)]
    fn sum_double(self, a: Self::Double) -> f64 {
        let sums: [f64; 4] = cast(call_intrinsics!(_mm256_add_pd(a[0], a[1])));
        (sums[0] + sums[2]) + (sums[1] + sums[3])
    }
}
