//! The recovery barrier, with disks that are empty, old, truncated or corrupt.

use std::path::Path;
use std::time::Duration;

use shunter_replication::{
    Replica, ReplicaError, ReplicaOptions, force_recovery, read_offline_state,
};

use crate::fixture::{Cluster, History, copy_directory, create_member, wait_until};

fn edit_file(directory: &Path, prefix: &str, edit: impl Fn(&mut Vec<u8>)) {
    let entries = std::fs::read_dir(directory).unwrap().map(Result::unwrap);
    let entries = entries.filter(|entry| entry.file_name().to_str().unwrap().starts_with(prefix));
    let path = entries.map(|entry| entry.path()).min().unwrap();
    let mut data = std::fs::read(&path).unwrap();
    edit(&mut data);
    std::fs::write(path, data).unwrap();
}

fn flip_middle_bit(data: &mut Vec<u8>) {
    let middle = data.len() / 2;
    data.splice(middle..=middle, [data[middle] ^ 1]);
}

/// Commits a value on replicas 1 and 2 only, damages 2, and brings up 2 and 3. They are a majority
/// that has never heard of the value. `damage` gets the directory of 2 and an old copy of it.
async fn block_on_lost_value(damage: impl Fn(&Path, &Path)) -> Cluster {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.append_value(1, None).await;
    cluster.assert_converges(&[1], None).await;
    let old_copy = cluster.get_directory(99);
    copy_directory(&cluster.get_directory(2), &old_copy);
    cluster.stop_replica(3).await;
    cluster.append_value(2, Some(b"solution")).await;
    cluster.stop_replica(1).await;
    cluster.stop_replica(2).await;
    damage(&cluster.get_directory(2), &old_copy);
    cluster.start_replica(2).await;
    cluster.start_replica(3).await;
    cluster.assert_blocked(3, "replicas [1] to answer").await;
    cluster
}

async fn assert_value_survives(damage: impl Fn(&Path, &Path)) {
    let mut cluster = block_on_lost_value(damage).await;
    cluster.start_replica(1).await;
    cluster.append_value(3, None).await;
    cluster.assert_converges(&[1, 2, 3], Some(b"solution")).await;
}

#[tokio::test]
async fn empty_disk_loses_nothing() {
    assert_value_survives(|directory, _| std::fs::remove_dir_all(directory).unwrap()).await;
}

#[tokio::test]
async fn rolled_back_disk_loses_nothing() {
    assert_value_survives(|directory, old_copy| copy_directory(old_copy, directory)).await;
}

#[tokio::test]
async fn truncated_log_loses_nothing() {
    assert_value_survives(|directory, _| edit_file(directory, "log", |data| data.truncate(150)))
        .await;
}

#[tokio::test]
async fn corrupt_log_loses_nothing() {
    assert_value_survives(|directory, _| edit_file(directory, "log", flip_middle_bit)).await;
}

#[tokio::test]
async fn corrupt_blob_loses_nothing() {
    assert_value_survives(|directory, _| edit_file(directory, "blob-", flip_middle_bit)).await;
}

#[tokio::test]
async fn override_keeps_the_entries_after_a_corrupt_blob_and_any_intact_copy() {
    for has_intact_copy in [false, true] {
        let mut cluster = Cluster::new().bootstrap_replicas(3).await;
        cluster.append_value(1, Some(b"model")).await;
        cluster.assert_converges(&[1], Some(b"model")).await;
        cluster.stop_replica(3).await;
        cluster.append_value(2, None).await;
        cluster.stop_replicas().await;
        cluster.empty_disks(if has_intact_copy { 2..=2 } else { 2..=3 });
        edit_file(&cluster.get_directory(1), "blob-", flip_middle_bit);
        cluster.start_replicas(2..=3).await;
        cluster.start_with_override(1).await;
        cluster.append_value(3, None).await;
        cluster.assert_converges(&[1, 2, 3], has_intact_copy.then_some(b"model")).await;
    }
}

