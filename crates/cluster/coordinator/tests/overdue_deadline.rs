//! A read does not show a job as active long after its deadline.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use shunter_coordinator::{Coordinator, CoordinatorConfig};
use shunter_ledger::*;
use shunter_replication::{FileDisk, ReplicaOptions};
use shunter_transport::{ClusterId, Endpoint, Member, MemoryNetwork, Role};

#[tokio::test]
async fn read_ends_a_queued_job_whose_deadline_passed_without_a_tick() {
    static UNIX_MS: AtomicU64 = AtomicU64::new(0);
    let (directory, network) = (tempfile::tempdir().unwrap(), Arc::new(MemoryNetwork::default()));
    let endpoint = Endpoint::new_in_process(network, ClusterId(1), Role::Coordinator);
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    let mut config = CoordinatorConfig::new(ReplicaOptions::new(1, "replica:1", endpoint, disk));
    config.replica.is_standalone = true;
    config.wall_clock = Arc::new(|| UNIX_MS.load(Relaxed));
    let coordinator = Coordinator::start(config).await.unwrap();
    let members = vec![Member { id: 1, address: "replica:1".into() }];
    coordinator.get_replica().bootstrap(members).await.unwrap();
    let mut leadership = coordinator.get_replica().watch_leadership();
    let election = leadership.wait_for(|view| view.is_leader);
    tokio::time::timeout(Duration::from_secs(120), election).await.unwrap().unwrap();
    let model = coordinator.put_blob("model".into()).await.unwrap();
    for (request_id, deadline_unix_ms) in [("running", None), ("queued", Some(10_000))] {
        let options = JobOptions { deadline_unix_ms, ..JobOptions::default() };
        let (name, metadata) = Default::default();
        let spec = JobSpec {
            settings: None,
            request_id: request_id.into(),
            name,
            model,
            options,
            metadata,
        };
        coordinator.propose(Operation::Submit(NewJob::from_spec(spec)).into()).await.unwrap();
    }
    for (unix_ms, expected_status) in [(9_999, JobStatus::Queued), (14_000, JobStatus::TimeLimit)] {
        UNIX_MS.store(unix_ms, Relaxed);
        let status = coordinator.read(|ledger| ledger.get_job(JobId(2)).unwrap().record.status);
        assert_eq!(status.await, Ok(expected_status));
    }
}
