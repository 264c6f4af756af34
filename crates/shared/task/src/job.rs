//! What the task sources of one process share with each other and with the other processes.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use shunter_assignment::{Assignment, ByKind, Recipient, Share, TaskKind};
use shunter_clock::Instant;
use shunter_model::Problem;

use crate::{BoundOffer, OfferedPlan, StartPlan, backpressure::UnsentBytes};

/// See [`Job::is_congested`].
const CONGESTION_BYTES: usize = 4 << 20;
/// A source that ignores the congestion loses its further messages.
const MAX_UNSENT_BYTES: usize = 64 << 20;

/// Beyond these limits the oldest unread entries are dropped.
const MAX_UNREAD_BYTES: usize = 64 << 20;
const MAX_CANDIDATE_COUNT: usize = 16;

/// An immutable point that passed a verifier.
#[derive(Clone, Debug)]
pub struct Solution {
    pub objective: f64,
    pub values: Arc<[f64]>,
}

/// An approximate solution of the root relaxation, which guides heuristics.
pub struct RootRelaxation {
    /// The presolved problem, with the active cuts as further rows.
    pub problem: Problem,
    pub values: Vec<f64>,
    pub duals: Vec<f64>,
    /// The rounds of cuts so far.
    pub round_count: usize,
    /// The best bound of those rounds, for decisions that prove nothing.
    pub bound: f64,
    /// The cuts are exact, and hold for the points up to this objective.
    pub objective_limit: f64,
}

/// Bounds of integer columns that every feasible point with an objective of at most `threshold` meets.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Fixings {
    /// A value of [`Job::get_committed_threshold`].
    pub threshold: f64,
    /// `(column, lower, upper)`, ascending. Crossed bounds prove that there is no such point.
    pub bounds: Vec<(usize, f64, f64)>,
}

