//! The JSON types that describe jobs. Objective values are in the model's own sense.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use shunter_tree::ThreadSeconds;
use utoipa::ToSchema;

use crate::{ApiError, LevelStatus, PlanSummary, format_count};

/// The options of a new job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct JobOptions {
    /// Submits with one request id create one job.
    pub request_id: Option<String>,
    pub name: Option<String>,
    /// The format of the uploaded model file. Default: from its file name.
    pub format: Option<String>,
    /// Stop at this relative gap (0.01 is 1%).
    pub gap: f64,
    /// Running time in seconds. Queueing and pauses do not count.
    pub time_limit: Option<f64>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub deadline: Option<Timestamp>,
    /// Start from the best solution of this job.
    pub start_job: Option<String>,
    /// Stop `start_job`, which stays resumable, and run this job at once.
    pub replace: bool,
    /// Only solutions with this objective or better are of interest.
    pub cutoff: Option<f64>,
    /// Count the feasible points of a pure integer model.
    pub count: bool,
    /// Retain the refinements for the audit export.
    pub audit: bool,
    pub seed: u64,
    /// `PATTERN[=PENALTY]`: the matching rows may be violated, at this penalty per unit. Without one, their
    /// total violation is minimized before the objective.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub relax_rows: Vec<String>,
    /// The charge for each unit by which an integer variable differs from the start.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub change_penalty: Option<f64>,
    /// The allowance of every row, from 0 to 0.01. 0 solves the literal model. Default: from the
    /// decimal places of each row.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub feasibility_tolerance: Option<f64>,
    /// A job takes the workers of all jobs with a lower priority.
    #[serde(skip_serializing_if = "is_zero")]
    pub priority: i32,
    /// The job uses at most this many threads, and leaves the other workers to later jobs.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_threads: Option<u32>,
    /// Stop when the gap has not shrunk by a hundredth in this many seconds of running time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stall_time: Option<f64>,
    /// Stay queued until this job has ended, and only then read the solution of `start_job`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after: Option<String>,
    /// Keep up to this many different solutions, from 1 to 100.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pool_size: Option<u32>,
    /// The integer variables in which any two of them differ. Default: 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_distance: Option<u32>,
    /// The values of solver settings by name. `shunter settings` lists them.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = Object)]
    pub settings: BTreeMap<String, serde_json::Value>,
}

/// What one method of the solver has cost and gained in a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MethodStatus {
    pub name: String,
    pub call_count: u64,
    /// Without the time of the other methods that it has called.
    pub thread_seconds: f64,
    /// Its reductions, cuts, improving solutions or raised bounds.
    pub result_count: u64,
    /// By how much it has moved the objective or the bound.
    pub gain: f64,
}

/// A change to a job. An omitted field keeps its value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct JobUpdate {
    pub gap: Option<f64>,
    /// Total running time in seconds, including the time already used.
    pub time_limit: Option<f64>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub deadline: Option<Timestamp>,
    pub remove_time_limit: bool,
    pub remove_deadline: bool,
    /// The text of a solution file to add.
    pub start: Option<String>,
    /// In place of `start`: a solution file that is compressed or not UTF-8, in Base64.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub start_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub priority: Option<i32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_threads: Option<u32>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub remove_max_threads: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stall_time: Option<f64>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub remove_stall_time: bool,
}

impl JobUpdate {
    /// Adds the solution file with this `content`.
    pub fn with_start_file(mut self, content: Option<&[u8]>) -> Self {
        if let Some(content) = content {
            match str::from_utf8(content) {
                Ok(text) => self.start = Some(text.to_owned()),
                Err(_) => self.start_base64 = Some(BASE64_STANDARD.encode(content)),
            }
        }
        self
    }

