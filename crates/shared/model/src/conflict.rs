//! The message of an infeasible job.

const MAX_NAMED_ROWS: usize = 20;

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
    format!("{method} proved infeasibility from the rows {}{rest}", names.join(", "))
}
