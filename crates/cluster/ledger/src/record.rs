//! Everything that a client can learn about a job. Objective values are in the minimization sense.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_tree::{CutoffRule, ObjectiveLattice, Statistics, Tolerances};

use crate::{BlobHash, Conversion, JobId, Levels, Rules, RunId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobOptions {
    pub gap: f64,
    pub time_limit_seconds: Option<f64>,
    pub deadline_unix_ms: Option<u64>,
    /// The user's `--cutoff`: the worst objective of interest, inclusive.
    pub objective_limit: Option<f64>,
    pub is_counting: bool,
    pub is_audited: bool,
    pub seed: u64,
    /// A job of a higher priority precedes in the queue.
    #[serde(default)]
    pub priority: i32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_thread_count: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stall_limit_seconds: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pool: Option<crate::PoolOptions>,
}

/// What a client submits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobSpec {
    /// Submissions with one request id create one job.
    pub request_id: String,
    pub name: String,
    pub model: BlobHash,
    pub options: JobOptions,
    /// The result of [`shunter_settings::Overrides::encode_text`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settings: Option<String>,
    /// Opaque to the ledger.
    pub metadata: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobStatus {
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
    /// A retired job that had ended with a proof.
    Unverified,
}

impl JobStatus {
    pub fn is_active(self) -> bool {
        matches!(self, Self::Queued | Self::Running)
    }
}

/// A solution that the coordinator has verified against the original model.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Incumbent {
    pub objective: f64,
    pub column_count: usize,
    /// An earlier solution, or `None` for the zero vector.
    pub base_blob: Option<BlobHash>,
    /// The values that differ from the base. It is small, so that one log entry commits a solution.
    pub difference: Bytes,
    /// The objective at each level of a job that has several.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub level_objectives: Vec<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StartOutcome {
    Pending,
    Accepted,
    Repaired,
    Ignored,
}

/// A starting solution, which may be partial or infeasible.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Start {
    pub blob: BlobHash,
    pub outcome: StartOutcome,
    pub message: String,
}

/// The user and the other jobs that a job depends on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobRelations {
    pub owner: Option<String>,
    pub replaced_by: Option<JobId>,
    /// The job stays queued until [`crate::Action::ReleaseJob`], which follows the end of this one.
    pub predecessor: Option<JobId>,
    pub start_source: Option<StartSource>,
    /// Set if `start_source` was deleted before this job had read it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retained_plan: Option<crate::RetainedPlan>,
    /// The latest job that repeats the search of this retired one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor: Option<JobId>,
    /// The job gets threads only while those of its owner that have a quota use at most this many.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub thread_quota: Option<u32>,
}

/// The job whose solution the leader reads again before [`crate::Action::ReleaseJob`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StartSource {
    pub job: JobId,
    /// Of the solution that the submit has read.
    pub objective: Option<f64>,
}

/// A job without its tree and history: cheap to clone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobRecord {
    pub id: JobId,
    pub spec: JobSpec,
    pub starts: Vec<Start>,
    #[serde(default)]
    pub levels: Levels,
    pub status: JobStatus,
    /// Why the job failed or is infeasible.
    pub message: Option<String>,
    /// See [`crate::Conflict::rows`].
    pub conflict_rows: Vec<usize>,
    /// Rises whenever the job starts running, or its gap, level or searched model changes. Workers then start afresh.
    pub epoch: u64,
    pub presolved_blob: Option<BlobHash>,
    pub lattice: Option<ObjectiveLattice>,
    pub has_unbounded_ray: bool,
    pub incumbent: Option<Incumbent>,
    pub bound: f64,
    pub statistics: Statistics,
    pub open_node_count: u64,
    pub quarantined_leaf_count: u64,
    pub solution_count: u128,
    pub running_seconds: f64,
    pub submitted_unix_ms: u64,
    pub last_improvement_unix_ms: Option<u64>,
    pub finished_unix_ms: Option<u64>,
    pub tolerances: Tolerances,
    pub conversion: Option<Conversion>,
    #[serde(default)]
    pub relations: JobRelations,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_gain: Option<crate::stall::Gain>,
    #[serde(default, skip_serializing_if = "Rules::is_default")]
    pub rules: Rules,
    /// `None` while `presolved_blob` is the result of the first presolve.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_model: Option<crate::ReplacedModel>,
    /// The search has begun beside its reformulation, which is not committed. One of an earlier version has not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_pending_reformulation: bool,
}

