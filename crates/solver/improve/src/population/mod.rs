//! The solutions of a process other than the incumbent: donors for recombination, and one challenger
//! at a time. The incumbent takes the better parts of each of them.
//!
//! Processes form groups by their index. The head of a group selects the challenger
//! and merges the moves that all members find on it.

mod archive;
mod challenger;
mod head;
mod member;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use arc_swap::{ArcSwap, ArcSwapOption};
use crossbeam_queue::ArrayQueue;
use ordered_float::OrderedFloat;
use parking_lot::Mutex;
use rand::Rng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_clock::Instant;
use shunter_lns::{find_fusion_move, snap_values};
use shunter_model::Problem;
use shunter_task::{Job, Recipient, Solution};

pub(crate) use self::challenger::{Challenger, ChallengerTerms, project_objective};
use self::{archive::Archive, head::GroupHead, member::GroupMember};
use crate::{
    lineage::{Lineage, Proposal},
    message::{ImproveMessage, PackedPoint, PopulationMessage},
};

const MAX_DONOR_COUNT: usize = 8;
/// The processes that get each dive of a dedicated diver as a donor.
const MAX_DONOR_PEER_COUNT: usize = 8;
const MAX_QUEUED_MESSAGE_COUNT: usize = 4096;
/// See [`retain_useful_messages`].
const MAX_BATCH_SIZE: usize = 3;

pub(crate) struct Population {
    /// The newest first.
    donors: ArcSwap<Vec<Arc<[f64]>>>,
    challenger: ArcSwapOption<Challenger>,
    messages: ArrayQueue<PopulationMessage>,
    roles: Mutex<(GroupHead, GroupMember, Archive)>,
}

/// What an update of the population works on.
pub(crate) struct Update<'a> {
    pub population: &'a Population,
    pub job: &'a Job,
    pub main: &'a Lineage,
    pub problem: &'a Problem,
    pub now: Instant,
    pub random: &'a mut Xoshiro256PlusPlus,
}

impl Population {
    pub fn new() -> Self {
        Self {
            donors: ArcSwap::default(),
            challenger: ArcSwapOption::empty(),
            messages: ArrayQueue::new(MAX_QUEUED_MESSAGE_COUNT),
            roles: Mutex::default(),
        }
    }

    pub fn get_donors(&self) -> Arc<Vec<Arc<[f64]>>> {
        self.donors.load_full()
    }

    pub fn get_challenger(&self) -> Option<Arc<Challenger>> {
        self.challenger.load_full()
    }

    pub fn queue_message(&self, message: PopulationMessage) {
        self.messages.force_push(message);
    }

    /// Replaces the oldest donor.
    pub fn add_donor(&self, values: &[f64]) {
        let donor = Arc::<[f64]>::from(values);
        self.donors.rcu(|donors| {
            let others = donors.iter().filter(|&other| *other != donor);
            std::iter::once(&donor).chain(others).take(MAX_DONOR_COUNT).cloned().collect::<Vec<_>>()
        });
    }

    /// Keeps the previous challenger as a donor.
    fn replace_challenger(&self, challenger: Option<Challenger>) {
        if let Some(previous) = self.challenger.swap(challenger.map(Arc::new)) {
            self.add_donor(previous.lineage.get_point().get_values());
        }
    }
}

