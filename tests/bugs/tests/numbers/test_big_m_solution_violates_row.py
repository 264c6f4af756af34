"""Solve a schedule of three jobs with a big-M of 1e12, then check the solution and solve again with it fixed.

--control uses a big-M of 1e6.
"""

import itertools
from decimal import Decimal

from support.up_cluster import run_json

DURATIONS = [Decimal("3.7"), Decimal("2.1"), Decimal("5.3")]


def test_big_m_solution_violates_row(directory, is_control):
    big_m, rows, binaries = 10**6 if is_control else 10**12, [], []
    for first, second in itertools.combinations(range(len(DURATIONS)), 2):
        binaries.append(f"before{first}{second}")
        rows.append(
            (
                {f"start{second}": 1, f"start{first}": -1, binaries[-1]: -big_m},
                DURATIONS[first] - big_m,
            )
        )
        rows.append(
            ({f"start{first}": 1, f"start{second}": -1, binaries[-1]: big_m}, DURATIONS[second])
        )
    lines = [
        " ".join(f"{value:+d} {name}" for name, value in terms.items()) + f" >= {side}"
        for terms, side in rows
    ]
    model_path, solution_path = directory / "model.lp", directory / "model.sol"
    model_path.write_text(
        "\n".join(
            [
                "Minimize",
                "5 start0 + 2 start1 + start2",
                "Subject To",
                *lines,
                "Binaries",
                *binaries,
                "End\n",
            ]
        )
    )
    command = ["solve", model_path, "--threads", 1, "--time-limit", 10]
    status = run_json([*command, "--data-dir", directory / "free", "--solution", solution_path], 30)
    assert "error" not in status, status
    values = {
        name: Decimal(value)
        for name, value in map(str.split, solution_path.read_text().splitlines())
    }
    violation = max(
        side - sum(value * values.get(name, 0) for name, value in terms.items())
        for terms, side in rows
    )
    is_accepted = run_json(["check", model_path, solution_path], 30)["feasible"]
    fixed = run_json([*command, "--data-dir", directory / "fixed", "--fix", solution_path], 30)
    is_broken = is_accepted != (fixed.get("status") == "optimal")
    assert not (is_broken), (
        f"expected check and --fix to agree on the reported solution; actual feasible={is_accepted} and {fixed.get('status')} (row violation {violation:.1e})"
    )
