//! The message of an infeasible job: a sentence for the user, then the indices of all its rows.

const MAX_NAMED_ROWS: usize = 20;
/// No name contains a line break.
const INDEX_MARKER: &str = "\nrow indices:";

/// `method` is what proved that `rows` have no solution.
pub fn describe_conflict(method: &str, row_names: &[String], rows: &[usize]) -> String {
    let names: Vec<_> =
        rows.iter().filter_map(|&row| row_names.get(row).cloned()).take(MAX_NAMED_ROWS).collect();
    if names.is_empty() {
        return format!("{method} proved infeasibility");
    }
    let rest = match rows.len() - names.len() {
        0 => String::new(),
        count => format!(" and {count} more"),
    };
    let (names, indices) = (names.join(", "), rows.iter().map(|row| format!(" {row}")));
    let indices = String::from_iter(indices);
    format!("{method} proved infeasibility from the rows {names}{rest}{INDEX_MARKER}{indices}")
}

/// Returns the text for the user in any job's `message`, and the rows that follow it.
pub fn split_conflict(message: &str) -> (&str, impl Iterator<Item = usize>) {
    let (text, indices) = message.split_once(INDEX_MARKER).unwrap_or((message, ""));
    (text, indices.split(' ').filter_map(|index| index.parse().ok()))
}
