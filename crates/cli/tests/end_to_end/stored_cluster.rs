//! The three data directories and the `cluster.toml` of clusters of earlier versions.
//!
//! Each acknowledged `week_1`. Replica 3 then missed an override that discarded a second job, and
//! replicas 1 and 2 acknowledged `week_2`. Never regenerate a fixture.

use std::{path::Path, process::Command, sync::Arc};

use shunter_coordinator::LedgerMachine;
use shunter_replication::{FileDisk, Replica, ReplicaOptions};
use shunter_transport::{ClusterConfig, Endpoint, Member, MemoryNetwork, Role};

use crate::process::wait_until;

fn copy_directory(source: &Path, destination: &Path) {
    assert!(Command::new("cp").arg("-rT").args([source, destination]).status().unwrap().success());
}

/// Runs the replicas in `directory`, whose files list `configured_ids`, and calls `check` for each.
fn check_cluster(directory: &Path, configured_ids: &[u64], check: fn(&Replica<LedgerMachine>)) {
    let config = ClusterConfig::load(&directory.join("cluster.toml")).unwrap();
    let (runtime, network) = (tokio::runtime::Runtime::new().unwrap(), MemoryNetwork::default());
    let endpoint =
        Endpoint::new_in_process(Arc::new(network), config.cluster_id, Role::Coordinator);
    let find_member = |&id: &u64| {
        let member = config.replicas.iter().find(|member| member.id == id);
        member.cloned().unwrap_or(Member { id, address: format!("absent:{id}") })
    };
    let replicas = config.replicas.iter().map(|member| {
        let disk = FileDisk::open(directory.join(format!("replica-{}", member.id))).unwrap();
        let mut options =
            ReplicaOptions::new(member.id, &member.address, endpoint.clone(), Arc::new(disk));
        options.configured_members = configured_ids.iter().map(find_member).collect();
        runtime.block_on(Replica::start(options, LedgerMachine::default())).unwrap()
    });
    let replicas: Vec<_> = replicas.collect();
    replicas.iter().for_each(check);
    replicas.iter().for_each(|replica| runtime.block_on(replica.shutdown()));
}

fn wait_for_jobs(replica: &Replica<LedgerMachine>) {
    wait_until("the acknowledged jobs, and no others", || {
        let names = replica.with_state(|state| {
            let jobs = state.0.iter_jobs().map(|job| shunter_api::describe_job(&job.record));
            Vec::from_iter(jobs.filter_map(|job| job.unwrap().name))
        });
        replica.get_health().leader_id.filter(|_| names == ["week_1", "week_2"])
    });
}

fn wait_for_pause(replica: &Replica<LedgerMachine>) {
    wait_until("a pause for a listed replica", || {
        replica.get_health().reason.filter(|reason| reason.contains("cluster.toml"))
    });
}

fn run_cluster(directory: &Path) {
    check_cluster(directory, &[1, 2, 3], wait_for_jobs);
}

#[test]
fn earlier_disks_wait_for_a_lower_id_that_was_added_later() {
    for name in ["cluster-format-2", "cluster-format-3"] {
        let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data").join(name);
        let [outdated, current] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        copy_directory(&fixture, outdated.path());
        check_cluster(outdated.path(), &[1, 2, 4], wait_for_pause);
        check_cluster(outdated.path(), &[0, 1, 2, 3, 4], wait_for_pause);
        // Replica 0 replaces replica 3, and then disks from before or after the upgrade return.
        check_cluster(outdated.path(), &[0, 1, 2], wait_for_pause);
        copy_directory(&fixture, current.path());
        run_cluster(current.path());
        check_cluster(current.path(), &[0, 1, 2], wait_for_pause);
    }
}

/// In this fixture of format 3, replica 4 has replaced replica 3, and a snapshot covers that change.
/// The directory of replica 4 is omitted.
#[test]
fn upgrade_omits_a_former_member_only_if_a_majority_of_the_file_answers() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/replaced-member");
    let [outdated, current] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let wait_for_leader: fn(&Replica<LedgerMachine>) =
        |replica| _ = wait_until("a leader", || replica.get_health().leader_id);
    copy_directory(&fixture, outdated.path());
    for configured_ids in [&[3][..], &[1, 3], &[0, 1, 2], &[1, 2, 5]] {
        check_cluster(outdated.path(), configured_ids, wait_for_pause);
    }
    for _ in 0..2 {
        check_cluster(outdated.path(), &[1, 2, 3], wait_for_leader);
    }
    copy_directory(&fixture, current.path());
    check_cluster(current.path(), &[1, 2, 4], wait_for_leader);
    check_cluster(current.path(), &[1, 2, 3], wait_for_pause);
}

#[test]
fn cluster_upgrades_whichever_directories_an_interrupted_upgrade_has_rewritten() {
    for name in ["cluster-format-2", "cluster-format-3"] {
        let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data").join(name);
        let upgraded = tempfile::tempdir().unwrap();
        copy_directory(&fixture, upgraded.path());
        run_cluster(upgraded.path());
        for upgraded_ids in [&[1][..], &[2], &[3], &[1, 2], &[1, 3], &[2, 3], &[1, 2, 3]] {
            let directory = tempfile::tempdir().unwrap();
            copy_directory(&fixture, directory.path());
            for name in upgraded_ids.iter().map(|id| format!("replica-{id}")) {
                copy_directory(&upgraded.path().join(&name), &directory.path().join(&name));
            }
            run_cluster(directory.path());
        }
    }
}
