//! The sections SOS, SETS and INDICATORS.

use super::{MpsParser, is_comment};
use crate::read::{
    error::{EQUIVALENCE, ParseError, ParseResult, bail},
    logic_draft::parse_set_order,
    text::{is_keyword, parse_number, quote_text},
};

const TAB_WIDTH: usize = 8;

pub(super) fn measure_indentation(line: &[u8]) -> usize {
    let advance = |width: usize, &byte: &u8| match byte {
        b'\t' => (width + 1).next_multiple_of(TAB_WIDTH),
        _ => width + 1,
    };
    line.iter().take_while(|byte| byte.is_ascii_whitespace()).fold(0, advance)
}

/// The indentation of the last header and of the last member in a section of sets.
#[derive(Default)]
pub(super) struct SetIndentation {
    header: Option<usize>,
    member: Option<usize>,
}

impl SetIndentation {
    /// Returns whether a line with `indentation` is a header, if the earlier lines show it.
    fn is_header(&self, indentation: usize) -> Option<bool> {
        match (self.header, self.member) {
            (None, _) => Some(true),
            (Some(header), None) => (indentation > header).then_some(false),
            (Some(header), Some(member)) if header >= member => None,
            (Some(header), _) if indentation <= header => Some(true),
            (_, Some(member)) => (indentation >= member).then_some(false),
        }
    }
}

fn describe_ambiguous_line(fields: &[&[u8]]) -> ParseError {
    ParseError::new(format!(
        "{} is either a set header or a member; indent members further than headers, and write a \
         header as S1 SOS SET or S2 SOS SET",
        quote_text(&fields.join(&b' '))
    ))
}

impl MpsParser {
    pub(super) fn resolve_column(&self, name: &[u8]) -> ParseResult<usize> {
        match self.draft.column_names.find_index(name) {
            Some(column) => Ok(column),
            None => bail!("column {} is not defined in COLUMNS", quote_text(name)),
        }
    }

    pub(super) fn strip_comment<'a>(&self, fields: &'a [&'a [u8]]) -> &'a [&'a [u8]] {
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
        match order {
            Some(order) if self.is_set_header(fields)? => {
                let (name, priority) = match fields[1..] {
                    [keyword, name, ref rest @ ..] if is_keyword(keyword, &["SOS"]) => {
                        (Some(name), rest)
                    }
                    [name, ref rest @ ..] => (Some(name), rest),
                    [] => (None, &[][..]),
                };
                if priority.len() > 1 || priority.iter().any(|field| parse_number(field).is_err()) {
                    let found = quote_text(&fields.join(&b' '));
                    bail!("expected S{order} [SOS] SET [PRIORITY], found {found}");
                }
                let set = self.draft.logic.add_set(name, order, self.line_number)?;
                self.set_indices.extend(name.map(|name| (name.into(), set)));
                self.set_indentation.header = Some(self.indentation);
            }
            _ => {
                if let [set, column, _] = *fields
                    && self.set_indices.contains_key(set)
                {
                    self.add_omitted_column(column)?;
                }
                let (set, member) = self.resolve_member(fields)?;
                self.draft.logic.add_member(set, member)?;
                self.set_indentation.member = Some(self.indentation);
            }
        }
        Ok(())
    }

    /// Decides about a line that starts with `S1` or `S2`, which may also name a column or a set.
    fn is_set_header(&self, fields: &[&[u8]]) -> ParseResult<bool> {
        let is_numeric = |field: &[u8]| field[0].is_ascii_digit() || parse_number(field).is_ok();
        let may_be_member = match *fields {
            [_, keyword, _, ..] if is_keyword(keyword, &["SOS"]) => {
                return Ok(self.resolve_member(fields).is_err());
            }
            // The fixed format joins the column and the weight of an unaligned member.
            [set, text] if text.contains(&b' ') => self.set_indices.contains_key(set),
            [column, weight] => self.resolve_column(column).is_ok() && is_numeric(weight),
            [set, _, _] => self.set_indices.contains_key(set),
            _ => false,
        };
        match self.set_indentation.is_header(self.indentation) {
            // `s1 y 2` names an earlier set and a column, whatever its indentation suggests.
            Some(true) if fields.len() == 3 && self.resolve_member(fields).is_ok() => {
                Err(describe_ambiguous_line(fields))
            }
            Some(is_header) => Ok(is_header),
            None if may_be_member && fields.len() == 2 => Err(describe_ambiguous_line(fields)),
            None => Ok(!may_be_member),
        }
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
