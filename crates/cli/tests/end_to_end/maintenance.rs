//! The procedures of `docs/operations/operations.md`.

use std::path::Path;

use rustix::process::Signal;
use serde_json::Value;

use crate::{
    cluster::Cluster,
    models::{SMALL_MODEL, format_endless_model},
    process::assert_contains,
};

fn copy_directory(source: &Path, target: &Path) {
    std::fs::create_dir_all(target).unwrap();
    for entry in source.read_dir().unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
}

/// Waits until job 1 has committed more nodes than now, and returns its status.
fn wait_for_progress(cluster: &Cluster) -> Value {
    let node_count = cluster.wait_for_status("1", |_| true)["node_count"].as_u64();
    cluster.wait_for_status("1", |job| {
        job["node_count"].as_u64() > node_count && job["objective"].is_f64()
    })
}

#[test]
fn solve_continues_through_a_rolling_restart() {
    let mut cluster = Cluster::start(3, 1);
    cluster.write_file("endless.lp", &format_endless_model());
    cluster.run_json("submit endless.lp");
    let before = wait_for_progress(&cluster);
    let leader = cluster.find_leader();
    for index in [(leader + 1) % 3, (leader + 2) % 3, leader, 3] {
        cluster.stop_node(index, Signal::TERM);
        cluster.wait_for_healthy_replicas(if index < 3 { 2 } else { 3 });
        cluster.restart_node(index);
        cluster.wait_for_healthy_replicas(3);
    }
    let after = wait_for_progress(&cluster);
    assert!(after["objective"].as_f64() <= before["objective"].as_f64());
    assert!(after["node_count"].as_u64() > before["node_count"].as_u64());
}

#[test]
fn backup_of_one_follower_restores_the_cluster() {
    let mut cluster = Cluster::start(3, 1);
    cluster.write_file("endless.lp", &format_endless_model());
    cluster.write_file("small.lp", SMALL_MODEL);
    cluster.run_json("submit endless.lp");
    let before = wait_for_progress(&cluster);
    wait_for_progress(&cluster);
    let follower = (cluster.find_leader() + 1) % 3;
    let data_directory = cluster.nodes[follower].data_dir.clone();
    cluster.stop_node(follower, Signal::TERM);
    copy_directory(data_directory.as_ref(), &cluster.get_path("backup"));
    cluster.restart_node(follower);
    cluster.run_json("submit small.lp");

    for index in 0..4 {
        cluster.kill_node(index);
        std::fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap();
    }
    copy_directory(&cluster.get_path("backup"), data_directory.as_ref());
    cluster.run_json(&format!("recover --data-dir {data_directory} --restore"));
    (0..4).for_each(|index| cluster.restart_node(index));
    cluster.wait_for_healthy_replicas(3);
    assert!(wait_for_progress(&cluster)["objective"].as_f64() <= before["objective"].as_f64());
    cluster.expect_error("status 2", 2, "unknown_job");
}

#[test]
fn coordinator_logs_job_events() {
    let cluster = Cluster::start(1, 1);
    cluster.write_file("small.lp", SMALL_MODEL);
    cluster.run_json("solve small.lp --name 'two\nlines'");
    let line = crate::process::wait_until("the log line", || {
        let log = cluster.read_file("cluster/coordinator-1.log");
        log.lines().find(|line| line.contains("job optimal")).map(str::to_owned)
    });
    assert_contains(&line, r#"job_id="1" name="two\nlines" objective=18"#);
}
