//! Tokens of the CPLEX LP format.

use super::ambiguity::{check_new_name, describe_hyphenated, is_hyphenated};
use crate::read::{
    error::{EQUIVALENCE, NONLINEAR, PARTIAL_INTEGERS, ParseError, ParseResult, QUADRATIC, bail},
    lines::LineReader,
    logic_draft::parse_set_order,
    text::{check_line_spacing, is_keyword, quote_text},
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
    /// `S1::` or `S2::`.
    SetOrder(usize),
    Relation(Relation),
    EndOfFile,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Section {
    Minimize,
    Maximize,
    Constraints,
    Bounds,
    Integers,
    Binaries,
    Semicontinuous,
    SemiIntegers,
    Sets,
    Unsupported(&'static str),
    End,
}

/// Longer keywords precede their prefixes.
const KEYWORDS: [(&[&str], Section); 14] = [
    (&["minimize", "minimise", "minimum", "min"], Section::Minimize),
    (&["maximize", "maximise", "maximum", "max"], Section::Maximize),
    (&["subject to", "such that", "s.t.", "st.", "st"], Section::Constraints),
    (&["lazy constraints 1", "lazy constraints 2", "lazy constraints 3"], Section::Constraints),
    (&["lazy constraints", "user cuts", "delayed rows", "model cuts"], Section::Constraints),
    (&["bounds", "bound"], Section::Bounds),
    (&["general constraints", "genconstrs", "pwlobj", "pwl"], Section::Unsupported(NONLINEAR)),
    (&["generals", "general", "gen", "integers", "integer", "int"], Section::Integers),
    (&["binaries", "binary", "bin"], Section::Binaries),
    (&["semi integers", "semi integer", "semi-integers", "semi-integer"], Section::SemiIntegers),
    (
        &["semi-continuous", "semi continuous", "semicontinuous", "semis", "semi"],
        Section::Semicontinuous,
    ),
    (&["partial integers", "partial integer"], Section::Unsupported(PARTIAL_INTEGERS)),
    (&["sos"], Section::Sets),
    (&["end"], Section::End),
];

/// Comments by which Gurobi, SCIP and Xpress mark their files. They put spaces around every name,
/// and operators in names, such as `ICE-1` or `km/h`.
const WRITER_COMMENTS: [&str; 3] =
    ["LP format - for model browsing.", "SCIP STATISTICS", "FICO Xpress"];

pub(super) const KEYWORD_WITH_COLON: &str =
    "a section keyword takes no colon; remove the colon or, if this is a row, rename it";

/// A section keyword at the start of a line. It may still be a column with that name.
#[derive(Clone, Copy)]
pub(super) struct Keyword {
    pub section: Section,
    pub is_alone_and_unindented: bool,
    end: usize,
}

/// Returns the keyword that `line` starts with, unless what follows shows that it is a name.
pub(super) fn find_keyword(line: &[u8]) -> Option<Keyword> {
    let text = line.trim_ascii_start();
    let (section, rest) = KEYWORDS.iter().find_map(|&(keywords, section)| {
        Some((section, keywords.iter().find_map(|keyword| strip_words(text, keyword))?))
    })?;
    let precedes_expression =
        matches!(section, Section::Minimize | Section::Maximize | Section::Constraints);
    let next_byte = rest.first().filter(|&&byte| byte != b'\\');
    match next_byte {
        Some(b':' | b'<' | b'>' | b'=') => None,
        Some(b'+' | b'-') if !precedes_expression => None,
        _ => Some(Keyword {
            section,
            is_alone_and_unindented: next_byte.is_none() && text.len() == line.len(),
            end: line.len() - rest.len(),
        }),
    }
}

/// Returns the section whose keyword, followed by a colon, starts `line`, and the text after the colon.
pub(super) fn find_keyword_with_colon(line: &[u8]) -> Option<(Section, &[u8])> {
    let colon = memchr::memchr(b':', line)?;
    let keyword = find_keyword(&line[..colon]).filter(|keyword| keyword.end == colon)?;
    Some((keyword.section, strip_comment(&line[colon + 1..]).trim_ascii()))
}

fn strip_comment(line: &[u8]) -> &[u8] {
    &line[..memchr::memchr(b'\\', line).unwrap_or(line.len())]
}

fn strip_words<'a>(text: &'a [u8], keyword: &str) -> Option<&'a [u8]> {
    if !text.first()?.eq_ignore_ascii_case(&keyword.as_bytes()[0]) {
        return None;
    }
    keyword.split(' ').try_fold(text, |text, word| {
        let (prefix, rest) = text.split_at_checked(word.len())?;
        let ends_word =
            rest.first().is_none_or(|&byte| byte.is_ascii_whitespace() || byte == b'\\');
        (ends_word && is_keyword(prefix, &[word])).then(|| rest.trim_ascii_start())
    })
}

