//! A job's best solution, with the names of its model.

use std::{sync::Arc, time::Duration};

use shunter_acceptance::accept_solution;
use shunter_client::{ApiError, ErrorCode, JobHistory, JobSolution, JobStatus};
use shunter_ledger::{
    BlobHash, CheckedStart, Incumbent, Job, JobId, JobRecord, JobSpec, Start, StartOutcome,
    compare_level_values,
};
use shunter_model::{
    MAX_ALLOWANCE, Problem, decode_solution, is_auxiliary_name, write_named_values,
};
use shunter_reformulate::JobModel;
use shunter_search::{CompletedStart, misses_side_by_rounding};
use shunter_transport::run_blocking;
use tokio::sync::Semaphore;

use super::{
    Service,
    error::convert_error,
    parse_job_id,
    start::PreparedStart,
    start_checks::CheckStop,
    status::{
        CHECK_MEMORY_MESSAGE, CHECK_TIMEOUT_MESSAGE, JobMetadata, convert_state, describe_history,
    },
};
use crate::sized_buffer::format_text;

/// A submit has up to two starts, and clients wait 300 s for its reply. They repeat a change for 150 s.
const START_CHECK_TIMEOUT: Duration = Duration::from_secs(100);
const ACCEPTED_START_MESSAGE: &str = "feasible as given";
const INACCURATE_START_MESSAGE: &str = "as given, it uses the feasibility tolerance";

/// Bounds the memory in which solution files are built. Further requests wait.
static SOLUTION_PERMITS: Semaphore = Semaphore::const_new(4);

/// How the best solution differs from the first starting solution that the user gave.
pub struct PlanChanges {
    /// The variables that the start decides.
    pub compared_count: usize,
    pub nonzero_count: usize,
    /// The variables of the start that the model lacks.
    pub removed_count: usize,
    /// The name, the value in the start and the value in the solution.
    pub variables: Vec<(String, f64, f64)>,
}

/// Returns the text of a solution file for the `values` of the incumbent of `record`.
pub fn format_solution(
    model: &JobModel,
    record: &JobRecord,
    values: &[f64],
) -> Result<String, ApiError> {
    let (linear, evaluation) = (&model.linear, model.evaluate_solution(values));
    let true_cost = evaluation.true_cost;
    // A retired job may have been charged by other rules.
    let violated_row_count =
        evaluation.count_ambiguous_violations().filter(|_| record.get_retirement().is_none());
    // Earlier versions summed the costs in binary, and the file has to agree with the status.
    let objective = (record.get_objective())
        .filter(|_| {
            record.levels.is_empty()
                && linear.sense.convert_objective(linear.problem.compute_objective(values))
                    == true_cost
        })
        .map_or(true_cost, |objective| linear.sense.convert_objective(objective));
    let names = &linear.column_names[..model.get_user_column_count()];
    let lists_zeros = needs_complete_fixing(model, &JobMetadata::decode(record)?, values);
    let entries = || {
        names
            .iter()
            .zip(values)
            .filter(|&(name, &value)| (lists_zeros || value != 0.0) && !is_auxiliary_name(name))
    };
    format_text(|text| write_named_values(objective, violated_row_count, entries(), text))
}

/// Returns whether `--fix` of only the nonzero `values` would exclude them. A file that lists every
/// variable is judged by `check` instead, which accepts each solution.
fn needs_complete_fixing(model: &JobModel, metadata: &JobMetadata, values: &[f64]) -> bool {
    let (is_integer, column_count) =
        (&model.linear.problem.is_integer, model.get_user_column_count());
    // Such a job may have its solution only by the tolerance of `check`.
    if metadata.model.fixed_count == column_count {
        return true;
    }
    if (0..column_count).all(|column| is_integer[column] || values[column] == 0.0) {
        return false;
    }
    let problem = model.build_fixed_problem(values, metadata.options.feasibility_tolerance);
    misses_side_by_rounding(&problem, values)
}

/// Returns whether `values` passes [`accept_solution`], which rounds its integer columns, and meets `objective_limit`.
pub(super) fn is_feasible_within_limit(
    problem: &Problem,
    values: &mut [f64],
    objective_limit: Option<f64>,
) -> bool {
    accept_solution(problem, values).is_ok()
        && objective_limit.is_none_or(|limit| problem.is_objective_within(values, limit))
}

/// Returns whether the plan of `record` belongs to a later level, and has a lower value than the first level's incumbent.
fn is_plan_below_first_level(record: &JobRecord) -> bool {
    let incumbents =
        Vec::from_iter(record.list_levels().into_iter().flat_map(|level| level.incumbent));
    let [first, .., plan] = &incumbents[..] else { return false };
    let value = plan.level_objectives.first();
    value.is_some_and(|&value| compare_level_values(value, first.objective).is_lt())
}

impl Service {
    pub async fn get_solution(&self, job_id: &str) -> Result<JobSolution, ApiError> {
        let record = self.read_shown_record(parse_job_id(job_id)?).await?;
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
        let select = |job: &Job| job.history.clone();
        let (record, history) = self.read_record_with(parse_job_id(job_id)?, select).await?;
        let job = self.build_status(&record).await?;
        let history = describe_history(&record, &job, &history);
        Ok((job, history, self.compare_with_start(&record).await?))
    }

