//! Model checking of the recovery barrier with stateright, for a fixed membership.
//!
//! Faults: any replica crashes at any moment, or all at once, and returns with its disk intact,
//! empty or rolled back. At most a minority has lost data and not yet recovered. A replica that is
//! down or cut off is one that takes no step.

mod cluster_changes;
mod raft;
mod system;

use stateright::{Checker, HasDiscoveries, Model, Property};
use system::{Action, Mutation, Phase, Poll, System};

const SAFETY: &str = "committed entries are never lost, and no ballot leads twice";

#[derive(Clone, Copy, Debug)]
struct BarrierModel {
    replica_count: usize,
    /// Only this many replicas, those with the highest indices, campaign.
    candidate_count: usize,
    max_term: u8,
    max_log_length: usize,
    max_crash_count: u8,
    has_power_loss: bool,
    /// Replicas are polled in ascending order, which omits some interleavings.
    has_ordered_polls: bool,
    mutation: Option<Mutation>,
}

impl BarrierModel {
    fn list_crashes(&self, system: &System, actions: &mut Vec<Action>) {
        actions.extend(self.has_power_loss.then_some(Action::PowerLoss));
        let lost_count = system.replicas.iter().filter(|replica| replica.has_lost_data).count();
        for (id, replica) in system.replicas.iter().enumerate() {
            actions.push(Action::Crash(id, None));
            if replica.has_lost_data || lost_count + 1 < system.get_quorum_size() {
                let versions = replica.storage.list_damaged_versions().into_iter();
                actions.extend(versions.map(|storage| Action::Crash(id, Some(storage))));
            }
        }
    }
}

impl Model for BarrierModel {
    type State = System;
    type Action = Action;

    fn init_states(&self) -> Vec<System> {
        vec![System::new(self.replica_count)]
    }

    fn actions(&self, system: &System, actions: &mut Vec<Action>) {
        for (id, replica) in system.replicas.iter().enumerate() {
            let peers = (0..self.replica_count).filter(|peer| *peer != id);
            let has_room = replica.storage.get_entries().len() < self.max_log_length;
            match replica.phase {
                Phase::Booted => actions.push(Action::StartPolling(id)),
                Phase::Polling(ref polls) => {
                    let pending = peers.filter(|peer| matches!(polls[*peer], Poll::Pending { .. }));
                    let choice_count = if self.has_ordered_polls { 1 } else { usize::MAX };
                    actions.extend(pending.take(choice_count).map(|peer| Action::Poll(id, peer)));
                    actions.extend([Action::Decide(id), Action::StartPolling(id)]);
                }
                Phase::AwaitingCommit { .. } => actions.push(Action::LearnCommit(id)),
                Phase::Copying { .. } => actions.push(Action::Install(id)),
                Phase::Running(_) if system.is_leader(id) => {
                    actions.extend(peers.clone().map(|peer| Action::Replicate(id, peer)));
                    actions.push(Action::Commit(id));
                    if has_room {
                        let booted =
                            peers.filter(|peer| system.replicas[*peer].phase == Phase::Booted);
                        actions.extend(booted.map(|peer| Action::RequestBarrier(peer, id)));
                        actions.push(Action::Propose(id));
                    }
                }
                Phase::Running(_) => {
                    actions.extend(peers.map(|peer| Action::RequestVote(id, peer)));
                    actions.push(Action::BecomeLeader(id));
                    if id + self.candidate_count >= self.replica_count
                        && replica.storage.vote.0 < self.max_term
                    {
                        actions.push(Action::Campaign(id));
                    }
                }
            }
        }
        if system.crash_count < self.max_crash_count {
            self.list_crashes(system, actions);
        }
    }

    fn next_state(&self, system: &System, action: Action) -> Option<System> {
        let mut next = system.clone();
        next.apply_action(action, self.mutation).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![Property::<Self>::always(SAFETY, |_, system| is_safe(system))];
        if self.mutation.is_none() {
            properties
                .push(Property::<Self>::always("progress with all replicas up", |_, system| {
                    recovers_by_polls(system.clone()).is_some()
                }));
            properties
                .push(Property::<Self>::always("progress with a running majority", |_, system| {
                    recovers_through_leader(system)
                }));
        }
        properties
    }
}

fn is_safe(system: &System) -> bool {
    let is_complete = |id: usize| {
        let storage = &system.replicas[id].storage;
        !system.is_leader(id)
            || system.committed.last() > Some(&storage.vote)
            || storage.get_entries().starts_with(&system.committed)
    };
    !system.has_violation && (0..system.replicas.len()).all(is_complete)
}

/// Elects one of `voters`, using no other replica, and returns it.
fn elect_leader(system: &mut System, voters: &[usize]) -> Option<usize> {
    let get_storage = |id: &usize| &system.replicas[*id].storage;
    let leader = *voters.iter().max_by_key(|id| get_storage(id).get_last_log_id())?;
    let highest_vote = voters.iter().map(|id| get_storage(id).vote).max()?;
    // The refusals of a pre-vote round tell a replica the highest vote.
    system.replicas[leader].storage.vote = highest_vote;
    system.replicas[leader].phase = Phase::Running(raft::Role::Follower);
    system.apply_action(Action::Campaign(leader), None)?;
    for voter in voters {
        system.apply_action(Action::RequestVote(leader, *voter), None);
    }
    system.apply_action(Action::BecomeLeader(leader), None).map(|()| leader)
}

