//! The relaxation as a problem: the model with cuts as further rows.

use shunter_cuts::Cut;
use shunter_model::{Problem, SparseMatrix};

/// Each cut is multiplied by [`Cut::get_integer_scale`], because the engine packs small integers.
pub fn append_cuts(model: &Problem, cuts: &[Cut]) -> Problem {
    if cuts.is_empty() {
        return model.clone();
    }
    let (mut starts, mut indices) = (model.rows.starts.to_vec(), model.rows.indices.to_vec());
    let (mut values, mut row_upper) = (model.rows.values.to_vec(), model.row_upper.to_vec());
    for cut in cuts {
        let scale = cut.get_integer_scale();
        indices.extend(&cut.indices);
        values.extend(cut.values.iter().map(|value| scale * value));
        starts.push(indices.len() as u32);
        row_upper.push(scale * cut.upper);
    }
    let rows =
        SparseMatrix { starts: starts.into(), indices: indices.into(), values: values.into() };
    Problem {
        row_lower: model
            .row_lower
            .iter()
            .copied()
            .chain(cuts.iter().map(|_| f64::NEG_INFINITY))
            .collect(),
        row_upper: row_upper.into(),
        columns: rows.transpose(model.column_count()),
        rows,
        ..model.clone()
    }
}
