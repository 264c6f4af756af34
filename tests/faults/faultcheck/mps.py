"""Reads and writes free-format MPS, and verifies solutions, independently of the product."""

import math
from dataclasses import dataclass, field
from pathlib import Path

from .models import FEASIBILITY_TOLERANCE

OBJECTIVE_ROW = "objective"


@dataclass
class Column:
    is_integer: bool
    cost: float = 0.0
    lower: float = 0.0
    upper: float = math.inf
    coefficients: dict[str, float] = field(default_factory=dict)


@dataclass
class Constraint:
    """`sense` is `L`, `G` or `E`."""

    sense: str
    right_hand_side: float = 0.0


@dataclass
class LinearModel:
    """`sign` is 1 for a maximization and -1 for a minimization."""

    sign: int = -1
    constant: float = 0.0
    columns: dict[str, Column] = field(default_factory=dict)
    rows: dict[str, Constraint] = field(default_factory=dict)


def read_mps(path: Path) -> LinearModel:
    """Raises ValueError on a section or bound type that the checked models do not use."""
    model, section, objective_row, is_integer = LinearModel(), "", "", False
    with path.open() as file:
        for line in file:
            words = line.split()
            if not words or line.startswith("*"):
                continue
            if not line[0].isspace():
                section, words = words[0], words[1:]
                if section in ("LAZYCONS", "DELAYEDROWS"):
                    section, words = "ROWS", []
            if not words or section == "NAME":
                continue
            if section == "OBJSENSE":
                model.sign = 1 if words[0].startswith("MAX") else -1
            elif section == "ROWS" and words[0] == "N":
                objective_row = words[1]
            elif section == "ROWS":
                model.rows[words[1]] = Constraint(words[0])
            elif section == "COLUMNS" and words[1] == "'MARKER'":
                is_integer = words[2] == "'INTORG'"
            elif section in ("COLUMNS", "RHS"):
                column = None
                if section == "COLUMNS":
                    column = model.columns.setdefault(words[0], Column(is_integer))
                for row, value in zip(words[1::2], words[2::2], strict=True):
                    set_entry(model, column, None if row == objective_row else row, float(value))
            elif section == "BOUNDS":
                column = model.columns.setdefault(words[2], Column(False))
                set_bound(column, words[0], float((words[3:] or ["0"])[0]))
            else:
                raise ValueError(f"{path}: the section {section} is not supported")
    return model


def set_entry(model: LinearModel, column: Column | None, row: str | None, value: float) -> None:
    """`column` is None for the right-hand side, and `row` is None for the objective."""
    if column and row:
        column.coefficients[row] = value
    elif column:
        column.cost = value
    elif row:
        model.rows[row].right_hand_side = value
    else:
        model.constant = -value


def set_bound(column: Column, kind: str, value: float) -> None:
    bounds = {
        "UP": (column.lower, value),
        "LO": (value, column.upper),
        "UI": (column.lower, value),
        "LI": (value, column.upper),
        "FX": (value, value),
        "PL": (column.lower, math.inf),
        "MI": (-math.inf, column.upper),
        "FR": (-math.inf, math.inf),
        "BV": (max(column.lower, 0.0), min(column.upper, 1.0)),
    }
    if kind not in bounds:
        raise ValueError(f"the bound type {kind} is not supported")
    column.lower, column.upper = bounds[kind]
    column.is_integer = column.is_integer or kind in ("BV", "LI", "UI")


def write_mps(model: LinearModel, path: Path) -> None:
    lines = [f"NAME {path.stem}", "OBJSENSE", " MAX" if model.sign > 0 else " MIN", "ROWS"]
    lines += [f" N {OBJECTIVE_ROW}", *(f" {row.sense} {name}" for name, row in model.rows.items())]
    lines.append("COLUMNS")
    is_integer = False
    for name, column in model.columns.items():
        if column.is_integer != is_integer:
            is_integer = column.is_integer
            lines.append(f" MARKER 'MARKER' '{'INTORG' if is_integer else 'INTEND'}'")
        entries = {OBJECTIVE_ROW: column.cost, **column.coefficients}
        lines += [f" {name} {row} {value}" for row, value in entries.items()]
    lines += [" MARKER 'MARKER' 'INTEND'"] if is_integer else []
    lines += ["RHS", f" rhs {OBJECTIVE_ROW} {-model.constant}"]
    lines += [f" rhs {name} {row.right_hand_side}" for name, row in model.rows.items()]
    lines.append("BOUNDS")
    for name, column in model.columns.items():
        if column.lower != 0:
            lines.append(format_bound(name, column.lower, "LO", "MI"))
        lines.append(format_bound(name, column.upper, "UP", "PL"))
    path.write_text("\n".join([*lines, "ENDATA", ""]))


def format_bound(name: str, value: float, finite_kind: str, infinite_kind: str) -> str:
    if math.isinf(value):
        return f" {infinite_kind} bound {name}"
    return f" {finite_kind} bound {name} {value}"


def parse_solution(text: str) -> tuple[float, dict[str, float]]:
    """Returns the stated objective, or infinity, and the listed values."""
    lines = (line.split() for line in text.splitlines() if line.strip() and line[0] != "#")
    values = {name: float(value) for name, value in lines}
    return values.pop("=obj=", math.inf), values


def compute_objective(model: LinearModel, values: dict[str, float]) -> float:
    """Raises ValueError if `values` are not feasible. An omitted variable is 0."""
    if unknown_names := values.keys() - model.columns.keys():
        raise ValueError(f"{min(unknown_names)} is outside the model's domain")
    activities, terms = dict.fromkeys(model.rows, 0.0), [model.constant]
    for name, column in model.columns.items():
        value = values.get(name, 0.0)
        tolerance = 0.0 if column.is_integer else FEASIBILITY_TOLERANCE
        is_fractional = column.is_integer and not value.is_integer()
        if is_fractional or not column.lower - tolerance <= value <= column.upper + tolerance:
            raise ValueError(f"{name} = {value} is outside the model's domain")
        if value:
            terms.append(column.cost * value)
            for row_name, coefficient in column.coefficients.items():
                activities[row_name] += coefficient * value
    for name, row in model.rows.items():
        excess = activities[name] - row.right_hand_side
        if abs(excess) > FEASIBILITY_TOLERANCE and row.sense != ("G" if excess > 0 else "L"):
            limit = f"{row.sense} {row.right_hand_side}"
            raise ValueError(f"{name} has activity {activities[name]}, which violates {limit}")
    return math.fsum(terms)
