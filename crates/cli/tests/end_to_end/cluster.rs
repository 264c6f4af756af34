//! A cluster that `shunter up` runs.

use std::{ops::Deref, process::Stdio};

use rustix::process::Signal;
use serde::Deserialize;

use crate::process::{Process, Sandbox, send_signal, wait_until};

/// An entry of `processes.json`.
#[derive(Clone, Deserialize)]
pub struct Node {
    pub role: String,
    pub pid: u32,
    pub argv: Vec<String>,
    pub data_dir: String,
}

pub struct Cluster {
    /// The coordinators in the order of their ids, then the workers.
    pub nodes: Vec<Node>,
    pub up: Option<Process>,
    restarted_nodes: Vec<Process>,
    sandbox: Sandbox,
}

impl Deref for Cluster {
    type Target = Sandbox;

    fn deref(&self) -> &Sandbox {
        &self.sandbox
    }
}

impl Cluster {
    pub fn start(replica_count: usize, worker_count: usize) -> Self {
        let mut sandbox = Sandbox::new();
        sandbox.cluster_file = Some("cluster/cluster.toml");
        let mut cluster =
            Self { nodes: Vec::new(), up: None, restarted_nodes: Vec::new(), sandbox };
        cluster.run_up(&format!("--replicas {replica_count} --workers {worker_count}"));
        cluster
    }

    pub fn run_up(&mut self, options: &str) {
        let processes_file = self.get_path("cluster/processes.json");
        let _ = std::fs::remove_file(&processes_file);
        let mut up = self.spawn_command(&format!("up --data-dir cluster --threads 1 {options}"));
        wait_until("processes.json", || {
            (processes_file.exists() || !up.is_running()).then_some(())
        });
        assert!(up.is_running(), "{:?}", up.wait_for_exit());
        self.nodes = serde_json::from_str(&self.read_file("cluster/processes.json")).unwrap();
        self.up = Some(up);
    }

    /// Returns the index of the leader in `nodes`.
    pub fn find_leader(&self) -> usize {
        self.run_json("status")["leader_id"].as_u64().unwrap() as usize - 1
    }

    pub fn kill_node(&mut self, index: usize) {
        self.stop_node(index, Signal::KILL);
    }

    pub fn stop_node(&mut self, index: usize, signal: Signal) {
        let pid = self.nodes[index].pid;
        send_signal(pid, signal);
        self.restarted_nodes.retain(|process| process.get_pid() != pid);
        let process_directory = std::path::PathBuf::from(format!("/proc/{pid}"));
        wait_until("the exit of a node", || (!process_directory.exists()).then_some(()));
    }

    /// Runs the node's `argv` again.
    pub fn restart_node(&mut self, index: usize) {
        let argv = &self.nodes[index].argv;
        let mut command = self.sandbox.build_command(&argv[0]);
        let process = Process::spawn(command.args(&argv[1..]).stderr(Stdio::null()));
        self.nodes[index].pid = process.get_pid();
        self.restarted_nodes.push(process);
    }

    pub fn wait_for_healthy_replicas(&self, expected_count: usize) {
        wait_until("healthy replicas", || {
            let status: serde_json::Value =
                serde_json::from_str(&self.run_command("status --json").stdout).unwrap();
            let replicas = status["replicas"].as_array()?.iter();
            let healthy_count = replicas.filter(|replica| replica["is_healthy"] == true).count();
            (healthy_count == expected_count).then_some(())
        });
    }
}
