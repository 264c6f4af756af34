//! Tells column names from expressions and lists that the LP format cannot state.
//!
//! The format has no declarations, so any word is a valid new column: without these checks, `a/2`
//! or `(a` would silently change the model.

use std::cmp::Ordering;

use crate::read::{
    error::{ParseResult, bail},
    names::NameTable,
    text::{
        check_name_length, decode_text, is_invisible, parse_number, quote_text, reject_character,
        split_words,
    },
};

const TYPOGRAPHIC_OPERATORS: &str = "−≤≥≦≧≠×·⋅∙∗÷⁄²³½¼¾＋－＝＜＞，；：（）";
const FUNCTION_NAMES: [&str; 8] = ["abs", "min", "max", "sum", "sqrt", "exp", "log", "pow"];
/// U+0096 is the en dash of Windows-1252.
const DASHES: &str = "‐‑‒–—\u{96}";
const PARENTHESES_CAUSE: &str =
    "the LP format has no parentheses in expressions, so multiply them out";

pub(super) fn is_plain_name(name: &[u8]) -> bool {
    !name[0].is_ascii_digit()
        && name.iter().all(|&byte| byte.is_ascii_alphanumeric() || byte == b'_')
}

/// Whether `word` could be one name with hyphens, such as `ICE-1`.
pub(super) fn is_hyphenated(word: &[u8]) -> bool {
    let pieces = word.split(|&byte| byte == b'-');
    word.contains(&b'-')
        && !word[0].is_ascii_digit()
        && pieces.into_iter().all(|piece| !piece.is_empty())
        && !word.iter().any(|byte| b"+<>=:".contains(byte))
}

pub(super) fn describe_hyphenated(word: &[u8]) -> String {
    format!(
        "{} is either a name with a hyphen or a subtraction; put spaces around the minus sign, \
         rename the column, or use MPS",
        quote_text(word)
    )
}

/// Refuses the first word of `text`. Solvers keep a backslash in a name, although it starts a comment.
pub(super) fn reject_backslash(text: &[u8]) -> ParseResult {
    bail!(
        "{} is either a name with a backslash or contains a comment; put spaces around the backslash, \
         rename the column or row, or use MPS",
        quote_text(split_words(text).next().unwrap_or_default())
    )
}

/// Whether the first word of `line` is a label with a backslash. An unindented comment is none.
pub(super) fn has_label_with_backslash(line: &[u8]) -> bool {
    split_words(line).next().is_some_and(|word| word.ends_with(b":") && word.contains(&b'\\'))
        && !line.starts_with(b"\\")
}

/// Checks the sign at the start of `rest`, which follows a sign or a number. Gurobi keeps the sign at the start of a
/// name, and writes a space after an operator.
pub(super) fn check_gurobi_sign(rest: &[u8]) -> ParseResult {
    let word = split_words(rest).next().unwrap_or_default();
    if word.get(1).is_some_and(|byte| !byte.is_ascii_digit() && *byte != b'.') {
        bail!(
            "{} is either a name or a sign and a name; put a space after the sign, rename the column, or use MPS",
            quote_text(word)
        );
    }
    Ok(())
}

