//! The life of jobs on a cluster without faults.

use rustix::process::Signal;
use serde_json::Value;

use crate::{
    cluster::Cluster,
    models::{Knapsack, SMALL_MODEL, format_endless_model},
    process::{Sandbox, assert_contains, wait_until},
};

#[test]
fn cluster_solves_a_job_and_keeps_it_through_a_restart() {
    let (mut cluster, knapsack) = (Cluster::start(3, 2), Knapsack::generate(60));
    let roles: Vec<_> = cluster.nodes.iter().map(|node| node.role.as_str()).collect();
    assert_eq!(roles, ["coordinator", "coordinator", "coordinator", "worker", "worker"]);
    assert_eq!(cluster.run_json("status")["worker_count"], 2);
    cluster.write_file("knapsack.lp", &knapsack.format_lp());
    assert_eq!(cluster.run_command("submit knapsack.lp").stdout, "1\n");
    let job = cluster.run_json("wait 1 --solution best.sol");
    assert_eq!(job["status"], "optimal");
    assert_eq!(job["objective"], knapsack.solve_exactly().0);
    assert_eq!(cluster.run_json("check knapsack.lp best.sol")["objective"], job["objective"]);
    assert_contains(&cluster.expect_error("bootstrap", 2, "conflict"), "already");

    assert_eq!(cluster.up.take().unwrap().stop_with(Signal::TERM).exit_code, Some(0));
    for node in &cluster.nodes {
        assert!(!std::fs::exists(format!("/proc/{}", node.pid)).unwrap(), "{:?}", node.argv);
    }
    cluster.run_up("--workers 0");
    assert_eq!(cluster.run_json("solution 1 --solution again.sol")["status"], "optimal");
    assert_eq!(cluster.read_file("again.sol"), cluster.read_file("best.sol"));
}

#[test]
fn cluster_file_appears_only_when_the_cluster_is_ready() {
    let sandbox = Sandbox::new();
    let _up = sandbox.spawn_node("up --data-dir cluster --workers 3 --threads 1");
    wait_until("cluster.toml", || sandbox.get_path("cluster/cluster.toml").exists().then_some(()));
    assert_eq!(sandbox.run_json("status --cluster cluster/cluster.toml")["worker_count"], 3);
    assert_contains(&sandbox.expect_error("up --data-dir cluster", 2, "bad_input"), "in use");
}

#[test]
fn request_id_creates_one_job_and_status_says_why_it_waits() {
    let cluster = Cluster::start(1, 0);
    cluster.write_file("small.lp", SMALL_MODEL);
    // The parser fails long before the upload ends.
    let long_tail = " x <= 1\n".repeat(4_000_000);
    cluster.write_file("other.lp", &SMALL_MODEL.replace("<= 8", "<= 9"));
    cluster.write_file("bad ü.lp", &format!("Maximize\n x\nSubject To\n c: x <= <=\n{long_tail}"));
    for _ in 0..2 {
        let job = cluster.run_json("submit small.lp --request-id monday");
        assert_eq!(job["job_id"], "1");
        assert_contains(job["waiting_reason"].as_str().unwrap(), "shunter worker");
    }
    cluster.expect_error("submit other.lp --request-id monday", 2, "conflict");
    assert_contains(&cluster.expect_error("submit 'bad ü.lp'", 2, "bad_file"), "bad ü.lp:4:");
    assert_eq!(cluster.run_json("submit other.lp")["waiting_reason"], "queued behind job 1");
    assert_eq!(cluster.run_json("jobs")["jobs"].as_array().unwrap().len(), 2);
    cluster.expect_error("solution 1 --solution best.sol", 1, "no_solution");
    for command in ["status 9", "wait 9", "cancel 9", "delete ../cluster", "status abc"] {
        assert_contains(&cluster.expect_error(command, 2, "unknown_job"), "shunter jobs");
    }

    let worker = cluster.spawn_command("worker --threads 1 --exit-when-idle 1");
    assert_eq!(cluster.run_json("wait 2")["objective"], 20.0);
    assert_eq!(worker.wait_for_exit().exit_code, Some(0));
}

