"""A large job never searches a node if each worker lives for less than the delay of the window tree.

--control keeps the first worker.
"""

import random

from support.base import require, wait_until
from support.cluster import Cluster
from support.cpu_time import read_cpu_seconds

COLUMN_COUNT, ROW_COUNT = 9000, 23_000
#: The window tree is due after 90 s.
LIFETIME_SECONDS = 40
#: A loaded machine gets more workers, but never a longer lifetime.
CPU_SECONDS = 360


def create_sparse_model():
    """Returns a random covering model. Its bases fill in, so that the simplex root is too slow."""
    generator, names = random.Random(1), [f"x{index}" for index in range(COLUMN_COUNT)]
    costs = [f" + {generator.randint(40, 60)} {name}" for name in names]
    # The demands of 2 rule out the covering engine.
    shapes = [(4, 1) if row % 40 else (7, 2) for row in range(ROW_COUNT)]
    rows = [f" {' + '.join(generator.sample(names, size))} >= {side}" for size, side in shapes]
    return "\n".join(["Minimize", *costs, "Subject To", *rows, "Binaries", *names, "End\n"])


def test_short_lived_workers_never_start_window_tree(directory, is_control):
    path = directory / "model.lp"
    path.write_text(create_sparse_model())
    with Cluster(directory, 1, command_timeout_seconds=120) as cluster:
        cluster.bootstrap_cluster()
        require("error" not in cluster.run_command("submit", path), "submit failed")

        def has_node():
            return cluster.run_command("status", 1).get("node_count")

        cpu_seconds = 0
        while cpu_seconds < CPU_SECONDS and not has_node():
            worker = cluster.start_new_worker(thread_count=2)
            wait_until(has_node, 1200 if is_control else LIFETIME_SECONDS, None, 1)
            cpu_seconds += read_cpu_seconds(worker)
            worker.terminate()
            worker.wait(60)
        assert has_node(), f"expected nodes; actual {cluster.run_command('status', 1)}"
