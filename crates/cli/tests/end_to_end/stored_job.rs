//! A data directory with an unfinished job, which later versions must still be able to finish.

use crate::{
    models::Knapsack,
    process::{Sandbox, assert_contains},
};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/unfinished-job");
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

#[test]
fn stored_count_resumes_to_the_exact_total() {
    let sandbox = Sandbox::new();
    let knapsack = write_model(&sandbox);
    copy_directory(&sandbox, FIXTURE, "state");
    let outcome = sandbox.run_command(&format!("{SOLVE_COMMAND} --json"));
    let job = outcome.expect_json(0);
    assert_contains(&outcome.stderr, "Resuming after");
    assert_eq!(job["status"], "counted");
    assert_eq!(job["solution_count"], knapsack.solve_exactly().1);
}

#[test]
#[ignore = "rewrites the fixture; run it only together with a new STORAGE_FORMAT_VERSION"]
fn write_fixture() {
    let sandbox = Sandbox::new();
    write_model(&sandbox);
    loop {
        let job = sandbox.run_json(&format!("{SOLVE_COMMAND} --time-limit 0.1"));
        assert_eq!(job["status"], "time_limit", "the count ended before it could be stored");
        if job["solution_count"].as_u64() > Some(0) && job["open_node_count"].as_u64() > Some(4) {
            break;
        }
    }
    let _ = std::fs::remove_dir_all(FIXTURE);
    copy_directory(&sandbox, "state", FIXTURE);
}
