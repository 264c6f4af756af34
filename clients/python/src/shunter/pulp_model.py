"""Converts a PuLP 3 or PuLP 4 problem to a model."""

import math
import warnings

import pulp

from .modeling.core import ModelCore
from .modeling.storage import OrderedSet
from .modeling.validation import (
    convert_coefficient,
    convert_coefficients,
    convert_lower,
    convert_sides,
    convert_upper,
)
from .names import encode_name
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
SENSES = {pulp.LpConstraintLE: "<", pulp.LpConstraintEQ: "=", pulp.LpConstraintGE: ">"}
INTEGER_CATEGORIES = (pulp.LpInteger, pulp.LpBinary)

# The type, 1 or 2, and the members with their weights.
SpecialOrderedSet = tuple[int, list[tuple[pulp.LpVariable, float]]]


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


def convert_problem(
    problem: pulp.LpProblem, is_mip: bool, is_counting: bool
) -> tuple[ModelCore, list[pulp.LpVariable]]:
    """Return `problem`, or its relaxation unless `is_mip`, and its variables."""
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
    return build_model(problem, variables, sets, is_mip), variables


def build_model(
    problem: pulp.LpProblem,
    variables: list[pulp.LpVariable],
    sets: list[SpecialOrderedSet],
    is_mip: bool,
) -> ModelCore:
    core, ids = ModelCore(problem.name), {}
    for variable in variables:
        name, lower, upper = variable.name, variable.lowBound, variable.upBound
        ids[name] = core.add_column(
            -math.inf if lower is None else convert_lower(f"the lower bound of {name}", lower),
            math.inf if upper is None else convert_upper(f"the upper bound of {name}", upper),
            0.0,
            "I" if is_mip and variable.cat in INTEGER_CATEGORIES else "C",
            encode_name(name),
        )

    def convert_terms(name: str, row: pulp.LpAffineExpression) -> dict[int, float]:
        columns = [ids[variable.name] for variable, _ in row.items()]
        values = convert_coefficients(name, [value for _, value in row.items()])
        return dict(zip(columns, values, strict=True))

    offset = convert_coefficient("the objective constant", problem.objective.constant)
    core.set_costs(convert_terms("the objective", problem.objective), offset)
    core.is_maximization = problem.sense == pulp.LpMaximize
    for name, row in get_constraints(problem).items():
        label, sense, terms = encode_name(name), SENSES[row.sense], convert_terms(name, row)
        if (side := find_objective_limit(label, row)) is None:
            side = get_side(label, row) if is_mip else -float(row.constant)
        core.add_row(*convert_sides(sense, f"the side of {name}", side + 0.0), sense, label, terms)
    for index, (set_type, members) in enumerate(sets):
        weights = {ids[variable.name]: float(weight) for variable, weight in members}
        core.sets.append(OrderedSet(f"sos-{index}", set_type, weights))
    return core
