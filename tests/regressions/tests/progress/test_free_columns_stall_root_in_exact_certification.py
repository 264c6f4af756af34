"""B4, A30: a model with 300 free columns that equations define stalls before its first node.

--control gives those columns a lower bound of 0, which no solution reaches.
"""

import random

import pytest

from support.cpu_time import solve_within_cpu_limit

SECTOR_COUNT = 300
CPU_SECONDS = 20


def format_model(rng, is_control):
    """An input-output model: each output equals its demand plus what four other sectors use."""
    outputs, plants = [f"x{i}" for i in range(SECTOR_COUNT)], [f"z{i}" for i in range(14)]
    rows = []
    for name in outputs:
        others = [other for other in rng.sample(outputs, 4) if other != name]
        uses = " ".join(f"- {rng.randint(1, 20) / 100} {other}" for other in others)
        supply = f"{rng.uniform(1, 9):.2f} {rng.choice(plants)}"
        rows.append(f"{name} {uses} + {supply} = {rng.uniform(30, 60):.2f}")
    rows += [" + ".join(f"{rng.randint(5, 30)} {z}" for z in plants) + " <= 300" for _ in range(4)]
    rows += [" + ".join(rng.sample(outputs, 8)) + " <= 600" for _ in range(5)]
    objective = " + ".join(f"{rng.uniform(1, 5):.2f} {name}" for name in outputs[::2] + plants)
    bounds = [f"{z} <= 3" for z in plants] + [f"{x} free" for x in outputs if not is_control]
    rows = [f"row{index}: {row}" for index, row in enumerate(rows)]
    lines = ["Minimize", f"cost: {objective}", "Subject To", *rows, "Bounds", *bounds]
    return "\n".join([*lines, "General", *plants, "End\n"])


@pytest.mark.parametrize("seed", range(3))
def test_free_columns_stall_root_in_exact_certification(directory, is_control, seed):
    path = directory / "model.lp"
    path.write_text(format_model(random.Random(seed), is_control))
    status, seconds = solve_within_cpu_limit(directory, CPU_SECONDS, path, "--threads", 1)
    summary = {key: status[key] for key in ("status", "objective", "node_count")}
    print(summary, f"{seconds} CPU seconds")
    assert status["status"] in ("optimal", "infeasible"), summary
