//! Vector operations on AVX-512.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{Block, DoubleBlock, LANE_COUNT, LANE_INDICES, Mask, Simd};

#[derive(Clone, Copy, Debug)]
pub struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("lzcnt")
            && is_x86_feature_detected!("popcnt"))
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

impl Simd for Avx512 {
    type Single = __m512;
    type Double = __m512d;

    #[inline(always)]
    fn vectorize<R>(self, function: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx512f,avx512dq,avx512vl,avx512bw,bmi1,bmi2,lzcnt,popcnt")]
        fn call_with_features<R>(function: impl FnOnce() -> R) -> R {
            function()
        }
        // SAFETY: `self` exists only if `detect` found the features.
        unsafe { call_with_features(function) }
    }

    #[inline(always)]
    fn splat(self, value: f32) -> Self::Single {
        call_intrinsics!(_mm512_set1_ps(value))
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
        call_intrinsics!(_mm512_add_ps(a, b))
    }

    #[inline(always)]
    fn sub(self, a: Self::Single, b: Self::Single) -> Self::Single {
        call_intrinsics!(_mm512_sub_ps(a, b))
    }

    #[inline(always)]
    fn mul(self, a: Self::Single, b: Self::Single) -> Self::Single {
        call_intrinsics!(_mm512_mul_ps(a, b))
    }

    #[inline(always)]
    fn mul_add(self, a: Self::Single, b: Self::Single, c: Self::Single) -> Self::Single {
        call_intrinsics!(_mm512_fmadd_ps(a, b, c))
    }

    #[inline(always)]
    fn min(self, a: Self::Single, b: Self::Single) -> Self::Single {
        call_intrinsics!(_mm512_min_ps(a, b))
    }

    #[inline(always)]
    fn max(self, a: Self::Single, b: Self::Single) -> Self::Single {
        call_intrinsics!(_mm512_max_ps(a, b))
    }

    #[inline(always)]
    fn floor(self, a: Self::Single) -> Self::Single {
        call_intrinsics!(_mm512_roundscale_ps::<{ _MM_FROUND_TO_NEG_INF | _MM_FROUND_NO_EXC }>(a))
    }

    #[inline(always)]
    fn estimate_reciprocal(self, a: Self::Single) -> Self::Single {
        call_intrinsics!(_mm512_rcp14_ps(a))
    }

    #[inline(always)]
    fn compare_greater(self, a: Self::Single, b: Self::Single) -> Mask {
        call_intrinsics!(_mm512_cmp_ps_mask::<_CMP_GT_OQ>(a, b))
    }

    #[inline(always)]
    fn select(self, mask: Mask, if_set: Self::Single, if_clear: Self::Single) -> Self::Single {
        call_intrinsics!(_mm512_mask_blend_ps(mask, if_clear, if_set))
    }

    #[inline(always)]
    fn reduce_max(self, a: Self::Single) -> f32 {
        call_intrinsics!({
            let a = _mm512_max_ps(a, _mm512_shuffle_f32x4::<0b01_00_11_10>(a, a));
            let a = _mm512_max_ps(a, _mm512_shuffle_f32x4::<0b10_11_00_01>(a, a));
            let a = _mm512_max_ps(a, _mm512_permute_ps::<0b01_00_11_10>(a));
            _mm512_cvtss_f32(_mm512_max_ps(a, _mm512_permute_ps::<0b10_11_00_01>(a)))
        })
    }

    #[inline(always)]
    fn tag_lanes(self, a: Self::Single, first_index: usize, index_mask: u32) -> Self::Single {
        call_intrinsics!({
            let indices =
                _mm512_or_si512(cast(LANE_INDICES), _mm512_set1_epi32(first_index as i32));
            let value = _mm512_andnot_si512(_mm512_set1_epi32(index_mask as i32), cast(a));
            cast(_mm512_or_si512(value, indices))
        })
    }

