"""B5, J13: the replacement of a queued job does not keep the running job from committing solutions."""

from pathlib import Path

from support.base import ACTIVE_STATUSES, describe_result, wait_until
from support.cluster import Cluster
from support.commands import require_success
from support.sparse_lp import build_sparse_lp

TRIVIAL_MODEL = "Minimize\n obj: x + y\nSubject To\n c: 2 x + 3 y >= 7\nGeneral\n x y\nEnd\n"


def read_cpu_ticks(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return int(fields[11])


def test_replace_blocks_solutions_of_other_job(directory, is_control):
    with Cluster(directory, command_timeout_seconds=90) as cluster:
        cluster.bootstrap_cluster()
        trivial_model = cluster.write_file("trivial.lp", TRIVIAL_MODEL)
        running_id = require_success(
            cluster.run_command("submit", trivial_model, "--time-limit", 5)
        )["job_id"]
        queued_id = require_success(cluster.run_command("submit", trivial_model))["job_id"]
        leader = cluster.processes[cluster.api.find_leader()]
        initial_ticks = read_cpu_ticks(leader)
        arguments = [
            "submit",
            cluster.write_file("model.lp", build_sparse_lp()),
            "--relax-rows",
            "d*",
        ]
        arguments += ["--start-job", queued_id, *([] if is_control else ["--replace"])]
        submit = cluster.start_node("submit", *arguments)
        wait_until(
            lambda: submit.poll() is not None or read_cpu_ticks(leader) > initial_ticks + 100,
            120,
            "the leader to prepare the model",
        )
        cluster.start_workers(1)
        job = cluster.api.wait_for_status(
            running_id, lambda job: job["status"] not in ACTIVE_STATUSES, "the job's end", 300
        )
        actual = (job["status"], job["objective"])
        assert actual == ("optimal", 3), describe_result(("optimal", 3), actual)
