//! Conversion of ledger records, which are minimizations, to what the user sees.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use shunter_client::{
    ApiError, EarlierResult, JobHistory, JobOptions, JobState, JobStatus, ModelSummary, Outage,
    ProgressPoint, StartMatch, StartOutcome, StartReport, UtilizationPoint, format_duration,
};
use shunter_coordinator::{ClusterSummary, LiveJob};
use shunter_ledger::{self as ledger, History, JobRecord, Ledger, Level};
use shunter_model::Sense;

use super::{
    detail::build_detail,
    estimate::estimate_completion,
    levels::{LevelSummary, describe_levels, describe_unproven_level, has_withdrawn_bounds},
    options::merge_options,
    request::hash_parts,
};

const PENDING_RESTART_DETAIL: &str = "an earlier version began this job, and its bound may be wrong; \
    it restarts from its solution once the coordinators have the disk space and the memory for that";
/// Workers report thread time in batches, so shorter means would be noisy.
const MIN_UTILIZATION_INTERVAL_SECONDS: f64 = 2.0;
/// A shorter time without a gain is common in any search.
const MIN_REPORTED_STALL_SECONDS: f64 = 30.0;
/// The message of a feasible start that the leader has left to a worker.
pub const CHECK_TIMEOUT_MESSAGE: &str =
    "its check timed out in the coordinator, and is left to a worker of the running job";
pub const CHECK_MEMORY_MESSAGE: &str = "its check needs more memory than the coordinator has, and is left to a worker of the running job";

/// What the API stores with a job, as JSON, and the ledger does not interpret.
#[derive(Clone, Serialize, Deserialize)]
pub struct JobMetadata {
    pub model: ModelSummary,
    /// The options as submitted. The ledger has the current limits.
    pub options: JobOptions,
    pub start_match: Option<StartMatch>,
    /// The start that `start_match` describes, and that the report compares with. Older jobs have only `start_index`.
    pub start_blob: Option<ledger::BlobHash>,
    /// Its index at the submit. A start that is given again moves to the end.
    #[serde(default)]
    pub start_index: usize,
    pub warnings: Vec<String>,
    #[serde(default)]
    pub levels: Vec<LevelSummary>,
}

impl JobMetadata {
    pub fn decode(record: &JobRecord) -> Result<Self, ApiError> {
        serde_json::from_slice(&record.spec.metadata).map_err(|error| {
            ApiError::failed(format!("cannot decode the metadata of job {}: {error}", record.id))
        })
    }

    pub fn get_start_blob(&self, record: &JobRecord) -> Option<ledger::BlobHash> {
        self.start_blob.or(record.starts.get(self.start_index).map(|start| start.blob))
    }
}

pub fn get_sense(model: &ModelSummary) -> Sense {
    if model.is_maximization { Sense::Maximize } else { Sense::Minimize }
}

fn convert_finite(sense: Sense, value: f64) -> Option<f64> {
    value.is_finite().then(|| sense.convert_objective(value))
}

/// A reported bound never passes the objective. The caller omits a refuted one.
pub fn cap_bound(bound: f64, objective: Option<f64>) -> f64 {
    bound.min(objective.unwrap_or(f64::INFINITY))
}

