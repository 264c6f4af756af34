//! The event loop of a worker: it connects the link, the job's tasks and the session.

mod handover;
mod job;
mod preemption;
mod replacement;
mod resources;
mod resumption;
mod suspension;

use std::{io, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_protocol::{
    JobShare, LeaderIdentity, Pacing, Registration, RunId, ToCoordinator, ToWorker,
    WorkerDescription,
};
use shunter_transport::{Endpoint, split_address};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, timeout},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    SearchBackend, WorkerConfig, WorkerError,
    blob_cache::BlobCache,
    blob_store::BlobStore,
    guest_evaluations::GuestEvaluations,
    link::{LeaderSearch, Link, Refusals, sleep_until_due},
    members::Members,
    memory::{MemoryGuard, measure_memory},
    peers::{IncomingLink, serve_peers},
    session::Session,
};
use job::{JobEvent, JobState};
pub(crate) use resources::ResourceRequest;

const GOODBYE_TIMEOUT: Duration = Duration::from_millis(500);

struct Shell<B: SearchBackend> {
    config: WorkerConfig,
    description: WorkerDescription,
    endpoint: Endpoint,
    backend: B,
    random: Xoshiro256PlusPlus,
    blobs: BlobStore,
    link: Option<Link>,
    /// Tells the lending of threads whether `link` is open.
    has_leader: watch::Sender<bool>,
    leader_search: Option<BoxFuture<'static, Option<Link>>>,
    members: Members,
    refusals: Refusals,
    last_leader: Option<String>,
    /// The history of `last_leader`, which `job` belongs to.
    history_id: u64,
    leader_identity: Option<LeaderIdentity>,
    commit_mark: Option<String>,
    pacing: Pacing,
    job: Option<JobState<B::Search>>,
    /// The latest is last.
    suspended_jobs: Vec<suspension::SuspendedJob<B::Search>>,
    guest_evaluations: GuestEvaluations,
    memory_guard: Option<MemoryGuard>,
    /// Until then, a worker whose threads are all busy does not look for the next leader.
    reconnect_at: Option<Instant>,
    suspend_at: Option<Instant>,
    idle_since: Option<Instant>,
    shutdown_limit: Option<Instant>,
    handover_limit: Option<Instant>,
    /// How often the lending of threads has restarted the search of this run.
    lending_restarts: Option<(RunId, u32)>,
    /// Set while the worker leaves its job for another one.
    leave_limit: Option<Instant>,
}

