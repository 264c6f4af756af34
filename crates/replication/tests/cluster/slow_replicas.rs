//! Slow links and slow or stalled disks, in virtual time.

use std::time::Duration;

use bytes::Bytes;
use shunter_replication::{Replica, ReplicaError};
use tokio::time::{sleep, timeout};

use crate::fixture::{Cluster, History, wait_until};

async fn create_cluster() -> (Cluster, Replica<History>) {
    let cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.append_value(1, None).await;
    cluster.assert_converges(&[1], None).await;
    let leader = cluster.wait_for_leader().await;
    (cluster, leader)
}

/// Raises the round trip of `hosts` in steps, which the timeouts follow without an election.
async fn slow_down_links(cluster: &Cluster, hosts: &[u64], round_trip_ms: u64) {
    for step_ms in (10..=round_trip_ms).step_by(10) {
        let round_trips = hosts.iter().map(|host| (*host, Duration::from_millis(step_ms)));
        cluster.faults.lock().round_trips = round_trips.collect();
        sleep(Duration::from_secs(1)).await;
    }
}

/// Proposes `value` on whichever replica leads until one acknowledges it, and returns that one.
async fn retry_proposal(cluster: &Cluster, value: u64) -> u64 {
    wait_until("a write is acknowledged", async || {
        for replica in cluster.replicas.values() {
            if replica.propose((value, None)).await.is_ok() {
                return Some(replica.get_id());
            }
        }
        None
    })
    .await
}

#[tokio::test(start_paused = true)]
async fn leader_writes_over_links_that_are_slower_than_the_preferred_age() {
    for round_trip_ms in [400, 450, 600] {
        let (cluster, leader) = create_cluster().await;
        slow_down_links(&cluster, &[1, 2, 3], round_trip_ms).await;
        for value in 2..6 {
            let result = timeout(Duration::from_secs(10), leader.propose((value, None))).await;
            assert_eq!(result, Ok(Ok(value as usize)), "round trip of {round_trip_ms} ms");
            assert_eq!(leader.read(|state| state.values.len()).await, Ok(value as usize));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn leader_whose_link_allows_no_write_hands_over() {
    let (cluster, leader) = create_cluster().await;
    slow_down_links(&cluster, &[leader.get_id()], 740).await;
    assert_ne!(retry_proposal(&cluster, 2).await, leader.get_id());
}

#[tokio::test(start_paused = true)]
async fn leader_that_cannot_write_or_hand_over_refuses_and_says_why() {
    let (mut cluster, leader) = create_cluster().await;
    cluster.stop_replica(leader.get_id() % 3 + 1).await;
    slow_down_links(&cluster, &[leader.get_id()], 740).await;
    let result = timeout(Duration::from_secs(4), leader.propose((2, None))).await;
    assert_eq!(result, Ok(Err(ReplicaError::NoQuorum)));
    cluster.wait_for_reason(leader.get_id(), "allows no write").await;
}

#[tokio::test(start_paused = true)]
async fn leader_with_a_stalled_disk_hands_over_and_rejoins() {
    let (cluster, leader) = create_cluster().await;
    cluster.faults.lock().write_delays.insert(leader.get_id(), Duration::MAX);
    let result = timeout(Duration::from_secs(15), leader.put_blob(Bytes::from_static(b"a"))).await;
    assert!(result.unwrap().is_err());
    cluster.wait_for_reason(leader.get_id(), "has not returned").await;
    cluster.append_value(2, Some(b"model")).await;
    cluster.faults.lock().write_delays.clear();
    cluster.assert_converges(&[1, 2], Some(b"model")).await;
    wait_until("the reason is gone", async || leader.get_health().reason.is_none().then_some(()))
        .await;
}

#[tokio::test(start_paused = true)]
async fn single_replica_waits_for_its_slow_disk() {
    let cluster = Cluster::new().bootstrap_replicas(1).await;
    cluster.faults.lock().write_delays.insert(1, Duration::from_secs(15));
    cluster.append_value(1, Some(b"model")).await;
}

#[tokio::test(start_paused = true)]
async fn majority_with_slow_disks_elects_a_leader() {
    for (slow_count, delay_ms) in [(1, 1200), (1, 2500), (1, 4000), (2, 1600), (2, 3000)] {
        let (mut cluster, leader) = create_cluster().await;
        let leader_id = leader.get_id();
        drop(leader);
        let slow_ids = (1..=3).filter(|id| *id != leader_id).take(slow_count);
        cluster.faults.lock().write_delays =
            slow_ids.map(|id| (id, Duration::from_millis(delay_ms))).collect();
        cluster.stop_replica(leader_id).await;
        let start = tokio::time::Instant::now();
        let has_applied =
            || cluster.replicas.values().any(|r| r.with_state(|s| s.values.len() > 1));
        while !has_applied() {
            assert!(start.elapsed().as_secs() < 180, "{slow_count} disks with {delay_ms} ms");
            for replica in cluster.replicas.values() {
                replica.propose((2, None)).await.ok();
            }
            sleep(Duration::from_millis(100)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn majority_with_a_slow_link_elects_a_leader() {
    let (mut cluster, leader) = create_cluster().await;
    let leader_id = leader.get_id();
    drop(leader);
    slow_down_links(&cluster, &[leader_id % 3 + 1], 500).await;
    cluster.stop_replica(leader_id).await;
    timeout(Duration::from_secs(20), retry_proposal(&cluster, 2)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn follower_with_a_stalled_disk_counts_for_no_quorum() {
    let (mut cluster, leader) = create_cluster().await;
    let (stalled_id, stopped_id) = (leader.get_id() % 3 + 1, (leader.get_id() + 1) % 3 + 1);
    cluster.stop_replica(stopped_id).await;
    cluster.faults.lock().write_delays.insert(stalled_id, Duration::MAX);
    let result = timeout(Duration::from_secs(15), leader.propose((2, None))).await;
    assert_eq!(result, Ok(Err(ReplicaError::OutcomeUnknown)));
    cluster.wait_for_reason(stalled_id, "has not returned").await;
    cluster.faults.lock().write_delays.clear();
    retry_proposal(&cluster, 3).await;
}

#[tokio::test(start_paused = true)]
async fn replica_passes_the_barrier_through_a_quorum_with_slow_disks() {
    let mut cluster = Cluster::new().bootstrap_replicas(5).await;
    cluster.append_value(1, None).await;
    cluster.assert_converges(&[1], None).await;
    let leader_id = cluster.wait_for_leader().await.get_id();
    let follower_ids: Vec<_> = (1..=5).filter(|id| *id != leader_id).collect();
    cluster.faults.lock().write_delays.insert(follower_ids[0], Duration::from_secs(5));
    cluster.stop_replica(follower_ids[1]).await;
    cluster.stop_replica(follower_ids[2]).await;
    cluster.start_replica(follower_ids[2]).await;
    cluster.assert_converges(&[1], None).await;
}

#[tokio::test(start_paused = true)]
async fn leader_without_a_quorum_lets_its_last_follower_vote() {
    let mut cluster = Cluster::new().bootstrap_replicas(5).await;
    cluster.append_value(1, None).await;
    cluster.assert_converges(&[1], None).await;
    let leader_id = cluster.wait_for_leader().await.get_id();
    let follower_ids: Vec<_> = (1..=5).filter(|id| *id != leader_id).collect();
    cluster.stop_replica(follower_ids[0]).await;
    cluster.faults.lock().cut_links = follower_ids[2..].iter().map(|id| [leader_id, *id]).collect();
    timeout(Duration::from_secs(15), retry_proposal(&cluster, 2)).await.unwrap();
}
