"""The audit checker refutes correct jobs with `--relax-rows`, `--change-penalty` or SOS.

With --control, the same model is solved without these. Needs `highspy`.
"""

from support.audits import export_audit, run_audit_checker

MODEL = """Minimize
 obj: 5 x + 7 y
Subject To
 demand: x + y >= 4
Bounds
 x <= 3
 y <= 5
General
 x y
"""


def test_audit_refutes_penalty_and_sos_jobs(directory, is_control):
    model, sos_model, start = (directory / name for name in ("model.lp", "sos.lp", "start.sol"))
    model.write_text(MODEL + "End\n")
    sos_model.write_text(MODEL + "SOS\n choice: S1:: x:1 y:2\nEnd\n")
    start.write_text("x 1\ny 4\n")
    cases = {
        "relax-rows": (model, "--relax-rows", "demand=6"),
        "change-penalty": (model, "--start", start, "--change-penalty", 0.5),
        "sos": (sos_model,),
    }
    if is_control:
        cases = {"plain": (model,), "start": (model, "--start", start)}
    refuted = []
    for name, arguments in cases.items():
        job, path = export_audit(directory, *arguments)
        exit_code, message = run_audit_checker(path)
        print(
            f"{name}: {job['status']} {job['objective']}; checker exit code {exit_code} {message}"
        )
        refuted += [name] * (exit_code != 0)
    assert not refuted, f"expected no refuted export, actual {refuted}"
