//! The solver that wrote a file, for the constructs whose meaning depends on it.

use super::text::split_words;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Writer {
    Cplex,
    Gurobi,
    Scip,
    Xpress,
}

/// The first words of each header comment.
const HEADER_COMMENTS: [(&str, Writer); 4] = [
    ("ENCODING=", Writer::Cplex),
    ("LP format - for model browsing.", Writer::Gurobi),
    ("SCIP STATISTICS", Writer::Scip),
    ("FICO Xpress", Writer::Xpress),
];

/// Returns the solver that writes `comment`, which is without its comment character.
pub(super) fn find_writer(comment: &[u8]) -> Option<Writer> {
    let is_match = |prefix: &str| {
        let mut words = split_words(comment);
        prefix.split(' ').all(|expected| {
            let start = words.next().and_then(|word| word.get(..expected.len()));
            start.is_some_and(|start| start.eq_ignore_ascii_case(expected.as_bytes()))
        })
    };
    HEADER_COMMENTS.into_iter().find(|(prefix, _)| is_match(prefix)).map(|(_, writer)| writer)
}

/// Returns the count in SCIP's comment `LABEL : COUNT`.
pub(super) fn parse_stated_count(comment: &[u8], label: &str) -> Option<usize> {
    match Vec::from_iter(split_words(comment).take(3))[..] {
        [word, b":", count] if word == label.as_bytes() => str::from_utf8(count).ok()?.parse().ok(),
        _ => None,
    }
}

/// Returns the type in the comment `[TYPE] <NAME>: ...`, which SCIP writes for a constraint that LP cannot state.
pub(super) fn parse_omitted_constraint(comment: &[u8]) -> Option<&[u8]> {
    let mut words = split_words(comment);
    let constraint_type = words.next()?.strip_prefix(b"[")?.strip_suffix(b"]")?;
    words.next()?.starts_with(b"<").then_some(constraint_type)
}
