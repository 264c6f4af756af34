//! The relaxation as a problem: the model with cuts as further rows.

use std::{borrow::Borrow, ops::Range};

use shunter_cuts::Cut;
use shunter_first_order::Executor;
use shunter_model::{Problem, SparseMatrix, SparseVector};

const REMOVED_ROW: u32 = u32::MAX;

/// Returns `model` with `cuts` as further rows.
pub fn append_cuts(model: &Problem, cuts: &[impl Borrow<Cut> + Sync]) -> Problem {
    if cuts.is_empty() {
        return model.clone();
    }
    update_rows(&Executor::default(), model, &Vec::from_iter(0..model.row_count()), cuts)
}

/// Returns the problem with the ascending `kept_rows` of `old`, followed by `cuts`. The kept entries are copied
/// in their order, so only the new ones are transposed. Each cut is multiplied by [`Cut::get_integer_scale`],
/// because the engine packs small integers.
pub fn update_rows(
    executor: &Executor,
    old: &Problem,
    kept_rows: &[usize],
    cuts: &[impl Borrow<Cut> + Sync],
) -> Problem {
    let first_cut_row = kept_rows.len();
    let measure_cut = |index: usize| {
        let cut: &Cut = cuts[index].borrow();
        (cut.indices.len(), cut.get_integer_scale(), cut.upper)
    };
    let measures = map_indices(executor, cuts.len(), measure_cut);
    let lengths = kept_rows.iter().map(|&row| old.get_row(row).len());
    let lengths = lengths.chain(measures.iter().map(|measure| measure.0));
    let rows = build_matrix(executor, lengths, |part| {
        for row in part.vectors.clone() {
            match row.checked_sub(first_cut_row) {
                Some(index) => {
                    part.copy_vector(row, cuts[index].borrow().get_vector(), measures[index].1)
                }
                None => part.copy_vector(row, old.get_row(kept_rows[row]), 1.0),
            }
        }
    });
    let mut new_rows = vec![REMOVED_ROW; old.row_count()];
    (0..).zip(kept_rows).for_each(|(new_row, &row)| new_rows[row] = new_row);
    let mut lengths = map_indices(executor, old.column_count(), |column| {
        let old_rows = old.get_column(column).indices.iter();
        old_rows.filter(|&&row| new_rows[row as usize] != REMOVED_ROW).count()
    });
    let cut_columns = &rows.indices[rows.starts[first_cut_row] as usize..];
    cut_columns.iter().for_each(|&column| lengths[column as usize] += 1);
    // Each thread reads all new cuts, and writes only its own columns.
    let columns = build_matrix(executor, lengths.into_iter(), |part| {
        for column in part.vectors.clone() {
            for (row, value) in old.get_column(column).iter() {
                if new_rows[row] != REMOVED_ROW {
                    part.push_entry(column, new_rows[row] as usize, value);
                }
            }
        }
        for row in first_cut_row..rows.vector_count() {
            let entries = rows.get_vector(row);
            let count_below =
                |end| entries.indices.iter().filter(|&&column| column < end as u32).count();
            for entry in count_below(part.vectors.start)..count_below(part.vectors.end) {
                part.push_entry(entries.indices[entry] as usize, row, entries.values[entry]);
            }
        }
    });
    let [lower, upper] =
        [&old.row_lower, &old.row_upper].map(|sides| kept_rows.iter().map(|&row| sides[row]));
    Problem {
        row_lower: lower.chain(cuts.iter().map(|_| f64::NEG_INFINITY)).collect(),
        row_upper: upper.chain(measures.iter().map(|(_, scale, upper)| scale * upper)).collect(),
        columns,
        rows,
        ..old.clone()
    }
}

/// Returns `get_value` of each index below `count`.
pub fn map_indices<Value: Send>(
    executor: &Executor,
    count: usize,
    get_value: impl Fn(usize) -> Value + Sync,
) -> Vec<Value> {
    let parts = executor
        .map(divide_indices(executor, count), |range| Vec::from_iter(range.map(&get_value)));
    let mut values = Vec::with_capacity(count);
    parts.into_iter().for_each(|mut part| values.append(&mut part));
    values
}

