//! The threads and the memory of a search: those of this worker, or those that it borrows.

use std::sync::Arc;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use shunter_protocol::{JobDescription, SharingReport, ToCoordinator};
use tokio::{sync::watch, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use super::Shell;
use crate::{
    SearchBackend,
    lending::{BorrowedCores, Grant, Lending, Readiness, Resources},
};

/// A worker with more threads neither lends nor borrows.
const MAX_LENDER_THREAD_COUNT: usize = 4;
/// The blob of a model with about 35,000 columns. The relaxation of a smaller one can use few threads.
const MIN_MODEL_BYTES: usize = 8 << 20;

/// The side of the task that starts the search.
pub(crate) struct ResourceRequest {
    own: Resources,
    lending: Option<(watch::Sender<bool>, watch::Receiver<Grant>)>,
}

impl ResourceRequest {
    /// Does not return while the worker lends its threads.
    pub async fn wait_for_resources(self, model_byte_count: usize) -> Resources {
        let lending = self.lending.filter(|_| model_byte_count >= MIN_MODEL_BYTES);
        let wait_for_grant =
            async |(is_ready, mut grants): (watch::Sender<_>, watch::Receiver<Grant>)| {
                is_ready.send_replace(true);
                grants.wait_for(|grant| grant.get_resources().is_some()).await.ok()?.get_resources()
            };
        OptionFuture::from(lending.map(wait_for_grant)).await.flatten().unwrap_or(self.own)
    }
}

/// The side of the event loop.
pub(super) struct LendingHandle {
    grants: watch::Receiver<Grant>,
    _task: AbortOnDropHandle<()>,
    _borrowed_cores: Arc<Mutex<BorrowedCores>>,
}

impl LendingHandle {
    /// Returns `None` if the search has to start again. Cancel safe.
    pub async fn receive_grant(&mut self) -> Option<Grant> {
        self.grants.changed().await.ok()?;
        Some(*self.grants.borrow_and_update())
    }

    pub fn repeat_grant(&mut self) {
        self.grants.mark_changed();
    }
}

impl<B: SearchBackend> Shell<B> {
    pub(super) fn request_resources(
        &mut self,
        job: &JobDescription,
    ) -> (ResourceRequest, Option<LendingHandle>) {
        let config = &self.config;
        let fitting_count = (self.memory_guard.as_ref())
            .map_or(config.thread_count, |guard| guard.get_thread_count(job.run_id.job_id));
        let thread_count = job.limit_thread_count(fitting_count);
        let own = Resources { thread_count, memory_limit_bytes: config.memory_limit_bytes };
        if !config.lends_threads
            || config.is_memory_limit_enforced
            || !(config.thread_count..=MAX_LENDER_THREAD_COUNT).contains(&thread_count)
        {
            return (ResourceRequest { own, lending: None }, None);
        }
        self.lending_restarts.take_if(|(run_id, _)| *run_id != job.run_id);
        let restart_count = self.lending_restarts.map_or(0, |(_, count)| count);
        let ((ready_sender, has_model), (grant_sender, grants)) =
            (watch::channel(false), watch::channel(Grant::Pending));
        let _borrowed_cores = Arc::default();
        let lending = Lending::new(
            job,
            own,
            Resources {
                thread_count: config.max_thread_count,
                memory_limit_bytes: config.machine_memory_bytes,
            },
            restart_count,
            Readiness { has_model, has_leader: self.has_leader.subscribe() },
            Arc::downgrade(&_borrowed_cores),
            grant_sender,
        );
        let _task = AbortOnDropHandle::new(tokio::spawn(lending.run_lending()));
        (
            ResourceRequest { own, lending: Some((ready_sender, grants.clone())) },
            Some(LendingHandle { grants, _task, _borrowed_cores }),
        )
    }

    pub(super) fn handle_grant(&mut self, grant: Option<Grant>, now: Instant) {
        let Some(job) = &mut self.job else { return };
        let run_id = job.description.run_id;
        match grant {
            Some(Grant::Pending) => {}
            Some(Grant::Lent) => {
                self.send_message(&ToCoordinator::Sharing(run_id, SharingReport::ThreadsLent))
            }
            Some(Grant::Search(resources)) => {
                job.memory_limit_bytes = resources.memory_limit_bytes;
                job.session
                    .iter_mut()
                    .for_each(|session| session.limit_threads(resources.thread_count, now));
            }
            None => {
                tracing::info!("restarting the search, to share the threads of this machine anew");
                self.lending_restarts.get_or_insert((run_id, 0)).1 += 1;
                self.job = None;
                // The leader closes the connection, and the next one announces the job again.
                self.send_message(&ToCoordinator::Goodbye);
            }
        }
    }
}
