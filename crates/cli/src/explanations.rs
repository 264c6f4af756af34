//! The text of `duals`, `conflict` and `pool`.

use shunter_client::{JobConflict, JobDuals, JobPool, NamedValue, format_count, format_objective};

use crate::output::format_table;

const MAX_ROW_COUNT: usize = 20;

fn format_first_rows<const N: usize>(
    header: [&str; N],
    rows: impl ExactSizeIterator<Item = [String; N]>,
) -> String {
    let hint = match rows.len() {
        0 => return String::new(),
        1..=MAX_ROW_COUNT => String::new(),
        row_count => format!("... (--json lists all {})\n", format_count(row_count)),
    };
    format!(
        "\n{}{hint}",
        format_table([header.map(String::from)].into_iter().chain(rows.take(MAX_ROW_COUNT)))
    )
}

fn format_largest_values(header: [&str; 2], values: &[NamedValue]) -> String {
    let mut values = Vec::from_iter(values);
    values.sort_by(|a, b| b.value.abs().total_cmp(&a.value.abs()));
    format_first_rows(
        header,
        values.into_iter().map(|entry| [entry.name.clone(), format_objective(Some(entry.value))]),
    )
}

pub fn describe_duals(duals: &JobDuals) -> String {
    let objective = format_objective(Some(duals.objective));
    let title = match duals.is_optimal {
        true => format!("The linear program has the optimum {objective}.\n"),
        false => {
            format!("These are estimates at the --time-limit, with the objective {objective}.\n")
        }
    };
    title
        + &format_largest_values(["ROW", "DUAL"], &duals.duals)
        + &format_largest_values(["VARIABLE", "REDUCED COST"], &duals.reduced_costs)
}

pub fn describe_conflict(conflict: &JobConflict) -> String {
    let title = match conflict.is_reduced {
        true => format!("Rows without a common solution: {}.\n", format_count(conflict.rows.len())),
        false => "The proof names no subset, so these are all rows.\n".to_owned(),
    };
    let groups = conflict.groups.iter().map(|group| {
        [format!("{}*", group.prefix), format_count(group.row_count), group.first_row.clone()]
    });
    let bounds = conflict.bounds.iter().map(|variable| {
        [variable.name.clone(), format_objective(variable.lower), format_objective(variable.upper)]
    });
    title
        + &format_first_rows(["ROWS", "COUNT", "FIRST"], groups)
        + &format_first_rows(["VARIABLE", "LOWER", "UPPER"], bounds)
}

pub fn describe_pool(pool: &JobPool) -> String {
    let rows = pool.solutions.iter().zip(1..).map(|(solution, rank)| {
        [
            format!("{rank}"),
            format_objective(Some(solution.objective)),
            format_count(solution.distance),
        ]
    });
    format_table([["RANK", "OBJECTIVE", "DISTANCE"].map(String::from)].into_iter().chain(rows))
}
