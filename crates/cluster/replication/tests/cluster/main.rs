//! Scenarios on real directories. Random faults are the job of `shunter-sim`.

mod faults;
mod fixture;
mod histories;
mod membership;
mod recovery;
mod slow_replicas;

use std::time::Duration;

use fixture::{Cluster, History, create_member, wait_until};
use futures::future::join_all;
use shunter_replication::{FileDisk, Phase, Replica, ReplicaError};

#[tokio::test]
async fn pipelined_proposals_apply_in_order_and_survive_a_restart() {
    let mut cluster = Cluster::new().bootstrap_replicas(1).await;
    let leader = cluster.wait_for_leader().await;
    let values: Vec<u64> = (0..5000).collect();
    let proposals: Vec<_> = values.iter().map(|value| leader.propose((*value, None))).collect();
    assert!(join_all(proposals).await.into_iter().map(Result::unwrap).eq(1..=5000));
    drop(leader);
    cluster.stop_replica(1).await;
    cluster.start_replica(1).await;
    let second_bootstrap = cluster.replicas[&1].bootstrap(vec![create_member(1)]).await;
    assert_eq!(second_bootstrap, Err(ReplicaError::AlreadyBootstrapped));
    let leader = cluster.wait_for_leader().await;
    assert_eq!(leader.read(|state| state.values.clone()).await.unwrap(), values);
}

#[tokio::test]
async fn large_blob_survives_the_leader() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    let blob: Vec<u8> = (0..20_000_003u32).map(|index| (index % 251) as u8).collect();
    cluster.append_value(1, Some(&blob)).await;
    let leader_id = cluster.wait_for_leader().await.get_id();
    cluster.stop_replica(leader_id).await;
    cluster.append_value(2, None).await;
    cluster.assert_converges(&[1, 2], Some(&blob)).await;
}

#[tokio::test]
async fn followers_redirect_and_unknown_blobs_are_rejected() {
    let cluster = Cluster::new().bootstrap_replicas(3).await;
    let leader = cluster.wait_for_leader().await;
    assert!(matches!(leader.propose((1, Some([7; 32]))).await, Err(ReplicaError::Rejected(_))));
    let follower = &cluster.replicas[&(leader.get_id() % 3 + 1)];
    let expected = Err(ReplicaError::NotLeader { leader: Some(create_member(leader.get_id())) });
    let is_redirected = async || (follower.propose((1, None)).await == expected).then_some(());
    wait_until("the follower redirects", is_redirected).await;
}

#[tokio::test]
async fn leader_without_quorum_neither_reads_nor_commits() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    let leader = cluster.wait_for_leader().await;
    let follower_ids = (1..=3).filter(|id| *id != leader.get_id());
    for id in follower_ids.clone() {
        cluster.stop_replica(id).await;
    }
    assert_eq!(leader.read(|_| ()).await, Err(ReplicaError::NoQuorum));
    assert_eq!(leader.propose((1, None)).await, Err(ReplicaError::NoQuorum));
    for id in follower_ids {
        cluster.start_replica(id).await;
    }
    cluster.append_value(2, None).await;
    cluster.assert_converges(&[2], None).await;
}

#[tokio::test(start_paused = true)]
async fn proposal_waits_for_a_quorum_that_is_late_by_less_than_an_election() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.append_value(1, None).await;
    cluster.assert_converges(&[1], None).await;
    let leader = cluster.wait_for_leader().await;
    let follower_ids = (1..=3).filter(|id| *id != leader.get_id());
    for id in follower_ids.clone() {
        cluster.stop_replica(id).await;
    }
    tokio::time::sleep(Duration::from_millis(800)).await;
    let proposal = leader.propose((2, None));
    for id in follower_ids {
        cluster.start_replica(id).await;
    }
    assert_eq!(proposal.await, Ok(2));
}

#[tokio::test]
async fn compaction_removes_unreferenced_blobs() {
    let mut cluster = Cluster::new();
    (cluster.compaction_bytes, cluster.blob_retention) = (1, Duration::from_secs(2));
    let mut cluster = cluster.bootstrap_replicas(3).await;
    cluster.append_value(0, Some(b"old")).await;
    let old_id = cluster.wait_for_leader().await.with_state(|state| state.blob).unwrap();
    cluster.append_value(1, Some(b"new")).await;
    let leader = cluster.wait_for_leader().await;
    let proposals: Vec<_> = (2..1000).map(|value| leader.propose((value, None))).collect();
    assert!(join_all(proposals).await.iter().all(Result::is_ok));
    drop(leader);
    for replica in cluster.replicas.values() {
        wait_until("the old blob is gone", async || replica.get_blob(old_id).await.err()).await;
    }
    cluster.stop_replica(2).await;
    std::fs::remove_dir_all(cluster.get_directory(2)).unwrap();
    cluster.start_replica(2).await;
    cluster.assert_converges(&(0..1000).collect::<Vec<_>>(), Some(b"new")).await;
}

