"""O23: under `ulimit -v` or `ulimit -d`, the requests that a coordinator admits do not end it.

With --control, the first test has no `duals`, and the second one submits only the largest model.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from support.base import require_programs
from support.limited_cluster import LimitedCluster

CLIENT_COUNT = 3
ROUND_COUNT = 8
#: The number of rows and of binaries, and the length of a row.
SHAPES = [(65_000, 8), (30_000, 8), (45_000, 20), (10_000, 100), (10_000, 190)]


def write_covering_model(cluster, size, row_length):
    """Returns the arguments of a submit: a model with `size` rows and binaries, and a start."""
    rng, names = random.Random(1), [f"x{index}" for index in range(size)]
    lines = ["Minimize", *(f"+{rng.randint(1, 99)} {name}" for name in names), "Subject To"]
    for row in range(size):
        columns = rng.sample(range(size), row_length)
        terms = " ".join(f"+{column % 9 + 1} x{column}" for column in columns)
        lines.append(f"r{row}: {terms} >= 1")
    text = "\n".join([*lines, "Binaries", *names, "End\n"])
    start = cluster.write_file(f"{size}.sol", "".join(f"{name} 1\n" for name in names))
    return cluster.write_file(f"{size}-{row_length}.lp", text), "--start", start


def test_submits_beside_duals_abort_coordinator(directory, is_control):
    require_programs("prlimit")
    with LimitedCluster(directory, 512) as cluster:
        cluster.prefix = ["prlimit", "--core=0", f"--as={512 << 20}"]
        cluster.bootstrap_cluster()
        models = [write_covering_model(cluster, *shape) for shape in SHAPES]
        job_ids = [cluster.submit_job(*model) for model in models]

        def run_client(client_index):
            for index in range(client_index, client_index + ROUND_COUNT):
                if not is_control and not cluster.list_exited_replicas():
                    job_id = job_ids[index % (len(job_ids) - 1)]
                    cluster.run_command("duals", job_id, "--relaxation", "--time-limit", 3)
                if not cluster.list_exited_replicas():
                    cluster.run_command("submit", *models[-1])

        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            list(executor.map(run_client, range(CLIENT_COUNT)))
        assert cluster.list_exited_replicas() == []


def test_submits_after_smaller_ones_abort_coordinator(directory, is_control):
    require_programs("prlimit")
    with LimitedCluster(directory, 352) as cluster:
        cluster.bootstrap_cluster()
        models = [write_covering_model(cluster, *shape) for shape in SHAPES]
        for model in ([] if is_control else models) + [models[-1]] * ROUND_COUNT:
            reply = cluster.run_command("submit", *model)
            assert cluster.list_exited_replicas() == []
            assert reply.get("error") in (None, "too_large")
