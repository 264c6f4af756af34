"""docs/operations/security.md: the checker with `--strict` verifies a result without trusting the workers.

The export is that of a worker whose presolve calls a feasible model infeasible. With --control, the
job has no cutoff.
"""

import json

from support.audits import export_audit, run_audit_checker
from support.base import describe_result, require

MODEL = "Minimize\n cost: x + y\nSubject To\n demand: x + y >= {}\nBounds\n x <= 9\n y <= 9\nGenerals\n x y\nEnd\n"


def test_audit_accepts_infeasible_beyond_cutoff(directory, is_control):
    options, exports = [] if is_control else ["--cutoff", 5], {}
    for demand in (12, 20):
        model_path = directory / f"demand-{demand}.lp"
        model_path.write_text(MODEL.format(demand))
        _, path = export_audit(directory, model_path, *options)
        exports[demand] = [json.loads(line) for line in path.read_text().splitlines()]
    header, *other_lines = exports[20]
    require(header["job"]["status"] == "infeasible", f"the job is {header['job']}")
    require(run_audit_checker(path, "--strict")[0] == 0, "the true export is refuted")

    header["original_mps"] = exports[12][0]["original_mps"]
    path.write_text("".join(json.dumps(line) + "\n" for line in [header, *other_lines]))
    exit_code, message = run_audit_checker(path, "--strict")
    assert exit_code == 1, describe_result("refuted: x = y = 6 is feasible", (exit_code, message))
