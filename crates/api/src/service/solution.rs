//! A job's best solution, with the names of its model.

use std::{sync::Arc, time::Duration};

use shunter_client::{ApiError, ErrorCode, JobHistory, JobSolution, JobStatus};
use shunter_ledger::{
    CheckedStart, Incumbent, Job, JobId, JobRecord, JobSpec, Start, StartOutcome,
};
use shunter_model::{FEASIBILITY_TOLERANCE, Problem, decode_solution, write_named_values};
use shunter_reformulate::JobModel;
use shunter_search::{
    StartAccuracy, amplifies_tolerance, check_start_accuracy, find_strict_violations,
    move_start_to_limit,
};
use shunter_transport::run_blocking;
use shunter_tree::is_bound_undercut;
use tokio::sync::Semaphore;

use super::{
    Service,
    error::convert_error,
    parse_job_id,
    start::PreparedStart,
    start_checks::run_with_timeout,
    status::{CHECK_TIMEOUT_MESSAGE, JobMetadata, convert_state, describe_history},
};

/// A submit has up to two starts, and clients wait 300 s for its reply. They repeat a change for 150 s.
pub(super) const START_CHECK_TIMEOUT: Duration = Duration::from_secs(100);
const ACCEPTED_START_MESSAGE: &str = "feasible as given";

/// Bounds the memory in which solution files are built. Further requests wait.
static SOLUTION_PERMITS: Semaphore = Semaphore::const_new(4);

/// How the best solution differs from the first starting solution that the user gave.
pub struct PlanChanges {
    /// The variables that the start decides.
    pub compared_count: usize,
    /// The name, the value in the start and the value in the solution.
    pub variables: Vec<(String, f64, f64)>,
}

/// Returns the text of a solution file for the `values` of the incumbent of `record`.
pub fn format_solution(
    model: &JobModel,
    record: &JobRecord,
    values: &[f64],
) -> Result<String, ApiError> {
    let (linear, true_cost) = (&model.linear, model.evaluate_solution(values).true_cost);
    // Earlier versions summed the costs in binary, and the file has to agree with the status.
    let objective = (record.get_objective())
        .filter(|_| {
            linear.sense.convert_objective(linear.problem.compute_objective(values)) == true_cost
        })
        .map_or(true_cost, |objective| linear.sense.convert_objective(objective));
    let names = &linear.column_names[..model.get_user_column_count()];
    format_text(|text| write_named_values(objective, names.iter().zip(values), text))
}

pub(super) fn format_text(
    write_text: impl FnOnce(&mut Vec<u8>) -> std::io::Result<()>,
) -> Result<String, ApiError> {
    let mut bytes = Vec::new();
    write_text(&mut bytes).map_err(ApiError::failed)?;
    String::from_utf8(bytes).map_err(ApiError::failed)
}

/// Returns `values`, or a solution within `limit` that differs only in the accuracy of its continuous columns.
async fn meet_objective_limit(
    problem: Problem,
    given_objective: f64,
    values: Vec<f64>,
    limit: f64,
    timeout: Duration,
) -> Vec<f64> {
    let move_values = move |stop: &_| match problem.compute_objective(&values) > limit {
        true => {
            move_start_to_limit(&problem, given_objective, &values, limit, stop).unwrap_or(values)
        }
        false => values,
    };
    run_with_timeout(timeout, move_values).await
}

/// Returns whether `values` passes the verifier, which rounds its integer columns, and meets `objective_limit`.
pub(super) fn is_feasible_within_limit(
    problem: &Problem,
    values: &mut [f64],
    objective_limit: Option<f64>,
) -> bool {
    problem.verify_solution(values).is_ok()
        && objective_limit.is_none_or(|limit| problem.is_objective_within(values, limit))
}

impl Service {
    pub async fn get_solution(&self, job_id: &str) -> Result<JobSolution, ApiError> {
        let record = self.read_record(parse_job_id(job_id)?).await?;
        let _permit = SOLUTION_PERMITS.acquire().await;
        let (record, model, values) = self.decode_job_solution(record).await?;
        let job = self.build_status(&record).await?;
        Ok(JobSolution {
            job,
            text: run_blocking(move || format_solution(&model, &record, &values)).await?,
        })
    }