fn commit_log(system: &mut System, leader: usize, voters: &[usize]) -> Option<()> {
    for voter in voters {
        system.apply_action(Action::Replicate(leader, *voter), None);
    }
    system.apply_action(Action::Commit(leader), None)
}

/// Runs one fault-free schedule, in which all recovering replicas poll at the same time, without a
/// leader's help. It must end with a new commit.
fn recovers_by_polls(mut system: System) -> Option<()> {
    let all: Vec<_> = (0..system.replicas.len()).collect();
    let recovering: Vec<_> = all.iter().copied().filter(|id| !system.is_running(*id)).collect();
    for id in recovering.iter().copied() {
        system.apply_action(Action::StartPolling(id), None)?;
        for peer in all.iter().copied().filter(|peer| *peer != id) {
            system.apply_action(Action::Poll(id, peer), None)?;
        }
        system.apply_action(Action::Decide(id), None)?;
    }
    recovering.iter().try_for_each(|id| system.apply_action(Action::Install(*id), None))?;
    let leader = elect_leader(&mut system, &all)?;
    system.apply_action(Action::Propose(leader), None)?;
    commit_log(&mut system, leader, &all)?;
    is_safe(&system).then_some(())
}

/// Checks that each recovering replica can pass with the help of the running majority alone.
fn recovers_through_leader(system: &System) -> bool {
    let (running, recovering): (Vec<_>, Vec<_>) =
        (0..system.replicas.len()).partition(|id| system.is_running(*id));
    let recover_replica = |id: usize| {
        let mut system = system.clone();
        let leader = elect_leader(&mut system, &running)?;
        system.apply_action(Action::RequestBarrier(id, leader), None)?;
        commit_log(&mut system, leader, &running)?;
        system.apply_action(Action::LearnCommit(id), None)?;
        system.apply_action(Action::Install(id), None)
    };
    running.len() < system.get_quorum_size()
        || recovering.into_iter().all(|id| recover_replica(id).is_some())
}

fn run_checker(model: BarrierModel) -> impl Checker<BarrierModel> {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(4));
    let builder = model.checker().threads(thread_count).finish_when(HasDiscoveries::Any);
    let checker = builder.spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker
}

const THREE_REPLICAS: BarrierModel = BarrierModel {
    replica_count: 3,
    candidate_count: 2,
    max_term: 2,
    max_log_length: 1,
    max_crash_count: 2,
    has_power_loss: true,
    has_ordered_polls: false,
    mutation: None,
};

const FIVE_REPLICAS: BarrierModel = BarrierModel {
    replica_count: 5,
    candidate_count: 1,
    has_power_loss: false,
    has_ordered_polls: true,
    ..THREE_REPLICAS
};

#[test]
fn three_replicas_are_safe_and_make_progress() {
    run_checker(BarrierModel { has_power_loss: false, ..THREE_REPLICAS }).assert_properties();
    run_checker(BarrierModel { max_crash_count: 1, ..THREE_REPLICAS }).assert_properties();
}

#[test]
fn weakened_protocols_are_refuted() {
    for mutation in [Mutation::SkipBarrier, Mutation::SkipVoteFloor, Mutation::SkipBarrierEntry] {
        run_checker(BarrierModel { mutation: Some(mutation), ..THREE_REPLICAS })
            .assert_any_discovery(SAFETY);
    }
}

/// Replica 4 polls 3 and then 0, each just after it lost a committed entry. At no moment have more
/// than two replicas lost data.
#[test]
fn one_poll_round_is_refuted_and_two_are_not() {
    let run_schedule = |mutation| {
        let mut system = System::new(5);
        let wipe = |id| Action::Crash(id, Some(raft::Storage { vote: (1, 0), log: Some(vec![]) }));
        let mut actions =
            vec![Action::Propose(0), Action::Replicate(0, 3), Action::Replicate(0, 4)];
        actions.extend([Action::Commit(0), wipe(4), Action::StartPolling(4)]);
        actions.extend([Action::Poll(4, 1), Action::Poll(4, 2), wipe(3), Action::Poll(4, 3)]);
        actions.push(Action::StartPolling(3));
        actions.extend([0, 1, 2, 4].map(|peer| Action::Poll(3, peer)));
        actions.extend([Action::Decide(3), Action::Install(3), wipe(0), Action::Poll(4, 0)]);
        actions.extend([Action::Decide(4), Action::Install(4)]);
        actions.into_iter().try_for_each(|action| system.apply_action(action, mutation))?;
        elect_leader(&mut system, &[1, 2, 4])?;
        Some(is_safe(&system))
    };
    assert_eq!(run_schedule(Some(Mutation::PollOnce)), Some(false));
    assert_eq!(run_schedule(None), None);
}

#[test]
#[ignore = "takes minutes"]
fn three_replicas_with_longer_histories() {
    run_checker(BarrierModel { max_crash_count: 3, ..THREE_REPLICAS }).assert_properties();
    run_checker(BarrierModel { candidate_count: 3, max_log_length: 2, ..THREE_REPLICAS })
        .assert_properties();
}

#[test]
#[ignore = "takes minutes"]
fn five_replicas_with_two_lost_disks() {
    run_checker(FIVE_REPLICAS).assert_properties();
}
