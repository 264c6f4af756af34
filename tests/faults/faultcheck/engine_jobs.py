"""One job for each engine. None of them ends within a run."""

import random
import subprocess
from dataclasses import asdict
from pathlib import Path

from .history import JsonObject
from .medium_models import draw_regional_model, format_blocks
from .models import ModelSpec
from .mps import Column, Constraint, LinearModel, write_mps

GENERATED_MODELS = {
    "cover": "set-cover --preset hour",
    "dense": "knapsack --preset hour",
}
#: The slowest comes first.
ENGINES = ("window", "decomposition", "general", "count", "knapsack", *GENERATED_MODELS)


def create_engine_request(engine: str, binary: Path, directory: Path, seed: int) -> JsonObject:
    """Writes the model to `directory`, and returns its submit."""
    path, generator = directory / f"{engine}.mps", random.Random(seed)
    options = {"request_id": engine, "count": engine == "count"}
    request: JsonObject = {"model": {"path": str(path), "answer": None}, "options": options}
    match engine:
        case "count":
            request["model"] = asdict(ModelSpec("count", 70, seed))
        case "window":
            write_mps(draw_sparse_model(generator, 9000, 23_000), path)
        case "knapsack":
            write_mps(draw_grouped_knapsack(generator, 14, 2400), path)
        case "general":
            write_mps(draw_network_model(generator, 60, 300), path)
        case "decomposition":
            model, regions = draw_regional_model(generator, 30, 2, 50)
            write_mps(model, path)
            request["decomposition"] = format_blocks(regions)
        case _:
            command = ["generate", *GENERATED_MODELS[engine].split(), "--seed", str(seed)]
            subprocess.run([binary, *command, "--output", path], check=True, capture_output=True)
    return request


def draw_sparse_model(generator: random.Random, column_count: int, row_count: int) -> LinearModel:
    """Returns a random covering model. Its bases fill in, so the simplex method is slow.

    The triangles yield cuts, and the demands of 2 rule out the covering engine.
    """
    model = LinearModel()
    for index in range(column_count):
        model.columns[f"item_{index}"] = Column(True, cost=generator.randint(40, 60), upper=1)
    columns = list(model.columns.values())

    def add_row(members: list[Column], demand: int) -> None:
        name = f"row_{len(model.rows)}"
        model.rows[name] = Constraint("G", demand)
        for column in members:
            column.coefficients[name] = 1

    for _ in range(column_count // 15):
        triangle = generator.sample(columns, 3)
        for index in range(3):
            add_row([triangle[index - 1], triangle[index]], 1)
        add_row(generator.sample(columns, 7), 2)
    while len(model.rows) < row_count:
        add_row(generator.sample(columns, 4), 1)
    return model


def draw_grouped_knapsack(
    generator: random.Random, group_count: int, item_count: int
) -> LinearModel:
    """The weights of each group are about half those of the previous one, which is hard."""
    capacity = 10**10
    model = LinearModel(sign=1, rows={"capacity": Constraint("L", capacity)})
    for index in range(item_count):
        group = index % group_count
        base = int((0.5**group + 0.0001) * capacity) if group else 0
        profit, weight = (base + generator.randint(1, 300) for _ in range(2))
        model.columns[f"item_{index}"] = Column(True, profit, 0, 1, {"capacity": weight})
    return model


def draw_network_model(generator: random.Random, node_count: int, arc_count: int) -> LinearModel:
    """Returns a network design with modular capacities. Its strong cuts invite restarts."""
    supplies = [generator.randint(-60, 60) for _ in range(node_count - 1)]
    supplies.append(-sum(supplies))
    model = LinearModel()
    model.rows = {f"node_{node}": Constraint("E", supply) for node, supply in enumerate(supplies)}
    arcs = {(node, (node + 1) % node_count) for node in range(node_count)}
    while len(arcs) < arc_count:
        tail, head = generator.sample(range(node_count), 2)
        arcs.add((tail, head))
    for index, (tail, head) in enumerate(sorted(arcs)):
        length, row = generator.randint(20, 40), f"capacity_{index}"
        model.rows[row] = Constraint("L", 0)
        flow = model.columns[f"flow_{index}"] = Column(False, generator.randint(1, 9) / 10)
        flow.coefficients = {row: 1, f"node_{tail}": 1, f"node_{head}": -1}
        for price, size in ((1, 13), (2, 47), (4, 300)):
            module = Column(True, price * length, coefficients={row: -size})
            model.columns[f"module_{index}_{size}"] = module
    return model
