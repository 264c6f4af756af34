//! Keeps the working point and the incumbent of the job in step.
//!
//! With peers, the point follows the committed incumbent, and its moves go to the leader, which merges
//! those of all processes. No move is acknowledged: one that still applies to a later incumbent is sent
//! again, and one that does not was either merged or in conflict. Any other point is submitted whole.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::{Mutex, RwLock};
use shunter_engine::Submission;
use shunter_lns::{Move, WorkingPoint, encode_moves};
use shunter_model::Problem;

use super::{ClusterLink, LinkEvent, trial::Trial};
use crate::{
    atomic_float::AtomicFloat,
    pool::{Shared, ThreadContext},
};

/// The least time between two submissions of the whole point, for each matrix entry of the problem.
const SUBMISSION_INTERVAL_PER_NONZERO: Duration = Duration::from_nanos(100);
/// A move that an incumbent lacks after this time was lost or refused.
const RESEND_DELAY: Duration = Duration::from_millis(1500);
/// If no incumbent at all follows a move for this long, the leader cannot merge it.
const MERGE_TIMEOUT: Duration = Duration::from_secs(3);

/// The moves of the point that no incumbent is known to contain, each with the time it was sent.
#[derive(Default)]
struct PendingMoves {
    moves: Vec<(Instant, Move)>,
    /// The first time at which a move was sent since the last incumbent.
    waiting_since: Option<Instant>,
}

pub(super) struct Exchange {
    link: Arc<ClusterLink>,
    /// Held throughout an exchange.
    pending: Mutex<PendingMoves>,
    /// While it lasts, the point ignores the incumbent.
    trial: Mutex<Option<Trial>>,
    /// The objective of the latest incumbent that the point has produced or absorbed.
    known_objective: AtomicFloat,
    submission_interval: Duration,
    next_submission: Mutex<Instant>,
}

impl Exchange {
    pub fn new(problem: &Problem, link: Arc<ClusterLink>) -> Self {
        Self {
            link,
            pending: Mutex::default(),
            trial: Mutex::default(),
            known_objective: AtomicFloat::new(f64::INFINITY),
            submission_interval: SUBMISSION_INTERVAL_PER_NONZERO * problem.nonzero_count() as u32,
            next_submission: Mutex::new(Instant::now()),
        }
    }

    pub fn has_new_incumbent(&self, shared: &Shared) -> bool {
        let known_objective = self.known_objective.load();
        shared
            .lock_state()
            .best_solution
            .as_ref()
            .is_some_and(|best| best.objective < known_objective)
    }

    /// Makes the next exchange absorb the incumbent again.
    pub fn forget_incumbent(&self) {
        self.known_objective.store(f64::INFINITY);
    }

    /// Replaces `point` with `challenger`, until that has passed the incumbent or cannot.
    pub fn start_trial(
        &self,
        shared: &Shared,
        point: &RwLock<Option<WorkingPoint>>,
        challenger: WorkingPoint,
    ) {
        let nonzero_count = shared.prepared.get_problem().nonzero_count();
        let thread_ratio = self.link.get_assignment().cluster_thread_count / shared.thread_count;
        let mut pending = self.pending.lock();
        *pending = PendingMoves::default();
        *point.write() = Some(challenger);
        *self.trial.lock() = Some(Trial::new(nonzero_count, thread_ratio, Instant::now()));
    }

    pub fn is_on_trial(&self) -> bool {
        self.trial.lock().is_some()
    }

    /// Ends the trial if that is due, so that the incumbent replaces a costlier point.
    fn advance_trial(&self, shared: &Shared, point: Option<&WorkingPoint>) {
        let best_objective = shared.lock_state().incumbent_objective.unwrap_or(f64::INFINITY);
        let deficit = point
            .filter(|point| point.violated_row_count() == 0)
            .map(|point| point.get_objective() - best_objective);
        let is_over =
            |trial: &mut Trial| point.is_none() || !trial.record_deficit(deficit, Instant::now());
        if self.trial.lock().take_if(is_over).is_some() {
            tracing::debug!(deficit, "the trial of a point ended");
            self.forget_incumbent();
        }
    }

    /// Sending moves costs little, and every delay makes them more likely to conflict.
    pub fn is_due(&self) -> bool {
        let (mut next_submission, now) = (self.next_submission.lock(), Instant::now());
        let is_due = now >= *next_submission;
        if is_due {
            *next_submission = now + self.submission_interval;
        }
        is_due || self.link.has_peers()
    }

