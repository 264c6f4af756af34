//! What the workers have learned about the whole problem of a job, apart from its tree.

use serde::{Deserialize, Serialize};
use shunter_assignment::{ByKind, TaskKind};

use crate::BlobHash;

/// The state of one kind of task, such as cuts and an iterate. Its content is opaque.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RootPart {
    /// Consecutive from 1.
    pub version: u64,
    pub blob: BlobHash,
    /// What the state claims to prove. It only orders states, and never becomes the job's bound.
    pub bound: f64,
}

/// A bound on all feasible points whose certificate was evaluated again. It assumes no cutoff.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfirmedBound {
    pub bound: f64,
    /// Only an audited job keeps it. Its content is opaque.
    pub certificate: Option<BlobHash>,
}

impl From<f64> for ConfirmedBound {
    fn from(bound: f64) -> Self {
        Self { bound, certificate: None }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RootState {
    #[serde(with = "shunter_assignment::by_kind")]
    pub parts: ByKind<Option<RootPart>>,
    /// The restarts of the tree so far. It is part of every leaf id.
    pub tree_epoch: u64,
    #[serde(default)]
    pub confirmed_bound: Option<ConfirmedBound>,
}

impl RootState {
    /// Takes `part` only as the direct successor of the current one, and only if its bound is no lower,
    /// so a stale or restarted worker replaces nothing.
    pub(crate) fn commit_part(&mut self, kind: TaskKind, part: RootPart) -> bool {
        let (version, bound) = (self.parts[kind])
            .map_or((0, f64::NEG_INFINITY), |current| (current.version, current.bound));
        let is_successor = part.version == version + 1 && part.bound >= bound;
        if is_successor {
            self.parts[kind] = Some(part);
        }
        is_successor
    }

    pub(crate) fn commit_bound(&mut self, confirmed: ConfirmedBound) {
        if confirmed.bound > self.get_confirmed_bound() {
            self.confirmed_bound = Some(confirmed);
        }
    }

    pub fn get_confirmed_bound(&self) -> f64 {
        self.confirmed_bound.map_or(f64::NEG_INFINITY, |confirmed| confirmed.bound)
    }

    /// Returns the blob that the audit export reads. The state of the decomposition includes a certificate.
    pub fn get_certificate(&self) -> Option<BlobHash> {
        let state = self.parts[TaskKind::Decompose].map(|part| part.blob);
        self.confirmed_bound.map_or(state, |confirmed| confirmed.certificate)
    }

    /// Drops the parts of a job that cannot resume, except the one that its audit export reads.
    pub(crate) fn release_parts(&mut self, is_audited: bool) {
        let is_part_exported = is_audited && self.confirmed_bound.is_none();
        for (kind, part) in &mut self.parts {
            part.take_if(|_| !is_part_exported || kind != TaskKind::Decompose);
        }
    }
}
