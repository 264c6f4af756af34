//! Synchronizes the main lineage of a process with the incumbent of the job.
//!
//! The combiner merges the moves of all processes, sends them the result and submits it. Every other process
//! continues from each result, and sends its moves to the combiner. No move is acknowledged: one
//! that still applies to a later incumbent is sent again, and one that does not was either merged or
//! in conflict. A process whose moves get no answer submits its whole point.

use std::time::Duration;

use rand::Rng;
use shunter_clock::Instant;
use shunter_lns::{Move, MoveMerger, WorkingPoint, find_fusion_move};

use shunter_task::{Job, Recipient, Submission, TaskContext, TaskKind};

use crate::{
    lineage::{Lineage, LineageState},
    message::{ImproveMessage, PopulationMessage, take_messages},
};

mod merges;
mod stream;
#[cfg(test)]
mod tests;

use merges::MergeRecord;
use stream::PointStream;
pub(crate) use stream::PointUpdate;

/// The least time between two submissions, as a multiple of the duration of one.
const SUBMISSION_INTERVAL_FACTOR: u32 = 5;
/// A move that an incumbent lacks after this time was lost or refused.
const RESEND_DELAY: Duration = Duration::from_millis(1500);
/// If no incumbent at all follows a move for this long, there is no working combiner.
const MERGE_TIMEOUT: Duration = Duration::from_secs(3);
const NEGLIGIBLE_VIOLATION: f64 = 5e-10;
/// A move of this size has too many conflicts to be replayed, so fusion recovers it.
const MIN_FUSED_ENTRY_COUNT: usize = 100;
const MAX_PENDING_COUNT: usize = 4096;
const STATISTICS_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct Exchange {
    /// The objective of the latest incumbent that the lineage has produced or absorbed.
    known_objective: f64,
    /// The moves that no incumbent is known to contain, each with the time at which it was sent.
    pending_moves: Vec<(Instant, Move)>,
    /// The first time at which a move was sent since the last incumbent.
    waiting_since: Option<Instant>,
    /// Whether the verifier rejected the point of the lineage, so that the incumbent has to replace it.
    is_rejected: bool,
    stream: PointStream,
    merges: MergeRecord,
    /// The objective of the latest incumbent or point of the combiner that the lineage has continued from.
    base_objective: f64,
    next_submission_at: Instant,
    next_statistics_at: Instant,
}

impl Exchange {
    pub fn new(now: Instant) -> Self {
        Self {
            known_objective: f64::INFINITY,
            pending_moves: Vec::new(),
            waiting_since: None,
            is_rejected: false,
            stream: PointStream::default(),
            merges: MergeRecord::default(),
            base_objective: f64::INFINITY,
            next_submission_at: now,
            next_statistics_at: now,
        }
    }

    /// Exchanges moves, incumbents and statistics. Returns the messages for the population.
    pub fn synchronize_lineage(
        &mut self,
        context: &mut dyn TaskContext,
        job: &Job,
        lineage: &Lineage,
        now: Instant,
    ) -> Vec<PopulationMessage> {
        let assignment = job.get_assignment();
        let is_combiner = assignment.is_combiner[TaskKind::Improve] || assignment.process_count < 2;
        let messages = lineage.try_update(|state| {
            let unsent_moves =
                std::mem::replace(&mut state.unsent_moves, (!is_combiner).then(Vec::new));
            self.send_moves(job, unsent_moves.unwrap_or_default(), now);
            if is_combiner {
                self.pending_moves.clear();
            }
            let (moves, messages) = receive_messages(job, state, &mut self.stream, is_combiner);
            self.absorb_incumbent(job, &mut state.merger, is_combiner, now, context.get_random());
            self.merges.merge_moves(&mut state.merger, moves, now);
            self.resend_lost_moves(job, now);
            if now >= self.next_statistics_at && assignment.process_count > 1 {
                self.next_statistics_at = now + STATISTICS_INTERVAL;
                send_statistics(job, state, is_combiner);
                self.merges.finish_interval(is_combiner, state.merger.get_point().get_objective());
            }
            messages
        });
        let point = lineage.get_point();
        if is_combiner && assignment.process_count > 1 {
            self.stream.send_update(job, point.clone(), now);
        }
        if !is_better(point.get_objective(), self.known_objective) {
            self.waiting_since = None;
        } else if now >= self.next_submission_at
            && (is_combiner || now >= *self.waiting_since.get_or_insert(now) + MERGE_TIMEOUT)
        {
            self.submit_point(context, &point, now);
            adopt_refinement(job, lineage, &point);
        }
        messages.unwrap_or_default()
    }

    fn submit_point(&mut self, context: &mut dyn TaskContext, point: &WorkingPoint, now: Instant) {
        let started_at = Instant::now();
        match context.submit_solution(point.get_values()) {
            Submission::Feasible { objective } => {
                self.known_objective = objective.min(point.get_objective());
            }
            Submission::Rejected => self.is_rejected = true,
        }
        self.next_submission_at =
            now + (SUBMISSION_INTERVAL_FACTOR * started_at.elapsed()).min(RESEND_DELAY);
    }

