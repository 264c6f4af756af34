//! Commit marks reveal a rollback of all disks, and nothing that the operator has intended.

use std::{fs, path::Path, sync::Arc};

use shunter_coordinator::{CoordinatorError, SchedulerConfig};
use shunter_ledger::Action;
use shunter_replication::{FileDisk, force_recovery, request_restore};

use crate::fixture::{
    Cluster, create_counting_options, create_parameters, sleep_seconds, wait_until,
};

const REPLICA_IDS: [u64; 3] = [1, 2, 3];

#[derive(Clone, Copy)]
enum Maintenance {
    Restart,
    BackUp,
    RollBack,
    Override,
    Restore,
    Erase,
}

fn copy_directory(source: &Path, target: &Path) {
    fs::remove_dir_all(target).ok();
    fs::create_dir(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
}

/// Stops all replicas, changes their disks, and starts them.
async fn maintain_disks(cluster: &mut Cluster, maintenance: Maintenance) {
    for id in REPLICA_IDS {
        cluster.stop_coordinator(id).await;
    }
    for id in REPLICA_IDS {
        let path = cluster.directory.path().join(id.to_string());
        let backup = path.with_extension("backup");
        let open_disk = async || {
            wait_until("the directory is free", async || FileDisk::open(&path).ok().map(Arc::new))
                .await
        };
        drop(open_disk().await);
        match maintenance {
            Maintenance::BackUp => copy_directory(&path, &backup),
            Maintenance::RollBack => copy_directory(&backup, &path),
            Maintenance::Override if id == 1 => force_recovery(open_disk().await).await.unwrap(),
            Maintenance::Restore if id == 1 => {
                copy_directory(&backup, &path);
                request_restore(open_disk().await).await.unwrap();
            }
            Maintenance::Restore | Maintenance::Erase => fs::remove_dir_all(&path).unwrap(),
            Maintenance::Restart | Maintenance::Override => {}
        }
    }
    for id in REPLICA_IDS {
        cluster.start_coordinator(id).await;
    }
}

/// Returns the mark of the last command.
async fn commit_commands(cluster: &Cluster, command_count: usize) -> String {
    let commit = async || {
        let leader = cluster.find_leader().await;
        for _ in 0..command_count {
            leader.propose(Action::Tick).await.ok()?;
        }
        leader.create_commit_mark()
    };
    wait_until("the commands commit", commit).await
}

/// Shows `mark` to the leader, and returns whether the cluster is then paused.
async fn is_paused_after(cluster: &Cluster, mark: &str) -> bool {
    let check = async || {
        let leader = cluster.find_leader().await;
        let verdict = leader.check_commit_mark(mark, "a client").await;
        match (verdict, leader.read(|_| ()).await, leader.propose(Action::Tick).await) {
            (Ok(()), Ok(()), Ok(_)) => Some(false),
            (_, Err(CoordinatorError::RolledBack(_)), Err(CoordinatorError::RolledBack(_))) => {
                Some(true)
            }
            _ => None,
        }
    };
    wait_until("the leader answers", check).await
}

/// Returns a cluster with a backup, a mark that the backup has, and one that it lacks.
async fn create_cluster() -> (Cluster, String, String) {
    let mut cluster = Cluster::start(3, SchedulerConfig::default()).await;
    let kept_mark = commit_commands(&cluster, 3).await;
    sleep_seconds(1.0).await;
    cluster.compaction_bytes = Some(1 << 10);
    maintain_disks(&mut cluster, Maintenance::BackUp).await;
    let lost_mark = commit_commands(&cluster, 3).await;
    (cluster, kept_mark, lost_mark)
}

#[tokio::test(start_paused = true)]
async fn rollback_is_found_after_its_index_was_passed_and_compacted() {
    let (mut cluster, kept_mark, lost_mark) = create_cluster().await;
    maintain_disks(&mut cluster, Maintenance::RollBack).await;
    commit_commands(&cluster, 200).await;
    sleep_seconds(10.0).await;
    maintain_disks(&mut cluster, Maintenance::Restart).await;
    assert!(cluster.find_leader().await.get_replica().get_health().snapshot_index > Some(50));
    assert!(!is_paused_after(&cluster, &kept_mark).await);
    assert!(!is_paused_after(&cluster, &format!("9{lost_mark}")).await, "a forged mark");
    assert!(is_paused_after(&cluster, &lost_mark).await);
}

#[tokio::test(start_paused = true)]
async fn pause_outlasts_failovers_and_restarts_until_an_override() {
    let (mut cluster, _, lost_mark) = create_cluster().await;
    maintain_disks(&mut cluster, Maintenance::RollBack).await;
    assert!(is_paused_after(&cluster, &lost_mark).await);
    sleep_seconds(5.0).await;
    let leader_id = cluster.find_leader().await.get_replica().get_id();
    cluster.stop_coordinator(leader_id).await;
    assert!(is_paused_after(&cluster, "").await);
    cluster.start_coordinator(leader_id).await;
    maintain_disks(&mut cluster, Maintenance::Restart).await;
    assert!(is_paused_after(&cluster, "").await);
    maintain_disks(&mut cluster, Maintenance::Override).await;
    assert!(!is_paused_after(&cluster, &lost_mark).await);
}

/// A separate entry for the term id could be lost alone, and the command would take a lost one's mark.
#[tokio::test(start_paused = true)]
async fn first_command_of_a_leader_carries_its_term_id() {
    let mut cluster = Cluster::start(3, SchedulerConfig::default()).await;
    let (mut term_ids, mut entry_counts) = (Vec::new(), Vec::new());
    for _ in 0..2 {
        let mark = commit_commands(&cluster, 3).await;
        term_ids.push(mark.split('.').nth(1).unwrap().to_owned());
        sleep_seconds(5.0).await;
        let log = fs::read(cluster.directory.path().join("1/log")).unwrap();
        entry_counts.push(log.windows(9).filter(|bytes| bytes == b"BeginTerm").count());
        maintain_disks(&mut cluster, Maintenance::Restart).await;
    }
    assert_ne!(term_ids[0], term_ids[1]);
    assert_eq!(entry_counts, [0, 0]);
}

#[tokio::test(start_paused = true)]
async fn rollback_to_before_an_override_is_found() {
    let (mut cluster, ..) = create_cluster().await;
    maintain_disks(&mut cluster, Maintenance::Override).await;
    let mark = commit_commands(&cluster, 1).await;
    maintain_disks(&mut cluster, Maintenance::RollBack).await;
    assert!(is_paused_after(&cluster, &mark).await);
}

#[tokio::test(start_paused = true)]
async fn marks_from_before_a_restore_or_a_bootstrap_pause_nothing() {
    let (mut cluster, kept_mark, lost_mark) = create_cluster().await;
    let mut marks = vec![kept_mark, lost_mark];
    for maintenance in [Maintenance::Restore, Maintenance::Restore, Maintenance::Erase] {
        maintain_disks(&mut cluster, maintenance).await;
        if let Maintenance::Erase = maintenance {
            cluster.bootstrap_replicas().await;
        }
        for mark in &marks {
            assert!(!is_paused_after(&cluster, mark).await, "{mark}");
        }
        marks.push(commit_commands(&cluster, 20).await);
    }
}

#[tokio::test(start_paused = true)]
async fn worker_pauses_a_cluster_that_lost_its_checkpoints() {
    let (mut cluster, ..) = create_cluster().await;
    cluster.add_workers(2, 1);
    let (job_id, tree) =
        cluster.submit_tree(create_parameters(1, 100), create_counting_options()).await;
    sleep_seconds(3.0).await;
    maintain_disks(&mut cluster, Maintenance::BackUp).await;
    sleep_seconds(8.0).await;
    maintain_disks(&mut cluster, Maintenance::RollBack).await;
    sleep_seconds(20.0).await;
    assert!(is_paused_after(&cluster, "").await);
    assert_eq!(cluster.backend.monitor.get_busy_thread_count(), 0);
    maintain_disks(&mut cluster, Maintenance::Override).await;
    assert_eq!(
        cluster.wait_for_end(job_id).await.solution_count,
        tree.parameters.point_count.into()
    );
}
