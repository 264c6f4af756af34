//! Kernels that turn comparisons into indices. Compilers do not vectorize these, so each has an
//! AVX-512 form and a scalar form.
#![allow(unsafe_code)]

use crate::work_vector::DROP_TOLERANCE;

/// A vector store of indices may write this many elements past the last one that it keeps.
pub const INDEX_PADDING: usize = 8;

/// Sets the entries of `values` that are noise to 0, lists the others in `indices`, and returns
/// their count. `indices` is at least [`INDEX_PADDING`] longer than `values`.
pub fn list_nonzeros(values: &mut [f64], indices: &mut [u32]) -> usize {
    #[cfg(target_arch = "x86_64")]
    if avx512::is_available() {
        // SAFETY: the CPU has the features that the function is compiled for.
        return unsafe { avx512::list_nonzeros(values, indices) };
    }
    list_nonzeros_from(0, 0, values, indices)
}

#[inline]
fn list_nonzeros_from(
    start: usize,
    mut count: usize,
    values: &mut [f64],
    indices: &mut [u32],
) -> usize {
    for (index, value) in values.iter_mut().enumerate().skip(start) {
        let is_nonzero = value.abs() > DROP_TOLERANCE;
        indices[count] = index as u32;
        count += usize::from(is_nonzero);
        *value = f64::from_bits(value.to_bits() & u64::from(is_nonzero).wrapping_neg());
    }
    count
}

/// The arrays of the dual ratio test, by slot, in chunks of 8.
pub struct RatioScan<'a> {
    pub entries: &'a [[f64; 8]],
    pub directions: &'a [[f64; 8]],
    pub reduced_costs: &'a [[f64; 8]],
    pub sign: f64,
    pub pivot_tolerance: f64,
}

/// A scan returns after each group of this many chunks that has a hit, to pick up a lower limit.
pub const SCAN_GROUP_CHUNK_COUNT: usize = 4;

impl RatioScan<'_> {
    /// Finds the first group from `first_chunk` on in which a step of `step_limit` makes a reduced
    /// cost reach 0. Returns the first chunk of the group and a mask of those slots.
    #[inline]
    pub fn find_breakpoints(&self, first_chunk: usize, step_limit: f64) -> Option<(usize, u32)> {
        #[cfg(target_arch = "x86_64")]
        if avx512::is_available() {
            // SAFETY: the CPU has the features that the function is compiled for.
            return unsafe { avx512::find_breakpoints(self, first_chunk, step_limit) };
        }
        self.find_breakpoints_scalar(first_chunk, step_limit)
    }

    fn find_breakpoints_scalar(&self, first_chunk: usize, step_limit: f64) -> Option<(usize, u32)> {
        self.find_group(first_chunk, |entries, directions, reduced_costs| {
            (0..8).fold(0, |mask, lane| {
                let rate = self.sign * entries[lane] * directions[lane];
                let is_within = reduced_costs[lane] * directions[lane] <= step_limit * rate;
                mask | u8::from((rate > self.pivot_tolerance) & is_within) << lane
            })
        })
    }

    #[inline(always)]
    fn find_group(
        &self,
        first_chunk: usize,
        get_mask: impl Fn(&[f64; 8], &[f64; 8], &[f64; 8]) -> u8,
    ) -> Option<(usize, u32)> {
        let count = self.directions.len();
        let (entries, reduced_costs) = (&self.entries[..count], &self.reduced_costs[..count]);
        let get_chunk_mask =
            |k: usize| u32::from(get_mask(&entries[k], &self.directions[k], &reduced_costs[k]));
        let mut start = first_chunk;
        while start < count {
            let mut mask = 0;
            for offset in 0..SCAN_GROUP_CHUNK_COUNT {
                if start + offset < count {
                    mask |= get_chunk_mask(start + offset) << (8 * offset);
                }
            }
            if mask != 0 {
                return Some((start, mask));
            }
            start += SCAN_GROUP_CHUNK_COUNT;
        }
        None
    }
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::{DROP_TOLERANCE, RatioScan, list_nonzeros_from};

    #[inline]
    pub fn is_available() -> bool {
        is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("popcnt")
    }

    #[target_feature(enable = "avx512f,avx512vl,popcnt")]
    pub fn list_nonzeros(values: &mut [f64], indices: &mut [u32]) -> usize {
        let (mut count, mut positions) = (0, _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
        for chunk in values.as_chunks_mut::<8>().0 {
            let vector: __m512d = cast(*chunk);
            let mask = _mm512_cmp_pd_mask::<_CMP_GT_OQ>(
                _mm512_abs_pd(vector),
                _mm512_set1_pd(DROP_TOLERANCE),
            );
            *chunk = cast(_mm512_maskz_mov_pd(mask, vector));
            let selected: [u32; 8] = cast(_mm256_maskz_compress_epi32(mask, positions));
            indices[count..count + 8].copy_from_slice(&selected);
            count += mask.count_ones() as usize;
            positions = _mm256_add_epi32(positions, _mm256_set1_epi32(8));
        }
        list_nonzeros_from(values.len() / 8 * 8, count, values, indices)
    }

    #[target_feature(enable = "avx512f,avx512vl,popcnt")]
    pub fn find_breakpoints(
        scan: &RatioScan,
        first_chunk: usize,
        step_limit: f64,
    ) -> Option<(usize, u32)> {
        let (sign, step_limit) = (_mm512_set1_pd(scan.sign), _mm512_set1_pd(step_limit));
        let tolerance = _mm512_set1_pd(scan.pivot_tolerance);
        scan.find_group(first_chunk, |&entries, &directions, &reduced_costs| {
            let rates = _mm512_mul_pd(_mm512_mul_pd(sign, cast(entries)), cast(directions));
            let slacks = _mm512_mul_pd(cast(reduced_costs), cast(directions));
            let is_large = _mm512_cmp_pd_mask::<_CMP_GT_OQ>(rates, tolerance);
            _mm512_mask_cmp_pd_mask::<_CMP_LE_OQ>(
                is_large,
                slacks,
                _mm512_mul_pd(step_limit, rates),
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    fn draw_values(random: &mut Xoshiro256PlusPlus, count: usize) -> Vec<f64> {
        let choices = [0.0, 0.0, 1e-15, -1e-15, 1.0, -1.0, 0.3, -7.0];
        (0..count).map(|_| choices[random.random_range(0..choices.len())]).collect()
    }

    #[test]
    fn dispatched_kernels_match_the_scalar_ones() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(0);
        for length in 0..200 {
            let [mut values, directions, reduced_costs] =
                [(); 3].map(|()| draw_values(&mut random, length));
            let scan = RatioScan {
                entries: values.as_chunks().0,
                directions: directions.as_chunks().0,
                reduced_costs: reduced_costs.as_chunks().0,
                sign: -1.0,
                pivot_tolerance: 1e-9,
            };
            for chunk in 0..length / 8 {
                assert_eq!(
                    scan.find_breakpoints(chunk, 0.5),
                    scan.find_breakpoints_scalar(chunk, 0.5)
                );
            }
            let (mut expected_values, mut indices) =
                (values.clone(), vec![0; length + INDEX_PADDING]);
            let mut expected_indices = indices.clone();
            let count = list_nonzeros(&mut values, &mut indices);
            let expected_count =
                list_nonzeros_from(0, 0, &mut expected_values, &mut expected_indices);
            assert_eq!(
                (values, &indices[..count]),
                (expected_values, &expected_indices[..expected_count])
            );
        }
    }
}
