//! The two kernels on bit matrices, for AVX-512, for AVX2 and for any processor.
#![allow(unsafe_code)]

use crate::bits::{BitMatrix, WORD_BITS, count_bits, visit_bits};

/// The best instruction set that this processor has. Only [`Kernels::list_supported`] creates one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Kernels(InstructionSet);

#[derive(Clone, Copy, Debug, PartialEq)]
enum InstructionSet {
    Scalar,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

/// The nonzero weights of a product, and the indices of their vectors.
#[derive(Default)]
pub struct Terms {
    indices: Vec<u32>,
    weights: Vec<f32>,
}

impl Kernels {
    pub fn detect_best() -> Self {
        *Self::list_supported().last().expect("the scalar kernels are always supported")
    }

    fn list_supported() -> Vec<Self> {
        let mut supported = vec![Self(InstructionSet::Scalar)];
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt")
        {
            supported.push(Self(InstructionSet::Avx2));
            if is_x86_feature_detected!("avx512f") {
                supported.push(Self(InstructionSet::Avx512));
            }
        }
        supported
    }

    /// Sets `sums[k]` to the sum of `weights[i]` over the vectors `i` of `matrix` that have bit `k`,
    /// added in order of `i`. `weights` is padded with zeros to a multiple of 64. Returns the number
    /// of nonzero weights.
    #[inline]
    pub fn multiply_weights(
        self,
        matrix: &BitMatrix,
        weights: &[f32],
        terms: &mut Terms,
        sums: &mut [f32],
    ) -> usize {
        assert_eq!(sums.len(), matrix.stride * WORD_BITS);
        if terms.indices.len() < weights.len() + 16 {
            terms.indices.resize(weights.len() + 16, 0);
            terms.weights.resize(weights.len() + 16, 0.0);
        }
        match self.0 {
            InstructionSet::Scalar => {
                let term_count = collect_terms(weights, terms);
                sums.fill(0.0);
                for (&index, &weight) in terms.indices[..term_count].iter().zip(&terms.weights) {
                    visit_bits(matrix.get_vector(index as usize), |bit| sums[bit] += weight);
                }
                term_count
            }
            // SAFETY: `list_supported` detected the instruction set.
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx2 => unsafe { x86::multiply_avx2(matrix, weights, terms, sums) },
            // SAFETY: `list_supported` detected the instruction set.
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx512 => unsafe { x86::multiply_avx512(matrix, weights, terms, sums) },
        }
    }

