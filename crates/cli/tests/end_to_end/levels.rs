//! Objective levels: `--relax-rows` without a penalty gives the least violation, and then the least cost.

use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    cluster::Cluster,
    process::{Sandbox, assert_contains, wait_until},
};

const COLUMN_COUNT: usize = 14;
/// The least violation is 2, and then the least cost is 26. Without `demand`, it is 0.
const SHORT_MODEL: &str = "min\n 5 own + 7 hired + 3 spare\nst\n demand: own + hired + spare >= 8\n \
    fleet: own + hired + spare <= 6\nbounds\n spare <= 2\ngenerals\n own hired spare\nend\n";

type Row = [i64; COLUMN_COUNT];

/// A binary model with a hard row, a row with the penalty 3, and three equations without a penalty.
struct Sample {
    costs: Row,
    /// -1 for a maximization.
    sign: i64,
    rows: [(Row, i64); 5],
    /// The equations are written in units of its inverse.
    divisor: f64,
    /// The bits of the start. Each change costs 2, and the first column is fixed at 0.
    start: Option<u32>,
}

fn format_terms(coefficients: &[i64], divisor: f64) -> String {
    let terms = coefficients.iter().enumerate();
    terms.map(|(column, &value)| format!(" {:+} x{column}", value as f64 / divisor)).collect()
}

fn format_binaries(count: usize) -> String {
    format!(
        "binaries\n{}\nend\n",
        String::from_iter((0..count).map(|column| format!(" x{column}")))
    )
}

impl Sample {
    fn generate_sample(seed: u64) -> Self {
        let mut generator = StdRng::seed_from_u64(seed);
        let mut draw_row =
            |lower, upper| [0; COLUMN_COUNT].map(|_| generator.random_range(lower..upper));
        let rows =
            [0; 5].map(|_| draw_row(-2, 6)).map(|row| (row, row.iter().sum::<i64>() / 2 + 3));
        Self {
            costs: draw_row(-9, 30)
                .map(|cost| if seed % 5 == 4 { cost * 10_000_000 } else { cost }),
            sign: if seed.is_multiple_of(2) { 1 } else { -1 },
            rows,
            divisor: if seed % 4 < 2 { 1.0 } else { 1000.0 },
            start: seed
                .is_multiple_of(3)
                .then(|| 2 * generator.random_range(0..1 << (COLUMN_COUNT - 1))),
        }
    }

    /// Writes the files, and returns the arguments of `solve` or `submit`.
    fn write_files(&self, sandbox: &Sandbox) -> String {
        let sense = if self.sign > 0 { "min" } else { "max" };
        let mut text = format!("{sense}\n{}\nst\n", format_terms(&self.costs, 1.0));
        for (index, (row, side)) in self.rows.iter().enumerate() {
            let (name, relation, divisor) =
                [("hard", "<=", 1.0), ("priced", ">=", 1.0), ("soft", "=", self.divisor)]
                    [index.min(2)];
            let (terms, side) = (format_terms(row, divisor), *side as f64 / divisor);
            text += &format!(" {name}{index}:{terms} {relation} {side}\n");
        }
        sandbox.write_file("model.lp", &(text + &format_binaries(COLUMN_COUNT)));
        let arguments = "model.lp --relax-rows 'soft*' --relax-rows 'priced*=3'";
        let Some(bits) = self.start else { return arguments.to_owned() };
        let lines = (0..COLUMN_COUNT).map(|column| format!("x{column} {}\n", bits >> column & 1));
        sandbox.write_file("start.sol", &String::from_iter(lines));
        sandbox.write_file("fix.sol", "x0 0\n");
        format!("{arguments} --start start.sol --fix fix.sol --change-penalty 2")
    }

    /// Returns the least violation, and the best objective for it.
    fn enumerate_optimum(&self) -> [f64; 2] {
        let evaluate_point = |bits: u32| {
            let multiply_row = |row: &Row| {
                (0..COLUMN_COUNT).map(|j| row[j] * i64::from(bits >> j & 1)).sum::<i64>()
            };
            let [hard, priced, soft @ ..] = self.rows.map(|(row, side)| multiply_row(&row) - side);
            let change_count = self.start.map_or(0, |start| (start ^ bits).count_ones());
            let penalty = 3 * (-priced).max(0) + 2 * i64::from(change_count);
            (hard <= 0 && (self.start.is_none() || bits & 1 == 0)).then(|| {
                (
                    soft.map(i64::abs).iter().sum::<i64>(),
                    self.sign * multiply_row(&self.costs) + penalty,
                )
            })
        };
        let (violation, cost) = (0..1 << COLUMN_COUNT).filter_map(evaluate_point).min().unwrap();
        [violation as f64 / self.divisor, (self.sign * cost) as f64]
    }
}

