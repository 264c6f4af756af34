"""The core search counted no work for the completion of candidates that gained nothing."""

import random

import pytest

from support.cpu_time import solve_within_cpu_limit
from support.progress import write_model

PADDING_ROW_COUNT, PADDING_COLUMN_COUNT = 15_000, 200
#: The rational oracle of tests/numerics gives this optimum for the blend without its padding.
OPTIMUM = 58248.659547
#: The share of each ingredient, the costs of its amount and of a container, and the container's size.
INGREDIENTS = [(0.29589, 10, 36, 2), (0.189041, 12, 67, 1), (0.515068, 20, 57, 1)]


def write_blend(path):
    """The padding columns have no cost, and each padding row holds if they are all 1."""
    objective, rows = [(1000, "x1")], [([(1, "x0"), (1, "x1")], "=", 60)]
    for index, (share, amount_cost, container_cost, size) in enumerate(INGREDIENTS):
        amount, containers = f"x{2 * index + 2}", f"x{2 * index + 3}"
        objective += [(amount_cost, amount), (container_cost, containers)]
        rows.append(([(-share, "x0"), (1, amount)], "=", 0))
        rows.append(([(1, amount), (-size, containers)], "<=", 0))
    rows.append(([(-1, "x0"), (1, "x2"), (1, "x4"), (1, "x6")], "=", 0))
    generator = random.Random(1)
    names, generals = [f"padding{i}" for i in range(PADDING_COLUMN_COUNT)], ["x3", "x5", "x7"]
    for _ in range(PADDING_ROW_COUNT):
        rows.append(([*enumerate(generator.sample(names, 10), start=1), (1, "x0")], ">=", 3))
    bounds = [f"{name} <= 60" for name in generals]
    return write_model(path, objective, rows, bounds, names, generals)


def test_k21_completions_stall_core_search(directory):
    model_path = write_blend(directory / "model.lp")
    status, _ = solve_within_cpu_limit(directory, 40, model_path, "--threads", 1)
    assert (status["status"], status["objective"]) == ("optimal", pytest.approx(OPTIMUM, abs=1e-3))
