//! Model checking of the barrier with membership changes, overrides, restores and bootstraps.
//!
//! The other model covers the interleavings of polls and votes. Here a pass through the barrier,
//! and an election with its first commit, are each one step. The decision is the product's own
//! [`decide_from_polls`], for every set of replicas that may answer. A replica that takes no step
//! is paused or cut off, and a backup of a disk may return at any later time.

use std::collections::BTreeSet;

use shunter_transport::Member;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::admission::Admissions;
use crate::barrier::{Plan, PollRound, Report, decide_from_polls};
use crate::history::{History, HistoryId};
use crate::types::{LogId, Vote, create_log_id};

const SAFETY: &str = "each commit extends all that were acknowledged since the last restore";
const REPLICA_COUNT: usize = 3;
const ALL_REPLICAS: ReplicaSet = (1 << REPLICA_COUNT) - 1;

/// Bit `id` is set for each replica in the set.
type ReplicaSet = u8;

fn list_ids(set: ReplicaSet) -> impl Iterator<Item = usize> + Clone {
    (0..REPLICA_COUNT).filter(move |id| set & (1 << id) != 0)
}

fn is_majority(set: ReplicaSet, voters: ReplicaSet) -> bool {
    2 * (set & voters).count_ones() > voters.count_ones()
}

/// What the reports omit, as they did before format 4. The checker must refute each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mutation {
    IgnoreHistories,
    IgnoreConfiguredMembers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    term: u32,
    /// Unique, so that entries of different histories differ.
    value: u8,
    voters: ReplicaSet,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Storage {
    /// The bootstrap and each override: its id, and the term and index of the last entry it kept.
    lineage: Vec<(u8, (u32, u8))>,
    term: u32,
    log: Vec<Entry>,
}

impl Storage {
    fn get_last_position(&self) -> Option<(u32, u8)> {
        self.log.last().map(|entry| (entry.term, self.log.len() as u8 - 1))
    }

    fn get_voters(&self) -> ReplicaSet {
        self.log.last().map_or(0, |entry| entry.voters)
    }
}

