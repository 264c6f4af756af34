//! Data directories of earlier versions, whose jobs must keep their data, and continue or get a successor.
//!
//! `unfinished-job` and `root-states` hold a snapshot with open leaves, later log entries, the model blobs
//! and an incumbent. `jobs-format-*` hold the log of jobs with every option and status, and what
//! `shunter recover` of the writing version reported for them.
//! Never regenerate one: a new format version adds a migration and a new fixture.

use std::{path::Path, sync::Arc};

use serde_json::Value;
use shunter_assignment::TaskKind;
use shunter_coordinator::LedgerMachine;
use shunter_ledger::{Job, Ledger};
use shunter_replication::{FileDisk, Health, Replica, ReplicaOptions, read_offline_state};
use shunter_transport::{ClusterId, Endpoint, MemoryNetwork, Role};

use crate::{
    models::Knapsack,
    process::{Sandbox, assert_contains, wait_until},
};

/// Format 2, written by version 0.1.0.
const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/unfinished-job");
/// Format 3, with root states.
const ROOT_STATE_FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/root-states");
/// A count is exact only if every stored leaf keeps its region.
const SOLVE_COMMAND: &str = "solve knapsack.lp --count --threads 2 --data-dir state";

fn write_model(sandbox: &Sandbox) -> Knapsack {
    let knapsack = Knapsack::generate(27);
    sandbox.write_file("knapsack.lp", &knapsack.format_lp());
    knapsack
}