/// Returns one range of `0..count` for each thread.
fn divide_indices(executor: &Executor, count: usize) -> impl Iterator<Item = Range<usize>> {
    let size = count.div_ceil(executor.get_thread_count()).max(1);
    (0..count).step_by(size).map(move |start| start..count.min(start + size))
}

/// The entries of some consecutive vectors of a matrix under construction.
struct MatrixPart<'a> {
    vectors: Range<usize>,
    /// By vector of this part: the position of its next entry.
    cursors: Vec<u32>,
    indices: &'a mut [u32],
    values: &'a mut [f64],
}

impl MatrixPart<'_> {
    fn copy_vector(&mut self, vector: usize, entries: SparseVector, scale: f64) {
        let start = self.cursors[vector - self.vectors.start] as usize;
        self.indices[start..][..entries.len()].copy_from_slice(entries.indices);
        for (target, value) in self.values[start..].iter_mut().zip(entries.values) {
            *target = scale * value;
        }
    }

    fn push_entry(&mut self, vector: usize, index: usize, value: f64) {
        let cursor = &mut self.cursors[vector - self.vectors.start];
        (self.indices[*cursor as usize], self.values[*cursor as usize]) = (index as u32, value);
        *cursor += 1;
    }
}

fn build_matrix(
    executor: &Executor,
    lengths: impl Iterator<Item = usize>,
    fill_part: impl Fn(&mut MatrixPart) + Send + Sync,
) -> SparseMatrix {
    let starts = Vec::from_iter(std::iter::once(0).chain(lengths).scan(0, |end, length| {
        *end += length as u32;
        Some(*end)
    }));
    let nonzero_count = starts[starts.len() - 1] as usize;
    let (mut indices, mut values) = (vec![0; nonzero_count], vec![0.0; nonzero_count]);
    let (mut free_indices, mut free_values) = (&mut indices[..], &mut values[..]);
    let parts = divide_indices(executor, starts.len() - 1).filter_map(|vectors| {
        let (first, end) = (starts[vectors.start], starts[vectors.end]);
        Some(MatrixPart {
            cursors: starts[vectors.clone()].iter().map(|start| start - first).collect(),
            vectors,
            indices: free_indices.split_off_mut(..(end - first) as usize)?,
            values: free_values.split_off_mut(..(end - first) as usize)?,
        })
    });
    executor.map(parts, |mut part| fill_part(&mut part));
    SparseMatrix { starts: starts.into(), indices: indices.into(), values: values.into() }
}

#[cfg(test)]
mod tests {
    use shunter_cuts::CutKind;
    use shunter_model::ProblemBuilder;

    use super::*;

    #[test]
    fn problem_equals_that_of_the_builder_on_any_thread_count() {
        let cuts = Vec::from_iter((0..9).map(|index| Cut {
            indices: vec![index % 3, 3 + index % 4],
            values: vec![1.0, f64::from(1 + index) / 2.0],
            upper: index.into(),
            kind: CutKind::Gomory,
        }));
        let [model, expected] = [&[], &cuts[..]].map(|cuts| {
            let mut builder = ProblemBuilder::default();
            (0..8).for_each(|_| _ = builder.add_column(1.0, 0.0, 1.0, true));
            builder.add_row(1.0, 2.0, [(1, 3.0), (6, -1.0)]);
            for cut in cuts {
                let scale = cut.get_integer_scale();
                let entries =
                    cut.get_vector().iter().map(|(column, value)| (column, scale * value));
                builder.add_row(f64::NEG_INFINITY, scale * cut.upper, entries);
            }
            builder.build()
        });
        for thread_count in [1, 3, 12] {
            let mut executor = Executor::default();
            executor.set_thread_count(thread_count);
            // The old problem has the cuts 0, 7, 1, 2, 8 and 3.
            let old = append_cuts(&model, &[0, 7, 1, 2, 8, 3].map(|index| &cuts[index]));
            assert_eq!(update_rows(&executor, &old, &[0, 1, 3, 4, 6], &cuts[4..]), expected);
        }
    }
}
