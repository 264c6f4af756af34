"""Writes a PuLP 3 or PuLP 4 problem as MPS.

PuLP's own writer rounds to 13 digits, and omits special ordered sets and the objective constant.
"""

import math
import re
import warnings
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import quote

import pulp

from .plugins import INVISIBLE_CHARACTERS
from .pulp_sequences import find_objective_limit
from .sides import (
    DECIMAL_CONTEXT,
    Operand,
    is_integer_for_solver,
    is_within_error,
    resolve_integer_side,
    select_side,
)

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


def subtract_constants(row: pulp.LpConstraint) -> Operand:
    """Return the side of `row` in decimal. PuLP 3 keeps the constant of the left expression."""
    side = -float(row.constant)
    left_number = 0.0 if IS_PULP_4 else float(getattr(row, "expr", row).constant)
    left, right = map(Operand.convert_float, (left_number, side + left_number))
    difference = DECIMAL_CONTEXT.subtract(right.value, left.value)
    return Operand(difference, left.error_unit + right.error_unit)


def get_side(name: str, row: pulp.LpConstraint) -> float:
    side = -float(row.constant)
    if is_integer_for_solver(side):
        return side
    decimal_side = subtract_constants(row)
    side, error_unit = select_side(side, decimal_side), decimal_side.error_unit
    if not is_within_error(side, error_unit):
        return side
    terms = [(variable.cat, coefficient) for variable, coefficient in row.items() if coefficient]
    if any(category not in INTEGER_CATEGORIES or number % 1 for category, number in terms):
        return side
    coefficients = [coefficient for _, coefficient in terms]
    relation = pulp.LpConstraintSenses[row.sense]
    return resolve_integer_side(name, coefficients, relation, side, error_unit)


def write_model(
    problem: pulp.LpProblem, model_file: Path, is_mip: bool, is_counting: bool = False
) -> list[pulp.LpVariable]:
    """Write `problem`, or its relaxation unless `is_mip`, and return its variables."""
    problem.checkDuplicateVars()
    sets = list_sets(problem) if is_mip else []
    used_variables = problem.exported_variables() if IS_PULP_4 else problem.variables()
    if is_counting:
        # A variable without a coefficient multiplies the count.
        integers = [item for item in problem.variables() if item.cat in INTEGER_CATEGORIES]
        used_variables = [*used_variables, *integers]
    set_variables = [variable for _, members in sets for variable, _ in members]
    variables_by_name: dict[str, pulp.LpVariable] = {}
    for variable in [*used_variables, *set_variables]:
        # Only PuLP 4 checks the members of sets. It also has several objects for one variable.
        if variables_by_name.setdefault(variable.name, variable) is not variable and not IS_PULP_4:
            raise pulp.PulpError(f"Repeated variable name in an SOS: {variable.name!r}")
    variables = list(variables_by_name.values())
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
        if name in constraints and (limit := find_objective_limit(name, row)) is not None:
            yield f" RHS {name} {limit!r}"
        elif row.constant:
            side = get_side(name, row) if is_mip and name in constraints else -float(row.constant)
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
