//! The numbers and letters of an `.nl` file, in its text or its binary form.

use crate::read::{
    error::{ParseError, ParseResult, bail},
    text::{parse_number, quote_text},
};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Encoding {
    Text,
    Binary { is_big_endian: bool },
}

pub(super) struct Tokens<'a> {
    rest: &'a [u8],
    pub encoding: Encoding,
    /// It stays at the end of the header in a binary file.
    pub line_number: u64,
}

fn describe_truncation() -> ParseError {
    ParseError::new("the file ends within a segment, so it is probably truncated")
}

impl<'a> Tokens<'a> {
    pub fn new(content: &'a [u8]) -> Self {
        Self { rest: content, encoding: Encoding::Text, line_number: 1 }
    }

    /// Returns the numbers of a header line, which is text in both forms.
    pub fn read_header_line(&mut self) -> ParseResult<Vec<f64>> {
        let end = memchr::memchr(b'\n', self.rest).ok_or_else(describe_truncation)?;
        let line = self.rest[..end].split(|&byte| byte == b'#').next().unwrap_or_default();
        let words = line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
        let numbers = words.map(parse_number).collect::<ParseResult<_>>()?;
        (self.rest, self.line_number) = (&self.rest[end + 1..], self.line_number + 1);
        Ok(numbers)
    }

    fn skip_blanks(&mut self) {
        let mut is_in_comment = false;
        while let (Encoding::Text, [byte, rest @ ..]) = (self.encoding, self.rest) {
            is_in_comment = *byte == b'#' || is_in_comment && *byte != b'\n';
            if !is_in_comment && !byte.is_ascii_whitespace() {
                break;
            }
            self.line_number += u64::from(*byte == b'\n');
            self.rest = rest;
        }
    }

    pub fn is_at_end(&mut self) -> bool {
        self.skip_blanks();
        self.rest.is_empty()
    }

    fn take_bytes(&mut self, count: usize) -> ParseResult<&'a [u8]> {
        self.rest.split_off(..count).ok_or_else(describe_truncation)
    }

    /// Each line of a complete file has a line break, so a number at the very end may have lost digits.
    fn read_word(&mut self) -> ParseResult<&'a [u8]> {
        self.skip_blanks();
        let length = self.rest.iter().position(|&byte| byte.is_ascii_whitespace() || byte == b'#');
        self.take_bytes(length.ok_or_else(describe_truncation)?)
    }

    /// Returns the bytes of a binary number in little-endian order, or `None` in a text file.
    fn read_binary<const N: usize>(&mut self) -> ParseResult<Option<[u8; N]>> {
        let Encoding::Binary { is_big_endian } = self.encoding else { return Ok(None) };
        let mut bytes = <[u8; N]>::try_from(self.take_bytes(N)?).expect("it took N bytes");
        if is_big_endian {
            bytes.reverse();
        }
        Ok(Some(bytes))
    }

    pub fn read_letter(&mut self) -> ParseResult<u8> {
        self.skip_blanks();
        Ok(self.take_bytes(1)?[0])
    }

    pub fn read_real(&mut self) -> ParseResult<f64> {
        match self.read_binary()?.map(f64::from_le_bytes) {
            Some(value) if value.is_nan() => bail!("expected a number, found NaN"),
            Some(value) => Ok(value),
            None => parse_number(self.read_word()?),
        }
    }

    pub fn read_integer(&mut self) -> ParseResult<f64> {
        self.read_binary()?
            .map_or_else(|| self.read_real(), |bytes| Ok(i32::from_le_bytes(bytes).into()))
    }

    pub fn read_short_integer(&mut self) -> ParseResult<f64> {
        self.read_binary()?
            .map_or_else(|| self.read_real(), |bytes| Ok(i16::from_le_bytes(bytes).into()))
    }

    /// Reads an index or a count below `limit`. `subject` names it in an error.
    pub fn read_index(&mut self, subject: &str, limit: usize) -> ParseResult<usize> {
        let value = self.read_integer()?;
        if value.fract() != 0.0 || !(0.0..limit as f64).contains(&value) {
            bail!("{subject} is {value}; expected an integer of at least 0 and below {limit}");
        }
        Ok(value as usize)
    }

    pub fn read_name(&mut self) -> ParseResult<&'a [u8]> {
        if self.encoding == Encoding::Text {
            return self.read_word();
        }
        let length = self.read_index("the length of a name", self.rest.len())?;
        self.take_bytes(length)
    }

    pub fn reject_letter<T>(letter: u8, expected: &str) -> ParseResult<T> {
        bail!("expected {expected}, found {}", quote_text(&[letter]))
    }
}
