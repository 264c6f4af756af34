//! Repeated requests, and starts that come with a request that stops the job.

use reqwest::{Method, blocking::multipart::Form};
use serde_json::{Value, json};

use crate::{
    access::Replica,
    cluster::Cluster,
    models::Knapsack,
    process::{Sandbox, assert_contains},
};

/// The optimum is 3. Without workers, only starts give its jobs a solution.
const MODEL: &str = "min\n 5 old + 3 new\nst\n one: old + new = 1\nbin\n old new\nend\n";

fn write_files(sandbox: &Sandbox) {
    sandbox.write_file("model.lp", MODEL);
    sandbox.write_file("old.sol", "old 1\nnew 0\n");
    sandbox.write_file("new.sol", "old 0\nnew 1\n");
    assert!(sandbox.build_command("gzip").arg("new.sol").status().unwrap().success());
}

#[test]
fn repeated_command_takes_effect_once() {
    let cluster = Cluster::start(3, 0);
    write_files(&cluster);
    cluster.run_json("submit model.lp");
    cluster.run_json("update 1 --time-limit 60 --request-id short");
    cluster.run_json("cancel 1 --request-id stop");
    cluster.expect_error("update 1 --gap 0.5 --request-id late", 2, "conflict");
    cluster.run_json("resume 1 --time-limit 600");
    cluster.expect_error("update 1 --gap 0.5 --request-id late", 2, "conflict");
    cluster.expect_error("update 1 --time-limit 61 --request-id short", 2, "conflict");
    cluster.run_json("update 1 --time-limit 60 --request-id short");
    for index in 0..3 {
        let request =
            Replica::new(&cluster, index).build_request(Method::POST, "/v1/jobs/1/cancel");
        assert_eq!(request.header("Shunter-Request-Id", "stop").send().unwrap().status(), 200);
    }
    let job = cluster.run_json("status 1");
    let limits = json!([job["status"], job["options"]["time_limit"], job["options"]["gap"]]);
    assert_eq!(limits, json!(["running", 600.0, 0.0]));

    // The leader refuses this one before it reaches the ledger.
    let early_update = "update 2 --start old.sol --request-id early";
    cluster.expect_error(early_update, 2, "unknown_job");
    cluster.run_json("submit model.lp");
    cluster.expect_error(early_update, 2, "unknown_job");

    cluster.run_json("cancel 1");
    cluster.run_json("delete 1 --request-id remove");
    cluster.run_json("delete 1 --request-id remove");
    cluster.expect_error("delete 1", 2, "unknown_job");
}

#[test]
fn retry_of_a_submit_does_not_depend_on_its_start_job() {
    let cluster = Cluster::start(1, 0);
    write_files(&cluster);
    cluster.run_json("submit model.lp --start old.sol");
    let submits = [
        "submit model.lp --start-job 1 --change-penalty 7 --request-id penalty",
        "submit model.lp --start-job 1 --request-id plain",
    ];
    let list_job_ids = || submits.map(|submit| cluster.run_json(submit)["job_id"].clone());
    assert_eq!(list_job_ids(), ["2", "3"]);
    assert_eq!(cluster.run_json("update 1 --start new.sol.gz")["objective"], 3.0);
    assert_eq!(list_job_ids(), ["2", "3"]);
    cluster.run_json("cancel 1");
    cluster.run_json("delete 1");
    assert_eq!(list_job_ids(), ["2", "3"]);

    cluster.expect_error(&submits[0].replace("penalty 7", "penalty 8"), 2, "conflict");
    cluster.write_file("model.lp", &MODEL.replace("5 old", "6 old"));
    for submit in submits {
        cluster.expect_error(submit, 2, "conflict");
    }
}

