//! The sparse matrix-vector product.
#![allow(unsafe_code)]

use crate::sliced_matrix::{LANE_COUNT, Lanes, SlicedMatrix};

const GATHER_NANOSECONDS: usize = 7;

/// Writes the products of `source` with the blocks of `matrix`.
pub fn multiply(matrix: &SlicedMatrix, source: &[f32], products: &mut [Lanes]) {
    multiply_entries::<false>(matrix, source, products);
}

/// Like [`multiply`], with the absolute values of the entries.
pub fn multiply_absolute(matrix: &SlicedMatrix, source: &[f32], products: &mut [Lanes]) {
    multiply_entries::<true>(matrix, source, products);
}

fn multiply_entries<const IS_ABSOLUTE: bool>(
    matrix: &SlicedMatrix,
    source: &[f32],
    products: &mut [Lanes],
) {
    shunter_clock::count_work(GATHER_NANOSECONDS * matrix.estimate_work());
    if matrix.get_source_length() == 0 {
        return products.fill([0.0; LANE_COUNT]);
    }
    #[cfg(target_arch = "x86_64")]
    for &block in matrix.get_source_blocks() {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        // Other cores have just written these lines, and the misses of gathers overlap far less.
        let address = source.as_ptr().wrapping_add(block as usize * LANE_COUNT);
        // SAFETY: x86-64 has SSE, and a prefetch accesses no memory.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) };
    }
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the CPU has the feature that the function is compiled for.
        return unsafe { multiply_avx512::<IS_ABSOLUTE>(matrix, source, products) };
    }
    multiply_scalar::<IS_ABSOLUTE>(matrix, source, products);
}

fn multiply_scalar<const IS_ABSOLUTE: bool>(
    matrix: &SlicedMatrix,
    source: &[f32],
    products: &mut [Lanes],
) {
    let convert = |value: f32| if IS_ABSOLUTE { value.abs() } else { value };
    let shift = matrix.get_packing().index_bit_count;
    let index_mask = (1u32 << shift) - 1;
    matrix.multiply_with(products, |packed, general| {
        let mut sums = [0.0; LANE_COUNT];
        for entries in packed {
            for (sum, &entry) in sums.iter_mut().zip(entries) {
                *sum +=
                    convert((entry >> shift) as f32) * source[(entry as u32 & index_mask) as usize];
            }
        }
        for (indices, values) in general {
            for lane in 0..LANE_COUNT {
                sums[lane] += convert(values[lane]) * source[indices[lane] as usize];
            }
        }
        sums
    });
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f")]
fn multiply_avx512<const IS_ABSOLUTE: bool>(
    matrix: &SlicedMatrix,
    source: &[f32],
    products: &mut [Lanes],
) {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    assert!(source.len() >= matrix.get_source_length(), "source has only {} values", source.len());
    let bit_count = matrix.get_packing().index_bit_count;
    let (shift, index_mask) =
        (_mm512_set1_epi32(bit_count as i32), _mm512_set1_epi32(((1u32 << bit_count) - 1) as i32));
    let convert = |values| if IS_ABSOLUTE { _mm512_abs_ps(values) } else { values };
    // SAFETY: a `SlicedMatrix` stores only indices below its source length, which `source` has.
    let gather = |indices| unsafe { _mm512_i32gather_ps::<4>(indices, source.as_ptr()) };
    matrix.multiply_with(products, |packed, general| {
        let mut sums = _mm512_setzero_ps();
        for entries in packed {
            // Gathers fill the reorder buffer, so the core does not run far enough ahead by itself.
            _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(entries).wrapping_add(24).cast());
            let entries = *entries;
            let values = _mm512_cvtepi32_ps(_mm512_srav_epi32(cast(entries), shift));
            let sources = gather(_mm512_and_si512(cast(entries), index_mask));
            sums = _mm512_add_ps(sums, _mm512_mul_ps(convert(values), sources));
        }
        for &(indices, values) in general {
            sums = _mm512_add_ps(sums, _mm512_mul_ps(convert(cast(values)), gather(cast(indices))));
        }
        cast(sums)
    });
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use shunter_model::ProblemBuilder;

    use super::*;
    use crate::executor::Executor;
    use crate::sliced_matrix::{Ordering, Packing};

    #[test]
    fn both_kernels_match_the_compressed_matrix() {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(0);
        let mut builder = ProblemBuilder::default();
        let values: Vec<f32> = (0..500).map(|_| random.random_range(-1.0..1.0)).collect();
        values.iter().for_each(|_| _ = builder.add_column(0.0, 0.0, 1.0, false));
        for row in 0..200 {
            let length = random.random_range(0..if row % 5 == 0 { 400 } else { 12 });
            let columns = rand::seq::index::sample(&mut random, values.len(), length);
            let entries = columns
                .into_iter()
                .map(|column| (column, [1.0, -2.0, 0.3, 1e9, -77.0][column % 5]));
            builder.add_row(0.0, 0.0, entries);
        }
        let problem = builder.build();
        let executor = Executor::default();
        let is_used: Vec<bool> = (0..values.len()).map(|column| column % 7 != 0).collect();
        let column_order: Vec<u32> =
            (0..500).rev().filter(|&column| is_used[column as usize]).collect();
        let packing = Packing::new(column_order.len());
        let rows = Ordering::new(
            &executor,
            &problem.rows,
            packing,
            &Vec::from_iter(0..200),
            (&[true; 200], &is_used),
        );
        let columns = Ordering::new(
            &executor,
            &problem.columns,
            Packing::new(200),
            &column_order,
            (&is_used, &[true; 200]),
        );
        let matrix =
            &SlicedMatrix::build_parts(&executor, &problem.rows, packing, &rows, &columns)[0];
        let get_value = |&column: &u32| values.get(column as usize).copied().unwrap_or(0.0);
        let source: Vec<f32> = columns.blocks.as_flattened().iter().map(get_value).collect();

        let [mut products, mut scalar_products] =
            [(); 2].map(|()| vec![[0.0; LANE_COUNT]; rows.blocks.len()]);
        multiply_absolute(matrix, &source, &mut products);
        multiply_scalar::<true>(matrix, &source, &mut scalar_products);
        assert_eq!(products, scalar_products);
        multiply(matrix, &source, &mut products);
        multiply_scalar::<false>(matrix, &source, &mut scalar_products);
        assert_eq!(products, scalar_products);
        for (row, &position) in rows.positions.iter().enumerate() {
            let terms = problem
                .get_row(row)
                .iter()
                .filter(|entry| is_used[entry.0])
                .map(|(column, value)| value * f64::from(values[column]));
            let error =
                f64::from(products.as_flattened()[position as usize]) - terms.clone().sum::<f64>();
            assert!(error.abs() <= 1e-5 * terms.map(f64::abs).sum::<f64>(), "row {row}");
        }
    }
}
