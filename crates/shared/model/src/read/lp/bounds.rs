//! The Bounds section.

use super::{INFINITY, Interval, LpParser, lexer::Token, reverse_relation};
use crate::read::{
    error::{ParseResult, bail},
    text::{check_bounds, is_keyword, quote_text},
};

const FREE_WITH_UPPER_WARNING: &str = "free after an upper bound removes only the lower bound, as \
    CBC and python-mip mean it; some solvers remove both, so write -inf <= COLUMN <= BOUND";

impl LpParser<'_, '_> {
    /// Parses `[LIMIT RELATION] COLUMN [RELATION LIMIT]` or `COLUMN free`.
    pub(super) fn parse_bound(&mut self) -> ParseResult {
        let line_number = self.lexer.get_line_number();
        let mut interval = Interval::default();
        let has_left_limit = !self.is_at_column();
        if has_left_limit {
            let limit = self.parse_limit()?;
            interval.add_bound(reverse_relation(self.parse_relation()?), limit)?;
        }
        let column = self.parse_column()?;
        if std::mem::replace(&mut self.columns[column].is_in_bounds, true) {
            self.record_repeated_column(column);
        }
        if !has_left_limit && is_keyword(self.lexer.get_text(), &["free"]) {
            self.lexer.advance_token()?;
            self.check_free_column(column, line_number)?;
            interval.lower = Some(-INFINITY);
        } else if !has_left_limit || matches!(self.lexer.token, Token::Relation(_)) {
            interval.add_bound(self.parse_relation()?, self.parse_limit()?)?;
        }
        if let Some(lower) = interval.lower {
            self.draft.column_lower[column] = lower;
            self.columns[column].has_lower_bound = true;
        }
        if let Some(upper) = interval.upper {
            self.draft.column_upper[column] = upper;
            self.columns[column].upper_bound_line_number = line_number;
        }
        let draft = &self.draft;
        check_bounds(
            draft.column_lower[column],
            draft.column_upper[column],
            draft.column_names.get_name(column),
        )
    }

    /// Checks `free` against the earlier bounds of `column`.
    fn check_free_column(&mut self, column: usize, line_number: u64) -> ParseResult {
        let (lower, upper) = (self.draft.column_lower[column], self.draft.column_upper[column]);
        if upper == INFINITY {
            return Ok(());
        }
        let name = self.draft.column_names.get_name(column).to_vec();
        if self.columns[column].has_lower_bound && lower > -INFINITY {
            bail!(
                "{} has the bounds [{lower}, {upper}] and is then free, which solvers read \
                 differently; remove one of the statements",
                quote_text(&name)
            );
        }
        self.draft.add_warning(FREE_WITH_UPPER_WARNING, line_number, &name);
        Ok(())
    }
}
