//! The sections for special ordered sets and semicontinuous columns.

use super::{
    LpParser,
    keywords::Section,
    lexer::{Relation, Token},
};
use crate::read::{
    error::{ParseResult, bail},
    text::quote_text,
};

impl LpParser<'_, '_> {
    /// Parses `[NAME:] S1::`, `[NAME:] S2::` or `COLUMN: WEIGHT`.
    pub(super) fn parse_set_entry(&mut self) -> ParseResult {
        let label = (self.lexer.token == Token::Label).then(|| self.lexer.get_text().to_vec());
        if label.is_some() {
            self.lexer.advance_token()?;
        }
        self.draft.check_density(self.lexer.get_lines())?;
        if let Token::SetOrder(order) = self.lexer.token {
            self.draft.logic.add_set(label.as_deref(), order, self.lexer.get_line_number())?;
            return self.lexer.advance_token();
        }
        let Some((name, set)) = label.zip(self.draft.logic.sets.len().checked_sub(1)) else {
            return self.lexer.reject_token("S1::, S2::, or COLUMN:WEIGHT after one of those");
        };
        let Some(column) = self.draft.column_names.find_index(&name) else {
            bail!("set member {} is in no earlier section", quote_text(&name));
        };
        let weight = self.parse_limit()?;
        self.columns[column].is_used = true;
        self.draft.logic.add_member(set, (column, weight))
    }

    /// Parses `COLUMN`, or Xpress's `COLUMN >= THRESHOLD`.
    pub(super) fn parse_semicontinuous(&mut self, is_integer: bool) -> ParseResult {
        let column = self.parse_listed_column(Section::Semicontinuous)?;
        self.draft.logic.semicontinuous_columns.insert(column);
        self.draft.is_integer[column] |= is_integer;
        if self.lexer.token == Token::Relation(Relation::AtLeast) {
            self.lexer.advance_token()?;
            let threshold = self.parse_limit()?;
            let lower = std::mem::replace(&mut self.draft.column_lower[column], threshold);
            if threshold.is_infinite() || lower != 0.0 {
                let name = quote_text(self.draft.column_names.get_name(column));
                bail!(
                    "{name} has the lower bound {lower} and the threshold {threshold}; expected a \
                     lower bound of 0 and a finite threshold"
                );
            }
        }
        Ok(())
    }
}
