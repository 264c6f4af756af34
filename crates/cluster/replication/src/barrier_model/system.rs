//! The transitions of a cluster with the recovery barrier. Polls and copies are separate steps, and
//! the decision is the product's own [`decide_from_polls`].

use shunter_transport::Member;

use super::raft::{Ballot, FIRST_BALLOT, Log, MAX_REPLICAS, Role, Storage};
use crate::admission::Admissions;
use crate::barrier::{PollRound, Report, decide_from_polls};
use crate::history::HistoryId;
use crate::types::{Vote, create_log_id};

/// A weakened protocol, which the checker must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    SkipBarrier,
    SkipVoteFloor,
    PollOnce,
    /// The leader hands out its state without committing a new entry.
    SkipBarrierEntry,
}

type AbstractLogId = (Ballot, u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Poll {
    /// The first round was answered. That round is one step: it records only the boot, and its
    /// latest possible moment lets the most executions pass.
    Pending {
        has_rebooted: bool,
    },
    Answered {
        has_rebooted: bool,
        vote: Ballot,
        last_log_id: Option<AbstractLogId>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Phase {
    Booted,
    Polling(Vec<Poll>),
    AwaitingCommit { log_id: AbstractLogId },
    Copying { source: u8, min_log_id: Option<AbstractLogId>, min_vote: Ballot },
    Running(Role),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    pub storage: Storage,
    pub phase: Phase,
    /// It lost data and has not passed the barrier since. Only the fault model reads this.
    pub has_lost_data: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct System {
    pub replicas: Vec<Replica>,
    pub crash_count: u8,
    /// History, for the properties only.
    pub committed: Log,
    pub past_leaders: Vec<Ballot>,
    pub has_violation: bool,
}

/// The first index is the acting replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Campaign(usize),
    RequestVote(usize, usize),
    BecomeLeader(usize),
    Propose(usize),
    Replicate(usize, usize),
    Commit(usize),
    Crash(usize, Option<Storage>),
    PowerLoss,
    StartPolling(usize),
    Poll(usize, usize),
    Decide(usize),
    RequestBarrier(usize, usize),
    LearnCommit(usize),
    Install(usize),
}

impl System {
    pub fn new(replica_count: usize) -> Self {
        let storage = Storage { vote: FIRST_BALLOT, log: Some(Log::new()) };
        let follower =
            Replica { storage, phase: Phase::Running(Role::Follower), has_lost_data: false };
        let mut replicas = vec![follower; replica_count];
        replicas[0].phase = Phase::Running(Role::new_leader());
        let past_leaders = vec![FIRST_BALLOT];
        Self { replicas, crash_count: 0, committed: Log::new(), past_leaders, has_violation: false }
    }

    pub fn is_running(&self, id: usize) -> bool {
        matches!(self.replicas[id].phase, Phase::Running(_))
    }

    pub fn is_leader(&self, id: usize) -> bool {
        matches!(self.replicas[id].phase, Phase::Running(Role::Leader { .. }))
    }

    pub fn get_quorum_size(&self) -> usize {
        self.replicas.len() / 2 + 1
    }

    /// Returns `None`, and changes nothing, if `action` is not enabled.
    pub fn apply_action(&mut self, action: Action, mutation: Option<Mutation>) -> Option<()> {
        match action {
            Action::Campaign(id) => self.start_campaign(id),
            Action::RequestVote(id, peer) => self.send_request(id, peer, false),
            Action::Replicate(id, peer) => self.send_request(id, peer, true),
            Action::BecomeLeader(id) => self.become_leader(id),
            Action::Propose(id) => {
                self.is_leader(id).then(|| self.replicas[id].storage.append_entry())
            }
            Action::Commit(id) => self.advance_commit(id),
            Action::Crash(id, storage) => {
                self.crash_count += 1;
                self.reboot_replica(id, storage, mutation);
                Some(())
            }
            Action::PowerLoss => {
                self.crash_count += 1;
                (0..self.replicas.len()).for_each(|id| self.reboot_replica(id, None, mutation));
                Some(())
            }
            Action::StartPolling(id) => {
                let polls = vec![Poll::Pending { has_rebooted: false }; self.replicas.len()];
                (!self.is_running(id)).then(|| self.replicas[id].phase = Phase::Polling(polls))
            }
            Action::Poll(id, peer) => self.poll_peer(id, peer),
            Action::Decide(id) => self.decide_plan(id),
            Action::RequestBarrier(id, leader) => self.request_barrier(id, leader, mutation),
            Action::LearnCommit(id) => self.learn_commit(id),
            Action::Install(id) => self.install_copy(id, mutation),
        }
    }

    fn start_campaign(&mut self, id: usize) -> Option<()> {
        (self.is_running(id) && !self.is_leader(id)).then_some(())?;
        let replica = &mut self.replicas[id];
        replica.storage.vote = (replica.storage.vote.0 + 1, id as u8);
        let has_granted = std::array::from_fn::<_, MAX_REPLICAS, _>(|voter| voter == id);
        replica.phase = Phase::Running(Role::Candidate { has_granted });
        Some(())
    }

    fn send_request(&mut self, id: usize, peer: usize, is_append: bool) -> Option<()> {
        self.is_running(peer).then_some(())?;
        let [sender, receiver] = self.replicas.get_disjoint_mut([id, peer]).ok()?;
        match &mut sender.phase {
            Phase::Running(Role::Candidate { has_granted }) if !is_append => {
                has_granted[peer] = receiver.storage.grant_vote(&sender.storage).then_some(true)?;
            }
            Phase::Running(Role::Leader { matched_lengths, .. }) if is_append => {
                receiver.storage.accept_entries(&sender.storage).then_some(())?;
                matched_lengths[peer] = sender.storage.get_entries().len() as u8;
            }
            _ => return None,
        }
        receiver.phase = Phase::Running(Role::Follower);
        Some(())
    }

    fn become_leader(&mut self, id: usize) -> Option<()> {
        let quorum_size = self.get_quorum_size();
        let replica = &mut self.replicas[id];
        let Phase::Running(Role::Candidate { has_granted }) = replica.phase else { return None };
        (has_granted.iter().filter(|value| **value).count() >= quorum_size).then_some(())?;
        replica.phase = Phase::Running(Role::new_leader());
        self.has_violation |= self.past_leaders.contains(&replica.storage.vote);
        self.past_leaders.push(replica.storage.vote);
        self.past_leaders.sort();
        Some(())
    }

    fn advance_commit(&mut self, id: usize) -> Option<()> {
        let quorum_size = self.get_quorum_size();
        let Replica { storage, phase, .. } = &mut self.replicas[id];
        let Phase::Running(Role::Leader { matched_lengths, committed_length }) = phase else {
            return None;
        };
        let mut lengths = *matched_lengths;
        lengths[id] = storage.get_entries().len() as u8;
        lengths.sort();
        let prefix = &storage.get_entries()[..lengths[MAX_REPLICAS - quorum_size].into()];
        (prefix.len() > (*committed_length).into() && prefix.last() == Some(&storage.vote))
            .then_some(())?;
        *committed_length = prefix.len() as u8;
        if prefix.starts_with(&self.committed) {
            self.committed = prefix.to_vec();
        }
        self.has_violation |= !self.committed.starts_with(prefix);
        Some(())
    }

    fn reboot_replica(&mut self, id: usize, damaged: Option<Storage>, mutation: Option<Mutation>) {
        for replica in &mut self.replicas {
            if let Phase::Polling(polls) = &mut replica.phase
                && let Poll::Pending { has_rebooted } = &mut polls[id]
            {
                *has_rebooted = mutation != Some(Mutation::PollOnce);
            }
        }
        let replica = &mut self.replicas[id];
        if let Some(storage) = damaged {
            (replica.storage, replica.has_lost_data) = (storage, true);
        }
        let is_skipped = mutation == Some(Mutation::SkipBarrier);
        replica.phase = if is_skipped { Phase::Running(Role::Follower) } else { Phase::Booted };
    }

    fn poll_peer(&mut self, id: usize, peer: usize) -> Option<()> {
        let storage = &self.replicas[peer].storage;
        let (vote, last_log_id) = (storage.vote, storage.get_last_log_id());
        let Phase::Polling(polls) = &mut self.replicas[id].phase else { return None };
        let Poll::Pending { has_rebooted } = polls[peer] else { return None };
        polls[peer] = Poll::Answered { has_rebooted, vote, last_log_id };
        Some(())
    }

    fn decide_plan(&mut self, id: usize) -> Option<()> {
        // A recovering replica's own storage does not change, so the moment of its poll is free.
        let mut polled = self.clone();
        polled.poll_peer(id, id)?;
        let Phase::Polling(polls) = &polled.replicas[id].phase else { return None };
        let ids = 0..polls.len() as u64;
        let first_round: PollRound = ids.clone().map(|id| (id, Report::default())).collect();
        let second_round: PollRound =
            ids.filter_map(|id| Some((id, create_report(polls, id)?))).collect();
        let plan = decide_from_polls(id as u64, &first_round, &second_round).ok()?;
        let convert_leader =
            |vote: Vote| (vote.leader_id().term as u8, vote.leader_id().node_id as u8);
        self.replicas[id].phase = Phase::Copying {
            source: plan.source as u8,
            min_log_id: plan.min_log_id.map(|log_id| {
                let leader = log_id.leader_id;
                ((leader.term as u8, leader.node_id as u8), log_id.index as u8 - 1)
            }),
            min_vote: convert_leader(plan.min_vote?),
        };
        Some(())
    }

    fn request_barrier(
        &mut self,
        id: usize,
        leader: usize,
        mutation: Option<Mutation>,
    ) -> Option<()> {
        (!self.is_running(id) && self.is_leader(leader)).then_some(())?;
        let storage = &mut self.replicas[leader].storage;
        self.replicas[id].phase = if mutation == Some(Mutation::SkipBarrierEntry) {
            let (min_log_id, min_vote) = (storage.get_last_log_id(), storage.vote);
            Phase::Copying { source: leader as u8, min_log_id, min_vote }
        } else {
            storage.append_entry();
            Phase::AwaitingCommit { log_id: storage.get_last_log_id()? }
        };
        Some(())
    }

    fn learn_commit(&mut self, id: usize) -> Option<()> {
        let Phase::AwaitingCommit { log_id } = self.replicas[id].phase else { return None };
        let (min_vote @ (_, source), length) = log_id;
        let leader = &self.replicas[usize::from(source)];
        let Phase::Running(Role::Leader { committed_length, .. }) = leader.phase else {
            return None;
        };
        (leader.storage.vote == min_vote && committed_length >= length).then_some(())?;
        self.replicas[id].phase = Phase::Copying { source, min_log_id: Some(log_id), min_vote };
        Some(())
    }

    fn install_copy(&mut self, id: usize, mutation: Option<Mutation>) -> Option<()> {
        let Phase::Copying { source, min_log_id, min_vote } = self.replicas[id].phase else {
            return None;
        };
        let mut storage = self.replicas[usize::from(source)].storage.clone();
        (storage.get_last_log_id() >= min_log_id).then_some(())?;
        storage.vote = storage.vote.max(self.replicas[id].storage.vote);
        if mutation != Some(Mutation::SkipVoteFloor) {
            storage.vote = storage.vote.max(min_vote);
        }
        let phase = Phase::Running(Role::Follower);
        self.replicas[id] = Replica { storage, phase, has_lost_data: false };
        Some(())
    }
}

fn create_report(polls: &[Poll], id: u64) -> Option<Report> {
    let Poll::Answered { has_rebooted, vote, last_log_id } = polls[id as usize] else {
        return None;
    };
    let ids = 0..polls.len() as u64;
    let mut admissions = Admissions::default();
    ids.clone().for_each(|id| admissions.admit_boot(HistoryId::default(), id, 0));
    Some(Report {
        boot_id: has_rebooted.into(),
        vote: Some(Vote::new(vote.0.into(), vote.1.into())),
        last_log_id: last_log_id.map(|((term, leader), length)| {
            create_log_id(term.into(), leader.into(), u64::from(length) + 1)
        }),
        admissions,
        voter_sets: vec![ids.clone().collect()],
        members: ids.map(|id| (id, Member::default())).collect(),
        ..Report::default()
    })
}
