//! The canonical model, as the commands show it.

use serde_json::json;

use crate::process::{Sandbox, assert_contains};

/// The three shares fall short of 1 by 2e-6, and their allowances cover 1.5e-6.
const SHARE_MODEL: &str = "Min\n a + b + c\nSubject To\n total: a + b + c = 1\n limit_a: a <= 0.333333\n \
    limit_b: b <= 0.333333\n limit_c: c <= 0.333332\nEnd\n";

fn create_sandbox(model: &str) -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.write_file("model.lp", model);
    sandbox
}

#[test]
fn feasibility_tolerance_replaces_the_allowances() {
    let sandbox = create_sandbox(SHARE_MODEL);
    sandbox.write_file("thirds.lp", &SHARE_MODEL.replace("0.333332", "0.333333"));
    for (arguments, expected) in [
        ("model.lp --feasibility-tolerance 1e-6", "optimal"),
        ("thirds.lp --data-dir job", "optimal"),
        ("thirds.lp --feasibility-tolerance 0", "infeasible"),
    ] {
        let job = sandbox.run_json(&format!("solve --threads 1 {arguments}"));
        assert_eq!(job["status"], expected, "{arguments}");
    }
    let command = "solve thirds.lp --data-dir job --feasibility-tolerance 0";
    assert_contains(&sandbox.expect_error(command, 2, "bad_input"), "--feasibility-tolerance");
}

#[test]
fn detail_names_the_option_only_for_a_small_conflict() {
    for (side, expected) in [("0.333332", true), ("0.222222", false)] {
        let sandbox = create_sandbox(&SHARE_MODEL.replace("0.333332", side));
        let job = sandbox.run_json("solve model.lp --threads 1");
        let detail = job["detail"].as_str().unwrap();
        assert_eq!(job["status"], "infeasible");
        assert_contains(detail, "limit_c");
        assert_eq!(detail.contains("--feasibility-tolerance"), expected, "{detail}");
    }
}

#[test]
fn check_decides_a_fixing_of_every_variable() {
    let sandbox = create_sandbox("Min\n x + y\nSubject To\n limit: x + y <= 1.5\nEnd\n");
    for (value, exit_code, expected) in [(1.500001, 0, "optimal"), (1.500002, 1, "infeasible")] {
        sandbox.write_file("plan.sol", &format!("x {value}\ny 0\n"));
        let report = sandbox.run_command("check model.lp plan.sol --json").expect_json(exit_code);
        assert_eq!(report["satisfies_canonical_model"], false);
        assert_eq!(report["canonical_violations"][0]["name"], "limit");
        let job = sandbox.run_json("solve model.lp --threads 1 --fix plan.sol");
        assert_eq!(job["status"], expected);
        assert_contains(job["detail"].as_str().unwrap(), "`shunter check` decides");
    }
}

#[test]
fn inspect_and_status_summarize_the_allowances() {
    let sandbox = create_sandbox(SHARE_MODEL);
    let summary = sandbox.run_json("inspect model.lp");
    assert_eq!(
        summary["allowances"],
        json!({"row_count": 3, "column_count": 0, "maximum": 4.99e-7})
    );
    let job = sandbox.run_json("solve model.lp --threads 1");
    assert_eq!(job["model"]["allowance_names"], json!(["limit_a", "limit_b", "limit_c"]));
}

#[test]
fn relaxed_row_reports_its_literal_side_and_is_charged_beyond_its_allowance() {
    let sandbox =
        create_sandbox("Min\n x\nSubject To\n need: x >= 2.666667\nBounds\n x <= 2\nEnd\n");
    let job = sandbox.run_json("solve model.lp --threads 1 --relax-rows need=10");
    let row = &job["plan"]["violated_rows"][0];
    assert_eq!(row["limit"], 2.666667);
    assert!((row["violation"].as_f64().unwrap() - 0.666666501).abs() < 1e-12, "{row}");
}
