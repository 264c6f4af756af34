//! What the workers have learned about the whole problem of a job, apart from its tree.

use serde::{Deserialize, Serialize};
use shunter_policy::{ByKind, TaskKind};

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

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RootState {
    #[serde(with = "shunter_policy::by_kind")]
    pub parts: ByKind<Option<RootPart>>,
    /// The restarts of the tree so far. It is part of every leaf id.
    pub tree_epoch: u64,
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

    /// Returns the part that the audit export reads.
    pub fn get_audited_part(&self) -> Option<RootPart> {
        self.parts[TaskKind::Decompose]
    }

    /// Drops the parts of a job that cannot resume, except the one that its audit export reads.
    pub(crate) fn release_parts(&mut self, is_audited: bool) {
        for (kind, part) in &mut self.parts {
            part.take_if(|_| !is_audited || kind != TaskKind::Decompose);
        }
    }
}
