//! Synchronizes the main lineage of a process with the incumbent of the job.
//!
//! The combiner merges the moves of all processes, sends them the result and submits it. Every other process
//! continues from each result, and sends its moves to the combiner. A process whose moves get no answer submits
//! its whole point.

use std::{sync::Arc, time::Duration};

use parking_lot::{Mutex, MutexGuard};
use rand::Rng;
use shunter_clock::Instant;
use shunter_lns::{Move, MoveMerger, WorkingPoint, find_fusion_move};
use shunter_task::{Job, Recipient, Solution, Submission, TaskContext, TaskKind};

use crate::{
    lineage::{Lineage, LineageState, SharedMove},
    message::{ImproveMessage, PopulationMessage, take_messages},
};

mod losses;
mod outbox;
mod stream;
#[cfg(test)]
mod tests;

use self::{
    losses::LossLog,
    outbox::RESEND_DELAY,
    stream::{StreamReceiver, StreamSender},
};
pub(crate) use self::{
    outbox::Outbox,
    stream::{PointUpdate, SentPoint, StreamMessage},
};

/// The least time between two submissions, as a multiple of the duration of one.
const SUBMISSION_INTERVAL_FACTOR: u32 = 5;
/// The verifier also rejects a point whose completion is still running. So an incumbent may follow a rejection
/// within this multiple of its duration.
const COMPLETION_TIMEOUT_FACTOR: u32 = 10;
/// If no incumbent at all follows a move for this long, there is no working combiner.
const MERGE_TIMEOUT: Duration = Duration::from_secs(3);
const NEGLIGIBLE_VIOLATION: f64 = 5e-10;
const STATISTICS_INTERVAL: Duration = Duration::from_millis(400);
const STATISTICS_INTERVAL_PER_PROCESS: Duration = Duration::from_millis(1);

enum SubmissionState {
    Idle { next_at: Instant },
    Running { objective: f64 },
    Rejected { point: Arc<WorkingPoint>, expires_at: Instant },
}

pub(crate) struct Exchange {
    /// The objective of the latest incumbent that the lineage has produced or absorbed.
    known_objective: f64,
    outbox: Outbox,
    /// The first time at which the lineage was ahead since the last incumbent.
    waiting_since: Option<Instant>,
    submission: SubmissionState,
    /// While this process is the combiner of several.
    sender: Option<StreamSender>,
    receiver: StreamReceiver,
    losses: LossLog,
    next_statistics_at: Instant,
}

impl Exchange {
    pub fn new(now: Instant) -> Self {
        Self {
            known_objective: f64::INFINITY,
            outbox: Outbox::default(),
            waiting_since: None,
            submission: SubmissionState::Idle { next_at: now },
            sender: None,
            receiver: StreamReceiver::default(),
            losses: LossLog::default(),
            next_statistics_at: now,
        }
    }

    /// Exchanges moves, incumbents and statistics. Returns the messages for the population.
    pub fn synchronize_lineage(
        &mut self,
        job: &Job,
        lineage: &Lineage,
        now: Instant,
        random: &mut impl Rng,
    ) -> Vec<PopulationMessage> {
        let (is_combiner, process_count) = (is_combiner(job), job.get_assignment().process_count);
        match is_combiner && process_count > 1 {
            true => _ = self.sender.get_or_insert_with(|| StreamSender::new(random.random(), now)),
            false => self.sender = None,
        }
        let started_at = Instant::now();
        let messages = lineage.update_state(|state| {
            let unsent_moves =
                std::mem::replace(&mut state.unsent_moves, (!is_combiner).then(Vec::new));
            match is_combiner {
                true => (self.outbox, self.receiver) = Default::default(),
                false => self.outbox.add_moves(unsent_moves.into_iter().flatten()),
            }
            let (moves, messages) = self.receive_messages(job, state, is_combiner);
            self.absorb_incumbent(job, &mut state.merger, is_combiner, now, random);
            let move_count = moves.len();
            state.merge_shared_moves(moves);
            self.losses.record_exchange(move_count, started_at.elapsed(), now);
            if is_combiner {
                let objective = state.merger.get_point().get_objective();
                self.losses.log_losses(&mut state.strategies, objective, now);
            }
            if now >= self.next_statistics_at && process_count > 1 {
                self.next_statistics_at = now
                    + STATISTICS_INTERVAL
                    + STATISTICS_INTERVAL_PER_PROCESS * process_count as u32;
                send_statistics(job, state, is_combiner);
            }
            messages
        });
        let moves = self.outbox.take_due_moves(job, now);
        if !moves.is_empty() {
            ImproveMessage::Moves(moves).send_to(job, Recipient::Combiner);
        }
        match &mut self.sender {
            Some(sender) => sender.send_point(job, lineage.get_point(), now),
            None => self.receiver.request_missing_point(job, now),
        }
        messages
    }