#[tokio::test]
async fn cluster_grows_to_five_and_loses_its_original_members() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.append_value(1, Some(b"model")).await;
    let unreachable = cluster.wait_for_leader().await.add_member(create_member(4)).await;
    assert!(unreachable.unwrap_err().to_string().contains("cannot reach replica 4"));
    for id in [4, 5] {
        cluster.start_replica(id).await;
        cluster.wait_for_leader().await.add_member(create_member(id)).await.unwrap();
    }
    assert_eq!(cluster.wait_for_leader().await.get_health().peers.len(), 5);
    cluster.stop_replica(3).await;
    for id in [3, 1, 2, 2] {
        let remove = async || cluster.wait_for_leader().await.remove_member(id).await.ok();
        wait_until("the member is removed", remove).await;
    }
    for id in [1, 2] {
        cluster.stop_replica(id).await;
    }
    cluster.append_value(2, None).await;
    for id in [4, 5] {
        cluster.stop_replica(id).await;
    }
    for id in [4, 5] {
        cluster.start_replica(id).await;
    }
    cluster.assert_converges(&[1, 2], Some(b"model")).await;
}

#[tokio::test]
async fn last_voter_cannot_be_removed() {
    let cluster = Cluster::new().bootstrap_replicas(1).await;
    let error = cluster.wait_for_leader().await.remove_member(1).await.unwrap_err();
    assert!(error.to_string().contains("would leave no quorum"), "{error}");
}

#[tokio::test]
async fn directory_is_bound_to_one_process_and_one_replica() {
    let mut cluster = Cluster::new().bootstrap_replicas(1).await;
    let error = FileDisk::open(cluster.get_directory(1)).err().unwrap();
    assert!(error.to_string().contains("in use"), "{error}");
    cluster.stop_replica(1).await;
    let options = cluster.create_options(2, cluster.open_disk(1).await);
    let error = Replica::start(options, History::default()).await.err().unwrap();
    assert!(error.to_string().contains("belongs to replica 1"), "{error}");
}

#[tokio::test]
async fn files_of_the_user_are_neither_removed_nor_replaced() {
    let cluster = Cluster::new();
    let (disk, directory) = (cluster.open_disk(1).await, cluster.get_directory(1));
    let names = ["incomplete-blob-7", "incomplete-blob-notes", "incomplete-duties.csv", "log"];
    names.iter().for_each(|name| std::fs::write(directory.join(name), "week 12\n").unwrap());
    let start =
        async || Replica::start(cluster.create_options(1, disk.clone()), History::default()).await;
    let error = start().await.err().unwrap();
    assert!(error.to_string().contains("not the log of a replica"), "{error}");
    assert_eq!(disk.list_files().await.unwrap(), names);
    disk.remove_file("log").await.unwrap();
    start().await.unwrap();
    assert_eq!(disk.list_files().await.unwrap(), names[1..3]);
}

#[tokio::test]
async fn write_error_stops_the_replica_without_acknowledging() {
    let cluster = Cluster::new().bootstrap_replicas(1).await;
    let leader = cluster.wait_for_leader().await;
    std::fs::remove_dir_all(cluster.get_directory(1)).unwrap();
    assert_eq!(leader.propose((1, None)).await, Err(ReplicaError::OutcomeUnknown));
    assert!(leader.wait_for_failure().await.to_string().contains("storage failure"));
    assert_eq!(leader.get_health().phase, Phase::Stopped);
    assert!(leader.with_state(|state| state.values.is_empty()));
}

#[tokio::test]
async fn panic_of_the_log_writer_restarts_the_replica() {
    let mut cluster = Cluster::new().bootstrap_replicas(1).await;
    let leader = cluster.wait_for_leader().await;
    leader.propose((1, None)).await.unwrap();
    cluster.faults.lock().panicking_hosts.insert(1);
    drop((leader.propose((2, None)), leader));
    cluster.restart_on_request(1).await;
    let leader = cluster.wait_for_leader().await;
    assert_eq!(leader.read(|state| state.values[0]).await.unwrap(), 1);
}
