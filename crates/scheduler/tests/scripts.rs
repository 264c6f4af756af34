//! Fault scripts against the scheduler and a real ledger, with scripted workers and no I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use shunter_ledger::{
    Action, BlobHash, Command, JobId, JobOptions, JobSpec, JobStatus, Ledger, Preparation,
    RefinementBatch, Reply, WorkerId,
};
use shunter_protocol::{
    BlobSource, CheckpointReport, Load, Pacing, Registration, Resumption, RunId, ToCoordinator,
    ToWorker, WorkerDescription,
};
use shunter_scheduler::{ConnectionId, Departure, Output, Scheduler, SchedulerConfig, Time};
use shunter_tree::{Branch, LeafId, Refinement, Subtree, SubtreeNode};

const RUN: RunId = RunId { job_id: JobId(1), epoch: 1 };
const STEP: Duration = Duration::from_millis(100);

struct Fixture {
    ledger: Ledger,
    scheduler: Scheduler,
    time: Time,
    root: LeafId,
    /// What each connection has received, and whether it was closed.
    inboxes: BTreeMap<u32, Vec<ToWorker>>,
    closed: Vec<u32>,
}

fn apply_action(ledger: &mut Ledger, action: Action) -> Option<Reply> {
    ledger.apply(Command { unix_ms: 0, clock: None, action }).ok()
}

fn get_model_hash() -> BlobHash {
    BlobHash::hash_bytes(b"model")
}

fn create_load(assignment_count: u32, open_node_count: u32) -> Load {
    let idle_thread_count = u32::from(open_node_count == 0);
    Load {
        assignment_count,
        open_node_count,
        idle_thread_count,
        is_root_solved: true,
        ..Load::default()
    }
}

fn create_report(
    process_id: u64,
    sequence: u64,
    leaf_id: LeafId,
    subtree: Subtree,
) -> CheckpointReport {
    let refinements = vec![Refinement { leaf_id, subtree, cutoff: f64::INFINITY }];
    let worker = WorkerId(process_id);
    let batch = RefinementBatch { worker, sequence, refinements, statistics: Default::default() };
    CheckpointReport {
        batch,
        released_leaves: Vec::new(),
        unsolvable_leaves: Vec::new(),
        inventory: None,
    }
}

fn create_branching() -> Subtree {
    let child = SubtreeNode::Open { bound: 0.0 };
    Subtree::try_from(vec![SubtreeNode::Branch(Branch { column: 0, value: 0 }), child, child])
        .unwrap()
}

impl Fixture {
    /// Returns a presolved counting job whose root is open.
    fn new() -> Self {
        let mut fixture = Self::create_unprepared();
        let preparation = Preparation::Presolved { blob: get_model_hash(), lattice: None };
        apply_action(&mut fixture.ledger, Action::Prepare(RUN.job_id, preparation));
        fixture.root = fixture.ledger.get_running_job().unwrap().get_root_id().unwrap();
        fixture.run_scheduler();
        fixture
    }

    /// Returns a counting job that waits for presolve. `root` is not its root yet.
    fn create_unprepared() -> Self {
        let (mut ledger, time) = (Ledger::default(), Time::default());
        let scheduler = Scheduler::new(SchedulerConfig::default(), &ledger, time);
        let options = JobOptions { is_counting: true, ..JobOptions::default() };
        let (request_id, name, model) = (String::new(), String::new(), get_model_hash());
        let spec = JobSpec { request_id, name, model, options, metadata: Default::default() };
        apply_action(&mut ledger, Action::Submit { spec, starts: Vec::new(), replaced_job: None });
        let root = LeafId::derive_root(&[]);
        let mut fixture =
            Self { ledger, scheduler, time, root, inboxes: BTreeMap::new(), closed: Vec::new() };
        fixture.run_scheduler();
        fixture
    }

    fn run_scheduler(&mut self) {
        self.scheduler.advance(self.time, &self.ledger);
        while let Some(output) = self.scheduler.poll_output() {
            match output {
                Output::Send(connection, message) => {
                    self.inboxes.entry(connection.0).or_default().push(message)
                }
                Output::Close(connection) => self.closed.push(connection.0),
                Output::Propose(action) => _ = apply_action(&mut self.ledger, action),
                Output::Refine(run_id, batches) => {
                    let reply =
                        apply_action(&mut self.ledger, Action::Refine(run_id.job_id, batches));
                    self.scheduler.advance(self.time, &self.ledger);
                    if let Some(Reply::Refined(outcomes)) = reply {
                        self.scheduler.handle_outcomes(run_id, outcomes, &self.ledger);
                    }
                }
                Output::CommitSolution(..) | Output::Share(..) => {
                    unreachable!("no script offers a solution")
                }
            }
            self.scheduler.advance(self.time, &self.ledger);
        }
    }

