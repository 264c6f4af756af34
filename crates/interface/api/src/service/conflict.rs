//! The conflict of an infeasible job: its rows, their groups, and the bounds of their variables.

use std::{cmp::Reverse, collections::BTreeMap};

use shunter_client::{ApiError, ErrorCode, JobConflict, JobState, RowGroup, VariableBounds};
use shunter_model::StatedConstraint;
use shunter_reformulate::JobModel;
use shunter_transport::run_blocking;

use super::{Service, parse_job_id, status::convert_state};

/// Returns `name` up to its first bracket, or up to the word that has its first digit.
fn get_prefix(name: &str) -> &str {
    let Some(end) =
        name.find(|character: char| character.is_ascii_digit() || "([{".contains(character))
    else {
        return name;
    };
    let is_digit = name.as_bytes()[end].is_ascii_digit();
    &name[..name[..end].rfind(['_', '.', '#']).filter(|_| is_digit).map_or(end, |index| index + 1)]
}

fn group_rows(names: &[String]) -> Vec<RowGroup> {
    let mut groups = BTreeMap::new();
    for name in names {
        let create_group = |prefix: &&str| RowGroup {
            prefix: prefix.to_string(),
            row_count: 0,
            first_row: name.clone(),
        };
        groups.entry(get_prefix(name)).or_insert_with_key(create_group).row_count += 1;
    }
    let mut groups = Vec::from_iter(groups.into_values());
    groups.sort_by_key(|group| Reverse(group.row_count));
    groups
}

fn list_bounds(
    model: &JobModel,
    rows: &[usize],
    constraints: &[StatedConstraint],
) -> Vec<VariableBounds> {
    let problem = &model.linear.problem;
    let describe_column = |(column, bounds): (usize, [f64; 2])| {
        let is_default =
            bounds == [0.0, f64::INFINITY] || (bounds == [0.0, 1.0] && problem.is_integer[column]);
        let [lower, upper] = bounds.map(|bound| bound.is_finite().then_some(bound));
        (!is_default && lower.or(upper).is_some()).then(|| VariableBounds {
            name: model.linear.column_names[column].clone(),
            lower,
            upper,
        })
    };
    let mut bounds = Vec::from_iter(
        model.collect_column_bounds(rows, constraints).into_iter().filter_map(describe_column),
    );
    bounds.sort_by_key(|variable| variable.lower != variable.upper);
    bounds
}

fn describe_conflict(
    model: &JobModel,
    mut rows: Vec<usize>,
    constraints: &[StatedConstraint],
) -> JobConflict {
    let names = &model.linear.row_names;
    rows.retain(|&row| row < names.len());
    model.remove_penalty_rows(&mut rows);
    let is_reduced = !rows.is_empty();
    let rows = if is_reduced { rows } else { model.list_constraints() };
    let bounds = list_bounds(model, &rows, constraints);
    let rows = Vec::from_iter(rows.into_iter().map(|row| names[row].clone()));
    JobConflict { groups: group_rows(&rows), rows, is_reduced, bounds }
}

impl Service {
    pub async fn get_conflict(&self, job_id: &str) -> Result<JobConflict, ApiError> {
        let record = self.read_record(parse_job_id(job_id)?).await?;
        let state = convert_state(record.status);
        if state != JobState::Infeasible {
            let message =
                format!("job {job_id} has the status {state}; a conflict needs infeasible");
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        let model = self.load_model(&record).await?;
        let constraints = self.load_stated_constraints(&record).await?;
        Ok(run_blocking(move || describe_conflict(&model, record.conflict_rows, &constraints))
            .await)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn prefix_ends_before_the_first_index() {
        let names = [
            "fleet_E42",
            "flow_balance_17_3",
            "cover[ICE,Mon]",
            "c_l_max_hours(a_1)_",
            "R0012",
            "budget",
            "17",
        ];
        assert_eq!(
            names.map(super::get_prefix),
            ["fleet_", "flow_balance_", "cover", "c_l_max_hours", "R", "budget", ""]
        );
    }
}
