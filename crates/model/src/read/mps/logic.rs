//! The sections SOS, SETS and INDICATORS.

use super::{MpsParser, is_comment};
use crate::read::{
    error::{EQUIVALENCE, ParseError, ParseResult, bail},
    logic_draft::parse_set_order,
    text::{is_keyword, parse_number, quote_text},
};

impl MpsParser {
    pub(super) fn resolve_column(&self, name: &[u8]) -> ParseResult<usize> {
        match self.draft.column_names.find_index(name) {
            Some(column) => Ok(column),
            None => bail!("column {} is not defined in COLUMNS", quote_text(name)),
        }
    }

    fn strip_comment<'a>(&self, fields: &'a [&'a [u8]]) -> &'a [&'a [u8]] {
        let is_data = |field: &&&[u8]| {
            !is_comment(field)
                || self.find_row(field).is_some()
                || self.resolve_column(field).is_ok()
        };
        &fields[..fields.iter().take_while(is_data).count()]
    }

    pub(super) fn handle_indicator(&mut self, fields: &[&[u8]]) -> ParseResult {
        match *self.strip_comment(fields) {
            [kind, row_name, column, value] if is_keyword(kind, &["IF"]) => {
                let Some(row) = self.draft.row_names.find_index(row_name) else {
                    bail!("row {} is not a constraint in ROWS", quote_text(row_name));
                };
                let condition = (self.resolve_column(column)?, parse_number(value)?);
                self.draft.logic.add_indicator(row, condition, self.line_number)
            }
            [kind, ..] if is_keyword(kind, &["IFF", "FI", "ONLYIF"]) => {
                Err(ParseError::refuse_feature(EQUIVALENCE))
            }
            _ => bail!("expected IF ROW COLUMN VALUE, found {}", quote_text(&fields.join(&b' '))),
        }
    }

    /// Handles `S1|S2 [SOS] [SET [PRIORITY]]`, `[SET] COLUMN WEIGHT` or `COLUMN:WEIGHT`.
    pub(super) fn handle_set_line(&mut self, fields: &[&[u8]]) -> ParseResult {
        let fields = self.strip_comment(fields);
        let order = fields.first().and_then(|field| parse_set_order(field));
        match (self.resolve_member(fields), order) {
            (Ok((set, member)), _) => self.draft.logic.add_member(set, member),
            (Err(_), Some(order)) => {
                let has_keyword = fields.len() > 2 && is_keyword(fields[1], &["SOS"]);
                let name = fields.get(1 + usize::from(has_keyword)).copied();
                let set = self.draft.logic.add_set(name, order, self.line_number);
                self.set_indices.extend(name.map(|name| (name.into(), set)));
            }
            (Err(error), None) => return Err(error),
        }
        Ok(())
    }

    /// Returns the set, the column and its weight.
    fn resolve_member(&self, fields: &[&[u8]]) -> ParseResult<(usize, (usize, f64))> {
        let last_set = self.draft.logic.sets.len().checked_sub(1);
        let member = match *fields {
            [set, column, weight] => Some((self.set_indices.get(set).copied(), column, weight)),
            [column, weight] => Some((last_set, column, weight)),
            [entry] => memchr::memrchr(b':', entry)
                .map(|colon| (last_set, &entry[..colon], &entry[colon + 1..])),
            _ => None,
        };
        let Some((Some(set), column, weight)) = member else {
            let found = quote_text(&fields.join(&b' '));
            bail!("expected S1 SET, S2 SET, or COLUMN WEIGHT after one of those, found {found}");
        };
        Ok((set, (self.resolve_column(column)?, parse_number(weight)?)))
    }
}
