"""A3, A14: a closed tree at the gap 0 is `optimal`, also if binary64 barely separates the cents of its objective."""

import itertools
import random

import pytest

from support.models import format_terms, sum_products
from support.solves import solve_model

PENALTY = 10**12
NAMES = [f"x{index}" for index in range(10)]


def write_model(path, seed):
    """Returns the optimum of a covering knapsack whose row `crew` is violated at the penalty."""
    generator = random.Random(seed)
    cents = [generator.randint(100, 90000) for _ in NAMES]
    weights = [generator.randint(3, 40) for _ in NAMES]
    demand, shortage = sum(weights) // 2, generator.randint(1, 9)
    path.write_text(
        f"Minimize\n {format_terms((value / 100 for value in cents), NAMES)}\nSubject To\n"
        f" need: {format_terms(weights, NAMES)} >= {demand}\n crew: spare + x0 >= {shortage + 10}\n"
        f"Bounds\n spare <= 9\nGenerals\n spare\nBinaries\n {' '.join(NAMES)}\nEnd\n"
    )
    return min(
        sum_products(cents, point) / 100 + PENALTY * (shortage + 1 - point[0])
        for point in itertools.product((0, 1), repeat=len(NAMES))
        if sum_products(weights, point) >= demand
    )


def test_closed_tree_is_optimal(directory):
    path = directory / "model.lp"
    for seed in range(20):
        optimum = write_model(path, seed)
        job = solve_model(directory, path, "--relax-rows", f"crew={PENALTY}")
        assert (job["status"], job["objective"]) == ("optimal", pytest.approx(optimum, rel=1e-9)), (
            seed
        )
        assert job["bound"] <= optimum
