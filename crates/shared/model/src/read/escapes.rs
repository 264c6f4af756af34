//! The escapes that Xpress writes in the names of LP, MPS and solution files.

use super::{
    draft::ModelDraft,
    error::{ParseResult, bail},
    text::{check_visible, quote_text},
};

/// Returns the escape character if `comment`, without its marker, declares one.
pub(super) fn parse_escape_comment(comment: &[u8]) -> Option<u8> {
    const PREFIX: &[u8] = b"Names escaped using:";
    let (prefix, rest) = comment.trim_ascii().split_at_checked(PREFIX.len())?;
    match rest.trim_ascii() {
        &[byte] if prefix.eq_ignore_ascii_case(PREFIX) => Some(byte),
        _ => None,
    }
}

/// With `@` as `escape_byte`, removes the prefix `@_` and replaces `@2D` by `-`. A name stays
/// escaped if a solution file cannot hold the result, such as a name with a line break.
pub(super) fn unescape_name(escaped_name: &[u8], escape_byte: u8) -> Vec<u8> {
    let text = escaped_name.strip_prefix(&[escape_byte, b'_']).unwrap_or(escaped_name);
    let mut pieces = text.split(|&byte| byte == escape_byte);
    let mut name = pieces.next().unwrap_or_default().to_vec();
    for piece in pieces {
        let digits = piece.get(..2).and_then(|digits| str::from_utf8(digits).ok());
        let byte = digits.and_then(|digits| u8::from_str_radix(digits, 16).ok());
        name.push(byte.unwrap_or(escape_byte));
        name.extend(&piece[if byte.is_some() { 2 } else { 0 }..]);
    }
    let is_representable = !name.is_empty()
        && name.trim_ascii() == name
        && !name.iter().any(u8::is_ascii_control)
        && check_visible(&name).is_ok();
    if is_representable { name } else { escaped_name.to_vec() }
}

impl ModelDraft {
    pub fn unescape_names(&mut self, escape_byte: u8) -> ParseResult {
        for names in [&mut self.column_names, &mut self.row_names] {
            let escaped_names = std::mem::take(names);
            for index in 0..escaped_names.count_names() {
                let name = unescape_name(escaped_names.get_name(index), escape_byte);
                self.encoding.check_text(&name)?;
                if names.insert_name(&name)?.is_none() {
                    bail!("{} occurs both with and without escapes", quote_text(&name));
                }
            }
        }
        for set in &mut self.logic.sets {
            set.name = unescape_name(&set.name, escape_byte);
        }
        Ok(())
    }
}
