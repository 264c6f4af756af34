"""docs/operations/security.md: the checker with `--strict` verifies a result without trusting the workers.

Each export is a true one with the presolved model and the counts that a faulty worker would send.
With --control, the false count is that of a finished job, whose lattice is true.
"""

import json

from support.audits import export_audit, run_audit_checker
from support.base import describe_result, require

# It has 53 feasible points, of which 21 cost at most 5.
MODEL = """Minimize
 cost: x + y
Subject To
 capacity: 2 x + 3 y <= {}
Bounds
 x <= 9
 y <= 9
Generals
 x y
End
"""
CAPACITY = 23


def export_count(directory, text, *options):
    path = directory / "model.lp"
    path.write_text(text)
    _, export_path = export_audit(directory, path, "--count", *options)
    require(run_audit_checker(export_path, "--strict")[0] == 0, "a true export is refuted")
    return [json.loads(line) for line in export_path.read_text().splitlines()]


def assert_refuted(directory, true_lines, faulty_lines, status):
    """Gives the job of `true_lines` the presolve result and the tree of `faulty_lines`."""
    header, faulty_header = true_lines[0], faulty_lines[0]
    true_count, count = (item["job"]["solution_count"] for item in (header, faulty_header))
    require(count > true_count, f"the count {count} does not exceed {true_count}")
    for name in ("presolved_mps", "objective_lattice", "root_leaf_id"):
        header[name] = faulty_header[name]
    header["job"].update(status=status, solution_count=count)
    path = directory / "false.jsonl"
    path.write_text("".join(json.dumps(line) + "\n" for line in [header, *faulty_lines[1:]]))
    exit_code, message = run_audit_checker(path, "--strict")
    expected = f"refuted: the model has {true_count} points, not {count}"
    assert exit_code == 1, describe_result(expected, (exit_code, message))


def test_audit_accepts_count_beyond_cutoff(directory, is_control):
    text = MODEL.format(CAPACITY)
    true_lines = export_count(directory, text, "--cutoff", 5)
    # A presolve that loses the costs counts every feasible point.
    faulty_lines = export_count(directory, text.replace("x + y", "0 x + 0 y"), "--cutoff", 5)
    faulty_lines[0]["objective_lattice"] = {"step": 1 if is_control else 100, "offset": 0}
    for line in faulty_lines:
        if line["type"] == "refinement":
            line["cutoff"] = 6 if is_control else 100
    assert_refuted(directory, true_lines, faulty_lines, "counted")


def test_audit_accepts_false_count_of_stopped_job(directory, is_control):
    true_lines = export_count(directory, MODEL.format(CAPACITY))
    faulty_lines = export_count(directory, MODEL.format(CAPACITY + 10))
    assert_refuted(directory, true_lines, faulty_lines, "counted" if is_control else "time_limit")