#[tokio::test]
async fn override_keeps_the_entries_after_a_corrupt_blob_of_another_replica() {
    for has_snapshot in [false, true] {
        let mut cluster = Cluster::new();
        cluster.compaction_bytes = if has_snapshot { 0 } else { u64::MAX };
        let mut cluster = cluster.bootstrap_replicas(3).await;
        cluster.append_value(1, Some(b"model")).await;
        cluster.assert_converges(&[1], Some(b"model")).await;
        let index = cluster.replicas[&1].get_health().applied_index;
        cluster.stop_replica(3).await;
        let mut expected = vec![1];
        wait_until("replica 1 has a later entry, and the snapshot if any", async || {
            cluster.append_value(2, None).await;
            expected.push(2);
            let snapshot_index = cluster.replicas[&1].get_health().snapshot_index;
            (!has_snapshot || snapshot_index > Some(index)).then_some(())
        })
        .await;
        cluster.stop_replicas().await;
        let name = format!("blob-{}", blake3::hash(b"model"));
        edit_file(&cluster.get_directory(1), &name, flip_middle_bit);
        cluster.start_replica(1).await;
        cluster.start_with_override(3).await;
        cluster.assert_converges(&expected, Some(b"model")).await;
    }
}

#[tokio::test]
async fn override_continues_without_a_dead_replica() {
    let mut cluster = block_on_lost_value(|_, _| ()).await;
    cluster.stop_replica(3).await;
    force_recovery(cluster.open_disk(3).await).await.unwrap();
    cluster.start_replica(3).await;
    cluster.append_value(3, None).await;
    cluster.start_replica(1).await;
    cluster.assert_converges(&[1, 2, 3], Some(b"solution")).await;
}

#[tokio::test]
async fn empty_majority_waits_for_the_operator() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.append_value(1, Some(b"model")).await;
    cluster.assert_converges(&[1], None).await;
    for id in 1..=3 {
        cluster.stop_replica(id).await;
    }
    for id in 1..=3 {
        if id != 3 {
            std::fs::remove_dir_all(cluster.get_directory(id)).unwrap();
        }
        cluster.start_replica(id).await;
    }
    cluster.assert_blocked(3, "form a majority").await;
    let bootstrap = cluster.replicas[&1].bootstrap((1..=3).map(create_member).collect()).await;
    assert_eq!(bootstrap, Err(ReplicaError::AlreadyBootstrapped));
    cluster.stop_replica(3).await;
    force_recovery(cluster.open_disk(3).await).await.unwrap();
    cluster.start_replica(3).await;
    cluster.append_value(2, None).await;
    cluster.assert_converges(&[1, 2], Some(b"model")).await;
}

#[tokio::test]
async fn damaged_standalone_replica_is_refused_but_readable_offline() {
    let mut cluster = Cluster::new().bootstrap_replicas(1).await;
    for value in 0..20 {
        cluster.append_value(value, (value == 0).then_some(b"model")).await;
    }
    cluster.stop_replica(1).await;
    edit_file(&cluster.get_directory(1), "log", flip_middle_bit);
    let disk = cluster.open_disk(1).await;
    let options = ReplicaOptions { is_standalone: true, ..cluster.create_options(1, disk.clone()) };
    let error = Replica::start(options, History::default()).await.err().unwrap();
    assert!(error.to_string().contains("damaged"), "{error}");

    let offline = read_offline_state(disk, History::default()).await.unwrap();
    assert!(offline.is_damaged && (1..20).contains(&offline.state.values.len()));
    assert_eq!(offline.get_blob(offline.state.blob.unwrap()).await.unwrap(), &b"model"[..]);
}

/// The host and the directory of a second process of a replica.
const DUPLICATE_HOST: u64 = 99;

/// Starts a second process for replica `id`, from a copy of its directory and at another address.
async fn start_duplicate(cluster: &Cluster, id: u64) -> Replica<History> {
    copy_directory(&cluster.get_directory(id), &cluster.get_directory(DUPLICATE_HOST));
    let options = cluster.create_options(DUPLICATE_HOST, cluster.open_disk(DUPLICATE_HOST).await);
    Replica::start(ReplicaOptions { id, ..options }, History::default()).await.unwrap()
}

#[tokio::test]
async fn duplicate_replica_stops_when_the_original_answers() {
    for is_empty in [false, true] {
        let mut cluster = Cluster::new().bootstrap_replicas(3).await;
        cluster.append_value(1, None).await;
        cluster.assert_converges(&[1], None).await;
        cluster.stop_replica(3).await;
        if is_empty {
            cluster.empty_disks([3]);
            cluster.open_disk(3).await;
        }
        let duplicate = start_duplicate(&cluster, 3).await;
        cluster.start_replica(3).await;
        let failure = tokio::time::timeout(Duration::from_secs(60), duplicate.wait_for_failure());
        let error = failure.await.unwrap().to_string();
        assert!(error.contains("another coordinator with id 3 is running"), "{error}");
        cluster.append_value(2, None).await;
        cluster.assert_converges(&[1, 2], None).await;
    }
}