#[test]
fn job_is_detached_updated_resumed_cancelled_and_deleted() {
    let cluster = Cluster::start(1, 1);
    cluster.write_file("endless.lp", &format_endless_model());
    let solve = cluster.spawn_command("solve endless.lp --solution best.sol --json");
    wait_until("a solution", || cluster.get_path("best.sol").exists().then_some(()));
    assert_eq!(solve.stop_with(Signal::INT).expect_json(0)["status"], "running");
    assert_eq!(cluster.run_json("status 1")["status"], "running");
    assert_contains(&cluster.expect_error("delete 1", 2, "conflict"), "shunter cancel 1");

    cluster.run_json("update 1 --time-limit 0.01");
    let stopped = cluster.run_json("wait 1");
    assert_eq!(stopped["status"], "time_limit");
    assert_contains(&cluster.expect_error("update 1 --gap 0.5", 2, "conflict"), "shunter resume 1");
    assert_contains(&cluster.expect_error("resume 1 --time-limit 0.01", 2, "bad_input"), "larger");
    assert_eq!(cluster.run_json("resume 1")["options"]["time_limit"], Value::Null);
    cluster.wait_for_status("1", |job| job["node_count"].as_u64() > stopped["node_count"].as_u64());

    let cancelled = cluster.run_json("cancel 1");
    assert_eq!(cancelled["status"], "cancelled");
    cluster.run_json("solution 1 --solution best.sol");
    assert_eq!(cluster.run_json("check endless.lp best.sol")["objective"], cancelled["objective"]);
    cluster.run_json("delete 1");
    cluster.expect_error("status 1", 2, "unknown_job");
}

#[test]
fn deadline_stops_a_queued_job() {
    let cluster = Cluster::start(1, 0);
    cluster.write_file("small.lp", SMALL_MODEL);
    cluster.run_json("submit small.lp");
    let deadline = jiff::Timestamp::now() + std::time::Duration::from_millis(500);
    assert_eq!(
        cluster.run_json(&format!("solve small.lp --deadline {deadline}"))["status"],
        "time_limit"
    );
    assert!(jiff::Timestamp::now().as_millisecond() >= deadline.as_millisecond());
}

#[test]
fn audit_export_partitions_the_root() {
    let (cluster, knapsack) = (Cluster::start(1, 2), Knapsack::generate(22));
    cluster.write_file("knapsack.lp", &knapsack.format_lp());
    cluster.run_json("solve knapsack.lp --count --audit");
    cluster.run_json("audit 1 --output audit.jsonl");
    let export = cluster.read_file("audit.jsonl");
    let lines: Vec<Value> =
        export.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    cluster.write_file("presolved.mps", lines[0]["presolved_mps"].as_str().unwrap());
    assert!(cluster.run_json("inspect presolved.mps")["column_count"].as_u64() >= Some(22));
    let (mut open_ids, mut count) = (vec![&lines[0]["root_leaf_id"]], 0);
    for line in lines.iter().filter(|line| line["type"] == "refinement") {
        open_ids.swap_remove(open_ids.iter().position(|id| **id == line["leaf_id"]).unwrap());
        for node in line["nodes"].as_array().unwrap() {
            open_ids.extend(node.get("leaf_id"));
            count += node["solution_count"].as_u64().unwrap_or(0);
        }
    }
    assert_eq!((open_ids.len(), count), (0, knapsack.solve_exactly().1));
    assert_eq!(lines.last().unwrap()["refinement_count"], lines.len() - 2);

    cluster.run_json("solve knapsack.lp");
    assert_contains(&cluster.expect_error("audit 2 --output a.jsonl", 2, "bad_input"), "--audit");
}

#[test]
fn job_without_workers_keeps_its_time_limit_but_not_its_deadline() {
    let cluster = Cluster::start(1, 0);
    cluster.write_file("small.lp", SMALL_MODEL);
    let deadline = jiff::Timestamp::now() + std::time::Duration::from_secs(2);
    let job = cluster.run_json(&format!("solve small.lp --time-limit 0.1 --deadline {deadline}"));
    let finished_at: jiff::Timestamp = job["finished_at"].as_str().unwrap().parse().unwrap();
    assert_eq!((&job["status"], &job["elapsed_seconds"]), (&"time_limit".into(), &0.0.into()));
    assert!(finished_at.as_millisecond() >= deadline.as_millisecond(), "{job}");
}
