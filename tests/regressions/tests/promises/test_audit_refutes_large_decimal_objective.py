"""The audit checker refutes a correct optimum of about 3e10 whose costs have cents.

With --control, the costs are 10,000 times smaller. Needs `highspy`.
"""

from support.audits import export_audit, run_audit_checker


def test_audit_refutes_large_decimal_objective(directory, is_control):
    scale = 10**6 if is_control else 10**10
    model = directory / "model.lp"
    model.write_text(
        f"Minimize\n obj: {scale}.25 a + {2 * scale}.5 b + {4 * scale}.01 c + {3 * scale}.75 d\n"
        "Subject To\n first: 3 a + 5 b + 7 c + 4 d >= 8\n second: 4 a + 2 b + 3 c + 6 d >= 5\n"
        "Binary\n a b c d\nEnd\n"
    )
    job, path = export_audit(directory, model)
    exit_code, message = run_audit_checker(path)
    outcome = f"{job['status']} {job['objective']}"
    assert exit_code == 0, (
        f"expected the checker's exit code 0 for {outcome}, actual {exit_code} {message}"
    )
