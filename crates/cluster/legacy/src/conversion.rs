//! The ledger with the field names of storage format 5.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    sync::Arc,
};

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Ledger,
    audit_log::AuditArchive,
    convert_value,
    cutoff::ObjectiveLattice,
    history::History,
    job::Job,
    open_tree::OpenTree,
    record::{BlobHash, JobId, JobRecord, JobSpec, JobStatus, Start, Statistics, WorkerId},
    request_log::RequestLog,
    root_state::{RootPart, TaskKind},
    subtree::{LeafId, Refinement},
};

/// Separates the message of an infeasible job from the indices of its rows.
const CONFLICT_MARKER: &str = "\nrow indices:";

#[derive(Serialize)]
struct ConvertedLedger<'a> {
    jobs: BTreeMap<JobId, ConvertedJob<'a>>,
    queue: &'a VecDeque<JobId>,
    jobs_by_request_id: &'a BTreeMap<String, JobId>,
    submitted_count: u64,
    requests: ConvertedRequestLog<'a>,
    deadlines: BTreeSet<(u64, JobId)>,
}

#[derive(Serialize)]
struct ConvertedRequestLog<'a> {
    #[serde(flatten)]
    unchanged_fields: &'a RequestLog,
    deleted_jobs: Vec<ConvertedDeletion>,
}

#[derive(Serialize)]
struct ConvertedDeletion {
    deleted_unix_ms: u64,
    record: ConvertedRecord,
}

#[derive(Serialize)]
struct ConvertedJob<'a> {
    record: ConvertedRecord,
    history: &'a History,
    tree: &'a Option<OpenTree>,
    quarantined_leaves: &'a BTreeSet<LeafId>,
    audit_log: ConvertedAuditLog<'a>,
    connected_thread_seconds: f64,
    root: ConvertedRootState,
    submission_hash: Option<BlobHash>,
    lowest_cutoff: f64,
    next_sequences: &'a BTreeMap<WorkerId, u64>,
}

#[derive(Serialize)]
struct ConvertedAuditLog<'a> {
    chunks: &'a [Arc<Vec<Refinement>>],
    archives: &'a [AuditArchive],
}

#[derive(Serialize)]
struct ConvertedRootState {
    parts: BTreeMap<TaskKind, Option<RootPart>>,
    tree_epoch: u64,
}

#[derive(Serialize)]
struct ConvertedRecord {
    id: JobId,
    spec: JobSpec,
    starts: Vec<Start>,
    status: JobStatus,
    message: Option<String>,
    epoch: u64,
    presolved_blob: Option<BlobHash>,
    lattice: Option<ObjectiveLattice>,
    has_unbounded_ray: bool,
    statistics: Statistics,
    open_node_count: u64,
    quarantined_leaf_count: u64,
    running_seconds: f64,
    submitted_unix_ms: u64,
    last_improvement_unix_ms: Option<u64>,
    finished_unix_ms: Option<u64>,
    incumbent: Option<ConvertedIncumbent>,
    bound: f64,
    solution_count: u128,
    conflict_rows: Vec<usize>,
    tolerances: Tolerances,
    conversion: Conversion,
}

#[derive(Serialize)]
struct ConvertedIncumbent {
    objective: f64,
    column_count: usize,
    base_blob: Option<BlobHash>,
    difference: Bytes,
}

#[derive(Serialize)]
struct Tolerances {
    absolute_gap: f64,
    relative_gap: f64,
    limit_allowance: f64,
}

#[derive(Serialize)]
enum Conversion {
    Unchecked { is_begun_in_format_4: bool },
}

impl Ledger {
    /// Returns the live ledger with this state.
    pub fn convert_state<T: DeserializeOwned>(&self) -> io::Result<T> {
        let deleted_jobs = self.requests.deleted_jobs.iter().map(|job| {
            // A snapshot lacks the inheritance of a deleted job, so a replayed log must not supply it.
            let (rule_version, inheritance) = (job.rule_version, None);
            let record =
                convert_record(JobRecord { rule_version, inheritance, ..job.record.clone() });
            ConvertedDeletion { deleted_unix_ms: job.deleted_unix_ms, record }
        });
        let get_deadline =
            |id: &JobId| Some((self.jobs[id].record.spec.options.deadline_unix_ms?, *id));
        convert_value(&ConvertedLedger {
            jobs: self.jobs.iter().map(|(id, job)| (*id, convert_job(job))).collect(),
            queue: &self.queue,
            jobs_by_request_id: &self.jobs_by_request_id,
            submitted_count: self.submitted_count,
            requests: ConvertedRequestLog {
                unchanged_fields: &self.requests,
                deleted_jobs: deleted_jobs.collect(),
            },
            deadlines: self.queue.iter().filter_map(get_deadline).collect(),
        })
    }
}

fn convert_job(job: &Job) -> ConvertedJob<'_> {
    ConvertedJob {
        record: convert_record(job.record.clone()),
        history: &job.history,
        tree: &job.tree,
        quarantined_leaves: &job.quarantined_leaves,
        audit_log: ConvertedAuditLog {
            chunks: &job.audit_log.chunks,
            archives: &job.audit_log.archives,
        },
        connected_thread_seconds: job.connected_thread_seconds,
        root: ConvertedRootState {
            parts: TaskKind::ALL.into_iter().zip(job.root.parts).collect(),
            tree_epoch: job.root.tree_epoch,
        },
        submission_hash: job.submission_hash,
        lowest_cutoff: job.lowest_cutoff,
        next_sequences: &job.next_sequences,
    }
}

fn convert_record(mut record: JobRecord) -> ConvertedRecord {
    let mut conflict_rows = Vec::new();
    if let Some(message) = &mut record.message
        && let Some((text, indices)) = message.split_once(CONFLICT_MARKER)
    {
        conflict_rows.extend(indices.split(' ').filter_map(|index| index.parse::<usize>().ok()));
        message.truncate(text.len());
    }
    let is_begun_in_format_4 = record.get_version_0_model().is_none();
    ConvertedRecord {
        bound: record.get_reported_bound(),
        solution_count: record.get_reported_count(),
        incumbent: record.incumbent.map(|solution| ConvertedIncumbent {
            objective: solution.objective,
            column_count: solution.column_count,
            base_blob: solution.base_blob,
            difference: solution.difference,
        }),
        conflict_rows,
        tolerances: Tolerances { absolute_gap: 1e-6, relative_gap: 1e-9, limit_allowance: 5e-7 },
        conversion: Conversion::Unchecked { is_begun_in_format_4 },
        id: record.id,
        spec: record.spec,
        starts: record.starts,
        status: record.status,
        message: record.message,
        epoch: record.epoch,
        presolved_blob: record.presolved_blob,
        lattice: record.lattice,
        has_unbounded_ray: record.has_unbounded_ray,
        statistics: record.statistics,
        open_node_count: record.open_node_count,
        quarantined_leaf_count: record.quarantined_leaf_count,
        running_seconds: record.running_seconds,
        submitted_unix_ms: record.submitted_unix_ms,
        last_improvement_unix_ms: record.last_improvement_unix_ms,
        finished_unix_ms: record.finished_unix_ms,
    }
}
