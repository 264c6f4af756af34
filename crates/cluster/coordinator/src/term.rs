//! Runs one scheduler for each term that this replica leads.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{FuturesOrdered, FuturesUnordered},
};
use rustc_hash::FxHashMap;
use shunter_ledger::{Action, Ledger, Reply};
use shunter_protocol::{Registration, RunId, ToCoordinator, ToWorker};
use shunter_replication::ReplicaError;
use shunter_scheduler::{ConnectionId, Departure, EncodedVector, Output, Scheduler, Time};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, sleep_until},
};

use crate::{Coordinator, CoordinatorError};

/// A connection whose event does not fit stops reading, which slows its worker through TCP.
const MAX_QUEUED_EVENTS: usize = 8192;
/// Bounds how long one batch holds the ledger's read lock, and so delays commits.
const MAX_BATCH_SIZE: usize = 256;
const RESTART_DELAY: Duration = Duration::from_millis(50);
/// A summary lists every worker, so a large cluster gets one less often.
const SUMMARY_INTERVAL_PER_WORKER: Duration = Duration::from_micros(50);

pub(crate) enum WorkerEvent {
    Registration(Box<Registration>, mpsc::Sender<ToWorker>),
    Message(Box<ToCoordinator>),
    Departure(Departure),
}

type EventSender = mpsc::Sender<(ConnectionId, WorkerEvent)>;
type Verification = (RunId, shunter_scheduler::Suspicion, Option<shunter_ledger::Incumbent>);
type Commit = (Option<RunId>, Result<Reply, CoordinatorError>);

/// The connections' end of the scheduler's queues.
#[derive(Clone)]
pub(crate) struct TermHandle {
    events: EventSender,
    /// Solution offers, which overtake all other events.
    offers: EventSender,
    connection_count: Arc<AtomicU32>,
}

impl TermHandle {
    pub fn allocate_connection_id(&self) -> ConnectionId {
        ConnectionId(self.connection_count.fetch_add(1, Relaxed))
    }

    pub async fn send_event(&self, connection: ConnectionId, event: WorkerEvent) -> io::Result<()> {
        let is_offer = matches!(&event, WorkerEvent::Message(message) if matches!(**message, ToCoordinator::OfferSolution { .. } | ToCoordinator::StartProcessed { solution: Some(_), .. } | ToCoordinator::SolutionPart(_)));
        let queue = if is_offer { &self.offers } else { &self.events };
        queue.send((connection, event)).await.map_err(|_| io::Error::other("the term has ended"))
    }
}

pub(crate) async fn run_terms(coordinator: Coordinator) {
    let mut leadership = coordinator.get_replica().watch_leadership();
    while let Ok(term) = leadership.wait_for(|view| view.is_leader).await.map(|view| view.term) {
        let error = tokio::select! {
            biased;
            _ = leadership.wait_for(|view| !view.is_leader || view.term != term) => None,
            Err(error) = Term::run_scheduler(&coordinator) => Some(error),
        };
        coordinator.shared.term.send_replace(None);
        coordinator.shared.job_clocks.lock().clear();
        *coordinator.shared.summary.lock() = Arc::default();
        // The pause lasts as long as the history, and so as this boot.
        if let Err(error) = coordinator.check_rollback() {
            return tracing::error!("{error}");
        }
        if let Some(error) = error {
            tracing::warn!(term, %error, "a proposal failed; restarting the scheduler");
            sleep(RESTART_DELAY).await;
        }
    }
}

struct Term<'a> {
    coordinator: &'a Coordinator,
    scheduler: Scheduler,
    started_at: Instant,
    connections: FxHashMap<ConnectionId, mpsc::Sender<ToWorker>>,
    proposals: FuturesOrdered<BoxFuture<'static, Commit>>,
    solution_commits: FuturesUnordered<BoxFuture<'a, (RunId, Result<bool, CoordinatorError>)>>,
    start_commits: FuturesUnordered<BoxFuture<'a, Commit>>,
    encodings: FuturesUnordered<BoxFuture<'a, (RunId, Result<EncodedVector, CoordinatorError>)>>,
    verifications: FuturesUnordered<BoxFuture<'a, Result<Verification, CoordinatorError>>>,
    /// The inputs of the next step.
    verification: Option<Verification>,
    events: Vec<(ConnectionId, WorkerEvent)>,
    commits: Vec<Commit>,
    solution_verdict: Option<(RunId, bool)>,
    summarize_at: Instant,
}