impl Default for Fixings {
    fn default() -> Self {
        Self { threshold: f64::MAX, bounds: Vec::new() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    pub sender_index: usize,
    pub payload: Bytes,
}

/// The part of the root state that belongs to one [`TaskKind`].
#[derive(Clone, Debug, PartialEq)]
pub struct PublishedState {
    /// Rises with each state of its kind.
    pub version: u64,
    /// What the state proves. The ledger refuses a state with a lower value than its predecessor's.
    pub bound: f64,
    pub payload: Bytes,
}

/// What a [`Job`] asks of the process around it.
#[derive(Clone, Debug, PartialEq)]
pub enum JobEvent {
    SendMessage { kind: TaskKind, recipient: Recipient, payload: Bytes },
    PublishState { kind: TaskKind, bound: f64, payload: Bytes },
    RestartTree,
    BoundOffered,
}

#[derive(Default)]
struct Mailbox {
    messages: VecDeque<Message>,
    byte_count: usize,
}

struct JobState {
    assignment: Assignment,
    /// By kind, and by the kind of the source that claims it.
    minimum_shares: ByKind<ByKind<f32>>,
    is_claim_incremental: ByKind<bool>,
    incumbent: Option<Solution>,
    bound: f64,
    committed_bound: f64,
    committed_threshold: f64,
    relaxation: Option<Arc<RootRelaxation>>,
    fixings: Arc<Fixings>,
    gap_columns: Arc<[u32]>,
    start: Option<StartPlan>,
    /// See [`Job::set_start_kind`].
    start_kind: Option<TaskKind>,
    plan: Option<OfferedPlan>,
    candidates: VecDeque<Solution>,
    mailboxes: ByKind<Mailbox>,
    states: ByKind<Option<PublishedState>>,
    /// The kinds that have called [`Job::is_state_requested`] since their last publication.
    has_unpublished_state: ByKind<bool>,
    is_state_requested: ByKind<bool>,
    is_audited: bool,
    has_latest_formats: bool,
    offer: Option<BoundOffer>,
    spare_memory_bytes: u64,
    tree_shortage: Option<(u64, u64)>,
    dropped_message_count: u64,
}

/// See the module documentation. No method waits for a task or for the network.
pub struct Job {
    /// The threads of this process.
    pub thread_count: usize,
    pub log: crate::SolverLog,
    state: Mutex<JobState>,
    unsent_bytes: ByKind<UnsentBytes>,
    on_event: Box<dyn Fn(JobEvent) + Send + Sync>,
}

/// The side of the task sources.
impl Job {
    /// The share of the threads that the repair of a plan gets, until it finds the incumbent better.
    pub const PLAN_SHARE: f32 = 0.7;

    pub fn get_assignment(&self) -> Assignment {
        self.state.lock().assignment
    }

    /// Requests `share` of the threads of this process for `kind`, and replaces the earlier claim of `claimant`.
    /// It is for work whose gain comes late or through another kind, so that the policy cannot rate it.
    /// The claims divide the threads that the policy has not reserved.
    pub fn set_minimum_share(&self, claimant: TaskKind, kind: TaskKind, share: f32) {
        self.state.lock().minimum_shares[kind][claimant] = share;
    }

    /// Returns the best solution whose values this process has. Presolve may have removed it, if it
    /// stems from a start, so its values can violate rows of the presolved problem.
    pub fn get_incumbent(&self) -> Option<Solution> {
        self.state.lock().incumbent.clone()
    }

    /// Returns the best known root bound, for decisions that prove nothing.
    pub fn get_bound(&self) -> f64 {
        self.state.lock().bound
    }

    /// Returns the job's bound at the time when this process joined it.
    pub fn get_committed_bound(&self) -> f64 {
        self.state.lock().committed_bound
    }

    /// Returns the highest objective of interest according to the committed incumbent, or `f64::MAX`.
    pub fn get_committed_threshold(&self) -> f64 {
        self.state.lock().committed_threshold
    }

    /// Returns the relative gap between the incumbent and the bound, or infinity without one of them.
    pub fn get_relative_gap(&self) -> f64 {
        self.get_incumbent().map_or(f64::INFINITY, |Solution { objective, .. }| {
            (objective - self.get_bound()) / objective.abs().max(1e-9)
        })
    }

    /// Returns the memory that the process could still take at the start of the search.
    pub fn get_spare_memory_bytes(&self) -> u64 {
        self.state.lock().spare_memory_bytes
    }

    pub fn get_relaxation(&self) -> Option<Arc<RootRelaxation>> {
        self.state.lock().relaxation.clone()
    }

    pub fn set_relaxation(&self, relaxation: Arc<RootRelaxation>) {
        self.state.lock().relaxation = Some(relaxation);
    }

    /// Returns what the certified reduced costs of the first-order root have proven.
    pub fn get_fixings(&self) -> Arc<Fixings> {
        self.state.lock().fixings.clone()
    }

    pub fn set_fixings(&self, fixings: Arc<Fixings>) {
        self.state.lock().fixings = fixings;
    }

    /// Returns a sample of the columns that follows the distribution of the gap over the blocks, or
    /// none if that is unknown.
    pub fn get_gap_columns(&self) -> Arc<[u32]> {
        self.state.lock().gap_columns.clone()
    }

    pub fn set_gap_columns(&self, columns: Arc<[u32]>) {
        self.state.lock().gap_columns = columns;
    }

    pub fn offer_start(&self, start: StartPlan) {
        let start = StartPlan { offered_at: Instant::now(), ..start };
        let replaced = self.state.lock().start.replace(start);
        replaced.inspect(|start| (start.on_end)(false));
    }

    /// Returns whether a start without an outcome has waited for a task for longer than `timeout`.
    pub fn is_start_overdue(&self, timeout: Duration) -> bool {
        let state = self.state.lock();
        state.start_kind == Some(TaskKind::Construct)
            && state.start.as_ref().is_some_and(|start| start.offered_at.elapsed() > timeout)
    }

    pub fn has_start(&self) -> bool {
        self.state.lock().start.is_some()
    }

    pub fn take_start(&self) -> Option<StartPlan> {
        self.state.lock().start.take()
    }

    /// Offers a good point with a few violations to the repair of this process. The one with the lowest
    /// `objective` waits.
    pub fn offer_plan(&self, objective: f64, values: Vec<f64>) {
        self.queue_plan(OfferedPlan { objective, values, on_end: None });
    }

    /// As [`Self::offer_plan`], for a plan that can stem from a start.
    pub fn queue_plan(&self, offered: OfferedPlan) {
        self.set_minimum_share(TaskKind::Improve, TaskKind::Improve, Self::PLAN_SHARE);
        let plan = &mut self.state.lock().plan;
        if plan.as_ref().is_none_or(|waiting| offered.objective <= waiting.objective) {
            *plan = Some(offered);
        }
    }

    pub fn has_plan(&self) -> bool {
        self.state.lock().plan.is_some()
    }

    pub fn take_plan(&self) -> Option<OfferedPlan> {
        self.state.lock().plan.take()
    }

    /// Offers a feasible point, better than the incumbent or not, to the population of this process.
    pub fn offer_candidate(&self, candidate: Solution) {
        let candidates = &mut self.state.lock().candidates;
        candidates.push_back(candidate);
        candidates.drain(..candidates.len().saturating_sub(MAX_CANDIDATE_COUNT));
    }

    pub fn has_candidates(&self) -> bool {
        !self.state.lock().candidates.is_empty()
    }

    pub fn take_candidates(&self) -> Vec<Solution> {
        self.state.lock().candidates.drain(..).collect()
    }

    /// Sends `payload` to the source of `kind` in `recipient`, which may be this process. It never
    /// blocks, so a sender of bulk data checks [`Self::is_congested`] first.
    pub fn send_message(&self, kind: TaskKind, recipient: Recipient, payload: Bytes) {
        let Assignment { process_index, process_count, is_combiner, .. } = self.get_assignment();
        if recipient == Recipient::Process(process_index)
            || (recipient == Recipient::Combiner && is_combiner[kind])
        {
            self.deliver_message(kind, Message { sender_index: process_index, payload });
        } else if self.unsent_bytes[kind].get_count() + payload.len() > MAX_UNSENT_BYTES {
            tracing::debug!(?kind, ?recipient, "dropped an unsent message");
            self.state.lock().dropped_message_count += 1;
        } else if process_count > 1 {
            let payload = self.unsent_bytes[kind].track_payload(payload);
            (self.on_event)(JobEvent::SendMessage { kind, recipient, payload });
        }
    }

    /// Returns whether the messages of `kind` are queued faster than their routes take them.
    pub fn is_congested(&self, kind: TaskKind) -> bool {
        self.unsent_bytes[kind].get_count() >= CONGESTION_BYTES
    }

    pub fn has_messages(&self, kind: TaskKind) -> bool {
        !self.state.lock().mailboxes[kind].messages.is_empty()
    }

    pub fn take_messages(&self, kind: TaskKind) -> Vec<Message> {
        std::mem::take(&mut self.state.lock().mailboxes[kind]).messages.into()
    }

    /// Stores `payload` durably as the root state of `kind`, for all other processes and for the next
    /// combiner. It can be large, but takes a log entry and a transfer to each process. A newer state
    /// replaces one that is still on its way.
    pub fn publish_state(&self, kind: TaskKind, bound: f64, payload: Bytes) {
        (self.on_event)(JobEvent::PublishState { kind, bound, payload });
        let state = &mut *self.state.lock();
        (state.has_unpublished_state[kind], state.is_state_requested[kind]) = (false, false);
    }

    /// Returns whether this process is about to exit, and waits briefly for [`Self::publish_state`]. A combiner
    /// polls it while it has unpublished progress.
    pub fn is_state_requested(&self, kind: TaskKind) -> bool {
        let mut state = self.state.lock();
        state.has_unpublished_state[kind] = true;
        state.is_state_requested[kind]
    }

    /// Asks the leader to discard the tree of the job. It may refuse.
    pub fn request_restart(&self) {
        (self.on_event)(JobEvent::RestartTree);
    }

    /// Returns the latest state of `kind` that another process or an earlier run has published. A
    /// process has it before it becomes the combiner.
    pub fn get_state(&self, kind: TaskKind) -> Option<PublishedState> {
        self.state.lock().states[kind].clone()
    }

    /// Returns false during a rolling upgrade, while a state has to be readable for version 0.4.0.
    pub fn has_latest_formats(&self) -> bool {
        self.state.lock().has_latest_formats
    }

    /// Returns whether certificates have to include what the audit export shows.
    pub fn is_audited(&self) -> bool {
        self.state.lock().is_audited
    }
}

/// The side of the pool and the worker.
impl Job {
    pub fn new(
        thread_count: usize,
        is_combiner: bool,
        on_event: impl Fn(JobEvent) + Send + Sync + 'static,
    ) -> Self {
        let state = JobState {
            assignment: Assignment::for_single_process(thread_count, is_combiner),
            minimum_shares: ByKind::default(),
            is_claim_incremental: ByKind::default(),
            incumbent: None,
            bound: f64::NEG_INFINITY,
            committed_bound: f64::NEG_INFINITY,
            committed_threshold: f64::MAX,
            relaxation: None,
            fixings: Arc::default(),
            gap_columns: Arc::default(),
            start: None,
            start_kind: None,
            plan: None,
            candidates: VecDeque::new(),
            mailboxes: ByKind::default(),
            states: ByKind::default(),
            has_unpublished_state: ByKind::default(),
            is_state_requested: ByKind::default(),
            is_audited: false,
            has_latest_formats: true,
            offer: None,
            spare_memory_bytes: u64::MAX,
            tree_shortage: None,
            dropped_message_count: 0,
        };
        Self {
            thread_count,
            state: Mutex::new(state),
            unsent_bytes: ByKind::default(),
            log: Default::default(),
            on_event: Box::new(on_event),
        }
    }

    /// Returns the highest claim for each kind. See [`Self::set_minimum_share`].
    pub fn get_claims(&self) -> ByKind<f32> {
        let minimum_shares = self.state.lock().minimum_shares;
        minimum_shares.map(|_, claims| claims.values().fold(0.0, |max, claim| claim.max(max)))
    }

    /// Sets whether the claim of `kind` is for short tasks that each publish their result.
    pub fn set_claim_incremental(&self, kind: TaskKind, is_incremental: bool) {
        self.state.lock().is_claim_incremental[kind] = is_incremental;
    }

    /// See [`Self::set_claim_incremental`].
    pub fn get_incremental_claims(&self) -> ByKind<bool> {
        self.state.lock().is_claim_incremental
    }

    /// Reserves a thread for the `kind` that repairs a start. `None` follows the outcome of that start.
    pub fn set_start_kind(&self, kind: Option<TaskKind>) {
        self.state.lock().start_kind = kind;
    }

    /// Returns the shares of the assignment, with the claims of the sources and a thread for a pending start and for
    /// each requested state.
    pub fn get_shares(&self) -> ByKind<Share> {
        let claims = self.get_claims();
        let state = self.state.lock();
        let shares = state.assignment.shares.map(|kind, share| share.apply_claim(claims[kind]));
        let requests =
            state.is_state_requested.into_iter().filter(|(_, is_requested)| *is_requested);
        (state.start_kind.into_iter().chain(requests.map(|(kind, _)| kind)))
            .fold(shares, |shares, kind| {
                shunter_assignment::reserve_thread(shares, kind, self.thread_count)
            })
    }

    pub fn set_assignment(&self, assignment: Assignment) {
        self.state.lock().assignment = assignment;
    }

    /// Ignores an `incumbent` that is no better than the current one.
    pub fn set_incumbent(&self, incumbent: Solution) {
        let current = &mut self.state.lock().incumbent;
        if current.as_ref().is_none_or(|current| incumbent.objective < current.objective) {
            *current = Some(incumbent);
        }
    }

    /// See [`Self::is_state_requested`].
    pub fn request_states(&self) {
        let state = &mut *self.state.lock();
        state.is_state_requested = state
            .has_unpublished_state
            .map(|kind, has_state| has_state && state.assignment.is_combiner[kind]);
    }

    pub fn has_state_request(&self) -> bool {
        self.state.lock().is_state_requested.values().any(|&is_requested| is_requested)
    }

    pub fn set_latest_formats(&self, has_latest_formats: bool) {
        self.state.lock().has_latest_formats = has_latest_formats;
    }

    pub fn set_audited(&self, is_audited: bool) {
        self.state.lock().is_audited = is_audited;
    }

    /// Keeps `offer` for [`Self::take_offer_if`], unless the job's bound or a waiting offer is as good.
    pub fn queue_offer(&self, offer: BoundOffer) {
        self.record_bound(offer.bound);
        let mut state = self.state.lock();
        let waiting_bound = state.offer.as_ref().map_or(f64::NEG_INFINITY, |offer| offer.bound);
        if offer.bound > waiting_bound.max(state.assignment.job_bound) {
            state.offer = Some(offer);
            drop(state);
            (self.on_event)(JobEvent::BoundOffered);
        }
    }

    /// Returns the waiting offer, if `is_due` holds for its bound.
    pub fn take_offer_if(&self, is_due: impl FnOnce(f64) -> bool) -> Option<BoundOffer> {
        self.state.lock().offer.take_if(|offer| is_due(offer.bound))
    }

    pub fn set_committed_bound(&self, bound: f64) {
        self.state.lock().committed_bound = bound;
    }

    pub fn record_bound(&self, bound: f64) {
        let current = &mut self.state.lock().bound;
        *current = current.max(bound);
    }

    pub fn set_spare_memory_bytes(&self, byte_count: u64) {
        self.state.lock().spare_memory_bytes = byte_count;
    }

    /// Returns the required and the free bytes while the tree waits for memory.
    pub fn get_tree_shortage(&self) -> Option<(u64, u64)> {
        self.state.lock().tree_shortage
    }

    pub fn set_tree_shortage(&self, shortage: Option<(u64, u64)>) {
        self.state.lock().tree_shortage = shortage;
    }

    pub fn lower_committed_threshold(&self, threshold: f64) {
        let current = &mut self.state.lock().committed_threshold;
        *current = current.min(threshold);
    }

    pub fn deliver_message(&self, kind: TaskKind, message: Message) {
        let state = &mut *self.state.lock();
        let mailbox = &mut state.mailboxes[kind];
        mailbox.byte_count += message.payload.len();
        mailbox.messages.push_back(message);
        while mailbox.byte_count > MAX_UNREAD_BYTES
            && let Some(oldest) = mailbox.messages.pop_front()
        {
            mailbox.byte_count -= oldest.payload.len();
            tracing::debug!(?kind, oldest.sender_index, "dropped an unread message");
            state.dropped_message_count += 1;
        }
    }

    /// Returns how many messages have exceeded the limits on unsent and unread bytes since the last call.
    pub fn take_dropped_message_count(&self) -> u64 {
        std::mem::take(&mut self.state.lock().dropped_message_count)
    }

    /// Ignores a `state` that is no newer than the current one.
    pub fn set_state(&self, kind: TaskKind, state: PublishedState) {
        let current = &mut self.state.lock().states[kind];
        if current.as_ref().is_none_or(|current| current.version < state.version) {
            *current = Some(state);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_combiner_with_unpublished_progress_is_asked_for_its_state() {
        for is_combiner in [false, true] {
            let job = Job::new(1, is_combiner, |_| {});
            assert!(!job.is_state_requested(TaskKind::Relax));
            job.request_states();
            assert_eq!(
                [TaskKind::Relax, TaskKind::Improve].map(|kind| job.is_state_requested(kind)),
                [is_combiner, false]
            );
            job.publish_state(TaskKind::Relax, 0.0, Bytes::new());
            assert!(!job.has_state_request());
        }
    }

    #[test]
    fn a_requested_state_has_a_reserved_thread() {
        let job = Job::new(4, true, |_| {});
        job.is_state_requested(TaskKind::Decompose);
        assert_eq!(job.get_shares()[TaskKind::Decompose].reserved, 0.0);
        job.request_states();
        assert_eq!(job.get_shares()[TaskKind::Decompose].reserved, 0.25);
    }

    #[test]
    fn kind_is_congested_until_its_payloads_are_released() {
        let (sender, events) = std::sync::mpsc::channel();
        let job = Job::new(1, false, move |event| sender.send(event).unwrap());
        job.set_assignment(Assignment { process_count: 2, ..job.get_assignment() });
        job.send_message(TaskKind::Relax, Recipient::Others, vec![0; CONGESTION_BYTES].into());
        assert!(job.is_congested(TaskKind::Relax) && !job.is_congested(TaskKind::Improve));
        assert_eq!(events.try_iter().count(), 1);
        assert!(!job.is_congested(TaskKind::Relax));
    }
}
