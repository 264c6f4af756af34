//! Keeps a preempted search in memory while it fits, so that it does not repeat its loading, its root
//! and its running tasks when the worker returns to the job.
//!
//! A suspended search holds no leaf, and the leader knows nothing of it. What it has learned assumes
//! commits of one leader's process, whose ledger never loses any, so it ends with that leader.
//! See `journal/decisions/short-jobs.md`.

use std::time::Duration;

use shunter_ledger::BlobHash;
use shunter_policy::MemoryUsage;
use shunter_protocol::JobDescription;
use tokio::time::Instant;

use super::{Shell, job::JobState};
use crate::{
    SearchBackend,
    memory::{measure_memory, measure_resident_bytes},
};

/// Each keeps its threads. Two cover an urgent job that preempts another urgent one.
const MAX_SUSPENDED_COUNT: usize = 2;
/// The leader gives an idle worker a job at once if that job needs it, unless it is still starting another.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct SuspendedJob<S> {
    state: JobState<S>,
    /// Of the process, at the suspension.
    resident_bytes: u64,
}

impl<B: SearchBackend> Shell<B> {
    /// Ends the work on the current job, whose frontier is committed.
    pub(super) fn suspend_job(&mut self) {
        let Some(mut state) = self.job.take() else { return };
        // Its lenders start a search of their own.
        let has_borrowed = |thread_count| thread_count > self.config.thread_count;
        if state.session.as_ref().is_none_or(|session| has_borrowed(session.thread_count())) {
            return;
        }
        state.suspend_search();
        if self.suspended_jobs.len() == MAX_SUSPENDED_COUNT {
            self.suspended_jobs.remove(0);
        }
        let resident_bytes = self.memory_guard.as_ref().and_then(|_| measure_resident_bytes());
        self.suspended_jobs
            .push(SuspendedJob { state, resident_bytes: resident_bytes.unwrap_or(0) });
    }

    /// Returns the suspended search that `description` continues. It discards an outdated one of that job.
    pub(super) fn resume_job(
        &mut self,
        description: &JobDescription,
        now: Instant,
    ) -> Option<JobState<B::Search>> {
        let is_same_job = |job: &SuspendedJob<_>| {
            job.state.description.run_id.job_id == description.run_id.job_id
        };
        let index = self.suspended_jobs.iter().position(is_same_job)?;
        let mut state = self.suspended_jobs.remove(index).state;
        let get_identity =
            |job: &JobDescription| (job.run_id, job.job_hash, job.presolved_blob, job.thread_limit);
        if get_identity(&state.description) != get_identity(description) {
            return None;
        }
        tracing::info!(job = description.run_id.job_id.0, "resuming the suspended search");
        state.session.as_mut()?.resume_after_preemption(description.objective, now);
        Some(state)
    }

    pub(super) fn list_suspended_blobs(&self) -> Vec<BlobHash> {
        let descriptions = self.suspended_jobs.iter().map(|job| &job.state.description);
        descriptions
            .flat_map(|job| job.presolved_blob.into_iter().chain([job.model_blob]))
            .collect()
    }

    /// Returns the bytes that the current job may load beside the suspended ones, if there are any.
    pub(super) fn measure_bytes_beside_suspended_jobs(&self) -> Option<u64> {
        let guard = self.memory_guard.as_ref().filter(|_| !self.suspended_jobs.is_empty())?;
        Some(measure_memory(Some(guard.limit_bytes))?.get_spare_bytes())
    }

    /// Discards the suspended searches once the later work could not double its memory beside them.
    pub(super) fn fit_suspended_jobs(&mut self, usage: MemoryUsage) {
        let Some(last) = self.suspended_jobs.last() else { return };
        if usage.resident_bytes.saturating_sub(last.resident_bytes) >= usage.get_spare_bytes() {
            self.discard_suspended_jobs("the memory is needed");
        }
    }

    /// Returns the time at which an idle worker discards its suspended searches.
    pub(super) fn expire_suspended_jobs(&mut self, now: Instant) -> Option<Instant> {
        let expiry = self.idle_since.filter(|_| !self.suspended_jobs.is_empty())? + IDLE_TIMEOUT;
        if now >= expiry {
            self.discard_suspended_jobs("the worker is idle");
        }
        Some(expiry).filter(|&expiry| now < expiry)
    }

    pub(super) fn discard_suspended_jobs(&mut self, reason: &str) {
        let blobs = self.list_suspended_blobs();
        for job in self.suspended_jobs.drain(..) {
            let job = job.state.description.run_id.job_id.0;
            tracing::info!(job, reason, "discarding the suspended search");
        }
        // Two jobs can have the same model.
        let current = self.job.as_ref().map(|job| &job.description);
        self.blobs.retain_blobs(|hash| {
            !blobs.contains(&hash)
                || current
                    .is_some_and(|job| job.model_blob == hash || job.presolved_blob == Some(hash))
        });
    }
}