/// The original may be alive in a partition that the duplicate cannot reach.
#[tokio::test]
async fn duplicate_replica_gets_no_vote() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.append_value(1, None).await;
    cluster.assert_converges(&[1], None).await;
    let leader_id = cluster.wait_for_leader().await.get_id();
    let id = leader_id % 3 + 1;
    cluster.stop_replica(id).await;
    let duplicate = start_duplicate(&cluster, id).await;
    let is_refused =
        async || duplicate.get_health().reason.filter(|r| r.contains("member address"));
    wait_until("the duplicate is refused at the barrier", is_refused).await;
    cluster.stop_replica(leader_id).await;
    // Longer than two election timeouts.
    let leadership = &mut duplicate.watch_leadership();
    let election = leadership.wait_for(|view| view.is_leader);
    assert!(tokio::time::timeout(Duration::from_secs(4), election).await.is_err());
    assert_eq!(duplicate.get_history_id(), None);
}

/// The old process keeps its connections, and still finds itself at its address.
#[tokio::test(start_paused = true)]
async fn old_process_at_a_moved_address_completes_no_quorum() {
    for is_leader_moved in [false, true] {
        let cluster = Cluster::new().bootstrap_replicas(3).await;
        cluster.append_value(1, None).await;
        cluster.assert_converges(&[1], None).await;
        let leader = cluster.wait_for_leader().await;
        let ids = [leader.get_id(), leader.get_id() % 3 + 1];
        let moved_id = ids[usize::from(!is_leader_moved)];
        let sources = [1, 2, 3, DUPLICATE_HOST].into_iter().filter(|host| *host != moved_id);
        cluster.faults.lock().moved_addresses =
            sources.map(|host| ((host, moved_id), DUPLICATE_HOST)).collect();
        let duplicate = start_duplicate(&cluster, moved_id).await;
        wait_until("the new process runs Raft", async || duplicate.get_history_id()).await;
        cluster.faults.lock().isolated_hosts = ids.into();
        assert!(leader.propose((2, None)).await.is_err());
        let is_stopped = async || cluster.replicas[&moved_id].is_restart_required().then_some(());
        wait_until("the old process stops", is_stopped).await;
    }
}

/// The other members admit the new process while they can commit nothing. Then they restart, and
/// find the old process at its address again.
#[tokio::test(start_paused = true)]
async fn admission_survives_a_restart_of_all_other_members() {
    for are_recovering in [true, false] {
        let mut cluster = Cluster::new().bootstrap_replicas(3).await;
        cluster.append_value(1, None).await;
        cluster.assert_converges(&[1], None).await;
        let move_address =
            |hosts: &[u64]| hosts.iter().map(|host| ((*host, 3), DUPLICATE_HOST)).collect();
        cluster.faults.lock().cut_links = vec![[1, 2], [1, 3], [2, 3]];
        cluster.faults.lock().moved_addresses = move_address(&[1, 2, DUPLICATE_HOST]);
        tokio::time::sleep(Duration::from_secs(5)).await;
        for id in [1, 2].into_iter().filter(|_| are_recovering) {
            cluster.stop_replica(id).await;
            cluster.start_replica(id).await;
        }
        let duplicate = start_duplicate(&cluster, 3).await;
        wait_until("the new process runs Raft", async || duplicate.get_history_id()).await;

        cluster.stop_replica(1).await;
        cluster.stop_replica(2).await;
        cluster.faults.lock().cut_links.clear();
        cluster.faults.lock().isolated_hosts = [DUPLICATE_HOST].into();
        cluster.faults.lock().moved_addresses = move_address(&[DUPLICATE_HOST]);
        cluster.start_replicas(1..=2).await;
        cluster.restart_on_request(3).await;
        cluster.append_value(2, None).await;
        cluster.assert_converges(&[1, 2], None).await;

        cluster.faults.lock().isolated_hosts.clear();
        let is_stopped = async || duplicate.is_restart_required().then_some(());
        wait_until("the replaced process stops", is_stopped).await;
    }
}

