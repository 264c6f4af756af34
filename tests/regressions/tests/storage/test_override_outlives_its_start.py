"""`recover --force` still applies at the second start, if no majority answered during the first.

With --control, `recover --force` is not run.
"""

import signal
import time

from support.base import wait_until
from support.cluster import Cluster


def test_override_outlives_its_start(directory, is_control):
    with Cluster(directory) as cluster:
        lost_id = cluster.bootstrap_cluster()["leader_id"]
        forced_id, intact_id = (index for index in cluster.replica_ids if index != lost_id)
        cluster.stop_node(forced_id)
        cluster.start_worker()
        cluster.solve_named_job("acknowledged", 101)
        expected = cluster.list_jobs()
        for name in "worker", lost_id, intact_id:
            cluster.stop_node(name, signal.SIGKILL)
        cluster.erase_disk(lost_id)

        # The one start to which the override applies. No other replica runs, and the operator
        # stops it again, to wait for the intact replica instead.
        if not is_control:
            cluster.force_recovery(forced_id)
        cluster.start_coordinator(forced_id)
        wait_until(lambda: cluster.api.fetch_path(forced_id, "/healthz")[0] == 200, 20, "/healthz")
        time.sleep(1)
        cluster.stop_node(forced_id)

        # An ordinary start of all three, in which the intact replica is 4 s late.
        cluster.start_coordinator(forced_id)
        cluster.start_coordinator(lost_id)
        time.sleep(4)
        cluster.start_coordinator(intact_id)
        cluster.wait_until_healthy()
        actual = cluster.list_jobs()
        assert actual == expected, f"expected jobs {expected}, actual {actual}"
