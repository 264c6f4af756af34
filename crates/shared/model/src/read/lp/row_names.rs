//! Unique names for rows whose label is missing or repeated. A space keeps them distinct from labels.

use crate::read::names::NameTable;

const ROW_NUMBER_PREFIX: &str = " (row ";

/// Returns the name of the row that follows those of `names`.
pub(super) fn create_row_name(label: Option<Vec<u8>>, names: &NameTable) -> Vec<u8> {
    let row_number = names.count_names() + 1;
    let Some(mut name) = label else { return format!("unnamed {row_number}").into() };
    if names.find_index(&name).is_some() {
        name.extend(format!("{ROW_NUMBER_PREFIX}{row_number})").bytes());
    }
    name
}

/// Returns the label that the row `name` shares with an earlier row of its file, if any.
pub fn get_repeated_label(name: &str) -> Option<&str> {
    Some(name.strip_suffix(')')?.rsplit_once(ROW_NUMBER_PREFIX)?.0)
}
