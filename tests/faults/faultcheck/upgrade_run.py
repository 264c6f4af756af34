"""The scenario `upgrade`: a rolling upgrade while jobs with levels, starts and counts run.

At its end each replica becomes the leader in turn, and all must show the same jobs.
"""

import random
import time
from contextlib import closing, suppress
from functools import partial

from .client import WORKER_FIELDS, HttpClient
from .client_pool import LivenessError
from .cluster import Node
from .history import VERSION_RISE, JsonObject
from .local_run import LocalRun, RunOptions, open_local_run
from .maintenance_run import read_cluster_version, upgrade_node
from .plan_order_workload import PlanOrderWorkload

#: How long the load goes on with each mixture of versions.
MIXTURE_SECONDS = 2.0
MAX_ELECTION_COUNT = 60


class UpgradeWorkload(PlanOrderWorkload):
    def _choose_families(self, generator: random.Random) -> list[str]:
        return ["count", "levels", "levels_with_tolerance"]

    def start(self, addresses: list[str]) -> None:
        # The previous release is known to break the order of plans.
        self.has_plan_order = False
        super().start(addresses)


def record_upgrade_run(options: RunOptions) -> None:
    generator = random.Random(f"upgrade-{options.seed}")
    with open_local_run(options, UpgradeWorkload) as run, suppress(LivenessError):
        assert isinstance(run.workload, UpgradeWorkload)
        run.workload.warm_up()
        first_version = read_cluster_version(run)
        upgrade = partial(upgrade_node, run, binary=options.upgrade_binary or options.binary)
        *first_nodes, last_node = generator.sample(run.cluster.nodes, len(run.cluster.nodes))
        for node in first_nodes:
            with run.recorder.record_interval("fault", description="upgrade"):
                upgrade(node)
            time.sleep(MIXTURE_SECONDS)
        with run.recorder.record_interval("fault", description=VERSION_RISE):
            upgrade(last_node)
            has_risen = partial(has_cluster_version_risen, run, first_version)
            run.workload.expect("recovery", "the cluster version rises", has_risen)
            time.sleep(MIXTURE_SECONDS)
        run.workload.has_plan_order = True
        time.sleep(options.fault_seconds)
        run.workload.drain()
        run.workload.stop()
        compare_replicas(run)


def has_cluster_version_risen(run: LocalRun, first_version: int) -> bool:
    return read_cluster_version(run) > first_version


def read_state(run: LocalRun, leader: Node) -> list[JsonObject] | None:
    """Returns the committed status, plan and audit tree of each job, or None after an error.

    The worker counts, which the headers of an export repeat, are not committed.
    """
    with closing(HttpClient(run.cluster.credentials)) as client:
        listing, state = client.send(leader.address, "list"), []
        for job in listing.jobs:
            state.append(job | dict.fromkeys(WORKER_FIELDS))
            for kind in ["solution", "audit"][: 1 + bool(job["options"].get("audit"))]:
                operation = client.send(leader.address, kind, job["job_id"])
                if operation.outcome not in ("ok", "no_solution"):
                    return None
                lines = (operation.text or "").splitlines()
                state[-1][kind] = [line for line in lines if '"type":"header"' not in line]
    return state if listing.outcome == "ok" and run.cluster.probe(leader, "leader") else None


def compare_replicas(run: LocalRun) -> None:
    """Pauses the leader to elect another, so that each state is the one that its process built."""
    cluster, states = run.cluster, dict[str, list[JsonObject]]()

    def has_leader(replicas: list[Node]) -> bool:
        return any(cluster.probe(replica, "leader") for replica in replicas)

    for _ in range(MAX_ELECTION_COUNT):
        if not (leader := cluster.find_leader()):
            run.workload.expect("recovery", "a leader", partial(has_leader, cluster.replicas))
            continue
        if leader.name not in states and (state := read_state(run, leader)):
            states[leader.name] = state
        if len(states) == len(cluster.replicas):
            break
        others = [replica for replica in cluster.replicas if replica is not leader]
        with leader.pause():
            run.workload.expect("recovery", "another leader", partial(has_leader, others))
        run.workload.expect("recovery", "a follower", partial(cluster.probe, leader, "ready"))
    is_complete = len(states) == len(cluster.replicas)
    run.recorder.record_check("harness", f"each replica has led: {list(states)}", is_complete)
    expected_state = next(iter(states.values()), [])
    for name, state in states.items():
        differences = [
            (job["job_id"], field, value, expected_job.get(field))
            for job, expected_job in zip(state, expected_state, strict=False)
            for field, value in job.items()
            if value != expected_job.get(field)
        ]
        description = f"{name} has the jobs of the others: {differences}"
        run.recorder.record_check("durability", description, state == expected_state)
