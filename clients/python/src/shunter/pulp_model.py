"""Writes a PuLP 3 or PuLP 4 problem as MPS.

PuLP's own writer rounds to 13 digits, and omits special ordered sets and the objective constant.
"""

import math
import re
import warnings
from collections.abc import Iterator
from decimal import Context, Decimal
from pathlib import Path
from urllib.parse import quote

import pulp

from .plugins import INVISIBLE_CHARACTERS, SOLVER_SIDE_TOLERANCE, is_computed, round_computed_side

IS_PULP_4 = hasattr(pulp, "LpSolveStats")
ROW_TYPES = {pulp.LpConstraintLE: "L", pulp.LpConstraintEQ: "E", pulp.LpConstraintGE: "G"}
INTEGER_CATEGORIES = (pulp.LpInteger, pulp.LpBinary)
# PuLP keeps these in names. Of them, MPS allows only a non-ASCII space inside a name.
INNER_SPACE = r"(?<=.)[^\S\x00-\x7f]."
RESERVED_TEXT = re.compile(f"(?!{INNER_SPACE})[{INVISIBLE_CHARACTERS}]|^'(?=MARKER')")

# The type, 1 or 2, and the members with their weights.
SpecialOrderedSet = tuple[int, list[tuple[pulp.LpVariable, float]]]


def encode_name(name: str) -> str:
    """Percent-encode the characters of `name` that a model file cannot hold."""
    return RESERVED_TEXT.sub(lambda text: quote(text[0], errors="surrogatepass"), name)


def map_labels(names: list[str]) -> dict[str, str]:
    """Return each of the distinct `names` by its label in the file."""
    names_by_label: dict[str, str] = {}
    for name in names:
        if (other_name := names_by_label.setdefault(encode_name(name), name)) != name:
            raise pulp.PulpSolverError(f"{name!r} and {other_name!r} have the same MPS name")
    return names_by_label


def get_constraints(problem: pulp.LpProblem) -> dict[str, pulp.LpConstraint]:
    if IS_PULP_4:
        problem.checkDuplicateConstraints()
        return {constraint.name: constraint for constraint in problem.constraints()}
    # Only this deprecated mapping has the generated names of unnamed constraints.
    with warnings.catch_warnings(action="ignore", category=DeprecationWarning):
        return dict(problem.constraints.items())


def list_sets(problem: pulp.LpProblem) -> list[SpecialOrderedSet]:
    if IS_PULP_4:
        variables = {variable.id: variable for variable in problem.variables()}
        return [
            (set_type, [(variables[variable_id], weight) for variable_id, weight in members])
            for set_type, _, members in problem.toRustModel().sos_export()
        ]
    return [
        (set_type, list(members.items()))
        for set_type, sets in [(1, problem.sos1), (2, problem.sos2)]
        for members in sets.values()
    ]


def subtract_constants(row: pulp.LpConstraint) -> float:
    """Return the side of `row`. PuLP 3 keeps the constant of the left expression, so its binary
    subtraction from the right-hand side is repeated in decimal if both have at most 15 digits.
    """
    side = -float(row.constant)
    left = 0.0 if IS_PULP_4 else float(getattr(row, "expr", row).constant)
    left_text, right_text = f"{left:.15g}", f"{side + left:.15g}"
    if not (left and math.isfinite(side) and float(right_text) - left == side):
        return side
    decimal_side = float(Context(prec=40).subtract(Decimal(right_text), Decimal(left_text)))
    is_error = float(left_text) == left and abs(decimal_side - side) >= SOLVER_SIDE_TOLERANCE
    # A computed constant can have 15 digits too, and its error would then resemble a margin.
    is_typed = not (is_computed(left) or is_computed(float(right_text)))
    return decimal_side if is_error and (is_typed or decimal_side.is_integer()) else side


def get_side(row: pulp.LpConstraint) -> float:
    side = subtract_constants(row)
    if not math.isfinite(side) or (rounded_side := round_computed_side(side)) == side:
        return side
    is_integral = all(
        variable.cat in INTEGER_CATEGORIES and coefficient % 1 == 0
        for variable, coefficient in row.items()
        if coefficient
    )
    return rounded_side if is_integral else side


def write_model(problem: pulp.LpProblem, model_file: Path, is_mip: bool) -> list[pulp.LpVariable]:
    """Write `problem`, or its relaxation unless `is_mip`, and return its variables."""
    problem.checkDuplicateVars()
    sets = list_sets(problem) if is_mip else []
    used_variables = problem.exported_variables() if IS_PULP_4 else problem.variables()
    set_variables = [variable for _, members in sets for variable, _ in members]
    variables = list({item.name: item for item in [*used_variables, *set_variables]}.values())
    with model_file.open("w", encoding="utf-8") as file:
        file.writelines(f"{line}\n" for line in format_model(problem, variables, sets, is_mip))
    return variables


def format_model(
    problem: pulp.LpProblem,
    variables: list[pulp.LpVariable],
    sets: list[SpecialOrderedSet],
    is_mip: bool,
) -> Iterator[str]:
    constraints = {encode_name(name): row for name, row in get_constraints(problem).items()}
    labels = {variable.name: encode_name(variable.name) for variable in variables}
    objective_name = encode_name(problem.objective.name or "OBJ")
    while objective_name in constraints:
        objective_name += "_"
    rows = {objective_name: problem.objective, **constraints}
    yield f"NAME {encode_name(problem.name)}"
    yield "OBJSENSE\n MAX" if problem.sense == pulp.LpMaximize else "OBJSENSE\n MIN"
    yield f"ROWS\n N {objective_name}"
    yield from (f" {ROW_TYPES[row.sense]} {name}" for name, row in constraints.items())
    yield "COLUMNS"
    columns: dict[str, list[str]] = {variable.name: [] for variable in variables}
    for name, row in rows.items():
        for variable, coefficient in row.items():
            columns[variable.name].append(f" {labels[variable.name]} {name} {float(coefficient)!r}")
    for variable in variables:
        lines = columns[variable.name] or [f" {labels[variable.name]} {objective_name} 0"]
        if is_mip and variable.cat in INTEGER_CATEGORIES:
            lines = [" MARK 'MARKER' 'INTORG'", *lines, " MARK 'MARKER' 'INTEND'"]
        yield from lines
    yield "RHS"
    for name, row in rows.items():
        if row.constant:
            side = get_side(row) if is_mip and name in constraints else -float(row.constant)
            yield f" RHS {name} {side!r}"
    yield "BOUNDS"
    for variable in variables:
        lower, upper = variable.lowBound, variable.upBound
        if lower in (None, -math.inf):
            yield f" MI BND {labels[variable.name]}"
        else:
            yield f" LO BND {labels[variable.name]} {float(lower)!r}"
        if upper not in (None, math.inf):
            yield f" UP BND {labels[variable.name]} {float(upper)!r}"
    if sets:
        yield "SOS"
    for index, (set_type, members) in enumerate(sets):
        yield f" S{set_type} sos-{index}"
        yield from (
            f"    sos-{index} {labels[item.name]} {float(weight)!r}" for item, weight in members
        )
    yield "ENDATA"