impl<'a> Term<'a> {
    /// Returns only with the error of a proposal, or to disconnect the workers from full disks.
    async fn run_scheduler(coordinator: &'a Coordinator) -> Result<(), CoordinatorError> {
        let (event_sender, mut events) = mpsc::channel(MAX_QUEUED_EVENTS);
        let (offer_sender, mut offers) = mpsc::channel(MAX_QUEUED_EVENTS);
        let mut applied_index = coordinator.get_replica().watch_applied_index();
        coordinator.check_rollback()?;
        let mut term = Self::new(coordinator);
        let handle = TermHandle {
            events: event_sender,
            offers: offer_sender,
            connection_count: Arc::default(),
        };
        coordinator.shared.term.send_replace(Some(handle));
        loop {
            // The next scheduler has no workers, since the replica accepts none.
            if !term.connections.is_empty() && coordinator.get_replica().is_out_of_space() {
                return Err(
                    ReplicaError::Rejected("no majority of the disks has space".into()).into()
                );
            }
            applied_index.mark_unchanged();
            coordinator.check_rollback()?;
            term.run_step()?;
            let wake_at = term.started_at + term.scheduler.poll_timeout();
            tokio::select! {
                biased;
                Some((run_id, result)) = term.solution_commits.next() => {
                    // The ledger refuses a solution only when its job or level has ended.
                    let has_job_ended = matches!(result, Err(CoordinatorError::Ledger(_)));
                    term.solution_verdict = Some((run_id, has_job_ended || result?));
                }
                Some(commit) = term.start_commits.next() => term.commits.push(commit),
                Some((run_id, result)) = term.encodings.next() => {
                    if !matches!(result, Err(CoordinatorError::Ledger(_))) {
                        term.scheduler.handle_encoded_vector(run_id, result?);
                    }
                }
                Some(result) = term.verifications.next() => {
                    if !matches!(result, Err(CoordinatorError::Ledger(_))) {
                        term.verification = Some(result?);
                    }
                }
                Some(commit) = term.proposals.next() => term.commits.push(commit),
                Some(event) = offers.recv() => term.events.push(event),
                Some(event) = events.recv() => term.events.push(event),
                _ = applied_index.changed() => {}
                () = sleep_until(wake_at) => {}
            }
            while let Some(Some(commit)) = term.proposals.next().now_or_never() {
                term.commits.push(commit);
            }
            let queued =
                std::iter::from_fn(|| offers.try_recv().or_else(|_| events.try_recv()).ok());
            term.events.extend(queued.take(MAX_BATCH_SIZE));
        }
    }

    fn new(coordinator: &'a Coordinator) -> Self {
        let (config, now) = (coordinator.shared.scheduler_config.clone(), Instant::now());
        let time = Time { monotonic: Duration::ZERO, unix_ms: (coordinator.shared.wall_clock)() };
        Self {
            coordinator,
            scheduler: coordinator.read_local(|ledger| Scheduler::new(config, ledger, time)),
            started_at: now,
            connections: FxHashMap::default(),
            proposals: FuturesOrdered::new(),
            solution_commits: FuturesUnordered::new(),
            start_commits: FuturesUnordered::new(),
            encodings: FuturesUnordered::new(),
            verifications: FuturesUnordered::new(),
            verification: None,
            events: Vec::new(),
            commits: Vec::new(),
            solution_verdict: None,
            summarize_at: now,
        }
    }