fn convert_position((term, index): (u32, u8)) -> LogId {
    create_log_id(term.into(), 0, index.into())
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct System {
    disks: [Storage; REPLICA_COUNT],
    running: ReplicaSet,
    /// The contents of every `cluster.toml`, which are the true voters.
    configured: ReplicaSet,
    backup: Option<(usize, Storage)>,
    /// The replicas with an old or empty disk that have not passed the barrier since.
    lost: ReplicaSet,
    acknowledged: Vec<Entry>,
    commit_count: u8,
    history_count: u8,
    fault_count: u8,
    has_violation: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// `quorum` elects its most recent log, and commits an entry with `voters`.
    Commit {
        quorum: ReplicaSet,
        voters: ReplicaSet,
    },
    Pass {
        id: usize,
        answering: ReplicaSet,
    },
    Override {
        id: usize,
        answering: ReplicaSet,
    },
    Restart(ReplicaSet),
    BackUp(usize),
    ReturnBackup,
    Wipe(usize),
    /// Empties `emptied`, and overrides the barrier on the backup.
    Restore {
        emptied: ReplicaSet,
    },
    Bootstrap,
}

#[derive(Clone, Copy, Debug)]
struct ChangeModel {
    initial_voters: ReplicaSet,
    max_commit_count: u8,
    /// Counts the first bootstrap too.
    max_history_count: u8,
    max_fault_count: u8,
    has_membership_changes: bool,
    mutation: Option<Mutation>,
}

impl ChangeModel {
    fn convert_history(&self, storage: &Storage) -> History {
        let mut lineage = storage.lineage.iter().map(|(id, last)| (HistoryId((*id).into()), *last));
        match lineage.next() {
            Some((id, _)) if self.mutation != Some(Mutation::IgnoreHistories) => lineage
                .fold(History::new(id), |parent, (id, last)| {
                    parent.create_child(id, Some(convert_position(last)))
                }),
            _ => History::default(),
        }
    }

    fn create_report(&self, system: &System, id: usize, admissions: &Admissions) -> Report {
        let storage = &system.disks[id];
        let list_members = |set| list_ids(set).map(|id| (id as u64, Member::default())).collect();
        let collect_ids = |set| list_ids(set).map(|id| id as u64).collect::<BTreeSet<_>>();
        let has_file = system.running & (1 << id) == 0
            && self.mutation != Some(Mutation::IgnoreConfiguredMembers);
        Report {
            history: self.convert_history(storage),
            vote: Some(Vote::new(storage.term.into(), 0)),
            last_log_id: storage.get_last_position().map(convert_position),
            voter_sets: vec![collect_ids(storage.get_voters())],
            members: list_members(storage.get_voters()),
            known_member_ids: collect_ids(storage.log.iter().fold(0, |set, e| set | e.voters)),
            configured_members: list_members(if has_file { system.configured } else { 0 }),
            admissions: admissions.clone(),
            is_fenced: true,
            ..Report::default()
        }
    }

    /// Returns the plan of replica `id`, and the storage that it demands.
    fn decide_plan(
        &self,
        system: &System,
        id: usize,
        answering: ReplicaSet,
        is_forced: bool,
    ) -> Option<(Plan, Storage)> {
        let mut admissions = Admissions::default();
        for storage in &system.disks {
            admissions.admit_boot(self.convert_history(storage).get_id(), id as u64, id as u64);
        }
        let create_report = |peer: usize| Report {
            boot_id: peer as u64,
            is_forced: is_forced && peer == id,
            ..self.create_report(system, peer, &admissions)
        };
        let round: PollRound =
            list_ids(answering).map(|peer| (peer as u64, create_report(peer))).collect();
        let plan = decide_from_polls(id as u64, &round, &round).ok()?;
        let term = plan.min_vote?.leader_id().term as u32;
        let storage = Storage { term, ..system.disks[plan.source as usize].clone() };
        Some((plan, storage))
    }

    fn commit_entry(
        &self,
        system: &mut System,
        quorum: ReplicaSet,
        voters: ReplicaSet,
    ) -> Option<()> {
        let disks = list_ids(quorum).map(|id| &system.disks[id]);
        let mut leader = disks.clone().max_by_key(|disk| disk.get_last_position())?.clone();
        let history = self.convert_history(&leader);
        let is_quorum = is_majority(quorum, leader.get_voters()) && is_majority(quorum, voters);
        let is_one_history = disks.clone().all(|disk| self.convert_history(disk) == history);
        let change_count = (leader.get_voters() ^ voters).count_ones();
        // The operator changes the membership only while no disk is lost.
        let is_change_allowed =
            self.has_membership_changes && change_count == 1 && system.lost == 0;
        (is_quorum && is_one_history && (change_count == 0 || is_change_allowed)).then_some(())?;
        system.has_violation |= !leader.log.starts_with(&system.acknowledged);
        system.commit_count += 1;
        leader.term = disks.map(|disk| disk.term).max()? + 1;
        leader.log.push(Entry { term: leader.term, value: system.commit_count, voters });
        list_ids(quorum).for_each(|id| system.disks[id] = leader.clone());
        if change_count > 0 {
            system.configured = voters;
        }
        system.acknowledged = leader.log;
        Some(())
    }

    /// `replica add` checks the history, and then the learner copies the log through the leader.
    fn add_learner(&self, system: &mut System, quorum: ReplicaSet, id: usize) -> Option<()> {
        let others = list_ids(quorum & !(1 << id)).map(|id| &system.disks[id]);
        let leader = others.max_by_key(|disk| disk.get_last_position())?.clone();
        (is_majority(quorum & !(1 << id), leader.get_voters())
            && leader.get_voters() == system.configured)
            .then_some(())?;
        let report = self.create_report(system, id, &Admissions::default());
        report.can_adopt(&self.convert_history(&leader)).then_some(())?;
        (system.disks[id], system.running) = (leader, system.running | 1 << id);
        Some(())
    }

    fn override_barrier(
        &self,
        system: &mut System,
        id: usize,
        answering: ReplicaSet,
    ) -> Option<()> {
        let (plan, mut storage) = self.decide_plan(system, id, answering, true)?;
        let fenced = plan.fenced_boot_ids?.iter().fold(1 << id, |set, id| set | 1 << id);
        system.history_count += 1;
        storage.lineage.push((system.history_count, storage.get_last_position()?));
        list_ids(fenced).for_each(|id| system.disks[id] = storage.clone());
        system.running |= fenced;
        // A replica of the parent history counts as lost until it has passed the barrier again.
        system.lost = storage.get_voters() & !fenced;
        system.configured = storage.get_voters();
        Some(())
    }

    fn lose_disk(&self, system: &mut System, id: usize, storage: Storage) -> Option<()> {
        (system.disks[id], system.lost) = (storage, system.lost | 1 << id);
        (system.running, system.fault_count) =
            (system.running & !(1 << id), system.fault_count + 1);
        is_majority(!system.lost, system.configured).then_some(())?;
        (system.configured & 1 << id != 0).then_some(())
    }

    fn bootstrap_cluster(&self, system: &mut System, voters: ReplicaSet) {
        system.history_count += 1;
        let lineage = vec![(system.history_count, (0, 0))];
        let storage = Storage { lineage, term: 0, log: vec![Entry { term: 0, value: 0, voters }] };
        list_ids(voters).for_each(|id| system.disks[id] = storage.clone());
        (system.configured, system.lost, system.acknowledged) = (voters, 0, Vec::new());
        system.running |= voters;
    }
}

impl Model for ChangeModel {
    type State = System;
    type Action = Action;

    fn init_states(&self) -> Vec<System> {
        let mut system = System::default();
        self.bootstrap_cluster(&mut system, self.initial_voters);
        vec![system]
    }

    fn actions(&self, system: &System, actions: &mut Vec<Action>) {
        let may_begin_history = system.history_count < self.max_history_count;
        for set in 1..=ALL_REPLICAS {
            if system.commit_count < self.max_commit_count {
                actions.extend(
                    (1..=ALL_REPLICAS).map(|voters| Action::Commit { quorum: set, voters }),
                );
            }
            for id in list_ids(set & !system.running) {
                actions.push(Action::Pass { id, answering: set });
                // An override promises nothing if a replica that answers has lost data.
                if may_begin_history && set & system.lost == 0 {
                    actions.push(Action::Override { id, answering: set });
                }
            }
            actions.extend((set & !system.running == 0).then_some(Action::Restart(set)));
            actions.extend(may_begin_history.then_some(Action::Restore { emptied: set }));
        }
        actions.extend(may_begin_history.then_some(Action::Bootstrap));
        if system.backup.is_none() {
            actions.extend((0..REPLICA_COUNT).map(Action::BackUp));
        }
        if system.fault_count < self.max_fault_count {
            actions.extend((0..REPLICA_COUNT).map(Action::Wipe).chain([Action::ReturnBackup]));
        }
    }

    fn next_state(&self, system: &System, action: Action) -> Option<System> {
        let mut next = system.clone();
        match action {
            Action::Commit { quorum, voters } => {
                for id in list_ids(voters & !system.configured & quorum) {
                    self.add_learner(&mut next, quorum, id)?;
                }
                (quorum & !next.running == 0).then_some(())?;
                self.commit_entry(&mut next, quorum, voters)?;
            }
            Action::Pass { id, answering } => {
                next.disks[id] = self.decide_plan(system, id, answering, false)?.1;
                (next.running, next.lost) = (next.running | 1 << id, next.lost & !(1 << id));
            }
            Action::Override { id, answering } => {
                self.override_barrier(&mut next, id, answering)?
            }
            Action::Restart(set) => next.running &= !set,
            Action::BackUp(id) => next.backup = Some((id, system.disks[id].clone())),
            Action::ReturnBackup => {
                let (id, storage) = system.backup.clone()?;
                self.lose_disk(&mut next, id, storage)?;
            }
            Action::Wipe(id) => self.lose_disk(&mut next, id, Storage::default())?,
            Action::Restore { emptied } => {
                let (id, storage) = system.backup.clone()?;
                let is_complete = is_majority(emptied, system.configured) && emptied & 1 << id != 0;
                (is_complete && storage.get_voters() == system.configured).then_some(())?;
                list_ids(emptied).for_each(|id| next.disks[id] = Storage::default());
                (next.disks[id], next.running) = (storage, next.running & !emptied);
                next.acknowledged.clear();
                self.override_barrier(&mut next, id, emptied)?;
            }
            Action::Bootstrap => self.bootstrap_cluster(&mut next, system.configured),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::<Self>::always(SAFETY, |_, system| !system.has_violation)]
    }
}

fn run_checker(model: ChangeModel) -> impl Checker<ChangeModel> {
    let checker = model.checker().threads(2).finish_when(HasDiscoveries::Any).spawn_bfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker
}

const HISTORIES: ChangeModel = ChangeModel {
    initial_voters: ALL_REPLICAS,
    max_commit_count: 3,
    max_history_count: 3,
    max_fault_count: 1,
    has_membership_changes: false,
    mutation: None,
};

const GROWTH: ChangeModel = ChangeModel {
    initial_voters: 1,
    max_commit_count: 4,
    max_history_count: 1,
    max_fault_count: 1,
    has_membership_changes: true,
    mutation: None,
};

#[test]
fn overrides_restores_and_bootstraps_are_safe() {
    run_checker(HISTORIES).assert_properties();
}

#[test]
fn growth_is_safe() {
    run_checker(GROWTH).assert_properties();
}

#[test]
#[ignore = "takes minutes"]
fn shrinking_and_growth_with_histories_are_safe() {
    let model = ChangeModel { max_commit_count: 5, max_fault_count: 2, ..GROWTH };
    run_checker(ChangeModel { initial_voters: ALL_REPLICAS, ..model }).assert_properties();
    run_checker(ChangeModel { max_history_count: 2, ..GROWTH }).assert_properties();
}

#[test]
fn barrier_without_histories_or_configured_members_is_refuted() {
    let mutation = Some(Mutation::IgnoreHistories);
    run_checker(ChangeModel { mutation, ..HISTORIES }).assert_any_discovery(SAFETY);
    let mutation = Some(Mutation::IgnoreConfiguredMembers);
    run_checker(ChangeModel { mutation, ..GROWTH }).assert_any_discovery(SAFETY);
}
