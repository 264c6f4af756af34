//! What the search has found besides its tree, and has to report until the ledger holds it.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use shunter_assignment::START_REPAIR_METHOD;
use shunter_ledger::{BlobHash, StartOutcome};
use shunter_model::encode_solution;
use shunter_protocol::{Refutation, RunId, SharingReport, ToCoordinator};
use shunter_task::Solution;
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
    start: Option<BlobHash>,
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
    /// Whether the last of `given_starts` delays the next one.
    is_repairing: bool,
    /// The start that the solutions of a repair belong to.
    selected_start: Option<BlobHash>,
    /// The starts that the search has got, in order.
    given_starts: Vec<BlobHash>,
    start_outcomes: Vec<(BlobHash, StartOutcome, Option<Solution>)>,
}

impl Findings {
    pub fn set_candidate(&mut self, objective: f64, values: Arc<[f64]>, method: &'static str) {
        if self.candidate.as_ref().is_none_or(|candidate| objective < candidate.objective) {
            self.candidate = Some(Candidate {
                objective,
                values,
                method,
                start: self.selected_start.filter(|_| method == START_REPAIR_METHOD),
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

    pub fn take_next_start(&mut self) -> Option<Bytes> {
        if self.is_repairing {
            return None;
        }
        let (hash, start) = self.waiting_starts.pop_front()?;
        self.is_repairing = true;
        self.given_starts.push(hash);
        Some(start)
    }

    /// Call this when the start with `index` no longer delays the next one.
    pub fn admit_next_start(&mut self, index: usize) {
        self.is_repairing &= index + 1 < self.given_starts.len();
    }

    pub fn select_start(&mut self, index: usize) {
        self.selected_start = Some(self.given_starts[index]);
    }

    pub fn finish_start(
        &mut self,
        index: usize,
        outcome: StartOutcome,
        solution: Option<Solution>,
    ) {
        self.admit_next_start(index);
        self.start_outcomes.push((self.given_starts[index], outcome, solution));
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
                let values = Bytes::from(encode_solution(&candidate.values));
                let is_sent = std::mem::take(&mut candidate.are_values_requested)
                    || values.len() <= MAX_INLINE_BYTES;
                let values = is_sent.then(|| send_leading_parts(values, messages));
                messages.push_back(ToCoordinator::OfferSolution {
                    run_id,
                    objective: candidate.objective,
                    method: candidate.method.to_owned(),
                    values,
                    start: candidate.start,
                });
                (candidate.is_offered, self.offered_at) = (true, Some(now));
            }
            Some(_) => {}
            // An outcome follows the commit of the solution that it announces.
            None => {
                for (blob, outcome, solution) in self.start_outcomes.drain(..) {
                    let solution = solution.map(|Solution { objective, values }| {
                        (objective, send_leading_parts(encode_solution(&values).into(), messages))
                    });
                    messages.push_back(ToCoordinator::StartProcessed {
                        run_id,
                        blob,
                        outcome,
                        solution,
                    });
                }
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let is_offered = self.candidate.as_ref()?.is_offered;
        Some(self.offered_at? + if is_offered { OFFER_REPEAT_INTERVAL } else { MIN_OFFER_INTERVAL })
    }
}

/// Returns the last part of the encoded `values`.
fn send_leading_parts(mut values: Bytes, messages: &mut VecDeque<ToCoordinator>) -> Bytes {
    while values.len() > MAX_PART_BYTES {
        messages.push_back(ToCoordinator::SolutionPart(values.split_to(MAX_PART_BYTES)));
    }
    values
}
