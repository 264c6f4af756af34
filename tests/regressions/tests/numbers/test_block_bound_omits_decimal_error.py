"""The bound of 30 blocks does not pass the optimum if a decimal constant cancels costs of 1e12.

With --control, the constant is an integer.
"""

import itertools
import random
from fractions import Fraction

from support.progress import start_job, write_model

BLOCK_COUNT = 30


def create_cover_block(generator, block):
    """Returns the costs, the rows and the optimum. Only block 0 has large costs."""
    names = [f"x{block}_{index}" for index in range(10)]
    costs = [Fraction(generator.randint(5 * 10**7, 9 * 10**7), 10**7) for _ in names]
    if block == 0:
        costs = [10**11 * round(cost) for cost in costs]
    matrix = [[generator.randint(3, 20) for _ in names] for _ in range(3)]
    demands = [(weights, sum(weights) * 45 // 100) for weights in matrix]
    optimum = min(
        sum(itertools.compress(costs, point))
        for point in itertools.product((0, 1), repeat=len(names))
        if all(sum(itertools.compress(weights, point)) >= side for weights, side in demands)
    )
    rows = [(list(zip(weights, names, strict=True)), ">=", side) for weights, side in demands]
    return list(zip(map(float, costs), names, strict=True)), rows, optimum


def create_market_split_block(generator):
    """It is feasible and has no cost, but delays the first solution, which would cap the bound."""
    names = [f"split{index}" for index in range(50)]
    point = [generator.randint(0, 1) for _ in names]
    rows = [
        (list(zip(weights, names, strict=True)), "=", sum(itertools.compress(weights, point)))
        for weights in ([generator.randint(1, 99) for _ in names] for _ in range(6))
    ]
    return [(0, name) for name in names], rows, 0


def test_block_bound_omits_decimal_error(directory, is_control):
    generator = random.Random(1)
    blocks = [create_cover_block(generator, block) for block in range(BLOCK_COUNT)]
    blocks.append(create_market_split_block(generator))
    # The binary value of this constant is higher by about 1e-4.
    constants = [-blocks[0][2] - Fraction(tenths, 10) for tenths in range(1, 10)]
    constant = max(constants, key=lambda value: Fraction(float(value)) - value)
    constant = -blocks[0][2] if is_control else constant
    optimum = constant + sum(block[2] for block in blocks)
    costs, rows, lines = [], [], [f"NBLOCKS\n{len(blocks)}"]
    for index, (block_costs, block_rows, _) in enumerate(blocks):
        lines += [f"BLOCK {index}", *(f"r{len(rows) + row}" for row in range(len(block_rows)))]
        costs += block_costs
        rows += block_rows
    (directory / "model.dec").write_text("\n".join(lines) + "\n")
    names = [name for _, name in costs]
    path = write_model(
        directory / "model.lp", [*costs, (float(constant), "")], rows, binaries=names
    )

    def is_tight(status):
        return status["bound"] is not None and status["bound"] > optimum - Fraction("1e-5")

    with start_job(directory, path, "--decomposition", directory / "model.dec") as job:
        status = job.wait_for_status(is_tight, cpu_seconds=120)
    assert is_tight(status) and status["bound"] <= optimum, (float(optimum), status)
