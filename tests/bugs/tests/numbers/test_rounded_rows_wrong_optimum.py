"""Solve a feasible model whose equalities have coefficients that are rounded to 7 decimals.

--control uses one thread, with which a model of this size has no first-order root.
"""

import random

from support.models import write_lp
from support.up_cluster import run_json

EQUALITY_COUNT, COLUMN_COUNT = 5, 30
# With 4,000 rows and 50,000 nonzeros, the first-order root starts at once.
PADDING_COUNT = 4200
SEEDS = [1, 2, 3]
TIME_LIMIT_SECONDS = 40


def write_model(directory, seed):
    """The coefficients are multiples of 1/101. The planted point violates each equality by 2e-7 or 3e-7."""
    rng = random.Random(seed)
    point = [rng.random() < 0.5 for _ in range(COLUMN_COUNT)]
    costs, rows = [0] * COLUMN_COUNT, []
    while len(rows) < EQUALITY_COUNT:
        numerators = [rng.randint(1, 99) for _ in point]
        coefficients = [round(value * 1e7 / 101) for value in numerators]
        side = round(
            sum(value for value, is_set in zip(numerators, point, strict=False) if is_set)
            * 1e7
            / 101
        )
        if (
            2
            <= side
            - sum(value for value, is_set in zip(coefficients, point, strict=False) if is_set)
            <= 3
        ):
            costs = [cost + value for cost, value in zip(costs, coefficients, strict=False)]
            terms = " + ".join(
                f"{value / 1e7:.7f} x{index}" for index, value in enumerate(coefficients)
            )
            rows.append(f"share{len(rows)}: {terms} = {side / 1e7:.7f}")
    for row in range(PADDING_COUNT):
        columns = enumerate(rng.sample(range(PADDING_COUNT), 13))
        rows.append(
            f"padding{row}: "
            + " ".join(f"{'+-'[k % 2]} {rng.randint(1, 5)} p{j}" for k, j in columns)
            + " <= 3"
        )
    padding = [f"p{index}" for index in range(PADDING_COUNT)]
    objective = [f"{cost / 1e4:.4f} x{index}" for index, cost in enumerate(costs)]
    objective += padding
    write_lp(
        directory / "model.lp",
        objective,
        rows,
        [f"x{index}" for index in range(COLUMN_COUNT)] + padding,
    )
    lines = [f"x{index} {int(value)}" for index, value in enumerate(point)] + [
        f"{name} 0" for name in padding
    ]
    (directory / "planted.sol").write_text("\n".join(lines) + "\n")


def test_rounded_rows_wrong_optimum(directory, is_control):
    # A heuristic can find the point before the first-order bound, so up to three models are tried.
    for seed in SEEDS:
        write_model(directory, seed)
        check = run_json(["check", directory / "model.lp", directory / "planted.sol"], 60)
        assert check["feasible"], f"check refuses the planted point of seed={seed}"
        status = run_json(
            [
                "solve",
                directory / "model.lp",
                "--threads",
                1 if is_control else 2,
                "--data-dir",
                directory / f"data{seed}",
                "--time-limit",
                TIME_LIMIT_SECONDS,
            ],
            TIME_LIMIT_SECONDS + 60,
        )
        summary = (
            f"seed={seed} expected optimal with objective <= {check['objective']:.4f}, which check accepts; actual {status['status']}, "
            f"objective={status['objective']}, bound={status['bound']}, after {status['elapsed_seconds']:.1f} s"
        )
        is_worse = status["status"] == "optimal" and status["objective"] > check["objective"] + 0.01
        is_refused = (
            status["objective"] is None and (status["bound"] or 0) > check["objective"] + 2e-4
        )
        assert not (is_worse or is_refused or status["status"] in ("infeasible", "failed")), summary
