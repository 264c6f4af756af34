"""Models above 4,000 rows and 50,000 nonzeros, whose jobs run all tasks from the start.

| Family | Model | Reference |
|---|---|---|
| `banded` | Packing rows over windows of neighbouring items, some with weights | The optimum |
| `rail` | A generated rail model, with a surcharge on what a plan does not use | That plan |

A reference exposes an invalid cut, fixing or bound only if the valid bound comes close to it. So
most rows of `banded` have an integral relaxation, and the surcharge makes the plan nearly optimal.
"""

import random
import resource
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path

from .history import JsonObject
from .mps import (
    Column,
    Constraint,
    LinearModel,
    compute_objective,
    parse_solution,
    read_mps,
    write_mps,
)

BANDED_ITEM_COUNT = 11_000
BANDED_WINDOW_SIZES = (11, 12, 13)
#: More weighted rows leave a larger gap for the cuts and the tree.
WEIGHTED_ROW_COUNTS = (300, 600, 1000, 1600)
RAIL_VARIABLE_COUNT = 12_000
SURCHARGE_FRACTIONS = (0.0, 0.1, 0.3, 1.0)
#: The kernel ends the reference solve after this much work, whatever the load of the machine.
REFERENCE_CPU_SECONDS = 8
REFERENCE_TIMEOUT_SECONDS = 600


@dataclass(frozen=True)
class LargeModel:
    """`objective` is that of `solution`, which is feasible, and optimal if `is_optimal`."""

    path: Path
    solution: str
    objective: float
    is_optimal: bool
    #: The text of a `.dec` file that its jobs are submitted with.
    decomposition: str | None = None

    def describe(self) -> JsonObject:
        return {"path": str(self.path), "answer": self.objective if self.is_optimal else None}


def create_large_models(
    binary: Path, directory: Path, seed: int, count: int, scale: int = 1
) -> list[LargeModel]:
    """Writes `count` models of each family to `directory`, each with its reference solution.

    `scale` multiplies the number of variables. From 4 on, the models have over 20,000 rows.
    """
    models = []
    for model_seed in range(seed, seed + count):
        models.append(create_banded_model(directory, model_seed, scale))
        models.append(create_rail_model(binary, directory, model_seed, scale))
    return models


def create_banded_model(directory: Path, seed: int, scale: int = 1) -> LargeModel:
    row_count = WEIGHTED_ROW_COUNTS[seed % len(WEIGHTED_ROW_COUNTS)]
    model = draw_banded_model(random.Random(f"large-{seed}"), scale * BANDED_ITEM_COUNT, row_count)
    path = directory / f"banded-{seed}.mps"
    return save_model(model, solve_banded_model(model), path, is_optimal=True)


def create_rail_model(binary: Path, directory: Path, seed: int, scale: int) -> LargeModel:
    path = directory / f"rail-{seed}.mps"
    model, plan = generate_rail_model(binary, path, seed, scale * RAIL_VARIABLE_COUNT)
    add_surcharge(model, plan, SURCHARGE_FRACTIONS[seed % len(SURCHARGE_FRACTIONS)])
    return save_model(model, plan, path, is_optimal=False)


def copy_solved_model(path: Path, directory: Path) -> LargeModel:
    """The file `path` with the suffix `.sol` must hold an optimal solution."""
    _, values = parse_solution(path.with_suffix(".sol").read_text())
    return save_model(read_mps(path), values, directory / path.name, is_optimal=True)


def save_model(
    model: LinearModel, values: dict[str, float], path: Path, is_optimal: bool
) -> LargeModel:
    objective = compute_objective(model, values)
    lines = [f"=obj= {objective}", *(f"{name} {value}" for name, value in values.items())]
    solution = "\n".join([*lines, ""])
    write_mps(model, path)
    path.with_suffix(".sol").write_text(solution)
    return LargeModel(path, solution, objective, is_optimal)


