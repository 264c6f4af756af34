"""With all rows relaxed at the default penalty, the search of a feasible model stalls."""

import random

import pytest

from support.solves import solve_model


def create_model(seed, item_count=8, period_count=8):
    generator = random.Random(seed)
    costs, rows, setups = [], [], []
    for item in range(item_count):
        demands = [generator.randrange(0, 130, 10) for _ in range(period_count)]
        setup_cost = generator.randrange(100, 600, 100)
        for period, demand in enumerate(demands):
            key, previous = f"{item}_{period}", f"{item}_{period - 1}"
            balance = f"make{key}" + (f" + stock{previous} - backlog{previous}" if period else "")
            if period < period_count - 1:
                balance += f" - stock{key} + backlog{key}"
                costs.append(f"2 stock{key} + 8 backlog{key}")
            costs.append(f"{setup_cost} setup{key}")
            setups.append(f"setup{key}")
            rows += [f"{balance} = {demand}", f"make{key} - {sum(demands)} setup{key} <= 0"]
    for period in range(period_count):
        rows.append(" + ".join(f"make{item}_{period}" for item in range(item_count)) + " <= 600")
    sections = ["Minimize", " + ".join(costs), "Subject To", *rows, "Binary", *setups, "End\n"]
    return "\n".join(sections)


def test_relaxed_lot_sizing_keeps_root_bound(directory):
    model_path = directory / "model.lp"
    model_path.write_text(create_model(seed=0))
    expected = solve_model(directory, model_path)["objective"]
    job = solve_model(directory, model_path, "--relax-rows", "*", "--time-limit", 20)
    assert job["status"] == "optimal"
    assert job["objective"] == pytest.approx(expected)
