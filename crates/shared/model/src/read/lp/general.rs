//! Gurobi's sections `General Constraints` and `PWLObj`, and quadratic terms in brackets.
//!
//! Their punctuation is part of names elsewhere, so they are split into words here, and not by the lexer.

use std::{collections::VecDeque, iter::Peekable};

use super::{
    LpParser,
    lexer::{Token, scan_token},
};
use crate::read::{
    error::{ParseError, ParseResult, QUADRATIC, bail, try_push},
    general::{Function, refuse_product},
    text::{check_coefficient, parse_number, quote_text},
};

const PUNCTUATION: &[u8] = b"(),=:";
/// Text that waits in memory counts toward the limits of the model as one item for this many bytes.
const BYTES_PER_ITEM: usize = 64;

/// A product whose factors may be declared later in the file.
pub(super) struct NamedProduct {
    row: Option<usize>,
    factors: [Vec<u8>; 2],
    value: f64,
    line_number: u64,
}

/// The words of a section, each with its line number.
struct Words {
    words: VecDeque<(Vec<u8>, u64)>,
    /// Of the last word that was taken.
    line_number: u64,
}

impl Words {
    fn is_at(&self, offset: usize, text: &str) -> bool {
        self.words.get(offset).is_some_and(|word| word.0 == text.as_bytes())
    }

    fn take_word(&mut self) -> ParseResult<Vec<u8>> {
        let Some((word, line_number)) = self.words.pop_front() else {
            bail!("the section ends within a constraint")
        };
        self.line_number = line_number;
        Ok(word)
    }

    fn skip_symbol(&mut self, symbol: &str) -> ParseResult {
        match self.take_word()? {
            word if word == symbol.as_bytes() => Ok(()),
            word => bail!("expected \"{symbol}\", found {}", quote_text(&word)),
        }
    }

    /// Parses `(X, Y)`.
    fn take_point(&mut self) -> ParseResult<(f64, f64)> {
        let mut take_number =
            |symbol: &str| self.skip_symbol(symbol).and_then(|()| parse_number(&self.take_word()?));
        let point = (take_number("(")?, take_number(",")?);
        self.skip_symbol(")").map(|()| point)
    }
}