    /// Returns `None` for a job without a start or without a solution.
    async fn compare_with_start(
        &self,
        record: &JobRecord,
    ) -> Result<Option<PlanChanges>, ApiError> {
        // After a local restart, the earlier run's solution comes before the user's start.
        let metadata = JobMetadata::decode(record)?;
        let Some(start_hash) = metadata.get_start_blob(record) else {
            return Ok(None);
        };
        let Some(values) = self.load_values(record).await? else { return Ok(None) };
        let model = self.load_model(record).await?;
        let start_blob = self.get_blob(start_hash).await?;
        let start_values = decode_solution(&start_blob, values.len()).map_err(ApiError::failed)?;
        let decided = (0..model.get_user_column_count()).filter(|&column| {
            !start_values[column].is_nan() && !is_auxiliary_name(&model.linear.column_names[column])
        });
        let changed = (decided.clone())
            .filter(|&column| (start_values[column] - values[column]).abs() > MAX_ALLOWANCE);
        let describe_change = |column: usize| {
            (model.linear.column_names[column].clone(), start_values[column], values[column])
        };
        Ok(Some(PlanChanges {
            nonzero_count: decided.clone().filter(|&column| start_values[column] != 0.0).count(),
            compared_count: decided.count(),
            removed_count: metadata.start_match.map_or(0, |names| names.unknown_name_count),
            variables: changed.map(describe_change).collect(),
        }))
    }

    /// Stores a start of the job `spec`. One that is feasible within 1e-6 gets its completion as its
    /// solution. Any other is left to a worker, and so is one whose completion takes too much time or memory.
    pub(super) async fn check_start(
        &self,
        spec: &JobSpec,
        start: PreparedStart,
    ) -> Result<CheckedStart, ApiError> {
        let PreparedStart { blob, feasible_values, problem, .. } = start;
        let (blob, limit) = (self.put_blob(blob).await?, spec.options.objective_limit);
        let create_pending =
            |message: &str| Ok(CheckedStart::create_pending(blob, message.to_owned()));
        let Some(values) = feasible_values else { return create_pending("") };
        let guard = self.create_completion_guard(&problem);
        let coordinator = self.coordinator.clone();
        let check = move |should_stop: &dyn Fn() -> bool| {
            coordinator.complete_start(&problem, values, limit, should_stop)
        };
        let key = (spec.model, blob, START_CHECK_TIMEOUT, limit.map(f64::to_bits));
        match self.start_checks.run_check(key, guard, check).await {
            Err(CheckStop::OutOfMemory) => {
                // The check may be that of an earlier attempt, with another guard.
                self.completion_memory.record_exhaustion();
                create_pending(CHECK_MEMORY_MESSAGE)
            }
            Err(CheckStop::Timeout) => create_pending(CHECK_TIMEOUT_MESSAGE),
            Ok(None) => create_pending(INACCURATE_START_MESSAGE),
            Ok(Some(completed)) => self.accept_start(spec, blob, completed).await,
        }
    }

    /// As [`Self::check_start`], for the solution of `replaced_job`, which has the same model files. Clients
    /// have seen that solution, so it is kept as it is if the model of `spec` accepts it.
    pub(super) async fn check_stored_solution(
        &self,
        spec: &JobSpec,
        start: PreparedStart,
        replaced_job: JobId,
    ) -> Result<CheckedStart, ApiError> {
        let (problem, limit) = (start.problem.clone(), spec.options.objective_limit);
        let record = self.read_record(replaced_job).await?;
        let stored_solution = record.get_best_objective().zip(self.load_values(&record).await?);
        let select_solution = move || {
            let (objective, mut values) = stored_solution?;
            is_feasible_within_limit(&problem, &mut values, limit).then_some(CompletedStart {
                objective,
                values,
                is_repaired: false,
                is_within_limit: true,
            })
        };
        let Some(completed) = run_blocking(select_solution).await else {
            return self.check_start(spec, start).await;
        };
        let blob = self.put_blob(start.blob.clone()).await?;
        // That value may be due to rounding errors. The later levels still begin with the plan itself.
        if is_plan_below_first_level(&record)
            && let checked @ CheckedStart { solution: Some(_), .. } =
                self.check_start(spec, start).await?
        {
            return Ok(checked);
        }
        self.accept_start(spec, blob, completed).await
    }

    async fn accept_start(
        &self,
        spec: &JobSpec,
        blob: BlobHash,
        completed: CompletedStart,
    ) -> Result<CheckedStart, ApiError> {
        let CompletedStart { objective, values, is_repaired, is_within_limit } = completed;
        if !is_within_limit {
            return Ok(CheckedStart::create_beyond_cutoff(blob));
        }
        let verdict =
            self.coordinator.build_incumbent(spec.model, None, Some(objective), values).await;
        let Ok(solution) = verdict.map_err(convert_error)? else {
            return Ok(CheckedStart::create_pending(blob, String::new()));
        };
        let (outcome, message) = match is_repaired {
            true => (StartOutcome::Repaired, INACCURATE_START_MESSAGE.to_owned()),
            false => (StartOutcome::Accepted, ACCEPTED_START_MESSAGE.to_owned()),
        };
        Ok(CheckedStart {
            start: Start { blob, outcome, message },
            solution: Some(solution),
            level_model: Some(spec.model),
        })
    }

    pub(super) async fn load_incumbent(&self, incumbent: &Incumbent) -> Result<Vec<f64>, ApiError> {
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
        let Some(incumbent) = record.get_best_solution() else { return Ok(None) };
        self.load_incumbent(incumbent).await.map(Some)
    }
}
