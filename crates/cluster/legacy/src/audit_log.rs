//! The refinements of an audited job.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{record::BlobHash, subtree::Refinement};

const CHUNK_LENGTH: usize = 1024;

/// Moves the oldest refinements of an [`AuditLog`] from memory to a blob.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct AuditArchive {
    /// The number of earlier blobs.
    pub index: usize,
    pub refinement_count: usize,
    pub blob: BlobHash,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AuditLog {
    pub chunks: Vec<Arc<Vec<Refinement>>>,
    /// The refinements before those of `chunks`. [`crate::Ledger::encode_snapshot`] stores it.
    #[serde(skip)]
    pub(crate) archives: Vec<AuditArchive>,
}

impl AuditLog {
    pub(crate) fn push_refinement(&mut self, refinement: Refinement) {
        match self.chunks.last_mut() {
            Some(chunk) if chunk.len() < CHUNK_LENGTH => Arc::make_mut(chunk).push(refinement),
            _ => self.chunks.push(Arc::new(vec![refinement])),
        }
    }

    /// Takes `archive` only as the next one, so that a repeated one removes nothing.
    pub fn commit_archive(&mut self, archive: AuditArchive) -> bool {
        if archive.index != self.archives.len() {
            return false;
        }
        let mut remaining_count = archive.refinement_count;
        self.chunks.retain_mut(|chunk| {
            let removed_count = remaining_count.min(chunk.len());
            remaining_count -= removed_count;
            let is_retained = removed_count < chunk.len();
            if is_retained && removed_count > 0 {
                *chunk = Arc::new(chunk[removed_count..].to_vec());
            }
            is_retained
        });
        self.archives.push(archive);
        true
    }
}
