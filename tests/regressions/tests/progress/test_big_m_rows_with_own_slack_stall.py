"""An assignment with the conflict rows `1e9 x + 1e9 y - slack <= 2e9 - delay` stalls in the dense engine.

--control uses a big-M of 1,000, which has the same solutions.
"""

import random

from support.cpu_time import solve_within_cpu_limit

EXPECTED_OBJECTIVE = 555.35752
MAX_NODE_COUNT = 10_000


def format_model(big_m):
    generator = random.Random(5013)
    train_count = generator.randint(18, 32)
    # The tester's generator draws the big-M and the decimal places here.
    generator.randrange(4), generator.randrange(3)
    tracks = range(generator.choice([2, 3]))
    costs, rows, binaries = [], [], []
    for i in range(train_count):
        names = [f"x{i}_{k}" for k in tracks]
        binaries += names
        rows.append(" + ".join(names) + " = 1")
        costs += [f"{generator.randint(1, 30)} {name}" for name in names]
        for j in range(i):
            if generator.random() < 0.4:
                for k in tracks:
                    side = 2 * big_m - round(generator.uniform(1, 20), 6)
                    rows.append(f"{big_m} x{i}_{k} + {big_m} x{j}_{k} - s{i}_{j}_{k} <= {side:.6f}")
                    costs.append(f"{generator.randint(1, 9)} s{i}_{j}_{k}")
    lines = ["Minimize", " cost: " + " + ".join(costs), "Subject To"]
    lines += [f" r{index}: {row}" for index, row in enumerate(rows)]
    return "\n".join([*lines, "Binaries", *binaries, "End", ""])


def test_big_m_rows_with_own_slack_stall(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(format_model(1000 if is_control else 10**9))
    status, _ = solve_within_cpu_limit(directory, 20, model_path, "--threads", 1)
    is_solved = status["status"] == "optimal" and status["node_count"] < MAX_NODE_COUNT
    assert is_solved and abs(status["objective"] - EXPECTED_OBJECTIVE) < 1e-3, (
        f"expected optimal at {EXPECTED_OBJECTIVE}; actual {status['status']}, objective={status['objective']}, "
        f"bound={status['bound']}, node_count={status['node_count']}"
    )
