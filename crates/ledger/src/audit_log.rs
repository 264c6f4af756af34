//! The refinements of an audited job.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shunter_tree::Refinement;

const CHUNK_LENGTH: usize = 1024;

/// Clones share their chunks, because snapshots and exports clone the log under the ledger's lock.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AuditLog {
    chunks: Vec<Arc<Vec<Refinement>>>,
}

impl AuditLog {
    pub(crate) fn push_refinement(&mut self, refinement: Refinement) {
        match self.chunks.last_mut() {
            Some(chunk) if chunk.len() < CHUNK_LENGTH => Arc::make_mut(chunk).push(refinement),
            _ => self.chunks.push(Arc::new(vec![refinement])),
        }
    }

    pub fn refinement_count(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.len()).sum()
    }

    /// Iterates in order of application.
    pub fn iter_refinements(&self) -> impl Iterator<Item = &Refinement> {
        self.chunks.iter().flat_map(|chunk| chunk.iter())
    }
}

#[cfg(test)]
mod tests {
    use shunter_tree::{LeafId, Subtree};

    use super::*;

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
