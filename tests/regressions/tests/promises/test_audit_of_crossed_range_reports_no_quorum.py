"""cli.md, Errors: `audit` panics in the leader for a row with crossed sides, and reports `no_quorum`.

--control uses an infeasible row whose sides are not crossed.
"""

import pytest

from support.base import require
from support.up import UpCluster


@pytest.mark.parametrize(
    ("row", "may_be_refused"),
    [("crews + drivers = 2.9999999", False), ("5 <= crews + drivers <= 3", True)],
    ids=["rounded_equation", "crossed_range"],
)
def test_audit_of_crossed_range_reports_no_quorum(directory, is_control, row, may_be_refused):
    row = "crews + drivers = 2.5" if is_control else row
    model_path = directory / "model.lp"
    model_path.write_text(
        f"Minimize\n crews\nSubject To\n staff: {row}\nGeneral\n crews drivers\nEnd\n"
    )
    with UpCluster(directory / "cluster", "--threads", 1) as cluster:
        job = cluster.run_command("solve", model_path, "--audit")
        require("job_id" in job, f"the solve failed: {job}")
        result = cluster.run_command("audit", job["job_id"], "--output", directory / "proof.jsonl")
    assert "error" not in result or (may_be_refused and "staff" in result["message"]), result[
        "error"
    ]
