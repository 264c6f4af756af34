"""Y18: the report of a job that improves has the figures of one solution and the changes of a later one.

With --control, no start is added while a report is written.
"""

import itertools
import re
import threading
import time

import shunter

from support.base import describe_result, require
from support.cluster import Cluster

#: Computing `plan` for this many rows separates the report's two reads of the job.
ROW_COUNT = 20_000
TIMEOUT_SECONDS = 30
MAX_REPORT_COUNT = 3000


def read_objectives(cluster, job_id):
    """Returns the objective of the figures, and `x` in the table of changes, which equals it."""
    status, body = cluster.api.send_request(1, "GET", f"/v1/jobs/{job_id}/report")
    require(status == 200, f"the report has the HTTP status {status}")
    text = body.decode()
    change = re.search(r'data-label="Solution">(\d+)', text)
    return re.search(r'id="objective">(\d+)', text)[1], change[1] if change else "0"


def test_report_mixes_two_solutions(directory, is_control):
    model, values, stop = directory / "model.lp", itertools.count(1), threading.Event()
    rows = "".join(f" r{index}: y{index} <= 1\n" for index in range(ROW_COUNT))
    model.write_text(f"Maximize\n obj: x\nSubject To\n c: x <= 1e6\n{rows}General\n x\nEnd\n")
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        client, start = shunter.Client(cluster.config_path), directory / "start.sol"
        start.write_text("=obj= 0\n")
        job_id = client.submit_job(model, start=start, change_penalty=0, relax_rows="r*=5").job_id

        def add_starts(name):
            path = directory / f"{name}.sol"
            while not stop.is_set():
                path.write_text(f"=obj= 0\nx {next(values)}\n")
                client.update_job(job_id, start=path)

        threads = [threading.Thread(target=add_starts, args=(index,)) for index in range(3)]
        for thread in threads:
            thread.start()
        if is_control:
            time.sleep(1)
            stop.set()
            for thread in threads:
                thread.join()
        deadline = time.monotonic() + TIMEOUT_SECONDS
        try:
            for _ in range(MAX_REPORT_COUNT):
                expected, actual = read_objectives(cluster, job_id)
                assert actual == expected, describe_result(expected, actual)
                if time.monotonic() > deadline:
                    break
        finally:
            stop.set()
            for thread in threads:
                thread.join()
