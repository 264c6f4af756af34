"""U11: the status and the export have one bound for a proven earlier level."""

import pytest

from support.audits import export_audit, run_audit_checker
from support.level_jobs import write_levels


@pytest.mark.parametrize("options", [[], ["--relax-rows", "hours"]])
def test_audit_refutes_proven_fractional_level(directory, options):
    objectives = {"cost": "412.35 a + 650.1 b + 388.9 c", "overtime": "2 a + b + 3 c"}
    rows = ["first: a + b >= 1", "second: b + c >= 1", "third: a + c >= 1"]
    rows += ["hours: 7.5 a + 6.2 c >= 16"] if options else []
    model_path = write_levels(directory / "model.lp", objectives, rows, "abc")
    job, path = export_audit(directory, model_path, *options)
    assert run_audit_checker(path, "--strict") == (0, "")
    assert job["levels"][-2]["objective"] == job["levels"][-2]["bound"] == 801.25
