//! The protocol state of one run. It has no I/O and no clock: `handle_*` methods take events,
//! [`Session::advance`] takes the time, and [`Session::poll_message`] yields what to send.

mod checkpoints;
mod demand;
mod findings;
mod objective_check;
mod routing;
mod sharing;
mod vectors;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_ledger::{BlobHash, Conflict, WorkerId};
use shunter_protocol::{
    CheckpointReport, Heaviness, JobDescription, Pacing, Resumption, SharingReport, ToCoordinator,
    ToWorker,
};
use shunter_task::JobEvent;
use shunter_tree::{Branch, Leaf, LeafId, Statistics};
use tokio::time::Instant;

use crate::{Search, SearchEvent};
use demand::DemandTracker;
use findings::Findings;
pub(crate) use objective_check::ObjectiveCheck;
use sharing::SharingState;

/// The statistics of the methods are sent after the age of the search over this divisor.
const METHODS_INTERVAL_DIVISOR: u32 = 20;
/// Short solves get an early bound. The interval then doubles up to the leader's.
const FIRST_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(100);
/// How long a requested checkpoint waits for threads that are inside a node.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(30);
/// A full frontier searches depth-first, and would never branch the best leaves of the cluster that
/// the leader pushes to it. Each push to it therefore makes room for this many nodes per thread.
const OPEN_NODES_PER_PUSH: u64 = 128;
/// Bounds that room, as a multiple of the leader's limit. A limit below one push is that of a large
/// cluster, whose open nodes would prolong its ramp-down, so there the multiple is 1.
const MAX_EXTRA_LIMIT_FACTOR: u64 = 7;

struct ReleaseRequest {
    leaf_count: u32,
    heaviness: Heaviness,
    received_at: Instant,
    /// Set when the flush is requested: when to release without waiting for it any longer.
    flush_limit: Option<Instant>,
}

pub(crate) struct Session<S> {
    search: S,
    /// Its objective follows the committed incumbent.
    job: JobDescription,
    objective_check: ObjectiveCheck,
    worker_id: WorkerId,
    thread_count: u32,
    /// Raises the open node limit. See [`OPEN_NODES_PER_PUSH`].
    extra_open_node_count: u64,
    pacing: Pacing,
    random: Xoshiro256PlusPlus,
    messages: VecDeque<ToCoordinator>,
    is_connected: bool,
    findings: Findings,
    /// Why the root is infeasible. Each new leader gets it.
    conflict: Option<Conflict>,
    /// The assignment count at which the frontier was last seen drained.
    drained_assignment_count: Option<u32>,
    sharing: SharingState,
    demand: DemandTracker,
    release_request: Option<ReleaseRequest>,
    release_serial: u32,
    /// The root, while the worker races it.
    raced_leaf: Option<LeafId>,
    /// Whether it races with other than the default settings, beside the first holder of the root.
    is_challenger: bool,
    leaves_to_split: Vec<(Leaf, Branch)>,
    next_sequence: u64,
    /// That of the checkpoint after [`SearchEvent::GapReached`], until it is acknowledged.
    gap_sequence: Option<u64>,
    unacknowledged: VecDeque<CheckpointReport>,
    /// Work that no checkpoint has reported yet.
    statistics: Statistics,
    methods_due_at: Instant,
    checkpoint_interval: Duration,
    checkpoint_at: Instant,
    /// Whether the next change of the frontier is a flush that a checkpoint waits for.
    is_awaiting_flush: bool,
    inventory_at: Instant,
    inspect_at: Instant,
    inspected_at: Instant,
    /// Set once the worker is leaving: the time at which it stops waiting for its threads.
    shutdown_flush_limit: Option<Instant>,
    has_final_checkpoint: bool,
}

