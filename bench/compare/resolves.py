"""Times the re-solves of linear programs with `shunter.Model` and with warm highspy, on one thread.

Each workload makes the same calls to both. It needs the Python package.
"""

import argparse
import random
import statistics
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import highspy
import numpy as np
import shunter

# It edits the model before each solve, and yields.
Workload = Callable[[Any, Any], Iterator[None]]


def change_tiny_sides(model: Any, _source: Any) -> Iterator[None]:
    generator = random.Random(1)
    for _ in range(60):
        model.addCol(generator.randint(5, 30), 0, np.inf, 0, [], [])
    for _ in range(20):
        model.addRow(1, np.inf, 8, generator.sample(range(60), 8), [1] * 8)
    for index in range(300):
        model.changeRowBounds(index % 20, 1 + index % 3, np.inf)
        yield


def add_columns(model: Any, source: Any, columns: Any) -> None:
    matrix = source.a_matrix_
    starts, indices, values = map(np.array, (matrix.start_, matrix.index_, matrix.value_))
    entries = np.concatenate([np.arange(starts[column], starts[column + 1]) for column in columns])
    offsets = np.append(0, np.cumsum(np.diff(starts)[columns])[:-1])
    costs, lower, upper = np.array([source.col_cost_, source.col_lower_, source.col_upper_])[
        :, columns
    ]
    model.addCols(
        len(columns), costs, lower, upper, len(entries), offsets, indices[entries], values[entries]
    )


def change_sides(model: Any, source: Any) -> Iterator[None]:
    """As in a Benders subproblem, each round changes 10 demands."""
    generator, count = random.Random(1), source.num_row_
    model.addRows(count, np.ones(count), np.full(count, np.inf), 0, [], [], [])
    add_columns(model, source, np.arange(source.num_col_))
    for _ in range(30):
        for row in generator.sample(range(count), 10):
            model.changeRowBounds(row, generator.randrange(2), np.inf)
        yield


def generate_columns(model: Any, source: Any) -> Iterator[None]:
    """Start with a costly column for each row. Each round adds the 500 best ones of the file."""
    count, matrix, costs = source.num_row_, source.a_matrix_, np.array(source.col_cost_)
    model.addRows(count, np.ones(count), np.full(count, np.inf), 0, [], [], [])
    for row in range(count):
        model.addCol(costs.max(), 0, np.inf, 1, [row], [1])
    is_added, indices = np.zeros(len(costs), dtype=bool), np.array(matrix.index_)
    entry_columns = np.repeat(np.arange(len(costs)), np.diff(matrix.start_))
    while True:
        yield
        prices = np.array(model.getSolution().row_dual)[indices] * matrix.value_
        reduced_costs = np.where(
            is_added, 0, costs - np.bincount(entry_columns, prices, len(costs))
        )
        columns = np.argsort(reduced_costs)[:500]
        if not (columns := columns[reduced_costs[columns] < -1e-6]).size:
            return
        is_added[columns] = True
        add_columns(model, source, columns)


def create_highs() -> Any:
    highs = highspy.Highs()
    highs.setOptionValue("output_flag", False)
    highs.setOptionValue("threads", 1)
    return highs


def time_workload(workload: Workload, model: Any, source: Any) -> str:
    seconds = []
    for _ in workload(model, source):
        start_seconds = time.perf_counter()
        model.run()
        _ = model.getSolution().row_dual
        seconds.append(time.perf_counter() - start_seconds)
    return (
        f"{len(seconds)} solves in {sum(seconds):.3f} s, median re-solve "
        f"{1000 * statistics.median(seconds[1:]):.2f} ms, objective {model.getObjectiveValue():.4f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, help="a set cover problem, whose relaxation is used")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    reader = create_highs()
    reader.readModel(str(arguments.model))
    for workload in (change_tiny_sides, change_sides, generate_columns):
        for _ in range(arguments.repeats):
            highs = create_highs()
            if workload is generate_columns:
                highs.setOptionValue("simplex_strategy", 4)
            for name, model in (("highspy", highs), ("shunter", shunter.Model(threads=1))):
                print(
                    workload.__name__,
                    name,
                    time_workload(workload, model, reader.getLp()),
                    flush=True,
                )


if __name__ == "__main__":
    main()