    /// Feeds the collected inputs to the scheduler, against one state of the ledger.
    fn run_step(&mut self) -> Result<(), CoordinatorError> {
        let (shared, now) = (&self.coordinator.shared, Instant::now());
        let time = Time { monotonic: now - self.started_at, unix_ms: (shared.wall_clock)() };
        self.scheduler.set_memory_waits(&shared.memory_waits.lock());
        self.coordinator.read_local(|ledger| {
            self.scheduler.advance(time, ledger);
            self.handle_inputs(ledger)?;
            self.scheduler.advance(time, ledger);
            if now >= self.summarize_at {
                self.summarize_at =
                    now + SUMMARY_INTERVAL_PER_WORKER * self.scheduler.worker_count() as u32;
                *shared.summary.lock() = Arc::new(self.scheduler.build_summary(ledger));
            }
            Ok::<_, CoordinatorError>(())
        })?;
        self.publish_clocks(now);
        while let Some(output) = self.scheduler.poll_output() {
            self.execute_output(output);
        }
        Ok(())
    }

    fn publish_clocks(&self, now: Instant) {
        let mut clocks = self.coordinator.shared.job_clocks.lock();
        let readings = self.scheduler.iter_job_clocks().map(|clock| {
            let is_running = (clocks.get(&clock.job_id))
                .is_some_and(|(previous, _)| previous.running_seconds < clock.running_seconds);
            (clock.job_id, (clock, is_running.then_some(now)))
        });
        *clocks = readings.collect();
    }

    fn handle_inputs(&mut self, ledger: &Ledger) -> Result<(), CoordinatorError> {
        if let Some((run_id, is_feasible)) = self.solution_verdict.take() {
            self.scheduler.handle_solution_result(run_id, is_feasible, ledger);
        }
        if let Some(verification) = self.verification.take() {
            self.scheduler.handle_verification(verification, ledger);
        }
        for commit in self.commits.drain(..) {
            match commit {
                (Some(run_id), Ok(Reply::Refined(outcomes))) => {
                    self.scheduler.handle_outcomes(run_id, outcomes, ledger);
                }
                // The ledger refuses the scheduler's proposals only when their job or level has ended.
                (_, Ok(_) | Err(CoordinatorError::Ledger(_))) => {}
                (_, Err(error)) => return Err(error),
            }
        }
        for (connection, event) in self.events.drain(..) {
            match event {
                WorkerEvent::Registration(registration, sender) => {
                    self.connections.insert(connection, sender);
                    self.scheduler.handle_registration(connection, *registration, ledger);
                }
                WorkerEvent::Message(message) => {
                    self.scheduler.handle_message(connection, *message, ledger)
                }
                WorkerEvent::Departure(departure) => {
                    self.connections.remove(&connection);
                    self.scheduler.handle_departure(connection, departure, ledger);
                }
            }
        }
        Ok(())
    }

    fn execute_output(&mut self, output: Output) {
        match output {
            Output::Send(connection, message) => {
                // Without its sender, the connection's task ends and reports the departure.
                if self
                    .connections
                    .get(&connection)
                    .is_some_and(|sender| sender.try_send(message).is_err())
                {
                    self.connections.remove(&connection);
                }
            }
            Output::Close(connection) => _ = self.connections.remove(&connection),
            Output::Propose(run_id, action) => self.propose_action(run_id, action),
            Output::Refine(run_id, batches) => {
                self.propose_action(Some(run_id), Action::Refine(run_id.job_id, batches));
            }
            Output::EncodeVector(run_id, request) => {
                let task = self.coordinator.encode_vector(request);
                self.encodings.push(task.map(move |result| (run_id, result)).boxed());
            }
            Output::VerifyRefutation(run_id, suspicion, values) => {
                let task = self.coordinator.verify_offer(run_id, suspicion.objective, values);
                self.verifications
                    .push(task.map(move |result| Ok((run_id, suspicion, result?))).boxed());
            }
            Output::CommitStart { run_id, blob, outcome, solution } => {
                let commit =
                    self.coordinator.commit_repaired_start(run_id, blob, outcome, solution);
                self.start_commits.push(commit.map(move |reply| (Some(run_id), reply)).boxed());
            }
            Output::CommitSolution(run_id, objective, values) => {
                let commit = self.coordinator.commit_offer(run_id, objective, values);
                self.solution_commits.push(commit.map(move |result| (run_id, result)).boxed());
            }
        }
    }

    fn propose_action(&mut self, run_id: Option<RunId>, action: Action) {
        self.proposals.push_back(
            self.coordinator
                .propose_in_run(run_id, action)
                .map(move |reply| (run_id, reply))
                .boxed(),
        );
    }
}
