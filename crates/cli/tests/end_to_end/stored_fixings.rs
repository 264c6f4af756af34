//! The upgrade of a cluster's jobs with `--fix`. Never regenerate the fixture.

use std::sync::Arc;

use shunter_client::JobState;
use shunter_transport::{ClusterConfig, Endpoint, MemoryNetwork, Role};
use shunter_worker::{SolverBackend, WorkerConfig, run_worker};

use crate::{
    process::{Sandbox, wait_until},
    replanned_job::start_stored_replica,
};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/fixed-jobs");

/// Commit 6533434 took two submits of `model.lp` on one replica, without a worker. Job 1 fixes `open`
/// at 0, which leaves only amplified violations, and job 2 at 1.
#[test]
fn upgrade_fails_only_the_fixed_job_that_needs_unfixed_bounds() {
    let (sandbox, network) = (Sandbox::new(), Arc::new(MemoryNetwork::default()));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let service = runtime.block_on(start_stored_replica(&sandbox, FIXTURE, network.clone()));
    runtime.block_on(async { service.spawn_job_upgrades() });
    let cluster = ClusterConfig::load(&sandbox.get_path("cluster.toml")).unwrap();
    let config = WorkerConfig::new(vec![cluster.replicas[0].address.clone()], 1, 1);
    let endpoint = Endpoint::new_in_process(network, cluster.cluster_id, Role::Worker);
    runtime.spawn(run_worker(config, endpoint, SolverBackend::default(), Default::default()));

    let [closed_job, open_job] = ["1", "2"].map(|job_id| {
        wait_until("the end of the job", || {
            let jobs = runtime.block_on(service.list_jobs()).ok()?.jobs;
            jobs.into_iter().find(|job| job.job_id == job_id && job.status.is_finished())
        })
    });
    assert_eq!((closed_job.status, closed_job.objective), (JobState::Failed, None));
    assert!(runtime.block_on(service.has_missing_bounds("1")).unwrap());
    assert_eq!((open_job.status, open_job.objective), (JobState::Optimal, Some(50.0)));
}
