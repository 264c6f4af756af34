//! The relaxation as a problem: the model with cuts as further rows.

use shunter_cuts::Cut;
use shunter_model::{Problem, SparseMatrix};

/// Each cut is multiplied by [`Cut::get_integer_scale`], because the engine packs small integers.
pub fn append_cuts(model: &Problem, cuts: &[Cut]) -> Problem {
    if cuts.is_empty() {
        return model.clone();
    }
    let nonzero_count = cuts.iter().map(|cut| cut.indices.len()).sum();
    let (mut indices, mut values) =
        (Vec::with_capacity(nonzero_count), Vec::with_capacity(nonzero_count));
    let (mut starts, mut row_upper) = (vec![0], model.row_upper.to_vec());
    for cut in cuts {
        let scale = cut.get_integer_scale();
        indices.extend(&cut.indices);
        values.extend(cut.values.iter().map(|value| scale * value));
        starts.push(indices.len() as u32);
        row_upper.push(scale * cut.upper);
    }
    let rows =
        SparseMatrix { starts: starts.into(), indices: indices.into(), values: values.into() };
    let cut_ends = rows.starts[1..].iter().map(|end| end + model.nonzero_count() as u32);
    Problem {
        row_lower: model
            .row_lower
            .iter()
            .copied()
            .chain(cuts.iter().map(|_| f64::NEG_INFINITY))
            .collect(),
        row_upper: row_upper.into(),
        columns: stack_columns(model, &rows.transpose(model.column_count())),
        rows: SparseMatrix {
            starts: model.rows.starts.iter().copied().chain(cut_ends).collect(),
            indices: [&model.rows.indices[..], &rows.indices].concat().into(),
            values: [&model.rows.values[..], &rows.values].concat().into(),
        },
        ..model.clone()
    }
}

/// Unlike a transposition of all rows, this writes in sequence.
fn stack_columns(model: &Problem, cut_columns: &SparseMatrix) -> SparseMatrix {
    let (nonzero_count, first_cut_row) =
        (model.nonzero_count() + cut_columns.values.len(), model.row_count() as u32);
    let (mut indices, mut values) =
        (Vec::with_capacity(nonzero_count), Vec::with_capacity(nonzero_count));
    let mut starts = vec![0];
    for column in 0..model.column_count() {
        let (top, bottom) = (model.get_column(column), cut_columns.get_vector(column));
        indices.extend_from_slice(top.indices);
        indices.extend(bottom.indices.iter().map(|cut| first_cut_row + cut));
        values.extend_from_slice(top.values);
        values.extend_from_slice(bottom.values);
        starts.push(indices.len() as u32);
    }
    SparseMatrix { starts: starts.into(), indices: indices.into(), values: values.into() }
}
