//! A row of the working problem, with the rounding error of its sides.

use shunter_model::add_decimals_exactly;

use crate::{
    activity::{ERROR_LIMIT, NEGLIGIBLE_ERROR},
    number::Number,
    working::Entry,
};

const MIN_FAR_SIDE_ERROR: f64 = 1e-9;
const MIN_FAR_SIDE_RATIO: f64 = 16.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ColumnClass {
    #[default]
    Binary,
    Integer,
    Continuous,
}

#[derive(Clone, Debug)]
pub struct Row {
    pub lower: f64,
    pub upper: f64,
    /// The violation that the rounding of earlier reductions can cause at a feasible point.
    pub error: f64,
    /// Whether a side has moved outward by a rounding error that `error` does not include.
    pub is_widened: bool,
    /// The widest class among the columns that the row had at the start.
    pub column_class: ColumnClass,
    /// The number of entries in active columns.
    pub length: u32,
    /// Ascending. Entries of removed columns remain until `compact_entries`.
    pub entries: Vec<Entry>,
    pub inexact_shift: Option<Box<InexactShift>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Sides {
    lower: f64,
    upper: f64,
    error: f64,
    is_widened: bool,
}

/// The shifts since the first one that has rounded the sides. A later one may cancel them, as for `t2 - t1`.
#[derive(Clone, Debug)]
pub struct InexactShift {
    origin: Sides,
    total: [Number; 2],
    /// The record is outdated once another reduction has changed these.
    result: Sides,
}

impl Sides {
    fn subtract_shift(self, [from_lower, from_upper]: [Number; 2]) -> Self {
        let (lower, upper) = (
            subtract_from_side(self.lower, from_lower),
            subtract_from_side(self.upper, from_upper),
        );
        let (new_lower, new_upper) = absorb_far_side_error(lower, upper);
        Self {
            lower: new_lower.value,
            upper: new_upper.value,
            error: self.error + new_lower.error.max(new_upper.error),
            is_widened: self.is_widened || (new_lower, new_upper) != (lower, upper),
        }
    }

    /// Returns how far the reduced problem moves the side that is nearer to 0, which it rounds outward.
    fn get_widening(self) -> f64 {
        let side = self.lower.abs().min(self.upper.abs());
        if self.error > 0.0 && side.is_finite() { self.error + f64::EPSILON * side } else { 0.0 }
    }
}

/// A large side with over 15 digits, such as a time in epoch seconds, often has an exact difference too.
fn subtract_from_side(side: f64, shift: Number) -> Number {
    let difference = -shift + side;
    // A shift that cancels such a side leaves only a small error, but the row would stay inexact.
    let is_large = difference.error.max(f64::EPSILON * side.abs()) > 0.5 * ERROR_LIMIT;
    let exact_shift = shift.get_exact_value().filter(|_| difference.error > 0.0 && is_large);
    exact_shift
        .and_then(|shift| add_decimals_exactly(side, -shift))
        .map_or(difference, Number::from)
}

impl Row {
    pub fn new(lower: f64, upper: f64) -> Self {
        let (error, is_widened, column_class, length, entries, inexact_shift) = Default::default();
        Self { lower, upper, error, is_widened, column_class, length, entries, inexact_shift }
    }

    fn get_sides(&self) -> Sides {
        let Self { lower, upper, error, is_widened, .. } = *self;
        Sides { lower, upper, error, is_widened }
    }

    /// Returns the widening that [`Self::shift_sides`] adds at most. That of a far side counts as just above 0.
    pub fn measure_widening(&self, shift: [Number; 2]) -> f64 {
        let (sides, result) = (self.get_sides(), self.get_sides().subtract_shift(shift));
        let far_widening = if result.is_widened { f64::MIN_POSITIVE } else { 0.0 };
        (result.get_widening() - sides.get_widening()).max(far_widening)
    }

    /// Subtracts `from_lower` and `from_upper` from the sides.
    pub fn shift_sides(&mut self, from_lower: Number, from_upper: Number) {
        let (sides, shift) = (self.get_sides(), [from_lower, from_upper]);
        let Sides { error, is_widened, .. } = sides;
        let mut result = sides.subtract_shift(shift);
        match &mut self.inexact_shift {
            Some(earlier) if earlier.result == sides => {
                earlier.total = [0, 1].map(|side| earlier.total[side] + shift[side]);
                let combined = earlier.origin.subtract_shift(earlier.total);
                if (combined.is_widened, combined.error) < (result.is_widened, result.error) {
                    result = combined;
                }
                earlier.result = result;
            }
            record => {
                let is_inexact =
                    result.error > error + NEGLIGIBLE_ERROR || result.is_widened != is_widened;
                *record =
                    is_inexact.then(|| InexactShift { origin: sides, total: shift, result }.into());
            }
        }
        Sides {
            lower: self.lower,
            upper: self.upper,
            error: self.error,
            is_widened: self.is_widened,
        } = result;
    }

    /// Returns whether the row may admit a point that only a rounding error makes feasible.
    pub fn may_admit_infeasible_point(&self) -> bool {
        self.error > 0.0 || self.is_widened
    }

    pub fn is_equality(&self) -> bool {
        self.lower == self.upper
    }

    /// Returns the right-hand side of the row as `sign * a x <= side`.
    pub fn get_side(&self, sign: f64) -> f64 {
        if sign > 0.0 { self.upper } else { -self.lower }
    }
}

/// Moves a side of a range outward by its own error if that is far above the other side's. A row has
/// one error for both sides, which would otherwise widen the accurate side too.
fn absorb_far_side_error(lower: Number, upper: Number) -> (Number, Number) {
    let is_far = |side: Number, other: Number| {
        other.value.is_finite()
            && side.error > MIN_FAR_SIDE_ERROR.max(other.error)
            && side.value.abs() > MIN_FAR_SIDE_RATIO * other.value.abs()
    };
    match () {
        () if is_far(lower, upper) => (lower.get_lower_bound().into(), upper),
        () if is_far(upper, lower) => (lower, upper.get_upper_bound().into()),
        () => (lower, upper),
    }
}

#[cfg(test)]
mod tests {
    use super::Row;

    #[test]
    fn exact_shift_of_a_long_side_adds_no_error() {
        let mut row = Row::new(1_700_000_006.133_333, f64::INFINITY);
        row.shift_sides(1e5.into(), 1e5.into());
        assert_eq!((row.lower, row.error), (1_699_900_006.133_333, 0.0));
    }

    #[test]
    fn shifts_that_cancel_leave_no_error() {
        // In epoch seconds, binary64 has a number for the intermediate side of the first margin only.
        for (margin, time, min_error, expected) in [
            (0.000_001, 1_700_006_890.0, None, -15.999_999),
            (0.000_000_1, 1_700_006_890.0, Some(1e-7), -15.999_999_9),
            (0.000_001, 1_700_000_006_890.0, Some(1e-7), -15.999_999),
        ] {
            let mut row = Row::new(margin, f64::INFINITY);
            row.shift_sides((-time).into(), (-time).into());
            match min_error {
                Some(min_error) => assert!(row.error > min_error, "{margin} {time}"),
                None => assert_eq!((row.lower, row.error), (1_700_006_890.000_001, 0.0)),
            }
            row.shift_sides((time + 16.0).into(), (time + 16.0).into());
            assert_eq!((row.lower, row.error), (expected, 0.0), "{margin} {time}");
        }
    }
}