#[track_caller]
fn assert_optimum(job: &Value, expected: [f64; 2]) {
    assert_eq!(
        (&job["status"], &job["objective"]),
        (&json!("optimal"), &json!(expected[1])),
        "{job}"
    );
    let rows = job["plan"]["violated_rows"].as_array().unwrap().iter();
    let amounts =
        rows.filter(|row| row["penalty"] == 0.0).map(|row| row["violation"].as_f64().unwrap());
    for violation in [get_rank(job)[0], amounts.sum()] {
        assert!((violation - expected[0]).abs() <= 1e-9, "{expected:?}, {job}");
    }
    assert!(
        job["levels"].as_array().unwrap().iter().all(|level| level["is_proven"] == true),
        "{job}"
    );
}

/// Returns a market split problem: plans come at once, but no search proves their least violation.
fn format_split_model(objective: &str) -> String {
    let mut generator = StdRng::seed_from_u64(1);
    let rows = String::from_iter((0..9).map(|row| {
        let weights = [0; 80].map(|_| generator.random_range(0..100));
        format!(
            " split{row}:{} = {}\n",
            format_terms(&weights, 1.0),
            weights.iter().sum::<i64>() / 2
        )
    }));
    format!("min\n {objective}\nst\n{rows}bounds\n 2 <= fee <= 9\n{}", format_binaries(80))
}

fn get_rank(job: &Value) -> [f64; 2] {
    [0, 1].map(|index| job["levels"][index]["objective"].as_f64().unwrap_or(f64::INFINITY))
}

#[test]
fn local_solves_agree_with_enumeration() {
    let (sandbox, mut violated_count) = (Sandbox::new(), 0);
    for seed in 0..40 {
        let sample = Sample::generate_sample(seed);
        let (arguments, expected) = (sample.write_files(&sandbox), sample.enumerate_optimum());
        assert_optimum(
            &sandbox.run_json(&format!("solve {arguments} --threads {}", 1 + seed / 20)),
            expected,
        );
        violated_count += usize::from(expected[0] > 0.0);
    }
    assert!((5..35).contains(&violated_count), "{violated_count}");
}

#[test]
fn queued_jobs_agree_with_enumeration_while_leaders_are_killed() {
    let mut cluster = Cluster::start(3, 2);
    cluster.write_file("split.lp", &format_split_model("fee"));
    for round in 0..2 {
        let blocker = cluster.run_json("submit split.lp --relax-rows 'split*'");
        let jobs = Vec::from_iter((0..12).map(|index| {
            let sample = Sample::generate_sample(100 + 12 * round + index);
            let job = cluster.run_json(&format!("submit {}", sample.write_files(&cluster)));
            (job["job_id"].clone(), sample.enumerate_optimum())
        }));
        let leader = cluster.find_leader();
        cluster.run_json(&format!("cancel {}", blocker["job_id"]));
        cluster.run_json(&format!("wait {}", jobs[0].0));
        cluster.kill_node(leader);
        for (job_id, expected) in jobs {
            assert_optimum(&cluster.run_json(&format!("wait {job_id}")), expected);
        }
        cluster.restart_node(leader);
        cluster.wait_for_healthy_replicas(3);
    }
}

#[test]
fn job_between_its_levels_survives_a_failover_and_a_restart() {
    let mut cluster = Cluster::start(3, 1);
    cluster.write_file("model.lp", &SHORT_MODEL.replace(">= 8", ">= 6"));
    cluster.write_file("start.sol", "=obj= 42\nhired 6\n");
    let job = cluster.run_json(
        "submit model.lp --relax-rows demand --start start.sol --deadline 2001-01-01T00:00:00Z",
    );
    assert_eq!((&job["status"], &job["objective"]), (&json!("time_limit"), &Value::Null));
    assert_eq!(
        (&job["levels"][0]["is_proven"], get_rank(&job)),
        (&json!(true), [0.0, f64::INFINITY])
    );
    let leader = cluster.find_leader();
    cluster.kill_node(leader);
    cluster.run_json("wait 1 --solution plan.sol --require-solution");
    assert_eq!(cluster.read_file("plan.sol"), cluster.read_file("start.sol"));
    (0..3).filter(|&index| index != leader).for_each(|index| cluster.kill_node(index));
    (0..3).for_each(|index| cluster.restart_node(index));
    cluster.wait_for_status("1", |job| job["is_resumable"] == true);
    cluster.run_json("resume 1");
    assert_optimum(&cluster.run_json("wait 1"), [0.0, 26.0]);
}

