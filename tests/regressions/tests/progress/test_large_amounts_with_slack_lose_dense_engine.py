"""A selection of 34 items for 2 targets, with amounts up to 300,000.00 and continuous deviations, takes millions of nodes.

--control states the same amounts in thousands. It does not change the optimum.
"""

import random

import pytest

from support.cpu_time import solve_within_cpu_limit

CPU_SECONDS = 30
ITEM_COUNT = 34
TARGET_COUNT = 2
EXPECTED_OBJECTIVE = 6.32
NODE_LIMIT = 1_000_000


def format_model(unit):
    generator = random.Random(1)
    costs, rows = [], []
    for i in range(TARGET_COUNT):
        amounts = [round(generator.uniform(1000, 3e5), 2) for _ in range(ITEM_COUNT)]
        terms = " + ".join(f"{amount / unit:.5f} x{j}" for j, amount in enumerate(amounts))
        rows.append(f" {terms} + under{i} - over{i} = {sum(amounts) // 2 / unit:.5f}")
        costs.append(f"{unit} under{i} + {unit} over{i}")
    binaries = " ".join(f"x{j}" for j in range(ITEM_COUNT))
    lines = ["Minimize", " " + " + ".join(costs), "Subject To", *rows]
    return "\n".join([*lines, "Binaries", " " + binaries, "End\n"])


def test_large_amounts_with_slack_lose_dense_engine(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(format_model(unit=1000 if is_control else 1))
    job, _ = solve_within_cpu_limit(directory, CPU_SECONDS, model_path, "--threads", 1)
    summary = {key: job[key] for key in ("status", "objective", "bound", "node_count")}
    assert job["status"] == "optimal" and job["node_count"] < NODE_LIMIT, summary
    assert job["objective"] == pytest.approx(EXPECTED_OBJECTIVE, abs=5e-3)
