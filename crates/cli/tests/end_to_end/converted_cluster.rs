//! The three replicas of a cluster of commit d1d5aa71, killed during a job. Never regenerate the fixture.
//!
//! | Job | Model | State |
//! |---|---|---|
//! | 1 | `examples/small.lp` | `optimal` at 18 |
//! | 2 | `rounded.lp` | `optimal` at 0, which is wrong: the optimum is 100 |
//! | 3 | `examples/small.lp` | Deleted |
//! | 4 | `Knapsack::generate(29)`, with `--count` | Running |
//! | 5 | `examples/small.lp` | Queued |
//!
//! Replica 3 stopped before the deletion, and has only a log. The others have a snapshot and later entries.

use std::sync::Arc;

use shunter_api::{Service, Submission};
use shunter_client::{ApiError, ErrorCode, JobOptions, JobState, JobStatus, JobUpdate};
use shunter_coordinator::{Coordinator, CoordinatorConfig, LedgerMachine};
use shunter_model::parse_model;
use shunter_replication::{FileDisk, Replica, ReplicaOptions};
use shunter_transport::{ClusterConfig, Endpoint, MemoryNetwork, Role};
use shunter_worker::{SolverBackend, WorkerConfig, run_worker};
use tokio::runtime::Runtime;

use crate::{
    models::Knapsack,
    process::{Sandbox, wait_until},
};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/cluster-format-4");
const STORED_COUNT: u128 = 22_650_460;

pub fn read_submission(sandbox: &Sandbox, name: &str, options: JobOptions) -> Submission {
    let model = parse_model(sandbox.read_file(name).as_bytes(), name, None).unwrap();
    Submission { model, options, start: None, fix: None, decomposition: None, variable_keys: None }
}

pub fn spawn_worker(runtime: &Runtime, cluster: &ClusterConfig, network: Arc<MemoryNetwork>) {
    let addresses = cluster.replicas.iter().map(|member| member.address.clone());
    let config = WorkerConfig::new(addresses.collect(), 1, 1);
    let endpoint = Endpoint::new_in_process(network, cluster.cluster_id, Role::Worker);
    runtime.spawn(run_worker(config, endpoint, SolverBackend::default(), Default::default()));
}

fn call_leader<T>(
    runtime: &Runtime,
    services: &[Service],
    call: impl AsyncFn(&Service) -> Result<T, ApiError>,
) -> Result<T, ApiError> {
    wait_until("a reply of the leader", || {
        let result = runtime.block_on(call(services.iter().find(|service| service.is_leader())?));
        Some(result).filter(|result| !result.as_ref().is_err_and(ApiError::is_transient))
    })
}

pub fn wait_for_end(runtime: &Runtime, services: &[Service], job_id: &str) -> JobStatus {
    wait_until("the end of the job", || {
        let job = call_leader(runtime, services, async |service| service.get_job(job_id).await);
        Some(job.unwrap()).filter(|job| job.status.is_finished())
    })
}

fn copy_fixture() -> (Sandbox, ClusterConfig) {
    let sandbox = Sandbox::new();
    assert!(sandbox.build_command("cp").args(["-rT", FIXTURE, "."]).status().unwrap().success());
    let cluster = ClusterConfig::load(&sandbox.get_path("cluster.toml")).unwrap();
    (sandbox, cluster)
}

fn list_replica_options(
    sandbox: &Sandbox,
    cluster: &ClusterConfig,
    network: Arc<MemoryNetwork>,
) -> [ReplicaOptions; 3] {
    let endpoint = Endpoint::new_in_process(network, cluster.cluster_id, Role::Coordinator);
    [0, 1, 2].map(|index| {
        let member = &cluster.replicas[index];
        let disk = FileDisk::open(sandbox.get_path(&format!("replica-{}", member.id))).unwrap();
        ReplicaOptions::new(member.id, &member.address, endpoint.clone(), Arc::new(disk))
    })
}

