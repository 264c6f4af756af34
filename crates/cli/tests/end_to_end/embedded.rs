//! `shunter solve` without a cluster.

use rustix::process::Signal;

use crate::{
    models::{Knapsack, SMALL_MODEL, format_endless_model},
    process::{Process, Sandbox, assert_contains, wait_until},
};

/// Starts an endless solve, and returns when it has committed a solution.
fn start_endless_solve(sandbox: &Sandbox, options: &str) -> Process {
    sandbox.write_file("endless.lp", &format_endless_model());
    let arguments = format!("solve endless.lp --threads 1 --solution best.sol --json {options}");
    let process = sandbox.spawn_command(&arguments);
    wait_until("a solution", || sandbox.get_path("best.sol").exists().then_some(()));
    process
}

#[test]
fn solve_proves_the_optimum_and_removes_its_directory() {
    let sandbox = Sandbox::new();
    sandbox.write_file("small.lp", SMALL_MODEL);
    let job = sandbox.run_json("solve small.lp --solution best.sol");
    assert_eq!(job["status"], "optimal");
    assert_eq!([&job["objective"], &job["bound"], &job["gap"]], [18.0, 18.0, 0.0]);
    assert_eq!(sandbox.read_file("best.sol"), "=obj= 18\nexpress 1\nfreight 1\novertime 1\n");
    assert_eq!(sandbox.get_path("tmp").read_dir().unwrap().count(), 0);
    for field in [
        "job_id node_count open_node_count solution_count phase waiting_reason last_improvement_at",
        "uncertified_bound_count quarantined_leaf_count elapsed_seconds worker_count thread_count",
        "busy_fraction thread_seconds",
    ]
    .into_iter()
    .flat_map(str::split_whitespace)
    {
        assert!(job.get(field).is_some(), "{field} is missing");
    }
}

#[test]
fn every_answer_has_exit_code_0() {
    let sandbox = Sandbox::new();
    sandbox.write_file("small.lp", SMALL_MODEL);
    sandbox.write_file("endless.lp", &format_endless_model());
    sandbox.write_file("none.lp", "Minimize\n x\nSubject To\n odd: 2 x = 3\nGeneral\n x\nEnd\n");
    sandbox.write_file("ray.lp", "Maximize\n x\nSubject To\n c: x - y <= 1\nGeneral\n x\nEnd\n");
    for (arguments, expected) in [
        ("none.lp", "infeasible"),
        ("ray.lp", "unbounded"),
        ("small.lp --cutoff 18", "optimal"),
        ("small.lp --cutoff 18.5", "cutoff"),
        ("endless.lp --time-limit 0.2", "time_limit"),
        ("endless.lp --deadline 2001-01-01T00:00:00Z", "time_limit"),
        ("endless.lp --gap 1", "gap_limit"),
    ] {
        let job = sandbox.run_json(&format!("solve {arguments} --threads 1"));
        assert_eq!(job["status"], expected, "{arguments}");
    }
    let outcome = sandbox.run_command("solve none.lp --require-solution --json");
    assert_eq!(outcome.expect_json(1)["status"], "infeasible");
}

#[test]
fn interrupt_prints_the_best_result_and_how_to_resume() {
    let sandbox = Sandbox::new();
    let outcome = start_endless_solve(&sandbox, "").stop_with(Signal::INT);
    let job = outcome.expect_json(0);
    assert_eq!((&job["status"], &job["is_resumable"]), (&"cancelled".into(), &true.into()));
    assert_eq!(sandbox.run_json("check endless.lp best.sol")["objective"], job["objective"]);

    let directory = sandbox.get_path("tmp").read_dir().unwrap().next().unwrap().unwrap().path();
    let option = format!("--data-dir {}", directory.display());
    assert_contains(&outcome.stderr, &option);
    let resumed =
        sandbox.run_json(&format!("solve endless.lp --threads 1 --time-limit 0.3 {option}"));
    assert_eq!(resumed["status"], "time_limit");
    assert!(resumed["objective"].as_f64().unwrap() <= job["objective"].as_f64().unwrap());
    assert!(resumed["node_count"].as_u64() >= job["node_count"].as_u64());
    assert!(
        resumed["elapsed_seconds"].as_f64().unwrap()
            >= job["elapsed_seconds"].as_f64().unwrap() + 0.29
    );
}

