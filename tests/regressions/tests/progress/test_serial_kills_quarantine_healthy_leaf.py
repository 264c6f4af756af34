"""Workers that are suspended and then killed in the order of their start get a healthy leaf quarantined."""

import json
import random
import signal
import time

from support.base import wait_until
from support.cluster import Cluster
from support.commands import require_success

WORKER_COUNT, SURVIVOR_COUNT = 24, 2
KILL_INTERVAL_SECONDS, TIME_BUDGET_SECONDS = 0.005, 45


def write_market_split(path):
    generator = random.Random(1)
    lines = ["Minimize", " obj: " + " + ".join(f"s{row}" for row in range(6)), "Subject To"]
    for row in range(6):
        weights = [generator.randrange(100) for _ in range(50)]
        terms = " + ".join(f"{weight} x{column}" for column, weight in enumerate(weights))
        lines.append(f" r{row}: {terms} + s{row} = {sum(weights) // 2}")
    lines += ["Binaries", " " + " ".join(f"x{column}" for column in range(50)), "End", ""]
    path.write_text("\n".join(lines))


def run_trial(cluster, model, is_control):
    names = [f"worker-{index}" for index in range(WORKER_COUNT)]
    victims = names[:-SURVIVOR_COUNT]

    def get_worker_count():
        return json.loads(cluster.api.send_request(1, "GET", "/v1/cluster")[1])["worker_count"]

    cluster.start_worker(names[0])
    wait_until(lambda: get_worker_count() == 1, 120, "the first worker")
    job_id = cluster.submit_job(model)
    # The first worker hangs while the tree has only a few leaves, so the others stay idle.
    time.sleep(0.05)
    cluster.send_signal(names[0], signal.SIGSTOP)
    for name in names[1:]:
        cluster.start_worker(name)
        time.sleep(0.04)
    time.sleep(0.4)
    for name in victims:
        cluster.send_signal(name, signal.SIGSTOP)
    for name in victims[:1] + victims[:0:-1] if is_control else victims:
        cluster.send_signal(name, signal.SIGKILL)
        time.sleep(KILL_INTERVAL_SECONDS)
    time.sleep(0.5)
    job = require_success(cluster.run_command("jobs"))["jobs"][-1]
    cluster.try_command("cancel", job_id)
    for name in names:
        cluster.stop_node(name, signal.SIGKILL)
    return job


def test_serial_kills_quarantine_healthy_leaf(directory, is_control):
    model = directory / "model.lp"
    write_market_split(model)
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        deadline, trial_count = time.monotonic() + TIME_BUDGET_SECONDS, 0
        while time.monotonic() < deadline:
            job, trial_count = run_trial(cluster, model, is_control), trial_count + 1
            if job["quarantined_leaf_count"] > 0:
                break
    assert job["quarantined_leaf_count"] == 0, (
        f"expected no quarantined leaf; actual {job['quarantined_leaf_count']} in trial {trial_count}, "
        f"with the status {job['status']} and {job['worker_count']} workers: {job['detail']}"
    )