    /// Returns the parts of a report. They come from one read, so they describe one solution.
    pub async fn get_report_parts(
        &self,
        job_id: &str,
    ) -> Result<(JobStatus, JobHistory, Option<PlanChanges>), ApiError> {
        let select = |job: &Job| (job.record.clone(), job.history.clone());
        let (record, history) = self.read_job(parse_job_id(job_id)?, select).await?;
        let job = self.build_status(&record).await?;
        let history = describe_history(&job, &history);
        Ok((job, history, self.compare_with_start(&record).await?))
    }

    /// Returns `None` for a job without a start or without a solution.
    async fn compare_with_start(
        &self,
        record: &JobRecord,
    ) -> Result<Option<PlanChanges>, ApiError> {
        // After a local restart, the earlier run's solution comes before the user's start.
        let Some(start_hash) = JobMetadata::decode(record)?.get_start_blob(record) else {
            return Ok(None);
        };
        let Some(values) = self.load_values(record).await? else { return Ok(None) };
        let model = self.load_model(record).await?;
        let start_blob = self.get_blob(start_hash).await?;
        let start_values = decode_solution(&start_blob, values.len()).map_err(ApiError::failed)?;
        let decided =
            (0..model.get_user_column_count()).filter(|&column| !start_values[column].is_nan());
        let changed = (decided.clone()).filter(|&column| {
            (start_values[column] - values[column]).abs() > FEASIBILITY_TOLERANCE
        });
        let describe_change = |column: usize| {
            (model.linear.column_names[column].clone(), start_values[column], values[column])
        };
        Ok(Some(PlanChanges {
            compared_count: decided.count(),
            variables: changed.map(describe_change).collect(),
        }))
    }

    /// Stores a start for the blob `model`. A feasible one gets its solution, without what it gains
    /// from the feasibility tolerance. One for which that takes too long is left to a worker.
    pub(super) async fn check_start(
        &self,
        spec: &JobSpec,
        start: PreparedStart,
        timeout: Duration,
    ) -> Result<CheckedStart, ApiError> {
        let PreparedStart { blob, feasible_values, problem, .. } = start;
        let blob = self.put_blob(blob).await?;
        let Some(values) = feasible_values else {
            return Ok(CheckedStart::create_pending(blob, String::new()));
        };
        let (checked_problem, checked_values) = (problem.clone(), values.clone());
        let check = move |stop: &_| check_start_accuracy(&checked_problem, &checked_values, stop);
        let Some(accuracy) = self.start_checks.run_check((spec.model, blob, timeout), check).await
        else {
            return Ok(CheckedStart::create_pending(blob, CHECK_TIMEOUT_MESSAGE.to_owned()));
        };
        let given_objective = problem.compute_objective(&values);
        let (values, (outcome, message)) = match accuracy {
            StartAccuracy::Accurate => {
                (values, (StartOutcome::Accepted, ACCEPTED_START_MESSAGE.to_owned()))
            }
            StartAccuracy::GainsFromTolerance { gain, values } => {
                let message =
                    format!("as given, it uses the feasibility tolerance to be {gain:.1e} better");
                (values, (StartOutcome::Repaired, message))
            }
            StartAccuracy::Unconfirmed => {
                let message = "as given, it uses the feasibility tolerance".to_owned();
                return Ok(CheckedStart::create_pending(blob, message));
            }
        };
        let values = match spec.options.objective_limit {
            Some(limit) => {
                meet_objective_limit(problem.clone(), given_objective, values, limit, timeout).await
            }
            None => values,
        };
        let verdict = self.coordinator.build_incumbent(spec.model, None, values).await;
        let Ok(solution) = verdict.map_err(convert_error)? else {
            return Ok(CheckedStart::create_pending(blob, String::new()));
        };
        // The ledger's own test includes the tolerances of pruning.
        if let Some(limit) = spec.options.objective_limit
            && solution.objective > limit
            && !problem.is_objective_within(&self.load_incumbent(&solution).await?, limit)
        {
            return Ok(CheckedStart::create_beyond_cutoff(blob));
        }
        Ok(CheckedStart { start: Start { blob, outcome, message }, solution: Some(solution) })
    }

