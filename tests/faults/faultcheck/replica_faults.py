"""Faults of the coordinator replicas. Each method injects one, observes the cluster, and undoes it.

Every fault starts with all replicas past the recovery barrier. That keeps the run inside the
promises' assumption: at most a minority of the disks is lost at a time.
"""

import json
import os
import random
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress

from .cluster import LocalCluster, Node
from .disk_faults import (
    DISK_FAULTS,
    back_up_disk,
    copy_disk,
    damage_disk,
    delete_disks,
    write_large_model,
)
from .history import COMMAND_LINE, JsonObject, Recorder
from .network import Link, Rule, list_links, list_two_way_links
from .workload import Workload

#: The methods of ReplicaFaults that a schedule draws from, with their weights.
REPLICA_FAULT_WEIGHTS = {
    "kill_minority": 3,
    "terminate_minority": 1,
    "pause_minority": 3,
    "isolate_minority": 3,
    "cut_one_way": 3,
    "cut_one_link": 1,
    "drop_connections": 1,
    "delay_links": 1,
    "lose_quorum": 2,
    "kill_all": 2,
    "damage_minority": 5,
    "tempt_stale_majority": 3,
    "fill_disk": 2,
    "override_barrier": 1,
    "take_snapshot": 2,
    "overlap_faults": 2,
    "replace_replica": 2,
    "clone_replica": 1,
    "grow_cluster": 1,
}
SOAK_SNAPSHOT_GAP_SECONDS = 120.0


def get_names(nodes: list[Node]) -> list[str]:
    return [node.name for node in nodes]