impl<S: Search> Session<S> {
    /// `loading_time` is how long the worker has known the job, and counts as waiting.
    pub fn new(
        search: S,
        (job, objective_check): (JobDescription, ObjectiveCheck),
        thread_count: usize,
        pacing: Pacing,
        seed: u64,
        loading_time: Duration,
        now: Instant,
    ) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut statistics = Statistics::default();
        statistics.thread_seconds.waiting = loading_time.as_secs_f64() * thread_count as f64;
        // A large cluster starts at longer intervals.
        let stretch =
            pacing.checkpoint_interval.saturating_sub(Pacing::default().checkpoint_interval);
        let checkpoint_interval = FIRST_CHECKPOINT_INTERVAL + stretch;
        let checkpoint_at = now + checkpoint_interval.mul_f64(random.random_range(0.5..1.0));
        let session = Self {
            search,
            objective_check,
            job,
            worker_id: WorkerId(random.random()),
            thread_count: thread_count as u32,
            extra_open_node_count: 0,
            pacing,
            random,
            messages: VecDeque::new(),
            is_connected: false,
            findings: Findings::default(),
            conflict: None,
            drained_assignment_count: None,
            sharing: SharingState::new(now),
            demand: DemandTracker::new(now),
            release_request: None,
            release_serial: 0,
            raced_leaf: None,
            is_challenger: false,
            leaves_to_split: Vec::new(),
            next_sequence: 0,
            methods_due_at: now,
            gap_sequence: None,
            unacknowledged: VecDeque::new(),
            statistics,
            checkpoint_interval,
            checkpoint_at,
            is_awaiting_flush: false,
            inventory_at: now + checkpoints::INVENTORY_INTERVAL,
            inspect_at: now,
            inspected_at: now,
            shutdown_flush_limit: None,
            has_final_checkpoint: false,
        };
        session.configure_search();
        session
    }

    /// Starts afresh with a new leader, and returns what it has to know.
    pub fn handle_connection(&mut self, now: Instant) -> Resumption {
        self.messages.clear();
        self.is_connected = true;
        self.findings.repeat_reports();
        self.sharing.reset_connection(now);
        self.demand.reset_connection();
        self.drained_assignment_count = None;
        (self.release_request, self.release_serial, self.raced_leaf) = (None, 0, None);
        self.leaves_to_split.clear();
        self.inspect_at = now;
        self.search.set_suspended(self.shutdown_flush_limit.is_some());
        Resumption {
            run_id: self.job.run_id,
            conflict: self.conflict.clone(),
            checkpoints: self.unacknowledged.iter().cloned().collect(),
            held_leaves: self
                .search
                .with_frontier(|frontier| frontier.iter_held_leaves().collect()),
        }
    }

    /// Returns the best objective that is known to be committed.
    pub fn get_objective(&self) -> Option<f64> {
        self.job.objective
    }

    /// Returns the worker's id and the sequence number of its last acknowledged checkpoint.
    pub fn get_last_checkpoint(&self) -> Option<(WorkerId, u64)> {
        let acknowledged_count = self.next_sequence - self.unacknowledged.len() as u64;
        Some((self.worker_id, acknowledged_count.checked_sub(1)?))
    }

    pub fn handle_disconnection(&mut self) {
        self.is_connected = false;
    }

    /// Returns whether the lack of a leader leaves a thread idle, or delays a result.
    pub fn needs_leader(&self) -> bool {
        let open_node_count = self
            .search
            .with_frontier(|frontier| frontier.queued_count() + frontier.running_count());
        open_node_count < self.thread_count as usize
            || self.findings.has_candidate()
            || self.shutdown_flush_limit.is_some()
    }

    /// The next connection resumes the search.
    pub fn suspend_search(&self) {
        self.search.set_suspended(true);
    }

    pub fn limit_threads(&mut self, thread_count: usize, now: Instant) {
        (self.thread_count, self.inspect_at) = (self.thread_count.min(thread_count as u32), now);
        self.search.limit_threads(thread_count);
    }

    pub fn adapt_to_memory(&self) {
        self.search.adapt_to_memory();
    }

    /// Starts to commit the whole frontier.
    pub fn start_shutdown(&mut self, flush_timeout: Duration, now: Instant) {
        self.shutdown_flush_limit = Some(now + flush_timeout);
        self.raced_leaf = None;
        self.search.set_suspended(true);
        self.search.request_flush();
        self.inspect_at = now;
    }

    /// Empties the frontier after a completed shutdown. Its later changes are discarded.
    pub fn release_committed_leaves(&mut self) {
        self.search.with_frontier(|frontier| {
            frontier.revoke_leaves(&Vec::from_iter(frontier.iter_held_leaves()))
        });
        self.is_connected = false;
    }

    /// Joins the job again, as a worker without leaves. `objective` is the committed one.
    pub fn resume_after_preemption(&mut self, objective: Option<f64>, now: Instant) {
        (self.shutdown_flush_limit, self.has_final_checkpoint) = (None, false);
        // The threads have worked for another job meanwhile.
        self.search.take_statistics();
        objective.inspect(|&objective| self.set_incumbent(objective, None));
        self.handle_connection(now);
    }

    pub fn thread_count(&self) -> usize {
        self.thread_count as usize
    }

    pub fn is_shutdown_complete(&self) -> bool {
        self.has_final_checkpoint
            && self.unacknowledged.is_empty()
            && !self.findings.has_candidate()
    }

    /// Returns an error if the search has to be discarded.
    pub fn handle_message(&mut self, message: ToWorker, now: Instant) -> Result<(), String> {
        self.check_objective(now)?;
        match message {
            ToWorker::SetPacing(pacing) => {
                self.pacing = pacing;
                self.configure_search();
            }
            ToWorker::Assign { leaves, racing_variant } => {
                self.accept_leaves(leaves.list_leaves(), racing_variant, now);
            }
            ToWorker::Split(leaves) => self.accept_split(leaves.list_leaves(), now),
            ToWorker::WinRace => {
                (self.raced_leaf, self.checkpoint_at) = (None, now);
                self.search.set_racing_variant(0);
            }
            ToWorker::Revoke(ids) => self.revoke_leaves(&ids, now),
            ToWorker::Release { serial, leaf_count, heaviness } => {
                self.release_serial = serial;
                self.release_request = Some(ReleaseRequest {
                    leaf_count,
                    heaviness,
                    received_at: now,
                    flush_limit: None,
                });
            }
            ToWorker::RequestCheckpoint => {
                self.search.request_flush();
                (self.is_awaiting_flush, self.checkpoint_at) = (true, now + FLUSH_TIMEOUT);
            }
            ToWorker::Acknowledge { sequence } => {
                self.unacknowledged.retain(|report| report.batch.sequence > sequence);
                if self.gap_sequence.take_if(|awaited| *awaited <= sequence).is_some() {
                    self.search.confirm_checkpoint();
                }
            }
            ToWorker::SetObjective(objective) => self.set_incumbent(objective, None),
            ToWorker::Sharing(update) => self.handle_sharing_update(update, now),
            ToWorker::RequestSolution => self.findings.request_values(),
            ToWorker::SolutionProcessed { objective, is_feasible: true } => {
                self.findings.drop_candidate(objective);
            }
            ToWorker::SolutionProcessed { objective, is_feasible: false } => {
                return Err(format!(
                    "the coordinator refused a solution with objective {objective}"
                ));
            }
            ToWorker::RequestHints => {
                let hints = self.search.export_hints();
                self.messages
                    .extend(hints.map(|hints| ToCoordinator::Hints(self.job.run_id, hints.into())));
            }
            ToWorker::Hints(hints) => self.search.import_hints(&hints),
            _ => return Ok(()),
        }
        self.inspect_at = now;
        Ok(())
    }

    /// Returns an error if the search has to be discarded.
    pub fn handle_search_event(&mut self, event: SearchEvent, now: Instant) -> Result<(), String> {
        match event {
            SearchEvent::Solution { objective, values } => {
                let method = self.search.get_job().and_then(|job| job.log.take_method(objective));
                if self.job.objective.is_none_or(|committed| objective < committed) {
                    self.findings.set_candidate(objective, values, method.unwrap_or("search"));
                }
            }
            SearchEvent::FrontierChanged => {
                self.inspect_at = now;
                if let Some(ReleaseRequest { flush_limit: Some(limit), .. }) =
                    &mut self.release_request
                {
                    *limit = now;
                }
                if std::mem::take(&mut self.is_awaiting_flush) {
                    self.checkpoint_at = now;
                }
            }
            SearchEvent::RunningDry => {
                self.inspect_at =
                    self.inspect_at.min(self.inspected_at + self.pacing.load_interval);
            }
            // Each assigned leaf can raise this event, but only the root's bound is worth a commit.
            SearchEvent::RootBoundRaised if self.demand.assignment_count <= 1 => {
                self.checkpoint_at = self.checkpoint_at.min(now + FLUSH_TIMEOUT);
                self.inspect_at = self.inspect_at.min(self.checkpoint_at);
            }
            SearchEvent::GapReached => {
                (self.checkpoint_at, self.inspect_at) = (now, now);
                self.gap_sequence = Some(self.next_sequence);
            }
            SearchEvent::Task(JobEvent::SendMessage { kind, recipient, payload }) => {
                self.send_task_message(kind, recipient, payload);
            }
            SearchEvent::Task(JobEvent::RestartTree) => {
                self.send_sharing_report(SharingReport::RestartTree)
            }
            SearchEvent::RootBoundRaised
            | SearchEvent::Task(JobEvent::PublishState { .. } | JobEvent::BoundOffered) => {}
            SearchEvent::UnboundedRay => self.findings.set_unbounded_ray(),
            SearchEvent::Conflict(conflict) => {
                self.conflict = Some(conflict.clone());
                let run_id = self.job.run_id;
                self.messages.push_back(ToCoordinator::PresolveInfeasible { run_id, conflict });
            }
            SearchEvent::StartProcessed { start_index, outcome, solution } => {
                let solution = solution.filter(|_| self.job.has_plan_order);
                self.findings.finish_start(start_index, outcome, solution);
            }
            SearchEvent::StartDeferred(index) => self.findings.admit_next_start(index),
            SearchEvent::StartSelected(index) => self.findings.select_start(index),
            SearchEvent::Failed(message) => return Err(message),
        }
        Ok(())
    }

    pub fn set_incumbent(&mut self, objective: f64, values: Option<Arc<[f64]>>) {
        if self.job.objective.is_none_or(|known| objective < known) {
            tracing::info!(job = self.job.run_id.job_id.0, objective, "received an incumbent");
        }
        self.lower_committed_objective(objective);
        self.findings.drop_candidate(objective);
        self.search.set_incumbent(objective, values);
    }

    /// The search gets a start once the previous one has an outcome or is deferred.
    pub fn add_start(&mut self, hash: BlobHash, start: bytes::Bytes) {
        self.findings.add_start(hash, start);
    }

    pub fn advance(&mut self, now: Instant) {
        if let Some(start) = self.findings.take_next_start() {
            self.search.repair_start(&start);
        }
        if self.is_connected {
            for (text, value) in self.search.get_job().iter().flat_map(|job| job.log.take_lines()) {
                self.messages.push_back(ToCoordinator::Log(self.job.run_id, text, value));
            }
            self.send_methods(now);
            self.findings.send_reports(self.job.run_id, now, &mut self.messages);
            self.send_sharing_reports(now);
            if now >= self.inspect_at {
                self.inspect_frontier(now);
            }
        }
    }

    /// Precedes the checkpoints and the solutions, whose commits can end the job.
    fn send_methods(&mut self, now: Instant) {
        if now < self.methods_due_at {
            return;
        }
        self.methods_due_at = now + (now - self.demand.started_at) / METHODS_INTERVAL_DIVISOR;
        let methods = self.search.take_methods();
        if !methods.is_empty() {
            self.messages.push_back(ToCoordinator::Methods(self.job.run_id, methods));
        }
    }

    pub fn poll_message(&mut self) -> Option<ToCoordinator> {
        self.messages.pop_front()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let timeout = self.findings.poll_timeout().unwrap_or(self.inspect_at).min(self.inspect_at);
        self.is_connected.then_some(self.poll_sharing_timeout().unwrap_or(timeout).min(timeout))
    }

    /// Returns those of a depth-first and of a best-first engine.
    fn compute_open_node_limits(&self) -> [u64; 2] {
        let limit_per_thread = u64::from(self.pacing.open_node_limit_per_thread);
        let limit = limit_per_thread * u64::from(self.thread_count);
        let factor =
            if limit_per_thread < OPEN_NODES_PER_PUSH { 1 } else { MAX_EXTRA_LIMIT_FACTOR };
        let limit = limit + self.extra_open_node_count.min(factor * limit);
        let best_first_limit =
            u64::from(self.pacing.best_first_limit_per_thread) * u64::from(self.thread_count);
        [limit, limit.max(best_first_limit + self.extra_open_node_count.min(best_first_limit))]
    }

    fn configure_search(&self) {
        let [limit, best_first_limit] = self.compute_open_node_limits();
        self.search.set_open_node_limits(limit as usize, best_first_limit as usize);
        self.job.objective.inspect(|&objective| self.search.set_incumbent(objective, None));
    }

    fn accept_leaves(&mut self, mut leaves: Vec<Leaf>, racing_variant: Option<u32>, now: Instant) {
        let open_count = self
            .search
            .with_frontier(|frontier| frontier.queued_count() + frontier.running_count());
        self.search.set_racing_variant(racing_variant.unwrap_or(0));
        let is_push = open_count > self.thread_count as usize;
        let is_full = open_count as u64 >= self.compute_open_node_limits()[0];
        self.extra_open_node_count = match is_push {
            true => {
                self.extra_open_node_count
                    + u64::from(is_full) * OPEN_NODES_PER_PUSH * u64::from(self.thread_count)
            }
            false => 0,
        };
        self.configure_search();
        self.demand.record_assignment(&leaves, open_count == 0, now);
        if let Some(variant) = racing_variant {
            // Racers are compared by their own bounds, which that of a discarded tree would hide.
            leaves.iter_mut().for_each(|leaf| leaf.bound = f64::NEG_INFINITY);
            self.is_challenger = variant != 0;
            self.raced_leaf = leaves.first().map(|leaf| leaf.id);
        }
        self.search.with_frontier(|frontier| {
            leaves.into_iter().for_each(|leaf| frontier.add_leaf(leaf, None));
        });
    }

    fn accept_split(&mut self, mut leaves: Vec<Leaf>, now: Instant) {
        match leaves.first().and_then(|leaf| self.search.choose_split(&leaf.path)) {
            Some(branch) => {
                self.demand.record_assignment(&leaves, true, now);
                self.leaves_to_split.push((leaves.swap_remove(0), branch));
            }
            None => self.accept_leaves(leaves, None, now),
        }
    }

    /// Moves the revoked leaves' share of the unreported search time to where it belongs.
    fn revoke_leaves(&mut self, ids: &[LeafId], now: Instant) {
        let (previous_count, remaining_count) = self.search.with_frontier(|frontier| {
            let previous_count = frontier.iter_held_leaves().len();
            frontier.revoke_leaves(ids);
            (previous_count, frontier.iter_held_leaves().len())
        });
        self.leaves_to_split.retain(|(leaf, _)| !ids.contains(&leaf.id));
        if remaining_count < previous_count {
            self.statistics += self.search.take_statistics();
            let revoked_fraction = 1.0 - remaining_count as f64 / previous_count as f64;
            let revoked_seconds = self.statistics.take_leaf_seconds(revoked_fraction);
            let seconds = &mut self.statistics.thread_seconds;
            if self.raced_leaf.take_if(|root| ids.contains(root)).is_some() {
                seconds.racing += revoked_seconds;
                self.statistics.node_count = 0;
            } else {
                seconds.discarded += revoked_seconds;
            }
        }
        (self.inventory_at, self.checkpoint_at) = (now, now);
        self.raced_leaf.take_if(|root| ids.contains(root));
    }
}
