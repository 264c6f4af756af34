"""One bit of the model blob flips in the leader's data directory while the leader runs.

--control leaves the blob intact.
`has_new_worker` gives the second job to a worker that has to fetch the model.
"""

import random
import struct

import pytest

from support.base import ACTIVE_STATUSES, describe_result, wait_until
from support.cluster import Cluster
from support.models import format_knapsack

ITEM_COUNT, MARKED_PROFIT = 60, 7001


def create_model():
    """Returns a knapsack and its optimum. Unused columns with long names add 2 MB to its blob."""
    generator = random.Random(1)
    weights = [1] + [generator.randint(20, 100) for _ in range(ITEM_COUNT - 1)]
    profits = [MARKED_PROFIT] + [weight + generator.randint(0, 30) for weight in weights[1:]]
    capacity = sum(weights) // 2
    best = [0] * (capacity + 1)
    for weight, profit in zip(weights, profits, strict=False):
        for used in range(capacity, weight - 1, -1):
            best[used] = max(best[used], best[used - weight] + profit)
    padding_count = 10_000
    padding = "".join(
        f" - {f'unused_{index}_'.ljust(200, 'x')}\n" for index in range(padding_count)
    )
    model = format_knapsack(profits, [weights], [capacity])
    return model.replace("Subject To", f"{padding}Subject To"), best[capacity]


def flip_profit_bit(path):
    """Flips one exponent bit of the stored coefficient MARKED_PROFIT."""
    content = path.read_bytes()
    offsets = [content.find(struct.pack("<d", sign * MARKED_PROFIT)) for sign in (1, -1)]
    if max(offsets) < 0:
        raise RuntimeError(f"{path.name} does not contain the coefficient {MARKED_PROFIT}")
    offset = max(offsets) + 6
    with open(path, "r+b") as blob_file:
        blob_file.seek(offset)
        blob_file.write(bytes([content[offset] ^ 0x40]))


def wait_for_job(cluster, replica_id, job_id):
    """Returns the final status, or the latest one after 25 s."""

    def get_final_status():
        job = cluster.api.get_job(replica_id, job_id)
        return job if job and job["status"] not in ACTIVE_STATUSES else None

    return wait_until(get_final_status, 25) or cluster.api.get_job(replica_id, job_id)


@pytest.fixture
def cluster(directory):
    with Cluster(
        directory, replica_count=3, command_timeout_seconds=150, request_timeout_seconds=12
    ) as cluster:
        yield cluster


@pytest.mark.parametrize("has_new_worker", [False, True])
def test_corrupt_mapped_blob_gives_wrong_optimum(cluster, is_control, has_new_worker):
    cluster.bootstrap_cluster()
    cluster.api.wait_for_path("/readyz")
    cluster.start_worker("first", "--name", "first")
    leader_id = cluster.api.find_leader()
    follower_id = leader_id % 3 + 1
    model, optimum = create_model()
    job = wait_for_job(cluster, follower_id, cluster.api.submit_job(follower_id, "intact", model))
    if (job["status"], job["objective"]) != ("optimal", optimum):
        raise RuntimeError(f"the first job ended as {job['status']} with {job['objective']}")

    if not is_control:
        flip_profit_bit(cluster.get_data_directory(leader_id) / f"blob-{job['model']['hash']}")
    if has_new_worker:
        cluster.kill_node("first")
        cluster.start_worker("second", "--name", "second")
    job = wait_for_job(cluster, follower_id, cluster.api.submit_job(follower_id, "repeated", model))
    assert (job["status"], job["objective"]) == ("optimal", optimum), describe_result(
        f"optimal with objective {optimum}",
        f"{job['status']} with objective {job['objective']}, detail {job['detail']}, "
        f"exit code of the corrupt replica {cluster.processes[leader_id].poll()}",
    )