    fn register_worker(
        &mut self,
        connection: u32,
        process_id: u64,
        resumption: Option<Resumption>,
    ) {
        let description = WorkerDescription {
            process_id,
            name: String::new(),
            thread_count: 1,
            cache_id: process_id,
            peer_address: Some(format!("worker{process_id}:1")),
        };
        let registration = Registration {
            description,
            pacing: Pacing::default(),
            stored_blobs: Vec::new(),
            presolving_run: None,
            resumption,
        };
        self.scheduler.handle_registration(ConnectionId(connection), registration, &self.ledger);
        self.run_scheduler();
    }

    fn add_idle_worker(&mut self, connection: u32, process_id: u64) {
        self.register_worker(connection, process_id, None);
        self.send_message(connection, ToCoordinator::Load(RUN, create_load(0, 0)));
    }

    fn send_message(&mut self, connection: u32, message: ToCoordinator) {
        self.scheduler.handle_message(ConnectionId(connection), message, &self.ledger);
        self.run_scheduler();
    }

    fn crash_worker(&mut self, connection: u32) {
        self.scheduler.handle_departure(ConnectionId(connection), Departure::Crash, &self.ledger);
        self.run_scheduler();
    }

    /// Only `live_connections` send heartbeats meanwhile.
    fn advance_time(&mut self, seconds: u32, live_connections: &[u32]) {
        for _ in 0..10 * seconds {
            self.time.monotonic += STEP;
            self.run_scheduler();
            live_connections
                .iter()
                .for_each(|&connection| self.send_message(connection, ToCoordinator::Heartbeat));
        }
    }

    fn list_assigned_leaves(&self, connection: u32) -> Vec<LeafId> {
        let sets = self.inboxes[&connection].iter().filter_map(|message| match message {
            ToWorker::Assign { leaves, .. } => Some(leaves.list_leaves()),
            _ => None,
        });
        sets.flatten().map(|leaf| leaf.id).collect()
    }

    fn has_assignment(&self, connection: u32) -> bool {
        self.inboxes[&connection].iter().any(|message| {
            matches!(
                message,
                ToWorker::Assign { .. } | ToWorker::Split(_) | ToWorker::Presolve { .. }
            )
        })
    }

    fn list_children(&self) -> Vec<LeafId> {
        create_branching().list_open_leaves(self.root).into_iter().map(|(id, _)| id).collect()
    }
}

#[test]
fn paused_worker_loses_its_leaf_and_its_late_result_counts_once() {
    let mut fixture = Fixture::new();
    fixture.add_idle_worker(1, 1);
    fixture.advance_time(5, &[]);
    assert_eq!(fixture.closed, [1]);
    fixture.add_idle_worker(2, 2);
    assert_eq!(fixture.list_assigned_leaves(2), [fixture.root]);
    let report = create_report(2, 0, fixture.root, create_branching());
    fixture.send_message(2, ToCoordinator::Checkpoint(RUN, report, create_load(1, 2)));
    fixture.advance_time(1, &[2]);

    let checkpoints = vec![create_report(1, 0, fixture.root, Subtree::closed(7))];
    fixture.register_worker(
        3,
        1,
        Some(Resumption { run_id: RUN, checkpoints, held_leaves: Vec::new() }),
    );
    assert!(fixture.inboxes[&3].contains(&ToWorker::Acknowledge { sequence: 0 }));
    let record = &fixture.ledger.get_running_job().unwrap().record;
    assert_eq!((record.solution_count, record.open_node_count), (0, 2));
}

#[test]
fn returning_holder_of_a_reassigned_leaf_is_revoked() {
    let mut fixture = Fixture::new();
    fixture.add_idle_worker(1, 1);
    fixture.crash_worker(1);
    fixture.add_idle_worker(2, 2);
    let resumption =
        Resumption { run_id: RUN, checkpoints: Vec::new(), held_leaves: vec![fixture.root] };
    fixture.register_worker(3, 1, Some(resumption));
    let revocation = ToWorker::Revoke(vec![fixture.root]);
    assert!(
        fixture.inboxes[&3].contains(&revocation) && !fixture.inboxes[&2].contains(&revocation)
    );
}

