"""A client that is suspended during an upload repeats it, and does not report a lost quorum.

With --control, the connection is lost without the suspension.
"""

import os
import signal
import sys
import time
from pathlib import Path

import pytest
import shunter

from support.base import require
from support.client_proxies import RequestProxy
from support.cluster import Cluster
from support.models import SMALL_MODEL

#: Exceeds the 8 s in which a client needs a leader.
PAUSE_SECONDS = 9
PYTHON_SUBMIT = "import shunter, sys; shunter.Client(sys.argv[1]).submit_job(sys.argv[2])"


@pytest.mark.parametrize("interface", ["command", "python"])
def test_paused_client_reports_lost_quorum(directory, is_control, interface):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        padding = f"\\ {'x' * RequestProxy.LARGE_REQUEST_BYTES}\n"
        model = cluster.write_file("model.lp", padding + SMALL_MODEL)

        def pause_client(*_):
            if not is_control:
                cluster.send_signal("client", signal.SIGSTOP)
                time.sleep(PAUSE_SECONDS)
                cluster.send_signal("client", signal.SIGCONT)

        proxy = RequestProxy(cluster, 1, pause_client)
        command = {
            "command": [cluster.binary, "submit", model, "--cluster", proxy.cluster_file],
            "python": [sys.executable, "-c", PYTHON_SUBMIT, proxy.cluster_file, model],
        }[interface]
        environment = os.environ | {"PYTHONPATH": str(Path(shunter.__file__).parents[1])}
        exit_code = cluster.start_process("client", command, env=environment).wait(120)
        require(proxy.has_fired, "the proxy saw no upload")
        assert exit_code == 0, cluster.get_log_path("client").read_text()
        assert len(cluster.list_jobs()) == 1
