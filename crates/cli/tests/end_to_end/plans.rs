//! Starting solutions, fixings, replacements and the report.

use serde_json::json;

use crate::{
    cluster::Cluster,
    models::{SMALL_MODEL, format_endless_model},
    process::{Sandbox, assert_contains},
};

#[test]
fn fix_sets_only_the_listed_variables() {
    let sandbox = Sandbox::new();
    sandbox.write_file("small.lp", SMALL_MODEL);
    sandbox.write_file("fix.sol", "=obj= 0\nlocal 1\nwithdrawn 1\n");
    let job = sandbox.run_json("solve small.lp --fix fix.sol");
    assert_eq!((&job["objective"], &job["model"]["fixed_count"]), (&json!(17.0), &json!(1)));
    assert_contains(job["warnings"][0].as_str().unwrap(), "withdrawn");

    for (text, expected) in [
        ("local 2\n", "cannot fix local at 2"),
        ("local 0.5\n", "expected an integer"),
        ("withdrawn 1\n", "none of the listed names"),
    ] {
        sandbox.write_file("fix.sol", text);
        let message = sandbox.expect_error("solve small.lp --fix fix.sol", 2, "bad_file");
        assert_contains(&message, expected);
    }
}

#[test]
fn stale_start_is_reported_and_does_not_change_the_optimum() {
    let sandbox = Sandbox::new();
    sandbox.write_file("small.lp", SMALL_MODEL);
    sandbox.write_file("stale.sol", "express 1\nfreight 1\nlocal 1\nwithdrawn 1\n");
    let job = sandbox.run_json("solve small.lp --start stale.sol");
    assert_eq!(job["objective"], 18.0);
    let expected = json!({
        "matched_count": 3, "unknown_name_count": 1, "unknown_names": ["withdrawn"],
        "undecided_count": 1, "violated_row_count": 1, "violated_rows": ["hours"],
        "violated_column_count": 0,
    });
    assert_eq!(job["start"]["match"], expected);
    assert!(["repaired", "ignored"].contains(&job["start"]["outcome"].as_str().unwrap()), "{job}");

    sandbox.write_file("positional.sol", "x1 1\nx2 0\n");
    assert_contains(
        &sandbox.run_command("solve small.lp --start positional.sol").stderr,
        "positional (x1",
    );
}

#[test]
fn partial_start_is_repaired() {
    let cluster = Cluster::start(1, 1);
    cluster.write_file("endless.lp", &format_endless_model());
    cluster.write_file("partial.sol", "item_0 1\nitem_1 0\n");
    cluster.run_json("submit endless.lp --start partial.sol");
    let job = cluster.wait_for_status("1", |job| job["start"]["outcome"] != "pending");
    assert_eq!(job["start"]["outcome"], "repaired");
}

#[test]
fn feasible_start_is_committed_without_workers_and_passed_to_a_replacement() {
    let cluster = Cluster::start(1, 0);
    cluster.write_file("small.lp", SMALL_MODEL);
    cluster.write_file("changed.lp", &SMALL_MODEL.replace("4 local", "5 local"));
    cluster.write_file("poor.sol", "=obj= 7\nlocal 1\n");
    cluster.write_file("better.sol", "=obj= 14\nlocal 1\nfreight 1\n");
    let job = cluster.run_json("submit small.lp --start poor.sol");
    assert_eq!((&job["objective"], &job["start"]["outcome"]), (&json!(7.0), &json!("accepted")));
    assert_eq!(cluster.run_json("update 1 --start better.sol")["objective"], 14.0);
    assert_eq!(cluster.run_json("update 1 --start poor.sol")["objective"], 14.0);

    cluster.run_json("submit small.lp");
    let name = "<script>alert(1)</script>";
    let job =
        cluster.run_json(&format!("submit changed.lp --start-job 1 --replace --name '{name}'"));
    assert_eq!((&job["status"], &job["objective"]), (&json!("running"), &json!(15.0)));
    assert_eq!(cluster.run_json("status 2")["status"], "queued");
    let replaced = cluster.run_json("status 1");
    assert_eq!(
        (&replaced["status"], &replaced["is_resumable"]),
        (&json!("cancelled"), &json!(true))
    );

    let _worker = cluster.spawn_node("worker --threads 1");
    cluster.run_json("wait 3");
    cluster.run_json("report 3");
    let report = cluster.read_file("job-3.html");
    assert_contains(&report, job["model"]["hash"].as_str().unwrap());
    assert_contains(
        &report,
        r#">express</td><td data-label="Start">0</td><td data-label="Solution">1</td>"#,
    );
    assert_contains(&report, "alert(1)");
    assert!(!report.contains("<script") && !report.contains("://"));
}

