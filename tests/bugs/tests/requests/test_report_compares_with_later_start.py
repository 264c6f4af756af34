"""After the reference is given again as a start, the report compares with another start.

With --control, the reference is not given again.
"""

import re

import shunter

from support.base import describe_result, require
from support.http_cluster import Cluster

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
    with Cluster(directory, 3) as cluster:
        cluster.bootstrap_cluster()
        old_id = cluster.run_command("submit", model, "--start", write_plan(6))["job_id"]
        options = {"start_job": old_id, "start": reference, "change_penalty": 0.5}
        job_id = shunter.Client(cluster.config).submit_job(model, **options).job_id
        cluster.run_command("update", job_id, "--start", write_plan(2))
        if not is_control:
            cluster.run_command("update", job_id, "--start", reference)
        expected_count = cluster.run_command("status", job_id)["plan"]["changed_variable_count"]
        cluster.run_command("report", job_id, "--output", report)
    require(expected_count == 3, f"changed_variable_count is {expected_count}, not 3")
    match = re.search(r"(\d+) of the \d+ variables in the starting plan", report.read_text())
    require(match, "the report has no comparison with the start")
    assert int(match[1]) == expected_count, describe_result("3 changed variables", match[0])
