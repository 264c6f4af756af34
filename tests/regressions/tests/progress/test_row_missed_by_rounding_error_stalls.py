"""A knapsack beside a row that `extra` = 0 violates by 1e-17 is solved with `--feasibility-tolerance 0`.

With --control, that violation is 5e-4.
"""

import random

import pytest

from support.cpu_time import solve_within_cpu_limit
from support.models import format_terms, write_lp


@pytest.mark.xfail(strict=True, reason="no LP bound includes the cost of `extra`")
def test_row_missed_by_rounding_error_stalls(directory, is_control):
    generator, model_path = random.Random(0), directory / "model.lp"
    names = [f"item{index}" for index in range(45)]
    weights = [generator.randrange(20, 100) for _ in names]
    profits = " ".join(
        f"- {weight + 10} {name}" for weight, name in zip(weights, names, strict=True)
    )
    rows = [
        f"capacity: {format_terms(weights, names)} <= {sum(weights) // 2}",
        "cover: 0.92 extra + 1.61 share >= 0.919999",
        f"quota: share = {0.5711 if is_control else 0.571427950310559}",
    ]
    write_lp(model_path, [f"783 extra {profits}"], rows, ["extra", *names])
    options = ["--threads", 1, "--feasibility-tolerance", 0]
    job, _ = solve_within_cpu_limit(directory, 5, model_path, *options)
    assert (job["status"], job["objective"]) == ("optimal", -906), job
