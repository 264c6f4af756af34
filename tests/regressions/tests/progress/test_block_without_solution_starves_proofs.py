"""A linked block without a known solution gets no further proof task, so an infeasible job never ends.

--control omits the linking rows, so that there are no pricing tasks.
"""

import random

from support.base import require
from support.cpu_time import solve_within_cpu_limit
from support.models import format_terms, write_lp

REGION_COUNT, REGION_SIZE, SPLIT_ROW_COUNT, SPLIT_COLUMN_COUNT = 20, 60, 5, 35
#: 60 s on each of two threads.
CPU_SECONDS = 120


def build_regions():
    """Returns the cost terms, the rows and the columns by region of feasible multiple covers."""
    rng, terms, rows, regions = random.Random(1), [], [], []
    for region in range(REGION_COUNT):
        names = [f"x{region}_{index}" for index in range(REGION_SIZE)]
        terms += [f"{rng.randint(10, 30)} {name}" for name in names]
        rows += [
            f"cover{region}_{index}: {' + '.join(rng.sample(names, 14))} >= 2"
            for index in range(REGION_SIZE)
        ]
        regions.append(names)
    return terms, rows, regions


def build_market_split(column_count):
    """Returns the cost terms, the rows and the columns of equations without a binary solution."""
    rng, names, rows = random.Random(5), [f"y{index}" for index in range(column_count)], []
    terms = [f"{rng.randint(1, 9)} {name}" for name in names]
    for index in range(SPLIT_ROW_COUNT):
        weights = [rng.randint(0, 99) for _ in names]
        rows.append(f"split{index}: {format_terms(weights, names)} = {sum(weights) // 2}")
    return terms, rows, names


def solve_file(directory, name):
    return solve_within_cpu_limit(directory, CPU_SECONDS, directory / name, "--threads", 2)[0]


def test_block_without_solution_starves_proofs(directory, is_control):
    split_terms, split_rows, split_names = build_market_split(SPLIT_COLUMN_COUNT)
    write_lp(directory / "block.lp", split_terms, split_rows, split_names)
    status = solve_file(directory, "block.lp")
    require(status["status"] == "infeasible", f"the block alone is not infeasible: {status}")

    terms, rows, regions = build_regions()
    regions.append(split_names)
    rows += split_rows + [
        f"link{index}: {' + '.join(regions[index][:6] + regions[index + 1][6:12])} <= 4"
        for index in range(0 if is_control else REGION_COUNT)
    ]
    names = [name for region in regions for name in region]
    write_lp(directory / "model.lp", terms + split_terms, rows, names)
    status = solve_file(directory, "model.lp")
    assert status["status"] == "infeasible", (
        f"expected infeasible; actual {status['status']}, bound={status.get('bound')}"
    )
