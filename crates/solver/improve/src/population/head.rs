//! Selects the challenger of a group, and decides for how long it is searched.
//!
//! A candidate, such as a new dive, cannot be compared with an incumbent that has been improved for
//! minutes. So its effort doubles for as long as it is projected to pass the incumbent, or is better
//! than all earlier challengers were at the same effort.

use std::{mem::take, time::Duration};

use rand::Rng;
use shunter_clock::Instant;
use shunter_lns::WorkingPoint;
use shunter_task::{Recipient, TaskKind};

use super::{Challenger, ChallengerTerms, Update, project_objective};
use crate::{
    exchange::{SentPoint, is_better},
    lineage::SharedMove,
    message::{PackedPoint, PopulationMessage},
    strategy::{AttemptTotals, StrategyIndex},
};

/// The share of the time for a candidate that is better than all before it,
const BEST_CANDIDATE_SHARE: f64 = 0.75;
/// and for any other challenger.
const CHALLENGER_SHARE: f64 = 0.2;
/// Such a candidate replaces the challenger if its lead is this share of what that has gained.
const REPLACEMENT_LEAD_SHARE: f64 = 0.25;
const MIN_BROADCAST_INTERVAL: Duration = Duration::from_millis(600);
/// For the broadcasts of all groups together.
const BROADCAST_BYTES_PER_SECOND: f64 = 8e6;

#[derive(Default)]
pub(super) struct GroupHead {
    /// The best candidate that has not been a challenger, and its share of the time.
    next_candidate: Option<(WorkingPoint, f64)>,
    /// The lowest objective of a candidate.
    best_start_objective: Option<f64>,
    /// By the index of the evaluation, the lowest objective of a challenger.
    record_objectives: Vec<f64>,
    /// The id of the challenger that this head started.
    challenger_id: u64,
    /// Its objective at the start and at its last evaluation.
    challenger_objectives: [f64; 2],
    next_broadcast_at: Option<Instant>,
    next_offer_at: Option<Instant>,
    sent_point: SentPoint,
    /// What the members have reported since the last merge.
    reported_moves: Vec<SharedMove>,
    reported_usages: Vec<(StrategyIndex, AttemptTotals)>,
}

impl GroupHead {
    pub fn handle_message(&mut self, update: &mut Update, message: PopulationMessage) {
        match message {
            PopulationMessage::Candidate { point, .. } => {
                if let Some(point) = point.unpack_point(update.problem) {
                    self.add_candidate(update, point);
                }
            }
            PopulationMessage::Report { id, moves, usages } if id == self.challenger_id => {
                self.reported_moves.extend(moves);
                self.reported_usages.extend(usages);
            }
            _ => {}
        }
    }

    pub fn advance_challenger(&mut self, update: &mut Update) {
        let (moves, usages) = (take(&mut self.reported_moves), take(&mut self.reported_usages));
        let Some(challenger) = update.population.get_challenger() else {
            return self.start_next_challenger(update);
        };
        if challenger.terms.id != self.challenger_id {
            // The previous head is lost.
            let point = WorkingPoint::clone(&challenger.lineage.get_point());
            return self.start_challenger(update, point, challenger.terms.time_share);
        }
        if !moves.is_empty() || !usages.is_empty() {
            challenger.lineage.update_state(|state| {
                state.merge_shared_moves(moves);
                usages
                    .into_iter()
                    .for_each(|(index, totals)| state.strategies.record_attempts(index, totals));
            });
        }
        self.evaluate_challenger(update, &challenger);
        let assignment = update.job.get_assignment();
        let group = assignment.get_group(assignment.process_index);
        if group.len() > 1
            && let Some(message) = self.describe_challenger(update, &challenger)
        {
            let members = group.filter(|&index| index != assignment.process_index);
            update.send_message(message, members.map(Recipient::Process));
        }
    }

    /// Returns the whole point if that is due, and otherwise its changes.
    fn describe_challenger(
        &mut self,
        update: &Update,
        challenger: &Challenger,
    ) -> Option<PopulationMessage> {
        let (Update { job, now, .. }, point) = (update, challenger.lineage.get_point());
        let has_ended = update.population.get_challenger().is_none();
        if !has_ended
            && (Some(*now) < self.next_broadcast_at || job.is_congested(TaskKind::Improve))
        {
            let update = self.sent_point.take_update(job, point, *now)?;
            return Some(PopulationMessage::ChallengerUpdate { id: challenger.terms.id, update });
        }
        let packed = PackedPoint::new(point.get_values());
        let byte_count = packed.get_byte_count() * job.get_assignment().process_count;
        let interval = match has_ended {
            true => Duration::ZERO,
            false => MIN_BROADCAST_INTERVAL
                .max(Duration::from_secs_f64(byte_count as f64 / BROADCAST_BYTES_PER_SECOND)),
        };
        (self.next_broadcast_at, self.sent_point) =
            (Some(*now + interval), SentPoint::new(point, *now));
        let (terms, evaluation_count) = (challenger.terms, challenger.get_evaluation_count());
        Some(PopulationMessage::Challenger { terms, evaluation_count, point: packed, interval })
    }

    /// Continues a challenger of an earlier run.
    pub fn resume_challenger(&mut self, update: &mut Update, point: WorkingPoint) {
        self.start_challenger(update, point, CHALLENGER_SHARE);
    }