/// The second boot takes a snapshot before the conversion, and the third starts from it.
#[test]
fn replicas_with_different_snapshots_and_logs_convert_to_one_state() {
    let ((sandbox, cluster), mut states) = (copy_fixture(), Vec::new());
    let mut first_snapshot_index = None;
    for compaction_bytes in [u64::MAX, 0, u64::MAX] {
        let runtime = Runtime::new().unwrap();
        let replicas = list_replica_options(&sandbox, &cluster, Arc::default()).map(|options| {
            let options = ReplicaOptions { compaction_bytes, ..options };
            runtime.block_on(Replica::start(options, LedgerMachine::default())).unwrap()
        });
        // A leader has applied an entry of its own term, which follows all stored ones.
        let index = wait_until("a leader", || {
            let leader =
                replicas.iter().find(|replica| replica.watch_leadership().borrow().is_leader)?;
            Some(*leader.watch_applied_index().borrow())
        });
        for replica in &replicas {
            wait_until("the entry of the leader", || {
                (*replica.watch_applied_index().borrow() >= index).then_some(())
            });
            states.push(replica.with_state(|LedgerMachine(ledger)| ledger.encode_snapshot()));
        }
        let stored_index =
            *first_snapshot_index.get_or_insert(replicas[0].get_health().snapshot_index);
        if compaction_bytes == 0 {
            wait_until("a snapshot", || {
                (replicas[0].get_health().snapshot_index > stored_index).then_some(())
            });
        }
        replicas.iter().for_each(|replica| runtime.block_on(replica.shutdown()));
    }
    assert!(states.iter().all(|state| *state == states[0]));
}

#[test]
fn cluster_continues_its_valid_jobs_and_corrects_a_wrong_one_in_a_successor() {
    let ((sandbox, cluster), network) = (copy_fixture(), Arc::new(MemoryNetwork::default()));
    let runtime = Runtime::new().unwrap();
    let services = list_replica_options(&sandbox, &cluster, network.clone()).map(|options| {
        runtime.block_on(async {
            let coordinator = Coordinator::start(CoordinatorConfig::new(options)).await.unwrap();
            Service::new(coordinator, cluster.replicas.clone())
        })
    });
    let jobs = call_leader(&runtime, &services, Service::list_jobs).unwrap().jobs;
    assert_eq!(
        Vec::from_iter(jobs.iter().map(|job| (
            &*job.job_id,
            job.status,
            job.bound,
            job.solution_count
        ))),
        [
            ("1", JobState::Optimal, Some(18.0), None),
            ("2", JobState::Unverified, None, None),
            ("4", JobState::Running, None, Some(STORED_COUNT)),
            ("5", JobState::Queued, None, None),
        ]
    );
    let solution =
        call_leader(&runtime, &services, async |service| service.get_solution("2").await);
    let retired = solution.unwrap().job;
    assert_eq!(
        (retired.objective, retired.earlier_result.unwrap().status),
        (Some(0.0), JobState::Optimal)
    );
    let update = JobUpdate { gap: Some(0.5), ..JobUpdate::default() };
    let update_job = async |service: &Service| service.update_job("2", update.clone(), None).await;
    assert_eq!(call_leader(&runtime, &services, update_job).unwrap_err().code, ErrorCode::Conflict);

    let resume_job =
        async |service: &Service| service.resume_job("2", JobUpdate::default(), None).await;
    for _ in 0..2 {
        let successor = call_leader(&runtime, &services, resume_job).unwrap();
        assert_eq!(successor.job_id, "6");
        assert!(successor.model.allowance_names.contains(&"other".into()), "{successor:?}");
    }
    let delete_job = async |service: &Service| service.delete_job("2", Some("deletion")).await;
    call_leader(&runtime, &services, delete_job).unwrap();
    let options = JobOptions { request_id: Some("rounded".into()), ..JobOptions::default() };
    // The first level of this file is the stored model.
    let objectives = "Minimize multi-objectives\n obj: Priority=2\n 100 z\n second: Priority=1\n x";
    let text = sandbox.read_file("rounded.lp").replace("Minimize\n obj: 100 z", objectives);
    sandbox.write_file("levels.lp", &text);
    let submission = read_submission(&sandbox, "levels.lp", options.clone());
    let submit_job = async |service: &Service| service.submit_job(submission.clone(), None).await;
    assert_eq!(call_leader(&runtime, &services, submit_job).unwrap_err().code, ErrorCode::Conflict);
    let submission = read_submission(&sandbox, "rounded.lp", options);
    let submit_job = async |service: &Service| service.submit_job(submission.clone(), None).await;
    assert_eq!(call_leader(&runtime, &services, submit_job).unwrap().job_id, "6");

    spawn_worker(&runtime, &cluster, network);
    let [counted, queued, successor] =
        ["4", "5", "6"].map(|id| wait_for_end(&runtime, &services, id));
    let expected_count = Knapsack::generate(29).solve_exactly().1.into();
    assert_eq!((counted.status, counted.solution_count), (JobState::Counted, Some(expected_count)));
    assert_eq!((queued.status, queued.objective), (JobState::Optimal, Some(18.0)));
    assert_eq!((successor.status, successor.objective), (JobState::Optimal, Some(100.0)));
}
