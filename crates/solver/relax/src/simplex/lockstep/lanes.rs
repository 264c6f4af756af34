//! One single-precision value for each of the LPs that advance in lockstep.
//!
//! The arithmetic needs AVX-512: compilers vectorize the portable form across rows instead of lanes,
//! which makes it 3 times slower. Invariant: it runs only inside a `LockstepProber`, which exists
//! only if [`is_supported`].
#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::*;
use std::ops::{Add, Index, IndexMut, Mul, Sub};

/// The number of LPs in one batch.
pub const LANE_COUNT: usize = 16;

pub fn is_supported() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512dq");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// Calls `function`, which should be inlined, with the instructions of [`Lanes`] enabled.
pub fn run_vectorized(function: impl FnOnce()) {
    #[cfg_attr(target_arch = "x86_64", target_feature(enable = "avx512f,avx512dq"))]
    unsafe fn call(function: impl FnOnce()) {
        function();
    }
    assert!(is_supported(), "lockstep probing needs AVX-512");
    // SAFETY: the assertion checked the features that `call` is compiled for.
    unsafe { call(function) }
}

#[derive(Clone, Copy, Debug, Default, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(64))]
pub struct Lanes([f32; LANE_COUNT]);

/// Evaluates an expression of intrinsics, with each named `Lanes` rebound to a register.
macro_rules! compute {
    ($($name:ident = $value:expr),+ => $expression:expr) => {{
        #[cfg(target_arch = "x86_64")]
        {
            $(let $name: __m512 = bytemuck::cast($value);)+
            // SAFETY: by the module's invariant the CPU has AVX-512. No intrinsic accesses memory.
            bytemuck::cast::<__m512, Lanes>(unsafe { $expression })
        }
        #[cfg(not(target_arch = "x86_64"))]
        unreachable!("no prober exists on this architecture: {:?}", ($($value),+))
    }};
}

impl Lanes {
    pub const ZERO: Self = Self([0.0; LANE_COUNT]);

    #[inline(always)]
    pub fn splat(value: f32) -> Self {
        compute!(_zero = Self::ZERO => _mm512_set1_ps(value))
    }

    #[inline(always)]
    pub fn abs(self) -> Self {
        compute!(a = self => _mm512_abs_ps(a))
    }

    /// Has a relative error below 2^-14.
    #[inline(always)]
    pub fn estimate_reciprocal(self) -> Self {
        compute!(a = self => _mm512_rcp14_ps(a))
    }

    /// A NaN in `self` gives `other`.
    #[inline(always)]
    pub fn max(self, other: Self) -> Self {
        compute!(a = self, b = other => _mm512_max_ps(a, b))
    }

    /// Returns `self + left * right`.
    #[inline(always)]
    pub fn add_product(self, left: Self, right: Self) -> Self {
        compute!(a = self, b = left, c = right => _mm512_fmadd_ps(b, c, a))
    }

    /// Returns `self - left * right`.
    #[inline(always)]
    pub fn subtract_product(self, left: Self, right: Self) -> Self {
        compute!(a = self, b = left, c = right => _mm512_fnmadd_ps(b, c, a))
    }

    /// Negates the lanes in which `signs` has its sign bit set.
    #[inline(always)]
    pub fn apply_sign(self, signs: Self) -> Self {
        compute!(a = self, b = signs => _mm512_xor_ps(a, _mm512_and_ps(b, _mm512_set1_ps(-0.0))))
    }

    /// Returns whether any lane has a magnitude above `limit`.
    #[inline(always)]
    pub fn has_magnitude_above(self, limit: f32) -> bool {
        #[cfg(target_arch = "x86_64")]
        {
            let [magnitudes, limits]: [__m512; 2] =
                bytemuck::cast([self.abs(), Self::splat(limit)]);
            // SAFETY: by the module's invariant the CPU has AVX-512. The intrinsic accesses no memory.
            unsafe { _mm512_cmp_ps_mask::<_CMP_GT_OQ>(magnitudes, limits) != 0 }
        }
        #[cfg(not(target_arch = "x86_64"))]
        self.0.iter().any(|value| value.abs() > limit)
    }

    /// Returns `chosen` in the lanes where `self > other`, and `alternative` elsewhere.
    #[inline(always)]
    pub fn select_greater(self, other: Self, chosen: Self, alternative: Self) -> Self {
        compute!(a = self, b = other, c = chosen, d = alternative => {
            _mm512_mask_blend_ps(_mm512_cmp_ps_mask::<_CMP_GT_OQ>(a, b), d, c)
        })
    }
}

macro_rules! implement_operator {
    ($name:ident, $method:ident, $expression:expr) => {
        impl $name for Lanes {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                compute!(a = self, b = other => $expression(a, b))
            }
        }
    };
}
implement_operator!(Add, add, _mm512_add_ps);
implement_operator!(Sub, sub, _mm512_sub_ps);
implement_operator!(Mul, mul, _mm512_mul_ps);

impl Index<usize> for Lanes {
    type Output = f32;

    #[inline(always)]
    fn index(&self, lane: usize) -> &f32 {
        &self.0[lane]
    }
}

impl IndexMut<usize> for Lanes {
    #[inline(always)]
    fn index_mut(&mut self, lane: usize) -> &mut f32 {
        &mut self.0[lane]
    }
}

/// The largest merit in each lane so far, and its index. Indices are exact in `f32` below 2^24.
#[derive(Clone, Copy, Debug, Default)]
pub struct Selection {
    merits: Lanes,
    indices: Lanes,
}

impl Selection {
    #[inline(always)]
    pub fn consider(&mut self, index: usize, merits: Lanes) {
        self.indices =
            merits.select_greater(self.merits, Lanes::splat(index as i32 as f32), self.indices);
        self.merits = merits.max(self.merits);
    }

    /// Returns `None` if no merit in `lane` was positive.
    pub fn get_index(&self, lane: usize) -> Option<usize> {
        (self.merits[lane] > 0.0).then_some(self.indices[lane] as usize)
    }
}
