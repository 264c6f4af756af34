"""Restores and second bootstraps, and the return of disks from any earlier time."""

import json
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from .client import summarize_status
from .cluster import Node
from .disk_faults import copy_disk
from .history import JsonObject, get_time
from .local_run import bootstrap_cluster
from .network import list_two_way_links
from .replica_faults import ReplicaFaults, get_names

#: The part of the message that tells the operator to empty a directory.
CONFLICT_MESSAGE = b"hold history"


@dataclass(frozen=True)
class Backup:
    """The disks of all members and `cluster.toml`, and the history of the clients up to `time`."""

    directory: Path
    replicas: list[Node]
    history_directory: Path
    time: float

    def restore_disk(self, replica: Node) -> None:
        replica.empty_disk()
        shutil.copytree(self.directory / replica.name, replica.data_directory)


class RestoreFaults(ReplicaFaults):
    backups: list[Backup]
    history_directory: Path

    def save_backup(self) -> None:
        cluster = self._cluster
        directory = cluster.directory / f"backup-{len(self.backups)}"
        for replica in cluster.replicas:
            copy_disk(replica, directory / replica.name)
        shutil.copy(cluster.cluster_file, directory)
        backup = Backup(directory, list(cluster.replicas), self.history_directory, get_time())
        self.backups.append(backup)

    def return_old_disks(self) -> None:
        """Starts a minority from any backups, and empties it if the cluster asks for that.

        A full restart makes the barrier choose between the disks, and a leader does so otherwise.
        """
        replicas, minority = self._cluster.replicas, self._choose_minority()
        foreign = []
        with self._keep_killed(replicas if self._generator.random() < 0.7 else minority):
            for replica in minority:
                if backups := [backup for backup in self.backups if replica in backup.replicas]:
                    backup = self._generator.choice(backups)
                    backup.restore_disk(replica)
                    if backup.history_directory != self.history_directory:
                        foreign.append(replica)
            conflict_count = self._count_conflicts()
        self._resolve_conflicts(foreign, conflict_count)

    def bootstrap_again(self) -> None:
        with self._keep_killed(self._cluster.replicas):
            for replica in self._cluster.replicas:
                replica.empty_disk()
        bootstrap_cluster(self._cluster)

    @contextmanager
    def restore_backup(self, backup: Backup) -> Iterator[set[str]]:
        """Restores one disk, and yields the request ids of the jobs on it.

        A minority misses the procedure. It is down, paused or cut off until the context ends, and
        then returns with its state.
        """
        cluster, source = self._cluster, self._generator.choice(backup.replicas)
        missed = [node for node in self._choose_minority() if node in backup.replicas]
        missed = [node for node in missed if node is not source][: len(backup.replicas) // 2]
        restored = [node for node in backup.replicas if node not in missed]
        links = list_two_way_links(get_names(missed), get_names(cluster.nodes))
        absences = [self._keep_killed(missed), self._keep_paused(missed), self._cut(links)]
        conflict_count = self._count_conflicts()
        with self._generator.choice(absences):
            for replica in {*self._list_others(missed), *restored}:
                replica.kill()
                replica.empty_disk()
            cluster.replicas = list(backup.replicas)
            shutil.copy(backup.directory / cluster.cluster_file.name, cluster.cluster_file)
            backup.restore_disk(source)
            # Earlier releases restore with the override.
            usage = subprocess.check_output([cluster.binary, "recover", "--help"], text=True)
            option = "--restore" if "--restore" in usage else "--force"
            command = ["recover", "--data-dir", str(source.data_directory), option, "--json"]
            result = subprocess.run([cluster.binary, *command], check=True, capture_output=True)
            for replica in restored:
                replica.start()
            yield {job["options"]["request_id"] for job in json.loads(result.stdout)["jobs"]}
        # Only a disk from another restore may need the operator.
        is_same_history = backup.history_directory == self.history_directory
        self._resolve_conflicts([] if is_same_history else missed, conflict_count)
        self._workload.expect(
            "recovery",
            "the leader reaches all replicas",
            lambda: not self._list_waiting(cluster.replicas),
        )

    def list_jobs(self) -> list[JsonObject]:
        return [summarize_status(job) for job in self._repeat_command("jobs")["jobs"]]

    def _count_conflicts(self) -> int:
        logs = (path.read_bytes() for path in self._cluster.directory.glob("replica-*.log"))
        return sum(log.count(CONFLICT_MESSAGE) for log in logs)

    def _list_waiting(self, replicas: list[Node]) -> list[Node]:
        """Returns those of `replicas` that have not joined the current leader."""
        ready = [replica for replica in replicas if self._cluster.probe(replica, "ready")]
        peers = self._repeat_command("status")["replicas"] if ready else []
        healthy_ids = {peer["id"] for peer in peers if peer["is_healthy"]}
        return [
            node for node in replicas if node not in ready or node.replica_id not in healthy_ids
        ]

    def _resolve_conflicts(self, foreign: list[Node], earlier_conflict_count: int) -> None:
        """Waits until the `foreign` replicas are ready, and empties them after a new conflict."""

        def is_decided() -> bool:
            return (
                not self._list_waiting(foreign) or self._count_conflicts() > earlier_conflict_count
            )

        self._workload.expect("recovery", "an old disk joins or is refused by name", is_decided)
        with self._keep_killed(waiting := self._list_waiting(foreign)):
            self._damage_disks(waiting, ("empty",))
