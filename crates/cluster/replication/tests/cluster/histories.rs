//! Bootstraps, overrides and restores, with replicas and disks of another history.

use std::time::Duration;

use futures::future::join_all;
use shunter_replication::{HistoryId, ReplicaError, request_restore};
use tokio::time::{sleep, timeout};

use crate::fixture::{Cluster, create_member, wait_until};

/// Returns a stopped cluster of three replicas with the value 1.
async fn create_stopped_cluster() -> Cluster {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.append_value(1, None).await;
    cluster.assert_converges(&[1], None).await;
    cluster.stop_replicas().await;
    cluster
}

/// Appends `values`, stops every replica once it has them all, and returns the history.
async fn append_and_stop(cluster: &mut Cluster, values: &[u64]) -> HistoryId {
    let leader = cluster.wait_for_leader().await;
    let mut expected = leader.read(|state| state.values.clone()).await.unwrap();
    let history_id = leader.get_history_id().unwrap();
    drop(leader);
    for value in values {
        cluster.append_value(*value, None).await;
        expected.push(*value);
    }
    cluster.assert_converges(&expected, None).await;
    cluster.stop_replicas().await;
    history_id
}

/// Checks that replica 3 refuses to join and names both histories, and that the others continue.
async fn assert_third_refuses(cluster: &mut Cluster, ids: [HistoryId; 2], expected: &[u64]) {
    cluster.start_replicas(1..=3).await;
    let reason = cluster.wait_for_reason(3, &ids[0].to_string()).await;
    assert!(reason.contains(&ids[1].to_string()), "{reason}");
    let leader = cluster.wait_for_leader().await;
    assert_eq!(leader.read(|state| state.values.clone()).await.unwrap(), expected);
    assert_eq!(cluster.replicas[&3].get_history_id(), None);
    drop(leader);
    cluster.stop_replica(3).await;
    cluster.empty_disks([3]);
    cluster.start_replica(3).await;
    cluster.assert_converges(expected, None).await;
}

#[tokio::test]
async fn disk_from_before_a_bootstrap_refuses_to_join() {
    let mut cluster = create_stopped_cluster().await;
    cluster.start_replicas(1..=3).await;
    let trial_id = append_and_stop(&mut cluster, &[2, 3, 4]).await;
    let trial_disk = cluster.back_up_disk(3);
    cluster.empty_disks(1..=3);
    let mut cluster = cluster.bootstrap_replicas(3).await;
    let history_id = append_and_stop(&mut cluster, &[5]).await;
    cluster.restore_disk(3, &trial_disk);
    assert_third_refuses(&mut cluster, [trial_id, history_id], &[5]).await;
}

#[tokio::test]
async fn disk_of_another_restore_refuses_to_join() {
    let mut cluster = create_stopped_cluster().await;
    let backup = cluster.back_up_disk(1);
    cluster.empty_disks(2..=3);
    cluster.start_replicas(2..=3).await;
    cluster.start_with_override(1).await;
    let first_id = append_and_stop(&mut cluster, &[2, 3, 4]).await;
    cluster.empty_disks([2]);
    cluster.restore_disk(1, &backup);
    cluster.start_replica(2).await;
    cluster.start_with_override(1).await;
    let second_id = append_and_stop(&mut cluster, &[5]).await;
    assert_third_refuses(&mut cluster, [first_id, second_id], &[1, 5]).await;
}

#[tokio::test]
async fn disk_of_an_abandoned_restore_pauses_the_cluster() {
    let mut cluster = create_stopped_cluster().await;
    let originals = [1, 2, 3].map(|id| cluster.back_up_disk(id));
    cluster.start_with_override(3).await;
    cluster.start_replica(2).await;
    append_and_stop(&mut cluster, &[2]).await;
    let abandoned = cluster.back_up_disk(3);
    (1..).zip(&originals).for_each(|(id, original)| cluster.restore_disk(id, original));
    cluster.start_replicas(1..=3).await;
    append_and_stop(&mut cluster, &[3]).await;

    cluster.restore_disk(3, &abandoned);
    cluster.start_replicas(1..=3).await;
    cluster.assert_blocked(1, "replicas [1, 2] hold history").await;
    cluster.stop_replica(3).await;
    cluster.empty_disks([3]);
    cluster.start_replica(3).await;
    cluster.assert_converges(&[1, 3], None).await;
}

#[tokio::test]
async fn discarded_entries_give_way_to_the_override_after_a_full_restart() {
    let mut cluster = create_stopped_cluster().await;
    let backup = cluster.back_up_disk(1);
    cluster.start_replicas(1..=3).await;
    let old_id = append_and_stop(&mut cluster, &[2, 3, 4]).await;
    cluster.restore_disk(1, &backup);
    cluster.empty_disks([2]);
    cluster.start_with_override(1).await;
    cluster.start_replica(2).await;
    assert_ne!(append_and_stop(&mut cluster, &[5]).await, old_id);
    cluster.start_replicas(1..=3).await;
    cluster.assert_converges(&[1, 5], None).await;
}

