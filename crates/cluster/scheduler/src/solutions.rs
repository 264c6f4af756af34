//! Chooses which offered solutions to fetch and commit, and broadcasts the committed objective.
//!
//! An offer may be dropped at any point, because its worker repeats it.

use std::time::Duration;

use bytes::Bytes;
use shunter_ledger::RunId;
use shunter_protocol::ToWorker;
use shunter_tree::is_bound_undercut;

use crate::{ConnectionId, Output, members::Members, outbox::Outbox};

/// After this time, a worker that has not sent its vector no longer blocks worse offers.
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);
/// A burst of improvements is coalesced, so that broadcasts take a bounded share of the leader.
const BROADCAST_INTERVAL_PER_WORKER: Duration = Duration::from_micros(25);

struct Offer {
    /// The method and the worker that found it.
    source: String,
    connection: ConnectionId,
    run_id: RunId,
    objective: f64,
}

#[derive(Default)]
pub(crate) struct SolutionIntake {
    committing: Option<Offer>,
    waiting: Option<(Offer, Bytes)>,
    /// The objective whose vector was requested last, and the expiry of that request.
    requested: Option<(f64, Duration)>,
    committed_objective: Option<f64>,
    is_broadcast_pending: bool,
    next_broadcast_at: Duration,
}

impl SolutionIntake {
    pub fn new(committed_objective: Option<f64>) -> Self {
        Self { committed_objective, ..Self::default() }
    }

    pub fn handle_offer(
        &mut self,
        (connection, run_id, objective): (ConnectionId, RunId, f64),
        values: Option<(Bytes, String)>,
        now: Duration,
        outbox: &mut Outbox,
    ) {
        let offers = self.committing.iter().chain(self.waiting.iter().map(|(offer, _)| offer));
        let mut known = offers.map(|offer| offer.objective).chain(self.committed_objective);
        if known.any(|known_objective| known_objective <= objective) {
            return;
        }
        let is_covered =
            |(requested, expiry): (f64, Duration)| requested <= objective && now < expiry;
        match values {
            Some((values, source)) => {
                self.waiting = Some((Offer { source, connection, run_id, objective }, values))
            }
            None if self.requested.is_some_and(is_covered) => {}
            None => {
                self.requested = Some((objective, now + FETCH_TIMEOUT));
                outbox.send_message(connection, ToWorker::RequestSolution);
            }
        }
    }

    /// Returns the source and the objective of the offer that has just become the incumbent.
    pub fn find_committed_offer(&self) -> Option<(&str, f64)> {
        let (offer, objective) = self.committing.as_ref().zip(self.committed_objective)?;
        (!is_bound_undercut(offer.objective, objective)).then_some((&offer.source, objective))
    }

    /// As [`Self::find_committed_offer`], before the result of the commit. `objective` is the ledger's.
    pub fn match_committing_offer(&self, objective: f64) -> Option<(&str, f64)> {
        let offer = self.committing.as_ref()?;
        let is_different = is_bound_undercut(offer.objective, objective)
            || is_bound_undercut(objective, offer.objective);
        (!is_different).then_some((&offer.source, objective))
    }

    /// The finder hears first, because its checkpoints wait for this commit.
    pub fn handle_result(&mut self, is_feasible: bool, outbox: &mut Outbox) {
        if let Some(Offer { connection, objective, .. }) = self.committing.take() {
            if let Some(committed_objective) = self.committed_objective {
                outbox.send_message(connection, ToWorker::SetObjective(committed_objective));
            }
            outbox.send_message(connection, ToWorker::SolutionProcessed { objective, is_feasible });
        }
    }

    pub fn set_objective(&mut self, committed_objective: Option<f64>) {
        self.is_broadcast_pending |= committed_objective != self.committed_objective;
        self.committed_objective = committed_objective;
    }

    pub fn advance(&mut self, members: &Members, now: Duration, outbox: &mut Outbox) {
        if self.committing.is_none()
            && let Some((offer, values)) = self.waiting.take()
        {
            outbox.push_output(Output::CommitSolution(offer.run_id, offer.objective, values));
            self.committing = Some(offer);
        }
        if let Some(objective) = self.committed_objective
            && self.poll_timeout().is_some_and(|timeout| now >= timeout)
        {
            self.is_broadcast_pending = false;
            self.next_broadcast_at =
                now + BROADCAST_INTERVAL_PER_WORKER * members.worker_count() as u32;
            for connection in members.iter_connections() {
                outbox.send_message(connection, ToWorker::SetObjective(objective));
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.is_broadcast_pending.then_some(self.next_broadcast_at)
    }
}