def draw_banded_model(
    generator: random.Random, item_count: int, weighted_row_count: int
) -> LinearModel:
    model = LinearModel(sign=generator.choice([1, -1]), constant=generator.choice([0, 17, -1000]))
    for index in range(item_count):
        cost = model.sign * generator.randint(100, 200)
        model.columns[f"item_{index}"] = Column(is_integer=True, cost=cost, upper=1)
    columns = list(model.columns.values())

    def add_row(start: int, weights: list[int], capacity: int) -> None:
        name = f"row_{len(model.rows)}"
        model.rows[name] = Constraint("L", capacity)
        for column, weight in zip(columns[start : start + len(weights)], weights, strict=False):
            column.coefficients[name] = weight

    for start in range(0, item_count, 2):
        add_row(start, [1] * generator.choice(BANDED_WINDOW_SIZES), 2)
    for _ in range(weighted_row_count):
        weights = [generator.randint(10, 60) for _ in range(max(BANDED_WINDOW_SIZES))]
        add_row(generator.randrange(item_count), weights, 65)
    return model


#: The items of a partial solution as a linked list, the latest first.
ItemList = tuple[str, "ItemList"] | None


def solve_banded_model(model: LinearModel) -> dict[str, float]:
    """Decides the items in order. A state holds the chosen items that share a row with later ones.

    All coefficients are positive, so only choosing an item can violate a row.
    """
    columns = list(model.columns.items())
    states: dict[tuple[int, ...], tuple[float, ItemList]] = {(): (0.0, None)}
    for index, (name, column) in enumerate(columns):
        slacks = [
            (row, model.rows[row].right_hand_side - weight)
            for row, weight in column.coefficients.items()
        ]
        next_states: dict[tuple[int, ...], tuple[float, ItemList]] = {}
        for state, (profit, items) in states.items():
            if state and state[0] <= index - max(BANDED_WINDOW_SIZES):
                state = state[1:]
            candidates = [(state, profit, items)]
            chosen = [columns[other][1].coefficients for other in state]
            if all(sum([item.get(row, 0) for item in chosen]) <= slack for row, slack in slacks):
                total = profit + model.sign * column.cost
                candidates.append(((*state, index), total, (name, items)))
            for next_state, next_profit, next_items in candidates:
                if next_state not in next_states or next_profit > next_states[next_state][0]:
                    next_states[next_state] = next_profit, next_items
        states = next_states
    values, items = {}, max(states.values(), key=lambda entry: entry[0])[1]
    while items:
        name, items = items
        values[name] = 1.0
    return values


def generate_rail_model(
    binary: Path, path: Path, seed: int, variable_count: int
) -> tuple[LinearModel, dict[str, float]]:
    """Returns the model and a plan. The product finds the plan, and `save_model` verifies it."""
    plan_path = path.with_suffix(".sol")
    options = ["--variables", str(variable_count), "--seed", str(seed), "--output", str(path)]
    subprocess.run([binary, "generate", "rail", *options], check=True, capture_output=True)
    options = ["--threads", "2", "--solution", str(plan_path)]
    options += ["--data-dir", str(path.with_suffix(".state"))]
    command = [str(binary), "solve", str(path), *options]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as process:
        resource.prlimit(process.pid, resource.RLIMIT_CPU, (REFERENCE_CPU_SECONDS,) * 2)
        try:
            log = process.communicate(timeout=REFERENCE_TIMEOUT_SECONDS)[1]
        finally:
            process.kill()
    if process.returncode not in (0, -signal.SIGKILL) or not plan_path.exists():
        raise RuntimeError(
            f"{command} gave no plan in {REFERENCE_CPU_SECONDS} CPU seconds: {log!r}"
        )
    return read_mps(path), parse_solution(plan_path.read_text())[1]


def add_surcharge(model: LinearModel, plan: dict[str, float], fraction: float) -> None:
    for name, column in model.columns.items():
        if not plan.get(name):
            column.cost += round(fraction * abs(column.cost))
