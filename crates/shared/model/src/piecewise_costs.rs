//! The piecewise-linear costs of a stored model, recovered from the names that `read::general::piecewise` gives.
//!
//! Their rows also admit auxiliary values that cost more than the function: pieces that fill out of order, or the
//! worse side of a jump. Only an optimum is certain to avoid those.

use std::ops::Range;

use crate::{
    Array, AuxiliaryColumns, DecodeError, Problem, auxiliary::Piece, blob::decode_auxiliary_names,
};

/// A smaller relative decrease is a rounding error, whose removal could take the objective past the bound.
const MIN_RELATIVE_DECREASE: f64 = 1e-12;

#[derive(Clone, Debug, PartialEq)]
pub struct PiecewiseCost {
    columns: Range<usize>,
    definition: AuxiliaryColumns,
}

impl PiecewiseCost {
    /// `costs` are those of the file as a minimization. The blob of an objective level has others.
    pub fn decode_blob(model_blob: Array<u8>, costs: &[f64]) -> Result<Vec<Self>, DecodeError> {
        let (problem, [columns, rows]) = decode_auxiliary_names(model_blob)?;
        let mut remaining_columns = &columns[..];
        let recover_function = |(row, name): &(usize, Box<str>)| {
            let prefix = name.strip_suffix("argument) ")?;
            let start = remaining_columns.iter().position(|entry| entry.1.starts_with(prefix))?;
            remaining_columns = &remaining_columns[start..];
            let count = remaining_columns.iter().take_while(|entry| entry.1.starts_with(prefix));
            let first = remaining_columns[0].0;
            Self::recover_from_row(&problem, costs, *row, first..first + count.count())
        };
        Ok(rows.iter().filter_map(recover_function).collect())
    }

    /// `row` links the argument to `columns`. Returns `None` for a function without a cost.
    fn recover_from_row(
        problem: &Problem,
        costs: &[f64],
        row: usize,
        columns: Range<usize>,
    ) -> Option<Self> {
        costs.get(columns.clone())?.iter().find(|&&cost| cost != 0.0)?;
        let (first, entries) = (columns.start, problem.get_row(row));
        let (argument, _) = entries.iter().find(|entry| entry.0 < first)?;
        let mut coefficients = vec![0.0; columns.len()];
        for (column, value) in entries.iter().filter(|entry| columns.contains(&entry.0)) {
            coefficients[column - first] = value;
        }
        let create_piece = |start, position: usize| Piece {
            start,
            direction: (coefficients[position - first].abs(), costs[position]),
            lower: problem.column_lower[position],
            upper: problem.column_upper[position],
        };
        let definition = if problem.is_integer[first] {
            let pieces = columns.clone().step_by(2).map(|selector| {
                create_piece((coefficients[selector - first], costs[selector]), selector + 1)
            });
            AuxiliaryColumns::Pieces { first, argument, result: None, pieces: pieces.collect() }
        } else {
            // An allowance widens both sides of the equation.
            let mut start = problem.row_lower[row].midpoint(problem.row_upper[row]);
            let pieces = columns.clone().map(|position| {
                let piece = create_piece((start, 0.0), position);
                start = crate::add_decimals(start, piece.direction.0);
                piece
            });
            AuxiliaryColumns::Increments { first, argument, pieces: pieces.collect() }
        };
        Some(Self { columns, definition })
    }

    /// Gives the auxiliary columns of `values` the function's value at its argument, if that is cheaper.
    pub fn remove_excess_cost(&self, costs: &[f64], values: &mut [f64]) {
        let previous = values[self.columns.clone()].to_vec();
        self.definition.assign_values(values);
        let (mut decrease, mut magnitude) = (0.0, 0.0);
        for (column, previous) in self.columns.clone().zip(&previous) {
            decrease += costs[column] * (previous - values[column]);
            magnitude += (costs[column] * previous).abs();
        }
        if decrease <= MIN_RELATIVE_DECREASE * magnitude.max(1.0) {
            values[self.columns.clone()].copy_from_slice(&previous);
        }
    }
}