#[tokio::test(start_paused = true)]
async fn replica_that_runs_through_an_override_restarts_and_adopts_it() {
    let mut cluster = create_stopped_cluster().await;
    let backups = [1, 2, 3].map(|id| cluster.back_up_disk(id));
    cluster.start_replicas(1..=3).await;
    for value in 2..9 {
        cluster.append_value(value, None).await;
    }
    let isolated_id = cluster.wait_for_leader().await.get_id();
    let [forced_id, emptied_id] = [1, 2].map(|offset| (isolated_id + offset - 1) % 3 + 1);
    cluster.faults.lock().isolated_hosts = [isolated_id].into();
    cluster.stop_replica(forced_id).await;
    cluster.stop_replica(emptied_id).await;
    cluster.restore_disk(forced_id, &backups[forced_id as usize - 1]);
    cluster.empty_disks([emptied_id]);
    cluster.start_with_override(forced_id).await;
    cluster.start_replica(emptied_id).await;
    cluster.append_value(9, None).await;
    cluster.faults.lock().isolated_hosts.clear();
    cluster.restart_on_request(isolated_id).await;
    cluster.assert_converges(&[1, 9], None).await;
}

#[tokio::test]
async fn override_applies_to_one_start() {
    let mut cluster = create_stopped_cluster().await;
    cluster.start_with_override(1).await;
    cluster.stop_replica(1).await;
    cluster.start_replicas(1..=2).await;
    cluster.assert_blocked(1, "replicas [3] to answer").await;
}

#[tokio::test]
async fn override_waits_for_the_log_of_a_replica_that_it_restarts() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.append_value(1, None).await;
    cluster.assert_converges(&[1], None).await;
    cluster.stop_replica(1).await;
    cluster.append_value(2, None).await;
    cluster.assert_converges(&[1, 2], None).await;
    cluster.stop_replica(2).await;
    cluster.empty_disks([2]);
    cluster.start_with_override(1).await;
    cluster.wait_for_reason(3, "overrides the recovery barrier").await;
    cluster.start_replica(2).await;
    cluster.assert_blocked(1, "replicas [3] to answer").await;
    cluster.restart_on_request(3).await;
    cluster.append_value(3, None).await;
    cluster.assert_converges(&[1, 2, 3], None).await;
}

/// A replica that starts between another's override and its election overrides again.
#[tokio::test(start_paused = true)]
async fn overrides_on_all_replicas_end_in_one_history() {
    for delay_ms in (0..600).step_by(50) {
        let mut cluster = create_stopped_cluster().await;
        cluster.faults.lock().round_trips.insert(1, Duration::from_millis(20));
        cluster.start_with_override(1).await;
        cluster.start_with_override(2).await;
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.start_with_override(3).await;
        for _ in 0..100 {
            sleep(Duration::from_millis(50)).await;
            for id in 1..=3 {
                if cluster.replicas[&id].is_restart_required() {
                    cluster.restart_on_request(id).await;
                }
            }
        }
        cluster.append_value(2, None).await;
        cluster.assert_converges(&[1, 2], None).await;
    }
}

#[tokio::test]
async fn concurrent_bootstraps_begin_one_history() {
    let mut cluster = Cluster::new();
    cluster.start_replicas(1..=3).await;
    let members: Vec<_> = (1..=3).map(create_member).collect();
    let bootstraps = cluster.replicas.values().map(|replica| replica.bootstrap(members.clone()));
    let mut results = join_all(bootstraps).await;
    results.retain(|result| *result != Err(ReplicaError::AlreadyBootstrapped));
    assert_eq!(results, [Ok(())]);
    cluster.append_value(1, None).await;
    cluster.assert_converges(&[1], None).await;
}

#[tokio::test]
async fn replica_of_another_history_is_not_added() {
    let cluster = create_stopped_cluster().await;
    cluster.empty_disks(1..=2);
    let mut cluster = cluster.bootstrap_replicas(2).await;
    cluster.start_replica(3).await;
    let error = cluster.wait_for_leader().await.add_member(create_member(3)).await.unwrap_err();
    assert!(error.to_string().contains("replica 3 holds history"), "{error}");
    assert_eq!(cluster.wait_for_leader().await.get_health().peers.len(), 2);
}

