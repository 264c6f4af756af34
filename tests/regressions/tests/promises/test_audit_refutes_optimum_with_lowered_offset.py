"""U4, U8: the checker confirms a correct replanning job that drops one expensive variable."""

from support.audits import export_audit, run_audit_checker
from support.base import describe_result, require

MODEL = """Minimize
 cost: {cost} y0 - 85.54 y1 - 76.73 y2 - 78.37 y3
Subject To
 capacity: 28 y0 + 18 y1 + 20 y2 + 5 y3 <= 45
Bounds
 y0 <= 10
General
 y0
Binary
 y1 y2 y3
End
"""


def test_audit_refutes_optimum_with_lowered_offset(directory, is_control):
    model_path, start_path = directory / "model.lp", directory / "start.sol"
    model_path.write_text(MODEL.format(cost=7022 if is_control else 7000000022))
    start_path.write_text("y0 1\ny1 0\ny2 0\ny3 0\n")
    job, path = export_audit(directory, model_path, "--start", start_path, "--change-penalty", 0.1)
    is_correct = job["status"] == "optimal" and abs(job["objective"] + 240.24) < 1e-9
    require(is_correct, f"the job is {job['status']} at {job['objective']}; expected -240.24")
    exit_code, message = run_audit_checker(path, "--strict")
    assert exit_code == 0, describe_result("a confirmed export", message)
