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

/// Checks that one leader answers every write and read for a minute, after at most 30 s.
async fn assert_stable_leader(cluster: &Cluster, description: &str) {
    sleep(Duration::from_secs(30)).await;
    let leader = cluster.wait_for_leader().await;
    for value in 0..20 {
        let count = leader.propose((value, None)).await;
        assert!(count.is_ok(), "{description}: {count:?}");
        assert_eq!(leader.read(|state| state.values.len()).await, count, "{description}");
        sleep(Duration::from_millis(1000 + 70 * value)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn cluster_with_slow_links_writes_fails_over_and_restarts() {
    for (replica_count, round_trip_ms) in [(3, 720), (3, 1000), (5, 1000), (3, 1300), (5, 1300)] {
        for is_gradual in [false, true] {
            let mut cluster = Cluster::new().bootstrap_replicas(replica_count).await;
            let ids: Vec<_> = (1..=replica_count).collect();
            let case = format!("{replica_count} replicas, {round_trip_ms} ms, {is_gradual}");
            cluster.faults.lock().handshake_round_trip_count = 2;
            if is_gradual {
                slow_down_links(&cluster, &ids, round_trip_ms).await;
            }
            cluster.faults.lock().round_trips =
                ids.iter().map(|id| (*id, Duration::from_millis(round_trip_ms))).collect();
            assert_stable_leader(&cluster, &case).await;
            let leader_id = cluster.wait_for_leader().await.get_id();
            cluster.stop_replica(leader_id).await;
            assert_stable_leader(&cluster, &format!("{case}, failover")).await;
            cluster.start_replica(leader_id).await;
            let has_passed = async || cluster.replicas[&leader_id].get_history_id();
            wait_until("the replica passes the barrier", has_passed).await;
            cluster.stop_replicas().await;
            cluster.start_replicas(ids).await;
            assert_stable_leader(&cluster, &format!("{case}, restart")).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn failover_on_fast_links_takes_one_election_timeout() {
    for (replica_count, is_isolated) in [(3, false), (3, true), (5, false), (5, true)].repeat(5) {
        let mut cluster = Cluster::new().bootstrap_replicas(replica_count).await;
        cluster.append_value(1, None).await;
        cluster.assert_converges(&[1], None).await;
        let leader_id = cluster.wait_for_leader().await.get_id();
        match is_isolated {
            true => cluster.faults.lock().isolated_hosts = [leader_id].into(),
            false => cluster.stop_replica(leader_id).await,
        }
        sleep(Duration::from_millis(1600)).await;
        let mut others = cluster.replicas.values().filter(|r| r.get_id() != leader_id);
        assert!(others.any(|replica| replica.watch_leadership().borrow().is_leader));
    }
}

/// The leader's lease is still valid at each of these delays, or has just expired.
#[tokio::test(start_paused = true)]
async fn leader_answers_nothing_from_the_instant_at_which_it_is_cut_off() {
    for delay_ms in [0, 1, 50, 390, 740, 1490] {
        let (cluster, leader) = create_cluster().await;
        cluster.faults.lock().isolated_hosts = [leader.get_id()].into();
        tokio::time::advance(Duration::from_millis(delay_ms)).await;
        let (read, write) = tokio::join!(leader.read(|_| ()), leader.propose((2, None)));
        assert!(read.is_err() && write.is_err(), "{read:?} and {write:?} after {delay_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn follower_that_is_cut_from_the_leader_starts_no_election() {
    let (cluster, leader) = create_cluster().await;
    let term = leader.get_health().term;
    cluster.faults.lock().cut_links = vec![[leader.get_id(), leader.get_id() % 3 + 1]];
    sleep(Duration::from_secs(30)).await;
    cluster.faults.lock().cut_links.clear();
    sleep(Duration::from_secs(10)).await;
    assert!(cluster.replicas.values().all(|replica| replica.get_health().term == term));
}

#[tokio::test(start_paused = true)]
async fn leader_whose_link_becomes_slow_hands_over() {
    let (cluster, leader) = create_cluster().await;
    slow_down_links(&cluster, &[leader.get_id()], 740).await;
    // The round trip has exceeded 700 ms for 4 s, and the handover is due after 5 s.
    sleep(Duration::from_secs(2)).await;
    assert_ne!(retry_proposal(&cluster, 2).await, leader.get_id());
}

/// A leader that was elected over slow links stays until its link allows no write.
#[tokio::test(start_paused = true)]
async fn leader_whose_link_allows_no_write_hands_over() {
    let (cluster, _) = create_cluster().await;
    slow_down_links(&cluster, &[1, 2, 3], 1000).await;
    let leader_id = retry_proposal(&cluster, 2).await;
    for round_trip_ms in (1000..=1440).step_by(10) {
        cluster.faults.lock().round_trips =
            [(leader_id, Duration::from_millis(round_trip_ms))].into();
        sleep(Duration::from_secs(1)).await;
        if round_trip_ms == 1200 {
            assert_eq!(retry_proposal(&cluster, 3).await, leader_id);
        }
    }
    assert_ne!(retry_proposal(&cluster, 4).await, leader_id);
}

#[tokio::test(start_paused = true)]
async fn leader_that_cannot_write_or_hand_over_refuses_and_says_why() {
    let (mut cluster, leader) = create_cluster().await;
    cluster.stop_replica(leader.get_id() % 3 + 1).await;
    slow_down_links(&cluster, &[leader.get_id()], 1440).await;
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
async fn leader_with_slow_syncs_hands_over_only_to_a_faster_quorum() {
    for slow_count in 1..=3 {
        let (cluster, leader) = create_cluster().await;
        let slow_ids = (0..slow_count).map(|offset| (leader.get_id() + offset - 1) % 3 + 1);
        cluster.faults.lock().write_delays =
            slow_ids.map(|id| (id, Duration::from_millis(600))).collect();
        for value in 2..20 {
            retry_proposal(&cluster, value).await;
            sleep(Duration::from_secs(1)).await;
        }
        let has_handed_over = cluster.wait_for_leader().await.get_id() != leader.get_id();
        assert_eq!(has_handed_over, slow_count == 1, "{slow_count} slow disks");
    }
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

#[tokio::test(start_paused = true)]
async fn blob_takes_one_attempt_on_a_link_with_a_low_rate() {
    let (mut cluster, leader) = create_cluster().await;
    let (blob, term) = (vec![7; 3_000_000], leader.get_health().term);
    cluster.faults.lock().bytes_per_second = Some(20_000);
    timeout(Duration::from_secs(160), cluster.append_value(2, Some(&blob))).await.unwrap();
    let follower_id = leader.get_id() % 3 + 1;
    cluster.stop_replica(follower_id).await;
    cluster.empty_disks([follower_id]);
    cluster.start_replica(follower_id).await;
    sleep(Duration::from_secs(150)).await;
    cluster.assert_converges(&[1, 2], Some(&blob)).await;
    assert_eq!(leader.get_health().term, term);
}

#[tokio::test(start_paused = true)]
async fn leader_whose_entries_do_not_arrive_stops_leading() {
    for has_other_majority in [true, false] {
        let (mut cluster, leader) = create_cluster().await;
        if !has_other_majority {
            cluster.stop_replica(leader.get_id() % 3 + 1).await;
        }
        cluster.faults.lock().small_packet_hosts = [leader.get_id()].into();
        let blob_id = leader.put_blob(vec![7; 5000].into()).await.unwrap();
        let result = timeout(Duration::from_secs(10), leader.propose((2, Some(blob_id)))).await;
        assert_eq!(result, Ok(Err(ReplicaError::OutcomeUnknown)));
        if has_other_majority {
            assert_ne!(retry_proposal(&cluster, 3).await, leader.get_id());
        }
        sleep(Duration::from_secs(100)).await;
        cluster.faults.lock().small_packet_hosts.clear();
        retry_proposal(&cluster, 4).await;
    }
}

/// A transfer that fills the queue of a link raises its round trip at once.
#[tokio::test(start_paused = true)]
async fn sudden_queueing_delay_starts_no_election() {
    let (cluster, leader) = create_cluster().await;
    sleep(Duration::from_secs(5)).await;
    let term = leader.get_health().term;
    cluster.faults.lock().handshake_round_trip_count = 2;
    cluster.faults.lock().round_trips.insert(leader.get_id(), Duration::from_millis(550));
    sleep(Duration::from_secs(20)).await;
    assert!(cluster.replicas.values().all(|replica| replica.get_health().term == term));
}
