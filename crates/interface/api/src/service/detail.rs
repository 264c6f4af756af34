//! The field `detail` of a status: the job's message, and what its tolerances had to do with its result.

use shunter_client::{JobState, ModelSummary};
use shunter_reformulate::JobModel;

use super::{
    start::{list_examples, select_examples},
    status::JobMetadata,
};

const COMPLETE_FIXING_NOTE: &str = "--fix lists every variable, so the tolerance of `shunter check` decides whether that point is feasible";

/// Returns the number of rows and columns with an allowance, and the first of their names.
pub fn list_allowance_names(model: &JobModel) -> (usize, Vec<String>) {
    let (sides, linear) = (&model.literal_sides, &model.linear);
    let columns = sides.columns.iter().filter(|&&(column, lower, upper)| {
        linear.problem.column_lower[column] < lower || linear.problem.column_upper[column] > upper
    });
    let names = (sides.rows.iter().map(|entry| &linear.row_names[entry.0]))
        .chain(columns.map(|entry| &linear.column_names[entry.0]));
    (names.clone().count(), select_examples(names))
}

/// If the job `has_conflict`, its `message` names those rows, and says whether a tolerance could resolve them.
pub fn build_detail(
    message: Option<&str>,
    state: JobState,
    has_conflict: bool,
    metadata: &JobMetadata,
) -> Option<String> {
    let ModelSummary { fixed_count, column_count, allowance_count, ref allowance_names, .. } =
        metadata.model;
    let note = if fixed_count > 0 && fixed_count == column_count {
        state.is_finished().then(|| COMPLETE_FIXING_NOTE.to_owned())
    } else {
        (state == JobState::Infeasible && !has_conflict && allowance_count > 0).then(|| {
            format!(
                "no solution is within the allowances of {allowance_count} rows or bounds{}; if their numbers \
                 are rounded, a larger --feasibility-tolerance may admit one",
                list_examples(allowance_names, allowance_count)
            )
        })
    };
    message
        .map(str::to_owned)
        .into_iter()
        .chain(note)
        .reduce(|text, note| format!("{text}; {note}"))
}
