//! The upgrade of a cluster's jobs with `--fix`. Never regenerate the fixture.

use std::sync::Arc;

use shunter_api::Submission;
use shunter_client::{ErrorCode, JobOptions, JobState, Upload};
use shunter_transport::{ClusterConfig, MemoryNetwork};

use crate::{
    converted_cluster::{read_submission, spawn_worker, wait_for_end},
    process::Sandbox,
    replanned_job::start_stored_replica,
};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/fixed-jobs");

/// Commit 6533434 took two submits of `model.lp` on one replica, without a worker. Job 1 fixes `open`
/// at 0, which leaves only amplified violations, and job 2 at 1.
#[test]
fn retired_job_with_fixings_needs_its_files_for_a_successor() {
    let (sandbox, network) = (Sandbox::new(), Arc::new(MemoryNetwork::default()));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let service = runtime.block_on(start_stored_replica(&sandbox, FIXTURE, network.clone()));
    let cluster = ClusterConfig::load(&sandbox.get_path("cluster.toml")).unwrap();
    spawn_worker(&runtime, &cluster, network);
    for (job_id, fixing, expected) in [
        ("1", "open 0\n", (JobState::Infeasible, None)),
        ("2", "open 1\n", (JobState::Optimal, Some(50.0))),
    ] {
        let retired = runtime.block_on(service.get_job(job_id)).unwrap();
        assert_eq!((retired.status, retired.is_resumable), (JobState::Cancelled, false));
        let error =
            runtime.block_on(service.resume_job(job_id, Default::default(), None)).unwrap_err();
        assert!(
            error.code == ErrorCode::Conflict && error.message.contains("--start-job"),
            "{error}"
        );
        let options =
            JobOptions { request_id: retired.options.request_id, ..JobOptions::default() };
        let fix = Some(Upload { file_name: "fix.sol".into(), content: fixing.into() });
        let submission = Submission { fix, ..read_submission(&sandbox, "model.lp", options) };
        let successor = runtime.block_on(service.submit_job(submission, None)).unwrap();
        let successor = wait_for_end(&runtime, std::slice::from_ref(&service), &successor.job_id);
        assert_eq!((successor.status, successor.objective), expected);
    }
}