/// Works for the cluster until `shutdown` is cancelled, then commits the frontier and returns.
pub async fn run_worker(
    config: WorkerConfig,
    endpoint: Endpoint,
    backend: impl SearchBackend,
    shutdown: CancellationToken,
) -> Result<(), WorkerError> {
    if config.thread_count == 0 || config.coordinators.is_empty() {
        return Err(WorkerError::EmptyConfig);
    }
    let WorkerConfig { name, thread_count, memory_limit_bytes, .. } = &config;
    tracing::info!(name, thread_count, memory_limit_bytes, "worker started");
    let enforced_limit_bytes = memory_limit_bytes.filter(|_| config.is_memory_limit_enforced);
    if let Some(limit_bytes) = enforced_limit_bytes
        && let Some(usage) = measure_memory(None).filter(|usage| usage.resident_bytes > limit_bytes)
    {
        return Err(WorkerError::MemoryLimit { limit_bytes, resident_bytes: usage.resident_bytes });
    }
    let mut random = Xoshiro256PlusPlus::seed_from_u64(config.seed);
    let process_id = random.random();
    let open_cache = |path: &std::path::PathBuf| {
        BlobCache::open(path, process_id)
            .map_err(|cause| WorkerError::CacheDirectory { path: path.clone(), cause })
    };
    let cache = config.cache_directory.as_ref().map(open_cache).transpose()?;
    let acceptor =
        OptionFuture::from(config.peer_listen.as_ref().map(|address| endpoint.listen(address)));
    let acceptor = acceptor.await.transpose().map_err(WorkerError::PeerListener)?;
    let description = WorkerDescription {
        process_id,
        name: config.name.clone(),
        thread_count: config.thread_count as u32,
        cache_id: cache.as_ref().map_or(process_id, |cache| cache.id),
        version: env!("CARGO_PKG_VERSION").to_owned(),
        peer_address: (acceptor.as_ref())
            .map(|acceptor| choose_peer_address(&config, acceptor.get_local_address())),
    };
    let (message_sender, messages) = mpsc::unbounded_channel();
    let blobs = BlobStore::new(endpoint.clone(), cache, message_sender);
    let (link_sender, incoming_links) = mpsc::channel(1);
    let _peer_server = acceptor.map(|acceptor| {
        AbortOnDropHandle::new(tokio::spawn(serve_peers(acceptor, blobs.clone(), link_sender)))
    });
    let mut memory_guard = config
        .memory_limit_bytes
        .map(|limit| MemoryGuard::new(limit, config.thread_count, Instant::now()));
    if let Some((guard, attempt)) = memory_guard.as_mut().zip(config.failed_attempt) {
        guard.handle_failed_attempt(attempt, Instant::now());
        match guard.get_shortage() {
            Some(shortage) => {
                tracing::error!(job = shortage.run_id.job_id.0, "{shortage}; leaving the job")
            }
            None => tracing::warn!(
                thread_count = guard.get_thread_count(attempt.run_id.job_id),
                "continuing the job after a restart at the memory limit"
            ),
        }
    }
    let history_id = config.failed_attempt.map_or(0, |attempt| attempt.history_id);
    let shell = Shell {
        members: Members::new(config.coordinators.clone(), config.cluster_file.clone()),
        config,
        description,
        endpoint,
        backend,
        random,
        blobs,
        link: None,
        has_leader: watch::Sender::new(false),
        leader_search: None,
        refusals: Refusals::default(),
        last_leader: None,
        history_id,
        leader_identity: None,
        commit_mark: None,
        pacing: Pacing::default(),
        job: None,
        suspended_jobs: Vec::new(),
        guest_evaluations: GuestEvaluations::default(),
        memory_guard,
        reconnect_at: None,
        suspend_at: None,
        idle_since: Some(Instant::now()),
        shutdown_limit: None,
        handover_limit: None,
        lending_restarts: None,
        leave_limit: None,
    };
    shell.run_loop(messages, incoming_links, shutdown).await
}

fn choose_peer_address(config: &WorkerConfig, bound_address: &str) -> String {
    let advertised = config.peer_advertise.as_deref().unwrap_or(bound_address);
    match (advertised.strip_suffix(":0"), split_address(bound_address)) {
        (Some(host), Some((_, bound_port))) => format!("{host}:{bound_port}"),
        _ => advertised.to_owned(),
    }
}

impl<B: SearchBackend> Shell<B> {
    async fn run_loop(
        mut self,
        mut messages: mpsc::UnboundedReceiver<ToCoordinator>,
        mut incoming_links: mpsc::Receiver<IncomingLink>,
        shutdown: CancellationToken,
    ) -> Result<(), WorkerError> {
        let mut shutdown = std::pin::pin!(shutdown.cancelled());
        while let Some(wake_at) = self.advance(Instant::now()) {
            // Input precedes the timer, so that a worker that was paused reads before it times out.
            tokio::select! {
                biased;
                () = &mut shutdown, if self.shutdown_limit.is_none() => self.start_shutdown(),
                Some(message) = OptionFuture::from(self.link.as_mut().map(Link::receive_message)) => {
                    match message {
                        Ok(ToWorker::SetCommitMark(mark)) => self.commit_mark = Some(mark),
                        Ok(message) => self.handle_message(message),
                        Err(error) => self.close_link(&error),
                    }
                }
                Some(event) = OptionFuture::from(self.job.as_mut().map(JobState::receive_event)) => {
                    self.handle_job_event(event);
                }
                Some(message) = messages.recv() => self.send_message(&message),
                Some(incoming) = incoming_links.recv() => {
                    if let Some(job) = &self.job {
                        job.peers.accept_link(incoming);
                    }
                }
                Some(link) = OptionFuture::from(self.leader_search.as_mut()) => match link {
                    Some(link) => self.open_link(link),
                    None => break,
                },
                () = sleep_until_due(wake_at) => {}
            }
        }
        self.job = None;
        self.suspended_jobs.clear();
        if let Some(link) = self.link.take() {
            _ = timeout(GOODBYE_TIMEOUT, link.send_goodbye()).await;
        } else if self.shutdown_limit.is_none() {
            if let Some((address, cause)) = self.refusals.lock().pop_first() {
                return Err(WorkerError::Refused { address, cause });
            }
            tracing::warn!("no leader within the idle timeout; exiting");
        }
        Ok(())
    }

