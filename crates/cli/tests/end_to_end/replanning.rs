//! Relaxed rows, whole conflicts, change penalties and logical constraints.

use serde_json::json;

use crate::{
    cluster::Cluster,
    models::SMALL_MODEL,
    process::{Sandbox, assert_contains},
};

const LOGIC_MODEL: &str = include_str!("../../../shared/model/tests/data/writers/gurobi_logic.lp");

/// Runs `test` with a local solve, and with a cluster.
fn run_in_both_modes(test: impl Fn(&Sandbox)) {
    test(&Sandbox::new());
    test(&Cluster::start(3, 1));
}

/// 150 trips, with the costs 1 to 150, need one of 30 vehicles each.
fn format_fleet_model() -> String {
    let format_all =
        |format_trip: fn(usize) -> String| String::from_iter((1..=150).map(format_trip));
    format!(
        "min\n{}\nst\n unrelated: a + b <= 1\n{} fleet: {} <= 30\nbin\n{}\nend\n",
        format_all(|trip| format!(" + {trip} run_{trip}")),
        format_all(|trip| format!(" cover[{trip}]: run_{trip} = 1\n")),
        format_all(|trip| format!(" + run_{trip}")),
        format_all(|trip| format!(" run_{trip}")),
    )
}

#[test]
fn infeasible_model_gives_a_whole_conflict_and_a_relaxed_plan() {
    run_in_both_modes(|sandbox| {
        sandbox.write_file("fleet.lp", &format_fleet_model());
        let job = sandbox.run_json("solve fleet.lp --conflict conflict.txt");
        assert!(job["detail"].as_str().unwrap().ends_with(" more"), "{job}");
        let conflict = sandbox.read_file("conflict.txt");
        assert!(conflict.matches("cover[").count() > 30, "{conflict}");
        assert!(conflict.contains("fleet\n") && !conflict.contains("unrelated"), "{conflict}");

        let job = sandbox.run_json(
            "solve fleet.lp --relax-rows 'cover[*]' --solution plan.sol --violations rows.txt \
             --conflict conflict.txt",
        );
        let plan = &job["plan"];
        assert_eq!((&plan["true_cost"], &plan["violated_row_count"]), (&json!(465.0), &json!(120)));
        assert_eq!(job["objective"], 465.0);
        let expected = json!({
            "name": "cover[31]", "violation": 1.0, "activity": 0.0, "limit": 1.0, "penalty": 0.0,
        });
        assert_eq!(plan["violated_rows"][0], expected);
        let rows = String::from_iter((31..=150).map(|trip| format!("cover[{trip}] -1\n")));
        let runs = String::from_iter((1..=30).map(|trip| format!("run_{trip} 1\n")));
        assert_eq!(sandbox.read_file("rows.txt"), rows);
        assert_eq!(sandbox.read_file("plan.sol"), format!("=obj= 465\n{runs}"));
        assert_eq!(sandbox.read_file("conflict.txt"), "");

        let outcome =
            sandbox.run_command("solve fleet.lp --relax-rows '*=500' --relax-rows fleet=2");
        assert_contains(&outcome.stdout, "fleet: 150 instead of at most 30");
        sandbox.expect_error("solve fleet.lp --relax-rows cover", 2, "bad_input");
        sandbox.expect_error("solve fleet.lp --conflict fleet.lp", 2, "bad_input");
    });
}

#[test]
fn change_penalty_trades_cost_for_stability() {
    run_in_both_modes(|sandbox| {
        let model = "min 5 old + 3 new + 2 crews\nst\n old + new = 1\n crews >= 1\nbin\n old new\ngen\n crews\nend";
        sandbox.write_file("week.lp", model);
        sandbox.write_file("plan.csv", "name;value\r\nold;1\r\nnew;0\r\ncrews;4\r\n");
        for (penalty, true_cost, change_count) in [(0.0, 5.0, 5), (1.5, 7.0, 3), (3.0, 13.0, 0)] {
            let job = sandbox
                .run_json(&format!("solve week.lp --start plan.csv --change-penalty {penalty}"));
            assert_eq!(job["objective"], true_cost + penalty * f64::from(change_count));
            assert_eq!(job["plan"]["true_cost"], true_cost);
            assert_eq!(job["plan"]["change_count"], change_count);
            assert_eq!(
                (&job["start"]["outcome"], &job["warnings"]),
                (&json!("accepted"), &json!([]))
            );
        }
        let message = sandbox.expect_error("solve week.lp --change-penalty 1", 2, "bad_input");
        assert_contains(&message, "needs start");
    });
}

#[test]
fn plan_and_conflict_survive_a_failover() {
    let mut cluster = Cluster::start(3, 1);
    cluster.write_file("small.lp", SMALL_MODEL);
    cluster.write_file("changed.lp", &SMALL_MODEL.replace("4 local", "40 local"));
    cluster.write_file("fleet.lp", &format_fleet_model());
    cluster.run_json("solve small.lp");
    cluster.run_json("submit changed.lp --start-job 1 --change-penalty 100");
    cluster.run_json("solve fleet.lp --conflict before.txt");
    cluster.kill_node(cluster.find_leader());
    cluster.run_json("wait 3 --conflict after.txt");
    assert_eq!(cluster.read_file("after.txt"), cluster.read_file("before.txt"));
    let plan = &cluster.run_json("status 2")["plan"];
    assert_eq!((&plan["true_cost"], &plan["change_count"]), (&json!(18.0), &json!(0)));
}

#[test]
fn logical_constraints_are_solved_checked_and_converted() {
    run_in_both_modes(|sandbox| {
        sandbox.write_file("logic.lp", LOGIC_MODEL);
        assert_eq!(sandbox.run_json("inspect logic.lp")["indicator_count"], 2);
        let job = sandbox.run_json("solve logic.lp --solution best.sol");
        assert_eq!((&job["objective"], &job["model"]["column_count"]), (&json!(-22.0), &json!(11)));
        assert_eq!(sandbox.run_json("check logic.lp best.sol")["objective"], -22.0);
        sandbox.run_json("convert logic.lp logic.mps");
        let job = sandbox.run_json("solve logic.mps --start best.sol");
        assert_eq!(
            (&job["objective"], &job["start"]["outcome"]),
            (&json!(-22.0), &json!("accepted"))
        );

        sandbox.write_file("wrong.sol", "=obj= 0\nload 2\np 1\nr 1\nbatch 1\n");
        let result = sandbox.run_command("check logic.lp wrong.sol --json").expect_json(1);
        let kinds = result["violations"].as_array().unwrap().iter().map(|entry| &entry["kind"]);
        assert_eq!(Vec::from_iter(kinds), ["indicator", "sos", "semicontinuous"]);
        let message = sandbox.expect_error("solve logic.lp --relax-rows total", 2, "bad_input");
        assert_contains(&message, "variable load needs a finite upper bound");

        let model =
            "min\nbounds\n 2 <= a <= 4\n b <= 5\ngen\n a b\nsemi\n a\nsos\n S1:: a:1 b:2\nend";
        sandbox.write_file("count.lp", model);
        assert_eq!(sandbox.run_json("solve count.lp --count")["solution_count"], 9);
    });
}
