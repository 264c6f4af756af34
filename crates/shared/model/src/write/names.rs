//! Names in written MPS. A name is changed only if a reader would take it for something else.

use std::borrow::Cow;

use foldhash::HashSet;

use crate::{Logic, Model, read::text::is_keyword};

/// HiGHS takes any line that starts with one of these for a section header.
const SECTIONS_WITH_ARGUMENT: [&str; 5] = ["NAME", "OBJSENSE", "QCMATRIX", "QSECTION", "CSECTION"];

pub(super) fn list_row_names(model: &Model) -> Vec<Cow<'_, str>> {
    replace_invalid_names(&model.row_names, |_, name| name.eq_ignore_ascii_case("'MARKER'"))
}

pub(super) fn list_column_names<'a>(model: &'a Model, logic: &Logic) -> Vec<Cow<'a, str>> {
    let members: HashSet<usize> = logic.sets.iter().flat_map(|set| &set.columns).copied().collect();
    // SCIP and Xpress take such a member for the header of a set.
    let is_reserved = |column, name: &str| {
        matches!(name, "S1" | "S2") && members.contains(&column)
            || is_keyword(name.as_bytes(), &SECTIONS_WITH_ARGUMENT)
    };
    replace_invalid_names(&model.column_names, is_reserved)
}

/// Returns a name that is not a weight or a comment.
pub(super) fn convert_set_name(name: &str) -> String {
    let name = replace_whitespace(name);
    let starts_with_letter = name.starts_with(|c: char| c.is_alphabetic() || c == '_');
    if starts_with_letter && name.parse::<f64>().is_err() { name } else { format!("set_{name}") }
}

/// Appends `_` to `stem` until it is none of `names`.
pub(super) fn find_unused_name(stem: &str, names: &[Cow<str>]) -> String {
    let similar_names: HashSet<&str> =
        names.iter().map(|name| &**name).filter(|name| name.starts_with(stem)).collect();
    let mut name = stem.to_owned();
    while similar_names.contains(name.as_str()) {
        name.push('_');
    }
    name
}

fn replace_whitespace(name: &str) -> String {
    name.replace(|character: char| character <= ' ', "_")
}

fn replace_invalid_names(
    names: &[String],
    is_reserved: impl Fn(usize, &str) -> bool,
) -> Vec<Cow<'_, str>> {
    let is_valid = |index: usize| {
        let name = &names[index];
        // `$` starts a comment.
        !name.is_empty()
            && !name.starts_with('$')
            && name.bytes().all(|byte| byte > b' ')
            && !is_reserved(index, name)
    };
    let mut result: Vec<Cow<str>> = names.iter().map(Cow::from).collect();
    if (0..names.len()).all(is_valid) {
        return result;
    }
    let mut used_names: HashSet<String> = names.iter().cloned().collect();
    for index in (0..names.len()).filter(|&index| !is_valid(index)) {
        let mut replacement = replace_whitespace(&names[index]);
        if replacement.starts_with('$') {
            replacement.insert(0, '_');
        }
        while !used_names.insert(replacement.clone()) {
            replacement.push('_');
        }
        result[index] = replacement.into();
    }
    result
}