    /// As [`Self::check_start`], for the solution of `replaced_job`, which has the same model files. Clients have
    /// seen that solution, so it keeps what it gains from the feasibility tolerance, unless it breaks a strict rule.
    /// Also returns a warning if that gain may exceed the optimality tolerance.
    pub(super) async fn check_stored_solution(
        &self,
        spec: &JobSpec,
        start: PreparedStart,
        replaced_job: JobId,
    ) -> Result<(CheckedStart, Option<String>), ApiError> {
        let (problem, limit) = (start.problem.clone(), spec.options.objective_limit);
        // A start drops charges below the tolerance, so it serves only if the auxiliary columns differ.
        let stored_values = self.load_values(&self.read_record(replaced_job).await?).await?;
        let candidates = [stored_values, start.feasible_values.clone()];
        let mut checked = self.check_start(spec, start, START_CHECK_TIMEOUT).await?;
        let has_completion = checked.start.outcome != StartOutcome::Pending;
        let select_values = move || {
            (candidates.into_iter().flatten())
                .filter(|values| values.len() == problem.column_count())
                .find_map(|mut values| {
                    is_feasible_within_limit(&problem, &mut values, limit).then_some(values)
                })
                .filter(|_| has_completion || !amplifies_tolerance(&problem))
                .filter(|values| find_strict_violations(&problem, values).is_empty())
        };
        let Some(values) = run_blocking(select_values).await else { return Ok((checked, None)) };
        let verdict = self.coordinator.build_incumbent(spec.model, None, values).await;
        let start_objective = checked.solution.as_ref().map(|solution| solution.objective);
        let Some(solution) = (verdict.map_err(convert_error)?.ok())
            .filter(|solution| start_objective.is_none_or(|other| solution.objective < other))
        else {
            return Ok((checked, None));
        };
        let has_gain =
            start_objective.is_none_or(|other| is_bound_undercut(other, solution.objective));
        let warning = has_gain.then(|| {
            format!("keeping the solution of job {replaced_job}, which depends on the feasibility tolerance")
        });
        checked.start.outcome = StartOutcome::Accepted;
        checked.start.message = ACCEPTED_START_MESSAGE.to_owned();
        checked.solution = Some(solution);
        Ok((checked, warning))
    }

    async fn load_incumbent(&self, incumbent: &Incumbent) -> Result<Vec<f64>, ApiError> {
        self.coordinator.get_solution_values(incumbent).await.map_err(convert_error)
    }

    pub(super) async fn load_solution(
        &self,
        id: JobId,
    ) -> Result<(JobRecord, Arc<JobModel>, Vec<f64>), ApiError> {
        self.decode_job_solution(self.read_record(id).await?).await
    }

    async fn decode_job_solution(
        &self,
        record: JobRecord,
    ) -> Result<(JobRecord, Arc<JobModel>, Vec<f64>), ApiError> {
        let id = record.id;
        let values = self.load_values(&record).await?.ok_or_else(|| {
            let state = convert_state(record.status);
            let remedy = if state.is_finished() { "" } else { " yet; try again later" };
            ApiError::new(
                ErrorCode::NoSolution,
                format!("job {id} ({state}) has no solution{remedy}"),
            )
        })?;
        let model = self.load_model(&record).await?;
        Ok((record, model, values))
    }

    pub(super) async fn load_values(
        &self,
        record: &JobRecord,
    ) -> Result<Option<Vec<f64>>, ApiError> {
        let Some(incumbent) = &record.incumbent else { return Ok(None) };
        self.load_incumbent(incumbent).await.map(Some)
    }
}