    fn send_moves(&mut self, job: &Job, moves: Vec<Move>, now: Instant) {
        if !moves.is_empty() {
            self.pending_moves.extend(moves.iter().map(|step| (now, step.clone())));
            self.pending_moves.drain(..self.pending_moves.len().saturating_sub(MAX_PENDING_COUNT));
            ImproveMessage::Moves(moves).send_to(job, Recipient::Combiner);
        }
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
        let is_usable = || {
            WorkingPoint::new(merger.get_point().get_problem(), incumbent.values.to_vec())
                .is_feasible()
        };
        if std::mem::take(&mut self.is_rejected) && is_usable() {
            tracing::debug!("the verifier rejected the improved point");
            self.known_objective = incumbent.objective;
            self.pending_moves.clear();
            return merger.set_values(&incumbent.values);
        }
        let is_new = incumbent.objective < self.known_objective;
        if is_new {
            (self.known_objective, self.waiting_since) = (incumbent.objective, None);
        }
        let streamed_values = self.stream.take_values(&incumbent, is_new).filter(|_| !is_combiner);
        if !is_new && streamed_values.is_none() {
            return;
        }
        let previous = merger.get_point().clone();
        if let Some(values) = streamed_values {
            merger.set_values(&values);
            let point = merger.get_point();
            if point.is_feasible()
                && !is_better(self.base_objective.min(incumbent.objective), point.get_objective())
            {
                return self.replay_moves(job, merger, &previous, now, random);
            } else if !is_new {
                return merger.set_values(previous.get_values());
            }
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
            self.replay_moves(job, merger, &previous, now, random);
        }
    }

    /// Adds the own gains of `previous` to the new point of `merger`.
    fn replay_moves(
        &mut self,
        job: &Job,
        merger: &mut MoveMerger,
        previous: &WorkingPoint,
        now: Instant,
        random: &mut impl Rng,
    ) {
        self.base_objective = merger.get_point().get_objective();
        let has_large_move =
            self.pending_moves.iter().any(|(_, step)| step.0.len() >= MIN_FUSED_ENTRY_COUNT);
        self.pending_moves.retain(|(_, step)| merger.merge_move(step).is_some());
        if has_large_move {
            let step = find_fusion_move(merger.get_point(), previous.get_values(), random);
            if merger.merge_move(&step).is_some() {
                self.send_moves(job, vec![step], now);
            }
        }
    }

    fn resend_lost_moves(&mut self, job: &Job, now: Instant) {
        let is_lost = |(sent_at, _): &mut (Instant, Move)| now >= *sent_at + RESEND_DELAY;
        let lost_moves = self.pending_moves.extract_if(.., is_lost).map(|entry| entry.1).collect();
        self.send_moves(job, lost_moves, now);
    }
}

/// The completion corrects each point that violates a row. Continuing from its
/// result, with the moves since `submitted`, keeps that from recurring.
fn adopt_refinement(job: &Job, lineage: &Lineage, submitted: &WorkingPoint) {
    let violation = submitted.compute_largest_violation();
    let Some(incumbent) = job.get_incumbent().filter(|_| violation > NEGLIGIBLE_VIOLATION) else {
        return;
    };
    let refined = WorkingPoint::new(submitted.get_problem(), incumbent.values.to_vec());
    if refined.compute_largest_violation() < violation {
        lineage.try_update(|LineageState { merger, .. }| {
            let step =
                Move::from_difference(submitted.get_values(), merger.get_point().get_values());
            merger.set_values(refined.get_values());
            merger.merge_move(&step);
        });
    }
}

fn send_statistics(job: &Job, state: &mut LineageState, is_combiner: bool) {
    let usage = state.strategies.take_usage();
    match is_combiner {
        true => ImproveMessage::Statistics(state.strategies.export_statistics())
            .send_to(job, Recipient::Others),
        false => ImproveMessage::Usage(usage).send_to(job, Recipient::Combiner),
    }
}

/// Returns the moves to merge, and the messages for the population.
fn receive_messages(
    job: &Job,
    state: &mut LineageState,
    stream: &mut PointStream,
    is_combiner: bool,
) -> (Vec<Move>, Vec<PopulationMessage>) {
    let (mut moves, mut others) = (Vec::new(), Vec::new());
    for message in take_messages(job) {
        match message {
            ImproveMessage::Population(message) => others.push(message),
            ImproveMessage::Moves(steps) if is_combiner => moves.extend(steps),
            ImproveMessage::Update(update) if !is_combiner => stream.receive_update(update),
            ImproveMessage::Usage(usages) if is_combiner => {
                usages
                    .into_iter()
                    .for_each(|(index, usage)| state.strategies.record_usage(index, usage));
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

pub(crate) fn is_better(objective: f64, other: f64) -> bool {
    objective + 1e-9 * objective.abs() + 1e-6 < other
}
