//! Compressed sparse matrices.

use std::ops::Range;

use shunter_parallel::{get_thread_count, map_items, split_by_nonzeros};

use crate::Array;

/// A matrix stored as a sequence of sparse vectors: its rows or its columns.
#[derive(Clone, Debug, PartialEq)]
pub struct SparseMatrix {
    /// Vector `i` occupies `starts[i]..starts[i + 1]` of `indices` and `values`.
    pub starts: Array<u32>,
    pub indices: Array<u32>,
    pub values: Array<f64>,
}

/// One row or column of a [`SparseMatrix`].
#[derive(Clone, Copy, Debug)]
pub struct SparseVector<'a> {
    pub indices: &'a [u32],
    pub values: &'a [f64],
}

impl<'a> SparseVector<'a> {
    /// Iterates over `(index, value)`.
    #[inline]
    pub fn iter(self) -> impl ExactSizeIterator<Item = (usize, f64)> + Clone + 'a {
        self.indices.iter().zip(self.values).map(|(&index, &value)| (index as usize, value))
    }

    #[inline]
    pub fn len(self) -> usize {
        self.indices.len()
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.indices.is_empty()
    }
}

impl SparseMatrix {
    #[inline]
    pub fn get_vector(&self, index: usize) -> SparseVector<'_> {
        let range = self.starts[index] as usize..self.starts[index + 1] as usize;
        SparseVector { indices: &self.indices[range.clone()], values: &self.values[range] }
    }

    pub fn vector_count(&self) -> usize {
        self.starts.len() - 1
    }

    /// Returns the transpose, with ascending indices. `dimension` is the length of each vector.
    pub fn transpose(&self, dimension: usize) -> Self {
        let mut starts = vec![0u32; dimension + 1];
        for &index in self.indices.iter() {
            starts[index as usize + 1] += 1;
        }
        for index in 0..dimension {
            starts[index + 1] += starts[index];
        }
        let mut indices = vec![0; self.indices.len()];
        let mut values = vec![0.0; self.indices.len()];
        // Each thread reads all indices, and writes only its own vectors.
        map_items(
            split_entries(&starts, &mut indices, &mut values),
            |(vectors, indices, values)| {
                let first_position = starts[vectors.start];
                let mut cursors =
                    Vec::from_iter(vectors.clone().map(|i| starts[i] - first_position));
                for vector in 0..self.vector_count() {
                    for (index, value) in self.get_vector(vector).iter() {
                        if let Some(cursor) = cursors.get_mut(index.wrapping_sub(vectors.start)) {
                            indices[*cursor as usize] = vector as u32;
                            values[*cursor as usize] = value;
                            *cursor += 1;
                        }
                    }
                }
            },
        );
        Self { starts: starts.into(), indices: indices.into(), values: values.into() }
    }

    /// Creates a matrix from vectors whose distinct indices may be in any order.
    pub(crate) fn from_unsorted(
        starts: Vec<u32>,
        mut indices: Vec<u32>,
        mut values: Vec<f64>,
    ) -> Self {
        indices.shrink_to_fit();
        values.shrink_to_fit();
        map_items(
            split_entries(&starts, &mut indices, &mut values),
            |(vectors, indices, values)| {
                let get_position =
                    |vector: usize| (starts[vector] - starts[vectors.start]) as usize;
                let mut entries = Vec::new();
                for range in
                    vectors.clone().map(|vector| get_position(vector)..get_position(vector + 1))
                {
                    if !indices[range.clone()].is_sorted() {
                        entries.extend(
                            range.clone().map(|position| (indices[position], values[position])),
                        );
                        entries.sort_unstable_by_key(|entry| entry.0);
                        for (position, entry) in range.zip(entries.drain(..)) {
                            (indices[position], values[position]) = entry;
                        }
                    }
                }
            },
        );
        Self { starts: starts.into(), indices: indices.into(), values: values.into() }
    }

    /// Creates a matrix whose vector `i` has the `lengths[i]` entries of `iterate_vector(i)`.
    pub fn from_vectors<I: Iterator<Item = (usize, f64)>>(
        lengths: impl Iterator<Item = u32>,
        iterate_vector: impl Fn(usize) -> I + Sync,
    ) -> Self {
        let mut starts = vec![0u32];
        for (vector, length) in lengths.enumerate() {
            starts.push(starts[vector].checked_add(length).expect("nonzero count exceeds u32"));
        }
        let nonzero_count = starts[starts.len() - 1] as usize;
        let (mut indices, mut values) = (vec![0; nonzero_count], vec![0.0; nonzero_count]);
        map_items(
            split_entries(&starts, &mut indices, &mut values),
            |(vectors, indices, values)| {
                let mut position = 0;
                for vector in vectors.clone() {
                    iterate_vector(vector).for_each(|(index, value)| {
                        (indices[position], values[position]) = (index as u32, value);
                        position += 1;
                    });
                    let end = starts[vectors.start] + position as u32;
                    assert_eq!(end, starts[vector + 1], "vector={vector} differs from its length");
                }
            },
        );
        Self { starts: starts.into(), indices: indices.into(), values: values.into() }
    }
}

/// Returns a range of vectors for each thread, with its parts of `indices` and `values`.
fn split_entries<'a>(
    starts: &[u32],
    mut indices: &'a mut [u32],
    mut values: &'a mut [f64],
) -> impl Iterator<Item = (Range<usize>, &'a mut [u32], &'a mut [f64])> {
    split_by_nonzeros(starts, get_thread_count()).into_iter().map(move |vectors| {
        let length = (starts[vectors.end] - starts[vectors.start]) as usize;
        let parts = indices.split_off_mut(..length).zip(values.split_off_mut(..length));
        let (indices, values) = parts.expect("starts partitions the entries");
        (vectors, indices, values)
    })
}
