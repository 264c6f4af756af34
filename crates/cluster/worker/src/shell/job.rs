//! How the event loop follows the running job: presolve, loading, and the session.

use std::time::Duration;

use futures::{TryFutureExt, future::OptionFuture};
use rand::Rng;
use shunter_ledger::Rules;
use shunter_protocol::{
    AssumedState, JobDescription, LinkScope, MemoryShortage, PeerId, SharingUpdate, ToCoordinator,
    ToWorker,
};
use shunter_task::{JobEvent as TaskEvent, PublishedState, TaskKind};
use tokio::{sync::mpsc, task::JoinSet, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use super::{Shell, replacement::ReplacementTask, resources::LendingHandle};
use crate::{
    Search, SearchBackend, SearchEvent,
    certificates::Certificates,
    job_tasks::{self, TaskResult},
    leader_programs::solve_program,
    lending::Grant,
    memory::{measure_memory, measure_resident_bytes},
    peers::{LinkEvent, PeerLinks},
    root_states::RootStates,
    session::{ObjectiveCheck, Session},
};

/// An idle worker has released the memory of its last job within this time, and stops measuring.
const IDLE_MEASUREMENT_DURATION: Duration = Duration::from_secs(5);

/// Everything that ends when the leader announces another run.
pub(super) struct JobState<S> {
    pub description: JobDescription,
    /// Created with each objective of `description`, so that the session detects a change during the loading.
    objective_check: ObjectiveCheck,
    known_since: Instant,
    pub presolve_task: Option<AbortOnDropHandle<Option<ToCoordinator>>>,
    pub replacement_task: Option<ReplacementTask>,
    /// Its result is only for the leader that has asked.
    repetition_task: Option<AbortOnDropHandle<()>>,
    tasks: JoinSet<TaskResult<S>>,
    root_states: RootStates,
    certificates: Certificates,
    pub peers: PeerLinks,
    lending: Option<LendingHandle>,
    /// With what the worker has borrowed.
    pub memory_limit_bytes: Option<u64>,
    /// Read only once `session` exists.
    events: mpsc::UnboundedReceiver<SearchEvent>,
    pub session: Option<Session<S>>,
}

pub(super) enum JobEvent<S> {
    Search(SearchEvent),
    Presolved(Option<ToCoordinator>),
    ReplacementEnded,
    Task(TaskResult<S>),
    RootState(TaskKind, PublishedState),
    Link(PeerId, LinkEvent),
    Lending(Option<Grant>),
}

impl<B: SearchBackend> Shell<B> {
    pub(super) fn handle_message(&mut self, message: ToWorker) {
        match (&message, &mut self.job) {
            (ToWorker::SetPacing(pacing), _) => self.pacing = *pacing,
            (ToWorker::EvaluateAsGuest(request), job) => {
                let borrowed_limit = job.as_ref().and_then(|job| job.memory_limit_bytes);
                return self.guest_evaluations.start_evaluation(
                    **request,
                    (self.backend.clone(), self.blobs.clone()),
                    borrowed_limit.or(self.config.memory_limit_bytes),
                );
            }
            (&ToWorker::SolveProgram(id), job) => {
                let borrowed_limit = job.as_ref().and_then(|job| job.memory_limit_bytes);
                let limit_bytes = borrowed_limit.or(self.config.memory_limit_bytes);
                let task = solve_program(self.backend.clone(), self.blobs.clone(), id, limit_bytes);
                tokio::spawn(task.inspect_err(
                    |error| tracing::info!(%error, "cannot solve a linear program for the leader"),
                ));
                return;
            }
            (&ToWorker::ReleaseGuest(job_id, blob), _) => {
                return self.guest_evaluations.release_certificate(job_id, blob);
            }
            (ToWorker::SetObjective(objective), Some(job)) => {
                job.description.objective = Some(*objective);
                job.objective_check = ObjectiveCheck::new(Some(*objective), Instant::now());
            }
            (ToWorker::Sharing(SharingUpdate::Topology(topology)), Some(job)) => {
                let Some(link) = &self.link else { return };
                let (is_head, link_count) =
                    (topology.headed_group.is_some(), topology.neighbours.len());
                tracing::debug!(
                    topology.epoch,
                    topology.process_index,
                    is_head,
                    link_count,
                    "topology"
                );
                let scope = LinkScope {
                    leader_boot_id: link.leader_identity.boot_id,
                    run_id: job.description.run_id,
                };
                job.peers.set_neighbours(scope, &topology.neighbours);
            }
            _ => {}
        }
        match (message, &mut self.job) {
            (ToWorker::SetJob(description), _) => self.set_job(description.map(|boxed| *boxed)),
            (ToWorker::LeaveJob, _) => self.start_leaving(),
            (ToWorker::SetMembers(addresses), _) => self.members.add_addresses(addresses),
            (ToWorker::BlobSource(hash, source), _) => self.blobs.handle_source(hash, source),
            (ToWorker::Presolve { is_minimal }, Some(job)) if job.presolve_task.is_none() => {
                let (backend, blobs) = (self.backend.clone(), self.blobs.clone());
                let task =
                    job_tasks::presolve_job(backend, blobs, job.description.clone(), is_minimal);
                job.presolve_task = Some(AbortOnDropHandle::new(tokio::spawn(task)));
            }
            (ToWorker::Reformulate, _) => self.start_reformulation(),
            (ToWorker::Sharing(SharingUpdate::Team(team)), Some(job)) => {
                job.root_states.follow_team(*team);
                job.update_team();
                if team.rules >= Rules::Version6 {
                    self.start_due_presolve();
                }
            }
            (
                ToWorker::Sharing(SharingUpdate::EvaluateCertificate(blob)),
                Some(JobState { session: Some(session), certificates, .. }),
            ) => {
                certificates
                    .start_evaluation(blob, session.get_search().create_certificate_evaluator());
            }
            (ToWorker::Sharing(SharingUpdate::ReleaseCertificate(blob)), Some(job)) => {
                job.certificates.release_certificate(blob)
            }
            (ToWorker::Sharing(SharingUpdate::RepeatLeaf(repetition)), Some(job)) => {
                let repeater = job
                    .session
                    .as_ref()
                    .and_then(|session| session.get_search().create_leaf_repeater());
                let task = job_tasks::repeat_leaf(
                    repeater,
                    *repetition,
                    job.description.run_id,
                    self.blobs.clone(),
                );
                job.repetition_task = Some(AbortOnDropHandle::new(tokio::spawn(task)));
            }
            (ToWorker::RepairStart(hash), Some(job)) => {
                let start = self.blobs.get_blob(hash);
                job.tasks.spawn(async move { TaskResult::StartFetched(hash, start.await) });
            }
            (message, Some(JobState { session: Some(session), .. })) => {
                let result = session.handle_message(message, Instant::now());
                result.unwrap_or_else(|message| self.discard_search(message));
            }
            _ => {}
        }
    }

    pub(super) fn build_assumed_state(&self) -> Option<Box<AssumedState>> {
        let JobState { description, session, root_states, .. } = self.job.as_ref()?;
        let objectives = [description.objective, session.as_ref().and_then(Session::get_objective)];
        let objective = objectives.into_iter().flatten().reduce(f64::min);
        Some(Box::new(AssumedState {
            history_id: self.history_id,
            job: JobDescription { objective, ..description.clone() },
            last_checkpoint: session.as_ref().and_then(Session::get_last_checkpoint),
            root_versions: root_states.get_versions(),
        }))
    }

    fn set_job(&mut self, description: Option<JobDescription>) {
        let now = Instant::now();
        if let Some((guard, job)) = self.memory_guard.as_mut().zip(description.as_ref())
            && guard.forget_replaced_job(job.run_id.job_id, job.job_hash)
        {
            // The registration of this connection has reported the shortage.
            self.send_message(&ToCoordinator::Goodbye);
            return;
        }
        let refused_run = self.get_memory_shortage().map(|shortage| shortage.run_id);
        let Some(description) = description.filter(|job| Some(job.run_id) != refused_run) else {
            self.job = None;
            (self.config.record_attempt)(None);
            let suspended_blobs = self.list_suspended_blobs();
            self.blobs.retain_blobs(|hash| suspended_blobs.contains(&hash));
            self.idle_since.get_or_insert(now);
            return;
        };
        self.idle_since = None;
        let objective_check = ObjectiveCheck::new(description.objective, now);
        let reformulation = self.job.as_mut().and_then(|job| job.take_reformulation(&description));
        let previous = self.job.take().filter(|job| job.description.run_id == description.run_id);
        let known_since = previous.as_ref().map_or(now, |job| job.known_since);
        if let Some(mut job) = previous
            && job.description.presolved_blob == description.presolved_blob
        {
            if let Some((session, objective)) = job.session.as_mut().zip(description.objective) {
                session.set_incumbent(objective, None);
            }
            let replacement_task = reformulation.or(job.replacement_task.take());
            self.job = Some(JobState { description, objective_check, replacement_task, ..job });
            return;
        }
        let attempt = self
            .memory_guard
            .as_mut()
            .map(|guard| guard.begin_attempt(self.history_id, &description));
        (self.config.record_attempt)(attempt);
        let JobDescription { model_blob, presolved_blob, .. } = description;
        let resumed_job = self.resume_job(&description, now);
        let suspended_blobs = self.list_suspended_blobs();
        self.blobs.retain_blobs(|hash| {
            hash == model_blob || Some(hash) == presolved_blob || suspended_blobs.contains(&hash)
        });
        if let Some(job) = resumed_job {
            self.job = Some(JobState { description, objective_check, ..job });
            return;
        }
        self.limit_model_length(&description);
        // The model downloads while another worker presolves.
        drop(self.blobs.get_blob(model_blob));
        let (sender, events) = mpsc::unbounded_channel();
        let (mut tasks, mut lending) = (JoinSet::new(), None);
        if let Some(presolved_blob) = presolved_blob {
            let (backend, blobs) = (self.backend.clone(), self.blobs.clone());
            let resources;
            (resources, lending) = self.request_resources(&description);
            let job = (description.clone(), presolved_blob);
            tasks.spawn(job_tasks::start_search(backend, blobs, job, resources, sender));
        }
        self.job = Some(JobState {
            certificates: Certificates::new(description.run_id, self.blobs.clone()),
            root_states: RootStates::new(description.run_id, self.blobs.clone()),
            peers: PeerLinks::new(self.endpoint.clone(), PeerId(self.description.process_id)),
            lending,
            memory_limit_bytes: None,
            description,
            objective_check,
            known_since,
            presolve_task: None,
            replacement_task: reformulation,
            repetition_task: None,
            tasks,
            events,
            session: None,
        });
    }

    /// Keeps a model from arriving whose loading would not fit beside the suspended searches, or at all.
    /// Returns the length that fits without them.
    fn limit_model_length(&mut self, job: &JobDescription) -> u64 {
        let spare_bytes = self.measure_bytes_beside_suspended_jobs();
        let Some(guard) = self.memory_guard.as_mut() else { return u64::MAX };
        let fitting_length = guard.plan_loading(job.presolved_blob.is_some());
        let max_length =
            if self.config.is_memory_limit_enforced { fitting_length } else { u64::MAX };
        let spare_length = spare_bytes.map_or(u64::MAX, |bytes| bytes / guard.get_model_factor());
        self.blobs.set_length_limit(job.model_blob, max_length.min(spare_length));
        max_length
    }

    /// Returns the length of a model that does not fit even without the suspended searches.
    fn take_refused_length(&mut self) -> Option<u64> {
        let length = self.blobs.take_refused_length()?;
        let description = self.job.as_ref()?.description.clone();
        if length > self.limit_model_length(&description) {
            return Some(length);
        }
        self.discard_suspended_jobs("the memory is needed");
        self.limit_model_length(&description);
        None
    }

    pub(super) fn handle_job_event(&mut self, event: JobEvent<B::Search>) {
        let (Some(job), now) = (&mut self.job, Instant::now()) else { return };
        match (event, &mut job.session) {
            (
                JobEvent::Search(SearchEvent::Task(TaskEvent::PublishState {
                    kind,
                    bound,
                    payload,
                })),
                _,
            ) => {
                job.root_states.publish_state(kind, bound, payload);
            }
            (JobEvent::RootState(kind, state), Some(session)) => {
                session.import_root_state(kind, state);
                job.update_team();
            }
            (JobEvent::Link(peer, event), Some(session)) => {
                session.handle_link_event(peer, event, now)
            }
            (JobEvent::Search(event), Some(session)) => {
                let result = session.handle_search_event(event, now);
                result.unwrap_or_else(|message| self.discard_search(message));
            }
            (JobEvent::Lending(grant), _) => self.handle_grant(grant, now),
            (JobEvent::ReplacementEnded, _) => self.finish_replacement(),
            (JobEvent::Presolved(Some(message)), _) => self.send_message(&message),
            (JobEvent::Task(TaskResult::SearchStarted(Ok((search, thread_count)))), slot) => {
                let (description, seed) = (job.description.clone(), self.random.random());
                // A lender may have left meanwhile.
                job.lending.iter_mut().for_each(LendingHandle::repeat_grant);
                let loading_time = now - job.known_since;
                let session = slot.insert(Session::new(
                    search,
                    (description, job.objective_check),
                    thread_count,
                    self.pacing,
                    seed,
                    loading_time,
                    now,
                ));
                if self.link.is_some() {
                    session.handle_connection(now);
                } else if self.suspend_at.is_none() {
                    session.suspend_search();
                }
                job.reserve_replacement_threads();
            }
            (JobEvent::Task(TaskResult::SearchStarted(Err(message))), _) => {
                self.discard_search(message)
            }
            (JobEvent::Task(TaskResult::StartFetched(hash, start)), Some(session)) => {
                session.add_start(hash, start);
            }
            _ => {}
        }
    }

    pub(super) fn get_memory_shortage(&self) -> Option<MemoryShortage> {
        self.memory_guard.as_ref()?.get_shortage()
    }

    /// Restarts a job that reaches the memory limit, or leaves one that exceeds an enforced limit.
    pub(super) fn enforce_memory_limit(&mut self, now: Instant) {
        let Some(guard) = self.memory_guard.as_mut().filter(|guard| now >= guard.check_at) else {
            return;
        };
        guard.schedule_check(now);
        let borrowed_limit = self.job.as_ref().and_then(|job| job.memory_limit_bytes);
        guard.limit_bytes = borrowed_limit.or(self.config.memory_limit_bytes).unwrap_or(u64::MAX);
        let is_released = self.job.is_none()
            && self.idle_since.is_some_and(|since| now >= since + IDLE_MEASUREMENT_DURATION);
        let usage = (!is_released).then(|| measure_memory(Some(guard.limit_bytes))).flatten();
        (self.config.release_free_memory)(
            usage.is_some_and(|x| x.resident_bytes > x.limit_bytes / 2),
        );
        let resident_bytes = usage.and_then(|_| measure_resident_bytes()).unwrap_or(0);
        let run = self.job.as_ref().map(|job| (job.description.run_id, job.session.is_some()));
        usage.inspect(|&usage| self.fit_suspended_jobs(usage));
        let refusal = run.zip(self.take_refused_length());
        let Some(guard) = self.memory_guard.as_mut() else { return };
        refusal.inspect(|&((run_id, _), length)| guard.refuse_model(run_id, length, now));
        if refusal.is_some()
            || guard.protect_reserve(resident_bytes, run, now)
            || (self.config.is_memory_limit_enforced
                && guard.handle_usage(resident_bytes, run, now))
        {
            if let Some(job) = &self.job {
                guard.restricted_job_hash = Some(job.description.job_hash);
            }
            if let Some(shortage) = guard.get_shortage() {
                tracing::error!(job = shortage.run_id.job_id.0, "{shortage}; leaving the job");
                self.set_job(None);
            } else if let Some(job) = self.job.take() {
                let thread_count = guard.get_thread_count(job.description.run_id.job_id);
                tracing::warn!(thread_count, "at the memory limit; continuing with fewer threads");
            }
            // The leader closes the connection, and the next registration carries the change.
            self.send_message(&ToCoordinator::Goodbye);
        }
        self.get_session().inspect(|session| session.adapt_to_memory());
    }

    /// The leader closes the connection, and the next one announces the job again.
    fn discard_search(&mut self, message: String) {
        tracing::error!(message, "the search failed; discarding its state");
        if let Some(job) = self.job.take() {
            self.send_message(&ToCoordinator::SearchFailed {
                run_id: job.description.run_id,
                message,
            });
        }
    }
}

impl<S: Search> JobState<S> {
    fn update_team(&mut self) {
        if let Some((session, team)) = self.session.as_mut().zip(self.root_states.confirm_roles()) {
            session.set_team(&team);
        }
    }

    /// Releases the leaves, the roles and the links, which the leader passes to other workers.
    pub fn suspend_search(&mut self) {
        self.peers.close_links();
        (self.repetition_task, self.lending, self.memory_limit_bytes) = (None, None, None);
        self.replacement_task = None;
        self.reserve_replacement_threads();
        self.root_states.resign_roles();
        self.session.iter_mut().for_each(Session::release_committed_leaves);
    }

    /// A new leader has another topology, and has to learn of lent threads.
    pub fn handle_connection(&mut self) {
        self.peers.close_links();
        self.repetition_task = None;
        self.lending.iter_mut().for_each(LendingHandle::repeat_grant);
    }

    /// A source sends its event before it ends the request, so a state is always in one of the three stages.
    pub fn has_uncommitted_state(&self) -> bool {
        let Some(job) = self.session.as_ref().and_then(|session| session.get_search().get_job())
        else {
            return false;
        };
        job.has_state_request() || !self.events.is_empty() || self.root_states.is_uploading()
    }

    pub fn send_peer_messages(&mut self, now: Instant) {
        while let Some((peer, message)) = self.session.as_mut().and_then(Session::poll_peer_message)
        {
            self.peers.send_message(peer, message, now);
        }
    }

    /// Returns when the next offer may be due.
    pub fn submit_due_offer(&mut self, now: Instant) -> Option<Instant> {
        let session = self.session.as_ref()?;
        let cutoff = self.description.cutoff_rule.get_cutoff(session.get_objective());
        self.certificates.submit_due_offer(session.get_search().get_job()?, cutoff, now);
        self.certificates.poll_timeout()
    }

    /// Cancel safe. A panic of a task propagates.
    pub async fn receive_event(&mut self) -> JobEvent<S> {
        loop {
            tokio::select! {
                biased;
                Some(event) = self.events.recv(), if self.session.is_some() => return JobEvent::Search(event),
                Some(result) = OptionFuture::from(self.presolve_task.as_mut()) => {
                    self.presolve_task = None;
                    return JobEvent::Presolved(result.expect("the presolve task panicked"));
                }
                Some(result) = OptionFuture::from(self.replacement_task.as_mut().map(|task| &mut task.handle)) => {
                    result.expect("the replacement task panicked");
                    return JobEvent::ReplacementEnded;
                }
                Some(result) = self.tasks.join_next() => match result {
                    Ok(result) => return JobEvent::Task(result),
                    Err(error) => assert!(error.is_cancelled(), "a job task panicked: {error}"),
                },
                Some((kind, state)) = self.root_states.receive_state() => return JobEvent::RootState(kind, state),
                Some(result) = self.certificates.finish_submission() => {
                    // An offer may have arrived during the submission.
                    let event = result.map_or_else(SearchEvent::Failed, |()| SearchEvent::Task(TaskEvent::BoundOffered));
                    return JobEvent::Search(event);
                }
                Some(grant) = OptionFuture::from(self.lending.as_mut().map(LendingHandle::receive_grant)) => {
                    return JobEvent::Lending(grant);
                }
                Some((peer, event)) = self.peers.receive_event() => return JobEvent::Link(peer, event),
                else => std::future::pending::<()>().await,
            }
        }
    }

    pub fn count_search_events(&self) -> usize {
        self.events.len()
    }

    pub fn try_receive_search_event(&mut self) -> Option<SearchEvent> {
        self.session.as_ref().and_then(|_| self.events.try_recv().ok())
    }
}
