"""A30, B3: a `generate rail` model gets no usable bound if it minimizes one variable that an
equation defines as the total cost.

--control keeps the costs in the objective.
"""

import pytest

from support.commands import run_shunter
from support.cpu_time import solve_within_cpu_limit

VARIABLE_COUNT = 150_000
GAP = 0.5
CPU_SECONDS = 120


#: The sense of the row `obj`, and the further rows, columns and bounds.
FORMS = {
    "free": ("E", "", " total goal 1 obj -1\n", " FR BND total\n"),
    "nonnegative": ("E", "", " total goal 1 obj -1\n", ""),
    "inequality": ("L", "", " total goal 1 obj -1\n", " FR BND total\n"),
    "bounded": ("E", "", " total goal 1 obj -1\n", " UP BND total 1e9\n"),
    "second_row": (
        "E",
        " G minimum\n",
        " total goal 1 obj -1\n total minimum 1\n",
        " FR BND total\n",
    ),
    "subtotal": (
        "E",
        " E sum\n",
        " total goal 1 sum -1\n operation sum 1 obj -1\n overhead sum 1\n",
        " FR BND total\n LO BND overhead 0.5\n",
    ),
}


def add_objective_variable(text, form):
    """Turns `min c x` into `min total` with a row such as `c x - total = 0`."""
    sense, rows, columns, bounds = FORMS[form]
    return (
        text.replace(" N  obj\n", f" N  goal\n {sense}  obj\n{rows}", 1)
        .replace("\nCOLUMNS\n", f"\nCOLUMNS\n{columns}")
        .replace("\nBOUNDS\n", f"\nBOUNDS\n{bounds}")
    )


@pytest.mark.parametrize("form", FORMS)
def test_objective_variable_ruins_large_bound(directory, is_control, form):
    path = directory / "model.mps"
    run_shunter(
        "generate",
        "rail",
        "--variables",
        VARIABLE_COUNT,
        "--seed",
        1,
        "--output",
        path,
        timeout_seconds=50,
    )
    if not is_control:
        path.write_text(add_objective_variable(path.read_text(), form))
    status, _ = solve_within_cpu_limit(directory, CPU_SECONDS, path, "--threads", 2, "--gap", GAP)
    summary = {key: status[key] for key in ("status", "objective", "bound", "elapsed_seconds")}
    print(summary)
    assert status["status"] == "gap_limit", summary
