"""J38: a script finds the job of its request id after the Python client was upgraded from 0.3.0.

The first submit has the bytes that the client of 0.3.0 sends for `result.values`.
With --control, the repeated submit has them too.
"""

import pytest
import shunter

from support.cluster import Cluster

MODEL = "Minimize\n cost: 3 x + 5 y\nSubject To\n demand: x + 2 y >= 7\nGenerals\n x y\nEnd\n"
HEADER_MARK = pytest.mark.xfail(
    reason="the hash of a submit includes the first line of the values",
    raises=shunter.ShunterError,
    strict=True,
)


@pytest.mark.parametrize(
    ("key", "options"),
    [
        ("fix", {}),
        ("start", {"change_penalty": 1}),
        ("start", {"change_penalty": 1, "relax_rows": "demand=100"}),
        pytest.param("fix", {"relax_rows": "demand=100"}, marks=HEADER_MARK),
    ],
)
def test_python_upgrade_refuses_repeated_submit(directory, is_control, key, options):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        client, model_path = shunter.Client(cluster.config_path), cluster.write_file("m.lp", MODEL)
        values = client.wait_for_job(client.submit_job(model_path).job_id).values
        entries = "".join(f"{name} {value!r}\n" for name, value in values.items())
        earlier_path = cluster.write_file("earlier.sol", f"=obj= 0\n{entries}")

        def submit_plan(plan):
            return client.submit_job(model_path, request_id="week-12", **{key: plan}, **options)

        job = submit_plan(earlier_path)
        assert submit_plan(earlier_path if is_control else values).job_id == job.job_id