#[tokio::test]
async fn committed_entries_are_not_replaced_after_all_disks_were_rolled_back() {
    let mut cluster = create_stopped_cluster().await;
    let old_disks = [1, 2, 3].map(|id| cluster.back_up_disk(id));
    cluster.start_replicas(1..=3).await;
    let mut leader = cluster.wait_for_leader().await;
    for value in 2..30 {
        leader.propose((value, None)).await.unwrap();
    }
    drop(leader);
    append_and_stop(&mut cluster, &[30]).await;
    let current = cluster.back_up_disk(3);
    (1..).zip(&old_disks).for_each(|(id, disk)| cluster.restore_disk(id, disk));
    cluster.start_replicas(1..=3).await;
    cluster.assert_converges(&[1], None).await;
    // Failovers raise the term above that of the lost entries.
    for _ in 0..3 {
        leader = cluster.wait_for_leader().await;
        let leader_id = leader.get_id();
        drop(leader);
        cluster.stop_replica(leader_id).await;
        cluster.wait_for_leader().await;
        cluster.start_replica(leader_id).await;
        cluster.assert_converges(&[1], None).await;
    }
    cluster.stop_replica(3).await;
    cluster.restore_disk(3, &current);
    cluster.start_replica(3).await;
    // An admission on that disk can replace a running boot, whose process then restarts itself.
    wait_until("replica 3 refuses the log", async || {
        for id in 1..=2 {
            if cluster.replicas[&id].is_restart_required() {
                cluster.restart_on_request(id).await;
            }
        }
        cluster.replicas[&3].get_health().reason.filter(|text| text.contains("holds as committed"))
    })
    .await;
}

#[tokio::test]
async fn restore_replaces_more_recent_logs_but_waits_for_a_running_cluster() {
    let mut cluster = create_stopped_cluster().await;
    let backup = cluster.back_up_disk(3);
    cluster.start_replicas(1..=3).await;
    cluster.append_value(2, None).await;
    cluster.assert_converges(&[1, 2], None).await;
    cluster.stop_replica(3).await;
    cluster.wait_for_leader().await;
    cluster.restore_disk(3, &backup);
    request_restore(cluster.open_disk(3).await).await.unwrap();
    cluster.start_replica(3).await;
    cluster.wait_for_reason(3, "repeat the restore").await;
    cluster.stop_replica(3).await;
    cluster.assert_converges(&[1, 2], None).await;

    cluster.stop_replicas().await;
    request_restore(cluster.open_disk(3).await).await.unwrap();
    cluster.start_replicas(1..=3).await;
    cluster.append_value(3, None).await;
    cluster.assert_converges(&[1, 3], None).await;
}

#[tokio::test(start_paused = true)]
async fn restore_does_not_stop_a_follower_whose_leader_it_cannot_reach() {
    let mut cluster = create_stopped_cluster().await;
    let backup = cluster.back_up_disk(3);
    cluster.start_replicas(1..=3).await;
    cluster.append_value(2, None).await;
    cluster.assert_converges(&[1, 2], None).await;
    cluster.stop_replica(3).await;
    let leader_id = cluster.wait_for_leader().await.get_id();
    cluster.faults.lock().cut_links = vec![[leader_id, 3]];
    cluster.restore_disk(3, &backup);
    request_restore(cluster.open_disk(3).await).await.unwrap();
    cluster.start_replica(3).await;
    cluster.wait_for_reason(3, "does not stop the running replicas").await;
    cluster.append_value(3, None).await;

    // A restarted majority restores, and the running minority then adopts its history.
    cluster.stop_replica(leader_id).await;
    cluster.faults.lock().cut_links.clear();
    cluster.start_replica(leader_id).await;
    cluster.restart_on_request(3 - leader_id).await;
    cluster.append_value(4, None).await;
    cluster.assert_converges(&[1, 4], None).await;
}

#[tokio::test]
async fn running_replica_refuses_a_snapshot_without_its_committed_entry() {
    let mut cluster = Cluster::new().bootstrap_replicas(1).await;
    cluster.stop_replicas().await;
    let old_disk = cluster.back_up_disk(1);
    cluster.start_replica(1).await;
    cluster.add_replica(2).await;
    cluster.append_value(1, None).await;
    cluster.assert_converges(&[1], None).await;
    cluster.faults.lock().isolated_hosts.insert(2);
    cluster.stop_replica(1).await;
    cluster.restore_disk(1, &old_disk);
    (cluster.configured_ids, cluster.compaction_bytes) = (vec![1], 0);
    // Each start skips a random number of terms, and their sum must exceed the one skip of the lost log.
    for _ in 0..20 {
        cluster.start_replica(1).await;
        cluster.wait_for_leader().await;
        cluster.stop_replica(1).await;
    }
    cluster.start_replica(1).await;
    let leader = cluster.wait_for_leader().await;
    join_all((2..1000).map(|value| leader.propose((value, None)))).await;
    let has_snapshot = async || (leader.get_health().snapshot_index > Some(900)).then_some(());
    wait_until("a snapshot", has_snapshot).await;
    // A start drops the entries of the snapshot, so the leader cannot send them instead.
    drop(leader);
    cluster.stop_replica(1).await;
    cluster.start_replica(1).await;
    let leader = cluster.wait_for_leader().await;
    cluster.faults.lock().isolated_hosts.clear();
    tokio::select! {
        result = leader.add_member(create_member(2)) => assert!(result.is_err()),
        _ = cluster.replicas[&2].wait_for_failure() => {}
    }
    let failure = timeout(Duration::from_secs(60), cluster.replicas[&2].wait_for_failure()).await;
    let failure = failure.expect("replica 2 stops");
    assert!(failure.to_string().contains("holds as committed"), "{failure}");
    assert_eq!(cluster.replicas[&2].with_state(|state| state.values.clone()), [1]);
}
