"""A cluster whose replicas start on full disks."""

from support.base import fill_disk, mount_tmpfs, wait_until


def mount_replica_disks(request, cluster, size_mib):
    for replica_id in cluster.replica_ids:
        mount_tmpfs(request, cluster.get_data_directory(replica_id), size_mib)


def restart_on_full_disks(cluster):
    """Returns the leader."""
    for name in list(cluster.processes):
        cluster.stop_node(name)
    for replica_id in cluster.replica_ids:
        fill_disk(cluster.get_data_directory(replica_id))
        cluster.start_coordinator(replica_id)
    return cluster.api.find_leader()


def get_reserved_bytes(cluster, replica_id):
    path = cluster.get_data_directory(replica_id) / "space-reserve"
    return path.stat().st_blocks * 512 if path.exists() else 0


def wait_for_reserves(cluster):
    """Waits until each reserve has not changed over two of its updates."""
    sizes = []

    def is_settled():
        sizes.append([get_reserved_bytes(cluster, index) for index in cluster.replica_ids])
        return all(sizes[-1]) and sizes[-4:] == [sizes[-1]] * 4

    wait_until(is_settled, 60, "the reserves", 0.5)
