//! The ledger with the field names of storage format 5.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    sync::Arc,
};

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Ledger,
    audit_log::AuditArchive,
    convert_value,
    history::History,
    inheritance::Inheritance,
    job::Job,
    open_tree::OpenTree,
    record::{BlobHash, JobId, JobRecord, WorkerId},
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
    may_have_unmarked_jobs: bool,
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
    #[serde(flatten)]
    unchanged_fields: JobRecord,
    conflict_rows: Vec<usize>,
    rule_version: u8,
    inheritance: Option<Inheritance>,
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
            may_have_unmarked_jobs: self.iter_jobs().any(|job| job.record.rule_version == 0),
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
    let (rule_version, inheritance) = (record.rule_version, record.inheritance);
    ConvertedRecord { unchanged_fields: record, conflict_rows, rule_version, inheritance }
}
