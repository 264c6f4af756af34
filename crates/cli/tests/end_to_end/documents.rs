//! Runs the shell commands in the documentation.

use std::{os::unix::process::CommandExt, path::Path};

use rustix::process::{Pid, Signal, kill_process_group};

use crate::{
    cluster::Cluster,
    models::SMALL_MODEL,
    process::{Process, Sandbox, assert_contains},
};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// The test has the binary already. The trap stops a cluster that a failed command leaves behind.
const PRELUDE: &str = r#"set -euo pipefail
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
cargo() { [ "$1 $2 $3" = "run --release --" ] && shift 3 && shunter "$@"; }
"#;

/// Runs the `sh` blocks of `page` as one script, and returns its stdout.
fn run_page(sandbox: &Sandbox, page: &str) -> String {
    let text = std::fs::read_to_string(Path::new(REPOSITORY).join(page)).unwrap();
    let blocks = text.split("```sh\n").skip(1).map(|block| block.split_once("```").unwrap().0);
    run_script(sandbox, &blocks.collect::<String>())
}

fn run_script(sandbox: &Sandbox, script: &str) -> String {
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_shunter")).parent().unwrap().display();
    let mut command = sandbox.build_command("bash");
    command.env("PATH", format!("{binary_directory}:{}", std::env::var("PATH").unwrap()));
    command.env("no_proxy", "*").process_group(0);
    let shell = Process::spawn(command.arg("-c").arg(PRELUDE.to_owned() + script));
    let _group = ProcessGroup(Pid::from_raw(shell.get_pid() as i32).unwrap());
    let outcome = shell.wait_for_exit();
    assert_eq!(outcome.exit_code, Some(0), "{}\n{}", outcome.stdout, outcome.stderr);
    outcome.stdout
}

/// Kills the processes of a script that timed out.
struct ProcessGroup(Pid);

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let _ = kill_process_group(self.0, Signal::KILL);
        }
    }
}

#[test]
fn readme_commands_solve_the_examples() {
    let sandbox = Sandbox::new();
    std::os::unix::fs::symlink(format!("{REPOSITORY}/examples"), sandbox.get_path("examples"))
        .unwrap();
    assert_contains(&run_page(&sandbox, "README.md"), "Objective  12847\nBound      12847\n");
    assert_eq!(sandbox.run_json("check examples/knapsack.mps knapsack.sol")["feasible"], true);
}

#[test]
fn weekly_example_keeps_the_published_duties() {
    let sandbox = Sandbox::new();
    assert_duties_are_kept(&sandbox, &run_page(&sandbox, "docs/user/weekly-example.md"));
    assert_scenarios_are_reported(&sandbox);
    assert_infeasible_week_is_explained(&sandbox);
}

// The scripts are the commands of that page in each release. Never edit them.

#[test]
fn weekly_example_of_925faed_runs() {
    run_released_example(include_str!("../data/weekly-examples/925faed.sh"));
}

/// Commit d1d5aa71 has the same commands.
#[test]
fn weekly_example_of_6533434_runs() {
    let sandbox = run_released_example(include_str!("../data/weekly-examples/6533434.sh"));
    assert_infeasible_week_is_explained(&sandbox);
}

/// Commit d8c2bbeb has the same commands.
#[test]
fn weekly_example_of_a52680ba_runs() {
    let sandbox = run_released_example(include_str!("../data/weekly-examples/a52680ba.sh"));
    assert_scenarios_are_reported(&sandbox);
    assert_infeasible_week_is_explained(&sandbox);
}

fn run_released_example(script: &str) -> Sandbox {
    let sandbox = Sandbox::new();
    assert_duties_are_kept(&sandbox, &run_script(&sandbox, script));
    sandbox
}

#[track_caller]
fn assert_duties_are_kept(sandbox: &Sandbox, stdout: &str) {
    assert_eq!(stdout.matches("Feasible.").count(), 2);
    let (model, plan) = (sandbox.read_file("changed.mps"), sandbox.read_file("changed.sol"));
    let published = sandbox.read_file("published.sol");
    let is_in_model = |line: &&str| model.contains(line.split(' ').next().unwrap());
    let kept_duties: Vec<_> = published.lines().filter(is_in_model).collect();
    assert!(!kept_duties.is_empty());
    kept_duties.iter().for_each(|line| assert_contains(&plan, line));
}

fn assert_scenarios_are_reported(sandbox: &Sandbox) {
    assert_contains(&sandbox.read_file("changed.html"), "Changes from the starting plan");
    assert_contains(&sandbox.read_file("scenarios.txt"), "no E64 leases");
    assert_contains(&sandbox.read_file("events.txt"), "dispatch  submitted");
}

fn assert_infeasible_week_is_explained(sandbox: &Sandbox) {
    assert_contains(&sandbox.read_file("conflict.txt"), "fleet_");
    assert_contains(&sandbox.read_file("violations.txt"), "power_");
}

#[test]
fn curl_example_submits_a_job() {
    let cluster = Cluster::start(3, 1);
    cluster.write_file("model.mps", SMALL_MODEL);
    assert_contains(&run_page(&cluster, "docs/user/http-api.md"), r#""request_id":"week-12""#);
    assert_eq!(cluster.run_json("wait 1")["objective"], 18.0);
}