    /// Sends the new moves, absorbs a newer incumbent, and submits the point if the leader does not
    /// get it otherwise. `create_point` fills an empty `point`. Returns false if the point is invalid.
    pub fn exchange_solutions(
        &self,
        context: &mut ThreadContext,
        point: &RwLock<Option<WorkingPoint>>,
        create_point: impl FnOnce(Vec<f64>),
    ) -> bool {
        let (shared, has_peers) = (context.shared, self.link.has_peers());
        let guard = if has_peers { Some(self.pending.lock()) } else { self.pending.try_lock() };
        let Some(mut pending) = guard else { return true };
        self.advance_trial(shared, point.read().as_ref());
        let incumbent = shared.lock_state().best_solution.clone().filter(|_| !self.is_on_trial());
        let incumbent = incumbent.filter(|best| best.objective < self.known_objective.load());
        let values = incumbent.map(|incumbent| {
            self.known_objective.store(incumbent.objective);
            (incumbent.objective, shared.prepared.reduce_solution(&incumbent.values))
        });
        if let Some((_, values)) = values.as_ref().filter(|_| point.read().is_none()) {
            create_point(values.clone());
        }
        let values = {
            let mut guard = point.write();
            let Some(point) = guard.as_mut() else { return true };
            self.send_new_moves(point, &mut pending);
            if let Some((objective, values)) = values
                && (point.follows_incumbent() || !is_better(point.get_objective(), objective))
            {
                self.rebase_point(point, &values, &mut pending);
            }
            let is_merged = has_peers
                && point.follows_incumbent()
                && pending.waiting_since.is_none_or(|time| time.elapsed() < MERGE_TIMEOUT);
            let best_objective = shared.lock_state().incumbent_objective;
            if is_merged
                || point.violated_row_count() > 0
                || best_objective.is_some_and(|best| !is_better(point.get_objective(), best))
            {
                return true;
            }
            *pending = PendingMoves::default();
            point.get_values().to_vec()
        };
        context.add_work(0.003 * shared.prepared.get_problem().nonzero_count() as f64);
        context.columns = None;
        let submission = context.create_solution_sink()(&values);
        // With peers, the point absorbs its own solution, and so starts to follow the incumbent.
        if let (Submission::Feasible { objective }, false) = (submission, has_peers) {
            self.known_objective.store(self.known_objective.load().min(objective));
        }
        submission != Submission::Rejected
    }

    fn send_new_moves(&self, point: &mut WorkingPoint, pending: &mut PendingMoves) {
        let (moves, now) = (point.take_moves(), Instant::now());
        if point.follows_incumbent() && !moves.is_empty() {
            self.send_moves(&moves);
            pending.waiting_since.get_or_insert(now);
        }
        // A point in repair is not submitted, so nothing would end the growth of its list.
        if point.violated_row_count() == 0 {
            pending.moves.extend(moves.into_iter().map(|step| (now, step)));
        }
    }

    /// Continues from `values` with the pending moves that still apply.
    fn rebase_point(&self, point: &mut WorkingPoint, values: &[f64], pending: &mut PendingMoves) {
        let (was_following, now) = (point.follows_incumbent(), Instant::now());
        point.set_values(values);
        let mut unsent_moves = Vec::new();
        for (sent_at, step) in std::mem::take(&mut pending.moves) {
            point.apply_move(&step);
            let (parts, is_lost) =
                (point.take_moves(), !was_following || now >= sent_at + RESEND_DELAY);
            if is_lost {
                unsent_moves.extend_from_slice(&parts);
            }
            let sent_at = if is_lost { now } else { sent_at };
            pending.moves.extend(parts.into_iter().map(|part| (sent_at, part)));
        }
        pending.waiting_since = (!pending.moves.is_empty()).then_some(now);
        if !unsent_moves.is_empty() {
            self.send_moves(&unsent_moves);
        }
    }

    fn send_moves(&self, moves: &[Move]) {
        if self.link.has_peers() {
            self.link.emit_event(LinkEvent::Moves(encode_moves(moves)));
        }
    }
}

fn is_better(objective: f64, other: f64) -> bool {
    objective < other - 1e-9 * other.abs() - 1e-6
}
