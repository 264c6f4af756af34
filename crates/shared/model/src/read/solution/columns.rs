//! The columns that the text of a solution file names.

use std::borrow::Cow;

use foldhash::{HashMap, HashSet};

use super::{numbers::is_value, table::DELIMITERS};
use crate::{
    Model,
    read::{
        encoding::compose_name,
        text::{MAX_NAME_BYTES, is_invisible},
    },
};

/// What people type around a name in a solution file.
pub(super) const NAME_DELIMITERS: [char; 7] = [',', ';', ':', '=', '"', '\'', '{'];

pub(super) struct ColumnIndex<'a> {
    names: HashSet<&'a str>,
    /// The names that are not in the composed form of Unicode, by that form.
    decomposed_names: HashMap<String, &'a str>,
}

fn split_outside_quotes(line: &str, delimiter: char) -> impl Iterator<Item = &str> {
    let mut is_quoted = false;
    line.split(move |character| {
        is_quoted ^= character == '"';
        character == delimiter && (!is_quoted || delimiter == '"')
    })
}

impl<'a> ColumnIndex<'a> {
    pub fn new(model: &'a Model) -> Self {
        let names = model.column_names.iter().map(String::as_str);
        let index_name = |name| match compose_name(name) {
            Cow::Owned(composed) => Some((composed, name)),
            Cow::Borrowed(_) => None,
        };
        Self {
            names: names.clone().collect(),
            decomposed_names: names.filter_map(index_name).collect(),
        }
    }

    /// Returns the model's spelling of `name`, which may differ in its combining characters.
    pub fn find_column(&self, name: &str) -> Option<&'a str> {
        self.names.get(name).copied().or_else(|| {
            let is_candidate = name.len() <= 3 * MAX_NAME_BYTES && !name.is_ascii();
            let composed = is_candidate.then(|| compose_name(name))?;
            self.names.get(&*composed).or_else(|| self.decomposed_names.get(&*composed)).copied()
        })
    }

    pub fn is_column(&self, name: &str) -> bool {
        self.find_column(name).is_some()
    }

    /// As [`Self::find_column`], apart from CSV quoting, invisible characters and surrounding
    /// punctuation.
    pub fn find_typed_column(&self, text: &str) -> Option<&'a str> {
        let text = text.trim();
        let find_quoted_column =
            || self.find_column(&text.strip_prefix('"')?.strip_suffix('"')?.replace("\"\"", "\""));
        self.find_column(text).or_else(find_quoted_column).or_else(|| {
            match text.contains(is_invisible) {
                true => {
                    self.find_column(text.replace(is_invisible, "").trim_matches(NAME_DELIMITERS))
                }
                false => self.find_column(text.trim_matches(NAME_DELIMITERS)),
            }
        })
    }

    /// Whether `line` has a column and a value as cells between `delimiter`s.
    pub fn has_entry(&self, line: &str, delimiter: char) -> bool {
        let split_cells = || split_outside_quotes(line, delimiter).filter(|cell| !cell.is_empty());
        line.contains(delimiter)
            && split_cells().any(|cell| is_value(cell.trim().trim_matches('"')))
            && split_cells().any(|cell| self.find_typed_column(cell).is_some())
    }

    /// Returns a column that `line` starts with, or has as a cell under any delimiter.
    pub fn find_cell(&self, line: &str) -> Option<&'a str> {
        let find_split_cell = |delimiter: char| {
            let head = line.rsplit_once(delimiter)?.0;
            let mut cells =
                split_outside_quotes(line, delimiter).chain([head]).filter(|cell| !cell.is_empty());
            cells.find_map(|cell| self.find_typed_column(cell))
        };
        let heads = [
            Some(line),
            line.split_whitespace().next(),
            line.split_once(':').map(|(head, _)| head),
            line.rsplit_once(char::is_whitespace).map(|(head, _)| head),
        ];
        (heads.into_iter().flatten().find_map(|head| self.find_typed_column(head)))
            .or_else(|| DELIMITERS.into_iter().chain(['=', '"']).find_map(find_split_cell))
    }
}
