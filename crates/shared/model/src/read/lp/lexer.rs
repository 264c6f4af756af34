//! Tokens of the CPLEX LP format.

use std::cell::Cell;

use super::{
    ambiguity::{
        check_gurobi_sign, check_new_name, check_scip_sign, describe_hyphenated,
        has_label_with_backslash, is_hyphenated, reject_backslash,
    },
    keywords::{
        KEYWORD_WITH_COLON, Keyword, Section, find_keyword, find_keyword_with_colon, strip_comment,
        strip_words,
    },
};
use crate::read::{
    error::{EQUIVALENCE, ParseError, ParseResult, QUADRATIC, bail},
    escapes::parse_escape_comment,
    lines::LineReader,
    logic_draft::parse_set_order,
    text::{check_line_spacing, quote_text, split_words},
    writer::{Writer, find_writer, parse_omitted_constraint, parse_stated_count},
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Relation {
    AtMost,
    AtLeast,
    Equal,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Token {
    Name,
    /// A name followed by a colon.
    Label,
    Number(f64),
    /// 1 or -1.
    Sign(f64),
    Times,
    Implies,
    OpeningBracket,
    /// `S1::` or `S2::`.
    SetOrder(usize),
    Relation(Relation),
    EndOfFile,
}

/// Comments by which CPLEX, CBC and HiGHS mark their files.
const OTHER_WRITER_COMMENTS: [&str; 2] = ["Problem name:", "File written by HiGHS"];
/// An unrestricted number of bytes, and a further number for each stored byte of a compressed file.
const BRACKET_DENSITY_LIMIT: (u64, u64) = (50_000_000, 300);
/// A generated name starts within this many tokens of a word. Each attempt scans the whole word.
const MAX_WORD_SCAN_COUNT: usize = 8;

/// Letters, digits and `_`. One lookup is more predictable than their comparisons.
const IS_PLAIN_BYTE: [bool; 256] = {
    let (mut flags, mut byte) = ([false; 256], 0u8);
    while byte.is_ascii() {
        flags[byte as usize] = byte.is_ascii_alphanumeric() || byte == b'_';
        byte += 1;
    }
    flags
};

/// A cursor with one token of lookahead. `text_start..text_end` of the current line is the token.
pub(super) struct Lexer<'a, 'b> {
    lines: &'a mut LineReader<'b>,
    pub token: Token,
    /// Whether the token is the first on its line.
    pub starts_line: bool,
    pub keyword: Option<Keyword>,
    /// The line of the last consumed token.
    pub previous_line_number: u64,
    /// Whether Gurobi, SCIP or Xpress wrote the file. They put spaces around every name, and operators in
    /// names, such as `ICE-1` or `km/h`. So only whitespace ends a name.
    pub is_generated: bool,
    /// Whether any solver's comment was read. Solvers list unused columns in `Bounds`.
    pub has_writer_comment: bool,
    pub writer: Option<Writer>,
    /// The number of columns that SCIP's header states, and the number of that line.
    pub stated_column_count: Option<(usize, u64)>,
    /// Gurobi indents every line that is not a section header.
    pub indents_data: bool,
    /// The byte that Xpress puts before the hexadecimal code of a character in a name.
    pub escape_byte: Option<u8>,
    /// OR-Tools states each finite lower bound, 0 included, and omits an infinite one.
    pub omits_infinite_lower_bounds: bool,
    /// Whether a `+` directly follows a name, which shows that operators need no spaces in this file.
    pub has_compact_sum: bool,
    text_start: usize,
    text_end: usize,
    position: usize,
    /// The number of tokens before the current one since the last whitespace.
    word_token_index: usize,
    /// The start and the end of the current word, once known, and whether it is hyphenated.
    word_span: Cell<Option<(usize, usize, bool)>>,
}

impl<'a, 'b> Lexer<'a, 'b> {
    pub fn new(lines: &'a mut LineReader<'b>) -> ParseResult<Self> {
        let mut lexer = Self {
            lines,
            token: Token::EndOfFile,
            starts_line: true,
            keyword: None,
            previous_line_number: 0,
            is_generated: false,
            has_writer_comment: false,
            writer: None,
            stated_column_count: None,
            indents_data: false,
            escape_byte: None,
            omits_infinite_lower_bounds: false,
            has_compact_sum: false,
            text_start: 0,
            text_end: 0,
            position: usize::MAX,
            word_token_index: 0,
            word_span: Cell::new(None),
        };
        lexer.advance_token()?;
        Ok(lexer)
    }

    pub fn get_text(&self) -> &[u8] {
        self.lines.get_line().get(self.text_start..self.text_end).unwrap_or_default()
    }

    pub fn get_line(&self) -> &[u8] {
        self.lines.get_line()
    }

    pub fn get_lines(&self) -> &LineReader<'b> {
        self.lines
    }

    /// Returns the rest of the line after the text of the token.
    pub fn get_rest(&self) -> &[u8] {
        self.get_line().get(self.text_end..).unwrap_or_default()
    }

    pub fn get_text_and_rest(&self) -> &[u8] {
        self.get_line()
            .get(self.text_start..)
            .filter(|_| self.token != Token::EndOfFile)
            .unwrap_or_default()
    }

    /// Returns the words from the current token on that are probably names. It reads at most `byte_count` bytes.
    pub fn peek_names(&self, byte_count: usize) -> impl Iterator<Item = &[u8]> {
        let text = self.lines.get_buffered_text().get(self.text_start..).unwrap_or_default();
        split_words(&text[..text.len().min(byte_count)])
            .filter(|word| word[0].is_ascii_alphabetic())
    }

    pub fn is_unindented(&self) -> bool {
        self.text_start == 0
    }

    pub fn is_alone_and_unindented(&self) -> bool {
        self.is_unindented() && strip_comment(self.get_line()).trim_ascii() == self.get_text()
    }

    /// Returns the word around the token if the token touches a hyphen and the word may be a name.
    pub fn find_hyphenated_word(&self) -> Option<&[u8]> {
        let (before, after) = self.get_line().split_at_checked(self.text_start)?;
        let length = self.text_end - self.text_start;
        if ![before.last(), after.first(), after.get(length)].contains(&Some(&b'-')) {
            return None;
        }
        let (start, end, is_name) = self.word_span.get().unwrap_or_else(|| {
            let is_in_word = |byte: &&u8| !byte.is_ascii_whitespace();
            let start = self.text_start - before.iter().rev().take_while(is_in_word).count();
            let end = self.text_start + after.iter().take_while(is_in_word).count();
            (start, end, is_hyphenated(&self.get_line()[start..end]))
        });
        self.word_span.set(Some((start, end, is_name)));
        is_name.then(|| &self.get_line()[start..end])
    }

    pub fn get_line_number(&self) -> u64 {
        self.lines.line_number
    }

    /// Returns an error that names the current token.
    pub fn reject_token<T>(&self, expected: &str) -> ParseResult<T> {
        if self.token != Token::EndOfFile {
            self.diagnose_line().map_err(|error| self.locate_error(error))?;
        }
        let message = match self.token {
            Token::EndOfFile => "the file ends without End, so it is probably truncated".into(),
            _ => format!("expected {expected}, found {}", quote_text(self.get_text())),
        };
        Err(self.locate_error(ParseError::new(message)))
    }

    /// Fails with the cause of a syntax error at the current token, if it is a known one.
    fn diagnose_line(&self) -> ParseResult {
        check_line_spacing(strip_comment(self.get_line()))?;
        match find_keyword_with_colon(self.get_line()).filter(|_| self.starts_line) {
            None | Some((Section::Minimize | Section::Maximize, [_, ..])) => {}
            Some(_) => bail!("{KEYWORD_WITH_COLON}"),
        }
        if let Some(word) = self.find_hyphenated_word() {
            bail!("{}", describe_hyphenated(word));
        }
        if self.token == Token::Name {
            check_new_name(self.get_text(), self.is_generated, self.has_writer_comment)?;
        }
        Ok(())
    }

    /// Attributes `error` to the current token.
    pub fn locate_error(&self, error: ParseError) -> ParseError {
        error.with_line_number(self.get_line_number())
    }

    pub fn skip_keyword(&mut self, keyword: Keyword) -> ParseResult {
        self.position = keyword.end;
        self.advance_token()
    }

    pub fn skip_line(&mut self) -> ParseResult {
        self.position = usize::MAX;
        self.advance_token()
    }

    /// Replaces `text` with the current line from `start` on, or else with the next line, without its comment. Returns
    /// false before a line that has only a keyword, and at the end of the file. `skip_line` then continues there.
    pub fn read_section_line(
        &mut self,
        start: Option<usize>,
        text: &mut Vec<u8>,
    ) -> ParseResult<bool> {
        if start.is_none() {
            let Some(line) = self.lines.read_line()? else { return Ok(false) };
            if find_keyword(line)
                .is_some_and(|keyword| strip_comment(&line[keyword.end..]).is_empty())
            {
                self.lines.unread_line();
                return Ok(false);
            }
        }
        strip_comment(&self.get_line()[start.unwrap_or(0)..]).clone_into(text);
        Ok(true)
    }

    /// Consumes the current opening bracket, and returns the text up to its closing one, and whether `/ 2` follows that.
    pub fn read_bracket(&mut self) -> ParseResult<(Vec<u8>, bool)> {
        let (mut content, mut line, mut depth) = (Vec::new(), Vec::new(), 1);
        let mut start = Some(self.position);
        while self.read_section_line(start, &mut line)? {
            let is_closing = |&byte: &u8| {
                depth += i64::from(byte == b'[') - i64::from(byte == b']');
                depth == 0
            };
            let end = line.iter().position(is_closing);
            content.extend_from_slice(&line[..end.unwrap_or(line.len())]);
            content.push(b' ');
            self.lines.check_expansion(
                "bytes in brackets",
                content.len() as u64,
                BRACKET_DENSITY_LIMIT,
            )?;
            if let Some(end) = end {
                self.position = start.unwrap_or(0) + end + 1;
                return Ok((content, self.skip_divisor()?));
            }
            start = None;
        }
        bail!("the bracket lacks its \"]\"")
    }

    /// Advances to the next token, and past `/ 2` if that is next.
    fn skip_divisor(&mut self) -> ParseResult<bool> {
        self.advance_token()?;
        if self.token == Token::EndOfFile || !self.get_text().starts_with(b"/") {
            return Ok(false);
        }
        self.position = self.text_start + 1;
        self.advance_token()?;
        if self.token != Token::Number(2.0) {
            return self.reject_token("the divisor 2");
        }
        self.advance_token().map(|()| true)
    }

    pub fn advance_token(&mut self) -> ParseResult {
        self.previous_line_number = self.get_line_number();
        self.scan_next_token().map_err(|error| self.locate_error(error))
    }

    fn scan_next_token(&mut self) -> ParseResult {
        self.starts_line = false;
        self.keyword = None;
        loop {
            let line = self.lines.get_line();
            let rest = line.get(self.position..).unwrap_or_default().trim_ascii_start();
            if rest.first().is_some_and(|&byte| byte != b'\\') {
                let start = line.len() - rest.len();
                if start == 0 || line[start - 1].is_ascii_whitespace() {
                    (self.word_token_index, self.word_span) = (0, Cell::new(None));
                } else {
                    self.word_token_index += 1;
                }
                let is_generated = self.is_generated && self.word_token_index < MAX_WORD_SCAN_COUNT;
                let (token, text_length, length) =
                    scan_token(rest, self.starts_line, is_generated)?;
                if token == Token::Label && !self.has_writer_comment {
                    check_label_prefix(&rest[..text_length])?;
                }
                match (self.writer, self.token, token) {
                    (Some(Writer::Scip), Token::Name, Token::Sign(_)) => {
                        check_scip_sign(&line[..start], rest)?
                    }
                    (Some(Writer::Gurobi), Token::Number(_) | Token::Sign(_), Token::Sign(_))
                        if !self.starts_line && self.word_token_index == 0 =>
                    {
                        check_gurobi_sign(rest)?
                    }
                    _ => {}
                }
                self.has_compact_sum |= token == Token::Name && rest.get(length) == Some(&b'+');
                self.token = token;
                self.text_start = start;
                self.text_end = self.text_start + text_length;
                self.position = self.text_start + length;
                self.keyword = if self.starts_line { find_keyword(line) } else { None };
                if rest.get(length) == Some(&b'\\')
                    && token == Token::Name
                    && self.has_writer_comment
                    && self.keyword.is_none()
                {
                    return reject_backslash(rest);
                }
                return Ok(());
            }
            if let (0, [_, comment @ ..]) = (self.text_end, rest) {
                let comment = comment.trim_ascii();
                let has_prefix = |words: &str| strip_words(comment, words).is_some();
                self.writer = self.writer.or(find_writer(comment));
                let column_count = parse_stated_count(comment, "Variables")
                    .map(|count| (count, self.lines.line_number));
                self.stated_column_count = self.stated_column_count.or(column_count);
                self.is_generated = self.writer.is_some_and(|writer| writer != Writer::Cplex);
                self.indents_data = self.writer == Some(Writer::Gurobi);
                self.omits_infinite_lower_bounds |= has_prefix("Generated by MPModelProtoExporter");
                self.has_writer_comment |= self.is_generated
                    || self.omits_infinite_lower_bounds
                    // PuLP and Pyomo.
                    || comment.starts_with(b"* ") && comment.ends_with(b" *\\")
                    || OTHER_WRITER_COMMENTS.into_iter().any(has_prefix);
                self.escape_byte = parse_escape_comment(comment).or(self.escape_byte);
            }
            if self.writer == Some(Writer::Scip)
                && let Some(constraint_type) = rest.get(1..).and_then(parse_omitted_constraint)
            {
                bail!(
                    "SCIP wrote a constraint of the type {} as a comment, and that type is not supported; \
                     state it by linear rows, or remove this line to solve without it",
                    quote_text(constraint_type)
                );
            }
            (self.position, self.starts_line) = (0, true);
            if self.lines.read_line()?.is_none() {
                (self.token, self.position) = (Token::EndOfFile, usize::MAX);
                return Ok(());
            }
            if self.has_writer_comment && has_label_with_backslash(self.get_line()) {
                return reject_backslash(self.get_line());
            }
        }
    }
}

/// Refuses a `label` that may be a commented-out row. A row number such as `#1` is a name.
fn check_label_prefix(label: &[u8]) -> ParseResult {
    match label {
        [b'#', b'0'..=b'9', ..] => Ok(()),
        [b'#', ..] | [b'/', b'/', ..] => bail!(
            "{} is either a row name or a comment; start a comment with a backslash, or rename \
             the row",
            quote_text(label)
        ),
        _ => Ok(()),
    }
}

/// Returns the token at the start of `text`, the length of its text, and the length to consume.
pub(super) fn scan_token(
    text: &[u8],
    starts_line: bool,
    is_generated: bool,
) -> ParseResult<(Token, usize, usize)> {
    // A label may start with a digit or contain an operator, as in `2024-01:`.
    if starts_line
        && let Some([label @ .., b':']) = text.split(u8::is_ascii_whitespace).next()
        && !label.is_empty()
        && !label.ends_with(b":")
        && !label.contains(&b'\\')
    {
        return Ok((Token::Label, label.len(), label.len() + 1));
    }
    if is_generated && let Some(name) = scan_generated_name(text) {
        return Ok(name);
    }
    let (token, length) = match text {
        [b'-', b'>', ..] => (Token::Implies, 2),
        [b'<', b'-', b'>', ..] => return Err(ParseError::refuse_feature(EQUIVALENCE)),
        [b'[', ..] => (Token::OpeningBracket, 1),
        [b'^', ..] | [b'*', b'*', ..] => return Err(ParseError::refuse_feature(QUADRATIC)),
        [b'*', ..] => (Token::Times, 1),
        [b'+', ..] => (Token::Sign(1.0), 1),
        [b'-', ..] => (Token::Sign(-1.0), 1),
        [b'<', b'=', ..] | [b'=', b'<', ..] => (Token::Relation(Relation::AtMost), 2),
        [b'>', b'=', ..] | [b'=', b'>', ..] => (Token::Relation(Relation::AtLeast), 2),
        [b'=', b'=', ..] => (Token::Relation(Relation::Equal), 2),
        [b'<', ..] => (Token::Relation(Relation::AtMost), 1),
        [b'>', ..] => (Token::Relation(Relation::AtLeast), 1),
        [b'=', ..] => (Token::Relation(Relation::Equal), 1),
        [b':', ..] => bail!("a colon must follow a row name"),
        [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => match fast_float2::parse_partial(text) {
            Ok((_, length)) if matches!(text[length..].trim_ascii_start(), [b';', rest @ ..] if rest.trim_ascii_start().is_empty()) =>
            {
                bail!("a statement ends without a semicolon (CPLEX LP, not lp_solve LP)")
            }
            // `1,5 x` and `1.2.3 x` are typing errors, not a number and a name.
            Ok((value, length)) if !matches!(text.get(length), Some(b'.' | b',' | b';')) => {
                (Token::Number(value), length)
            }
            _ => bail!("{} is not a number", quote_text(&text[..measure_name(text)])),
        },
        _ => {
            let length = measure_name(text);
            return match text[length..].trim_ascii_start() {
                [b':', b':', rest @ ..] => match parse_set_order(&text[..length]) {
                    Some(order) => Ok((Token::SetOrder(order), length, text.len() - rest.len())),
                    None => bail!("set type {} is neither S1 nor S2", quote_text(&text[..length])),
                },
                [b':', rest @ ..] => Ok((Token::Label, length, text.len() - rest.len())),
                [b'=', ..] if text[length - 1] == b'!' && text[length] == b'=' => {
                    bail!("the LP format has no relation \"!=\"; use a binary column and two rows")
                }
                _ => Ok((Token::Name, length, length)),
            };
        }
    };
    Ok((token, length, length))
}

/// Scans the first word of `text` if it is a name, or a set member of the form `NAME:WEIGHT`.
fn scan_generated_name(text: &[u8]) -> Option<(Token, usize, usize)> {
    let word = text.split(|&byte| byte.is_ascii_whitespace() || byte == b'\\').next()?;
    if let Some(colon) = memchr::memrchr(b':', word)
        && word[..colon].last().is_some_and(|&byte| byte != b':')
        && fast_float2::parse::<f64, _>(&word[colon + 1..]).is_ok()
    {
        return Some((Token::Label, colon, colon + 1));
    }
    // Xpress writes the condition before `->` without spaces.
    let is_name = !b"+-<>=[*^:".contains(&word[0])
        && !word[measure_name(word)..].contains(&b':')
        && !matches!(text[word.len()..].trim_ascii_start(), [b':', ..] | [b'-', b'>', ..])
        && !word.iter().all(|byte| b"0123456789.,;".contains(byte))
        && fast_float2::parse::<f64, _>(word).is_err();
    is_name.then_some((Token::Name, word.len(), word.len()))
}

/// Returns the length of the name at the start of `text`. Operators inside brackets belong to the
/// name, as in `x[a-b]`.
fn measure_name(text: &[u8]) -> usize {
    let mut depth = 0usize;
    let is_delimiter = |&byte: &u8| {
        if IS_PLAIN_BYTE[usize::from(byte)] {
            return false;
        }
        match byte {
            b'[' | b'(' => depth += 1,
            b']' | b')' => depth = depth.saturating_sub(1),
            _ => {}
        }
        let is_operator = matches!(byte, b'+' | b'-' | b'<' | b'>' | b'=' | b':' | b'*' | b'^');
        byte.is_ascii_whitespace() || byte == b'\\' || is_operator && depth == 0
    };
    text.iter().position(is_delimiter).unwrap_or(text.len())
}