impl JobRecord {
    pub(crate) fn new(id: JobId, spec: JobSpec, tolerances: Tolerances, unix_ms: u64) -> Self {
        Self {
            id,
            spec,
            starts: Vec::new(),
            levels: Levels::default(),
            status: JobStatus::Queued,
            message: None,
            conflict_rows: Vec::new(),
            epoch: 0,
            presolved_blob: None,
            lattice: None,
            has_unbounded_ray: false,
            incumbent: None,
            bound: f64::NEG_INFINITY,
            statistics: Statistics::default(),
            open_node_count: 0,
            quarantined_leaf_count: 0,
            solution_count: 0,
            running_seconds: 0.0,
            submitted_unix_ms: unix_ms,
            last_improvement_unix_ms: None,
            finished_unix_ms: None,
            tolerances,
            conversion: None,
            relations: JobRelations::default(),
            last_gain: None,
            rules: Rules::default(),
            replaced_model: None,
            has_pending_reformulation: false,
        }
    }

    pub fn get_run_id(&self) -> RunId {
        RunId { job_id: self.id, epoch: self.epoch }
    }

    pub fn get_objective(&self) -> Option<f64> {
        self.incumbent.as_ref().map(|incumbent| incumbent.objective)
    }

    pub fn get_cutoff_rule(&self) -> CutoffRule {
        let JobOptions { gap, objective_limit, is_counting, .. } = self.get_search_options();
        CutoffRule {
            lattice: self.lattice,
            gap,
            objective_limit,
            is_counting,
            tolerances: self.tolerances,
            has_version_5_rules: self.get_rules() >= Rules::Version5,
        }
    }

    /// Returns whether a solution has shown the bound, and so the tree, to be invalid.
    pub fn is_bound_refuted(&self) -> bool {
        self.incumbent.as_ref().is_some_and(|incumbent| {
            self.get_cutoff_rule().refutes_bound(incumbent.objective, self.bound)
        })
    }

    /// For a retired job: whether `resume` starts a successor.
    pub fn is_resumable(&self) -> bool {
        match self.get_retirement() {
            Some(retirement) => retirement.is_model_reusable,
            None => self.has_search_left() && !self.is_bound_refuted(),
        }
    }

    /// Returns whether the job is stopped with part of its search left.
    pub(crate) fn has_search_left(&self) -> bool {
        let is_stopped_before_presolve =
            self.presolved_blob.is_none() && self.status != JobStatus::Infeasible;
        !self.status.is_active()
            && self.status != JobStatus::Counted
            && self.status != JobStatus::Cutoff
            && (is_stopped_before_presolve || self.open_node_count > 0 || self.has_level_left())
    }

    pub fn list_blobs(&self) -> Vec<BlobHash> {
        let solution_blobs = self.incumbent.iter().flat_map(Incumbent::list_blobs);
        let start_blobs = self.starts.iter().map(|start| start.blob);
        let model_blobs = [self.spec.model].into_iter().chain(self.presolved_blob);
        let restriction = self.replaced_model.and_then(|model| model.restriction);
        model_blobs
            .chain(restriction.map(|restriction| restriction.unrestricted_blob))
            .chain(solution_blobs)
            .chain(start_blobs)
            .chain(self.levels.iter_blobs())
            .collect()
    }
}

impl Incumbent {
    pub fn list_blobs(&self) -> Vec<BlobHash> {
        Vec::from_iter(self.base_blob)
    }
}
