//! Detects choices: rows that allow at most one of their binary columns.

use shunter_model::Problem;
use shunter_parallel::map_indices;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ChoiceKind {
    ExactlyOne,
    AtMostOne,
}

/// The kind of each row of a problem that is a choice.
pub(crate) struct Choices(Vec<Option<ChoiceKind>>);

impl Choices {
    pub fn detect(problem: &Problem) -> Self {
        Self(map_indices(problem.row_count(), |row| classify_row(problem, row)))
    }

    pub fn get_kind(&self, row: usize) -> Option<ChoiceKind> {
        self.0[row]
    }
}

/// Returns whether `column` is integer, and has no values other than 0 and 1.
pub(crate) fn is_binary(problem: &Problem, column: usize) -> bool {
    problem.is_integer[column]
        && problem.column_lower[column] > -1.0
        && problem.column_upper[column] < 2.0
}

/// Accepts any multiple of `sum(x) <= 1` and `sum(x) = 1`, also with an allowance in its sides.
fn classify_row(problem: &Problem, row: usize) -> Option<ChoiceKind> {
    let entries = problem.get_row(row);
    let &coefficient = entries.values.first()?;
    let (lower, upper) = match coefficient > 0.0 {
        true => (problem.row_lower[row], problem.row_upper[row]),
        false => (-problem.row_upper[row], -problem.row_lower[row]),
    };
    // The margin keeps the comparison true for the decimals that the numbers stand for.
    let is_choice = (coefficient.abs()..1.5 * coefficient.abs()).contains(&upper)
        && entries.iter().all(|(column, value)| value == coefficient && is_binary(problem, column));
    is_choice.then_some(if lower > 0.0 { ChoiceKind::ExactlyOne } else { ChoiceKind::AtMostOne })
}