    /// Does what is due, and returns the time of the next deadline, or `None` to exit.
    fn advance(&mut self, now: Instant) -> Option<Instant> {
        self.enforce_memory_limit(now);
        // A solution event has to be seen before the frontier that depends on it. The events that arrive
        // meanwhile wait for the next call, so that the search threads cannot hold this loop.
        for _ in 0..self.job.as_ref().map_or(0, JobState::count_search_events) {
            let event = self.job.as_mut().and_then(JobState::try_receive_search_event);
            let Some(event) = event else { break };
            self.handle_job_event(JobEvent::Search(event));
        }
        self.finish_handover(now);
        self.get_session().into_iter().for_each(|session| session.advance(now));
        while let Some(message) = self.get_session().and_then(Session::poll_message) {
            self.send_message(&message);
        }
        self.job.iter_mut().for_each(|job| job.send_peer_messages(now));
        self.finish_leaving(now);
        let link_timeout = self.maintain_link(now);
        self.has_leader.send_replace(self.link.is_some());
        if self.suspend_at.take_if(|suspend_at| now >= *suspend_at).is_some() {
            if !self.config.waits_for_leader {
                self.idle_since.get_or_insert(now);
            }
            if let Some(session) = self.get_session() {
                tracing::warn!("no leader within the grace period; suspending the search");
                session.suspend_search();
            }
        }
        let idle_limit =
            self.idle_since.zip(self.config.exit_when_idle).map(|(since, limit)| since + limit);
        let exit_at = self.shutdown_limit.into_iter().chain(idle_limit).min();
        let is_committed = self.get_session().is_none_or(|session| session.is_shutdown_complete());
        if exit_at.is_some_and(|exit_at| now >= exit_at)
            || (self.shutdown_limit.is_some() && is_committed)
        {
            return None;
        }
        let session_timeout = self.get_session().and_then(|session| session.poll_timeout());
        let offer_at = self.job.as_mut().and_then(|job| job.submit_due_offer(now));
        let memory_check_at = self.memory_guard.as_ref().map(|guard| guard.check_at);
        Some(
            [
                session_timeout,
                offer_at,
                memory_check_at,
                self.expire_suspended_jobs(now),
                self.suspend_at,
                self.leave_limit,
                self.handover_limit,
                exit_at,
            ]
            .into_iter()
            .flatten()
            .fold(link_timeout, Instant::min),
        )
    }

    /// Sends heartbeats, gives up a silent leader, and keeps a search for the next one running.
    fn maintain_link(&mut self, now: Instant) -> Instant {
        let pacing = self.pacing;
        let result = match &mut self.link {
            Some(link) if now >= link.received_at + pacing.get_connection_timeout() => {
                Err(io::ErrorKind::TimedOut.into())
            }
            Some(link) => link.send_due_heartbeat(&pacing, now),
            None => Ok(()),
        };
        result.unwrap_or_else(|error| self.close_link(&error));
        let probe_at = self.link.as_ref().map(|link| link.get_probe_time(&pacing));
        if self.reconnect_at.is_some_and(|time| now >= time || self.needs_leader()) {
            self.reconnect_at = None;
        }
        let probe_at = probe_at.or(self.reconnect_at);
        if probe_at.is_some_and(|probe_at| now < probe_at) {
            self.leader_search = None;
        } else if self.leader_search.is_none() {
            let search = LeaderSearch {
                endpoint: self.endpoint.clone(),
                members: self.members.clone(),
                assumed_state: self.build_assumed_state(),
                commit_mark: self.commit_mark.clone(),
                previous_leader: self.last_leader.clone(),
                is_probe: self.link.is_some(),
                pacing,
                seed: self.random.random(),
                refusals: self.refusals.clone(),
            };
            self.leader_search = Some(search.find_leader().boxed());
        }
        let heartbeat_at = self.link.as_ref().map(|link| link.get_heartbeat_time(&pacing));
        let times = heartbeat_at.into_iter().chain(probe_at.filter(|&probe_at| probe_at > now));
        times.fold(now + pacing.get_connection_timeout(), Instant::min)
    }

