//! A replica does not stay the leader after one of its tasks has panicked.

use std::{sync::Arc, time::Duration};

use shunter_coordinator::{Coordinator, CoordinatorConfig};
use shunter_replication::{FileDisk, ReplicaOptions};
use shunter_transport::{ClusterId, Endpoint, MemoryNetwork, Role};

#[tokio::test]
async fn panic_of_a_task_stops_the_replica_for_a_restart() {
    let (directory, network) = (tempfile::tempdir().unwrap(), Arc::new(MemoryNetwork::default()));
    let endpoint = Endpoint::new_in_process(network, ClusterId(1), Role::Coordinator);
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    let config = CoordinatorConfig::new(ReplicaOptions::new(1, "replica:1", endpoint, disk));
    let coordinator = Coordinator::start(config).await.unwrap();
    coordinator.spawn_task(async { panic!("a defect of the scheduler") });
    let failure = coordinator.get_replica().wait_for_failure();
    let error = tokio::time::timeout(Duration::from_secs(120), failure).await.unwrap();
    assert!(error.to_string().contains("panicked"), "{error}");
    assert!(coordinator.get_replica().is_restart_required());
}
