//! Leaves and blobs reach a worker although others pause, return or fail.

use std::collections::BTreeSet;

use shunter_ledger::Action;
use shunter_protocol::{BlobSource, CheckpointReport, Load, Resumption, ToCoordinator, ToWorker};
use shunter_tree::{Branch, LeafId, Subtree, SubtreeNode};

use crate::fixture::{
    Fixture, RUN, apply_action, create_branching, create_load, create_report, get_model_hash,
};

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
        Some(Resumption { run_id: RUN, checkpoints, held_leaves: Vec::new(), conflict: None }),
    );
    assert!(fixture.inboxes[&3].contains(&ToWorker::Acknowledge { sequence: 0 }));
    let record = &fixture.ledger.iter_running_jobs().next().unwrap().record;
    assert_eq!((record.solution_count, record.open_node_count), (0, 2));
}

#[test]
fn returning_holder_of_a_reassigned_leaf_is_revoked() {
    let mut fixture = Fixture::new();
    fixture.add_idle_worker(1, 1);
    fixture.crash_worker(1);
    fixture.add_idle_worker(2, 2);
    let resumption = Resumption {
        run_id: RUN,
        checkpoints: Vec::new(),
        held_leaves: vec![fixture.root],
        conflict: None,
    };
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
        let pool_size = fixture.scheduler.build_summary(&fixture.ledger).jobs.remove(0).pool_size;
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
        let tree = fixture.ledger.iter_running_jobs().next().unwrap().search.tree.as_ref().unwrap();
        let is_low = |&id: &LeafId| tree.get_leaf_bound(id).unwrap() < 1009.0 / 7.0;
        assert!(assigned[..1 << (DEPTH - 3)].iter().all(is_low));
        assert_eq!(
            (assigned.len(), BTreeSet::from_iter(&assigned).len()),
            (1 << DEPTH, 1 << DEPTH)
        );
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

#[test]
fn conflict_of_a_returning_worker_commits_before_its_checkpoint_ends_the_job() {
    let mut fixture = Fixture::new();
    let checkpoints = vec![create_report(1, 0, fixture.root, Subtree::closed(0))];
    let conflict = shunter_ledger::Conflict {
        message: "demand contradicts capacity".into(),
        rows: vec![0, 2],
    };
    let resumption = Resumption {
        run_id: RUN,
        checkpoints,
        held_leaves: Vec::new(),
        conflict: Some(conflict.clone()),
    };
    fixture.register_worker(1, 1, Some(resumption));
    let record = &fixture.ledger.get_job(RUN.job_id).unwrap().record;
    assert_eq!((record.status.is_active(), &record.message), (false, &Some(conflict.message)));
    assert_eq!(record.conflict_rows, conflict.rows);
}
