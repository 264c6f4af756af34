//! The columns of an LP file: their first occurrence, their type, and the checks at the end.

use foldhash::HashMap;

use super::{
    LpParser,
    ambiguity::{
        check_compound_name, check_new_name, describe_hyphenated, has_excess_closing_bracket,
        is_plain_name,
    },
    keywords::{Section, resembles_keyword, strip_comment},
    lexer::Token,
};

/// Fewer than one batch, of which row labels take a part.
const LOOKUPS_PER_PREFETCH: u64 = 56;
const MAX_PREFETCH_BYTES: usize = 2048;
use crate::read::{
    draft::UNUSED_COLUMN_WARNING,
    error::{ParseError, ParseResult, try_push},
    text::{MAX_QUOTED_BYTES, decode_text, quote_text},
};

const NEGATIVE_UPPER_WARNING: &str = "a negative upper bound keeps the default lower bound 0, which \
    is infeasible; some solvers remove the lower bound, so state it";
const OMITTED_LOWER_WARNING: &str = "an upper bound alone has the lower bound -inf, because a \
    comment says that OR-Tools wrote the file; other solvers take 0, so state the lower bound";

#[derive(Default)]
pub(super) struct ColumnState {
    /// The index in `terms`, if that term is this column's.
    pub term_index: usize,
    pub upper_bound_line_number: u64,
    pub has_lower_bound: bool,
    pub has_cost: bool,
    pub is_in_bounds: bool,
    pub is_in_integers: bool,
    pub is_in_row: bool,
    pub is_in_several_rows: bool,
    /// The last row with a repeated label that has the column after an earlier row, or 0.
    pub repeated_label_line_number: u64,
    /// Whether the objective, a row or a set has the column.
    pub is_used: bool,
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
        self.lookup_count += 1;
        if self.lookup_count.is_multiple_of(LOOKUPS_PER_PREFETCH)
            && self.draft.column_names.exceeds_cache()
        {
            self.draft.column_names.prefetch_names(self.lexer.peek_names(MAX_PREFETCH_BYTES));
        }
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
            check_new_name(name, self.lexer.is_generated, self.lexer.has_writer_comment)?;
        }
        let shorten_word = |word: &[u8]| word[..word.len().min(MAX_QUOTED_BYTES + 1)].into();
        let state = ColumnState {
            first_line_number: self.lexer.get_line_number(),
            hyphenated_word: self.lexer.find_hyphenated_word().map(shorten_word),
            ..ColumnState::default()
        };
        try_push(&mut self.columns, state)?;
        self.draft.check_density(self.lexer.get_lines())?;
        self.draft.add_column(name)
    }

    /// Records the column that the current number would name if its exponent were a name: `e` in
    /// `9e+5f`, and `e1` in the constant `3e1`.
    #[inline]
    pub(super) fn record_exponent_name(&mut self) {
        let (text, rest) = (self.lexer.get_text(), self.lexer.get_rest());
        let Some(start) = memchr::memchr2(b'e', b'E', text) else { return };
        let is_in_name = |byte: &&u8| byte.is_ascii_alphanumeric() || **byte == b'_';
        let suffix = &rest[..rest.iter().take_while(is_in_name).count()];
        let name = match (&text[start..], rest.trim_ascii_start()) {
            ([_, b'+' | b'-', ..], _) if suffix.is_empty() => return,
            ([letter, b'+' | b'-', ..], _) => vec![*letter],
            (name, [] | [b'+' | b'-' | b'<' | b'>' | b'=' | b'\\', ..]) => name.to_vec(),
            (_, _) if suffix.is_empty() => return,
            (name, _) => [name, suffix].concat(),
        };
        self.exponent_names.entry(name.into()).or_insert(self.lexer.get_line_number());
    }

    pub(super) fn is_at_known_column(&self) -> bool {
        self.draft.column_names.find_index(self.lexer.get_text()).is_some()
    }

    /// Parses one name of a section that lists columns.
    pub(super) fn parse_listed_column(&mut self, section: Section) -> ParseResult<usize> {
        let is_unindented = self.lexer.is_alone_and_unindented();
        if self.is_at_column() && !self.is_at_known_column() {
            let lexer = &self.lexer;
            // A solver puts each keyword on a line of its own.
            let is_in_written_list = lexer.has_writer_comment
                && !lexer.is_unindented()
                && !strip_comment(lexer.get_rest()).trim_ascii().is_empty();
            if is_unindented
                || lexer.indents_data && lexer.is_unindented()
                || lexer.starts_line
                    && !is_in_written_list
                    && resembles_keyword(lexer.get_text(), section)
            {
                return lexer.reject_token("a section keyword or a column of the model");
            }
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

    pub(super) fn parse_integer(&mut self, section: Section) -> ParseResult {
        let column = self.parse_listed_column(section)?;
        self.draft.is_integer[column] = true;
        if std::mem::replace(&mut self.columns[column].is_in_integers, true) {
            self.record_repeated_column(column);
        }
        self.columns[column].is_binary |= section == Section::Binaries;
        Ok(())
    }

    pub(super) fn finish_columns(&mut self) -> ParseResult {
        if self.lexer.token != Token::EndOfFile {
            return self.lexer.reject_token("nothing after End");
        }
        self.resolve_general_names()?;
        self.check_names()?;
        self.check_repeated_columns()?;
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
                let name = draft.column_names.get_name(column).to_vec();
                draft.add_warning(OMITTED_LOWER_WARNING, state.upper_bound_line_number, &name);
            } else if draft.column_upper[column] < 0.0 && !state.has_lower_bound {
                let name = draft.column_names.get_name(column).to_vec();
                draft.add_warning(NEGATIVE_UPPER_WARNING, state.upper_bound_line_number, &name);
            }
        }
        self.check_unused_columns()?;
        self.lexer.escape_byte.map_or(Ok(()), |escape_byte| self.draft.unescape_names(escape_byte))
    }

    /// Warns about each unused column, and refuses a typed bound with the wrong letter case.
    fn check_unused_columns(&mut self) -> ParseResult {
        let fold_name = |name: &[u8]| decode_text(name).to_lowercase();
        let mut bounded_columns = HashMap::default();
        for (column, state) in self.columns.iter().enumerate().filter(|(_, state)| !state.is_used) {
            let name = self.draft.column_names.get_name(column).to_vec();
            self.draft.add_warning(UNUSED_COLUMN_WARNING, state.first_line_number, &name);
            if state.is_in_bounds && !self.lexer.has_writer_comment {
                bounded_columns.insert(fold_name(&name), column);
            }
        }
        if bounded_columns.is_empty() {
            return Ok(());
        }
        let names = &self.draft.column_names;
        for column in (0..self.columns.len()).filter(|&column| self.columns[column].is_used) {
            if let Some(&unused) = bounded_columns.get(&fold_name(names.get_name(column))) {
                let message = format!(
                    "{} is in no row and not in the objective, unlike {}; names are case-sensitive",
                    quote_text(names.get_name(unused)),
                    quote_text(names.get_name(column))
                );
                let line_number = self.columns[unused].first_line_number;
                return Err(ParseError::new(message).with_line_number(line_number));
            }
        }
        Ok(())
    }

    /// Whether `column` is `~x` or `!x` for a column `x`, and cannot be a typed negation: the file
    /// declares its type, or `x` is continuous.
    fn is_prefixed_name(&self, column: usize) -> bool {
        let (names, is_integer) = (&self.draft.column_names, &self.draft.is_integer);
        let [b'~' | b'!', stem @ ..] = names.get_name(column) else { return false };
        names.find_index(stem).is_some_and(|other| is_integer[column] || !is_integer[other])
    }

    /// Runs the checks that need all names.
    fn check_names(&self) -> ParseResult {
        let names = &self.draft.column_names;
        let has_writer_comment = self.lexer.has_writer_comment;
        let has_closing_name = has_writer_comment
            && (0..self.columns.len())
                .any(|column| has_excess_closing_bracket(names.get_name(column)));
        for (column, state) in self.columns.iter().enumerate() {
            let locate_error = |error: ParseError| error.with_line_number(state.first_line_number);
            if let (Some(word), false) = (&state.hyphenated_word, self.lexer.has_compact_sum) {
                return Err(locate_error(ParseError::new(describe_hyphenated(word))));
            }
            if !is_plain_name(names.get_name(column)) && !self.is_prefixed_name(column) {
                check_compound_name(
                    names.get_name(column),
                    names,
                    has_writer_comment,
                    has_closing_name,
                )
                .map_err(locate_error)?;
            }
        }
        for (words, cause) in [
            (&self.indented_keywords, "a section keyword; rename it"),
            (&self.exponent_names, "the exponent of a number; put a space after the coefficient"),
        ] {
            let columns = words.iter().filter(|(word, _)| names.find_index(word).is_some());
            if let Some((line_number, word)) = columns.map(|(word, line)| (*line, word)).min() {
                let message = format!("{} is both a column and {cause}", quote_text(word));
                return Err(ParseError::new(message).with_line_number(line_number));
            }
        }
        Ok(())
    }
}
