//! How a node ends, and which limits of the process it follows.

use serde_json::Value;

use crate::{
    cluster::Cluster,
    models::{SMALL_MODEL, format_endless_model},
    process::{Outcome, Process, Sandbox, assert_contains},
};

/// Runs `shunter ARGUMENTS` after the shell command `setup`.
fn run_in_shell(sandbox: &Sandbox, setup: &str, arguments: &str) -> Outcome {
    let script = format!("{setup}; exec \"$0\" {arguments}");
    let mut command = sandbox.build_command("sh");
    Process::spawn(command.args(["-c", &script, env!("CARGO_BIN_EXE_shunter")])).wait_for_exit()
}

#[test]
fn idle_timeout_ends_a_worker_whose_cluster_stops_during_a_job() {
    let mut cluster = Cluster::start(1, 0);
    cluster.write_file("endless.lp", &format_endless_model());
    cluster.run_json("submit endless.lp");
    let worker = cluster.spawn_command("worker --threads 1 --exit-when-idle 5");
    cluster.wait_for_status("1", |job| job["objective"].is_number());
    cluster.kill_node(0);
    let outcome = worker.wait_for_exit();
    assert_eq!(outcome.exit_code, Some(0));
    assert_contains(&outcome.stderr, "suspending the search");
    assert_contains(&outcome.stderr, "no leader within the idle timeout");
}

#[test]
fn worker_with_foreign_credentials_fails() {
    let cluster = Cluster::start(3, 0);
    cluster.run_json("init --coordinators 127.0.0.1:1 --output other");
    // First the worker refuses the coordinators' certificates, and then they refuse the worker's.
    for name in ["cluster.toml", "credentials/ca.pem"] {
        cluster
            .write_file(&format!("other/{name}"), &cluster.read_file(&format!("cluster/{name}")));
        let command = "worker --threads 1 --cluster other/cluster.toml";
        assert_contains(&cluster.expect_error(command, 2, "unauthorized"), "worker.pem");
    }
}

#[test]
fn file_size_limit_gives_an_error_that_names_the_file() {
    let mut cluster = Cluster::start(1, 0);
    cluster.kill_node(0);
    cluster.write_file("small.lp", SMALL_MODEL);
    let coordinator = shlex::try_join(cluster.nodes[0].argv[1..].iter().map(String::as_str));
    for arguments in [&coordinator.unwrap(), "solve small.lp --data-dir data"] {
        let outcome = run_in_shell(&cluster, "ulimit -f 0", arguments);
        assert_eq!(outcome.exit_code, Some(1), "{outcome:?}");
        assert_contains(&outcome.stderr, "log: File too large");
    }
}

#[test]
fn local_solve_has_the_memory_limit_of_a_worker() {
    let cluster = Cluster::start(1, 0);
    cluster.write_file("small.lp", SMALL_MODEL);
    let limits = ["solve small.lp", "worker --exit-when-idle 0"].map(|command| {
        let arguments = format!("{command} --threads 1 --log-format json");
        let log = run_in_shell(&cluster, "export SHUNTER_LOG=shunter=info", &arguments).stderr;
        let line = log.lines().find(|line| line.contains("worker started")).expect(&log);
        serde_json::from_str::<Value>(line).unwrap()["memory_limit_bytes"].as_u64().expect(line)
    });
    assert_eq!(limits[0], limits[1]);
}

#[test]
fn fatal_error_of_a_node_is_a_line_of_its_json_log() {
    let sandbox = Sandbox::new();
    for command in ["worker", "coordinator --id 1 --data-dir data"] {
        let arguments = format!("{command} --cluster missing.toml --log-format json");
        let outcome = run_in_shell(&sandbox, "export SHUNTER_LOG=shunter_root=debug", &arguments);
        let line: Value = serde_json::from_str(&outcome.stderr).expect(&outcome.stderr);
        assert_eq!((outcome.exit_code, &line["level"]), (Some(2), &"ERROR".into()));
        assert_contains(line["message"].as_str().unwrap(), "missing.toml");
    }
}
