//! Finds the leaves that crash workers, from the leaves that each crashed worker held.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shunter_tree::LeafId;

use crate::{
    ConnectionId,
    exposure::Exposure,
    failures::{FailedWorkers, FailureEvidence, WorkerIdentity},
};

/// A machine fault explains one crash, and so does any other leaf of the same worker.
const ISOLATION_CRASH_COUNT: u32 = 2;
const SPLIT_CRASH_COUNT: u32 = 3;
/// Beyond the split, only reported failures and conclusive crashes count.
const QUARANTINE_CRASH_COUNT: u32 = 8;

/// How to hand out a leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Treatment {
    Normal,
    /// Alone, to a worker that has no other work, so that the next crash identifies it.
    Isolate,
    Split,
    Quarantine,
}

#[derive(Clone)]
struct Suspicion {
    /// Consecutive crashes without progress, including those of the leaves that it was split from.
    crash_count: u32,
    bound: f64,
    /// False for the result of a split, which gets one attempt.
    has_crashed: bool,
    /// Whether a worker was asked to split this leaf or the one that it was split from.
    is_split_tried: bool,
    /// Whether the latest failure allows a quarantine. An error does once all workers repeat theirs.
    is_confirmed: bool,
    failed_workers: FailedWorkers,
    /// Of the latest crash. It is zero for a reported failure.
    exposure: Exposure,
    /// The holder in the latest crash.
    connection: ConnectionId,
}

#[derive(Default)]
pub(super) struct Suspects {
    by_leaf: FxHashMap<LeafId, Suspicion>,
    /// The leaves that were blamed for each process that may turn out to be alive.
    by_process: FxHashMap<u64, Vec<LeafId>>,
    /// The time of the latest crash of a worker that held no isolated leaf.
    pub unrelated_crash_at: Option<Duration>,
}

impl Suspects {
    /// `unreported` is the process and the timing of a crash that the worker did not report. Returns
    /// whether the leaf is a suspect whose next attempt has to be on another, healthy worker.
    pub fn record_crash(
        &mut self,
        (id, bound): (LeafId, f64),
        connection: ConnectionId,
        evidence: &FailureEvidence,
        unreported: Option<(u64, Exposure)>,
    ) -> bool {
        let exposure = unreported.map(|(_, exposure)| exposure).unwrap_or_default();
        if let Some((process_id, _)) = unreported {
            self.by_process.entry(process_id).or_default().push(id);
        }
        let previous = self.by_leaf.remove(&id).filter(|suspicion| suspicion.bound >= bound);
        let (previous_count, is_split_tried, mut failed_workers) = previous
            .map(|previous| {
                (previous.crash_count, previous.is_split_tried, previous.failed_workers)
            })
            .unwrap_or_default();
        let is_counted = failed_workers.record_failure(evidence);
        // Holders that crash together must not take a leaf past the split.
        let count_limit =
            if is_split_tried && exposure.is_conclusive() { u32::MAX } else { SPLIT_CRASH_COUNT };
        let crash_count =
            count_limit.min(previous_count + u32::from(is_counted)).max(previous_count);
        // A leaf that kills processes cannot be tried on all of them.
        let is_confirmed = match unreported {
            Some(_) => crash_count > previous_count,
            None => evidence.is_universal,
        };
        self.by_leaf.insert(
            id,
            Suspicion {
                crash_count,
                bound,
                has_crashed: true,
                is_split_tried,
                is_confirmed,
                failed_workers,
                exposure,
                connection,
            },
        );
        matches!(self.get_treatment(id), Treatment::Isolate | Treatment::Split)
            && (!is_counted || crash_count >= QUARANTINE_CRASH_COUNT)
    }

    pub fn record_split(&mut self, id: LeafId) {
        self.by_leaf.entry(id).and_modify(|suspicion| suspicion.is_split_tried = true);
    }

    pub fn withdraw_crash(&mut self, process_id: u64) {
        for id in self.by_process.remove(&process_id).unwrap_or_default() {
            if let Some(suspicion) = self.by_leaf.get_mut(&id) {
                suspicion.crash_count = suspicion.crash_count.saturating_sub(1);
            }
        }
    }

    /// Passes the crash count of `parent` on to `child`, if `parent` was split without a search.
    pub fn inherit_suspicion(&mut self, parent: LeafId, child: LeafId) {
        if child != parent && self.get_treatment(parent) == Treatment::Split {
            self.by_leaf
                .insert(child, Suspicion { has_crashed: false, ..self.by_leaf[&parent].clone() });
        }
    }

    pub fn clear_suspicion(&mut self, id: LeafId) {
        if !self.by_leaf.is_empty() {
            self.by_leaf.remove(&id);
        }
    }

    pub fn retain_leaves(&mut self, is_open: impl Fn(LeafId) -> bool) {
        self.by_leaf.retain(|&id, _| is_open(id));
        self.by_process.retain(|_, ids| ids.iter().any(|&id| is_open(id)));
    }

    /// Returns the uptime that a worker needs to receive the leaf.
    pub fn get_required_uptime(&self, id: LeafId) -> Duration {
        (self.by_leaf.get(&id).filter(|suspicion| suspicion.is_split_tried))
            .map_or(Duration::ZERO, |suspicion| suspicion.exposure.get_required_uptime())
    }

    /// Lets a worker of any uptime make the next attempt on the leaf.
    pub fn waive_required_uptime(&mut self, id: LeafId) {
        self.by_leaf.entry(id).and_modify(|suspicion| suspicion.exposure = Exposure::default());
    }

    pub fn has_failed_on(&self, id: LeafId, worker: WorkerIdentity) -> bool {
        self.by_leaf
            .get(&id)
            .is_some_and(|suspicion| suspicion.failed_workers.contains_worker(worker))
    }

    pub fn get_crashed_connection(&self, id: LeafId) -> Option<ConnectionId> {
        self.by_leaf.get(&id).map(|suspicion| suspicion.connection)
    }

    pub fn get_treatment(&self, id: LeafId) -> Treatment {
        let Some(suspicion) = self.by_leaf.get(&id) else { return Treatment::Normal };
        match suspicion.crash_count {
            QUARANTINE_CRASH_COUNT.. if suspicion.is_confirmed => Treatment::Quarantine,
            QUARANTINE_CRASH_COUNT.. => Treatment::Isolate,
            SPLIT_CRASH_COUNT.. if suspicion.has_crashed => Treatment::Split,
            ISOLATION_CRASH_COUNT.. => Treatment::Isolate,
            _ => Treatment::Normal,
        }
    }
}
