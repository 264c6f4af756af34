//! The form of a [`Job`] in a snapshot, where the fields of its search are fields of the job.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use shunter_settings::MethodStatistics;
use shunter_tree::LeafId;

use crate::{
    AuditLog, BlobHash, History, Incumbent, Job, JobRecord, OpenTree, RootState, Search, SolverLog,
    WorkerId,
};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredJob<'a> {
    record: Cow<'a, JobRecord>,
    history: Cow<'a, History>,
    #[serde(default)]
    log: Cow<'a, SolverLog>,
    #[serde(default, skip_serializing_if = "MethodStatistics::is_empty")]
    methods: Cow<'a, MethodStatistics>,
    #[serde(default, skip_serializing_if = "<[_]>::is_empty")]
    pool: Cow<'a, [Incumbent]>,
    tree: Option<Cow<'a, OpenTree>>,
    quarantined_leaves: Cow<'a, BTreeSet<LeafId>>,
    audit_log: Cow<'a, AuditLog>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_unreduced_proof: bool,
    connected_thread_seconds: f64,
    root: Cow<'a, RootState>,
    submission_hash: Option<BlobHash>,
    lowest_cutoff: f64,
    next_sequences: Cow<'a, BTreeMap<WorkerId, u64>>,
    #[serde(default)]
    level_epoch: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    imported_root_id: Option<LeafId>,
    #[serde(default)]
    suspended_levels: Cow<'a, BTreeMap<usize, Job>>,
}

impl Serialize for Job {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // The patterns name each field, so that a new one cannot be left out of the snapshot.
        let Self {
            record,
            search,
            history,
            log,
            methods,
            pool,
            connected_thread_seconds,
            submission_hash,
            suspended_levels,
        } = self;
        let Search {
            tree,
            quarantined_leaves,
            audit_log,
            has_unreduced_proof,
            root,
            lowest_cutoff,
            next_sequences,
            level_epoch,
            imported_root_id,
        } = search;
        let stored = StoredJob {
            record: Cow::Borrowed(record),
            history: Cow::Borrowed(history),
            log: Cow::Borrowed(log),
            methods: Cow::Borrowed(methods),
            pool: Cow::Borrowed(pool),
            tree: tree.as_ref().map(Cow::Borrowed),
            quarantined_leaves: Cow::Borrowed(quarantined_leaves),
            audit_log: Cow::Borrowed(audit_log),
            has_unreduced_proof: *has_unreduced_proof,
            connected_thread_seconds: *connected_thread_seconds,
            root: Cow::Borrowed(root),
            submission_hash: *submission_hash,
            lowest_cutoff: *lowest_cutoff,
            next_sequences: Cow::Borrowed(next_sequences),
            level_epoch: *level_epoch,
            imported_root_id: *imported_root_id,
            suspended_levels: Cow::Borrowed(suspended_levels),
        };
        stored.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Job {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let stored = StoredJob::deserialize(deserializer)?;
        Ok(Self {
            record: stored.record.into_owned(),
            search: Search {
                tree: stored.tree.map(Cow::into_owned),
                quarantined_leaves: stored.quarantined_leaves.into_owned(),
                audit_log: stored.audit_log.into_owned(),
                has_unreduced_proof: stored.has_unreduced_proof,
                root: stored.root.into_owned(),
                lowest_cutoff: stored.lowest_cutoff,
                next_sequences: stored.next_sequences.into_owned(),
                level_epoch: stored.level_epoch,
                imported_root_id: stored.imported_root_id,
            },
            history: stored.history.into_owned(),
            log: stored.log.into_owned(),
            methods: stored.methods.into_owned(),
            pool: stored.pool.into_owned(),
            connected_thread_seconds: stored.connected_thread_seconds,
            submission_hash: stored.submission_hash,
            suspended_levels: stored.suspended_levels.into_owned(),
        })
    }
}