impl LpParser<'_, '_> {
    /// Parses the section that follows the current keyword, which ends at `keyword_end`.
    pub(super) fn parse_general_section(
        &mut self,
        keyword_end: usize,
        has_costs: bool,
    ) -> ParseResult {
        let mut words = Words { words: VecDeque::new(), line_number: self.lexer.get_line_number() };
        let (mut line, mut is_first) = (Vec::new(), true);
        while self.lexer.read_section_line(is_first.then_some(keyword_end), &mut line)? {
            is_first = false;
            let line_number = self.lexer.get_line_number();
            for word in line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty()) {
                self.split_word(word, &mut |part| {
                    words.words.push_back((part.to_vec(), line_number))
                });
            }
            self.draft.general.item_count += line.len() / BYTES_PER_ITEM;
            self.draft.check_density(self.lexer.get_lines())?;
        }
        while !words.words.is_empty() {
            let result = if has_costs {
                self.parse_cost(&mut words)
            } else {
                self.parse_general_constraint(&mut words)
            };
            result.map_err(|error| error.with_line_number(words.line_number))?;
        }
        self.lexer.skip_line()
    }

    /// Separates the punctuation from `word`, unless it belongs to a column or a label.
    fn split_word(&self, word: &[u8], add_part: &mut dyn FnMut(&[u8])) {
        let is_column = |name: &[u8]| self.draft.column_names.find_index(name).is_some();
        match word {
            _ if is_column(word) => add_part(word),
            [stem @ .., b':' | b','] if is_column(stem) => {
                word.chunks(stem.len()).for_each(add_part)
            }
            [stem @ .., b':']
                if !stem.is_empty()
                    && !stem.contains(&b'=')
                    && is_balanced(stem)
                    && !stem.to_ascii_uppercase().starts_with(b"PWL(") =>
            {
                word.chunks(stem.len()).for_each(add_part)
            }
            _ => {
                let is_in_name = |byte: &u8| !PUNCTUATION.contains(byte);
                word.chunk_by(|first, second| is_in_name(first) && is_in_name(second))
                    .for_each(add_part)
            }
        }
    }

    fn resolve_column(&mut self, name: &[u8]) -> ParseResult<usize> {
        let Some(column) = self.draft.column_names.find_index(name) else {
            bail!("column {} is in no earlier section", quote_text(name));
        };
        self.columns[column].is_used = true;
        Ok(column)
    }

    /// Parses `[NAME:] COLUMN = FUNCTION(OPERAND, ...)`, which `: (X, Y) ...` follows for `PWL`.
    fn parse_general_constraint(&mut self, words: &mut Words) -> ParseResult {
        let name = words.is_at(1, ":").then(|| words.take_word()).transpose()?;
        name.iter().try_for_each(|_| words.skip_symbol(":"))?;
        let result = self.resolve_column(&words.take_word()?)?;
        words.skip_symbol("=")?;
        let function = Function::parse_keyword(&words.take_word()?)?;
        self.draft.general.start_constraint(name.as_deref(), function, words.line_number)?;
        self.draft.general.extend_constraint()?.result = Some(result);
        let mut separator = "(";
        while separator == "(" || words.is_at(0, ",") {
            words.skip_symbol(std::mem::replace(&mut separator, ","))?;
            let word = words.take_word()?;
            match (self.resolve_column(&word), parse_number(&word)) {
                (Err(_), Ok(value)) => try_push(
                    &mut self.draft.general.extend_constraint()?.constants,
                    check_coefficient(value)?,
                )?,
                (column, _) => {
                    try_push(&mut self.draft.general.extend_constraint()?.operands, column?)?
                }
            }
        }
        words.skip_symbol(")")?;
        if function == Function::Piecewise { self.parse_points(words) } else { Ok(()) }
    }

    /// Parses `COLUMN: (X, Y) ...`.
    fn parse_cost(&mut self, words: &mut Words) -> ParseResult {
        let name = words.take_word()?;
        let column = self.resolve_column(&name)?;
        self.draft.general.start_constraint(
            Some(&name),
            Function::PiecewiseCost,
            words.line_number,
        )?;
        self.draft.general.extend_constraint()?.operands.push(column);
        self.announced_costs.remove(&name[..]);
        self.parse_points(words)
    }

    fn parse_points(&mut self, words: &mut Words) -> ParseResult {
        words.skip_symbol(":")?;
        while words.is_at(0, "(") {
            let (x, y) = words.take_point()?;
            self.draft.general.add_point(x, y)?;
        }
        Ok(())
    }

    /// Consumes Gurobi's term `__pwl(COLUMN)`, which announces an entry of `PWLObj`, if that is the current token.
    pub(super) fn skip_cost_announcement(&mut self, coefficient: f64) -> ParseResult<bool> {
        let name =
            self.lexer.get_text().strip_prefix(b"__pwl(").and_then(|rest| rest.strip_suffix(b")"));
        let Some(name) = name.filter(|_| coefficient == 1.0) else { return Ok(false) };
        self.announced_costs.insert(name.into(), self.lexer.get_line_number());
        self.lexer.advance_token().map(|()| true)
    }

    /// Parses `[ TERM + ... ]`, which `/ 2` follows in the objective. A term is `[NUMBER] X * Y` or `[NUMBER] X ^ 2`.
    pub(super) fn parse_products(&mut self, sign: f64) -> ParseResult {
        let line_number = self.lexer.get_line_number();
        let (text, is_halved) = self.lexer.read_bracket()?;
        // Solvers disagree about a bracket without the divisor in the objective, and with it in a row.
        if is_halved != self.is_in_objective {
            return Err(ParseError::refuse_feature(QUADRATIC)
                .with_remark("products of binaries take the form [ ... ] / 2 in the objective, and [ ... ] in a row")
                .with_line_number(line_number));
        }
        let (mut rest, mut tokens) = (text.trim_ascii_start(), Vec::new());
        while !rest.is_empty() {
            let (token, text_length, length) = match rest[0] {
                b'^' => (Token::Times, 1, 1),
                _ => scan_token(rest, false, self.lexer.is_generated)?,
            };
            try_push(&mut tokens, (token, &rest[..text_length]))?;
            rest = rest[length..].trim_ascii_start();
        }
        let row = (!self.is_in_objective).then_some(self.draft.row_lower.len());
        let mut tokens = tokens.into_iter().peekable();
        let mut is_first = true;
        while tokens.peek().is_some() {
            let Some((value, factors)) = parse_product(&mut tokens, std::mem::take(&mut is_first))
            else {
                let message =
                    "a term in brackets is neither X * Y nor X ^ 2, with an optional coefficient";
                return Err(ParseError::new(message).with_line_number(line_number));
            };
            let value = sign * value / if is_halved { 2.0 } else { 1.0 };
            try_push(&mut self.products, NamedProduct { row, factors, value, line_number })?;
        }
        self.draft.general.item_count += text.len() / BYTES_PER_ITEM;
        self.draft.check_density(self.lexer.get_lines())
    }

    /// Call it when all columns are known.
    pub(super) fn resolve_general_names(&mut self) -> ParseResult {
        if let Some((line_number, name)) =
            self.announced_costs.iter().map(|(name, line)| (*line, name)).min()
        {
            let message = format!("the section PWLObj lacks the cost of {}", quote_text(name));
            return Err(ParseError::new(message).with_line_number(line_number));
        }
        for NamedProduct { row, factors, value, line_number } in std::mem::take(&mut self.products)
        {
            let [first, second] = factors.map(|name| {
                self.resolve_column(&name)
                    .map_err(|_| refuse_product(&name).with_line_number(line_number))
            });
            self.draft.general.add_product(row, [first?, second?], value, line_number)?;
        }
        Ok(())
    }
}

fn is_balanced(text: &[u8]) -> bool {
    memchr::memchr_iter(b'(', text).count() == memchr::memchr_iter(b')', text).count()
}

fn parse_product<'a>(
    tokens: &mut Peekable<impl Iterator<Item = (Token, &'a [u8])>>,
    is_first: bool,
) -> Option<(f64, [Vec<u8>; 2])> {
    let (mut value, mut has_sign) = (1.0, false);
    while let Some((Token::Sign(sign), _)) =
        tokens.next_if(|token| matches!(token.0, Token::Sign(_)))
    {
        (value, has_sign) = (value * sign, true);
    }
    if let Some((Token::Number(number), _)) =
        tokens.next_if(|token| matches!(token.0, Token::Number(_)))
    {
        value *= number;
        tokens.next_if(|token| token.1 == b"*");
    }
    match (tokens.next()?, tokens.next()?.1, tokens.next()?) {
        _ if !is_first && !has_sign => None,
        ((Token::Name, first), b"*", (Token::Name, second)) => {
            Some((value, [first.into(), second.into()]))
        }
        ((Token::Name, name), b"^", (Token::Number(2.0), _)) => {
            Some((value, [name.into(), name.into()]))
        }
        _ => None,
    }
}
