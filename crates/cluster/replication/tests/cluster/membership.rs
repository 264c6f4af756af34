//! Membership changes, and the recovery barrier with disks from before them.

use std::sync::Arc;

use shunter_replication::{FileDisk, Replica};

use std::time::Duration;

use shunter_replication::ReplicaError;

use crate::fixture::{Cluster, History, create_member, wait_until};

#[tokio::test]
async fn old_minority_of_a_grown_cluster_waits_for_the_new_members() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.append_value(1, None).await;
    cluster.assert_converges(&[1], None).await;
    cluster.stop_replicas().await;
    let old_disks = [1, 2].map(|id| cluster.back_up_disk(id));
    cluster.start_replicas(1..=3).await;
    cluster.assert_converges(&[1], None).await;
    cluster.stop_replica(3).await;
    cluster.add_replica(4).await;
    cluster.add_replica(5).await;
    cluster.append_value(2, None).await;
    cluster.stop_replicas().await;

    (1..).zip(&old_disks).for_each(|(id, disk)| cluster.restore_disk(id, disk));
    cluster.start_replica(1).await;
    // One current file is enough.
    cluster.configured_ids = vec![1, 2, 3];
    cluster.start_replicas(2..=3).await;
    cluster.assert_blocked(3, "replicas [4, 5] to answer: the cluster.toml of replica 1").await;
    cluster.start_replicas(4..=5).await;
    cluster.assert_converges(&[1, 2], None).await;
}

#[tokio::test]
async fn disk_from_a_time_of_one_voter_waits_for_the_members_added_again() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    for id in [2, 3] {
        cluster.remove_replica(id).await;
    }
    cluster.append_value(1, None).await;
    cluster.stop_replicas().await;
    let old_disk = cluster.back_up_disk(1);
    cluster.configured_ids = vec![1];
    cluster.start_replica(1).await;
    cluster.add_replica(2).await;
    cluster.add_replica(3).await;
    cluster.append_value(2, None).await;
    cluster.stop_replicas().await;
    cluster.restore_disk(1, &old_disk);
    cluster.start_replica(1).await;
    cluster.assert_blocked(1, "replicas [2, 3] to answer").await;
    cluster.start_replicas(2..=3).await;
    cluster.assert_converges(&[1, 2], None).await;
}

#[tokio::test]
async fn file_that_lists_a_replaced_replica_does_not_pause_a_restart() {
    let mut cluster = Cluster::new();
    cluster.compaction_bytes = 1;
    let mut cluster = cluster.bootstrap_replicas(3).await;
    cluster.add_replica(4).await;
    cluster.remove_replica(3).await;
    cluster.stop_replica(3).await;
    cluster.append_value(1, None).await;
    for replica in cluster.replicas.values() {
        let is_compacted = async || {
            let health = replica.get_health();
            let is_current = replica.with_state(|state| state.values == [1]);
            (is_current && health.snapshot_index == Some(health.applied_index)).then_some(())
        };
        wait_until("a snapshot covers the removal", is_compacted).await;
    }
    cluster.stop_replicas().await;
    cluster.configured_ids = vec![1, 2, 3];
    cluster.start_replicas([1, 2, 4]).await;
    cluster.append_value(2, None).await;
}

#[tokio::test]
async fn empty_majority_of_the_voters_after_a_removal_waits_for_the_operator() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.add_replica(4).await;
    cluster.stop_replica(4).await;
    cluster.remove_replica(3).await;
    cluster.append_value(1, None).await;
    cluster.stop_replicas().await;
    cluster.empty_disks(1..=2);
    cluster.start_replicas(1..=4).await;
    cluster.assert_blocked(4, "replicas [1, 2] have an empty or damaged disk").await;
}

#[tokio::test]
async fn removal_counts_no_replica_that_has_just_stopped() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.append_value(1, None).await;
    cluster.assert_converges(&[1], None).await;
    let leader = cluster.wait_for_leader().await;
    let stopped_id = leader.get_id() % 3 + 1;
    cluster.stop_replica(stopped_id).await;
    let error = leader.remove_member(stopped_id % 3 + 1).await.unwrap_err();
    assert!(error.to_string().contains("would leave no quorum"), "{error}");
    cluster.append_value(2, None).await;
}

#[tokio::test]
async fn learner_that_fails_during_its_copy_is_removed() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.append_value(1, Some(b"model")).await;
    let disk = Arc::new(FileDisk::open(cluster.get_directory(4)).unwrap());
    let _learner = Replica::start(cluster.create_options(4, disk), History::default()).await;
    cluster.empty_disks([4]);
    let leader = cluster.wait_for_leader().await;
    let error = leader.add_member(create_member(4)).await.unwrap_err();
    assert!(error.to_string().contains("is not a member"), "{error}");
    drop(leader);
    cluster.append_value(2, None).await;
    cluster.assert_converges(&[1, 2], None).await;
    cluster.stop_replicas().await;
    cluster.start_replicas(1..=3).await;
    cluster.append_value(3, None).await;
}

