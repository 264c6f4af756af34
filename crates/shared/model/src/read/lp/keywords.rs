//! The section keywords of the CPLEX LP format.

use crate::read::{
    error::{NONLINEAR, PARTIAL_INTEGERS},
    text::{decode_text, is_keyword},
};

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
    GeneralConstraints,
    PiecewiseCosts,
    Unsupported(&'static str),
    End,
}

/// Longer keywords precede their prefixes.
const KEYWORDS: [(&[&str], Section); 16] = [
    (&["minimize", "minimise", "minimum", "min"], Section::Minimize),
    (&["maximize", "maximise", "maximum", "max"], Section::Maximize),
    (&["subject to", "such that", "s.t.", "st.", "st"], Section::Constraints),
    (&["lazy constraints 1", "lazy constraints 2", "lazy constraints 3"], Section::Constraints),
    (&["lazy constraints", "user cuts", "delayed rows", "model cuts"], Section::Constraints),
    (&["bounds", "bound"], Section::Bounds),
    (&["general constraints", "genconstrs"], Section::GeneralConstraints),
    (&["pwlobj"], Section::PiecewiseCosts),
    (&["pwl"], Section::Unsupported(NONLINEAR)),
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

pub(super) const KEYWORD_WITH_COLON: &str =
    "a section keyword takes no colon; remove the colon or, if this is a row, rename it";

/// A section keyword at the start of a line. It may still be a column with that name.
#[derive(Clone, Copy)]
pub(super) struct Keyword {
    pub section: Section,
    pub is_alone_and_unindented: bool,
    pub end: usize,
}

/// Returns the keyword that `line` starts with, unless what follows shows that it is a name.
pub(super) fn find_keyword(line: &[u8]) -> Option<Keyword> {
    let text = line.trim_ascii_start();
    // Most lines start with a sign or an indexed name, which no keyword does.
    if text
        .iter()
        .find(|byte| !byte.is_ascii_alphabetic())
        .is_some_and(|byte| b"_:+".contains(byte))
    {
        return None;
    }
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

/// Whether `word`, which names no column, is a misspelled keyword, or an abbreviation of Xpress for
/// another section than `section`.
pub(super) fn resembles_keyword(word: &[u8], section: Section) -> bool {
    const MAX_KEYWORD_BYTES: usize = 20;
    let is_word = word.iter().all(|&byte| byte.is_ascii_alphabetic() || b".-".contains(&byte));
    if !is_word || word.len() > MAX_KEYWORD_BYTES {
        return false;
    }
    let text = decode_text(word).to_ascii_lowercase();
    let is_similar = |keyword: &&str| {
        keyword.len() >= 5 && strsim::damerau_levenshtein(keyword, &text) <= keyword.len() / 4
    };
    is_keyword(word, &["s.c.", "s.i.", "p.i.", "free"])
        || section != Section::Integers && is_keyword(word, &["gens", "ints"])
        || section != Section::Binaries && is_keyword(word, &["bins"])
        || KEYWORDS.iter().any(|(keywords, _)| keywords.iter().any(is_similar))
}

pub(super) fn strip_comment(line: &[u8]) -> &[u8] {
    &line[..memchr::memchr(b'\\', line).unwrap_or(line.len())]
}

#[inline]
pub(super) fn strip_words<'a>(text: &'a [u8], keyword: &str) -> Option<&'a [u8]> {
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