#[test]
fn worker_that_is_heard_but_does_not_hear_gets_a_backup() {
    let mut fixture = Fixture::new();
    fixture.add_idle_worker(1, 1);
    fixture.add_idle_worker(2, 2);
    fixture.advance_time(1, &[1, 2]);
    assert_eq!(fixture.list_assigned_leaves(2), []);
    fixture.advance_time(2, &[1, 2]);
    assert_eq!(fixture.list_assigned_leaves(2), [fixture.root]);
}

#[test]
fn inventory_returns_a_leaf_that_the_worker_has_dropped() {
    let mut fixture = Fixture::new();
    fixture.add_idle_worker(1, 1);
    let children = fixture.list_children();
    let report = create_report(1, 0, fixture.root, create_branching());
    let report = CheckpointReport { inventory: Some(vec![children[0]]), ..report };
    fixture.send_message(1, ToCoordinator::Checkpoint(RUN, report, create_load(1, 1)));
    fixture.advance_time(1, &[1]);
    fixture.add_idle_worker(2, 2);
    assert_eq!(fixture.list_assigned_leaves(2), [children[1]]);
}

#[test]
fn reconciliation_finds_leaves_that_no_message_announced() {
    let mut fixture = Fixture::new();
    let batch = create_report(9, 0, fixture.root, create_branching()).batch;
    apply_action(&mut fixture.ledger, Action::Refine(RUN.job_id, vec![batch]));
    fixture.add_idle_worker(1, 1);
    assert_eq!(fixture.list_assigned_leaves(1), []);
    fixture.advance_time(11, &[1]);
    assert_eq!(fixture.list_assigned_leaves(1).len(), 1);
    assert_eq!(fixture.scheduler.build_summary(&fixture.ledger).metrics.recovered_leaf_count, 2);
}

/// Returns a balanced tree whose leaf `index` has the bound `get_bound(index)`.
fn create_balanced_tree(depth: u32, get_bound: fn(u32) -> f64) -> Subtree {
    let nodes = (0..1_u32 << depth).flat_map(|index| {
        let columns = (0..index.trailing_zeros().min(depth)).rev();
        let branches = columns.map(|column| SubtreeNode::Branch(Branch { column, value: 0 }));
        branches.chain([SubtreeNode::Open { bound: get_bound(index) }])
    });
    Subtree::try_from(Vec::from_iter(nodes)).unwrap()
}

#[test]
fn tree_that_exceeds_the_pool_is_assigned_once_in_order_of_bound() {
    const DEPTH: u32 = 18;
    for get_bound in [|index| f64::from(index % 1009), |_| 0.0] as [fn(u32) -> f64; 2] {
        let mut fixture = Fixture::new();
        let subtree = create_balanced_tree(DEPTH, get_bound);
        let batch = create_report(9, 0, fixture.root, subtree).batch;
        apply_action(&mut fixture.ledger, Action::Refine(RUN.job_id, vec![batch]));
        fixture.advance_time(12, &[]);
        let pool_size = fixture.scheduler.build_summary(&fixture.ledger).job.unwrap().pool_size;
        assert!((1..1 << (DEPTH - 1)).contains(&pool_size), "pool_size is {pool_size}");
        let mut assigned = Vec::new();
        // A further worker would get backups, because these workers answer no release.
        for connection in 1..=24 {
            if assigned.len() >= 1 << DEPTH {
                break;
            }
            fixture.register_worker(connection, connection.into(), None);
            let load = Load { idle_thread_count: 1 << (DEPTH - 3), ..create_load(0, 0) };
            fixture.send_message(connection, ToCoordinator::Load(RUN, load));
            fixture.advance_time(1, &Vec::from_iter(1..=connection));
            assigned.extend(fixture.list_assigned_leaves(connection));
        }
        let tree = fixture.ledger.get_running_job().unwrap().tree.as_ref().unwrap();
        let is_low = |&id: &LeafId| tree.get_leaf_bound(id).unwrap() < 1009.0 / 7.0;
        assert!(assigned[..1 << (DEPTH - 3)].iter().all(is_low));
        assert_eq!(
            (assigned.len(), BTreeSet::from_iter(&assigned).len()),
            (1 << DEPTH, 1 << DEPTH)
        );
    }
}