#[tokio::test]
async fn addition_completes_without_its_caller() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.start_replica(4).await;
    let leader = cluster.wait_for_leader().await;
    let find_peer = || leader.get_health().peers.into_iter().find(|peer| peer.member.id == 4);
    tokio::select! {
        biased;
        _ = wait_until("the learner is added", async || find_peer()) => {}
        result = leader.add_member(create_member(4)) => result.unwrap(),
    }
    wait_until("the learner is a voter", async || find_peer().filter(|peer| peer.is_voter)).await;
}

#[tokio::test(start_paused = true)]
async fn overlapping_attempts_of_a_change_are_not_rejected() {
    for delay_ms in (0..400).step_by(25) {
        let mut cluster = Cluster::new().bootstrap_replicas(3).await;
        cluster.start_replica(4).await;
        let leader = cluster.wait_for_leader().await;
        cluster.faults.lock().round_trips.insert(leader.get_id(), Duration::from_millis(60));
        for (is_removal, expected_count) in [(false, 4), (true, 3)] {
            let repeat_change = async |delay_ms| {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                let attempt = async || {
                    let result = match is_removal {
                        true => leader.remove_member(4).await,
                        false => leader.add_member(create_member(4)).await,
                    };
                    Some(result).filter(|result| *result != Err(ReplicaError::OutcomeUnknown))
                };
                wait_until("the change has an outcome", attempt).await
            };
            assert_eq!(tokio::join!(repeat_change(0), repeat_change(delay_ms)), (Ok(()), Ok(())));
            assert_eq!(leader.get_health().peers.len(), expected_count);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn leader_under_removal_does_not_hand_over_to_an_earlier_one() {
    let cluster = Cluster::new().bootstrap_replicas(5).await;
    let mut leader_ids = Vec::new();
    for _ in 0..4 {
        // No replica lags after this.
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        let leader = cluster.wait_for_leader().await;
        assert!(!leader_ids.contains(&leader.get_id()), "{leader_ids:?}, {}", leader.get_id());
        leader_ids.push(leader.get_id());
        leader.remove_member(leader.get_id()).await.unwrap_err();
    }
}

#[tokio::test(start_paused = true)]
async fn learner_with_a_stalled_disk_is_removed() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.faults.lock().write_delays.insert(4, std::time::Duration::MAX);
    cluster.start_replica(4).await;
    let leader = cluster.wait_for_leader().await;
    let error = leader.add_member(create_member(4)).await.unwrap_err();
    assert_eq!(leader.get_health().peers.len(), 3, "{error}");
}

#[tokio::test(start_paused = true)]
async fn retried_addition_is_refused_only_after_its_learner_is_removed() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.faults.lock().write_delays.insert(4, Duration::from_millis(500));
    cluster.start_replica(4).await;
    let leader = cluster.wait_for_leader().await;
    let find_peer = || leader.get_health().peers.into_iter().find(|peer| peer.member.id == 4);
    tokio::select! {
        biased;
        _ = wait_until("the learner is added", async || find_peer()) => {}
        result = leader.add_member(create_member(4)) => panic!("no learner before {result:?}"),
    }
    cluster.faults.lock().isolated_hosts.insert(4);
    let error = leader.add_member(create_member(4)).await.unwrap_err();
    assert!(error.to_string().contains("is not a member"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn overlapping_removals_keep_a_quorum() {
    for delay_ms in [0, 10, 30, 100, 500] {
        let cluster = Cluster::new().bootstrap_replicas(4).await;
        cluster.append_value(1, None).await;
        cluster.assert_converges(&[1], None).await;
        let leader = cluster.wait_for_leader().await;
        let [silent_id, first_id, second_id] =
            [0, 1, 2].map(|offset| (leader.get_id() + offset) % 4 + 1);
        cluster.faults.lock().isolated_hosts.insert(silent_id);
        cluster.faults.lock().round_trips.insert(leader.get_id(), Duration::from_millis(20));
        let remove_replica = async |id, delay_ms| {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            let attempt = async || {
                let result = leader.remove_member(id).await;
                Some(result).filter(|result| *result != Err(ReplicaError::OutcomeUnknown))
            };
            wait_until("the removal has an outcome", attempt).await
        };
        let results =
            tokio::join!(remove_replica(first_id, 0), remove_replica(second_id, delay_ms));
        let ((Ok(()), Err(error)) | (Err(error), Ok(()))) = &results else {
            panic!("delay_ms={delay_ms}: expected one refusal, got {results:?}");
        };
        assert!(error.to_string().contains("would leave no quorum"), "{error}");
        cluster.append_value(2, None).await;
    }
}
