"""B2, B4: workers whose cache directories are copies of one directory, as on machines that are
cloned from one image, fetch the model one after another.

A proxy gives each connection to the coordinator a round trip of 0.2 s. The test counts the
transfers that overlap. With --control, each worker starts with an empty cache directory.
"""

import datetime
import shutil

from support.base import describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.proxies import DelayProxy

WORKER_COUNT = 12
DELAY_SECONDS = 0.1


def test_cloned_cache_serializes_transfers(directory, is_control):
    model_path = directory / "model.mps"
    require_success(run_shunter("generate", "set-cover", "--preset=hour", "--output", model_path))
    with Cluster(directory, replica_count=1) as cluster:

        def wait_for_workers(count):
            wait_until(
                lambda: cluster.try_command("status").get("worker_count") == count, 30, "workers"
            )

        cluster.bootstrap_cluster()
        # The worker runs once on the machine from which the image is made.
        cluster.start_worker("image")
        wait_for_workers(1)
        cluster.stop_node("image")

        DelayProxy(cluster.ports[2], cluster.ports[1]).delay_seconds = DELAY_SECONDS
        config_directory = shutil.copytree(cluster.config_path.parent, directory / "worker-config")
        config_path = config_directory / "cluster.toml"
        text = config_path.read_text()
        config_path.write_text(text.replace(cluster.get_address(1), cluster.get_address(2)))
        for index in range(WORKER_COUNT):
            if not is_control:
                shutil.copytree(directory / "cache-image", directory / f"cache-clone-{index}")
            cluster.start_worker(f"clone-{index}", config_path=config_path)
        wait_for_workers(WORKER_COUNT)
        model_hash = require_success(cluster.run_command("submit", model_path))["model"]["hash"]

        def list_transfer_times():
            lines = cluster.get_log_path(1).read_text().splitlines()
            lines = [line for line in lines if f"sent a blob hash={model_hash}" in line]
            return [datetime.datetime.fromisoformat(line.split()[0]).timestamp() for line in lines]

        wait_until(lambda: len(list_transfer_times()) >= WORKER_COUNT, 90, "all transfers")
        # A transfer takes several round trips, so two that end within one have overlapped.
        times = sorted(list_transfer_times())
        intervals = [later - earlier for earlier, later in zip(times, times[1:], strict=False)]
        overlap_count = sum(interval < 2 * DELAY_SECONDS for interval in intervals)
        actual = f"{overlap_count} overlaps; the transfers span {times[-1] - times[0]:.1f} s"
        print(actual)
        assert overlap_count > 0, describe_result("concurrent transfers", actual)
