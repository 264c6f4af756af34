"""A solve whose relaxation is unbounded must end, also if its feasibility takes a long search to decide.

The same model with one more bound gives the scale of the processor time (about 35 s).
"""

import random
import re

from support.base import require
from support.cpu_time import solve_within_cpu_limit

ROW_COUNT, COLUMN_COUNT = 5, 36
TIME_FACTOR, REFERENCE_CPU_SECONDS = 2.5, 300
#: `TIME_FACTOR` in counted work: 23.7 s of it take about 2.1 times the processor time of the reference.
MAX_WORK_SECONDS = 28


def create_model(has_upper_bound):
    """The equality rows have no binary solution. Without the bound on `buy`, the relaxation has an improving ray."""
    rng, names = random.Random(1), [f"duty_{column}_a" for column in range(COLUMN_COUNT)]
    lines = [
        "Minimize",
        " cost: - sales + buy",
        "Subject To",
        f" supply: sales - 2 buy - {names[0]} <= 0",
        f" demand: sales - buy + {names[1]} >= 0",
    ]
    for row in range(ROW_COUNT):
        weights = [rng.randint(1, 99) for _ in names]
        terms = " + ".join(f"{weight} {name}" for weight, name in zip(weights, names, strict=False))
        lines.append(f" split_{row}: {terms} = {sum(weights) // 2}")
    lines += ["Bounds", " buy <= 1000"] if has_upper_bound else []
    return "\n".join([*lines, "Binaries", " " + " ".join(names), "End", ""])


def solve_model(directory, has_upper_bound, cpu_seconds):
    (directory / "model.lp").write_text(create_model(has_upper_bound))
    return solve_within_cpu_limit(directory, cpu_seconds, directory / "model.lp", "--threads", 1)


def test_unbounded_relaxation_never_ends(directory, is_control):
    reference, reference_seconds = solve_model(directory, True, REFERENCE_CPU_SECONDS)
    require(reference["status"] == "infeasible", f"the reference is not infeasible: {reference}")
    status, seconds = solve_model(directory, is_control, TIME_FACTOR * reference_seconds)
    print(f"{seconds:.0f} s of processor time, and {reference_seconds:.0f} s with the bound")
    assert status["status"] in ("infeasible", "infeasible_or_unbounded")


def test_binary_model_with_ray_is_decided(directory, is_control):
    status, _ = solve_model(directory, is_control, REFERENCE_CPU_SECONDS)
    assert status["status"] == "infeasible"


def test_undecided_model_with_ray_ends(directory, is_control, monkeypatch, capfd):
    """A general integer rules out the dense engine, so the search for a feasible point reaches its work limit."""
    path = directory / "model.lp"
    text = create_model(is_control).replace("Binaries", "Generals\n buy\nBinaries")
    path.write_text(text)
    monkeypatch.setenv("SHUNTER_LOG", "shunter_search::pool::own_policy=trace")
    status, _ = solve_within_cpu_limit(directory, REFERENCE_CPU_SECONDS, path, "--threads", 1)
    assert status["status"] in ("infeasible", "infeasible_or_unbounded")
    if not is_control:
        readings = re.findall(r"work clock now=([\d.]+)s", capfd.readouterr().err)
        require(readings, "the log has no reading of the work clock")
        assert float(readings[-1]) <= MAX_WORK_SECONDS
