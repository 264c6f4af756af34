//! Crashes, quorum loss, membership changes and offline recovery.

use rustix::process::Signal;

use crate::{
    cluster::Cluster,
    models::{Knapsack, SMALL_MODEL, format_endless_model},
    process::{Sandbox, assert_contains, send_signal, wait_until},
};

/// Returns an address that is free, and outside the ranges of `up`, `tests/regressions` and outgoing connections.
fn find_free_address() -> String {
    let addresses =
        std::iter::repeat_with(|| format!("127.0.0.1:{}", rand::random_range(2000..3000)));
    addresses.take(1000).find(|address| std::net::TcpListener::bind(address).is_ok()).unwrap()
}

#[test]
fn count_is_exact_when_the_leader_and_two_workers_are_killed() {
    let (mut cluster, knapsack) = (Cluster::start(3, 3), Knapsack::generate(26));
    cluster.write_file("knapsack.lp", &knapsack.format_lp());
    let leader = cluster.find_leader();
    cluster.run_json("submit knapsack.lp --count");
    let wait = cluster.spawn_command("wait 1 --json");
    cluster.wait_for_status("1", |job| job["open_node_count"].as_u64() > Some(2));
    let pids = [3, 4, 5].map(|index| cluster.nodes[index].pid);
    // The pause keeps the job from ending before the kills, however fast the search is.
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    assert_eq!(cluster.run_json("status 1")["status"], "running");
    [leader, 3, 4].into_iter().for_each(|index| cluster.kill_node(index));
    send_signal(pids[2], Signal::CONT);
    std::fs::remove_dir_all(&cluster.nodes[leader].data_dir).unwrap();
    cluster.restart_node(leader);
    cluster.restart_node(3);

    let job = wait.wait_for_exit().expect_json(0);
    assert_eq!(job["status"], "counted");
    assert_eq!(job["solution_count"], knapsack.solve_exactly().1);
    cluster.wait_for_healthy_replicas(3);
    cluster.run_json("report 1");
    assert!(!cluster.read_file("job-1.html").contains("<p>None.</p>"), "the outage is missing");
}

#[test]
fn cut_off_leader_refuses_everything_and_wait_continues() {
    let cluster = Cluster::start(3, 0);
    cluster.write_file("small.lp", SMALL_MODEL);
    cluster.write_file("poor.sol", "=obj= 7\nlocal 1\n");
    cluster.run_json("submit small.lp --start poor.sol");
    let wait = cluster.spawn_command("wait 1 --json");
    let leader = cluster.find_leader();
    let followers = (0..3).filter(|&index| index != leader).map(|index| cluster.nodes[index].pid);
    followers.clone().for_each(|pid| send_signal(pid, Signal::STOP));
    let commands = ["submit small.lp", "status", "status 1", "solution 1 --solution best.sol"];
    for process in commands.map(|command| cluster.spawn_command(&format!("{command} --json"))) {
        assert_eq!(process.wait_for_exit().expect_json(3)["error"], "no_quorum");
    }
    followers.for_each(|pid| send_signal(pid, Signal::CONT));

    let _worker = cluster.spawn_node("worker --threads 1");
    assert_eq!(wait.wait_for_exit().expect_json(0)["objective"], 18.0);
    assert_eq!(cluster.run_json("jobs")["jobs"].as_array().unwrap().len(), 1);
}

#[test]
fn client_leaves_a_paused_leader() {
    let cluster = Cluster::start(3, 1);
    cluster.write_file("small.lp", SMALL_MODEL);
    cluster.write_file("endless.lp", &format_endless_model());
    let wait = cluster.spawn_command("solve endless.lp --solution best.sol --json");
    wait_until("a solution", || cluster.get_path("best.sol").exists().then_some(()));
    send_signal(cluster.nodes[cluster.find_leader()].pid, Signal::STOP);
    cluster.wait_for_healthy_replicas(2);
    let cancelled = cluster.run_json("cancel 1");
    assert_eq!(wait.wait_for_exit().expect_json(0)["objective"], cancelled["objective"]);
}

#[test]
fn manual_cluster_grows_and_replaces_its_first_replica() {
    let mut sandbox = Sandbox::new();
    let addresses = [(); 3].map(|()| find_free_address());
    sandbox.run_json(&format!("init --coordinators {} --output config", addresses[0]));
    sandbox.cluster_file = Some("config/cluster.toml");
    let first = sandbox.spawn_node("coordinator --id 1 --data-dir one");
    sandbox.run_json("bootstrap");
    let message = sandbox.expect_error("coordinator --id 1 --data-dir clash", 1, "failed");
    assert_contains(&message, &addresses[0]);
    assert_contains(&message, "--listen");
    assert_contains(
        &sandbox.expect_error("coordinator --id 2 --data-dir two", 2, "bad_input"),
        "--advertise",
    );
    sandbox.write_file("small.lp", SMALL_MODEL);
    sandbox.run_json("submit small.lp");

    let _others = [2, 3].map(|id| {
        let address = &addresses[id - 1];
        let node = sandbox
            .spawn_node(&format!("coordinator --id {id} --data-dir {id} --advertise {address}"));
        sandbox.run_json(&format!("replica add --id {id} --address {address}"));
        node
    });
    sandbox.run_json("replica remove --id 1");
    first.stop_with(Signal::KILL);
    let _worker = sandbox.spawn_node("worker --threads 1");
    assert_eq!(sandbox.run_json("wait 1")["objective"], 18.0);
    let replicas = sandbox.run_json("status")["replicas"].clone();
    assert_eq!(
        Vec::from_iter(replicas.as_array().unwrap().iter().map(|replica| &replica["id"])),
        [2, 3]
    );
    assert!(!sandbox.read_file("config/cluster.toml").contains(&addresses[0]));
}

#[test]
fn recover_extracts_a_solution_and_overrides_the_barrier() {
    let mut cluster = Cluster::start(3, 1);
    cluster.write_file("small.lp", SMALL_MODEL);
    cluster.run_json("solve small.lp --solution best.sol");
    let leader = cluster.find_leader();
    let directory = cluster.nodes[leader].data_dir.clone();
    let recover = format!("recover --data-dir {directory}");
    assert_contains(&cluster.expect_error(&recover, 2, "bad_input"), "in use");
    (0..3).for_each(|index| cluster.kill_node(index));

    let result = cluster.run_json(&format!("{recover} --solution recovered.sol"));
    assert_eq!(
        (&result["objective"], &result["possibly_not_latest"]),
        (&18.0.into(), &true.into())
    );
    assert_eq!(cluster.read_file("recovered.sol"), cluster.read_file("best.sol"));

    assert_contains(&cluster.run_command(&format!("{recover} --force")).stderr, "lost for good");
    cluster.restart_node(leader);
    cluster.restart_node((leader + 1) % 3);
    cluster.wait_for_healthy_replicas(2);
    assert_eq!(cluster.run_json("status 1")["objective"], 18.0);
}