    /// Removes and returns the content of the solution file.
    pub fn take_start_file(&mut self) -> Result<Option<Vec<u8>>, ApiError> {
        match (self.start.take(), self.start_base64.take()) {
            (text, None) => Ok(text.map(String::into_bytes)),
            (None, Some(encoded)) => (BASE64_STANDARD.decode(encoded).map(Some))
                .map_err(|error| ApiError::bad_input(format!("start_base64 is invalid: {error}"))),
            (Some(_), Some(_)) => Err(ApiError::bad_input("give start or start_base64, not both")),
        }
    }
}

/// The state of a job. Every state but `queued` and `running` is a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    Queued,
    Running,
    Optimal,
    GapLimit,
    TimeLimit,
    Cancelled,
    Infeasible,
    Cutoff,
    Unbounded,
    InfeasibleOrUnbounded,
    Counted,
    Failed,
    /// An earlier version ended the job with a proof that may be wrong. See `earlier_result`.
    Unverified,
}

impl JobState {
    pub fn is_finished(self) -> bool {
        !matches!(self, Self::Queued | Self::Running)
    }
}

impl std::fmt::Display for JobState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// The identity and size of a job's model.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ModelSummary {
    pub name: String,
    /// BLAKE3 hash of the stored model, with the fixings applied.
    pub hash: String,
    pub is_maximization: bool,
    pub row_count: usize,
    pub column_count: usize,
    pub integer_count: usize,
    pub nonzero_count: usize,
    /// Variables that the `fix` file fixed.
    pub fixed_count: usize,
    /// Present and true if the job was submitted with `variable_keys`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_variable_keys: bool,
    /// The rows and variables whose sides or bounds have an allowance. Omitted if there are none.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub allowance_count: usize,
    /// Up to 10 of their names.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub allowance_names: Vec<String>,
}

fn is_zero<T: Default + PartialEq>(number: &T) -> bool {
    *number == T::default()
}

/// What became of a starting solution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StartOutcome {
    /// No worker has finished its repair yet.
    Pending,
    /// It was feasible as given.
    Accepted,
    /// It was completed or changed into a feasible solution.
    Repaired,
    Ignored,
}

impl std::fmt::Display for StartOutcome {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// How the names of a starting solution matched the model.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StartMatch {
    pub matched_count: usize,
    /// Names that the model does not have.
    pub unknown_name_count: usize,
    /// The first few of them.
    pub unknown_names: Vec<String>,
    /// Variables of the model that the start leaves undecided.
    pub undecided_count: usize,
    /// Rows that no completion of the start satisfies.
    pub violated_row_count: usize,
    /// The first few of them.
    pub violated_rows: Vec<String>,
    /// Values that are out of bounds, or fractional for an integer variable.
    pub violated_column_count: usize,
}

/// The report on a job's latest starting solution.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StartReport {
    pub outcome: StartOutcome,
    /// What the repair did, or why the start was ignored.
    pub message: String,
    /// For a start that an update added, only the reply to that update has this field.
    #[serde(rename = "match")]
    pub name_match: Option<StartMatch>,
}

impl std::fmt::Display for StartReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.message.as_str() {
            "" => write!(formatter, "{}", self.outcome),
            message => write!(formatter, "{}: {message}", self.outcome),
        }
    }
}

/// What an earlier version reported for a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EarlierResult {
    pub status: JobState,
    pub bound: Option<f64>,
    #[schema(value_type = Option<u64>)]
    pub solution_count: Option<u128>,
    pub detail: Option<String>,
}

