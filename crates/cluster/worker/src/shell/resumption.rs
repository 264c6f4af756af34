//! Keeps a registration within one frame, since a worker would otherwise repeat it for ever.

use shunter_protocol::Registration;
use shunter_transport::{MAX_FRAME_BYTES, encode_message};

/// Returns false if it has removed the resumption. The caller then has to discard its search, whose
/// committed leaves the leader assigns again.
pub(super) fn fit_registration(registration: &mut Registration) -> bool {
    let Some(resumption) = &mut registration.resumption else { return true };
    // `held_leaves` replaces them.
    resumption.checkpoints.iter_mut().for_each(|checkpoint| checkpoint.inventory = None);
    let is_fitting = encode_message(registration).is_ok_and(|bytes| bytes.len() <= MAX_FRAME_BYTES);
    registration.resumption.take_if(|_| !is_fitting);
    is_fitting
}

#[cfg(test)]
mod tests {
    use shunter_ledger::{JobId, RefinementBatch, WorkerId};
    use shunter_protocol::{CheckpointReport, Resumption, RunId, WorkerDescription};
    use shunter_tree::LeafId;

    use super::*;

    fn create_registration(leaf_count: usize) -> Registration {
        let held_leaves = vec![LeafId::derive_root(&[]); leaf_count];
        let (refinements, statistics) = Default::default();
        let checkpoint = CheckpointReport {
            batch: RefinementBatch { worker: WorkerId(1), sequence: 0, refinements, statistics },
            released_leaves: Vec::new(),
            unsolvable_leaves: Vec::new(),
            inventory: Some(held_leaves.clone()),
        };
        let run_id = RunId { job_id: JobId(1), epoch: 1 };
        Registration {
            description: WorkerDescription {
                process_id: 1,
                name: String::new(),
                thread_count: 1,
                cache_id: 1,
                peer_address: None,
                version: String::new(),
            },
            pacing: Default::default(),
            stored_blobs: Vec::new(),
            job: None,
            presolving_run: None,
            memory_shortage: None,
            resumption: Some(Resumption {
                run_id,
                checkpoints: vec![checkpoint],
                held_leaves,
                conflict: None,
            }),
        }
    }

    #[test]
    fn largest_frontier_is_resumed_and_a_larger_one_is_dropped() {
        for (leaf_count, expected) in [(4_000_000, true), (4_500_000, false)] {
            let mut registration = create_registration(leaf_count);
            assert_eq!(fit_registration(&mut registration), expected);
            assert_eq!(registration.resumption.is_some(), expected);
            assert!(encode_message(&registration).unwrap().len() <= MAX_FRAME_BYTES);
        }
    }
}
