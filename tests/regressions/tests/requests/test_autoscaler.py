"""The example autoscaler starts workers for a job, adds more while it can use them, and stops all."""

import os
import sys

from support.base import SOURCE_DIRECTORY, get_binary, wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.models import create_market_split

MAX_WORKER_COUNT = 3


def test_autoscaler_scales_from_zero_and_back(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        count_path, names = directory / "count", []
        script = SOURCE_DIRECTORY / "deploy/autoscale/scale_workers.py"
        command = [sys.executable, script, "--binary", get_binary(), "--threads-per-worker", "1"]
        command += ["--max-workers", str(MAX_WORKER_COUNT), "--interval", "0.1"]
        command += ["--shrink-delay", "1", "--", "ln", "-sfn", "{}", count_path]
        environment = os.environ | {"SHUNTER_CLUSTER": str(cluster.config_path)}
        cluster.start_process("autoscaler", command, env=environment)
        wait_until(count_path.is_symlink, 60, "the first count")
        assert os.readlink(count_path) == "0"

        def has_worker_count(expected):
            count = int(os.readlink(count_path))
            assert count <= MAX_WORKER_COUNT
            while len(names) < count:
                names.append(f"worker-{len(names)}")
                cluster.start_worker(names[-1])
            while len(names) > count:
                cluster.stop_node(names.pop())
            return cluster.api.get_json("/v1/cluster")["worker_count"] == count == expected

        model_path = cluster.write_file("split.lp", create_market_split(7, 70, 1)[0])
        job_id = cluster.submit_job(model_path)
        wait_until(lambda: has_worker_count(MAX_WORKER_COUNT), 180, "all workers")
        require_success(cluster.run_command("cancel", job_id))
        wait_until(lambda: has_worker_count(0), 60, "no workers")
        assert "shunter_requested_threads 0" in str(cluster.api.fetch_path(1, "/metrics"))
