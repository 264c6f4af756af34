//! Everything that a replica must remember, as a value: vote, snapshot and log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use shunter_transport::{Member, ReplicaId};

use crate::admission::Admissions;
use crate::blob_store::{BlobId, BlobReference, BlobStore};
use crate::history::History;
use crate::term_starts::TermStarts;
use crate::types::{Entry, LogId, Membership, Snapshot, Vote, list_entry_blobs_mut};

/// A change to a [`LogImage`], as the log file stores it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Record {
    SetVote(Vote),
    Append(Entry),
    TruncateAfter(Option<LogId>),
    SetCommitted(Option<LogId>),
    MergeAdmissions(Admissions),
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LogImage {
    pub vote: Option<Vote>,
    /// A lower bound on the commit point.
    pub committed: Option<LogId>,
    pub snapshot: Option<Snapshot>,
    /// Consecutive entries. Those that the snapshot covers are kept in memory only, until purged.
    pub entries: VecDeque<Entry>,
    pub history: History,
    /// The present and former members. Those that only a received snapshot covers are missing.
    pub known_member_ids: BTreeSet<ReplicaId>,
    pub admissions: Admissions,
}

impl LogImage {
    pub fn append_entry(&mut self, entry: Entry) {
        if let EntryPayload::Membership(membership) = &entry.payload {
            self.known_member_ids.extend(membership.nodes().map(|(id, _)| *id));
        }
        self.entries.push_back(entry);
    }

    pub fn set_snapshot(&mut self, snapshot: Snapshot) {
        let members = snapshot.meta.last_membership.membership().nodes();
        self.known_member_ids.extend(members.map(|(id, _)| *id));
        self.snapshot = Some(snapshot);
    }

    pub fn apply_record(&mut self, record: Record) {
        match record {
            Record::SetVote(vote) => self.vote = Some(vote),
            Record::Append(entry) => self.append_entry(entry),
            Record::SetCommitted(committed) => self.committed = committed,
            Record::MergeAdmissions(admissions) => self.admissions.merge_from(&admissions),
            Record::TruncateAfter(last) => self.entries.truncate(self.count_entries_through(last)),
        }
    }

    /// Returns the number of entries whose index is at most that of `last`.
    pub fn count_entries_through(&self, last: Option<LogId>) -> usize {
        last.map_or(0, |last| {
            self.entries.partition_point(|entry| entry.log_id.index <= last.index)
        })
    }

    pub fn get_snapshot_log_id(&self) -> Option<LogId> {
        self.snapshot.as_ref().and_then(|snapshot| snapshot.meta.last_log_id)
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.back().map(|entry| entry.log_id).max(self.get_snapshot_log_id())
    }

    /// Returns whether the log can be continued from `log_id` without the snapshot.
    pub fn contains_log_id(&self, log_id: LogId) -> bool {
        let position = self.count_entries_through(Some(log_id)).checked_sub(1);
        self.get_snapshot_log_id() == Some(log_id)
            || position.is_some_and(|position| self.entries[position].log_id == log_id)
    }

    /// Returns a copy without the entries that the snapshot covers.
    pub fn copy_compacted(&self) -> Self {
        let entries = self.entries.range(self.count_entries_through(self.get_snapshot_log_id())..);
        Self { entries: entries.cloned().collect(), ..self.copy_without_entries() }
    }

    pub fn copy_without_entries(&self) -> Self {
        Self {
            snapshot: self.snapshot.clone(),
            entries: VecDeque::new(),
            history: self.history.clone(),
            known_member_ids: self.known_member_ids.clone(),
            admissions: self.admissions.clone(),
            ..*self
        }
    }

    /// Returns the history of the log, unless the log is empty.
    pub fn get_history(&self) -> Option<History> {
        self.get_last_log_id().map(|_| self.history.clone())
    }

    /// Returns the last entry that is known to be committed.
    pub fn get_committed_log_id(&self) -> Option<LogId> {
        self.committed.min(self.get_last_log_id()).max(self.get_snapshot_log_id())
    }

    /// Returns whether the log has the entry `log_id`, or a snapshot that can include it.
    pub fn covers_log_id(&self, log_id: LogId) -> bool {
        let is_later = |last: LogId| last > log_id && last.index > log_id.index;
        self.contains_log_id(log_id)
            || self.snapshot.as_ref().is_some_and(|snapshot| {
                snapshot.meta.last_log_id.is_some_and(is_later)
                    && !snapshot.contradicts_entry(log_id)
            })
    }

