//! Refuses a side above 2^53 that binary64 has rounded, if that can decide which integer values meet its row.

use bigdecimal::BigDecimal;

use super::{
    draft::ModelDraft,
    error::{ParseError, ParseResult},
    text::{INFINITY_THRESHOLD, quote_text},
};
use crate::EXACT_INTEGER_LIMIT;

/// Returns whether `value` is finite as a side, and so large that binary64 lacks some integers near it.
#[inline]
pub(super) fn is_large_side(value: f64) -> bool {
    (EXACT_INTEGER_LIMIT..INFINITY_THRESHOLD).contains(&value.abs())
}

/// Returns whether `value`, which was parsed from `text`, is a large side that differs from that number.
#[inline]
pub(super) fn is_rounded_side(text: &[u8], value: f64) -> bool {
    is_large_side(value) && BigDecimal::parse_bytes(text, 10) != BigDecimal::try_from(value).ok()
}

impl ModelDraft {
    /// Checks the `rounded_rows`. A loose side passes, as does one whose rounding error is that of continuous terms.
    pub(super) fn check_large_sides(&self) -> ParseResult {
        if self.rounded_rows.is_empty() {
            return Ok(());
        }
        let mut integer_magnitudes = vec![0.0; self.row_lower.len()];
        for (row, column, value) in self.iterate_entries().filter(|entry| self.is_integer[entry.1])
        {
            let extent = self.column_upper[column].abs().max(self.column_lower[column].abs());
            integer_magnitudes[row] += value.abs() * extent.min(EXACT_INTEGER_LIMIT);
        }
        // A number of a later section has the index of no row.
        for (&row, &line_number) in self.rounded_rows.range(..self.row_lower.len()) {
            let is_reached =
                |side: &f64| is_large_side(*side) && side.abs() <= 2.0 * integer_magnitudes[row];
            if let Some(side) =
                [self.row_lower[row], self.row_upper[row]].into_iter().find(is_reached)
            {
                let message = format!(
                    "row {} has a side of about {side:e}, which floating point cannot hold exactly \
                     above 2^53 (9e15); divide the row by a common factor, or shift or bound its \
                     integer variables",
                    quote_text(self.row_names.get_name(row))
                );
                return Err(ParseError::new(message).with_line_number(line_number));
            }
        }
        Ok(())
    }
}