    /// Submits the point of `lineage` if that is due. The lock is free meanwhile, so merging goes on.
    pub fn submit_lineage(
        exchange: &Mutex<Self>,
        context: &mut dyn TaskContext,
        job: &Job,
        lineage: &Lineage,
        now: Instant,
    ) {
        let point = lineage.get_point();
        let start_submission = |mut exchange: MutexGuard<Self>| {
            exchange.start_submission(job, point.get_objective(), now)
        };
        if !exchange.try_lock().is_some_and(start_submission) {
            return;
        }
        let started_at = Instant::now();
        let submission = context.submit_solution(point.get_values());
        let (duration, violation) = (started_at.elapsed(), point.compute_largest_violation());
        // The completion corrects each point that violates a row. Continuing from its result keeps that from recurring.
        let refined = job.get_incumbent().filter(|best| {
            violation > NEGLIGIBLE_VIOLATION
                && WorkingPoint::new(point.get_problem(), best.values.to_vec())
                    .compute_largest_violation()
                    < violation
        });
        let exchange = &mut *exchange.lock();
        let Submission::Feasible { objective } = submission else {
            let expires_at = now + COMPLETION_TIMEOUT_FACTOR * duration;
            return exchange.submission = SubmissionState::Rejected { point, expires_at };
        };
        let next_at = now + (SUBMISSION_INTERVAL_FACTOR * duration).min(RESEND_DELAY);
        exchange.submission = SubmissionState::Idle { next_at };
        // An incumbent that was absorbed meanwhile is better than the submitted point.
        if point.get_objective() < exchange.known_objective {
            exchange.known_objective = objective.min(point.get_objective());
            if let Some(refined) = refined {
                lineage.update_state(|state| replace_base(&mut state.merger, &point, &refined));
            }
        }
    }

    /// Returns the moves to merge, and the messages for the population.
    fn receive_messages(
        &mut self,
        job: &Job,
        state: &mut LineageState,
        is_combiner: bool,
    ) -> (Vec<SharedMove>, Vec<PopulationMessage>) {
        let (mut moves, mut others) = (Vec::new(), Vec::new());
        for message in take_messages(job) {
            match message {
                ImproveMessage::Population(message) => others.push(message),
                ImproveMessage::Moves(steps) if is_combiner => moves.extend(steps),
                ImproveMessage::Stream(message) if !is_combiner => {
                    self.receiver.receive_message(state.merger.get_point().get_problem(), message)
                }
                ImproveMessage::PointRequest { process_index } => {
                    self.sender.iter_mut().for_each(|sender| sender.record_request(process_index))
                }
                ImproveMessage::Usage(report) if is_combiner => {
                    report.into_iter().for_each(|(index, totals)| {
                        state.strategies.record_attempts(index, totals)
                    });
                }
                ImproveMessage::Statistics(statistics) if !is_combiner => {
                    state.strategies.import_statistics(statistics);
                }
                // The role of this process changed while the message was in transit.
                _ => {}
            }
        }
        (moves, others)
    }