    #[inline(always)]
    fn gather_lane(self, blocks: &[Block], lane: usize) -> Self::Single {
        let mask = ((1u32 << blocks.len().min(LANE_COUNT)) - 1) as Mask;
        let offsets: [i32; LANE_COUNT] = std::array::from_fn(|index| (index * LANE_COUNT) as i32);
        let base = blocks.as_ptr().cast::<f32>().wrapping_add(lane % LANE_COUNT);
        // SAFETY: `self` proves the features, and `mask` limits the reads to `blocks`.
        unsafe { _mm512_mask_i32gather_ps::<4>(_mm512_setzero_ps(), mask, cast(offsets), base) }
    }

    #[inline(always)]
    fn reduce_sum(self, a: Self::Single) -> f32 {
        call_intrinsics!(_mm512_reduce_add_ps(a))
    }

    #[inline(always)]
    fn and_bits(self, a: Self::Single, b: Self::Single) -> Self::Single {
        call_intrinsics!(_mm512_and_ps(a, b))
    }

    #[inline(always)]
    fn or_bits(self, a: Self::Single, b: Self::Single) -> Self::Single {
        call_intrinsics!(_mm512_or_ps(a, b))
    }

    #[inline(always)]
    fn convert_from_integer(self, a: Self::Single) -> Self::Single {
        call_intrinsics!(_mm512_cvtepi32_ps(cast(a)))
    }

    #[inline(always)]
    fn convert_to_integer(self, a: Self::Single) -> Self::Single {
        cast(call_intrinsics!(_mm512_cvttps_epi32(a)))
    }

    #[inline(always)]
    fn shift_words(self, a: Self::Single, bit_count: u32) -> Self::Single {
        cast(call_intrinsics!(_mm512_sllv_epi64(cast(a), _mm512_set1_epi64(bit_count.into()))))
    }

    #[inline(always)]
    fn has_set_bit(self, a: Self::Single) -> bool {
        call_intrinsics!(_mm512_test_epi32_mask(cast(a), cast(a))) != 0
    }

    #[inline(always)]
    fn set_lanes(self, block: &mut Block, mask: Mask, values: Self::Single) {
        /// Keeps the compiler from merging a blend and a store into a masked store, which stalls
        /// loads.
        #[inline]
        #[target_feature(enable = "avx512f")]
        fn hide_value(mut vector: __m512) -> __m512 {
            // SAFETY: the template has no instructions.
            unsafe {
                std::arch::asm!("/* {0} */", inout(zmm_reg) vector, options(pure, nomem, nostack))
            };
            vector
        }
        *block =
            self.store(call_intrinsics!(hide_value(self.select(mask, values, self.load(block)))));
    }

    #[inline(always)]
    fn splat_double(self, value: f64) -> Self::Double {
        call_intrinsics!(_mm512_set1_pd(value))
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
        call_intrinsics!(_mm512_add_pd(a, b))
    }

    #[inline(always)]
    fn mul_add_double(self, a: Self::Double, b: Self::Double, c: Self::Double) -> Self::Double {
        call_intrinsics!(_mm512_fmadd_pd(a, b, c))
    }

    #[inline(always)]
    fn abs_double(self, a: Self::Double) -> Self::Double {
        call_intrinsics!(_mm512_abs_pd(a))
    }

    #[inline(always)]
    fn select_negative_double(
        self,
        a: Self::Double,
        if_negative: Self::Double,
        otherwise: Self::Double,
    ) -> Self::Double {
        call_intrinsics!({
            let mask = _mm512_cmp_pd_mask::<_CMP_LT_OQ>(a, _mm512_setzero_pd());
            _mm512_mask_blend_pd(mask, otherwise, if_negative)
        })
    }

    #[inline(always)]
    fn sum_double(self, a: Self::Double) -> f64 {
        call_intrinsics!(_mm512_reduce_add_pd(a))
    }
}
