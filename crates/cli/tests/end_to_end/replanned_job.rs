//! The repeat of a submit that an earlier version has committed. Never regenerate the fixture.

use std::{sync::Arc, time::Duration};

use shunter_api::Service;
use shunter_client::JobOptions;
use shunter_coordinator::{Coordinator, CoordinatorConfig};
use shunter_replication::{FileDisk, ReplicaOptions};
use shunter_transport::{ClusterConfig, Endpoint, MemoryNetwork, Role};

use crate::{converted_cluster::read_submission, process::Sandbox};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/replanned-job");

/// Copies `fixture`, a cluster of one replica, into `sandbox`, and returns once that replica leads.
pub async fn start_stored_replica(
    sandbox: &Sandbox,
    fixture: &str,
    network: Arc<MemoryNetwork>,
) -> Service {
    assert!(sandbox.build_command("cp").args(["-rT", fixture, "."]).status().unwrap().success());
    let config = ClusterConfig::load(&sandbox.get_path("cluster.toml")).unwrap();
    let endpoint = Endpoint::new_in_process(network, config.cluster_id, Role::Coordinator);
    let disk = Arc::new(FileDisk::open(sandbox.get_path("state")).unwrap());
    let replica = ReplicaOptions::new(1, &config.replicas[0].address, endpoint, disk);
    let coordinator = Coordinator::start(CoordinatorConfig::new(replica)).await.unwrap();
    let service = Service::new(coordinator, config.replicas);
    service.wait_for_other_leader(Duration::from_secs(300)).await.unwrap();
    service
}

/// Commit 6533434 solved `week.lp` on one replica, and then took this submit as job 2. It stored no hash of
/// its inputs, and another form of the model.
#[test]
fn repeated_replanning_submit_starts_a_successor() {
    let sandbox = Sandbox::new();
    let options = JobOptions {
        request_id: Some("changed".into()),
        start_job: Some("1".into()),
        change_penalty: Some(100.0),
        ..JobOptions::default()
    };
    let result = tokio::runtime::Runtime::new().unwrap().block_on(async {
        start_stored_replica(&sandbox, FIXTURE, Arc::default())
            .await
            .submit_job(read_submission(&sandbox, "week.lp", options), None)
            .await
    });
    let job = result.unwrap();
    assert_eq!((&*job.job_id, job.options.start_job.as_deref()), ("3", Some("1")));
    assert!(job.warnings.concat().contains("repeats the search of job 2"), "{job:?}");
}
