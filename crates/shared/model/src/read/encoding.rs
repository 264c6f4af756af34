//! The character encoding of a file, and names that differ only in their encoding.

use std::borrow::Cow;

use unicode_normalization::{UnicodeNormalization, is_nfc};

use super::{
    error::{ParseResult, bail},
    names::NameTable,
    text::{decode_text, quote_text},
};

/// Requires one encoding, UTF-8 or ISO-8859-1, of all text that it checks.
#[derive(Default)]
pub(super) struct FileEncoding {
    /// Whether the first text outside ASCII is UTF-8, and its quotation.
    first_text: Option<(bool, String)>,
}

impl FileEncoding {
    #[inline]
    pub fn check_text(&mut self, text: &[u8]) -> ParseResult {
        if text.is_ascii() {
            return Ok(());
        }
        let is_utf8 = str::from_utf8(text).is_ok();
        let (is_file_utf8, first_text) =
            self.first_text.get_or_insert_with(|| (is_utf8, quote_text(text)));
        if is_utf8 != *is_file_utf8 {
            let name_encoding = |is_utf8| if is_utf8 { "UTF-8" } else { "ISO-8859-1" };
            bail!(
                "{} is in {}, but {first_text} above is in {}; save the whole file in one encoding",
                quote_text(text),
                name_encoding(is_utf8),
                name_encoding(*is_file_utf8)
            );
        }
        Ok(())
    }
}

/// Returns the composed form (NFC) of `name`, in which `ü` is one character.
pub(crate) fn compose_name(name: &str) -> Cow<'_, str> {
    if name.is_ascii() || is_nfc(name) { name.into() } else { name.nfc().collect() }
}

/// The composed forms of those names of a [`NameTable`] that are not composed.
#[derive(Default)]
pub(super) struct ComposedNames(NameTable);

impl ComposedNames {
    /// Refuses a new `name` that is canonically equivalent to another one of `names`.
    #[inline]
    pub fn check_name(&mut self, name: &[u8], names: &NameTable) -> ParseResult {
        if name.is_ascii() {
            return Ok(());
        }
        let is_duplicate = match compose_name(&decode_text(name)) {
            Cow::Borrowed(_) => self.0.find_index(name).is_some(),
            Cow::Owned(composed) => {
                names.find_index(composed.as_bytes()).is_some()
                    || self.0.insert_name(composed.as_bytes())?.is_none()
            }
        };
        if is_duplicate {
            bail!(
                "{} differs from another name only in its combining characters; convert the file \
                 to the Unicode form NFC",
                quote_text(name)
            );
        }
        Ok(())
    }
}