    fn open_link(&mut self, mut link: Link) {
        if link.assumed_state != self.build_assumed_state() {
            // The leader has compared an earlier state. The next search sends the current one.
            self.leader_search = None;
            return;
        }
        tracing::info!(leader = link.leader_address, "joined the leader");
        if let Some(reason) = link.state_mismatch.take() {
            tracing::info!(reason, "discarding the state of the job");
            self.job = None;
        }
        if self.leave_limit.take().is_some() {
            self.job = None;
        }
        if self.history_id != link.leader_identity.history_id {
            // The leader would remember the shortage for another job with the same run id.
            self.memory_guard.iter_mut().for_each(MemoryGuard::clear_shortage);
        }
        if self.leader_identity.replace(link.leader_identity) != Some(link.leader_identity) {
            self.discard_suspended_jobs("the leader has changed");
        }
        self.history_id = link.leader_identity.history_id;
        self.guest_evaluations = GuestEvaluations::default();
        self.blobs.set_leader(link.leader_address.clone(), link.leader_identity.boot_id);
        self.last_leader = Some(link.leader_address.clone());
        (self.link, self.leader_search, self.suspend_at) = (Some(link), None, None);
        self.refusals.lock().clear();
        self.job.iter_mut().for_each(JobState::handle_connection);
        self.idle_since.take_if(|_| self.job.is_some());
        let presolving = self.job.as_ref().filter(|job| job.presolve_task.is_some());
        let mut registration = Registration {
            description: self.description.clone(),
            pacing: self.pacing,
            stored_blobs: self.blobs.list_stored_blobs(),
            job: self.job.as_ref().map(|JobState { description, .. }| JobShare {
                run_id: description.run_id,
                thread_limit: description.thread_limit,
            }),
            presolving_run: presolving.map(|job| job.description.run_id),
            memory_shortage: self.get_memory_shortage(),
            resumption: self.get_session().map(|session| session.handle_connection(Instant::now())),
        };
        if !resumption::fit_registration(&mut registration) {
            tracing::warn!(
                "the frontier is too large to register; continuing from the last checkpoint"
            );
            self.job = None;
        }
        self.enqueue_message(&registration);
    }

    fn close_link(&mut self, error: &io::Error) {
        let Some(link) = self.link.take() else { return };
        tracing::info!(leader = link.leader_address, %error, "lost the leader");
        self.leader_search = None;
        let spread = self.pacing.get_reconnection_spread();
        // A connection that timed out has had its probe, and its silence has spread the workers.
        self.reconnect_at = (error.kind() != io::ErrorKind::TimedOut)
            .then(|| Instant::now() + spread.mul_f64(self.random.random()));
        self.suspend_at = Some(link.received_at + self.config.grace_period + spread);
        self.get_session().into_iter().for_each(Session::handle_disconnection);
    }

    /// Drops a message that the leader's protocol version lacks.
    fn send_message(&mut self, message: &ToCoordinator) {
        let version = self.link.as_ref().map(Link::get_protocol_version);
        if message.get_min_protocol_version() <= version {
            self.enqueue_message(message);
        }
    }

    fn enqueue_message(&mut self, message: &impl serde::Serialize) {
        if let Some(Err(error)) =
            self.link.as_mut().map(|link| link.enqueue_message(message, Instant::now()))
        {
            self.close_link(&error);
        }
    }

    fn needs_leader(&self) -> bool {
        self.job.as_ref().and_then(|job| job.session.as_ref()).is_none_or(Session::needs_leader)
    }

    fn get_session(&mut self) -> Option<&mut Session<B::Search>> {
        self.job.as_mut()?.session.as_mut()
    }
}

impl<B: SearchBackend> Drop for Shell<B> {
    /// A fetch task refers to the store that owns it.
    fn drop(&mut self) {
        self.blobs.retain_blobs(|_| false);
    }
}