async fn start_boot(cluster: &mut Cluster, id: u64, seed: u64) {
    let disk = cluster.open_disk(id).await;
    let start = async || {
        let options = ReplicaOptions { seed, ..cluster.create_options(id, disk.clone()) };
        Replica::start(options, History::default()).await.ok()
    };
    let replica = wait_until("the address is free", start).await;
    cluster.replicas.insert(id, replica);
}

/// Only replica 3 stores the claim of a boot that dies. That claim is missing while the next boot passes the
/// barrier with the same sequence number, and then returns. The greater boot id wins the tie.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the claim of a dead boot restarts its successor")]
async fn claim_of_a_dead_boot_leaves_its_successor_running() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.append_value(1, None).await;
    cluster.assert_converges(&[1], None).await;
    cluster.stop_replicas().await;
    let disk_without_claim = cluster.back_up_disk(1);
    cluster.start_replica(3).await;
    start_boot(&mut cluster, 1, u64::MAX).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    cluster.stop_replica(3).await;
    let disk_with_claim = cluster.back_up_disk(3);
    cluster.stop_replica(1).await;
    // That boot has lost its power before it wrote anything.
    cluster.empty_disks([1]);
    cluster.restore_disk(1, &disk_without_claim);

    cluster.empty_disks([3]);
    cluster.start_replicas(2..=3).await;
    start_boot(&mut cluster, 1, 1).await;
    cluster.assert_converges(&[1], None).await;
    cluster.stop_replica(3).await;
    cluster.restore_disk(3, &disk_with_claim);
    cluster.start_replica(3).await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    let is_restarted = cluster.replicas[&1].is_restart_required();
    assert!(!is_restarted, "the claim of a dead boot restarts its successor");
}

#[tokio::test]
async fn single_voter_notices_any_loss_at_the_end_of_its_log() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.remove_replica(2).await;
    cluster.remove_replica(3).await;
    cluster.append_value(1, None).await;
    cluster.stop_replicas().await;
    let (directory, backup) = (cluster.get_directory(1), cluster.back_up_disk(1));
    let path = directory.join("log");
    let log = std::fs::read(&path).unwrap();
    let disk = cluster.open_disk(1).await;
    let mut loss_count = 0;
    for offset in 0..log.len() {
        let mut flipped = log.clone();
        flipped[offset] ^= 1;
        let zeroed = [&log[..offset], &vec![0; log.len() - offset]].concat();
        for damaged in [&flipped, &zeroed, &log[..offset]] {
            std::fs::write(&path, damaged).unwrap();
            let offline = read_offline_state(disk.clone(), History::default()).await.unwrap();
            assert!(offline.is_damaged || offline.state.values == [1], "offset {offset}");
            loss_count += usize::from(offline.is_damaged);
        }
    }
    assert!(loss_count > log.len());
    drop(disk);

    cluster.configured_ids = vec![1];
    std::fs::remove_file(&path).unwrap();
    cluster.start_replica(1).await;
    let error = cluster.replicas[&1].bootstrap(vec![create_member(1)]).await.unwrap_err();
    assert!(error.to_string().contains("is damaged"), "{error}");
    cluster.stop_replica(1).await;
    // A torn frame was never acknowledged.
    cluster.restore_disk(1, &backup);
    std::fs::write(&path, [&log[..], &[7; 30]].concat()).unwrap();
    cluster.start_replica(1).await;
    cluster.assert_converges(&[1], None).await;
}

#[tokio::test]
async fn blob_with_an_io_error_counts_as_damage() {
    let mut cluster = Cluster::new().bootstrap_replicas(3).await;
    cluster.append_value(1, Some(b"model")).await;
    cluster.assert_converges(&[1], Some(b"model")).await;
    cluster.stop_replica(3).await;
    let path = cluster.get_directory(3).join(format!("blob-{}", blake3::hash(b"model")));
    std::fs::remove_file(&path).unwrap();
    // Address 0 is not mapped, so the first read fails with EIO.
    std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
    let offline = read_offline_state(cluster.open_disk(3).await, History::default()).await.unwrap();
    assert!(offline.is_damaged && offline.state.values == [1]);
    drop(offline);
    cluster.start_replica(3).await;
    cluster.assert_converges(&[1], Some(b"model")).await;
}
