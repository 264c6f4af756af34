"""A write that a signal interrupts prints its result, or `outcome_unknown` with its request id."""

import json
import signal
import subprocess

import pytest

from support.base import wait_until
from support.client_proxies import ReplyProxy
from support.cluster import Cluster
from support.models import SMALL_MODEL


@pytest.mark.parametrize("command", ["solve", "submit", "cancel"])
def test_signal_before_the_reply_names_the_request_id(directory, command):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        path = cluster.write_file("model.lp", SMALL_MODEL)
        argument = cluster.submit_job(path) if command == "cancel" else path

        def has_committed():
            jobs = cluster.run_command("jobs")["jobs"]
            return jobs and (command != "cancel" or jobs[0]["status"] == "cancelled")

        proxy = ReplyProxy(cluster.config_path, directory)
        proxy.arm("silence", is_due=has_committed)
        arguments = [cluster.binary, "--json", command, argument, "--cluster", proxy.cluster_file]
        with subprocess.Popen(arguments, stdout=subprocess.PIPE) as process:
            wait_until(lambda: proxy.has_dropped_reply, 30, "the lost reply")
            process.send_signal(signal.SIGTERM)
            output = process.communicate(timeout=60)[0]
        assert output, "the command printed nothing"
        reply = json.loads(output)
        assert reply["error"] == "outcome_unknown"
        repeated_command = "cancel" if command == "cancel" else "submit"
        job = cluster.run_command(repeated_command, argument, "--request-id", reply["request_id"])
        assert job["job_id"] == "1"
