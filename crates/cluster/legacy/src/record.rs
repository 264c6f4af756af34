//! Everything that a client can learn about a job. Objective values are in the minimization sense.

use std::ops::AddAssign;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    cutoff::{CutoffRule, ObjectiveLattice},
    inheritance::Inheritance,
};

pub type BlobHash = [u8; 32];
pub type WorkerId = u64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct JobId(pub u64);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct JobOptions {
    pub gap: f64,
    pub time_limit_seconds: Option<f64>,
    pub deadline_unix_ms: Option<u64>,
    /// The user's `--cutoff`: the worst objective of interest, inclusive.
    pub objective_limit: Option<f64>,
    pub is_counting: bool,
    pub is_audited: bool,
    pub seed: u64,
}

/// What a client submits.
#[derive(Clone, Serialize, Deserialize)]
pub struct JobSpec {
    /// Submissions with one request id create one job.
    pub request_id: String,
    pub name: String,
    pub model: BlobHash,
    pub options: JobOptions,
    /// Opaque to the ledger.
    pub metadata: Bytes,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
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
}

impl JobStatus {
    pub fn is_active(self) -> bool {
        matches!(self, Self::Queued | Self::Running)
    }
}

/// A solution that the coordinator has verified against the original model.
#[derive(Clone, Serialize, Deserialize)]
pub struct Incumbent {
    pub objective: f64,
    pub column_count: usize,
    /// An earlier solution, or `None` for the zero vector.
    pub base_blob: Option<BlobHash>,
    /// The values that differ from the base. It is small, so that one log entry commits a solution.
    pub difference: Bytes,
    /// Whether it is feasible without the feasibility tolerance.
    pub is_exactly_feasible: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum StartOutcome {
    Pending,
    Accepted,
    Repaired,
    Ignored,
}

/// A starting solution, which may be partial or infeasible.
#[derive(Clone, Serialize, Deserialize)]
pub struct Start {
    pub blob: BlobHash,
    pub outcome: StartOutcome,
    pub message: String,
}

/// A job without its tree and history: cheap to clone.
#[derive(Clone, Serialize, Deserialize)]
pub struct JobRecord {
    pub id: JobId,
    pub spec: JobSpec,
    pub starts: Vec<Start>,
    pub status: JobStatus,
    /// Why the job failed or is infeasible, or by how much the incumbent undercuts the bound.
    pub message: Option<String>,
    /// Rises whenever the job starts running or its gap changes. Workers then start afresh.
    pub epoch: u64,
    pub presolved_blob: Option<BlobHash>,
    pub lattice: Option<ObjectiveLattice>,
    pub has_unbounded_ray: bool,
    pub incumbent: Option<Incumbent>,
    /// Decreases only when an inherited search is discarded.
    pub bound: f64,
    pub statistics: Statistics,
    pub open_node_count: u64,
    pub quarantined_leaf_count: u64,
    pub solution_count: u128,
    pub running_seconds: f64,
    pub submitted_unix_ms: u64,
    pub last_improvement_unix_ms: Option<u64>,
    pub finished_unix_ms: Option<u64>,
    /// Selects the rules for cutoffs, bounds and final statuses, so that a stored log replays to the
    /// same state. It is 0 for a job that was submitted under storage format 2 or 3, until its upgrade.
    #[serde(skip)]
    pub rule_version: u8,
    #[serde(skip)]
    pub inheritance: Option<Inheritance>,
}

impl JobRecord {
    pub(crate) fn new(id: JobId, spec: JobSpec, rule_version: u8, unix_ms: u64) -> Self {
        Self {
            id,
            spec,
            starts: Vec::new(),
            status: JobStatus::Queued,
            message: None,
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
            rule_version,
            inheritance: None,
        }
    }

    pub fn get_objective(&self) -> Option<f64> {
        self.incumbent.as_ref().map(|incumbent| incumbent.objective)
    }

    pub fn get_cutoff_rule(&self) -> CutoffRule {
        let JobOptions { gap, objective_limit, is_counting, .. } = self.spec.options;
        let is_version_0 = self.rule_version == 0;
        CutoffRule { lattice: self.lattice, gap, objective_limit, is_counting, is_version_0 }
    }

    /// Returns whether an exactly feasible solution has shown the bound, and so the tree, to be invalid.
    pub fn is_bound_refuted(&self) -> bool {
        self.incumbent.as_ref().is_some_and(|incumbent| {
            incumbent.is_exactly_feasible
                && self.get_cutoff_rule().refutes_bound(incumbent.objective, self.bound)
        })
    }

    pub fn is_resumable(&self) -> bool {
        self.has_search_left() && !self.is_bound_refuted()
    }

    /// Returns whether the job is stopped with part of its search left.
    pub(crate) fn has_search_left(&self) -> bool {
        let is_stopped_before_presolve =
            self.presolved_blob.is_none() && self.status != JobStatus::Infeasible;
        !self.status.is_active()
            && self.status != JobStatus::Counted
            && self.status != JobStatus::Cutoff
            && (is_stopped_before_presolve || self.open_node_count > 0)
    }
}

/// Thread time by state.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ThreadSeconds {
    pub search: f64,
    pub heuristics: f64,
    pub racing: f64,
    pub waiting: f64,
    /// Search whose result was thrown away, because another worker committed the leaf first.
    pub discarded: f64,
}

impl ThreadSeconds {
    pub fn get_total(&self) -> f64 {
        self.search + self.heuristics + self.racing + self.waiting + self.discarded
    }
}

impl AddAssign for ThreadSeconds {
    fn add_assign(&mut self, other: Self) {
        self.search += other.search;
        self.heuristics += other.heuristics;
        self.racing += other.racing;
        self.waiting += other.waiting;
        self.discarded += other.discarded;
    }
}

/// Work done in one interval, or the sum over intervals.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Statistics {
    pub node_count: u64,
    /// Bounds that rely on the dual feasibility tolerance instead of a certificate.
    pub uncertified_bound_count: u64,
    pub thread_seconds: ThreadSeconds,
}

impl AddAssign for Statistics {
    fn add_assign(&mut self, other: Self) {
        self.node_count = self.node_count.saturating_add(other.node_count);
        self.uncertified_bound_count =
            self.uncertified_bound_count.saturating_add(other.uncertified_bound_count);
        self.thread_seconds += other.thread_seconds;
    }
}