/// The committed state of a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobStatus {
    pub job_id: String,
    pub name: Option<String>,
    pub status: JobState,
    /// The objective of the best solution, constant and penalties included. With `levels`, it is that of
    /// the last one, as are `bound` and `gap`.
    pub objective: Option<f64>,
    /// No solution is better than this value.
    pub bound: Option<f64>,
    /// `abs(objective - bound) / max(abs(objective), 1e-10)`, and 0 for `optimal`.
    pub gap: Option<f64>,
    pub node_count: u64,
    pub open_node_count: u64,
    /// With the `count` option: the feasible points counted so far.
    #[schema(value_type = Option<u64>)]
    pub solution_count: Option<u128>,
    pub phase: String,
    /// Why the job makes no progress.
    pub waiting_reason: Option<String>,
    /// Why the job failed, or which rows make it infeasible.
    pub detail: Option<String>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub last_improvement_at: Option<Timestamp>,
    /// Above 0 only for a job that an earlier version searched, whose result may then be wrong.
    pub uncertified_bound_count: u64,
    /// Present for a retired job of an earlier version. These values are not proven.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_result: Option<EarlierResult>,
    pub quarantined_leaf_count: u64,
    /// Running time, which the time limit applies to.
    pub elapsed_seconds: f64,
    /// Connected worker processes.
    pub worker_count: usize,
    pub thread_count: usize,
    /// Those of them that this job has now.
    #[serde(default)]
    pub assigned_worker_count: usize,
    #[serde(default)]
    pub assigned_thread_count: usize,
    /// The running time since the gap last shrank by a hundredth. `null` without an objective.
    pub stalled_seconds: Option<f64>,
    /// Says that a running job has stopped gaining, or has more threads than it can use.
    pub advice: Option<String>,
    /// The user who submitted the job.
    pub owner: Option<String>,
    /// The job that a submit with `replace` has put in the place of this one.
    pub replaced_by: Option<String>,
    /// Thread time in tree search over all connected thread time.
    pub busy_fraction: f64,
    pub thread_seconds: ThreadSeconds,
    /// The longest first. Job lists omit it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub methods: Vec<MethodStatus>,
    #[schema(value_type = String, format = DateTime)]
    pub submitted_at: Timestamp,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub finished_at: Option<Timestamp>,
    /// The job stopped with an open tree, which `resume` continues. For a retired job, it starts a successor.
    pub is_resumable: bool,
    /// The current options, after updates.
    pub options: JobOptions,
    pub model: ModelSummary,
    pub start: Option<StartReport>,
    pub plan: Option<PlanSummary>,
    /// Present for a job with several objective levels, from the highest priority on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub levels: Vec<LevelStatus>,
    pub warnings: Vec<String>,
    /// Changes when `status` or the best solution changes. A long poll passes it back.
    pub revision: String,
}

impl JobStatus {
    /// Returns the threads that the job has now, and its limit.
    pub fn format_threads(&self) -> String {
        let count = format_count(self.assigned_thread_count);
        match self.options.max_threads {
            _ if self.status.is_finished() => "-".to_owned(),
            Some(limit) => format!("{count} (limit {})", format_count(limit)),
            None => count,
        }
    }
}

/// All jobs, oldest first, or one page of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobList {
    pub jobs: Vec<JobStatus>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub page: Option<PagePosition>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PagePosition {
    /// From 1.
    pub number: usize,
    pub page_count: usize,
    /// On all pages.
    pub job_count: usize,
}

/// The best solution of a job, and the status at the same instant.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobSolution {
    pub job: JobStatus,
    /// The solution file, in the MIPLIB format.
    pub text: String,
}

/// The committed objective and bound at one time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProgressPoint {
    pub elapsed_seconds: f64,
    pub objective: Option<f64>,
    pub bound: Option<f64>,
    pub node_count: u64,
}

/// The mean use of the workers' threads from one time until the next point.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UtilizationPoint {
    pub elapsed_seconds: f64,
    /// The share of the thread time in tree search.
    pub search_fraction: f64,
    /// The share in search, heuristics and racing.
    pub working_fraction: f64,
    pub open_node_count: u64,
}

/// An interval in which a running job had no leader or no quorum.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Outage {
    #[schema(value_type = String, format = DateTime)]
    pub from: Timestamp,
    #[schema(value_type = String, format = DateTime)]
    pub to: Timestamp,
}

/// The course of a job. Long runs are thinned to a bounded number of points.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobHistory {
    pub progress: Vec<ProgressPoint>,
    pub utilization: Vec<UtilizationPoint>,
    pub outages: Vec<Outage>,
    /// Running time until a limit, or until the target gap if the bound's trend reaches it soon.
    pub estimated_remaining_seconds: Option<f64>,
}
