"""An unbounded model does not end while the simplex method looks for a feasible point of its LP.

--control makes that LP easy.
"""

import random

from support.commands import run_shunter
from support.models import write_lp

SIDE_COUNT = 13_000


def test_large_unbounded_model_never_ends(directory, is_control):
    rng, names = random.Random(1), [f"c{index}" for index in range(2 * SIDE_COUNT)]
    costs = [*(f"{rng.randint(40, 60)} {name}" for name in names), "1 buy - 1 sales"]
    rows = ["supply: sales - 2 buy - c0 <= 0", "demand: sales - buy + c1 >= 0"]
    for index in range(4 * SIDE_COUNT):
        others = rng.sample(range(SIDE_COUNT, 2 * SIDE_COUNT), 1 if is_control else 2)
        rows.append(f"r{index}: {' + '.join(names[i] for i in [index // 4, *others])} >= 1")
    write_lp(directory / "model.lp", costs, rows, names)
    options = ["--threads", 2, "--time-limit", 150]
    status = run_shunter(
        "solve",
        directory / "model.lp",
        *options,
        timeout_seconds=300,
        temporary_directory=directory,
    )
    assert status["status"] == "unbounded"
