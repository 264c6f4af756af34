"""After the reference is given again as a start, the report compares with another start.

With --control, the reference is not given again.
"""

import re

import shunter

from support.base import describe_result, require
from support.cluster import Cluster
from support.commands import require_success

NAMES = [f"duty_{letter}" for letter in "abcdef"]
MODEL = f"Minimize\n cost: {' + '.join(NAMES)}\nSubject To\n cover: duty_a >= 1\nBinaries\n {' '.join(NAMES)}\nEnd\n"


def test_report_compares_with_later_start(directory, is_control):
    def write_plan(duty_count):
        path = directory / f"plan-{duty_count}.sol"
        lines = (f"{name} {int(index < duty_count)}\n" for index, name in enumerate(NAMES))
        path.write_text("".join(lines))
        return path

    model, report, reference = directory / "model.lp", directory / "report.html", write_plan(5)
    model.write_text(MODEL)
    with Cluster(directory, 3, command_timeout_seconds=150, request_timeout_seconds=12) as cluster:
        cluster.bootstrap_cluster()
        cluster.api.wait_for_path("/readyz")
        old_id = require_success(cluster.run_command("submit", model, "--start", write_plan(6)))[
            "job_id"
        ]
        options = {"start_job": old_id, "start": reference, "change_penalty": 0.5}
        job_id = shunter.Client(cluster.config_path).submit_job(model, **options).job_id
        require_success(cluster.run_command("update", job_id, "--start", write_plan(2)))
        if not is_control:
            require_success(cluster.run_command("update", job_id, "--start", reference))
        expected_count = require_success(cluster.run_command("status", job_id))["plan"][
            "changed_variable_count"
        ]
        require_success(cluster.run_command("report", job_id, "--output", report))
    require(expected_count == 3, f"changed_variable_count is {expected_count}, not 3")
    match = re.search(r"(\d+) of the \d+ variables in the starting plan", report.read_text())
    require(match, "the report has no comparison with the start")
    assert int(match[1]) == expected_count, describe_result("3 changed variables", match[0])
