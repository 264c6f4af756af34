//! `--set`, `shunter settings` and the table of methods.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::{
    cluster::Cluster,
    models::{Knapsack, SMALL_MODEL},
    process::{Sandbox, assert_contains},
};

fn list_names(entries: &Value) -> Vec<&str> {
    entries.as_array().unwrap().iter().map(|entry| entry["name"].as_str().unwrap()).collect()
}

#[test]
fn each_setting_is_listed_once_and_has_a_group() {
    let listing = Sandbox::new().run_json("settings");
    let names = list_names(&listing["settings"]);
    assert_eq!(BTreeSet::from_iter(&names).len(), names.len(), "{names:?}");
    let is_valid = |character: char| matches!(character, 'a'..='z' | '0'..='9' | '_' | '.');
    assert!(names.iter().all(|name| name.contains('.') && name.chars().all(is_valid)), "{names:?}");
    for name in ["presolve.probing", "separator.gomory", "heuristic.rins", "task.improve"] {
        assert!(names.contains(&name), "{name} is missing");
    }
}

#[test]
fn an_unknown_name_or_an_invalid_value_is_refused() {
    let sandbox = Sandbox::new();
    sandbox.write_file("small.lp", SMALL_MODEL);
    for (setting, expected) in [
        ("heuristics.rins=off", "the nearest are heuristic.rins"),
        ("heuristic.rins=2", "expected on or off"),
        ("heuristic.rins", "expected NAME=VALUE"),
    ] {
        let arguments = format!("solve small.lp --set {setting}");
        assert_contains(&sandbox.expect_error(&arguments, 2, "bad_input"), expected);
    }
}

#[test]
fn settings_reach_the_presolve_and_the_search_of_a_cluster() {
    let cluster = Cluster::start(1, 2);
    cluster.run_json("generate rail --variables 5000 --seed 1 --output rail.mps");
    for (settings, expected) in [("", true), ("--set *=off", false)] {
        let job = cluster.run_json(&format!("submit rail.mps {settings}"));
        let job_id = job["job_id"].as_str().unwrap();
        let has_group = |job: &Value, group| {
            let names = job.get("methods").map(list_names).unwrap_or_default();
            names.iter().any(|name| name.starts_with(group))
        };
        let job = cluster.wait_for_status(job_id, |job| {
            has_group(job, "tree.nodes") && (!expected || has_group(job, "heuristic."))
        });
        for group in ["presolve.", "separator.", "heuristic."] {
            assert_eq!(has_group(&job, group), expected, "{group} in {}", job["methods"]);
        }
        cluster.run_json(&format!("cancel {job_id}"));
    }
}

#[test]
fn a_solve_ends_with_the_table_and_a_resumed_one_keeps_its_settings() {
    let (sandbox, knapsack) = (Sandbox::new(), Knapsack::generate(40));
    sandbox.write_file("knapsack.lp", &knapsack.format_lp());
    let outcome = sandbox.run_command("solve knapsack.lp --data-dir data --set tree.restarts=off");
    assert_contains(&outcome.stderr, "THREAD-SECONDS");
    let job = sandbox.run_json("solve knapsack.lp --data-dir data");
    assert_eq!(job["objective"], knapsack.solve_exactly().0);
    assert_eq!(job["options"]["settings"]["tree.restarts"], "off");
    let arguments = "solve knapsack.lp --data-dir data --set tree.restarts=on";
    assert_contains(&sandbox.expect_error(arguments, 2, "bad_input"), "other settings");
}
