//! A model whose workers share one root and send their improvements as moves.

use reqwest::Method;

use crate::{access::Replica, cluster::Cluster, process::wait_until};

fn wait_for_task_messages(cluster: &Cluster, metric_name: &str) {
    let leader = Replica::new(cluster, cluster.find_leader());
    wait_until(metric_name, || {
        let text = leader.build_request(Method::GET, "/metrics").send().ok()?.text().ok()?;
        let mut lines = text.lines();
        let count = lines.find_map(|line| line.strip_prefix(metric_name)?.strip_prefix(' '))?;
        (count != "0").then_some(())
    });
}

#[test]
fn workers_exchange_messages_and_improve_after_a_failover() {
    improve_across_failover("worker --threads 2", "shunter_relayed_task_bytes_total");
}

#[test]
fn listening_workers_exchange_messages_directly_after_a_failover() {
    improve_across_failover(
        "worker --threads 2 --listen 127.0.0.1:0",
        "shunter_peer_task_bytes_total",
    );
}

fn improve_across_failover(worker_command: &str, metric_name: &str) {
    let mut cluster = Cluster::start(3, 0);
    let _workers = [0, 1].map(|_| cluster.spawn_node(worker_command));
    cluster.run_json("generate rail --variables 20000 --output rail.mps");
    cluster.run_json("submit rail.mps");
    wait_for_task_messages(&cluster, metric_name);
    cluster.wait_for_status("1", |job| job["objective"].is_f64());
    cluster.kill_node(cluster.find_leader());
    cluster.wait_for_healthy_replicas(2);
    let before = cluster.run_json("status 1")["objective"].as_f64().unwrap();
    wait_for_task_messages(&cluster, metric_name);
    cluster.wait_for_status("1", |job| {
        job["bound"].is_f64() && job["objective"].as_f64() < Some(before)
    });

    let job = cluster.run_json("cancel 1");
    let [bound, objective] = ["bound", "objective"].map(|name| job[name].as_f64().unwrap());
    assert!(bound < objective && objective < before, "{bound}, {objective}, {before}");
    cluster.run_json("solution 1 --solution rail.sol");
    assert_eq!(cluster.run_json("check rail.mps rail.sol")["objective"], objective);
}