#[test]
fn start_that_undercuts_the_bound_by_tolerance_is_not_accepted_as_given() {
    let cluster = Cluster::start(1, 1);
    let model = format_endless_model().replace("cost:", "cost: 1e10 amount");
    let model = model.replace("Subject To\n", "Subject To\n demand: amount >= 1\n");
    cluster.write_file("endless.lp", &model);
    cluster.run_json("submit endless.lp");
    cluster.wait_for_status("1", |job| {
        job["objective"].is_number() && job["bound"].as_f64() > Some(1e10 - 1e3)
    });
    cluster.run_json("solution 1 --solution best.sol");
    let solution = cluster.read_file("best.sol");
    assert_contains(&solution, "amount 1\n");
    cluster.write_file("start.sol", &solution.replace("amount 1\n", "amount 0.9999995\n"));
    cluster.run_json("update 1 --start start.sol");
    let job = cluster.wait_for_status("1", |job| job["start"]["outcome"] != "pending");
    assert_eq!(job["start"]["outcome"], "repaired");
    assert_contains(&job["start"].to_string(), "uses the feasibility tolerance");
    assert!(job["objective"].as_f64() >= Some(1e10), "{job}");
}

#[test]
fn start_that_gains_from_the_tolerance_is_solved_again_without_a_bound() {
    let cluster = Cluster::start(1, 1);
    let model = format_endless_model().replace("cost:", "cost: 1e8 amount");
    let model = model.replace("Subject To\n", "Subject To\n demand: 1e-4 amount >= 1e-4\n");
    cluster.write_file("endless.lp", &model);
    cluster.run_json("submit endless.lp");
    cluster.wait_for_status("1", |job| job["objective"].is_number());
    cluster.run_json("solution 1 --solution best.sol");
    let solution = cluster.read_file("best.sol");
    assert_contains(&solution, "amount 1\n");
    cluster.write_file("start.sol", &solution.replace("amount 1\n", "amount 0.995\n"));
    for (job_id, command) in [("1", "update 1"), ("2", "submit endless.lp")] {
        cluster.run_json(&format!("{command} --start start.sol"));
        let job = cluster.wait_for_status(job_id, |job| job["start"]["outcome"] != "pending");
        assert_eq!(job["start"]["outcome"], "repaired");
        assert_contains(&job["start"].to_string(), "uses the feasibility tolerance");
        assert!(job["objective"].as_f64() >= Some(1e8), "{job}");
        cluster.run_json(&format!("cancel {job_id}"));
    }
}

#[test]
fn start_that_gains_from_the_tolerance_through_further_rows_is_not_the_optimum() {
    let cluster = Cluster::start(1, 1);
    let rows = "a: 1e-4 x >= 1e-4\n b: y - 1e4 x >= -9999\n c: z - 1e3 y >= 0\n d: n + z >= 2";
    cluster
        .write_file("chain.lp", &format!("Min\n z + n\nSubject To\n {rows}\nGenerals\n n\nEnd\n"));
    for start in ["x 0.99995\ny 0.5\nz 500\nn 0\n", "x 0.999995\ny 0.95\nz 950\nn 0\n"] {
        cluster.write_file("start.sol", start);
        let job = cluster.run_json("submit chain.lp --start start.sol");
        assert_eq!(job["start"]["outcome"], "repaired");
        assert!((job["objective"].as_f64().unwrap() - 1000.0).abs() < 1e-6, "{job}");
    }
}
