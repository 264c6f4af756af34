use std::collections::BTreeMap;

use shunter_protocol::{
    MemberStatus, Pacing, RootProgress, SharingUpdate, Team, ToWorker, WorkerDescription,
};

use super::*;
use crate::workers::Worker;

#[derive(Default)]
struct Fixture {
    roles: TeamRoles,
    workers: Workers,
    now: Duration,
    teams: BTreeMap<u32, Team>,
}

impl Fixture {
    /// Worker `i` has `thread_counts[i]` threads, and is loading the model.
    fn new(thread_counts: &[u32]) -> Self {
        let mut fixture = Self::default();
        for (index, &thread_count) in (0..).zip(thread_counts) {
            let description = WorkerDescription {
                process_id: index.into(),
                name: String::new(),
                thread_count,
                cache_id: 0,
                peer_address: None,
            };
            let worker = Worker {
                description,
                joined_at: Duration::ZERO,
                last_message_at: Duration::ZERO,
                pacing: Pacing::default(),
            };
            fixture.workers.insert_worker(ConnectionId(index), worker);
        }
        fixture
    }

    fn report_status(&mut self, index: u32, bound: Option<f64>) {
        let worker = self.workers.get_worker_mut(ConnectionId(index)).unwrap();
        let root = bound.map(|bound| RootProgress { bound, has_tree: false });
        let status = MemberStatus { busy_thread_count: 1, root };
        let thread_count = worker.description.thread_count;
        self.roles.update_member(ConnectionId(index), thread_count, status, self.now);
    }

    /// Returns the workers that solve the root after `seconds`.
    fn list_solvers(&mut self, seconds: u64) -> Vec<u32> {
        let mut outbox = Outbox::default();
        self.now += Duration::from_secs(seconds);
        self.roles.advance(&self.workers, self.now, &mut outbox);
        while let Some(Output::Send(connection, ToWorker::Sharing(SharingUpdate::Team(team)))) =
            outbox.pop_output()
        {
            self.teams.insert(connection.0, team);
        }
        self.teams.iter().filter(|(_, team)| team.solves_root).map(|(&index, _)| index).collect()
    }
}

#[test]
fn strongest_worker_solves_the_root_and_the_next_one_takes_over() {
    let mut fixture = Fixture::new(&[1, 8, 6, 1]);
    fixture.report_status(0, None);
    assert!(fixture.list_solvers(1).is_empty());
    (1..4).for_each(|index| fixture.report_status(index, None));
    assert_eq!(fixture.list_solvers(1), [1]);
    let get_role = |team: &Team| (team.first_thread_index, team.is_diver);
    let expected = [(14, false), (0, false), (8, true), (15, false)];
    assert_eq!(Vec::from_iter(fixture.teams.values().map(get_role)), expected);

    fixture.report_status(1, Some(100.0));
    fixture.roles.remove_member(ConnectionId(1));
    fixture.workers.remove_worker(ConnectionId(1));
    fixture.teams.remove(&1);
    assert_eq!(fixture.list_solvers(1), [2]);
    assert!(fixture.teams.values().all(|team| team.root.bound == 100.0));
}

#[test]
fn root_does_not_wait_long_for_a_worker_that_is_loading() {
    let mut fixture = Fixture::new(&[1, 8]);
    fixture.report_status(0, None);
    assert_eq!(fixture.list_solvers(4), [0]);
    fixture.report_status(0, Some(1.0));
    fixture.report_status(1, None);
    assert_eq!(fixture.list_solvers(1), [1]);
}

#[test]
fn solver_of_the_previous_leader_gets_the_root_back() {
    let mut fixture = Fixture::new(&[4, 4]);
    fixture.report_status(0, None);
    assert_eq!(fixture.list_solvers(1), [0]);
    fixture.report_status(0, Some(f64::NEG_INFINITY));
    fixture.report_status(1, Some(100.0));
    assert_eq!(fixture.list_solvers(1), [1]);
}

#[test]
fn new_leader_changes_no_role_while_the_members_return() {
    let mut fixture = Fixture { roles: TeamRoles::new(true), ..Fixture::new(&[4, 4]) };
    fixture.report_status(0, None);
    assert!(fixture.list_solvers(1).is_empty() && fixture.teams.is_empty());
    fixture.report_status(1, Some(100.0));
    assert_eq!(fixture.list_solvers(3), [1]);
}

#[test]
fn straggler_loses_the_root_to_a_backup_that_publishes_first() {
    let mut fixture = Fixture::new(&[4, 4, 4]);
    (0..3).for_each(|index| fixture.report_status(index, None));
    assert_eq!(fixture.list_solvers(1), [0]);
    assert_eq!(fixture.list_solvers(100), [0, 1]);
    let hash = BlobHash::hash_bytes(b"snapshot");
    fixture.roles.set_snapshot(ConnectionId(1), hash, fixture.now);
    assert_eq!(fixture.list_solvers(1), [1]);
    assert_eq!(fixture.teams[&2].root_snapshot, Some(hash));
}

#[test]
fn one_merge_at_a_time_takes_all_queued_moves() {
    let (mut queue, second) = (MoveQueue::default(), Duration::from_secs(1));
    queue.push_moves("a".into());
    assert_eq!(queue.start_merge(1, second), Some(SharingTask::MergeMoves(vec!["a".into()])));
    let batch = Bytes::from(vec![0; 1 << 20]);
    (0..100).for_each(|_| queue.push_moves(batch.clone()));
    assert_eq!(queue.start_merge(1, 2 * second), None);
    queue.finish_merge();
    assert_eq!(queue.start_merge(1, 2 * second), Some(SharingTask::MergeMoves(vec![batch; 4])));
}

#[test]
fn each_worker_receives_the_usage_of_the_others_once() {
    let mut totals = UsageTotals::default();
    let replies = [(0, 1.0), (1, 10.0), (2, 100.0), (0, 2.0), (0, 3.0), (1, 20.0)]
        .map(|(index, increment)| totals.exchange_usage(ConnectionId(index), &[increment])[0]);
    assert_eq!(replies, [0.0, 1.0, 11.0, 110.0, 0.0, 105.0]);
}
