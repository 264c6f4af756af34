//! Numbers and names in text files.

use super::error::{ParseResult, bail};

/// A bound or right-hand side of this magnitude is infinite, as in HiGHS, SCIP and CPLEX.
pub(super) const INFINITY_THRESHOLD: f64 = 1e20;

/// 16 times the limit of the LP format and of Gurobi.
pub(crate) const MAX_NAME_BYTES: usize = 4096;
pub(crate) const MAX_QUOTED_BYTES: usize = 100;

/// Splits at spaces and control characters.
#[inline]
pub(crate) fn split_words(mut line: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        line = &line[line.iter().position(|&byte| byte > b' ')?..];
        let word;
        (word, line) = line.split_at(measure_word(line));
        Some(word)
    })
}

/// Returns the index of the first byte that is at most a space, testing 8 bytes at a time.
#[inline]
fn measure_word(text: &[u8]) -> usize {
    const ONES: u64 = u64::from_le_bytes([1; 8]);
    let (chunks, tail) = text.as_chunks::<8>();
    for (index, &chunk) in chunks.iter().enumerate() {
        // The subtraction sets the high bit of the first byte below 0x21; later bytes do not matter.
        let chunk = u64::from_le_bytes(chunk);
        let separators = chunk.wrapping_sub(0x21 * ONES) & !chunk & (0x80 * ONES);
        if separators != 0 {
            return 8 * index + separators.trailing_zeros() as usize / 8;
        }
    }
    8 * chunks.len() + tail.iter().position(|&byte| byte <= b' ').unwrap_or(tail.len())
}

/// Whether `word` is one of `keywords`, in any letter case.
pub(crate) fn is_keyword(word: &[u8], keywords: &[&str]) -> bool {
    keywords.iter().any(|keyword| word.eq_ignore_ascii_case(keyword.as_bytes()))
}

/// Parses a decimal number or an infinity, but not NaN. Fortran's `1.0D3` is accepted.
#[inline]
pub(crate) fn parse_number(word: &[u8]) -> ParseResult<f64> {
    match *word {
        [digit @ b'1'..=b'9'] => return Ok(f64::from(digit - b'0')),
        [b'-', digit @ b'1'..=b'9'] => return Ok(-f64::from(digit - b'0')),
        _ => {}
    }
    let parse_fortran = || {
        let exponent = word.iter().position(|byte| byte.eq_ignore_ascii_case(&b'd'))?;
        fast_float2::parse([&word[..exponent], b"e", &word[exponent + 1..]].concat()).ok()
    };
    match fast_float2::parse::<f64, _>(word).ok().or_else(parse_fortran) {
        Some(value) if !value.is_nan() => Ok(value),
        _ => bail!("{} is not a number", quote_text(word)),
    }
}

#[inline]
pub(crate) fn check_coefficient(value: f64) -> ParseResult<f64> {
    if value.is_nan() || value.abs() >= INFINITY_THRESHOLD {
        bail!("coefficient {value:e} is too large; the magnitude must be below 1e20");
    }
    Ok(value)
}

pub(crate) fn normalize_bound(value: f64) -> f64 {
    if value.abs() >= INFINITY_THRESHOLD { f64::INFINITY.copysign(value) } else { value }
}

/// Rejects the bounds that no real number meets and that [`crate::Problem`] cannot represent.
pub(crate) fn check_bounds(lower: f64, upper: f64, name: &[u8]) -> ParseResult {
    if !(lower < f64::INFINITY && upper > f64::NEG_INFINITY) {
        let name = quote_text(name);
        bail!("{name} has the bounds [{lower}, {upper}]; a magnitude of 1e20 or more is infinite");
    }
    Ok(())
}

/// Decodes UTF-8, or else ISO-8859-1, which CPLEX writes.
pub(crate) fn decode_text(bytes: impl Into<Vec<u8>>) -> String {
    String::from_utf8(bytes.into())
        .unwrap_or_else(|error| error.as_bytes().iter().map(|&byte| char::from(byte)).collect())
}

/// Quotes input for a message: shortened, and with control characters escaped.
pub(crate) fn quote_text(bytes: &[u8]) -> String {
    let prefix = &bytes[..bytes.len().min(MAX_QUOTED_BYTES)];
    // The cut may split a character of UTF-8.
    let text = match str::from_utf8(prefix) {
        Err(error) if error.error_len().is_none() && prefix.len() < bytes.len() => {
            decode_text(&prefix[..error.valid_up_to()])
        }
        _ => decode_text(prefix),
    };
    format!("{text:?}{}", if bytes.len() > MAX_QUOTED_BYTES { "..." } else { "" })
}

/// Whether `character` is a space, a control character or has no width.
pub(crate) fn is_invisible(character: char) -> bool {
    character.is_whitespace()
        || character.is_ascii_control()
        || matches!(
            character,
            '\u{ad}' | '\u{34f}' | '\u{61c}' | '\u{180e}' | '\u{2800}' | '\u{3164}'
        )
        || matches!(character, '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}')
        || matches!(character, '\u{2060}'..='\u{206f}' | '\u{fe00}'..='\u{fe0f}' | '\u{feff}')
}

pub(crate) fn reject_character<T>(text: &[u8], character: char) -> ParseResult<T> {
    bail!(
        "{} contains the invisible or non-breaking character U+{:04X}; remove it or use an \
         ordinary space",
        quote_text(text),
        u32::from(character)
    )
}

#[inline]
pub(crate) fn check_name_length(name: &[u8]) -> ParseResult {
    if name.len() > MAX_NAME_BYTES {
        let (name, length) = (quote_text(name), name.len());
        bail!("the name {name} has {length} bytes, which exceeds the limit of {MAX_NAME_BYTES}");
    }
    Ok(())
}

/// Refuses a name that looks like another name. A space between its visible characters is allowed.
#[inline]
pub(crate) fn check_visible(name: &[u8]) -> ParseResult {
    if name.is_ascii() {
        return Ok(());
    }
    let text = decode_text(name);
    let edges = text.chars().take(1).chain(text.chars().next_back());
    let mut characters = edges.chain(text.chars().filter(|character| !character.is_whitespace()));
    characters.find(|&c| is_invisible(c)).map_or(Ok(()), |c| reject_character(name, c))
}

/// Fails if `line` has an invisible character outside ASCII, which explains a syntax error in it.
pub(crate) fn check_line_spacing(line: &[u8]) -> ParseResult {
    if line.is_ascii() {
        return Ok(());
    }
    let character = decode_text(line).chars().find(|&c| !c.is_ascii() && is_invisible(c));
    character.map_or(Ok(()), |character| reject_character(line.trim_ascii(), character))
}
