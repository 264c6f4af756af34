//! The first solution of a large model that a greedy pass satisfies. It does not wait for presolve.

use std::{
    sync::OnceLock,
    time::{Duration, Instant},
};

use shunter_acceptance::accept_solution;
use shunter_heuristics::find_greedy_point;
use shunter_ledger::{BlobHash, JobId, Ledger};
use shunter_model::Problem;
use shunter_search::{CompletedStart, complete_start};
use shunter_transport::run_blocking;
use tokio::sync::MutexGuard;

use crate::{Coordinator, byte_budget::BytePermit};

/// A smaller model has its first tasks within a second (`journal/decisions/serial-path.md`).
pub const MIN_TRIVIAL_NONZERO_COUNT: usize = 1_000_000;
/// The commit of a presolve or of a plan waits for the completion, and the job can go on without it.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(5);
/// The memory of a problem and its completion, as a multiple of its blob, which may be compressed.
const BLOB_EXPANSION_FACTOR: usize = 8;
/// The same as a multiple of the expanded blob. The larger of both estimates counts.
const EXPANDED_BLOB_FACTOR: usize = 2;

/// Returns true once a completion exceeds the memory budget of this process.
pub type MemoryGuard = Box<dyn Fn() -> bool>;

/// Creates the guard of one completion. Without it, that memory has no limit.
pub static MEMORY_GUARD_HOOK: OnceLock<fn() -> MemoryGuard> = OnceLock::new();

/// Returns the completion of the greedy point, whose own violations may be worth a part of its objective.
fn find_trivial_solution(problem: &Problem) -> Option<CompletedStart> {
    complete_accepted_solution(problem, find_greedy_point(problem)?)
}

/// Returns `None` if `values` are no solution of `problem`, or their completion exceeds its time or memory.
pub(crate) fn complete_accepted_solution(
    problem: &Problem,
    mut values: Vec<f64>,
) -> Option<CompletedStart> {
    accept_solution(problem, &mut values).ok()?;
    let (start, guard) = (Instant::now(), MEMORY_GUARD_HOOK.get().map(|create| create()));
    let should_stop = || {
        start.elapsed() > COMPLETION_TIMEOUT
            || guard.as_ref().is_some_and(|is_out_of_memory| is_out_of_memory())
    };
    complete_start(problem, values, None, &should_stop)
}

impl Coordinator {
    pub(crate) async fn acquire_solution_memory(&self, model: BlobHash) -> BytePermit {
        let stored_estimate = BLOB_EXPANSION_FACTOR * self.get_blob_size(model);
        let expanded_estimate = EXPANDED_BLOB_FACTOR * self.measure_blob(model).await.unwrap_or(0);
        let budget = &self.shared.trivial_solution_budget;
        budget.acquire_bytes(stored_estimate.max(expanded_estimate)).await
    }

    /// Runs after a submit. Only one such attempt at a time waits for the budget, so that the commits of running jobs
    /// do not wait behind all queued ones.
    pub async fn try_early_trivial_solution(&self, job_id: JobId) {
        let queue_guard = self.shared.early_trivial_solution_queue.lock().await;
        self.try_trivial_solution(job_id, Some(queue_guard)).await;
    }

    /// Runs again before a presolve commits, so that no search depends on the timing of the early attempt.
    pub(crate) async fn try_trivial_solution(
        &self,
        job_id: JobId,
        queue_guard: Option<MutexGuard<'_, ()>>,
    ) {
        let find_model = |ledger: &Ledger| {
            let record = &ledger.get_job(job_id).ok()?.record;
            let options = &record.spec.options;
            (record.incumbent.is_none()
                && record.presolved_blob.is_none()
                && record.starts.is_empty()
                && record.list_levels().is_empty()
                && !options.is_counting
                && options.objective_limit.is_none())
            .then_some((record.get_run_id(), record.spec.model))
        };
        let Some((_, model)) = self.read_local(find_model) else { return };
        // Each nonzero takes more than one byte.
        if self.measure_blob(model).await.is_some_and(|bytes| bytes < MIN_TRIVIAL_NONZERO_COUNT) {
            return;
        }
        let _permit = self.acquire_solution_memory(model).await;
        drop(queue_guard);
        let Some((run_id, model)) = self.read_local(find_model) else { return };
        let Ok((problem, _, permit)) = self.load_problem(model).await else { return };
        if problem.nonzero_count() < MIN_TRIVIAL_NONZERO_COUNT {
            return;
        }
        // The commit loads the problem again, so it must not wait for this permit.
        let find_solution = move || {
            let (_permit, problem) = (permit, problem);
            find_trivial_solution(&problem)
        };
        if let Some(CompletedStart { objective, values, .. }) = run_blocking(find_solution).await
            && let Err(error) = self.commit_values(run_id, Some(objective), values).await
        {
            tracing::debug!(job = job_id.0, %error, "cannot commit the trivial solution");
        }
    }
}
