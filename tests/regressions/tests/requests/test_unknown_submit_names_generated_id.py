"""docs/user/http-api.md: after `outcome_unknown`, retry with the same request id.

Both followers stop while submits with the header `Shunter-Request-Id` are in flight.
"""

import itertools
import signal
from concurrent.futures import ThreadPoolExecutor

from support.base import require, wait_until
from support.cluster import Cluster
from support.http_api import encode_form
from support.models import SMALL_MODEL

CLIENT_COUNT, MAX_ATTEMPT_COUNT = 8, 20


def interrupt_submits(cluster, numbers):
    """Returns the request id and the reply of each submit that has ended as `outcome_unknown`."""
    leader, request_ids = cluster.api.find_leader(), []
    followers = [replica_id for replica_id in cluster.replica_ids if replica_id != leader]

    def submit_until_error():
        body, headers = encode_form({"model": SMALL_MODEL.encode()}, "model.lp")
        while True:
            headers["Shunter-Request-Id"] = request_id = f"header-{next(numbers)}"
            status, reply = cluster.api.request_json(leader, "POST", "/v1/jobs", body, headers)
            request_ids.append(request_id)
            if status != 200:
                return status, request_id, reply

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        futures = [executor.submit(submit_until_error) for _ in range(CLIENT_COUNT)]
        wait_until(lambda: len(request_ids) >= CLIENT_COUNT, 60)
        for replica_id in followers:
            cluster.send_signal(replica_id, signal.SIGSTOP)
        results = [future.result() for future in futures]
    for replica_id in followers:
        cluster.send_signal(replica_id, signal.SIGCONT)
    # A replica that has forwarded the request and lost the leader names no id.
    return [item[1:] for item in results if item[0] == 504 and "request_id" in item[2]]


def test_unknown_submit_names_generated_id(directory):
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        numbers = itertools.count()
        attempts = (interrupt_submits(cluster, numbers) for _ in range(MAX_ATTEMPT_COUNT))
        results = next(filter(None, attempts), None)
        require(results, "no submit has ended as outcome_unknown")
        for request_id, reply in results:
            assert reply["request_id"] == request_id and request_id in reply["message"], reply
