//! The relaxation as a problem: the model with cuts as further rows.

use std::{borrow::Borrow, ops::Range};

use shunter_cuts::Cut;
use shunter_first_order::Executor;
use shunter_model::{Problem, SparseMatrix};

/// Each cut is multiplied by [`Cut::get_integer_scale`], because the engine packs small integers.
pub fn append_cuts(
    executor: &Executor,
    model: &Problem,
    cuts: &[impl Borrow<Cut> + Sync],
) -> Problem {
    if cuts.is_empty() {
        return model.clone();
    }
    let first_cut_row = model.row_count();
    let measure_cuts = |range: Range<usize>| {
        let cuts = cuts[range].iter().map(Borrow::<Cut>::borrow);
        Vec::from_iter(cuts.map(|cut| (cut.indices.len(), cut.get_integer_scale(), cut.upper)))
    };
    let measures = executor.map(divide_indices(executor, cuts.len()), measure_cuts).concat();
    let lengths = (0..first_cut_row).map(|row| model.get_row(row).len());
    let lengths = lengths.chain(measures.iter().map(|measure| measure.0));
    let rows = build_matrix(executor, lengths, |part| {
        for row in part.vectors.clone() {
            let (entries, scale) = match row.checked_sub(first_cut_row) {
                Some(index) => (cuts[index].borrow().get_vector(), measures[index].1),
                None => (model.get_row(row), 1.0),
            };
            entries.iter().for_each(|(column, value)| part.push_entry(row, column, scale * value));
        }
    });
    let mut lengths = Vec::from_iter(model.columns.starts.windows(2).map(|pair| pair[1] - pair[0]));
    rows.indices[model.nonzero_count()..].iter().for_each(|&column| lengths[column as usize] += 1);
    // Each thread reads all cuts, and writes only its own columns.
    let columns = build_matrix(executor, lengths.iter().map(|&length| length as usize), |part| {
        for column in part.vectors.clone() {
            model
                .get_column(column)
                .iter()
                .for_each(|(row, value)| part.push_entry(column, row, value));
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
    let cut_sides = measures.iter().map(|(_, scale, upper)| scale * upper);
    Problem {
        row_lower: (model.row_lower.iter().copied())
            .chain(cuts.iter().map(|_| f64::NEG_INFINITY))
            .collect(),
        row_upper: model.row_upper.iter().copied().chain(cut_sides).collect(),
        columns,
        rows,
        ..model.clone()
    }
}

/// Returns one range of `0..count` for each thread.
pub fn divide_indices(executor: &Executor, count: usize) -> impl Iterator<Item = Range<usize>> {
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
            assert_eq!(append_cuts(&executor, &model, &cuts), expected);
        }
    }
}