impl Update<'_> {
    /// Takes in new solutions and messages, and advances the challenger. Returns at once if another
    /// thread is doing so.
    pub fn update_population(&mut self) {
        let (population, assignment) = (self.population, self.job.get_assignment());
        let Some(mut roles) = population.roles.try_lock() else { return };
        let (head, member, archive) = &mut *roles;
        let head_index = assignment.get_head_index(assignment.process_index);
        let is_head = head_index == assignment.process_index;
        if let Some(point) = archive
            .load_state(self)
            .filter(|_| assignment.process_index == assignment.get_head_index(0))
        {
            head.resume_challenger(self, point);
        }
        archive.publish_state(self);
        self.job.take_candidates().iter().for_each(|candidate| self.forward_candidate(candidate));
        let mut messages = Vec::from_iter(
            std::iter::from_fn(|| population.messages.pop()).take(population.messages.len()),
        );
        retain_useful_messages(&mut messages);
        for message in messages {
            match message {
                PopulationMessage::Solution { point, .. } => {
                    if let Some(point) = point.unpack_point(self.problem) {
                        self.fuse_solution(point.get_values());
                        population.add_donor(point.get_values());
                    }
                }
                _ if is_head => head.handle_message(self, message),
                _ => member.handle_message(self, message),
            }
        }
        match is_head {
            true => head.advance_challenger(self),
            false => member.report_to_head(self, head_index),
        }
    }

    /// Sends a candidate of this process to the head of a random group.
    fn forward_candidate(&mut self, Solution { objective, values }: &Solution) {
        let values = &mut values.to_vec();
        snap_values(self.problem, values);
        let (assignment, main_objective) = (self.job.get_assignment(), self.main.get_objective());
        let is_donor = objective - main_objective < main_objective - self.job.get_bound();
        // The incumbent reaches the main lineage without this, and as a move it would be large.
        if self.job.get_incumbent().is_none_or(|best| best.objective != *objective) {
            self.fuse_solution(values);
            // Each process then recombines the incumbent with other solutions than the others do.
            if is_donor {
                self.population.add_donor(values);
            }
        }
        // A dedicated diver has no threads for that.
        if is_donor && assignment.diver.is_some() {
            let peer_count = MAX_DONOR_PEER_COUNT.min(assignment.process_count / 4);
            let indices =
                rand::seq::index::sample(self.random, assignment.process_count, peer_count);
            let message = PopulationMessage::Solution {
                objective: *objective,
                point: PackedPoint::new(values),
            };
            self.send_message(message, indices.into_iter().map(Recipient::Process));
        }
        let message =
            PopulationMessage::Candidate { objective: *objective, point: PackedPoint::new(values) };
        let head_index =
            assignment.get_head_index(self.random.random_range(0..assignment.process_count.max(1)));
        self.send_message(message, [Recipient::Process(head_index)]);
    }

    /// Gives the main lineage the better parts of `values`.
    fn fuse_solution(&mut self, values: &[f64]) {
        let step = find_fusion_move(&self.main.get_point(), values, self.random);
        self.main.submit_proposal(Proposal { step, attempt: None });
    }

    fn send_message(
        &self,
        message: PopulationMessage,
        recipients: impl IntoIterator<Item = Recipient>,
    ) {
        ImproveMessage::Population(message).send_to_all(self.job, recipients);
    }
}

/// Keeps the latest challenger, and the best few solutions and candidates. Each takes a pass over the model or
/// a fusion, so a process that fell behind would otherwise never catch up.
fn retain_useful_messages(messages: &mut Vec<PopulationMessage>) {
    let mut ranks =
        Vec::from_iter(messages.iter().enumerate().filter_map(|(index, message)| match message {
            PopulationMessage::Solution { objective, .. } => {
                Some((0, MAX_BATCH_SIZE, OrderedFloat(*objective), index))
            }
            PopulationMessage::Candidate { objective, .. } => {
                Some((1, MAX_BATCH_SIZE, OrderedFloat(*objective), index))
            }
            PopulationMessage::Challenger { .. } => {
                Some((2, 1, OrderedFloat(-(index as f64)), index))
            }
            _ => None,
        }));
    ranks.sort_unstable();
    let mut is_kept = vec![true; messages.len()];
    for kind in ranks.chunk_by(|first, second| first.0 == second.0) {
        kind.iter().skip(kind[0].1).for_each(|rank| is_kept[rank.3] = false);
    }
    let mut is_kept = is_kept.into_iter();
    messages.retain(|_| is_kept.next() == Some(true));
}
