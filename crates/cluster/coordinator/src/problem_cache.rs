//! The decoded problems that solutions are verified against, within a budget.
//!
//! The problems in use have a budget that no request shares, so a solution waits only for other verifications.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use shunter_ledger::{BlobHash, Ledger};
use shunter_model::{Array, DecodeError, ObjectiveLevel, Problem, expand_blob};
use shunter_reformulate::{JobModel, Penalties};
use shunter_transport::run_blocking;
use tokio::sync::Semaphore;

use crate::{
    Coordinator, CoordinatorError,
    byte_budget::{ByteBudget, BytePermit},
};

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
    usage_budget: ByteBudget,
}

/// Counts both orientations of the matrix, and the names in the blob that the problem borrows.
fn estimate_bytes(problem: &Problem) -> usize {
    24 * problem.nonzero_count() + 48 * (problem.row_count() + problem.column_count())
}

impl ProblemCache {
    pub fn new(budget_bytes: usize, usage_bytes: usize) -> Self {
        Self {
            entries: Mutex::default(),
            decoding_permits: Semaphore::new(MAX_DECODING_COUNT),
            budget_bytes: budget_bytes.min(MAX_BUDGET_BYTES),
            usage_budget: ByteBudget::new(usage_bytes),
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

    /// Keeps the problems of `used_hashes` that fit beside a new one with `byte_count`.
    fn evict_problems(&self, mut byte_count: usize, used_hashes: &[BlobHash]) {
        let mut entries = self.entries.lock();
        entries.retain(|(hash, _)| used_hashes.contains(hash));
        entries.retain(|(_, (problem, _))| {
            byte_count += estimate_bytes(problem);
            byte_count <= self.budget_bytes
        });
    }

    /// Keeps `problem` whatever its size, and those of `used_hashes` that fit beside it.
    fn insert_problem(
        &self,
        hash: BlobHash,
        problem: (Problem, ObjectiveParts),
        mut used_hashes: Vec<BlobHash>,
    ) {
        used_hashes.retain(|other| *other != hash);
        self.evict_problems(estimate_bytes(&problem.0), &used_hashes);
        self.entries.lock().push_front((hash, problem));
    }
}

impl Coordinator {
    /// Waits for the memory of the problem. The caller keeps the permit as long as the problem, and loads no
    /// other problem meanwhile.
    pub(crate) async fn load_problem(
        &self,
        hash: BlobHash,
    ) -> Result<(Problem, ObjectiveParts, BytePermit), CoordinatorError> {
        let cache = &self.shared.problems;
        let expanded_bytes = self.measure_blob(hash).await.unwrap_or(0);
        let permit =
            cache.usage_budget.acquire_bytes(self.get_blob_size(hash) + expanded_bytes).await;
        if let Some((problem, parts)) = cache.find_problem(hash) {
            return Ok((problem, parts, permit));
        }
        let _decoding_permit = cache.decoding_permits.acquire().await;
        let list_used_hashes = |ledger: &Ledger| {
            Vec::from_iter(ledger.iter_running_jobs().map(|job| job.record.get_search_model()))
        };
        cache.evict_problems(expanded_bytes, &self.read_local(list_used_hashes));
        let blob = Array::from_owner(self.get_blob(hash).await?);
        // The permit moves into the task, which outlives a cancelled call.
        let decode = move || {
            let blob = expand_blob(blob)?;
            let (levels, penalties) =
                (JobModel::decode_levels(&blob)?.into(), Penalties::decode_blob(blob.clone())?);
            let parts = ObjectiveParts { penalties, levels };
            Ok::<_, DecodeError>((Problem::decode_blob(blob)?, parts, permit))
        };
        let (problem, parts, permit) = run_blocking(decode).await?;
        let entry = (problem.clone(), parts.clone());
        cache.insert_problem(hash, entry, self.read_local(list_used_hashes));
        Ok((problem, parts, permit))
    }
}