#[test]
fn connection_resets_of_a_live_worker_never_quarantine_its_leaf() {
    let mut fixture = Fixture::new();
    for connection in 1..30 {
        fixture.add_idle_worker(connection, 1);
        assert_eq!(fixture.list_assigned_leaves(connection), [fixture.root]);
        fixture.crash_worker(connection);
    }
}

#[test]
fn leaf_that_kills_every_holder_is_split_before_it_fails_the_job() {
    let mut fixture = Fixture::new();
    for connection in 1..10 {
        fixture.add_idle_worker(connection, connection.into());
        let is_split = fixture.inboxes[&connection]
            .iter()
            .any(|message| matches!(message, ToWorker::Split(_)));
        assert_eq!(is_split, (4..9).contains(&connection), "connection {connection}");
        fixture.crash_worker(connection);
    }
    let record = &fixture.ledger.get_job(RUN.job_id).unwrap().record;
    assert_eq!((record.status, record.quarantined_leaf_count), (JobStatus::Failed, 1));
}

#[test]
fn workers_that_are_killed_one_after_another_do_not_fail_the_job() {
    let mut fixture = Fixture::new();
    for connection in 1..100 {
        fixture.add_idle_worker(connection, connection.into());
        fixture.advance_time(1 + connection % 3, &[connection]);
        fixture.crash_worker(connection);
    }
    fixture.add_idle_worker(100, 100);
    fixture.advance_time(30, &[100]);
    assert_eq!(fixture.ledger.get_running_job().unwrap().record.quarantined_leaf_count, 0);
    assert!(fixture.has_assignment(100));
}

#[test]
fn leaf_that_kills_each_holder_after_a_delay_fails_the_job() {
    let mut fixture = Fixture::new();
    for connection in 1..=9 {
        fixture.add_idle_worker(connection, connection.into());
        for _ in 0..10 {
            if !fixture.has_assignment(connection) {
                fixture.advance_time(1, &[connection]);
            }
        }
        assert!(fixture.has_assignment(connection), "connection {connection}");
        fixture.advance_time(1, &[connection]);
        fixture.crash_worker(connection);
    }
    fixture.add_idle_worker(10, 10);
    assert_eq!(fixture.ledger.get_job(RUN.job_id).unwrap().record.status, JobStatus::Failed);
}

#[test]
fn presolve_fails_only_if_its_workers_crash_while_they_run_it() {
    for is_poison in [false, true] {
        let mut fixture = Fixture::create_unprepared();
        for connection in 1..30 {
            fixture.register_worker(connection, connection.into(), None);
            for _ in 0..10 {
                if is_poison && !fixture.has_assignment(connection) {
                    fixture.advance_time(1, &[connection]);
                }
            }
            fixture.advance_time(1, &[connection]);
            fixture.crash_worker(connection);
        }
        let expected = if is_poison { JobStatus::Failed } else { JobStatus::Running };
        assert_eq!(fixture.ledger.get_job(RUN.job_id).unwrap().record.status, expected);
    }
}

#[test]
fn finished_transfer_adds_a_source_and_a_failed_source_is_dropped() {
    let (mut fixture, hash) = (Fixture::new(), get_model_hash());
    let get_source = |fixture: &Fixture, connection: u32| {
        fixture.inboxes[&connection].iter().rev().find_map(|message| match message {
            ToWorker::BlobSource(_, source) => Some(source.clone()),
            _ => None,
        })
    };
    for connection in 1..=7 {
        fixture.register_worker(connection, connection.into(), None);
        fixture.send_message(connection, ToCoordinator::LocateBlob(hash));
    }
    let expected = [Some(BlobSource::Leader), None];
    assert_eq!([6, 7].map(|connection| get_source(&fixture, connection)), expected);
    fixture.send_message(1, ToCoordinator::BlobStored(hash));
    assert_eq!(get_source(&fixture, 7), Some(BlobSource::Peer("worker1:1".into())));
    fixture.crash_worker(1);
    fixture.send_message(7, ToCoordinator::LocateBlob(hash));
    assert_eq!(get_source(&fixture, 7), Some(BlobSource::Leader));
}
