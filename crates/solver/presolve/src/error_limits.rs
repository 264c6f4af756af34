//! The rounding error that a reduction may add. One that would add more is skipped.
//!
//! A cost magnifies the error of a row, and the search cannot close the gap between the reduced problem and the
//! original one (`journal/bugs/connected_epoch_leaf_repeats_search.md`).

use shunter_model::Problem;
use shunter_propagate::get_representation_error;

use crate::{
    Mode,
    activity::ERROR_LIMIT,
    number::Number,
    working::{ColumnClass, Kind, WorkingProblem},
};

/// A tenth of the absolute optimality tolerance.
pub const MAX_OFFSET_ERROR: f64 = 1e-7;

impl Mode {
    /// Returns the rounding error that one reduction may add to a row of integer columns.
    pub(crate) fn get_integer_error_limit(self) -> f64 {
        if self == Self::CountPreserving { 0.0 } else { ERROR_LIMIT }
    }

    /// Returns that limit for the other rows and the bounds of `problem`. The largest cost of a continuous
    /// column turns it into at most [`MAX_OFFSET_ERROR`].
    pub(crate) fn compute_continuous_error_limit(self, problem: &Problem) -> f64 {
        if self == Self::Fast {
            return ERROR_LIMIT;
        }
        let costs = problem.objective.iter().zip(&*problem.is_integer).filter(|entry| !entry.1);
        let largest_cost = costs.map(|entry| entry.0.abs()).fold(0.0, f64::max);
        self.get_integer_error_limit().min(MAX_OFFSET_ERROR / largest_cost)
    }

    pub(crate) fn may_retain_fixed_column(self, is_integer: bool) -> bool {
        match self {
            Self::Full | Self::CountPreserving => true,
            // A restart is due as long as many integer columns are fixed.
            Self::ColumnPreserving => !is_integer,
            Self::Fast => false,
        }
    }
}

impl WorkingProblem<'_> {
    /// Returns the rounding error that one reduction may add to `row`.
    pub fn get_error_limit(&self, row: usize) -> f64 {
        match self.rows[row].column_class {
            ColumnClass::Continuous => self.continuous_error_limit,
            _ => self.mode.get_integer_error_limit(),
        }
    }

    /// Returns whether a side of `row` may move outward by `widening`. A heuristic needs no tight bound.
    pub fn allows_widening(&self, row: usize, widening: f64) -> bool {
        // The error of a row of binaries is tiny beside its coefficients, and special engines need its form.
        let is_binary = self.rows[row].column_class == ColumnClass::Binary;
        self.mode == Mode::Fast
            || is_binary && self.mode != Mode::CountPreserving
            || widening <= self.get_error_limit(row)
    }

    /// Returns whether the fixed columns of the input have left the problem within the limits.
    pub fn has_acceptable_input_error(&self, original: &Problem) -> bool {
        match self.mode {
            Mode::Fast => true,
            Mode::CountPreserving => self.is_exact(original),
            Mode::Full | Mode::ColumnPreserving => {
                let has_continuous_cost = |&(column, _): &(u32, f64)| {
                    !original.is_integer[column as usize]
                        && original.objective[column as usize] != 0.0
                };
                (0..self.rows.len()).all(|row| self.allows_widening(row, self.rows[row].error))
                    && (self.objective_offset.compute_total().error <= MAX_OFFSET_ERROR
                        || !self.initial_values.iter().any(has_continuous_cost))
            }
        }
    }

    /// Returns whether `shift`, for the lower and the upper side, can be subtracted from the sides of `row`.
    pub fn can_shift_sides(&self, row: usize, shift: [Number; 2]) -> bool {
        self.mode == Mode::Fast || self.allows_widening(row, self.rows[row].measure_widening(shift))
    }

    /// Returns whether the terms of `column` at `value` can move to the sides of its rows, except `skipped_row`.
    pub fn can_shift_rows(&self, column: usize, value: Number, skipped_row: Option<usize>) -> bool {
        value == Number::default()
            || self.iterate_column(column).all(|(row, coefficient)| {
                Some(row) == skipped_row || self.can_shift_sides(row, [value * coefficient; 2])
            })
    }

    /// Returns whether the cost of `column` at `value` can move to the objective offset.
    pub fn can_shift_offset(&self, column: usize, value: Number) -> bool {
        let (state, mut offset) = (&self.columns[column], self.objective_offset);
        let old_error = offset.compute_total().error;
        offset.add_term(value * state.cost);
        let new_error = offset.compute_total().error;
        match self.mode {
            Mode::Fast => true,
            Mode::CountPreserving => {
                let representation_error = self.offset_representation_error
                    + value.value.abs() * get_representation_error(state.cost);
                new_error + representation_error <= MAX_OFFSET_ERROR
                    || value.value * state.cost == 0.0
            }
            // The lattice of the objective covers the error of integer terms.
            _ => state.kind == Kind::Integer || new_error - old_error <= MAX_OFFSET_ERROR,
        }
    }

    /// Returns whether the negated lower and the upper bound in `bounds` can be rounded outward, and then replace
    /// a constraint on the continuous `column`.
    pub fn can_round_bounds(&self, column: usize, bounds: [Number; 2]) -> bool {
        let state = &self.columns[column];
        bounds.into_iter().zip([-state.lower, state.upper]).all(|(bound, own_bound)| {
            bound.error == 0.0
                || bound.get_lower_bound() >= own_bound
                || self.mode == Mode::Fast
                || bound.get_upper_bound() - bound.value <= self.continuous_error_limit
        })
    }

    /// Returns whether `column`, which is fixed at `value`, can leave the problem.
    pub fn can_remove_fixed_column(&self, column: usize, value: Number) -> bool {
        value == Number::default()
            || !self.mode.may_retain_fixed_column(self.columns[column].kind == Kind::Integer)
            || self.can_shift_rows(column, value, None) && self.can_shift_offset(column, value)
    }
}