/// Checks the sign at the start of `rest`, which follows the name at the end of `head`. SCIP keeps the spaces of
/// a name, and writes each term as `+1 name`.
pub(super) fn check_scip_sign(head: &[u8], rest: &[u8]) -> ParseResult {
    let is_signed_number = |word: &[u8]| b"+-".contains(&word[0]) && parse_number(word).is_ok();
    let mut words = head.rsplit(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    let (Some(name), Some(coefficient)) = (words.next(), words.next()) else { return Ok(()) };
    let is_next_name = |word: &[u8]| {
        let closes_name = has_excess_closing_bracket(word) && !is_balanced(&decode_text(name));
        !b"+-<>=".contains(&word[0]) && !closes_name
    };
    // Only the objective's constant lacks a name, and it ends its line.
    let mut term = split_words(rest);
    let is_term = term.next().is_some_and(is_signed_number) && term.next().is_none_or(is_next_name);
    if !is_term && is_signed_number(coefficient) {
        bail!(
            "the sign after {} either continues a name with spaces or starts a typed term; rename the \
             column, or write the term as SCIP does, such as -1 x",
            quote_text(name)
        );
    }
    Ok(())
}

/// Splits `text` at the `separators` that are outside brackets.
fn split_outside_brackets(text: &str, is_separator: impl Fn(char) -> bool) -> Vec<&str> {
    let mut depth = 0;
    text.split(|character| {
        depth += i32::from("([{".contains(character)) - i32::from(")]}".contains(character));
        depth == 0 && is_separator(character)
    })
    .collect()
}

fn is_number(text: &str) -> bool {
    parse_number(text.as_bytes()).is_ok()
}

fn is_function(text: &str) -> bool {
    FUNCTION_NAMES.contains(&text.to_lowercase().as_str())
}

fn is_operator(character: char) -> bool {
    "+-*/^<>=".contains(character) || !character.is_ascii() && DASHES.contains(character)
}

/// Replaces the parentheses of `text` by `*`, except those of an index, which follows a name as in `open(1)`.
fn flatten_groups(text: &str) -> String {
    let (mut flat_text, mut index_depth) = (String::new(), 0);
    for segment in text.split_inclusive(['(', ')']) {
        flat_text.push_str(segment);
        if let Some(head) = segment.strip_suffix('(') {
            let factor = head.rsplit(is_operator).next().unwrap_or_default();
            if index_depth > 0 || !(factor.is_empty() || is_number(factor) || is_function(factor)) {
                index_depth += 1;
                continue;
            }
        } else if !segment.ends_with(')') {
            continue;
        } else if index_depth > 0 {
            index_depth -= 1;
            continue;
        }
        flat_text.replace_range(flat_text.len() - 1.., "*");
    }
    flat_text
}

/// Yields the text before, within and after each pair of parentheses that no other pair encloses.
fn iterate_groups(text: &str) -> impl Iterator<Item = [&str; 3]> {
    let (mut depth, mut start) = (0_usize, 0);
    text.match_indices(['(', ')']).filter_map(move |(index, bracket)| {
        if bracket == "(" {
            start = if depth == 0 { index } else { start };
            depth += 1;
            return None;
        }
        depth = depth.checked_sub(1)?;
        (depth == 0).then(|| [&text[..start], &text[start + 1..index], &text[index + 1..]])
    })
}

/// Returns `Greater` if `text` has more opening brackets than closing ones.
fn compare_bracket_counts(text: &str) -> Ordering {
    text.matches(['(', '[', '{']).count().cmp(&text.matches([')', ']', '}']).count())
}

fn is_balanced(text: &str) -> bool {
    compare_bracket_counts(text).is_eq()
}

/// Whether `name` can be the last term of a sum in brackets.
pub(super) fn has_excess_closing_bracket(name: &[u8]) -> bool {
    !is_plain_name(name) && compare_bracket_counts(&decode_text(name)).is_lt()
}

/// Checks a name at its first occurrence. The flags are those of the lexer.
pub(super) fn check_new_name(
    name: &[u8],
    is_generated: bool,
    has_writer_comment: bool,
) -> ParseResult {
    check_name_length(name)?;
    let text = decode_text(name);
    if let Some(character) = text.chars().find(|&character| is_invisible(character)) {
        return reject_character(name, character);
    }
    let is_operator = |&(index, character): &(usize, char)| {
        let is_at_edge = index == 0 || index + character.len_utf8() == text.len();
        !character.is_ascii()
            && (TYPOGRAPHIC_OPERATORS.contains(character) && (index == 0 || !is_generated)
                || DASHES.contains(character) && is_at_edge)
    };
    if let Some((_, character)) = text.char_indices().find(is_operator) {
        bail!(
            "{} contains {character:?} (U+{:04X}); write numbers and operators in ASCII",
            quote_text(name),
            u32::from(character)
        );
    }
    let is_division =
        || split_outside_brackets(&text, |c| c == '/')[1..].iter().any(|p| is_number(p));
    let cause = if text.starts_with([',', ';']) || text.ends_with([',', ';']) {
        "the LP format separates names by spaces, without commas or semicolons"
    } else if text.starts_with("//") || text.starts_with("/*") || text == "#" {
        "a comment starts with a backslash"
    } else if !has_writer_comment && !is_balanced(&text)
        || !is_generated && text.starts_with(['(', '{'])
    {
        PARENTHESES_CAUSE
    } else if text.starts_with('/') || text.ends_with('/') || !is_generated && is_division() {
        "the LP format has no division, so write a decimal coefficient before the column"
    } else if !is_generated && text.starts_with('|') && text.ends_with('|') {
        "the LP format has no absolute value, so write one row for each sign"
    } else if text.bytes().all(|byte| byte.is_ascii_punctuation() && byte != b'_') {
        "it has no letter or digit"
    } else {
        return Ok(());
    };
    bail!("{} is not a column name; {cause}", quote_text(name))
}

/// Refuses a name that is also an expression or a list of other `columns`. Solvers keep symbols
/// such as `$` in names, so with `has_writer_comment` only the operators among them count.
/// `has_closing_name` says whether a column has an excess closing bracket.
pub(super) fn check_compound_name(
    name: &[u8],
    columns: &NameTable,
    has_writer_comment: bool,
    has_closing_name: bool,
) -> ParseResult {
    let text = decode_text(name);
    let is_column = |piece: &str| piece != text && columns.find_index(piece.as_bytes()).is_some();
    let is_term = |piece: &str| {
        let is_symbol =
            |c: char| "!~|".contains(c) || !has_writer_comment && "$€£.#?&%".contains(c);
        let strip_number =
            |text| str::trim_start_matches(text, |c: char| c.is_ascii_digit() || ".%".contains(c));
        let symbolless = strip_number(piece.trim_start_matches(is_symbol)).trim_matches(is_symbol);
        is_column(strip_number(piece)) || is_column(symbolless)
    };
    let is_expression = |pieces: &[&str]| {
        pieces.iter().any(|piece| is_term(piece))
            && pieces.iter().all(|piece| piece.is_empty() || is_number(piece) || is_term(piece))
    };
    let is_factor = |piece: &str| {
        !piece.starts_with(char::is_alphabetic) && (piece.is_empty() || is_number(piece))
    };
    let is_product = iterate_groups(&text).any(|[head, sum, tail]| {
        let has_factors = match sum.contains(is_operator) {
            true => {
                (is_factor(head) || is_term(head))
                    && (tail.is_empty() || tail.starts_with('(') || is_term(tail))
            }
            false => is_factor(head) && tail.is_empty(),
        };
        has_factors && is_expression(&split_outside_brackets(sum, is_operator))
    });
    let is_call = text.strip_suffix(')').and_then(|text| text.split_once('(')).is_some_and(
        |(function, arguments)| {
            is_function(function)
                && is_expression(&split_outside_brackets(arguments, |c| c == ',' || is_operator(c)))
        },
    );
    let has_outer_operator = split_outside_brackets(&text, is_operator).len() > 1;
    let is_nested_expression = (has_outer_operator
        || text.starts_with('(') && text.contains(is_operator))
        && [text.replace(['(', ')'], "*"), flatten_groups(&text)].iter().any(|flat_text| {
            let mut pieces = split_outside_brackets(flat_text, is_operator);
            pieces.retain(|piece| !is_function(piece));
            is_expression(&pieces)
        });
    // The first and the last term of a sum in parentheses, which somebody has typed into a solver's file.
    let is_opening_term = has_closing_name
        && compare_bracket_counts(&text).is_gt()
        && [text.split_once(['(', '[', '{']), text.rsplit_once('(')].into_iter().flatten().any(
            |(factor, term)| {
                let is_factor = |piece: &str| {
                    piece.is_empty() || is_number(piece) || is_function(piece) || is_term(piece)
                };
                factor.split(is_operator).all(is_factor) || term.split(is_operator).any(is_term)
            },
        );
    let is_closing_term = !is_balanced(&text)
        && text.ends_with(')')
        && is_expression(&Vec::from_iter(text.trim_end_matches(')').split(is_operator)));
    if is_opening_term || is_closing_term {
        bail!("{} is not a column name; {PARENTHESES_CAUSE}", quote_text(name));
    }
    if is_product
        || is_call
        || is_nested_expression
        || is_expression(&split_outside_brackets(&text, is_operator))
    {
        bail!(
            "{} is either a column name or an expression of other columns; write each term as \
             SIGN COEFFICIENT COLUMN with spaces, rename the column, or use MPS",
            quote_text(name)
        );
    }
    // Zimpl and CPLEX append `#` and a number to a name.
    if let Some((head, remark)) = text.split_once('#').filter(|_| !has_writer_comment)
        && is_column(head)
        && remark.starts_with(char::is_alphabetic)
    {
        bail!("{} is not a column name; a comment starts with a backslash", quote_text(name));
    }
    if split_outside_brackets(&text, |c| c == ',' || c == ';').into_iter().all(is_column) {
        bail!("{} is a list of columns; separate them by spaces", quote_text(name));
    }
    Ok(())
}
