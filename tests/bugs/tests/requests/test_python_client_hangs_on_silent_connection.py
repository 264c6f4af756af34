"""wait_for_job must return although one of its connections becomes silent."""

import threading
import time

from support.base import IS_CONTROL, describe_result, wait_until
from support.clients import Proxy, run_cluster, run_shunter

# The command line abandons a silent connection after 30 s.
TIMEOUT_SECONDS = 50


def test_python_client_hangs_on_silent_connection(directory):
    import shunter

    model = directory / "week.mps"
    run_shunter("generate", "rail", "--variables", 2000, "--seed", 1, "--output", model)
    with run_cluster(directory, worker_count=0) as cluster_file:
        job_id = shunter.Client(cluster_file).submit_job(model).job_id
        proxy, results = Proxy(cluster_file, directory), []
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
        shunter.Client(cluster_file).cancel_job(job_id)
        waiter.join(TIMEOUT_SECONDS)
        actual = results[0].job.status if results else f"no return after {TIMEOUT_SECONDS} s"
        assert actual == "cancelled", describe_result("cancelled", actual)
