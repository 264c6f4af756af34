//! Tests of states that a client cannot cause quickly, on a coordinator in this process.

use std::{sync::Arc, time::Duration};

use shunter_client::StartOutcome;
use shunter_coordinator::{Coordinator, CoordinatorConfig};
use shunter_ledger::{CheckedStart, JobId, JobSpec, NewJob, Operation};
use shunter_model::parse_model;
use shunter_replication::{FileDisk, ReplicaOptions};
use shunter_transport::{ClusterId, Endpoint, Member, MemoryNetwork, Role};
use tempfile::TempDir;

use super::{
    Service,
    status::{CHECK_TIMEOUT_MESSAGE, describe_start},
};
use crate::http::memory::Reservation;

async fn start_service() -> (Service, TempDir) {
    let (directory, network) = (tempfile::tempdir().unwrap(), Arc::new(MemoryNetwork::default()));
    let endpoint = Endpoint::new_in_process(network, ClusterId(1), Role::Coordinator);
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    let mut config = CoordinatorConfig::new(ReplicaOptions::new(1, "replica:1", endpoint, disk));
    config.replica.is_standalone = true;
    let coordinator = Coordinator::start(config).await.unwrap();
    let members = vec![Member { id: 1, address: "replica:1".into() }];
    coordinator.get_replica().bootstrap(members.clone()).await.unwrap();
    let mut leadership = coordinator.get_replica().watch_leadership();
    let election = leadership.wait_for(|view| view.is_leader);
    tokio::time::timeout(Duration::from_secs(120), election).await.unwrap().unwrap();
    (Service::new(coordinator, members), directory)
}

#[tokio::test]
async fn start_stays_pending_in_a_stopped_job_only_if_its_check_timed_out() {
    let (service, _directory) = start_service().await;
    let blob = service.coordinator.put_blob("content".into()).await.unwrap();
    for (id, message, expected) in
        [(1, CHECK_TIMEOUT_MESSAGE, StartOutcome::Pending), (2, "", StartOutcome::Ignored)]
    {
        let (name, options, metadata) = Default::default();
        let spec = JobSpec { request_id: id.to_string(), name, model: blob, options, metadata };
        let starts = vec![CheckedStart::create_pending(blob, message.to_owned())];
        let job = NewJob { starts, ..NewJob::from_spec(spec) };
        for operation in [Operation::Submit(job), Operation::Cancel(JobId(id))] {
            service.coordinator.propose(operation.into()).await.unwrap();
        }
        let record = service.read_record(JobId(id)).await.unwrap();
        assert!(!record.status.is_active());
        assert_eq!(describe_start(&record, &record.starts[0], None).outcome, expected);
    }
}

#[tokio::test]
async fn request_above_half_of_the_memory_limit_frees_the_cached_model() {
    let (service, _directory) = start_service().await;
    let text = "Minimize\n x\nSubject To\n x >= 1\nEnd\n";
    let parsed = parse_model(text.as_bytes(), "model.lp", None).unwrap();
    let blob = service.coordinator.put_blob(parsed.model.encode_blob().into()).await.unwrap();
    let model = Arc::downgrade(&service.load_model_blob(blob).await.unwrap());
    let (reservation, mut is_cached) = (Reservation::new(&service), Vec::new());
    while reservation.add_bytes(16 << 20).await.is_ok() {
        is_cached.push(model.strong_count() > 0);
    }
    let cached_count = is_cached.iter().filter(|&&flag| flag).count();
    assert!(cached_count > 0);
    assert_eq!(cached_count, is_cached.len() / 2);
}
