"""U8: the audit checker refutes correct jobs whose presolved objective constant was rounded down.

With --control, the numbers are smaller.
"""

from support.audits import export_audit, run_audit_checker
from support.base import require


def test_audit_refutes_large_change_penalty(directory, is_control):
    names = [f"duty_{index}" for index in range(200)]
    model, start = directory / "week.lp", directory / "plan.sol"
    terms = " + ".join(f"10.06 {name}" for name in names)
    model.write_text(
        f"Minimize\n cost: {terms} + 12345\nSubject To\n cover: {' + '.join(names)} >= 1\n"
        f"Binaries\n {' '.join(names)}\nEnd\n"
    )
    start.write_text("".join(f"{name} 1\n" for name in names))
    penalty = "1e6" if is_control else "1e12"
    job, path = export_audit(directory, model, "--start", start, "--change-penalty", penalty)
    require((job["status"], job["objective"]) == ("optimal", 14357), str(job))
    assert run_audit_checker(path) == (0, "")


def test_audit_refutes_integers_near_6e15(directory, is_control):
    offset = 6000 if is_control else 6 * 10**15
    model = directory / "model.lp"
    model.write_text(
        f"Minimize\n cost: - x - 2 y + 2 z\nSubject To\n link: - x + 2 z >= {-offset - 5}\nBounds\n"
        f" {-offset - 1} <= x <= {-offset + 1}\n {-offset - 2} <= y <= {-offset + 1}\n"
        f" {-offset - 3} <= z <= {-offset - 1}\nGeneral\n x y z\nEnd\n"
    )
    job, path = export_audit(directory, model)
    require((job["status"], job["objective"]) == ("optimal", offset - 7), str(job))
    assert run_audit_checker(path) == (0, "")
