//! The decoded problems that solutions are verified against, within a budget.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use shunter_ledger::BlobHash;
use shunter_model::{Array, DecodeError, ObjectiveLevel, Problem, expand_blob};
use shunter_reformulate::{JobModel, Penalties};
use shunter_transport::run_blocking;
use tokio::sync::Semaphore;

use crate::{Coordinator, CoordinatorError};

/// About six full-size problems. Each further one is decoded again for a solution.
const MAX_BUDGET_BYTES: usize = 512 << 20;
const MAX_DECODING_COUNT: usize = 2;

/// What the evaluation of a solution needs beside the problem.
#[derive(Clone)]
pub(crate) struct ObjectiveParts {
    pub penalties: Penalties,
    pub levels: Arc<[ObjectiveLevel]>,
}

pub(crate) struct ProblemCache {
    /// Most recently used first.
    entries: Mutex<VecDeque<(BlobHash, (Problem, ObjectiveParts))>>,
    decoding_permits: Semaphore,
    budget_bytes: usize,
}

/// Counts both orientations of the matrix, and the names in the blob that the problem borrows.
fn estimate_bytes(problem: &Problem) -> usize {
    24 * problem.nonzero_count() + 48 * (problem.row_count() + problem.column_count())
}

impl ProblemCache {
    pub fn new(budget_bytes: usize) -> Self {
        Self {
            entries: Mutex::default(),
            decoding_permits: Semaphore::new(MAX_DECODING_COUNT),
            budget_bytes: budget_bytes.min(MAX_BUDGET_BYTES),
        }
    }

    pub fn clear_entries(&self) {
        self.entries.lock().clear();
    }

    fn find_problem(&self, hash: BlobHash) -> Option<(Problem, ObjectiveParts)> {
        let mut entries = self.entries.lock();
        let index = entries.iter().position(|(other, _)| *other == hash)?;
        entries.make_contiguous()[..=index].rotate_right(1);
        Some(entries[0].1.clone())
    }

    /// Keeps `problem` whatever its size, and those of `used_hashes` that fit beside it.
    fn insert_problem(
        &self,
        hash: BlobHash,
        problem: (Problem, ObjectiveParts),
        used_hashes: &[BlobHash],
    ) {
        let (mut entries, mut byte_count) = (self.entries.lock(), estimate_bytes(&problem.0));
        entries.retain(|(other, _)| *other != hash && used_hashes.contains(other));
        entries.retain(|(_, (other, _))| {
            byte_count += estimate_bytes(other);
            byte_count <= self.budget_bytes
        });
        entries.push_front((hash, problem));
    }
}

impl Coordinator {
    pub(crate) async fn load_problem(
        &self,
        hash: BlobHash,
    ) -> Result<(Problem, ObjectiveParts), CoordinatorError> {
        let cache = &self.shared.problems;
        if let Some(problem) = cache.find_problem(hash) {
            return Ok(problem);
        }
        let _permit = cache.decoding_permits.acquire().await;
        let blob = Array::from_owner(self.get_blob(hash).await?);
        let decode = move || {
            let blob = expand_blob(blob)?;
            let (levels, penalties) =
                (JobModel::decode_levels(&blob)?.into(), Penalties::decode_blob(blob.clone())?);
            Ok::<_, DecodeError>((
                Problem::decode_blob(blob)?,
                ObjectiveParts { penalties, levels },
            ))
        };
        let problem = run_blocking(decode).await?;
        let used_hashes = self.read_local(|ledger| {
            Vec::from_iter(ledger.iter_running_jobs().map(|job| job.record.get_search_model()))
        });
        cache.insert_problem(hash, problem.clone(), &used_hashes);
        Ok(problem)
    }
}
