//! The refinements of an audited job.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shunter_tree::Refinement;

use crate::BlobHash;

const CHUNK_LENGTH: usize = 1024;
/// Fewer subtree nodes stay in memory, so that a short job creates no blob.
const MIN_ARCHIVED_NODE_COUNT: usize = 4096;
/// Keeps a blob at a few megabytes, since commits queue behind its transfer.
const MAX_ARCHIVED_NODE_COUNT: usize = 1 << 20;
/// The threshold of a growing log doubles after this many blobs, so that a long job has few files.
const ARCHIVE_COUNT_PER_DOUBLING: usize = 64;

/// Moves the oldest refinements of an [`AuditLog`] from memory to a blob.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditArchive {
    /// The number of earlier blobs.
    pub index: usize,
    pub refinement_count: usize,
    pub blob: BlobHash,
}

/// Clones share their chunks, because snapshots and exports clone the log under the ledger's lock.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditLog {
    chunks: Vec<Arc<Vec<Refinement>>>,
    /// The refinements before those of `chunks`.
    archives: Vec<AuditArchive>,
}

impl AuditLog {
    pub(crate) fn push_refinement(&mut self, refinement: Refinement) {
        match self.chunks.last_mut() {
            Some(chunk) if chunk.len() < CHUNK_LENGTH => Arc::make_mut(chunk).push(refinement),
            _ => self.chunks.push(Arc::new(vec![refinement])),
        }
    }

    /// Includes the archived refinements.
    pub fn refinement_count(&self) -> usize {
        let archived_counts = self.archives.iter().map(|archive| archive.refinement_count);
        self.chunks.iter().map(|chunk| chunk.len()).chain(archived_counts).sum()
    }

    /// Iterates in order. [`Self::decode_archive`] reads each.
    pub fn iter_blobs(&self) -> impl Iterator<Item = BlobHash> {
        self.archives.iter().map(|archive| archive.blob)
    }

    pub fn is_archive_due(&self, is_growing: bool) -> bool {
        let max_exponent = (MAX_ARCHIVED_NODE_COUNT / MIN_ARCHIVED_NODE_COUNT).ilog2() as usize;
        let exponent =
            if is_growing { self.archives.len() / ARCHIVE_COUNT_PER_DOUBLING } else { 0 };
        self.count_leading_refinements(MIN_ARCHIVED_NODE_COUNT << exponent.min(max_exponent))
            .is_some()
    }

    /// Returns the next archive, and the content of its blob.
    pub fn encode_archive(&self) -> (AuditArchive, Vec<u8>) {
        let limit = self.count_leading_refinements(MAX_ARCHIVED_NODE_COUNT).unwrap_or(usize::MAX);
        let refinements = Vec::from_iter(self.iter_refinements().take(limit));
        let bytes = postcard::to_stdvec(&refinements).expect("plain data");
        let (index, blob) = (self.archives.len(), BlobHash::hash_bytes(&bytes));
        (AuditArchive { index, refinement_count: refinements.len(), blob }, bytes)
    }

    pub fn decode_archive(bytes: &[u8]) -> postcard::Result<Vec<Refinement>> {
        postcard::from_bytes(bytes)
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

    /// Returns how many refinements in memory it takes to reach `node_count` subtree nodes.
    fn count_leading_refinements(&self, node_count: usize) -> Option<usize> {
        let mut total_count = 0;
        let index = self.iter_refinements().position(|refinement| {
            total_count += refinement.subtree.nodes().len();
            total_count >= node_count
        })?;
        Some(index + 1)
    }

    /// Iterates in order of application over the refinements that follow the archived ones.
    pub fn iter_refinements(&self) -> impl Iterator<Item = &Refinement> {
        self.chunks.iter().flat_map(|chunk| chunk.iter())
    }
}

#[cfg(test)]
mod tests {
    use shunter_tree::{LeafId, Subtree};

    use super::*;

    #[test]
    fn archives_and_memory_hold_each_refinement_once_and_in_order() {
        let (mut log, mut blobs, mut pending) = (AuditLog::default(), Vec::new(), None);
        let expected_count = 5 * MIN_ARCHIVED_NODE_COUNT;
        for index in 0..expected_count {
            let (leaf_id, subtree) = (LeafId::derive_root(&[]), Subtree::closed(0));
            log.push_refinement(Refinement { leaf_id, subtree, cutoff: index as f64 });
            // The log grows between the encoding of an archive and its commit.
            if index % 700 == 0 {
                if let Some((archive, bytes)) = pending.take() {
                    assert!(log.commit_archive(archive) && !log.commit_archive(archive));
                    blobs.push(bytes);
                }
                pending = log.is_archive_due(true).then(|| log.encode_archive());
            }
        }
        assert!(log.iter_refinements().count() < 2 * MIN_ARCHIVED_NODE_COUNT);
        assert_eq!(log.refinement_count(), expected_count);
        assert!(log.iter_blobs().eq(blobs.iter().map(|bytes| BlobHash::hash_bytes(bytes))));
        let archived = blobs.iter().flat_map(|bytes| AuditLog::decode_archive(bytes).unwrap());
        let refinements = archived.chain(log.iter_refinements().cloned());
        assert!(refinements.map(|refinement| refinement.cutoff as usize).eq(0..expected_count));
    }

    #[test]
    fn clone_keeps_its_prefix_while_the_log_grows() {
        let (mut log, mut clone) = (AuditLog::default(), AuditLog::default());
        for index in 0..3 * CHUNK_LENGTH {
            let (leaf_id, subtree) = (LeafId::derive_root(&[]), Subtree::closed(0));
            log.push_refinement(Refinement { leaf_id, subtree, cutoff: index as f64 });
            if index == CHUNK_LENGTH {
                clone = log.clone();
            }
        }
        for (log, expected_count) in [(log, 3 * CHUNK_LENGTH), (clone, CHUNK_LENGTH + 1)] {
            assert_eq!(log.refinement_count(), expected_count);
            let indices = log.iter_refinements().map(|refinement| refinement.cutoff as usize);
            assert!(indices.eq(0..expected_count));
        }
    }
}
