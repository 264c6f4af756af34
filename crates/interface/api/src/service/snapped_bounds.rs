//! Retires a job of version 0.2.0 whose files show that it has stored other bounds than their canonical model has.
//!
//! Only the files can show that (`journal/bugs/upgrade_keeps_optimum_beyond_integer_bound.md`).

use shunter_client::ApiError;
use shunter_ledger::{Action, JobRecord, Rules};
use shunter_model::ParsedModel;

use super::{Service, Submission, error::convert_error, status::JobMetadata, submit::build_spec};

/// Version 0.2.0 moved a bound of an integer column outward to an integer at a distance below 1e-6.
fn snap_upper_bound(upper: f64) -> f64 {
    if upper > (1e6 * upper.ceil() - 1.0) / 1e6 { upper.ceil() + 0.0 } else { upper }
}

fn snap_bounds((lower, upper): (f64, f64)) -> (f64, f64) {
    (0.0 - snap_upper_bound(-lower), snap_upper_bound(upper))
}

/// Returns `parsed` with the bounds that 0.2.0 gave its integer columns, unless those are its own.
fn snap_integer_bounds(parsed: &ParsedModel) -> Option<ParsedModel> {
    let (problem, mut logic) = (&parsed.model.problem, parsed.logic.clone());
    let get_bounds = |column: usize| {
        let bounds = (problem.column_lower[column], problem.column_upper[column]);
        if problem.is_integer[column] { snap_bounds(bounds) } else { bounds }
    };
    let (lower, upper): (Vec<_>, Vec<_>) = (0..problem.column_count()).map(get_bounds).unzip();
    for range in logic.semicontinuous.iter_mut().filter(|range| problem.is_integer[range.column]) {
        (range.lower, range.upper) = snap_bounds((range.lower, range.upper));
    }
    if lower == *problem.column_lower && upper == *problem.column_upper && logic == parsed.logic {
        return None;
    }
    let mut snapped = ParsedModel { logic, ..parsed.clone() };
    let problem = &mut snapped.model.problem;
    (problem.column_lower, problem.column_upper) = (lower.into(), upper.into());
    Some(snapped)
}

impl Service {
    /// Returns the present state of `record`, which has the request id of `submission`. A job without a submission
    /// hash is from 0.2.0 or earlier, or has its model from such a job.
    pub(super) async fn retire_if_snapped(
        &self,
        record: JobRecord,
        submission: &Submission,
    ) -> Result<JobRecord, ApiError> {
        let metadata =
            JobMetadata { options: submission.options.clone(), ..JobMetadata::decode(&record)? };
        let spec = build_spec(record.spec.model, &metadata)?;
        let may_be_snapped = record.get_retirement().is_none()
            && self.get_rules() >= Rules::Version5
            && submission.options.feasibility_tolerance.is_none()
            && self
                .read_job(record.id, |job| {
                    job.submission_hash.is_none() && job.match_submission(&spec, None).is_ok()
                })
                .await?;
        let Some(model) = may_be_snapped.then(|| snap_integer_bounds(&submission.model)).flatten()
        else {
            return Ok(record);
        };
        let snapped = Submission { model, ..submission.clone() };
        if self.rebuild_model(&record, snapped).await? != record.spec.model
            || self.rebuild_model(&record, submission.clone()).await? == record.spec.model
        {
            return Ok(record);
        }
        self.check_author()?;
        self.coordinator.propose(Action::RetireJob(record.id)).await.map_err(convert_error)?;
        self.read_record(record.id).await
    }
}
