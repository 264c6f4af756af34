"""Each dual and reduced cost lies between the two difference quotients of an independent linear program.

`SHUNTER_TEST_SEEDS=FIRST:END` selects other random models.
"""

import os
import random
from dataclasses import dataclass, field
from math import inf

import numpy as np
import pytest
from scipy.optimize import milp

from support.base import require
from support.duals import read_duals, solve_text
from support.solves import write_solution

SEEDS = range(*map(int, os.environ.get("SHUNTER_TEST_SEEDS", "0:40").split(":")))
STEP, TOLERANCE = 1 / 64, 1e-3
BINARIES, GENERALS, CONTINUOUS = ["b0", "b1"], ["g0", "g1"], ["c0", "c1", "c2", "c3"]
NAMES = BINARIES + GENERALS + CONTINUOUS


@dataclass
class Row:
    terms: dict
    relation: str
    side: float
    # The binary and its value.
    condition: tuple | None
    penalty: float | None


@dataclass
class Model:
    """A minimization, which the file states with `sign`."""

    sign: int
    costs: dict
    bounds: dict
    rows: dict = field(default_factory=dict)
    # `c0` is 0, or at least this.
    threshold: float = 0
    set_members: list = field(default_factory=list)
    reference: dict = field(default_factory=dict)
    change_penalty: float = 0


def generate_model(rng):
    costs = {name: rng.randint(-40, 60) for name in NAMES}
    bounds = {name: (0, 1 if name in BINARIES else rng.randint(4, 9)) for name in NAMES}
    model = Model(rng.choice([1, -1]), costs, bounds)
    has_logic = rng.random() < 0.6
    point = {name: rng.randint(*bounds[name]) for name in NAMES} | {"c0": 0, "c2": 0}
    for index in range(rng.randint(3, 6)):
        names = rng.sample(rng.choice([NAMES, NAMES, BINARIES + GENERALS]), rng.randint(1, 3))
        terms = {name: rng.choice([1, 1, 2, 3, -1, -2, 7.5]) for name in names}
        relation, penalty = rng.choice(["<=", ">=", "="]), rng.choice([None, None, 15, 700])
        # `point` meets each row that is not relaxed.
        margin = rng.choice([0, 1, 2.5, 2 / 3]) * {"<=": 1, ">=": -1, "=": 0}[relation]
        side = sum(value * point[name] for name, value in terms.items()) + margin
        side += rng.choice([0, -3, 4, 0.5, 20]) if penalty else 0
        is_indicator = has_logic and rng.random() < 0.5
        condition = (rng.choice(BINARIES), rng.randint(0, 1)) if is_indicator else None
        model.rows[f"r{index}"] = Row(terms, relation, side, condition, penalty)
    model.threshold = rng.choice([0, 0, 2, 3])
    model.set_members = ["c1", "c2"] if has_logic and rng.random() < 0.4 else []
    if rng.random() < 0.5:
        model.reference = {name: rng.randint(*bounds[name]) for name in BINARIES + GENERALS}
        model.change_penalty = rng.choice([3, 25.5, 100])
    return model


def format_model(model):
    def format_terms(terms, sign=1):
        return " ".join(f"{sign * value:+} {name}" for name, value in terms.items())

    lines = ["Minimize" if model.sign > 0 else "Maximize", format_terms(model.costs, model.sign)]
    lines.append("Subject To")
    for name, row in model.rows.items():
        condition = "{} = {} -> ".format(*row.condition) if row.condition else ""
        lines.append(f"{name}: {condition}{format_terms(row.terms)} {row.relation} {row.side}")
    bounds = model.bounds | {"c0": (model.threshold, model.bounds["c0"][1])}
    lines += ["Bounds", *(f"{bounds[name][0]} <= {name} <= {bounds[name][1]}" for name in NAMES)]
    lines += ["Binaries", *BINARIES, "Generals", *GENERALS]
    lines += ["Semi-Continuous", "c0"] if model.threshold else []
    lines += ["SOS", "choice: S1:: c1:1 c2:2"] if model.set_members else []
    return "\n ".join(lines) + "\nEnd\n"


def solve_reference(model, values, shifted_name=None, shift=0):
    """Returns the optimum of the fixed model at `values`, or of the relaxation, with one row or column shifted."""
    bounds, rows = dict(model.bounds), dict(model.rows)
    if values is not None:
        bounds |= {name: (values[name],) * 2 for name in BINARIES + GENERALS}
        bounds |= {name: (0, 0) for name in model.set_members if values[name] < 1e-9}
        if model.threshold:
            bounds["c0"] = (model.threshold, bounds["c0"][1]) if values["c0"] > 1 else (0, 0)
        for name, row in model.rows.items():
            if row.condition and values[row.condition[0]] != row.condition[1]:
                del rows[name]
    for name, value in model.reference.items():
        rows[f"change {name}"] = Row({name: 1}, "=", value, None, model.change_penalty)
    shifts = {name: shift * (name == shifted_name) for name in [*NAMES, *rows]}
    # Each row has two slack columns.
    identity = np.eye(len(rows))
    matrix = np.array([[row.terms.get(name, 0) for name in NAMES] for row in rows.values()])
    matrix = np.hstack([matrix.reshape(len(rows), len(NAMES)), identity, -identity])
    costs = [*model.costs.values(), *[row.penalty or 0 for row in rows.values()] * 2]
    limits = [np.add(bounds[name], shifts[name]) for name in NAMES]
    limits += [(0, inf if row.penalty else 0) for row in rows.values()] * 2
    sides = np.array([row.side + shifts[name] for name, row in rows.items()])
    relations = np.array([row.relation for row in rows.values()], dtype=str)
    lower, upper = np.where(relations == "<=", -inf, sides), np.where(relations == ">=", inf, sides)
    result = milp(costs, bounds=np.transpose(limits), constraints=(matrix, lower, upper))
    return result.fun if result.success else inf


def check_duals(model, values, objective, duals, reduced_costs):
    optimum = solve_reference(model, values)
    assert model.sign * objective == pytest.approx(optimum, abs=10 * TOLERANCE)
    assert set(duals) <= set(model.rows) and set(reduced_costs) <= set(NAMES)
    for name in [*model.rows, *NAMES]:
        left, right = (
            (solve_reference(model, values, name, step) - optimum) / step for step in (-STEP, STEP)
        )
        slope = model.sign * (duals | reduced_costs).get(name, 0)
        assert left - TOLERANCE <= slope <= right + TOLERANCE, name


@pytest.mark.parametrize("seed", SEEDS)
def test_duals_match_finite_differences(directory, seed):
    model, solution = generate_model(random.Random(seed)), directory / "best.sol"
    arguments = [
        f"--relax-rows={name}={row.penalty}" for name, row in model.rows.items() if row.penalty
    ]
    if model.reference:
        start = write_solution(directory / "start.sol", model.reference)
        arguments += ["--start", start, "--change-penalty", model.change_penalty]
    job = solve_text(directory, format_model(model), "--solution", solution, *arguments)
    require(job.get("status") == "optimal", job)
    lines = map(str.split, solution.read_text().splitlines())
    values = dict.fromkeys(NAMES, 0) | {name: float(value) for name, value in lines}
    check_duals(model, values, *read_duals(directory))
    # The relaxation of an indicator or a set depends on its big-M.
    if not model.set_members and not any(row.condition for row in model.rows.values()):
        check_duals(model, None, *read_duals(directory, "--relaxation"))
