//! The columns of an LP file: their first occurrence, their type, and the checks at the end.

use super::{
    LpParser,
    ambiguity::{check_compound_name, check_new_name, describe_hyphenated, is_plain_name},
    lexer::{Section, Token},
};
use crate::read::{
    draft::UNUSED_COLUMN_WARNING,
    error::{ParseError, ParseResult, bail},
    names::NameTable,
    text::quote_text,
};

const NEGATIVE_UPPER_WARNING: &str = "a negative upper bound keeps the default lower bound 0, which \
    is infeasible; some solvers remove the lower bound, so state it";

#[derive(Default)]
pub(super) struct ColumnState {
    /// The index in `terms`, if that term is this column's.
    pub term_index: usize,
    pub upper_bound_line_number: u64,
    pub has_lower_bound: bool,
    is_binary: bool,
    first_line_number: u64,
    /// The first occurrence, while every occurrence is part of a word such as `ICE-1`.
    hyphenated_word: Option<Box<[u8]>>,
}

impl LpParser<'_, '_> {
    pub(super) fn parse_column(&mut self) -> ParseResult<usize> {
        if !self.is_at_column() {
            return self.lexer.reject_token("a column name");
        }
        self.consume_column()
    }

    /// Returns the column that the current token names, which it adds if necessary.
    pub(super) fn consume_column(&mut self) -> ParseResult<usize> {
        let column = match self.draft.column_names.find_index(self.lexer.get_text()) {
            Some(column) => column,
            None => self.add_column().map_err(|error| self.lexer.locate_error(error))?,
        };
        let word = &mut self.columns[column].hyphenated_word;
        word.take_if(|_| self.lexer.find_hyphenated_word().is_none());
        self.lexer.advance_token()?;
        Ok(column)
    }

    fn add_column(&mut self) -> ParseResult<usize> {
        let name = self.lexer.get_text();
        if !is_plain_name(name) {
            check_new_name(name, self.lexer.is_generated)?;
        }
        self.columns.push(ColumnState {
            first_line_number: self.lexer.get_line_number(),
            hyphenated_word: self.lexer.find_hyphenated_word().map(Box::from),
            ..ColumnState::default()
        });
        self.draft.add_column(name)
    }

    fn is_at_known_column(&self) -> bool {
        self.draft.column_names.find_index(self.lexer.get_text()).is_some()
    }

    /// Parses one name of a section that lists columns.
    pub(super) fn parse_listed_column(&mut self) -> ParseResult<usize> {
        let is_unindented = self.lexer.is_alone_and_unindented();
        if self.is_at_column() && !self.is_at_known_column() {
            if is_unindented {
                return self.lexer.reject_token("a section keyword or a column of the model");
            }
            let (line_number, name) = (self.lexer.get_line_number(), self.lexer.get_text());
            self.draft.add_warning(UNUSED_COLUMN_WARNING, line_number, name);
        }
        let column = self.parse_column()?;
        if is_unindented {
            self.reject_keyword_column()?;
        }
        Ok(column)
    }

    /// PuLP lists names without indentation, so a column named `bin` would open a section.
    pub(super) fn reject_keyword_column(&self) -> ParseResult {
        let opens_section = self.get_keyword().is_some_and(|word| word.section != Section::End);
        if opens_section && self.is_at_known_column() {
            let expected = "a word that is not both a column and a section keyword";
            return self.lexer.reject_token(expected);
        }
        Ok(())
    }

    pub(super) fn parse_integer(&mut self, is_binary: bool) -> ParseResult {
        let column = self.parse_listed_column()?;
        self.draft.is_integer[column] = true;
        self.columns[column].is_binary |= is_binary;
        Ok(())
    }

    pub(super) fn finish_columns(&mut self) -> ParseResult {
        if self.lexer.token != Token::EndOfFile {
            return self.lexer.reject_token("nothing after End");
        }
        self.check_names()?;
        let draft = &mut self.draft;
        for (column, state) in self.columns.iter().enumerate() {
            if state.is_binary {
                draft.column_lower[column] = draft.column_lower[column].max(0.0);
                draft.column_upper[column] = draft.column_upper[column].min(1.0);
            } else if self.lexer.omits_infinite_lower_bounds
                && !state.has_lower_bound
                && draft.column_upper[column].is_finite()
            {
                draft.column_lower[column] = f64::NEG_INFINITY;
            } else if draft.column_upper[column] < 0.0 && !state.has_lower_bound {
                let name = draft.column_names.get_name(column).to_vec();
                draft.add_warning(NEGATIVE_UPPER_WARNING, state.upper_bound_line_number, &name);
            }
        }
        if let Some(escape_byte) = self.lexer.escape_byte {
            unescape_names(&mut draft.column_names, self.columns.len(), escape_byte)?;
            unescape_names(&mut draft.row_names, draft.row_lower.len(), escape_byte)?;
        }
        Ok(())
    }

    /// Runs the checks that need all names.
    fn check_names(&self) -> ParseResult {
        let names = &self.draft.column_names;
        for (column, state) in self.columns.iter().enumerate() {
            let locate_error = |error: ParseError| error.with_line_number(state.first_line_number);
            if let (Some(word), false) = (&state.hyphenated_word, self.lexer.has_compact_sum) {
                return Err(locate_error(ParseError::new(describe_hyphenated(word))));
            }
            if !is_plain_name(names.get_name(column)) {
                check_compound_name(names.get_name(column), names).map_err(locate_error)?;
            }
        }
        match self.indented_keywords.iter().find(|(word, _)| names.find_index(word).is_some()) {
            Some((word, line_number)) => {
                let word = quote_text(word);
                let message = format!("{word} is both a column and a section keyword; rename it");
                Err(ParseError::new(message).with_line_number(*line_number))
            }
            None => Ok(()),
        }
    }
}

/// Replaces `escape_byte` and two hexadecimal digits by the byte with that code.
fn unescape_names(names: &mut NameTable, count: usize, escape_byte: u8) -> ParseResult {
    let escaped_names = std::mem::take(names);
    for index in 0..count {
        let mut pieces = escaped_names.get_name(index).split(|&byte| byte == escape_byte);
        let mut name = pieces.next().unwrap_or_default().to_vec();
        for piece in pieces {
            let digits = piece.get(..2).and_then(|digits| str::from_utf8(digits).ok());
            let byte = digits.and_then(|digits| u8::from_str_radix(digits, 16).ok());
            name.push(byte.unwrap_or(escape_byte));
            name.extend(&piece[if byte.is_some() { 2 } else { 0 }..]);
        }
        if names.insert_name(&name)?.is_none() {
            bail!("{} occurs both with and without escapes", quote_text(&name));
        }
    }
    Ok(())
}
