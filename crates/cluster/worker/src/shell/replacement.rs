//! Builds another model for the job beside its search, which parks some threads meanwhile.

use shunter_ledger::{BlobHash, ModelOrigin};
use shunter_protocol::{JobDescription, ToCoordinator};
use tokio_util::task::AbortOnDropHandle;

use super::{Shell, job::JobState};
use crate::{ReformulationSetup, Search, SearchBackend, job_tasks};

/// The task takes the threads of the search over this divisor.
const THREAD_COUNT_DIVISOR: usize = 2;

pub(super) struct ReplacementTask {
    origin: ModelOrigin,
    thread_count: usize,
    pub handle: AbortOnDropHandle<()>,
}

impl ReplacementTask {
    fn get_reformulated_model(&self) -> Option<BlobHash> {
        match self.origin {
            ModelOrigin::Reformulation { model } => Some(model),
            ModelOrigin::Presolve { .. } => None,
        }
    }
}

impl<B: SearchBackend> Shell<B> {
    pub(super) fn start_reformulation(&mut self) {
        let Some(job) = &mut self.job else { return };
        let description = job.description.clone();
        let origin = ModelOrigin::Reformulation { model: description.model_blob };
        // Each new leader assigns the task again.
        if job.replacement_task.as_ref().is_some_and(|task| task.origin == origin) {
            return;
        }
        let thread_count = description.limit_thread_count(self.config.thread_count);
        let setup = ReformulationSetup {
            is_counting: description.cutoff_rule.is_counting,
            is_audited: description.is_audited,
            thread_count: (thread_count / THREAD_COUNT_DIVISOR).max(1),
            memory_limit_bytes: job.memory_limit_bytes.or(self.config.memory_limit_bytes),
            scope: description.create_scope(),
        };
        let (backend, blobs) = (self.backend.clone(), self.blobs.clone());
        let thread_count = setup.thread_count;
        let task = job_tasks::reformulate_job(backend, blobs, description, setup);
        job.start_replacement(origin, thread_count, task);
    }

    /// Presolves the searched model again, if the search has fixed enough of its columns.
    pub(super) fn start_due_presolve(&mut self) {
        let Some(job) = self.job.as_mut().filter(|job| job.replacement_task.is_none()) else {
            return;
        };
        let description = job.description.clone();
        let Some((session, presolved_blob)) = job.session.as_ref().zip(description.presolved_blob)
        else {
            return;
        };
        let cutoff = description.cutoff_rule.get_cutoff(session.get_objective());
        let thread_count = (session.thread_count() / THREAD_COUNT_DIVISOR).max(1);
        if let Some(builder) = session.get_search().take_due_presolve(cutoff, thread_count) {
            let origin = ModelOrigin::Presolve { presolved_blob, cutoff: cutoff.value };
            let task =
                job_tasks::presolve_again(builder, self.blobs.clone(), description.run_id, origin);
            job.start_replacement(origin, thread_count, task);
        }
    }

    pub(super) fn finish_replacement(&mut self) {
        let Some(job) = &mut self.job else { return };
        let model = job.replacement_task.take().and_then(|task| task.get_reformulated_model());
        job.reserve_replacement_threads();
        model.inspect(|&model| self.send_message(&ToCoordinator::ReformulationEnded(model)));
    }
}

impl<S: Search> JobState<S> {
    fn start_replacement(
        &mut self,
        origin: ModelOrigin,
        thread_count: usize,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        let handle = AbortOnDropHandle::new(tokio::spawn(task));
        self.replacement_task = Some(ReplacementTask { origin, thread_count, handle });
        self.reserve_replacement_threads();
    }

    pub fn reserve_replacement_threads(&self) {
        let thread_count = self.replacement_task.as_ref().map_or(0, |task| task.thread_count);
        self.session.iter().for_each(|session| session.get_search().reserve_threads(thread_count));
    }

    /// Returns the running reformulation, if the job still needs it after the change to `next`.
    pub fn take_reformulation(&mut self, next: &JobDescription) -> Option<ReplacementTask> {
        let get_identity = |job: &JobDescription| (job.run_id.job_id, job.job_hash);
        let is_needed =
            get_identity(&self.description) == get_identity(next) && !next.is_reformulated;
        self.replacement_task
            .take_if(|task| is_needed && task.get_reformulated_model() == Some(next.model_blob))
    }
}
