//! What the search has found besides its tree, and has to report until the ledger holds it.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use shunter_ledger::{BlobHash, StartOutcome};
use shunter_model::encode_solution;
use shunter_protocol::{Refutation, RunId, SharingReport, ToCoordinator};
use tokio::time::Instant;

/// A vector up to this size costs less than the round trip that would request it.
const MAX_INLINE_BYTES: usize = 4 << 10;
/// A larger vector is sent in parts, each of which also shows the leader that the worker is alive.
const MAX_PART_BYTES: usize = 1 << 20;
const OFFER_REPEAT_INTERVAL: Duration = Duration::from_millis(500);
/// Improvements that follow each other faster than this share one offer.
const MIN_OFFER_INTERVAL: Duration = Duration::from_millis(2);

/// The best solution of this worker that is not known to be committed.
struct Candidate {
    objective: f64,
    values: Arc<[f64]>,
    method: &'static str,
    is_offered: bool,
    are_values_requested: bool,
}

#[derive(Default)]
pub(super) struct Findings {
    candidate: Option<Candidate>,
    /// When the last offer was sent, unless the leader has answered it.
    offered_at: Option<Instant>,
    has_unbounded_ray: bool,
    is_ray_reported: bool,
    /// Its commit ends the run.
    refutation: Option<Box<Refutation>>,
    is_refutation_reported: bool,
    waiting_starts: VecDeque<(BlobHash, Bytes)>,
    repairing_start: Option<BlobHash>,
    /// The starts that the search has got, in order.
    given_starts: Vec<BlobHash>,
    start_outcomes: Vec<(BlobHash, StartOutcome)>,
}

impl Findings {
    pub fn set_candidate(&mut self, objective: f64, values: Arc<[f64]>, method: &'static str) {
        if self.candidate.as_ref().is_none_or(|candidate| objective < candidate.objective) {
            self.candidate = Some(Candidate {
                objective,
                values,
                method,
                is_offered: false,
                are_values_requested: false,
            });
        }
    }

    /// Forgets the candidate unless it is better than `objective`.
    pub fn drop_candidate(&mut self, objective: f64) {
        self.candidate.take_if(|candidate| candidate.objective >= objective);
        if self.candidate.as_ref().is_none_or(|candidate| !candidate.is_offered) {
            self.offered_at = None;
        }
    }

    pub fn has_candidate(&self) -> bool {
        self.candidate.is_some()
    }

    pub fn request_values(&mut self) {
        if let Some(candidate) = &mut self.candidate {
            candidate.are_values_requested = true;
            self.offered_at = None;
        }
    }

    pub fn set_unbounded_ray(&mut self) {
        self.has_unbounded_ray = true;
    }

    /// The leader of this connection has sent it.
    pub fn set_refutation(&mut self, refutation: Box<Refutation>) {
        (self.refutation, self.is_refutation_reported) = (Some(refutation), true);
    }

    pub fn add_start(&mut self, hash: BlobHash, start: Bytes) {
        self.waiting_starts.push_back((hash, start));
    }

    fn is_repairing(&self) -> bool {
        self.repairing_start.is_some()
    }

    pub fn take_next_start(&mut self) -> Option<Bytes> {
        if self.is_repairing() {
            return None;
        }
        let (hash, start) = self.waiting_starts.pop_front()?;
        self.repairing_start = Some(hash);
        self.given_starts.push(hash);
        Some(start)
    }

    pub fn finish_start(&mut self, outcome: StartOutcome) {
        self.start_outcomes.extend(self.repairing_start.take().map(|hash| (hash, outcome)));
    }

    pub fn correct_start(&mut self, index: usize) {
        self.start_outcomes.push((self.given_starts[index], StartOutcome::Repaired));
    }

    /// A start whose outcome was lost stays pending in the ledger, and is assigned again.
    pub fn repeat_reports(&mut self) {
        (self.offered_at, self.is_ray_reported) = (None, false);
        self.is_refutation_reported = false;
    }

    pub fn send_reports(
        &mut self,
        run_id: RunId,
        now: Instant,
        messages: &mut VecDeque<ToCoordinator>,
    ) {
        if let Some(refutation) = &self.refutation
            && !std::mem::replace(&mut self.is_refutation_reported, true)
        {
            let report = SharingReport::RetainedRefutation(refutation.clone());
            messages.push_back(ToCoordinator::Sharing(run_id, report));
        }
        if self.has_unbounded_ray && !std::mem::replace(&mut self.is_ray_reported, true) {
            messages.push_back(ToCoordinator::UnboundedRay(run_id));
        }
        let is_offer_due = self.poll_timeout().is_none_or(|timeout| now >= timeout);
        match &mut self.candidate {
            Some(candidate) if is_offer_due => {
                let mut values = Bytes::from(encode_solution(&candidate.values));
                let is_sent = std::mem::take(&mut candidate.are_values_requested)
                    || values.len() <= MAX_INLINE_BYTES;
                while is_sent && values.len() > MAX_PART_BYTES {
                    messages
                        .push_back(ToCoordinator::SolutionPart(values.split_to(MAX_PART_BYTES)));
                }
                messages.push_back(ToCoordinator::OfferSolution {
                    run_id,
                    objective: candidate.objective,
                    method: candidate.method.to_owned(),
                    values: is_sent.then_some(values),
                });
                (candidate.is_offered, self.offered_at) = (true, Some(now));
            }
            Some(_) => {}
            // An outcome follows the commit of the solution that it announces.
            None => messages
                .extend((self.start_outcomes.drain(..)).map(|(blob, outcome)| {
                    ToCoordinator::StartProcessed { run_id, blob, outcome }
                })),
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let is_offered = self.candidate.as_ref()?.is_offered;
        Some(self.offered_at? + if is_offered { OFFER_REPEAT_INTERVAL } else { MIN_OFFER_INTERVAL })
    }
}