    fn start_submission(&mut self, job: &Job, objective: f64, now: Instant) -> bool {
        if !is_better(objective, self.known_objective) {
            self.waiting_since = None;
            return false;
        }
        let is_due = matches!(self.submission, SubmissionState::Idle { next_at } if now >= next_at)
            && (is_combiner(job) || now >= *self.waiting_since.get_or_insert(now) + MERGE_TIMEOUT);
        if is_due {
            self.submission = SubmissionState::Running { objective };
        }
        is_due
    }

    /// Continues from an incumbent that was found elsewhere, and keeps the own gains that it lacks.
    fn absorb_incumbent(
        &mut self,
        job: &Job,
        merger: &mut MoveMerger,
        is_combiner: bool,
        now: Instant,
        random: &mut impl Rng,
    ) {
        let Some(incumbent) = job.get_incumbent() else { return };
        let mut is_new = incumbent.objective < self.known_objective;
        match &self.submission {
            SubmissionState::Running { objective } => {
                is_new &= is_better(incumbent.objective, *objective)
            }
            SubmissionState::Rejected { point, expires_at } if is_new || now >= *expires_at => {
                let point = point.clone();
                self.submission = SubmissionState::Idle { next_at: now };
                if WorkingPoint::new(point.get_problem(), incumbent.values.to_vec()).is_feasible() {
                    tracing::debug!(is_new, "the verifier rejected the improved point");
                    (self.known_objective, self.outbox) = (incumbent.objective, Outbox::default());
                    return replace_base(merger, &point, &incumbent);
                }
            }
            _ => {}
        }
        if is_new {
            (self.known_objective, self.waiting_since) = (incumbent.objective, None);
        }
        let is_changed = std::mem::take(&mut self.receiver.is_changed);
        let mirror = self.receiver.mirror.as_ref();
        let mirror = mirror.filter(|mirror| !is_better(incumbent.objective, mirror.objective));
        let is_base_new = if mirror.is_some() { is_changed } else { is_new };
        if !is_base_new {
            return;
        }
        let previous = merger.get_point().clone();
        if let Some(mirror) = mirror {
            merger.set_values(&mirror.values);
            if merger.get_point().is_feasible() {
                return self.outbox.replay_moves(merger, &previous, random);
            }
            tracing::debug!("the combiner's point is infeasible");
            self.receiver.mirror = None;
        }
        merger.set_values(&incumbent.values);
        if !merger.get_point().is_feasible() {
            merger.set_values(previous.get_values());
            merger.merge_move(&find_fusion_move(&previous, &incumbent.values, random));
        } else if is_combiner {
            merger.merge_move(&find_fusion_move(merger.get_point(), previous.get_values(), random));
            if previous.get_objective() < merger.get_point().get_objective() {
                merger.set_values(previous.get_values());
            }
        } else {
            self.outbox.replay_moves(merger, &previous, random);
        }
    }
}

fn is_combiner(job: &Job) -> bool {
    let assignment = job.get_assignment();
    assignment.is_combiner[TaskKind::Improve] || assignment.process_count < 2
}

/// Continues from `incumbent`, with the moves that `merger` has applied since the point `submitted`.
fn replace_base(merger: &mut MoveMerger, submitted: &WorkingPoint, incumbent: &Solution) {
    let step = Move::from_difference(submitted.get_values(), merger.get_point().get_values());
    merger.set_values(&incumbent.values);
    merger.merge_move(&step);
}

fn send_statistics(job: &Job, state: &mut LineageState, is_combiner: bool) {
    match is_combiner {
        _ if job.is_congested(TaskKind::Improve) => {}
        true => ImproveMessage::Statistics(state.strategies.export_statistics())
            .send_to(job, Recipient::Others),
        false => {
            ImproveMessage::Usage(state.strategies.take_report()).send_to(job, Recipient::Combiner)
        }
    }
}

pub(crate) fn is_better(objective: f64, other: f64) -> bool {
    objective + 1e-9 * objective.abs() + 1e-6 < other
}
