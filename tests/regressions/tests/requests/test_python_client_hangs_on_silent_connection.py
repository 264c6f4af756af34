"""wait_for_job must return although one of its connections becomes silent."""

import threading
import time

from support.base import IS_CONTROL, describe_result, wait_until
from support.client_proxies import ReplyProxy
from support.commands import run_shunter
from support.up import UpCluster

# The command line abandons a silent connection after 30 s.
TIMEOUT_SECONDS = 50


def test_python_client_hangs_on_silent_connection(directory):
    import shunter

    model = directory / "week.mps"
    run_shunter("generate", "rail", "--variables", 2000, "--seed", 1, "--output", model)
    with UpCluster(
        directory / "cluster",
        *("--replicas", 1, "--workers", 0, "--threads", 1),
        startup_timeout_seconds=30,
    ) as cluster:
        job_id = shunter.Client(cluster.config_path).submit_job(model).job_id
        proxy, results = ReplyProxy(cluster.config_path, directory), []
        client = shunter.Client(proxy.cluster_file)
        if not IS_CONTROL:
            proxy.arm("silence")
        waiter = threading.Thread(
            target=lambda: results.append(client.wait_for_job(job_id)), daemon=True
        )
        waiter.start()
        if not IS_CONTROL:
            wait_until(lambda: proxy.has_dropped_reply, 10, "the silent connection")
        time.sleep(1)
        shunter.Client(cluster.config_path).cancel_job(job_id)
        waiter.join(TIMEOUT_SECONDS)
        actual = results[0].job.status if results else f"no return after {TIMEOUT_SECONDS} s"
        assert actual == "cancelled", describe_result("cancelled", actual)
