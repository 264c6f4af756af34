"""docs/user/cli.md, Duals: a request ends within its `--time-limit`, also during another client's upload.

With --control, that upload has ended before the request.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from support.base import require_programs
from support.cpu_time import read_cpu_seconds
from support.http_api import encode_form
from support.limited_cluster import LimitedCluster
from support.rail_jobs import generate_rail_model

TIME_LIMIT_SECONDS = 1
IDLE_INTERVAL_COUNT = 8
MAX_IDLE_CPU_SECONDS = 0.1


def wait_for_idle_process(process, connection, chunks, interval_count, is_done=lambda: False):
    """Sends one of `chunks` each second, until `process` was idle for `interval_count` seconds."""
    idle_count = 0
    while idle_count < interval_count and not is_done():
        cpu_seconds = read_cpu_seconds(process)
        connection.send(next(chunks, b""))
        time.sleep(1)
        is_idle = read_cpu_seconds(process) - cpu_seconds < MAX_IDLE_CPU_SECONDS
        idle_count = idle_count + 1 if is_idle else 0


def test_slow_upload_blocks_duals(directory, is_control):
    require_programs("prlimit")
    with ThreadPoolExecutor() as executor, LimitedCluster(directory, 512) as cluster:
        cluster.bootstrap_cluster()
        model_path, coordinator = generate_rail_model(cluster), cluster.processes[1]
        job_id = cluster.submit_job(model_path)
        body, headers = encode_form({"options": b"{}", "model": model_path.read_bytes()}, "a.mps")
        headers["Authorization"] = f"Bearer {cluster.api.get_token()}"
        sent_count = len(body) if is_control else len(body) * 9 // 10
        chunks = (body[index : index + 1000] for index in range(sent_count, len(body), 1000))
        with contextlib.closing(cluster.api.open_connection(1)) as connection:
            headers["Content-Length"] = len(body)
            connection.request("POST", "/v1/jobs", body[:sent_count], headers)
            if is_control:
                connection.getresponse().read()
            wait_for_idle_process(coordinator, connection, chunks, 2)
            for route in [f"duals?relaxation=true&time_limit={TIME_LIMIT_SECONDS}", "report"]:
                path = f"/v1/jobs/{job_id}/{route}"
                reply = executor.submit(cluster.api.send_request, 1, "GET", path)
                wait_for_idle_process(
                    coordinator, connection, chunks, IDLE_INTERVAL_COUNT, reply.done
                )
                assert reply.done(), f"no reply to {route} in {IDLE_INTERVAL_COUNT} idle seconds"
                assert reply.result()[0] == 200, reply.result()
