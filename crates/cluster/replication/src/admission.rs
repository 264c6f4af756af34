//! Which boot of each replica may take part in Raft.
//!
//! If a member address moves while the old process runs, peers can still reach that process on an
//! open connection or under a cached name. So a boot passes the barrier only after its admission
//! is stored by the quorum that commits its barrier entry, or by every member that it polls. Raft
//! requests carry the admissions: a replaced boot gets no request served, and serves none.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shunter_transport::ReplicaId;

use crate::history::HistoryId;

/// A claim raises the sequence number by 1, and a leader to a multiple of these.
const LEADER_STEP: u64 = 1 << 16;
const TERM_STEP: u64 = 1 << 31;

/// The greater admission replaces the lesser. A boot that loses a tie restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Admission {
    sequence_number: u64,
    boot_id: u64,
}

/// The latest known admission of each replica, by history id and replica id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Admissions(BTreeMap<(u64, ReplicaId), Admission>);

impl Admissions {
    pub fn get_admission(&self, history_id: HistoryId, id: ReplicaId) -> Option<Admission> {
        self.0.get(&(history_id.0, id)).copied()
    }

    pub fn get_boot_id(&self, history_id: HistoryId, id: ReplicaId) -> Option<u64> {
        self.get_admission(history_id, id).map(|admission| admission.boot_id)
    }

    /// Returns whether another boot than `boot_id` is admitted as replica `id`.
    pub fn is_replaced(&self, history_id: HistoryId, id: ReplicaId, boot_id: u64) -> bool {
        self.get_boot_id(history_id, id).is_some_and(|admitted| admitted != boot_id)
    }

    pub fn admit_boot(&mut self, history_id: HistoryId, id: ReplicaId, boot_id: u64) {
        let first = Admission { sequence_number: 0, boot_id };
        let admission = self.0.entry((history_id.0, id)).or_insert(first);
        if admission.boot_id != boot_id {
            *admission = Admission { sequence_number: admission.sequence_number + 1, boot_id };
        }
    }

    /// Also replaces the admissions that the leader of `term` may not know: the claims that only
    /// followers received, and what an earlier leader admitted without committing it.
    pub fn admit_boot_as_leader(
        &mut self,
        history_id: HistoryId,
        id: ReplicaId,
        boot_id: u64,
        term: u64,
    ) {
        self.admit_boot(history_id, id, boot_id);
        self.0.entry((history_id.0, id)).and_modify(|Admission { sequence_number, .. }| {
            *sequence_number = sequence_number
                .next_multiple_of(LEADER_STEP)
                .max(term.min(u32::MAX.into()) * TERM_STEP);
        });
    }

    pub fn includes_all(&self, other: &Self) -> bool {
        other.0.iter().all(|(key, admission)| self.0.get(key) >= Some(admission))
    }

    pub fn merge_from(&mut self, other: &Self) {
        for (key, admission) in &other.0 {
            let own = self.0.entry(*key).or_insert(*admission);
            *own = (*own).max(*admission);
        }
    }

    pub fn retain_history(&mut self, history_id: HistoryId) {
        self.0.retain(|(id, _), _| *id == history_id.0);
    }
}