    /// Makes `target` the submatrix of the vectors in `vector_mask` and the bits in `bit_mask`, and
    /// `bit_counts` the number of bits in each of its vectors.
    pub fn extract_submatrix(
        self,
        source: &BitMatrix,
        (vector_mask, bit_mask): (&[u64], &[u64]),
        target: &mut BitMatrix,
        bit_counts: &mut Vec<f32>,
    ) {
        let masks = (vector_mask, bit_mask);
        match self.0 {
            InstructionSet::Scalar => {
                extract_with(source, masks, target, bit_counts, |word, mask| {
                    let (mut result, mut position) = (0, 0);
                    visit_bits(&[mask], |bit| {
                        result |= (word >> bit & 1) << position;
                        position += 1;
                    });
                    result
                });
            }
            // SAFETY: `list_supported` detected BMI2 and POPCNT.
            #[cfg(target_arch = "x86_64")]
            _ => unsafe { x86::extract_bmi2(source, masks, target, bit_counts) },
        }
    }
}

#[inline(always)]
fn collect_terms(weights: &[f32], terms: &mut Terms) -> usize {
    let mut term_count = 0;
    for (index, &weight) in weights.iter().enumerate() {
        (terms.indices[term_count], terms.weights[term_count]) = (index as u32, weight);
        term_count += usize::from(weight != 0.0);
    }
    term_count
}

#[inline(always)]
fn extract_with(
    source: &BitMatrix,
    (vector_mask, bit_mask): (&[u64], &[u64]),
    target: &mut BitMatrix,
    bit_counts: &mut Vec<f32>,
    extract_bits: impl Fn(u64, u64) -> u64,
) {
    target.stride = count_bits(bit_mask).div_ceil(WORD_BITS);
    // The spare word takes the carry of the last vector.
    target.words.resize(count_bits(vector_mask) * target.stride + 1, 0);
    bit_counts.clear();
    visit_bits(
        vector_mask,
        #[inline(always)]
        |index| {
            let mut position = bit_counts.len() * target.stride;
            let (mut pending, mut pending_count, mut bit_count) = (0u64, 0, 0);
            for (&word, &mask) in source.get_vector(index).iter().zip(bit_mask) {
                let bits = extract_bits(word, mask);
                bit_count += bits.count_ones();
                pending |= bits << pending_count;
                let total_count = pending_count + mask.count_ones();
                if total_count >= 64 {
                    target.words[position] = pending;
                    position += 1;
                    pending = bits >> 1 >> (63 - pending_count);
                }
                pending_count = total_count % 64;
            }
            target.words[position] = pending;
            bit_counts.push(bit_count as f32);
        },
    );
    target.words.pop();
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::{BitMatrix, Terms, WORD_BITS, collect_terms, extract_with};

    #[target_feature(enable = "bmi2,popcnt")]
    pub fn extract_bmi2(
        source: &BitMatrix,
        masks: (&[u64], &[u64]),
        target: &mut BitMatrix,
        bit_counts: &mut Vec<f32>,
    ) {
        extract_with(source, masks, target, bit_counts, |word, mask| _pext_u64(word, mask));
    }

    #[target_feature(enable = "avx2")]
    pub fn multiply_avx2(
        matrix: &BitMatrix,
        weights: &[f32],
        terms: &mut Terms,
        sums: &mut [f32],
    ) -> usize {
        let term_count = collect_terms(weights, terms);
        let selectors = _mm256_setr_epi32(1, 2, 4, 8, 16, 32, 64, 128);
        for (word_index, sums) in sums.chunks_exact_mut(WORD_BITS).enumerate() {
            let mut totals = [_mm256_setzero_ps(); 8];
            for (&index, &weight) in terms.indices[..term_count].iter().zip(&terms.weights) {
                let word = matrix.words[index as usize * matrix.stride + word_index];
                for (total, byte) in totals.iter_mut().zip(word.to_le_bytes()) {
                    let bits = _mm256_and_si256(_mm256_set1_epi8(byte as i8), selectors);
                    let mask = _mm256_castsi256_ps(_mm256_cmpeq_epi32(bits, selectors));
                    *total = _mm256_add_ps(*total, _mm256_and_ps(mask, _mm256_set1_ps(weight)));
                }
            }
            // SAFETY: the chunk has 64 elements, which is the size of `totals`.
            unsafe { sums.as_mut_ptr().cast::<[__m256; 8]>().write_unaligned(totals) };
        }
        term_count
    }

    #[target_feature(enable = "avx512f,popcnt")]
    pub fn multiply_avx512(
        matrix: &BitMatrix,
        weights: &[f32],
        terms: &mut Terms,
        sums: &mut [f32],
    ) -> usize {
        let mut term_count = 0;
        let mut indices = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
        for chunk in weights.chunks_exact(16) {
            // SAFETY: the chunk has 16 elements, and `terms` has room for 16 past `weights.len()`.
            unsafe {
                let values = _mm512_loadu_ps(chunk.as_ptr());
                let mask = _mm512_cmpneq_ps_mask(values, _mm512_setzero_ps());
                let weight_target = terms.weights.as_mut_ptr().add(term_count);
                _mm512_storeu_ps(weight_target, _mm512_maskz_compress_ps(mask, values));
                let index_target = terms.indices.as_mut_ptr().add(term_count).cast();
                _mm512_storeu_si512(index_target, _mm512_maskz_compress_epi32(mask, indices));
                term_count += mask.count_ones() as usize;
            }
            indices = _mm512_add_epi32(indices, _mm512_set1_epi32(16));
        }
        let (indices, weights) = (&terms.indices[..term_count], &terms.weights[..term_count]);
        let vector_count = indices.last().map_or(0, |&index| index as usize + 1);
        assert!(vector_count * matrix.stride <= matrix.words.len());
        for (block, sums) in sums.chunks_mut(4 * WORD_BITS).enumerate() {
            let add_block = match sums.len() / WORD_BITS {
                1 => add_block_avx512::<4>,
                2 => add_block_avx512::<8>,
                3 => add_block_avx512::<12>,
                _ => add_block_avx512::<16>,
            };
            // SAFETY: the indices ascend and the last one is checked. `sums` has 64 elements for
            // each word of a vector, so the block lies inside the vector.
            unsafe { add_block(matrix, 4 * block, indices, weights, sums) };
        }
        term_count
    }

    /// Sums `16 * REGISTER_COUNT` bits from word `first_word` on, which all have to exist.
    #[target_feature(enable = "avx512f")]
    unsafe fn add_block_avx512<const REGISTER_COUNT: usize>(
        matrix: &BitMatrix,
        first_word: usize,
        indices: &[u32],
        weights: &[f32],
        sums: &mut [f32],
    ) {
        let mut totals = [_mm512_setzero_ps(); REGISTER_COUNT];
        for (&index, &weight) in indices.iter().zip(weights) {
            let weight = _mm512_set1_ps(weight);
            let words = matrix.words.as_ptr().wrapping_add(index as usize * matrix.stride);
            for (register, total) in totals.iter_mut().enumerate() {
                // SAFETY: the caller guarantees that the words exist.
                let mask = unsafe { words.add(first_word).cast::<u16>().add(register).read() };
                *total = _mm512_mask_add_ps(*total, mask, *total, weight);
            }
        }
        // SAFETY: the caller guarantees that `sums` has the size of `totals`.
        unsafe { sums.as_mut_ptr().cast::<[__m512; REGISTER_COUNT]>().write_unaligned(totals) };
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    #[test]
    fn each_instruction_set_matches_the_definition() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        for (vector_count, bit_count) in [(1, 1), (70, 64), (130, 129), (20, 448), (65, 330)] {
            let mut draw_subset = |size: usize, probability: f64| -> Vec<u32> {
                (0..size as u32).filter(|_| random.random_bool(probability)).collect()
            };
            let vectors: Vec<_> = (0..vector_count).map(|_| draw_subset(bit_count, 0.3)).collect();
            let (kept_vectors, kept_bits) =
                (draw_subset(vector_count, 0.7), draw_subset(bit_count, 0.8));
            let build_matrix = |vectors: &[Vec<u32>], bit_count| {
                BitMatrix::from_vectors(vectors.iter().map(Vec::as_slice), bit_count)
            };
            let matrix = build_matrix(&vectors, bit_count);

            let mut weights = vec![0.0; vector_count.next_multiple_of(WORD_BITS)];
            let mut expected_sums = vec![0.0; matrix.stride * WORD_BITS];
            let mut expected_vectors = Vec::new();
            for &index in &kept_vectors {
                let (vector, weight) = (&vectors[index as usize], 0.1 + index as f32);
                weights[index as usize] = weight;
                vector.iter().for_each(|&bit| expected_sums[bit as usize] += weight);
                let positions = vector.iter().filter_map(|bit| kept_bits.binary_search(bit).ok());
                expected_vectors.push(positions.map(|position| position as u32).collect());
            }
            let vector_mask = build_matrix(&[kept_vectors], vector_count).words;
            let bit_mask = build_matrix(std::slice::from_ref(&kept_bits), bit_count).words;
            for kernels in Kernels::list_supported() {
                let mut sums = vec![1.0; expected_sums.len()];
                kernels.multiply_weights(&matrix, &weights, &mut Terms::default(), &mut sums);
                assert_eq!(sums, expected_sums, "{kernels:?}");
                let (mut target, mut counts) = (matrix.clone(), Vec::new());
                kernels.extract_submatrix(
                    &matrix,
                    (&vector_mask, &bit_mask),
                    &mut target,
                    &mut counts,
                );
                assert_eq!(target, build_matrix(&expected_vectors, kept_bits.len()), "{kernels:?}");
                let lengths = expected_vectors.iter().map(|vector| vector.len() as f32);
                assert_eq!(counts, lengths.collect::<Vec<_>>());
            }
        }
    }
}