class ReplicaFaults:
    def __init__(
        self,
        cluster: LocalCluster,
        workload: Workload,
        recorder: Recorder,
        seed: int,
        pause_seconds: float | None,
    ) -> None:
        self._cluster = cluster
        self._workload = workload
        self._recorder = recorder
        self._generator = random.Random(f"replicas-{seed}")
        self._pause_seconds = pause_seconds
        self._next_snapshot_time = time.monotonic() + SOAK_SNAPSHOT_GAP_SECONDS
        for replica in cluster.replicas:
            back_up_disk(replica)

    def inject(self, name: str | None) -> None:
        """Runs the fault `name`, or a random one, and waits until the cluster has recovered."""
        name = name or self._draw_fault()
        with self._recorder.record_interval("fault", description=name):
            getattr(self, name)()
        self._expect_ready(f"after {name}")
        self._workload.expect_write(f"after {name}")
        if self._generator.random() < 0.3:
            back_up_disk(self._generator.choice(self._cluster.replicas))
        self._sleep(0.0, 1.0)

    def _draw_fault(self) -> str:
        weights = dict(REPLICA_FAULT_WEIGHTS)
        if any(replica.is_long_lived for replica in self._cluster.replicas):
            # The override needs every replica stopped. Snapshots come at a fixed rate, since each
            # leaves 70 MB on disk for 10 minutes, and a random number of them would hide a leak.
            del weights["override_barrier"], weights["take_snapshot"]
            if time.monotonic() > self._next_snapshot_time:
                self._next_snapshot_time += SOAK_SNAPSHOT_GAP_SECONDS
                return "take_snapshot"
        return self._generator.choices(list(weights), list(weights.values()))[0]

    def kill_minority(self) -> None:
        with self._keep_killed(self._choose_killable_minority()):
            self._workload.expect_write("while a minority is killed")
            self._sleep(0.0, 1.0)

    def terminate_minority(self) -> None:
        minority = self._choose_killable_minority()
        for replica in minority:
            replica.terminate()
        self._workload.expect_write("while a minority is terminated")
        for replica in minority:
            replica.start()

    def pause_minority(self) -> None:
        with self._keep_paused(self._choose_minority()):
            self._workload.expect_write("while a minority is paused")
            time.sleep(self._pause_seconds or self._generator.uniform(0.0, 2.0))

    def isolate_minority(self) -> None:
        """Cuts off a minority, with some of the workers on its side."""
        minority = self._choose_minority()
        side = minority + [node for node in self._cluster.workers if self._flip_coin()]
        others = [node for node in self._cluster.nodes if node not in side]
        links = list_two_way_links(get_names(side), get_names(others))
        with self._cut(links), self._forbid_answers(minority):
            self._workload.expect_write("while a minority is cut off")
            self._sleep(0.5, 3.0)

    def cut_one_way(self) -> None:
        minority = self._choose_minority()
        sides = [get_names(minority), get_names(self._list_others(minority))]
        self._generator.shuffle(sides)
        with self._cut(list_links(*sides)):
            self._sleep(0.5, 2.0)
            self._workload.expect_write("while a minority is cut off in one direction")

    def cut_one_link(self) -> None:
        """Separates the leader from one follower, while all others reach both."""
        leader, follower = self._order_replicas(is_leader_first=True)[:2]
        with self._cut(list_two_way_links([leader.name], [follower.name])):
            self._sleep(1.0, 3.0)
            self._workload.expect_write("while one link is cut")

    def drop_connections(self) -> None:
        """Silences all open connections without closing them, as a restarted firewall does."""
        names = get_names(self._cluster.nodes)
        with self._cluster.network.apply_rule(Rule("drop", list_links(names, names))):
            self._sleep(0.3, 1.0)

    def delay_links(self) -> None:
        names = get_names(self._cluster.nodes)
        links = list_two_way_links(get_names(self._choose_minority()), names)
        rule = Rule("delay", links, self._generator.uniform(0.02, 0.6))
        with self._cluster.network.apply_rule(rule):
            self._sleep(1.0, 4.0)

    def lose_quorum(self) -> None:
        """Outlasts the 10 s within which the command line must report the loss."""
        replicas = self._order_replicas(is_leader_first=self._flip_coin())
        majority = replicas[: len(replicas) // 2 + 1]
        names = get_names(replicas)
        faults = [
            self._keep_killed(majority),
            self._keep_paused(majority),
            self._cut(list_links(names, names)),
        ]
        with self._generator.choice(faults), self._forbid_answers(replicas, [COMMAND_LINE]):
            time.sleep(self._pause_seconds or self._generator.choice([3.0, 13.0]))
        self._workload.expect_progress("after a quorum loss")

    def kill_all(self) -> None:
        minority = self._choose_killable_minority()
        with self._keep_killed(self._cluster.replicas):
            if self._flip_coin():
                self._damage_disks(minority, DISK_FAULTS)
            self._sleep(0.0, 1.0)
        self._workload.expect_progress("after all replicas were killed")

    def damage_minority(self) -> None:
        minority = self._choose_killable_minority()
        with self._keep_killed(minority):
            self._damage_disks(minority, DISK_FAULTS)
            self._sleep(0.0, 0.5)
        self._interrupt_briefly()

    def tempt_stale_majority(self) -> None:
        """Leaves a majority without the latest writes, which only the recovery barrier keeps quiet.

        A minority misses some writes. Then one replica that has them loses its disk and joins that
        minority, while the rest, the leader among them, are cut off.
        """
        replicas = self._order_replicas(is_leader_first=True)
        replicas.sort(key=lambda replica: not replica.is_long_lived)
        minority_size = (len(replicas) - 1) // 2
        lagging, forgetful = replicas[-minority_size:], replicas[-minority_size - 1]
        informed = self._list_others([*lagging, forgetful])
        with ExitStack() as stack:
            links = list_two_way_links(get_names(lagging), get_names(informed))
            stack.enter_context(self._cut(links, "reset"))
            with self._cut(list_two_way_links(get_names(lagging), [forgetful.name]), "reset"):
                self._workload.expect_write("while a minority is cut off")
                self._sleep(0.5, 1.5)
                forgetful.kill()
            self._damage_disks([forgetful], ("empty", "roll_back", "truncate_log"))
            links = list_two_way_links([forgetful.name], get_names(informed))
            stack.enter_context(self._cut(links, "reset"))
            forgetful.start()
            with self._forbid_answers([*lagging, forgetful]):
                self._sleep(3.0, 5.0)

    def fill_disk(self) -> None:
        replica = self._choose_killable_minority()[0]
        log_size = (replica.data_directory / "log").stat().st_size
        replica.limit_file_size(self._generator.choice([0, log_size + 5000]))
        self._workload.expect("full_disk", "a replica with a full disk stops", replica.has_exited)
        self._workload.expect_write("while a replica has a full disk")
        replica.kill(may_have_exited=True)
        replica.start()

    def take_snapshot(self) -> None:
        """Compacts the logs while a minority is down, which then needs the snapshot."""
        model_path = self._cluster.directory / "large.mps"
        write_large_model(model_path, random.Random(self._generator.random()))
        minority = self._choose_minority()
        log_path = self._list_others(minority)[0].data_directory / "log"
        request_id = f"large-{self._generator.random()}"
        with self._keep_killed(minority), log_path.open("rb") as old_log:
            job = self._repeat_command("submit", str(model_path), "--request-id", request_id)
            self._repeat_command("cancel", job["job_id"])
            if self._flip_coin():
                self._repeat_command("delete", job["job_id"])

            def is_log_replaced() -> bool:
                return os.fstat(old_log.fileno()).st_nlink == 0

            self._workload.expect("compaction", "a snapshot replaces the log", is_log_replaced)
        model_path.unlink()
        self._interrupt_briefly()

    def override_barrier(self) -> None:
        """Restarts only a majority, with intact disks, so that the override loses nothing."""
        minority = self._choose_minority()
        majority = self._list_others(minority)
        with self._keep_killed(minority):
            with self._keep_killed(majority):
                directory = self._generator.choice(majority).data_directory
                command = ["recover", "--data-dir", str(directory), "--force"]
                subprocess.run([self._cluster.binary, *command], check=True, capture_output=True)
            self._workload.expect_write("after the override")

    def overlap_faults(self) -> None:
        """Starts and ends crashes and one-way cuts at random, with or without a quorum."""
        replicas, names = self._cluster.replicas, get_names(self._cluster.replicas)
        faults = [ExitStack() for _ in replicas]
        with ExitStack() as stack:
            for fault in faults:
                stack.enter_context(fault)
            for _ in range(10):
                index = self._generator.randrange(len(replicas))
                faults[index].close()
                peers = self._generator.sample(names, 2)
                choices: list[AbstractContextManager[object]] = [
                    self._keep_killed([replicas[index]]),
                    self._keep_paused([replicas[index]]),
                    self._cut(list_links([names[index]], peers)),
                    self._cut(list_links(peers, [names[index]])),
                    *(ExitStack() for _ in range(3)),
                ]
                faults[index].enter_context(self._generator.choice(choices))
                self._sleep(0.0, 1.0)

    def replace_replica(self) -> None:
        """Replaces a dead replica, or a live one that keeps running after its removal."""
        removed = self._choose_killable_minority()[0]
        if self._flip_coin():
            removed.kill()
        self._add_replica()
        self._change_membership("remove", "--id", str(removed.replica_id))
        self._cluster.replicas.remove(removed)
        # A removed replica may also come back from a disk that lists it as a member.
        if self._flip_coin():
            removed.kill(may_have_exited=True)
            self._damage_disks([removed], ("roll_back",))
            removed.start()
        self._sleep(1.0, 3.0)
        self._retire_node(removed)

    def clone_replica(self) -> None:
        """Starts a second process with a replica's id and disk, as a cloned machine does."""
        original = self._choose_minority()[0]
        clone = self._cluster.create_clone(original)
        copy_disk(original, clone.data_directory)
        self._workload.add_address(clone.address)
        with self._keep_paused([original] if self._flip_coin() else []):
            clone.start()
            self._workload.expect_write("while a replica has a clone")
            self._sleep(0.0, 3.0)
        self._workload.expect("clone", "the clone of a replica exits", clone.has_exited)
        self._retire_node(clone)

    def grow_cluster(self) -> None:
        while len(self._cluster.replicas) < 5:
            self._add_replica()

    def _retire_node(self, node: Node) -> None:
        node.kill(may_have_exited=True)
        self._workload.remove_address(node.address)
        delete_disks(node)

    def _add_replica(self) -> None:
        replica = self._cluster.create_replica()
        replica.start()
        self._workload.add_address(replica.address)
        address = replica.advertised_address
        self._change_membership("add", "--id", str(replica.replica_id), "--address", address)
        self._cluster.replicas.append(replica)
        back_up_disk(replica)

    def _change_membership(self, *arguments: str) -> None:
        with ThreadPoolExecutor(1) as executor:
            change = executor.submit(self._repeat_command, "replica", *arguments)
            # The documented barrier pauses a restart while the replaced replica is dead.
            if not any(replica.has_exited() for replica in self._cluster.replicas):
                self._interrupt_briefly()
            change.result()

    def _repeat_command(self, *arguments: str) -> JsonObject:
        reply: JsonObject = {}

        def try_command() -> bool:
            with suppress(subprocess.TimeoutExpired):
                result = self._cluster.commands.run(*arguments)
                reply.update(json.loads(result.stdout))
                return result.returncode == 0
            return False

        self._workload.expect("availability", f"{' '.join(arguments)} succeeds", try_command)
        return reply

    def _interrupt_briefly(self) -> None:
        """May hit a recovery or a membership change in progress with a crash or a cut."""
        victims = self._choose_minority()[:1]
        links = list_two_way_links(get_names(victims), get_names(self._cluster.nodes))
        kind = self._generator.choice(["none", "kill", "kill", "cut"])
        self._sleep(0.0, self._generator.choice([0.05, 0.3]))
        if kind != "none":
            with self._keep_killed(victims) if kind == "kill" else self._cut(links):
                self._sleep(0.0, 2.0)

    def _expect_ready(self, situation: str) -> None:
        def are_all_ready() -> bool:
            return all(self._cluster.probe(replica, "ready") for replica in self._cluster.replicas)

        self._workload.expect("recovery", f"all replicas are ready {situation}", are_all_ready)

    def _order_replicas(self, is_leader_first: bool) -> list[Node]:
        replicas = self._generator.sample(self._cluster.replicas, len(self._cluster.replicas))
        leader = self._cluster.find_leader()
        return sorted(replicas, key=lambda replica: (replica is leader) != is_leader_first)

    def _choose_killable_minority(self) -> list[Node]:
        return self._choose_minority(is_killable=True)

    def _choose_minority(self, is_killable: bool = False) -> list[Node]:
        replicas = self._order_replicas(is_leader_first=self._generator.random() < 0.7)
        replicas.sort(key=lambda replica: is_killable and replica.is_long_lived)
        largest_size = (len(replicas) - 1) // 2
        return replicas[: self._generator.choice([1, largest_size, largest_size])]

    def _list_others(self, replicas: list[Node]) -> list[Node]:
        return [replica for replica in self._cluster.replicas if replica not in replicas]

    def _damage_disks(self, replicas: list[Node], faults: tuple[str, ...]) -> None:
        for replica in replicas:
            fault = self._generator.choice(faults)
            with self._recorder.record_interval("fault", [replica.address], f"disk_{fault}"):
                damage_disk(replica, fault, self._generator)

    @contextmanager
    def _keep_killed(self, replicas: list[Node]) -> Iterator[None]:
        """Pauses the long-lived replicas instead."""
        killed = [replica for replica in replicas if not replica.is_long_lived]
        for replica in killed:
            replica.kill()
        with self._keep_paused([replica for replica in replicas if replica.is_long_lived]):
            yield
        for replica in killed:
            replica.start()

    @contextmanager
    def _keep_paused(self, replicas: list[Node]) -> Iterator[None]:
        with ExitStack() as stack:
            for replica in replicas:
                stack.enter_context(replica.pause())
            yield

    def _cut(self, links: set[Link], action: str | None = None) -> AbstractContextManager[None]:
        action = action or self._generator.choice(["hold", "hold", "reset"])
        return self._cluster.network.apply_rule(Rule(action, links))

    def _forbid_answers(
        self, replicas: list[Node], other_addresses: list[str] | None = None
    ) -> AbstractContextManager[None]:
        addresses = [replica.address for replica in replicas] + (other_addresses or [])
        return self._recorder.record_interval("no_quorum", addresses)

    def _flip_coin(self) -> bool:
        return self._generator.random() < 0.5

    def _sleep(self, minimum_seconds: float, maximum_seconds: float) -> None:
        time.sleep(self._generator.uniform(minimum_seconds, maximum_seconds))
