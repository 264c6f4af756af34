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

#[test]
fn one_of_several_small_workers_searches_with_the_threads_of_all() {
    let cluster = Cluster::start(1, 0);
    let start_worker =
        |index| Some(cluster.spawn_node(&format!("worker --threads 1 --name {index}")));
    let mut workers = [0, 1, 2].map(start_worker);
    wait_until("three workers", || (cluster.run_json("status")["worker_count"] == 3).then_some(()));
    cluster.run_json("generate rail --variables 50000 --output rail.mps");
    cluster.run_json("submit rail.mps");
    let leader = Replica::new(&cluster, 0);
    for thread_count in [3, 2, 1] {
        let borrower_index: usize = wait_until("one worker runs all threads", || {
            let text = leader.build_request(Method::GET, "/v1/cluster").send().ok()?.text().ok()?;
            let status: serde_json::Value = serde_json::from_str(&text).ok()?;
            let mut listed = status["machines"].as_array()?.iter();
            let borrower = listed.find(|worker| worker["busy_thread_count"] == thread_count)?;
            borrower["name"]
                .as_str()?
                .parse()
                .ok()
                .filter(|&index: &usize| workers[index].is_some())
        });
        cluster.wait_for_status("1", |job| job["objective"].is_f64() && job["bound"].is_f64());
        workers[borrower_index] = None;
    }
}
