//! Compressed sparse matrices.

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
        let mut cursors = starts.clone();
        let mut indices = vec![0; self.indices.len()];
        let mut values = vec![0.0; self.indices.len()];
        for vector in 0..self.vector_count() {
            for (index, value) in self.get_vector(vector).iter() {
                let position = cursors[index] as usize;
                indices[position] = vector as u32;
                values[position] = value;
                cursors[index] += 1;
            }
        }
        Self { starts: starts.into(), indices: indices.into(), values: values.into() }
    }
}
