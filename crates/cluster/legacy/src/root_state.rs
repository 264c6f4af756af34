//! What the workers have learned about the whole problem of a job, apart from its tree.

use serde::{Deserialize, Serialize};

use crate::record::BlobHash;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TaskKind {
    Tree,
    Relax,
    Separate,
    Decompose,
    Construct,
    Improve,
}

impl TaskKind {
    pub const ALL: [Self; 6] =
        [Self::Tree, Self::Relax, Self::Separate, Self::Decompose, Self::Construct, Self::Improve];
}

/// The state of one kind of task, such as cuts and an iterate. Its content is opaque.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RootPart {
    /// Consecutive from 1.
    pub version: u64,
    pub blob: BlobHash,
    /// What the state claims to prove. It only orders states, and never becomes the job's bound.
    pub bound: f64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RootState {
    pub parts: [Option<RootPart>; 6],
    /// The restarts of the tree so far. It is part of every leaf id.
    pub tree_epoch: u64,
}

impl RootState {
    /// Takes `part` only as the direct successor of the current one, and only if its bound is no lower,
    /// so a stale or restarted worker replaces nothing.
    pub(crate) fn commit_part(&mut self, kind: TaskKind, part: RootPart) -> bool {
        let (version, bound) = (self.parts[kind as usize])
            .map_or((0, f64::NEG_INFINITY), |current| (current.version, current.bound));
        let is_successor = part.version == version + 1 && part.bound >= bound;
        if is_successor {
            self.parts[kind as usize] = Some(part);
        }
        is_successor
    }

    /// Drops the parts of a job that cannot resume, except the one that its audit export reads.
    pub(crate) fn release_parts(&mut self, is_audited: bool) {
        for (kind, part) in TaskKind::ALL.into_iter().zip(&mut self.parts) {
            part.take_if(|_| !is_audited || kind != TaskKind::Decompose);
        }
    }
}
