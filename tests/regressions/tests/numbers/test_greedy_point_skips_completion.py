"""A31, P1: the greedy point of a model with a million nonzeros is completed like any other candidate."""

import pytest

from support.readers import solve_model


@pytest.mark.parametrize(("flow", "big_m"), [(0.001, 1e9), (0.00001, 1e7)])
def test_padding_keeps_the_fixed_cost(directory, flow, big_m):
    terms = " + ".join(f"p{index}" for index in range(1000))
    padding = "".join(f" pad{index}: {terms} <= 5000\n" for index in range(1002))
    rows = f" capacity: flow - {big_m} share <= 0\n link: share - open <= 0\n{padding}"
    domains = f"Bounds\n flow >= {flow}\nBinaries\n open\n"
    path = directory / "model.lp"
    path.write_text(f"Minimize\n 500 open + flow\nSubject To\n{rows}{domains}End\n")
    assert solve_model(directory, path)[0] == pytest.approx(500 + flow, abs=2e-6)