pub fn convert_time(unix_ms: u64) -> Timestamp {
    let timestamp = i64::try_from(unix_ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    timestamp.unwrap_or(Timestamp::MAX)
}

pub fn compute_gap(objective: Option<f64>, bound: Option<f64>) -> Option<f64> {
    Some((objective? - bound?).abs() / objective?.abs().max(1e-10))
}

pub fn get_revision(record: &JobRecord) -> String {
    format!("{}-{}", convert_state(record.status), get_solution_key(record))
}

/// Identifies the best solution among those of its job, and the objectives that it has.
pub fn get_solution_key(record: &JobRecord) -> String {
    if record.levels.is_empty() {
        return format!("{:x}", record.get_objective().map_or(u64::MAX, f64::to_bits));
    }
    // A plan that wins a tie changes no objective.
    let objectives = Vec::from_iter(record.list_levels().iter().map(Level::get_objective));
    hash_parts(&[format!("{objectives:?} {:?}", record.get_plan_key()).as_bytes()]).to_string()
}

/// Returns the committed part of a job's status. The leader adds its soft state.
pub fn describe_job(record: &JobRecord) -> Result<JobStatus, ApiError> {
    let metadata = JobMetadata::decode(record)?;
    let sense = get_sense(&metadata.model);
    let (objective, bound) = record.get_last_level_result();
    let bound = convert_finite(sense, cap_bound(bound, objective))
        .filter(|_| !has_withdrawn_bounds(record));
    let objective = objective.and_then(|value| convert_finite(sense, value));
    let levels = describe_levels(record, &metadata.levels);
    let thread_seconds = record.statistics.thread_seconds;
    let total_seconds = thread_seconds.get_total();
    let status = convert_state(record.status);
    let detail = build_detail(
        record.message.as_deref(),
        status,
        !record.conflict_rows.is_empty(),
        &metadata,
    );
    let options = merge_options(metadata.options, record.spec.options);
    // An active job with a retirement waits for its restart.
    let is_active = record.status.is_active();
    let earlier_result =
        record.get_retirement().filter(|_| !is_active).map(|earlier| EarlierResult {
            status: convert_state(earlier.status),
            bound: find_earlier_bound(record).and_then(|bound| convert_finite(sense, bound)),
            solution_count: options.count.then_some(earlier.solution_count),
            detail: earlier.message.clone(),
        });
    Ok(JobStatus {
        job_id: record.id.to_string(),
        name: options.name.clone(),
        status,
        objective,
        bound,
        gap: if status == JobState::Optimal { Some(0.0) } else { compute_gap(objective, bound) },
        node_count: record.statistics.node_count,
        open_node_count: record.open_node_count,
        solution_count: (options.count && record.get_retirement().is_none())
            .then_some(record.solution_count),
        earlier_result,
        phase: if status.is_finished() { "finished".to_owned() } else { status.to_string() },
        waiting_reason: None,
        detail: describe_retirement(record).or_else(|| {
            let notices = [detail, describe_stop(record), describe_unproven_level(&levels)];
            notices.into_iter().flatten().reduce(|text, notice| format!("{text}; {notice}"))
        }),
        last_improvement_at: record.last_improvement_unix_ms.map(convert_time),
        uncertified_bound_count: record.statistics.uncertified_bound_count,
        quarantined_leaf_count: record.quarantined_leaf_count,
        elapsed_seconds: record.running_seconds,
        worker_count: 0,
        thread_count: 0,
        assigned_worker_count: 0,
        assigned_thread_count: 0,
        stalled_seconds: record.get_stalled_seconds(),
        advice: None,
        owner: record.relations.owner.clone(),
        replaced_by: record.relations.replaced_by.map(|id| id.to_string()),
        busy_fraction: if total_seconds > 0.0 {
            thread_seconds.search / total_seconds
        } else {
            0.0
        },
        thread_seconds,
        methods: Vec::new(),
        submitted_at: convert_time(record.submitted_unix_ms),
        finished_at: record.finished_unix_ms.map(convert_time),
        is_resumable: !is_active && record.is_resumable(),
        options,
        model: metadata.model,
        start: record.starts.last().map(|start| {
            let is_submitted_start = (metadata.start_blob)
                .map_or(record.starts.len() == metadata.start_index + 1, |blob| blob == start.blob);
            describe_start(record, start, metadata.start_match.filter(|_| is_submitted_start))
        }),
        plan: None,
        levels,
        warnings: metadata.warnings,
        revision: get_revision(record),
    })
}

/// Returns the bound that the retired job of `record` had reported, unless its solution refutes that.
fn find_earlier_bound(record: &JobRecord) -> Option<f64> {
    let mut earlier = record.clone();
    earlier.restore_earlier_result();
    let (objective, bound) = earlier.get_last_level_result();
    (!earlier.is_bound_refuted()).then(|| cap_bound(bound, objective))
}

/// Returns why the active job of `record` has no worker.
pub fn explain_lack_of_workers(
    record: &JobRecord,
    ledger: &Ledger,
    summary: &ClusterSummary,
) -> Option<String> {
    if let Some(id) = record.relations.predecessor {
        return Some(format!("queued until job {id} ends"));
    }
    if let Some(quota) = record.relations.thread_quota {
        let shares_quota = |live: &&LiveJob| {
            ledger.get_job(live.job_id).is_ok_and(|job| {
                job.record.relations.thread_quota.is_some()
                    && job.record.get_user() == record.get_user()
            })
        };
        let thread_count: u64 =
            summary.jobs.iter().filter(shares_quota).map(|live| live.thread_count).sum();
        if thread_count >= quota.into() {
            return Some(format!(
                "the other jobs of {} have the {quota} threads that the token allows",
                record.get_user()
            ));
        }
    }
    let others =
        summary.jobs.iter().filter(|other| other.job_id != record.id && other.thread_count > 0);
    let largest_id = others.rev().max_by_key(|other| other.thread_count).map(|other| other.job_id);
    if record.status == ledger::JobStatus::Running {
        // A job that has just started gets its workers with the scheduler's next step.
        summary.find_job(record.id)?;
        return Some(match largest_id {
            Some(id) => format!("waiting for workers, which job {id} has"),
            None => "waiting for workers".to_owned(),
        });
    }
    let mut running_ids = ledger.iter_running_jobs().map(|job| job.record.id);
    Some(match largest_id.or_else(|| running_ids.find(|&id| id != record.id)) {
        Some(id) => format!("queued behind job {id}"),
        None => "queued".to_owned(),
    })
}

/// Answers whether waiting or more machines would help the running job of `record`.
pub fn build_advice(record: &JobRecord, live: &LiveJob) -> Option<String> {
    let min_seconds = MIN_REPORTED_STALL_SECONDS.max(record.running_seconds / 3.0);
    if let Some(seconds) = record.get_stalled_seconds().filter(|&seconds| seconds >= min_seconds) {
        return Some(format!(
            "the gap has shrunk by less than a hundredth in the last {}, so more time or threads are \
             unlikely to close it; --stall-time stops such a job",
            format_duration(seconds)
        ));
    }
    let LiveJob { thread_count, useful_thread_count, .. } = live;
    useful_thread_count.filter(|count| count < thread_count).map(|count| {
        format!("about {count} of the {thread_count} threads gain something, so more machines will not help")
    })
}

fn describe_stop(record: &JobRecord) -> Option<String> {
    match record.status {
        ledger::JobStatus::Cancelled => {
            Some(format!("replaced by job {}", record.relations.replaced_by?))
        }
        ledger::JobStatus::TimeLimit if record.is_past_stall_limit() => Some(format!(
            "stopped by stall_time: the gap shrank by less than a hundredth in {}",
            format_duration(record.get_stalled_seconds()?)
        )),
        _ => None,
    }
}

fn describe_retirement(record: &JobRecord) -> Option<String> {
    let (status, id) = (convert_state(record.get_retirement()?.status), record.id);
    if record.status.is_active() {
        return Some(PENDING_RESTART_DETAIL.to_owned());
    }
    let remedy = match record.is_resumable() {
        true => format!("`shunter resume {id}`"),
        false => format!("a submit with --start-job {id}"),
    };
    let cause = record.message.clone().unwrap_or_else(|| {
        format!("an earlier version left this job as {status}, and its bound or proof may be wrong")
    });
    Some(format!("{cause}; a repeated solve, or {remedy}, searches again from its solution"))
}

pub fn describe_start(
    record: &JobRecord,
    start: &ledger::Start,
    name_match: Option<StartMatch>,
) -> StartReport {
    let is_repair_received = start.message == ledger::Start::REPAIR_RECEIVED_MESSAGE;
    let has_solution = record.get_best_solution().is_some();
    let start = ledger::Start {
        message: if is_repair_received { String::new() } else { start.message.clone() },
        ..*start
    };
    let (outcome, message) = match start.outcome {
        ledger::StartOutcome::Pending if record.status.is_active() => (StartOutcome::Pending, ""),
        ledger::StartOutcome::Pending if is_repair_received && has_solution => {
            (StartOutcome::Repaired, "")
        }
        ledger::StartOutcome::Pending
            if record.is_resumable()
                && [CHECK_TIMEOUT_MESSAGE, CHECK_MEMORY_MESSAGE].contains(&&*start.message) =>
        {
            (StartOutcome::Pending, &*start.message)
        }
        ledger::StartOutcome::Pending if start.message.is_empty() => {
            (StartOutcome::Ignored, "the job ended before its repair")
        }
        ledger::StartOutcome::Ignored if start.message.is_empty() => {
            (StartOutcome::Ignored, "its repair found no solution within its work limit")
        }
        ledger::StartOutcome::Accepted => (StartOutcome::Accepted, &*start.message),
        ledger::StartOutcome::Repaired => (StartOutcome::Repaired, &*start.message),
        ledger::StartOutcome::Pending | ledger::StartOutcome::Ignored => {
            (StartOutcome::Ignored, &*start.message)
        }
    };
    StartReport { outcome, message: message.to_owned(), name_match }
}

pub fn convert_state(status: ledger::JobStatus) -> JobState {
    match status {
        ledger::JobStatus::Queued => JobState::Queued,
        ledger::JobStatus::Running => JobState::Running,
        ledger::JobStatus::Optimal => JobState::Optimal,
        ledger::JobStatus::GapLimit => JobState::GapLimit,
        ledger::JobStatus::TimeLimit => JobState::TimeLimit,
        ledger::JobStatus::Cancelled => JobState::Cancelled,
        ledger::JobStatus::Infeasible => JobState::Infeasible,
        ledger::JobStatus::Cutoff => JobState::Cutoff,
        ledger::JobStatus::Unbounded => JobState::Unbounded,
        ledger::JobStatus::InfeasibleOrUnbounded => JobState::InfeasibleOrUnbounded,
        ledger::JobStatus::Counted => JobState::Counted,
        ledger::JobStatus::Failed => JobState::Failed,
        ledger::JobStatus::Unverified => JobState::Unverified,
    }
}

pub fn describe_history(record: &JobRecord, job: &JobStatus, history: &History) -> JobHistory {
    let sense = get_sense(&job.model);
    // A retired job, and one whose bound is refuted, withdraw their earlier bounds too.
    let is_withdrawn = record.get_retirement().is_some()
        || (job.status == JobState::Failed && job.bound.is_none());
    let progress: Vec<_> = (history.points.iter())
        .map(|point| ProgressPoint {
            elapsed_seconds: point.running_seconds,
            objective: point.objective.and_then(|value| convert_finite(sense, value)),
            bound: convert_finite(sense, cap_bound(point.bound, point.objective))
                .filter(|_| !is_withdrawn),
            node_count: point.node_count,
        })
        .collect();
    let outages = history.outages.iter().map(|outage| Outage {
        from: convert_time(outage.start_unix_ms),
        to: convert_time(outage.end_unix_ms),
    });
    JobHistory {
        estimated_remaining_seconds: estimate_completion(job, &progress),
        progress,
        utilization: compute_utilization(history, job.elapsed_seconds),
        outages: outages.collect(),
    }
}

/// Differentiates the cumulative thread time. Workers report it late and in batches, which
/// distorts the number of threads in an interval but hardly the shares of the states.
fn compute_utilization(history: &History, elapsed_seconds: f64) -> Vec<UtilizationPoint> {
    let interval_seconds = (elapsed_seconds / 100.0).max(MIN_UTILIZATION_INTERVAL_SECONDS);
    let mut samples = Vec::new();
    let (mut start_seconds, mut start) = (0.0, shunter_tree::ThreadSeconds::default());
    for (index, point) in history.points.iter().enumerate() {
        let (end, total) =
            (point.thread_seconds, point.thread_seconds.get_total() - start.get_total());
        let is_only_sample = samples.is_empty() && index + 1 == history.points.len();
        if total > 0.0
            && (is_only_sample || point.running_seconds - start_seconds >= interval_seconds)
        {
            let search = end.search - start.search;
            let working =
                search + (end.heuristics - start.heuristics) + (end.racing - start.racing);
            samples.push(UtilizationPoint {
                elapsed_seconds: start_seconds,
                search_fraction: (search / total).clamp(0.0, 1.0),
                working_fraction: (working / total).clamp(0.0, 1.0),
                open_node_count: point.open_node_count,
            });
            (start_seconds, start) = (point.running_seconds, end);
        }
    }
    samples
}