    pub fn list_term_starts(&self) -> TermStarts {
        let mut starts = self.snapshot.as_ref().map(Snapshot::list_term_starts).unwrap_or_default();
        let mut position = self.count_entries_through(self.get_snapshot_log_id());
        while let Some(Entry { log_id, .. }) = self.entries.get(position) {
            starts.record_entry(*log_id);
            let end =
                self.entries.partition_point(|entry| entry.log_id.leader_id <= log_id.leader_id);
            position = end.max(position + 1);
        }
        starts
    }

    /// Returns whether a log with the entry `log_id` lacks one that this log holds as committed.
    pub fn contradicts_commit(&self, log_id: LogId) -> bool {
        self.get_committed_log_id().is_some_and(|committed| log_id.index <= committed.index)
            && !self.covers_log_id(log_id)
    }

    pub fn list_blobs_mut(&mut self) -> impl Iterator<Item = &mut BlobReference> {
        let snapshot_blobs = self.snapshot.iter_mut().flat_map(Snapshot::list_blobs_mut);
        snapshot_blobs.chain(self.entries.iter_mut().flat_map(list_entry_blobs_mut))
    }

    /// Pins the blobs that `store` holds, and returns the ids of the others.
    pub fn pin_stored_blobs(&mut self, store: &BlobStore) -> Vec<BlobId> {
        let references = self.list_blobs_mut();
        references.filter_map(|blob| (!store.pin_blob(blob)).then_some(blob.id)).collect()
    }

    /// Removes the references that fail `is_retained`, in the part of the log through `last_log_id`.
    pub fn retain_blobs(
        &mut self,
        last_log_id: Option<LogId>,
        is_retained: impl Fn(&BlobId) -> bool,
    ) {
        let entry_count = self.count_entries_through(last_log_id);
        let entry_blobs =
            self.entries.range_mut(..entry_count).filter_map(|entry| match &mut entry.payload {
                EntryPayload::Normal(proposal) => Some(&mut proposal.blobs),
                _ => None,
            });
        let snapshot =
            self.snapshot.as_mut().filter(|snapshot| snapshot.meta.last_log_id <= last_log_id);
        for references in entry_blobs.chain(snapshot.map(|snapshot| &mut snapshot.blobs)) {
            references.retain(|reference| is_retained(&reference.id));
        }
    }

    /// Like [`Self::pin_or_truncate`], but keeps all that can be replayed, which takes no blob but
    /// the snapshot's state.
    pub fn pin_replayable_part(&mut self, store: &BlobStore) -> bool {
        match &self.snapshot {
            Some(snapshot) if !store.contains_blob(&snapshot.state.id) => {
                self.pin_or_truncate(store)
            }
            _ => self.pin_stored_blobs(store).is_empty(),
        }
    }

    /// Pins every blob, and drops the part of the log from the first missing one on. Returns
    /// whether the log was complete.
    pub fn pin_or_truncate(&mut self, store: &BlobStore) -> bool {
        let is_complete = |snapshot: &mut Snapshot| {
            snapshot.list_blobs_mut().all(|reference| store.pin_blob(reference))
        };
        if !self.snapshot.as_mut().is_none_or(is_complete) {
            (self.committed, self.snapshot, self.entries) = Default::default();
            return false;
        }
        let first_incomplete = self.entries.iter_mut().position(|entry| {
            !list_entry_blobs_mut(entry).iter_mut().all(|reference| store.pin_blob(reference))
        });
        self.entries.truncate(first_incomplete.unwrap_or(usize::MAX));
        self.committed = self.committed.min(self.get_last_log_id());
        first_incomplete.is_none()
    }

    /// Returns the memberships that may be in force: the last one known to be committed and all
    /// later ones, newest first.
    pub fn list_memberships(&self) -> Vec<&Membership> {
        let mut memberships: Vec<&Membership> = Vec::new();
        let start = self.count_entries_through(self.get_snapshot_log_id());
        for entry in self.entries.range(start..).rev() {
            if let EntryPayload::Membership(membership) = &entry.payload {
                memberships.push(membership);
                if Some(entry.log_id) <= self.committed {
                    return memberships;
                }
            }
        }
        let snapshot = self.snapshot.as_ref();
        memberships.extend(snapshot.map(|snapshot| snapshot.meta.last_membership.membership()));
        memberships
    }

    /// Returns whether one replica can commit alone, so that no peer could repair its log.
    pub fn has_single_voter(&self) -> bool {
        let memberships = self.list_memberships();
        let mut voter_sets =
            memberships.iter().flat_map(|membership| membership.get_joint_config());
        voter_sets.any(|voters| voters.len() == 1)
    }

    /// Returns the voters and learners of all [`Self::list_memberships`].
    pub fn list_members(&self) -> BTreeMap<ReplicaId, Member> {
        let nodes = self.list_memberships().into_iter().rev().flat_map(Membership::nodes);
        nodes.map(|(id, member)| (*id, member.clone())).collect()
    }
}