fn copy_directory(sandbox: &Sandbox, source: &str, destination: &str) {
    let output = sandbox.build_command("cp").args(["-rT", source, destination]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// Runs the replica of a local solve until it is the leader and `condition` holds.
fn run_replica(directory: &Path, compaction_bytes: u64, condition: fn(&Health) -> bool) -> Health {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let network = Arc::new(MemoryNetwork::default());
    let endpoint = Endpoint::new_in_process(network, ClusterId(0), Role::Coordinator);
    let disk = Arc::new(FileDisk::open(directory).unwrap());
    let mut options = ReplicaOptions::new(1, "embedded:1", endpoint, disk);
    (options.is_standalone, options.compaction_bytes) = (true, compaction_bytes);
    let replica = runtime.block_on(Replica::start(options, LedgerMachine::default())).unwrap();
    let health = wait_until("the replica", || {
        Some(replica.get_health()).filter(|health| health.leader_id.is_some() && condition(health))
    });
    runtime.block_on(replica.shutdown());
    health
}

fn get_count(job: &Value) -> u64 {
    job["solution_count"].as_u64().unwrap_or(0)
}

/// Repeats `command` on a copy of the directory `state`, with which it ends, until its job has ended.
fn assert_short_runs_are_monotone(sandbox: &Sandbox, command: &str, field: &str) {
    copy_directory(sandbox, "state", "state-copy");
    let mut previous = sandbox.run_json(&format!("{command}-copy --time-limit 0"));
    let mut limit_seconds = 0.02;
    while previous["status"] == "time_limit" {
        let job = sandbox.run_json(&format!("{command}-copy --time-limit {limit_seconds}"));
        for name in [field, "node_count"] {
            assert!(job[name].as_f64() >= previous[name].as_f64(), "{previous}\n{job}");
        }
        (previous, limit_seconds) = (job, 1.5 * limit_seconds);
    }
}

#[test]
fn fixture_has_a_snapshot_and_later_log_entries() {
    let sandbox = Sandbox::new();
    copy_directory(&sandbox, FIXTURE, "state");
    let health = run_replica(&sandbox.get_path("state"), u64::MAX, |_| true);
    let snapshot_index = health.snapshot_index.expect("the fixture has no snapshot");
    // The start of the replica appends one entry.
    assert!(health.last_log_index > Some(snapshot_index + 1), "{health:?}");
}

#[test]
fn stored_count_keeps_its_incumbent_and_its_successor_finds_the_exact_total() {
    let sandbox = Sandbox::new();
    let expected_count = write_model(&sandbox).solve_exactly().1;
    copy_directory(&sandbox, FIXTURE, "state");
    let stored = sandbox.run_json("recover --data-dir state --solution stored.sol");
    assert_eq!(stored["status"], "time_limit");
    assert!((1..expected_count).contains(&get_count(&stored["earlier_result"])), "{stored}");
    assert!(stored["open_node_count"].as_u64() > Some(1), "{stored}");
    assert_eq!(sandbox.run_json("check knapsack.lp stored.sol")["objective"], stored["objective"]);

    assert_short_runs_are_monotone(&sandbox, SOLVE_COMMAND, "solution_count");
    let outcome = sandbox.run_command(&format!("{SOLVE_COMMAND} --json"));
    let job = outcome.expect_json(0);
    assert_contains(&outcome.stderr, "repeats the search of job 1");
    assert_eq!((&job["job_id"], &job["status"]), (&"2".into(), &"counted".into()));
    assert_eq!(get_count(&job), expected_count);
    assert!(job["objective"].as_f64() >= stored["objective"].as_f64());
}

#[test]
fn successor_of_a_job_with_root_states_of_format_3_reaches_the_optimum() {
    let sandbox = Sandbox::new();
    sandbox.run_json("generate rail --variables 2500 --seed 6 --output rail.mps");
    copy_directory(&sandbox, ROOT_STATE_FIXTURE, "state");
    assert!(run_replica(&sandbox.get_path("state"), u64::MAX, |_| true).snapshot_index.is_some());
    assert_eq!(
        sandbox.run_json("recover --data-dir state --solution stored.sol")["status"],
        "time_limit"
    );

    assert_short_runs_are_monotone(
        &sandbox,
        "solve rail.mps --threads 2 --data-dir state",
        "bound",
    );
    let outcome = sandbox.run_command("solve rail.mps --threads 4 --data-dir state --json");
    let job = outcome.expect_json(0);
    assert_contains(&outcome.stderr, "repeats the search of job 1");
    assert_eq!((&job["status"], &job["objective"]), (&"optimal".into(), &91_694.5.into()));
}

/// Commit d1d5aa71 wrote the archive with this command and `--threads 4 --time-limit 32`.
#[test]
fn job_of_format_4_continues_with_its_tree_penalties_root_state_and_decomposition() {
    let sandbox = Sandbox::new();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/rail-format-4.tar.xz");
    assert!(sandbox.build_command("tar").args(["-xf", archive]).status().unwrap().success());
    let read_job = || read_ledger(&sandbox).iter_jobs().next().unwrap().clone();
    let stored = read_job();
    assert_eq!(stored.search.tree.as_ref().unwrap().leaf_count(), 43);
    let status = &sandbox.run_json("recover --data-dir state")["jobs"][0];
    assert_eq!(
        (&status["objective"], &status["bound"]),
        (&222_495.5.into(), &216_143.917_502_980_13.into())
    );

    sandbox.run_json("generate rail --variables 8500 --seed 6 --output rail.mps");
    let command = "solve rail.mps --relax-rows power_*=100000 --audit --data-dir state";
    let list_versions = |job: &Job| {
        [TaskKind::Relax, TaskKind::Decompose]
            .map(|kind| job.search.root.parts[kind].unwrap().version)
    };
    // The ledger takes a successor of a root state only if that has reached the stored bound.
    let mut limit_seconds = 6;
    let job = wait_until("a successor of a stored root state", || {
        limit_seconds *= 2;
        let status =
            sandbox.run_json(&format!("{command} --threads 2 --time-limit {limit_seconds}"));
        assert_eq!((&status["job_id"], &status["detail"]), (&"1".into(), &Value::Null));
        Some(read_job()).filter(|job| list_versions(job) != list_versions(&stored))
    });
    assert_eq!(job.record.presolved_blob, stored.record.presolved_blob);
    assert!(job.record.bound >= stored.record.bound);
    assert!(job.record.get_objective() <= stored.record.get_objective());
}

fn read_ledger(sandbox: &Sandbox) -> Ledger {
    let disk = Arc::new(FileDisk::open(sandbox.get_path("state")).unwrap());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    Ledger::clone(
        &runtime.block_on(read_offline_state(disk, LedgerMachine::default())).unwrap().state.0,
    )
}

/// Returns `job` with the results of the earlier version, and removes from `expected` what follows from them.
fn restore_earlier_result(job: &Value, expected: &mut Value) -> Value {
    let mut restored = job.clone();
    if let Some(fields) = job["earlier_result"].as_object() {
        let status = job["status"].as_str().unwrap();
        assert!(["unverified", "time_limit", "cancelled", "failed"].contains(&status), "{job}");
        assert!(["bound", "gap", "solution_count"].iter().all(|name| job[name].is_null()), "{job}");
        restored.as_object_mut().unwrap().extend(fields.clone());
        let was_active = expected["finished_at"].is_null();
        expected.as_object_mut().unwrap().retain(|name, _| match &**name {
            "gap" | "is_resumable" | "revision" => false,
            "phase" | "finished_at" => !was_active,
            _ => true,
        });
    }
    restored
}

/// Asserts that `actual` has each field of `expected`. A later version may add fields.
#[track_caller]
fn assert_same_fields(actual: &Value, expected: &Value, path: &str) {
    match expected.as_object() {
        Some(fields) => fields.iter().for_each(|(name, value)| {
            assert_same_fields(&actual[name], value, &format!("{path}.{name}"));
        }),
        None => assert_eq!(actual, expected, "{path}"),
    }
}

fn assert_log_replays_to_stored_results(fixture_name: &str, is_format_4: bool) {
    let fixture = format!("{}/tests/data/{fixture_name}", env!("CARGO_MANIFEST_DIR"));
    let sandbox = Sandbox::new();
    copy_directory(&sandbox, &fixture, ".");
    let lines = sandbox.read_file("expected.jsonl");
    let expected_jobs = Vec::from_iter(lines.lines().map(|line| line.parse::<Value>().unwrap()));
    let recovery = sandbox.run_json("recover --data-dir state");
    let jobs = recovery["jobs"].as_array().unwrap();
    assert_eq!(jobs.len(), expected_jobs.len());
    for (job, mut expected) in jobs.iter().zip(expected_jobs) {
        // Job 21 has a default penalty.
        assert_eq!(job["earlier_result"].is_null(), is_format_4 && job["job_id"] != "21", "{job}");
        let job = &restore_earlier_result(job, &mut expected["job"]);
        let job_id = expected["job"]["job_id"].as_str().unwrap();
        assert_same_fields(job, &expected["job"], &format!("job {job_id}"));
        if let Some(solution) = expected["solution"].as_str() {
            sandbox.run_json(&format!("recover --data-dir state --job {job_id} --solution a.sol"));
            assert_eq!(sandbox.read_file("a.sol"), solution, "job {job_id}");
        }
    }

    let ledger = read_ledger(&sandbox);
    let decoded = Ledger::decode_snapshot(&ledger.encode_snapshot()).unwrap();
    assert!(
        decoded.iter_jobs().map(|job| &job.record).eq(ledger.iter_jobs().map(|job| &job.record))
    );
}

#[test]
fn log_of_format_2_replays_to_stored_results() {
    assert_log_replays_to_stored_results("jobs-format-2", false);
}

#[test]
fn log_of_format_3_replays_to_stored_results() {
    assert_log_replays_to_stored_results("jobs-format-3", false);
}

#[test]
fn log_of_format_4_replays_to_stored_results() {
    assert_log_replays_to_stored_results("jobs-format-4", true);
}

#[test]
fn snapshot_of_format_4_restores_to_stored_results() {
    assert_log_replays_to_stored_results("jobs-format-4-snapshot", true);
}