#[test]
fn start_is_tried_beside_the_solution_of_the_start_job() {
    let cluster = Cluster::start(1, 0);
    write_files(&cluster);
    cluster.run_json("submit model.lp --start old.sol");
    let form = Form::new()
        .text("options", r#"{"start_job": "1", "change_penalty": 7}"#)
        .text("model", MODEL)
        .text("start", "old 0\nnew 1\n");
    let request = Replica::new(&cluster, 0).build_request(Method::POST, "/v1/jobs");
    let job: Value = request.multipart(form).send().unwrap().json().unwrap();
    assert_eq!(job["objective"], 3.0);
}

#[test]
fn local_solve_that_has_reached_its_gap_takes_a_better_start() {
    let sandbox = Sandbox::new();
    let knapsack = Knapsack::generate(27);
    sandbox.write_file("model.lp", &knapsack.format_lp());
    sandbox.run_json("solve model.lp --solution best.sol");
    let first = sandbox.run_json("solve model.lp --gap 0.5 --threads 1 --data-dir state");
    assert!(first["objective"].as_f64() < Some(knapsack.solve_exactly().0), "{first}");
    let second = sandbox.run_json(
        "solve model.lp --gap 0.5 --threads 1 --data-dir state --start best.sol --solution best.sol",
    );
    assert_eq!(second["objective"], knapsack.solve_exactly().0);
    assert_eq!(second["start"]["outcome"], "accepted");
    assert_eq!(sandbox.run_json("check model.lp best.sol")["objective"], second["objective"]);
}

#[test]
fn early_refusal_of_a_large_body_arrives_through_every_replica() {
    let cluster = Cluster::start(3, 0);
    let content = "* padding\n".repeat(3 << 20);
    for index in (0..3).cycle().take(9) {
        let request = Replica::new(&cluster, index).build_request(Method::POST, "/v1/jobs");
        let response = request.multipart(Form::new().text("file", content.clone())).send().unwrap();
        assert_eq!(response.status(), 400);
        assert_contains(&response.text().unwrap(), "is unknown or repeated");
    }
}

#[test]
fn long_poll_on_any_replica_ends_with_the_change() {
    let cluster = Cluster::start(3, 0);
    write_files(&cluster);
    let job = cluster.run_json("submit model.lp");
    let path = format!("/v1/jobs/1?revision={}", job["revision"].as_str().unwrap());
    let polls = Vec::from_iter((0..3).map(|index| {
        let (replica, path) = (Replica::new(&cluster, index), path.clone());
        std::thread::spawn(move || {
            let response = replica.build_request(Method::GET, &path).send().unwrap();
            response.json::<Value>().unwrap()["objective"].clone()
        })
    }));
    cluster.run_json("update 1 --start old.sol");
    assert!(polls.into_iter().all(|poll| poll.join().unwrap() == 5.0));
}

#[test]
fn result_files_replace_no_input_that_a_repeated_command_needs() {
    let (sandbox, cluster) = (Sandbox::new(), Cluster::start(1, 1));
    write_files(&sandbox);
    write_files(&cluster);
    for options in [
        "--start old.sol --change-penalty 1 --solution ./old.sol",
        "--fix old.sol --solution old.sol",
        "--start old.sol --violations old.sol",
        "--fix old.sol --conflict old.sol",
    ] {
        sandbox.expect_error(&format!("solve model.lp {options}"), 2, "bad_input");
        cluster.expect_error(&format!("solve model.lp --request-id a {options}"), 2, "bad_input");
    }
    sandbox.run_json("solve model.lp --start old.sol --solution old.sol");
    cluster.run_json("solve model.lp --start old.sol --change-penalty 0.5 --solution old.sol");
    assert_eq!(
        [sandbox.read_file("old.sol"), cluster.read_file("old.sol")],
        ["=obj= 3\nnew 1\n"; 2]
    );
}

#[test]
fn repeated_solve_may_omit_audit_but_not_add_it() {
    let sandbox = Sandbox::new();
    write_files(&sandbox);
    sandbox.run_json("solve model.lp --time-limit 0 --data-dir plain");
    sandbox.expect_error("solve model.lp --audit --data-dir plain", 2, "bad_input");
    sandbox.run_json("solve model.lp --time-limit 0 --audit --data-dir audited");
    assert_eq!(sandbox.run_json("solve model.lp --data-dir audited")["status"], "optimal");
    sandbox.run_json("audit 1 --data-dir audited --output proof.jsonl");
}

#[test]
fn count_that_ends_with_its_first_checkpoint_has_a_solution() {
    let sandbox = Sandbox::new();
    sandbox.write_file("model.lp", &Knapsack::generate(12).format_lp());
    for _ in 0..30 {
        sandbox.run_json("solve model.lp --count --threads 1 --require-solution");
    }
}