/// A cursor with one token of lookahead. `text_start..text_end` of the current line is the token.
pub(super) struct Lexer<'a, 'b> {
    lines: &'a mut LineReader<'b>,
    pub token: Token,
    /// Whether the token is the first on its line.
    pub starts_line: bool,
    pub keyword: Option<Keyword>,
    /// The line of the last consumed token.
    pub previous_line_number: u64,
    /// Whether a comment in `WRITER_COMMENTS` was read. Then only whitespace ends a name.
    pub is_generated: bool,
    /// The byte that Xpress puts before the hexadecimal code of a character in a name.
    pub escape_byte: Option<u8>,
    /// OR-Tools states each finite lower bound, 0 included, and omits an infinite one.
    pub omits_infinite_lower_bounds: bool,
    /// Whether a `+` directly follows a name, which shows that operators need no spaces in this file.
    pub has_compact_sum: bool,
    text_start: usize,
    text_end: usize,
    position: usize,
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
            escape_byte: None,
            omits_infinite_lower_bounds: false,
            has_compact_sum: false,
            text_start: 0,
            text_end: 0,
            position: usize::MAX,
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

    pub fn get_stored_byte_count(&self) -> u64 {
        self.lines.get_stored_byte_count()
    }

    pub fn is_alone_and_unindented(&self) -> bool {
        self.text_start == 0 && strip_comment(self.get_line()).trim_ascii() == self.get_text()
    }

    /// Returns the word around the token if the token touches a hyphen and the word may be a name.
    pub fn find_hyphenated_word(&self) -> Option<&[u8]> {
        /// The longest name of the LP format. It keeps the search linear on a line without spaces.
        const MAX_NAME_BYTES: usize = 255;
        let (before, after) = self.get_line().split_at_checked(self.text_start)?;
        let length = self.text_end - self.text_start;
        if ![before.last(), after.first(), after.get(length)].contains(&Some(&b'-')) {
            return None;
        }
        let is_in_word = |byte: &&u8| !byte.is_ascii_whitespace();
        let head = before.iter().rev().take(MAX_NAME_BYTES).take_while(is_in_word).count();
        let tail = after.iter().take(MAX_NAME_BYTES).take_while(is_in_word).count();
        Some(&self.get_line()[self.text_start - head..self.text_start + tail])
            .filter(|word| is_hyphenated(word))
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
            check_new_name(self.get_text(), self.is_generated)?;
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
                let (token, text_length, length) =
                    scan_token(rest, self.starts_line, self.is_generated)?;
                self.has_compact_sum |= token == Token::Name && rest.get(length) == Some(&b'+');
                self.token = token;
                self.text_start = line.len() - rest.len();
                self.text_end = self.text_start + text_length;
                self.position = self.text_start + length;
                self.keyword = if self.starts_line { find_keyword(line) } else { None };
                return Ok(());
            }
            if let (0, [_, comment @ ..]) = (self.text_end, rest) {
                let comment = comment.trim_ascii();
                self.is_generated |=
                    WRITER_COMMENTS.iter().any(|words| strip_words(comment, words).is_some());
                self.omits_infinite_lower_bounds |=
                    strip_words(comment, "Generated by MPModelProtoExporter").is_some();
                if let Some(&[byte]) = strip_words(comment, "Names escaped using:") {
                    self.escape_byte = Some(byte);
                }
            }
            (self.position, self.starts_line) = (0, true);
            if self.lines.read_line()?.is_none() {
                (self.token, self.position) = (Token::EndOfFile, usize::MAX);
                return Ok(());
            }
        }
    }
}

/// Returns the token at the start of `text`, the length of its text, and the length to consume.
fn scan_token(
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
        [b'[' | b'^', ..] | [b'*', b'*', ..] => return Err(ParseError::refuse_feature(QUADRATIC)),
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
            Ok((_, length)) if text[length..].trim_ascii() == b";" => {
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
