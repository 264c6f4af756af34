"""U7: the audit checker refutes the objective of a timetable whose times are Unix timestamps.

With --control, the times start at 0.
"""

from support.audits import assert_not_refuted, export_audit
from support.base import require


def test_audit_refutes_optimum_with_epoch_times(directory, is_control):
    start_seconds = 0 if is_control else 1_800_000_000
    bounds = "".join(
        f" {start_seconds} <= {name} <= {start_seconds + 86400}\n"
        for name in ("departure", "arrival")
    )
    model = directory / "model.lp"
    model.write_text(
        "Minimize\n cost: 35 arrival - 35 departure + 2900 helper\n"
        "Subject To\n running: 3 arrival - 3 departure + 10 helper >= 58\n"
        f"Bounds\n{bounds}Binary\n helper\nEnd\n"
    )
    job, path = export_audit(directory, model)
    require(job["status"] == "optimal" and abs(job["objective"] - 2030 / 3) < 1e-4, str(job))
    assert_not_refuted(path)
