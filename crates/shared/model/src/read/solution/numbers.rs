//! The value cells of a table, which may have a decimal comma.

use crate::read::{
    error::{ParseResult, bail},
    text::{is_keyword, parse_number},
};

/// Reads any separator as a decimal one.
pub(super) fn parse_value(cell: &str) -> ParseResult<f64> {
    if is_keyword(cell.as_bytes(), &["true", "false"]) {
        return Ok(f64::from(cell.eq_ignore_ascii_case("true")));
    }
    parse_number(cell.as_bytes())
        .or_else(|error| parse_number(cell.replace(',', ".").as_bytes()).map_err(|_| error))
}

pub(super) fn is_value(cell: &str) -> bool {
    !cell.is_empty() && parse_value(cell).is_ok()
}

/// Whether `cell` has a separator that may group thousands, as in `1,234`.
pub(super) fn may_group_digits(cell: &str) -> bool {
    cell.trim_start_matches(['-', '+']).split_once([',', '.']).is_some_and(|(head, tail)| {
        (1..=3).contains(&head.len())
            && !head.starts_with('0')
            && tail.len() == 3
            && head.bytes().chain(tail.bytes()).all(|byte| byte.is_ascii_digit())
    })
}

/// The decimal separators of the values that cannot be digit groups.
#[derive(Default)]
pub(super) struct DecimalSeparators {
    has_comma: bool,
    has_point: bool,
}

impl DecimalSeparators {
    pub fn add_value(&mut self, cell: &str) {
        self.has_comma |= cell.contains(',');
        self.has_point |= cell.contains('.');
    }

    /// Refuses a `cell` that may group digits, unless its separator is the table's decimal one.
    pub fn check_value(&self, cell: &str, delimiter: char) -> ParseResult {
        let is_decimal = match cell.contains(',') {
            true => self.has_comma && !self.has_point,
            false => !self.has_comma && (self.has_point || delimiter != ';'),
        };
        if !is_decimal {
            bail!(
                "the separator in {cell:?} marks either decimals or thousands; save the values \
                 without digit grouping and not with exactly 3 decimals"
            );
        }
        Ok(())
    }
}
