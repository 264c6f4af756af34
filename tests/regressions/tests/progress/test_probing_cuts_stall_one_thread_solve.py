"""The propagation of probing cuts counted no work, so no timeout ended it on the work clock."""

import random

from support.cpu_time import solve_within_cpu_limit
from support.progress import write_model

CUSTOMER_COUNT = 12_000


def write_assignment(path):
    """Each customer takes one of three sites with a capacity. The objective has the worst distance."""
    generator, objective, rows = random.Random(4), [(100, "worst")], []
    sites = [[] for _ in range(CUSTOMER_COUNT // 20 + 3)]
    for customer in range(CUSTOMER_COUNT):
        options = [f"option{customer}_{index}" for index in range(3)]
        objective += [(generator.randint(1, 9), name) for name in options]
        rows.append(([(1, name) for name in options], "=", 1))
        distances = [(generator.randint(1, 1000), name) for name in options]
        rows.append(([*distances, (-1, "worst")], "<=", 0))
        for name, terms in zip(options, generator.sample(sites, 3), strict=True):
            terms.append((generator.randint(1, 20), name))
    rows += [(terms, "<=", 230) for terms in sites]
    return write_model(path, objective, rows, binaries=[name for _, name in objective[1:]])


def test_probing_cuts_stall_one_thread_solve(directory):
    model_path = write_assignment(directory / "model.lp")
    status, _ = solve_within_cpu_limit(directory, 12, model_path, "--threads", 1, "--gap", 0.5)
    assert status["status"] == "gap_limit"