#[test]
fn unproven_level_leaves_time_for_the_next_and_the_plan_never_gets_worse() {
    let mut cluster = Cluster::start(3, 1);
    cluster.write_file("split.lp", &format_split_model("- fee"));
    cluster.run_json("submit split.lp --relax-rows 'split*' --gap 0.01 --time-limit 2");
    let mut job = cluster
        .wait_for_status("1", |job| get_rank(job)[0].is_finite() || job["is_resumable"] == true);
    cluster.kill_node(cluster.find_leader());
    // A slow machine needs more than the time limit.
    wait_until("the end of the second level", || {
        let earlier = std::mem::replace(&mut job, cluster.run_json("wait 1"));
        assert!(get_rank(&job) <= get_rank(&earlier), "{earlier}, {job}");
        if job["status"] == "time_limit" {
            cluster.run_json(&format!(
                "resume 1 --time-limit {}",
                2.0 * job["elapsed_seconds"].as_f64()?
            ));
        }
        (job["status"] != "time_limit").then_some(())
    });
    assert_eq!((&job["status"], &job["objective"]), (&json!("gap_limit"), &json!(-9.0)), "{job}");
    assert_eq!(
        (&job["levels"][0]["is_proven"], &job["is_resumable"]),
        (&json!(false), &json!(true))
    );
    assert_contains(job["detail"].as_str().unwrap(), "\"violation\" is not proven");
    assert!(job["plan"]["total_violation"].as_f64().unwrap() <= get_rank(&job)[0]);
    cluster.run_json("report 1 --output report.html");
    assert_contains(&cluster.read_file("report.html"), "1. violation");

    cluster.run_json("resume 1 --gap 0 --no-time-limit");
    cluster.wait_for_status("1", |job| job["levels"][0]["is_current"] == true);
    cluster.run_json("cancel 1");
    let stopped =
        cluster.run_json("wait 1 --solution plan.sol --violations rows.txt --require-solution");
    assert!(get_rank(&stopped) <= get_rank(&job) && stopped["status"] == "cancelled", "{stopped}");
    assert_contains(&cluster.read_file("rows.txt"), "split");
}

#[test]
fn killed_local_solve_keeps_the_plan_of_its_first_level() {
    let sandbox = Sandbox::new();
    sandbox.write_file("split.lp", &format_split_model("x0 + x1 + fee"));
    let command = "solve split.lp --relax-rows 'split*' --threads 1 --data-dir state";
    let solve = sandbox.spawn_command(&format!("{command} --solution first.sol"));
    wait_until("the first plan", || sandbox.get_path("first.sol").exists().then_some(()));
    solve.stop_with(Signal::KILL);
    let first =
        sandbox.run_json("solve split.lp --relax-rows 'split*' --start first.sol --time-limit 0");
    let resumed = sandbox.run_json(&format!("{command} --time-limit 0.2 --require-solution"));
    assert!(
        get_rank(&first)[0].is_finite() && get_rank(&resumed) <= get_rank(&first),
        "{first}, {resumed}"
    );
}

#[test]
fn cutoff_refers_to_the_cost() {
    let sandbox = Sandbox::new();
    sandbox.write_file("model.lp", SHORT_MODEL);
    sandbox.write_file("start.sol", "=obj= 42\nhired 6\n");
    let command = "solve model.lp --relax-rows demand --start start.sol --cutoff";
    assert_optimum(&sandbox.run_json(&format!("{command} 26")), [2.0, 26.0]);
    for cutoff in [1, 25] {
        let job = sandbox.run_json(&format!("{command} {cutoff}"));
        assert_eq!((&job["status"], get_rank(&job)), (&json!("cutoff"), [2.0, f64::INFINITY]));
    }
}

#[test]
fn starts_reach_each_level_without_a_worker() {
    let cluster = Cluster::start(1, 0);
    cluster.write_file("model.lp", &SHORT_MODEL.replace(">= 8", ">= 6"));
    cluster.run_json("submit model.lp --relax-rows demand");
    for (start, expected) in [
        ("own 2", [4.0, f64::INFINITY]),
        ("hired 6", [0.0, 42.0]),
        ("own 5", [0.0, 42.0]),
        ("own 6", [0.0, 30.0]),
    ] {
        cluster.write_file("start.sol", &format!("=obj= 0\n{start}\n"));
        cluster.run_json("update 1 --start start.sol");
        cluster.wait_for_status("1", |job| get_rank(job) == expected);
    }
    cluster.run_json("submit model.lp --relax-rows demand --start-job 1 --replace");
    cluster.wait_for_status("2", |job| get_rank(job) == [0.0, 30.0]);
}

/// A model of this size begins with a guide. Its weight is too small for the fee, so it prefers a violation.
#[test]
fn weight_of_a_guide_does_not_change_the_optimum() {
    let sandbox = Sandbox::new();
    let mut text = String::from("min\n fee\nst\n rent: fee - 500000 trucks >= 0\n");
    (0..20_000).for_each(|row| text += &format!(" pad{row}: a{row} + b{row} - trucks <= 1\n"));
    text += " room: load - 99.99999 trucks <= 0\n demand: load >= 100\nbounds\n fee free\ngenerals\n trucks\nend\n";
    let solve_text = |text: &str| {
        sandbox.write_file("model.lp", text);
        sandbox.run_json("solve model.lp --relax-rows demand --threads 1")
    };
    assert_optimum(&solve_text(&text), [0.0, 1e6]);
    let unbounded_guide =
        text.replace("fee - 500000 trucks", "fee + 1e8 load").replace(">= 100", "<= 100");
    assert_optimum(&solve_text(&unbounded_guide), [0.0, -1e10]);
    assert_eq!(
        solve_text(&text.replace(" room:", " none: trucks <= -1\n room:"))["status"],
        "infeasible"
    );
}