    fn add_candidate(&mut self, update: &mut Update, point: WorkingPoint) {
        let (objective, current) = (point.get_objective(), update.main.get_point());
        tracing::debug!(objective, main_objective = current.get_objective(), "candidate");
        let is_best = self.best_start_objective.is_none_or(|best| objective < best);
        let [start_objective, latest_objective] = self.challenger_objectives;
        if is_best {
            self.best_start_objective = Some(objective);
            if start_objective - objective
                > REPLACEMENT_LEAD_SHARE * (start_objective - latest_objective)
            {
                update.population.replace_challenger(None);
            }
        }
        if objective <= current.get_objective() || current.is_similar_to(point.get_values()) {
            // It has become the incumbent.
            self.next_candidate.take_if(|(next, _)| next.get_objective() > objective);
            return;
        }
        update.population.add_donor(point.get_values());
        if self.next_candidate.as_ref().is_none_or(|(next, _)| objective < next.get_objective()) {
            self.next_candidate =
                Some((point, if is_best { BEST_CANDIDATE_SHARE } else { CHALLENGER_SHARE }));
        }
    }

    fn start_next_challenger(&mut self, update: &mut Update) {
        let objective = update.main.get_objective();
        if let Some((point, time_share)) = self.next_candidate.take()
            && point.get_objective() - objective < objective - update.job.get_bound()
        {
            self.start_challenger(update, point, time_share);
        }
    }

    fn start_challenger(&mut self, update: &mut Update, point: WorkingPoint, time_share: f64) {
        let assignment = update.job.get_assignment();
        let thread_count =
            update.job.thread_count * assignment.get_group(assignment.process_index).len();
        let terms = ChallengerTerms { id: update.random.random(), time_share, thread_count };
        (self.challenger_id, self.challenger_objectives) = (terms.id, [point.get_objective(); 2]);
        self.next_broadcast_at = None;
        update.population.replace_challenger(Some(Challenger::new(point, update.main, terms)));
    }

    /// Offers a challenger that is ahead to the main lineage, and ends it once that has adopted it. At a
    /// narrow lead, fusion gains more from a few parts than from the whole, so this takes several offers.
    fn offer_challenger(&mut self, update: &mut Update, point: &WorkingPoint) {
        if Some(update.now) < self.next_offer_at {
            return;
        }
        self.next_offer_at = Some(update.now + MIN_BROADCAST_INTERVAL);
        let current = update.main.get_point();
        let is_adopted = current.is_similar_to(point.get_values());
        let (objective, main_objective) = (point.get_objective(), current.get_objective());
        tracing::debug!(objective, main_objective, is_adopted, "challenger ahead");
        if is_adopted {
            update.population.replace_challenger(None);
        } else if !update.population.get_donors().iter().any(|donor| current.is_similar_to(donor)) {
            update.population.add_donor(current.get_values());
        }
        update.fuse_solution(point.get_values());
        send_solution(update, point);
    }

    fn evaluate_challenger(&mut self, update: &mut Update, challenger: &Challenger) {
        let (point, current) = (challenger.lineage.get_point(), update.main.get_point());
        let (objective, main_objective) = (point.get_objective(), current.get_objective());
        let [seconds, main_seconds] = [&challenger.lineage, update.main]
            .map(|lineage| lineage.get_strategies().get_total_seconds());
        if is_better(objective, main_objective) {
            return self.offer_challenger(update, &point);
        } else if seconds < challenger.get_effort_seconds() {
            return;
        }
        let evaluation_index = challenger.skip_to_next_evaluation(seconds) as usize;
        self.record_objectives
            .resize(self.record_objectives.len().max(evaluation_index + 1), f64::INFINITY);
        let is_record =
            self.record_objectives[..=evaluation_index].iter().all(|&record| objective < record);
        let [start_objective, previous_objective] = self.challenger_objectives;
        self.challenger_objectives[1] = objective;
        // A challenger that stems from the incumbent has had more effort than it counts.
        let is_from_candidate =
            self.best_start_objective.is_some_and(|best| start_objective >= best);
        if is_record && is_from_candidate {
            self.record_objectives[evaluation_index] = objective;
        }
        let projection = project_objective(previous_objective, objective);
        tracing::debug!(objective, main_objective, seconds, is_record, "challenger");
        let is_leading = is_record
            && is_from_candidate
            && seconds < main_seconds
            && project_objective(objective, projection) < main_objective;
        update.fuse_solution(point.get_values());
        if current.is_similar_to(point.get_values())
            || (projection >= main_objective && !is_leading)
        {
            update.population.replace_challenger(None);

            send_solution(update, &point);
        }
    }
}

/// Sends `point` to the combiner and to a random process. As a move, so large a change would conflict
/// with whatever is merged meanwhile.
fn send_solution(update: &mut Update, point: &WorkingPoint) {
    let assignment = update.job.get_assignment();
    let peer_index = update.random.random_range(0..assignment.process_count.max(1));
    let combiner = (!assignment.is_combiner[TaskKind::Improve]).then_some(Recipient::Combiner);
    let peer = (peer_index != assignment.process_index).then_some(Recipient::Process(peer_index));
    update.send_message(
        PopulationMessage::Solution {
            objective: point.get_objective(),
            point: PackedPoint::new(point.get_values()),
        },
        combiner.into_iter().chain(peer),
    );
}