#[test]
fn killed_solve_keeps_its_solution_and_refuses_another_model() {
    let sandbox = Sandbox::new();
    sandbox.write_file("small.lp", SMALL_MODEL);
    let process = start_endless_solve(&sandbox, "--data-dir state");
    assert_contains(
        &sandbox.expect_error("solve endless.lp --data-dir state", 2, "bad_input"),
        "in use",
    );
    process.stop_with(Signal::KILL);
    let objective = sandbox.run_json("check endless.lp best.sol")["objective"].as_f64().unwrap();

    let message = sandbox.expect_error("solve small.lp --data-dir state", 2, "bad_input");
    assert_contains(&message, "different model");
    std::fs::rename(sandbox.get_path("endless.lp"), sandbox.get_path("renamed.lp")).unwrap();
    let job = sandbox.run_json("solve renamed.lp --data-dir state --time-limit 0 --threads 1");
    assert!(job["objective"].as_f64().unwrap() <= objective);
}

#[test]
fn interrupted_count_resumes_to_the_exact_total() {
    let (sandbox, knapsack) = (Sandbox::new(), Knapsack::generate(24));
    sandbox.write_file("knapsack.lp", &knapsack.format_lp());
    let command = "solve knapsack.lp --count --threads 2 --data-dir state";
    sandbox.run_json(&format!("{command} --time-limit 0.05"));
    let job = sandbox.run_json(command);
    assert_eq!(job["status"], "counted");
    assert_eq!(job["solution_count"], knapsack.solve_exactly().1);
    assert_eq!(sandbox.run_json(command)["solution_count"], job["solution_count"]);
}

#[test]
fn smaller_gap_continues_to_the_optimum() {
    let (sandbox, knapsack) = (Sandbox::new(), Knapsack::generate(60));
    sandbox.write_file("knapsack.lp", &knapsack.format_lp());
    let command = "solve knapsack.lp --threads 1 --data-dir state";
    assert_eq!(sandbox.run_json(&format!("{command} --gap 0.2"))["status"], "gap_limit");
    let job = sandbox.run_json(command);
    assert_eq!(job["status"], "optimal");
    assert_eq!(job["objective"], knapsack.solve_exactly().0);
}

#[test]
fn report_and_audit_read_the_directory_of_a_solve() {
    let sandbox = Sandbox::new();
    sandbox.write_file("small.lp", SMALL_MODEL);
    sandbox.expect_error("report 1 --data-dir state", 2, "bad_input");
    let job = sandbox.run_json("solve small.lp --audit --data-dir state");
    sandbox.run_json("report 1 --data-dir state");
    assert_contains(&sandbox.read_file("job-1.html"), job["model"]["hash"].as_str().unwrap());
    sandbox.run_json("audit 1 --data-dir state --output audit.jsonl");
    assert_contains(&sandbox.read_file("audit.jsonl"), r#""objective":-18.0"#);
}

#[test]
fn count_above_64_bits_is_printed_exactly() {
    let sandbox = Sandbox::new();
    let bounds = "Bounds\n x <= 9999999\n y <= 9999999\n z <= 9999999\nGeneral\n x y z\nEnd\n";
    sandbox.write_file("box.lp", &format!("Minimize\n x + y + z\nSubject To\n{bounds}"));
    for command in
        ["solve box.lp --count --data-dir state --json", "recover --data-dir state --json"]
    {
        assert_contains(
            &sandbox.run_command(command).stdout,
            r#""solution_count":1000000000000000000000,"#,
        );
    }
}

#[test]
fn solve_opens_no_network_socket() {
    let sandbox = Sandbox::new();
    let process = start_endless_solve(&sandbox, "");
    let list_tables =
        |name| std::fs::read_to_string(format!("/proc/net/{name}")).unwrap_or_default();
    let tables = ["tcp", "tcp6", "udp", "udp6"].map(list_tables).concat();
    let inodes: Vec<_> = tables.lines().filter_map(|line| line.split_whitespace().nth(9)).collect();
    for entry in std::fs::read_dir(format!("/proc/{}/fd", process.get_pid())).unwrap() {
        let target = std::fs::read_link(entry.unwrap().path()).unwrap_or_default();
        assert!(inodes.iter().all(|inode| target.as_os_str() != &*format!("socket:[{inode}]")));
    }
}
