//! Replicas of two releases, emulated by their protocol ranges, replace each other one at a time.

use std::{sync::Arc, time::Duration};

use shunter_coordinator::{Coordinator, CoordinatorConfig, CoordinatorError};
use shunter_ledger::{Action, LedgerError, Reply};
use shunter_protocol::{Admission, Request};
use shunter_replication::{FileDisk, ReplicaOptions};
use shunter_transport::{ClusterId, Endpoint, Member, MemoryNetwork, Role};
use tokio::time::{sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

async fn commit_action(replicas: &[Coordinator], action: Action) -> Result<Reply, LedgerError> {
    loop {
        for replica in replicas {
            match replica.propose(action.clone()).await {
                Ok(reply) => return Ok(reply),
                Err(CoordinatorError::Ledger(error)) => return Err(error),
                Err(_) => sleep(POLL_INTERVAL).await,
            }
        }
    }
}

fn get_cluster_version(replica: &Coordinator) -> u32 {
    replica.get_replica().with_state(|state| state.0.get_cluster_version())
}

async fn wait_for_version(replicas: &[Coordinator], version: u32) {
    while replicas.iter().any(|replica| get_cluster_version(replica) < version) {
        sleep(POLL_INTERVAL).await;
    }
}

async fn run_rolling_upgrade() {
    let (directory, network) = (tempfile::tempdir().unwrap(), Arc::new(MemoryNetwork::default()));
    let members = Vec::from_iter((1..=3).map(|id| Member { id, address: format!("replica:{id}") }));
    let open_disk =
        |id: u64| Arc::new(FileDisk::open(directory.path().join(id.to_string())).unwrap());
    let disks = [1, 2, 3].map(open_disk);
    let create_endpoint = |max_version| {
        Endpoint::new_in_process(network.clone(), ClusterId(1), Role::Coordinator)
            .with_protocol_versions(max_version - 1..=max_version)
    };
    let start_replica = async |index: usize, max_version| {
        let (Member { id, address }, disk) = (&members[index], disks[index].clone());
        let options = ReplicaOptions::new(*id, address, create_endpoint(max_version), disk);
        Coordinator::start(CoordinatorConfig::new(options)).await.unwrap()
    };
    let mut replicas = Vec::new();
    for index in 0..3 {
        replicas.push(start_replica(index, 5).await);
    }
    replicas[0].get_replica().bootstrap(members.clone()).await.unwrap();
    wait_for_version(&replicas, 5).await;
    for index in 0..3 {
        commit_action(&replicas, Action::Tick).await.unwrap();
        // Gives a leader of the later release the time to raise the version too early.
        sleep(Duration::from_millis(1200)).await;
        // A read raises the version of a cluster without jobs at once, if every member offers it.
        for replica in &replicas {
            _ = replica.read(|_| ()).await;
        }
        assert!(replicas.iter().all(|replica| get_cluster_version(replica) == 5));
        replicas[index].shutdown().await;
        replicas[index] = start_replica(index, 6).await;
    }
    for (member, replica) in members.iter().zip(&replicas) {
        let error = loop {
            match create_endpoint(5).connect(&member.address, Role::Coordinator).await {
                Ok(_) => sleep(POLL_INTERVAL).await,
                Err(error) => break error,
            }
        };
        assert!(error.to_string().ends_with("upgrade this node"), "{error}");
        assert_eq!(get_cluster_version(replica), 6);
    }

    // Each replica has refused an earlier node, so its task that raises the version has returned.
    let worker = Endpoint::new_in_process(network.clone(), ClusterId(1), Role::Worker)
        .with_protocol_versions(5..=6);
    let mut is_admitted = false;
    for member in members.iter().cycle().take(9) {
        is_admitted = is_admitted || is_worker_admitted(&worker, &member.address).await;
    }
    assert!(is_admitted, "no replica admits a worker after the upgrade");
}

async fn is_worker_admitted(endpoint: &Endpoint, address: &str) -> bool {
    let mut connection = endpoint.connect(address, Role::Coordinator).await.unwrap();
    let request = Request::Join { avoided_address: None, assumed_state: None, commit_mark: None };
    connection.writer.send(&request).await.unwrap();
    connection.reader.receive::<Admission>().await.unwrap().leader_identity.is_some()
}

#[tokio::test]
async fn cluster_version_rises_only_after_the_last_replica_and_then_refuses_earlier_nodes() {
    timeout(Duration::from_secs(300), run_rolling_upgrade()).await.unwrap();
}
