//! The event loop of a worker: it connects the link, the job's tasks and the session.

use std::{io, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_ledger::{BlobHash, Incumbent};
use shunter_protocol::{
    JobDescription, Pacing, Registration, ToCoordinator, ToWorker, WorkerDescription,
};
use shunter_transport::{Endpoint, split_address};
use tokio::{
    sync::mpsc,
    task::{AbortHandle, JoinSet},
    time::{Instant, timeout},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    SearchBackend, SearchEvent, WorkerConfig, WorkerError,
    blob_cache::BlobCache,
    blob_store::BlobStore,
    job_tasks::{self, TaskResult},
    link::{LeaderSearch, Link, sleep_until_due},
    session::Session,
};

/// Preemptible machines get about 30 s of notice.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
const GOODBYE_TIMEOUT: Duration = Duration::from_millis(500);

/// Everything that ends when the leader announces another run.
struct JobState<S> {
    description: JobDescription,
    known_since: Instant,
    presolve_task: Option<AbortOnDropHandle<Option<ToCoordinator>>>,
    tasks: JoinSet<TaskResult<S>>,
    incumbent_task: Option<(Option<BlobHash>, AbortHandle)>,
    /// Read only once `session` exists.
    events: mpsc::UnboundedReceiver<SearchEvent>,
    session: Option<Session<S>>,
}

enum JobEvent<S> {
    Search(SearchEvent),
    Presolved(Option<ToCoordinator>),
    Task(TaskResult<S>),
}

struct Shell<B: SearchBackend> {
    config: WorkerConfig,
    description: WorkerDescription,
    endpoint: Endpoint,
    backend: B,
    random: Xoshiro256PlusPlus,
    blobs: BlobStore,
    link: Option<Link>,
    leader_search: Option<BoxFuture<'static, Link>>,
    last_leader: Option<String>,
    pacing: Pacing,
    job: Option<JobState<B::Search>>,
    suspend_at: Option<Instant>,
    idle_since: Option<Instant>,
    shutdown_limit: Option<Instant>,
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
        peer_address: (acceptor.as_ref())
            .map(|acceptor| choose_peer_address(&config, acceptor.get_local_address())),
    };
    let (message_sender, messages) = mpsc::unbounded_channel();
    let blobs = BlobStore::new(endpoint.clone(), cache, message_sender);
    let _peer_server = acceptor
        .map(|acceptor| AbortOnDropHandle::new(tokio::spawn(blobs.clone().serve_peers(acceptor))));
    let shell = Shell {
        config,
        description,
        endpoint,
        backend,
        random,
        blobs,
        link: None,
        leader_search: None,
        last_leader: None,
        pacing: Pacing::default(),
        job: None,
        suspend_at: None,
        idle_since: Some(Instant::now()),
        shutdown_limit: None,
    };
    shell.run_loop(messages, shutdown).await;
    Ok(())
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
        shutdown: CancellationToken,
    ) {
        let mut shutdown = std::pin::pin!(shutdown.cancelled());
        while let Some(wake_at) = self.advance(Instant::now()) {
            // Input precedes the timer, so that a worker that was paused reads before it times out.
            tokio::select! {
                biased;
                () = &mut shutdown, if self.shutdown_limit.is_none() => self.start_shutdown(),
                Some(message) = OptionFuture::from(self.link.as_mut().map(Link::receive_message)) => {
                    match message {
                        Ok(message) => self.handle_message(message),
                        Err(error) => self.close_link(&error),
                    }
                }
                Some(event) = OptionFuture::from(self.job.as_mut().map(JobState::receive_event)) => {
                    self.handle_job_event(event);
                }
                Some(message) = messages.recv() => self.send_message(&message),
                Some(link) = OptionFuture::from(self.leader_search.as_mut()) => self.open_link(link),
                () = sleep_until_due(wake_at) => {}
            }
        }
        self.job = None;
        if let Some(link) = self.link.take() {
            _ = timeout(GOODBYE_TIMEOUT, link.send_goodbye()).await;
        }
    }

    /// Does what is due, and returns the time of the next deadline, or `None` to exit.
    fn advance(&mut self, now: Instant) -> Option<Instant> {
        // A solution event has to be seen before the frontier that depends on it.
        while let Some(event) = self.job.as_mut().and_then(JobState::try_receive_search_event) {
            self.handle_job_event(JobEvent::Search(event));
        }
        self.get_session().into_iter().for_each(|session| session.advance(now));
        while let Some(message) = self.get_session().and_then(Session::poll_message) {
            self.send_message(&message);
        }
        let link_timeout = self.maintain_link(now);
        if self.suspend_at.take_if(|suspend_at| now >= *suspend_at).is_some()
            && let Some(session) = self.get_session()
        {
            tracing::warn!("no leader within the grace period; suspending the search");
            session.suspend_search();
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
        Some(
            [session_timeout, self.suspend_at, exit_at]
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
        if probe_at.is_some_and(|probe_at| now < probe_at) {
            self.leader_search = None;
        } else if self.leader_search.is_none() {
            let search = LeaderSearch {
                endpoint: self.endpoint.clone(),
                addresses: self.config.coordinators.clone(),
                previous_leader: self.last_leader.clone(),
                is_probe: self.link.is_some(),
                pacing,
                seed: self.random.random(),
            };
            self.leader_search = Some(search.find_leader().boxed());
        }
        let heartbeat_at = self.link.as_ref().map(|link| link.get_heartbeat_time(&pacing));
        let times = heartbeat_at.into_iter().chain(probe_at.filter(|&probe_at| probe_at > now));
        times.fold(now + pacing.get_connection_timeout(), Instant::min)
    }

    fn open_link(&mut self, mut link: Link) {
        tracing::info!(leader = link.leader_address, "joined the leader");
        for address in std::mem::take(&mut link.member_addresses) {
            if !self.config.coordinators.contains(&address) {
                self.config.coordinators.push(address);
            }
        }
        self.blobs.set_leader(link.leader_address.clone());
        self.last_leader = Some(link.leader_address.clone());
        (self.link, self.leader_search, self.suspend_at) = (Some(link), None, None);
        let presolving = self.job.as_ref().filter(|job| job.presolve_task.is_some());
        let registration = Registration {
            description: self.description.clone(),
            pacing: self.pacing,
            stored_blobs: self.blobs.list_stored_blobs(),
            presolving_run: presolving.map(|job| job.description.run_id),
            resumption: self.get_session().map(|session| session.handle_connection(Instant::now())),
        };
        self.send_message(&registration);
    }

    fn close_link(&mut self, error: &io::Error) {
        let Some(link) = self.link.take() else { return };
        tracing::info!(leader = link.leader_address, %error, "lost the leader");
        self.leader_search = None;
        self.suspend_at = Some(link.received_at + self.config.grace_period);
        self.get_session().into_iter().for_each(Session::handle_disconnection);
    }

    fn send_message(&mut self, message: &impl serde::Serialize) {
        if let Some(Err(error)) =
            self.link.as_mut().map(|link| link.enqueue_message(message, Instant::now()))
        {
            self.close_link(&error);
        }
    }

    fn get_session(&mut self) -> Option<&mut Session<B::Search>> {
        self.job.as_mut()?.session.as_mut()
    }

    fn start_shutdown(&mut self) {
        let now = Instant::now();
        self.shutdown_limit = Some(now + SHUTDOWN_TIMEOUT);
        self.get_session().into_iter().for_each(|session| session.start_shutdown(now));
    }

    fn handle_message(&mut self, message: ToWorker) {
        match (&message, &mut self.job) {
            (ToWorker::SetPacing(pacing), _) => self.pacing = *pacing,
            (ToWorker::SetObjective(objective), Some(job)) => {
                job.description.objective = Some(*objective)
            }
            _ => {}
        }
        match (message, &mut self.job) {
            (ToWorker::SetJob(description), _) => self.set_job(description.map(|boxed| *boxed)),
            (ToWorker::BlobSource(hash, source), _) => self.blobs.handle_source(hash, source),
            (ToWorker::Presolve { is_minimal }, Some(job)) if job.presolve_task.is_none() => {
                let (backend, blobs) = (self.backend.clone(), self.blobs.clone());
                let task =
                    job_tasks::presolve_job(backend, blobs, job.description.clone(), is_minimal);
                job.presolve_task = Some(AbortOnDropHandle::new(tokio::spawn(task)));
            }
            (ToWorker::RepairStart(hash), Some(job)) => {
                let start = self.blobs.get_blob(hash);
                job.tasks.spawn(async move { TaskResult::StartFetched(hash, start.await) });
            }
            (ToWorker::SetIncumbent(incumbent), Some(job)) => {
                job.load_incumbent(incumbent, &self.blobs)
            }
            (message, Some(JobState { session: Some(session), .. })) => {
                let result = session.handle_message(message, Instant::now());
                result.unwrap_or_else(|message| self.discard_search(message));
            }
            _ => {}
        }
    }

    fn set_job(&mut self, description: Option<JobDescription>) {
        let now = Instant::now();
        let Some(description) = description else {
            self.job = None;
            self.blobs.retain_blobs(|_| false);
            self.idle_since.get_or_insert(now);
            return;
        };
        self.idle_since = None;
        let previous = self.job.take().filter(|job| job.description.run_id == description.run_id);
        let known_since = previous.as_ref().map_or(now, |job| job.known_since);
        if let Some(mut job) = previous
            && job.description.presolved_blob == description.presolved_blob
        {
            if let Some((session, objective)) = job.session.as_mut().zip(description.objective) {
                session.set_incumbent(objective, None);
            }
            self.job = Some(JobState { description, ..job });
            return;
        }
        let JobDescription { model_blob, presolved_blob, .. } = description;
        self.blobs.retain_blobs(|hash| hash == model_blob || Some(hash) == presolved_blob);
        // The model downloads while another worker presolves.
        drop(self.blobs.get_blob(model_blob));
        let (sender, events) = mpsc::unbounded_channel();
        let mut tasks = JoinSet::new();
        if let Some(presolved_blob) = presolved_blob {
            let (backend, blobs) = (self.backend.clone(), self.blobs.clone());
            let job = (description.clone(), presolved_blob);
            tasks.spawn(job_tasks::start_search(
                backend,
                blobs,
                job,
                self.config.thread_count,
                sender,
            ));
        }
        self.job = Some(JobState {
            description,
            known_since,
            presolve_task: None,
            tasks,
            incumbent_task: None,
            events,
            session: None,
        });
    }

    fn handle_job_event(&mut self, event: JobEvent<B::Search>) {
        let (Some(job), now) = (&mut self.job, Instant::now()) else { return };
        match (event, &mut job.session) {
            (JobEvent::Search(event), Some(session)) => {
                let result = session.handle_search_event(event, now);
                result.unwrap_or_else(|message| self.discard_search(message));
            }
            (JobEvent::Presolved(Some(message)), _) => self.send_message(&message),
            (JobEvent::Task(TaskResult::SearchStarted(Ok(search))), slot) => {
                let (description, seed) = (job.description.clone(), self.random.random());
                let loading_time = now - job.known_since;
                let session = slot.insert(Session::new(
                    search,
                    description,
                    &self.config,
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
            }
            (JobEvent::Task(TaskResult::SearchStarted(Err(message))), _) => {
                self.discard_search(message)
            }
            (JobEvent::Task(TaskResult::StartFetched(hash, start)), Some(session)) => {
                session.add_start(hash, start);
            }
            (JobEvent::Task(TaskResult::IncumbentDecoded { objective, values }), Some(session)) => {
                session.set_incumbent(objective, values);
            }
            _ => {}
        }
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

impl<B: SearchBackend> Drop for Shell<B> {
    /// A fetch task refers to the store that owns it.
    fn drop(&mut self) {
        self.blobs.retain_blobs(|_| false);
    }
}

impl<S: Send + 'static> JobState<S> {
    /// Cancel safe. A panic of a task propagates.
    async fn receive_event(&mut self) -> JobEvent<S> {
        loop {
            tokio::select! {
                biased;
                Some(event) = self.events.recv(), if self.session.is_some() => return JobEvent::Search(event),
                Some(result) = OptionFuture::from(self.presolve_task.as_mut()) => {
                    self.presolve_task = None;
                    return JobEvent::Presolved(result.expect("the presolve task panicked"));
                }
                Some(result) = self.tasks.join_next() => match result {
                    Ok(result) => return JobEvent::Task(result),
                    Err(error) => assert!(error.is_cancelled(), "a job task panicked: {error}"),
                },
                else => std::future::pending::<()>().await,
            }
        }
    }

    fn try_receive_search_event(&mut self) -> Option<SearchEvent> {
        self.session.as_ref().and_then(|_| self.events.try_recv().ok())
    }

    /// Replaces the task of an older incumbent, and releases that one's base.
    fn load_incumbent(&mut self, incumbent: Incumbent, blobs: &BlobStore) {
        let base_blob = incumbent.base_blob;
        if let Some((previous_base, task)) = self.incumbent_task.take() {
            task.abort();
            blobs.retain_blobs(|hash| Some(hash) != previous_base || previous_base == base_blob);
        }
        let task = self.tasks.spawn(job_tasks::load_incumbent(blobs.clone(), incumbent));
        self.incumbent_task = Some((base_blob, task));
    }
}
