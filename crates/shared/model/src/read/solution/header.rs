//! The header of a table, which says where the names and the values are.

use super::{records::Record, strip_comment};
use crate::read::{
    error::{ParseResult, bail},
    text::{is_invisible, quote_text},
};

/// By descending priority.
const NAME_LABELS: [&str; 7] =
    ["name", "variable", "var", "varname", "variable name", "variable_name", "column"];
/// The first has priority over the others.
const VALUE_LABELS: [&str; 7] = ["value", "val", "x", "varvalue", "solution", "level", "wert"];

pub(super) struct Header {
    pub name_index: usize,
    pub value_index: usize,
    /// The other cells that have a name label.
    pub other_name_indices: Vec<usize>,
    pub cell_count: usize,
    pub text: String,
}

/// Returns the index in `labels` and the cell index of each cell that has one of them, sorted.
fn find_labels(record: &Record, labels: &[&str]) -> Vec<(usize, usize)> {
    let find_label = |(index, cell)| {
        let cell = strip_comment(cell).trim_matches(is_invisible);
        // pandas numbers a repeated label: `name.1`.
        let stem = cell.split_once('.').filter(|(_, number)| number.parse::<u8>().is_ok());
        let cell = stem.map_or(cell, |(stem, _)| stem);
        Some((labels.iter().position(|label| cell.eq_ignore_ascii_case(label))?, index))
    };
    let mut cells: Vec<_> = record.iter_cells().filter_map(find_label).collect();
    cells.sort_unstable();
    cells
}

pub(super) fn is_header(record: &Record) -> bool {
    !find_labels(record, &NAME_LABELS).is_empty() && !find_labels(record, &VALUE_LABELS).is_empty()
}

/// Whether `record` may be the header of a data frame whose unlabelled index holds the names.
pub(super) fn is_index_header(record: &Record) -> bool {
    record.get_cell(0) == Some("") && !find_labels(record, &VALUE_LABELS).is_empty()
}

impl Header {
    /// `record` satisfies [`is_header`] or [`is_index_header`].
    pub fn parse_record(record: &Record) -> ParseResult<Self> {
        let (names, values) =
            (find_labels(record, &NAME_LABELS), find_labels(record, &VALUE_LABELS));
        let is_ambiguous = match values[..] {
            [(first, _), (second, _), ..] => first > 0 || second == 0 || names.len() > 1,
            _ => false,
        };
        if is_ambiguous || names.windows(2).any(|pair| pair[0].0 == pair[1].0) {
            bail!(
                "the header {} has several labels for the name or the value; label one cell \
                 \"name\" and one \"value\", and put further tables below the first",
                quote_text(record.text.as_bytes())
            );
        }
        Ok(Self {
            name_index: names.first().map_or(0, |&(_, index)| index),
            value_index: values[0].1,
            other_name_indices: names.iter().skip(1).map(|&(_, index)| index).collect(),
            cell_count: record.count_cells(),
            text: record.text.to_owned(),
        })
    }
}
