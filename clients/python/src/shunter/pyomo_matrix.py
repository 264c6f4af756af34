"""Collects the columns and rows of a Pyomo model.

They have the order and the row prefixes of Pyomo's LP files, and the objective constant is the cost
of the fixed column `ONE_VAR_CONSTANT` there too. Stored solutions and jobs rely on that.
"""

import logging
import math
from collections.abc import Sequence
from typing import Any, NamedTuple

from pyomo.core import (
    Block,
    Constraint,
    Expression,
    ExternalFunction,
    Objective,
    Param,
    RangeSet,
    Set,
    SortComponents,
    SOSConstraint,
    Suffix,
    Var,
    minimize,
)
from pyomo.core.kernel.sos import ISOS
from pyomo.network import Port
from pyomo.repn.linear import LinearRepnVisitor
from pyomo.repn.util import OrderedVarRecorder, categorize_valid_components

from .errors import ShunterError
from .modeling.core import ModelCore
from .modeling.storage import OrderedSet
from .modeling.validation import (
    convert_coefficients,
    convert_lower,
    convert_number,
    convert_sides,
    convert_upper,
)
from .pyomo_fixings import get_fixed_value, has_finite_value, round_fixed_integers
from .pyomo_sides import correct_side
from .sides import is_integer_for_solver

PASSIVE_TYPES = {Block, Constraint, Var, Param, Expression, ExternalFunction, Set, RangeSet, Port}
RELATIONS = {"<": "<=", ">": ">=", "=": "="}
SORTER = SortComponents.ORDERED_INDICES


class Terms(NamedTuple):
    # Indices of `MatrixBuilder.components`.
    variables: list[int]
    coefficients: list[Any]


class Row(NamedTuple):
    component: int
    prefix: str
    sense: str
    side: float
    terms: Terms


class MatrixBuilder:
    """`components` has each objective, variable, constraint and set once, in the order of use."""

    def __init__(self, model: Any, is_counting: bool) -> None:
        self.components: list[Any] = []
        self.rows: list[Row] = []
        # The index in `components` of each variable, by its `id`.
        self._variable_indices: dict[int, int] = {}
        self._one = Var(name="ONE_VAR_CONSTANT", bounds=(1, 1))
        self._one.construct()
        self._variables_by_id, self._order = {id(self._one): self._one}, {id(self._one): 0}
        recorder = OrderedVarRecorder(self._variables_by_id, self._order, SORTER)
        self._visitor = LinearRepnVisitor({}, var_recorder=recorder)
        self._sets: list[tuple[int, int, dict[int, Any]]] = []
        check_components(model)
        with round_fixed_integers(model):
            self._is_maximization, self._costs = self._convert_objective(model)
            for constraint in model.component_data_objects(Constraint, active=True, sort=SORTER):
                self._add_constraint(constraint)
        # Pyomo's writer adds a row to a model in which no constraint has a variable.
        one_index = self._variable_indices.get(id(self._one))
        self._constant_row: Terms | None = None
        if all(row.terms.variables == [one_index] for row in self.rows):
            self._constant_row = self._convert_terms({id(self._one): 1})
        used_indices = list(self._variable_indices.values())
        for constraint in model.component_data_objects(SOSConstraint, active=True, sort=SORTER):
            self._add_set(constraint)
        other_indices = [*map(self._add_variable, list_declared_variables(model, is_counting))]
        other_indices += [index for _, _, weights in self._sets for index in weights]
        used_set = set(used_indices)
        omitted_indices = [index for index in other_indices if index not in used_set]
        # Indices of `components`.
        self.columns = list(dict.fromkeys(self._costs.variables + omitted_indices + used_indices))

    def _add_component(self, component: Any) -> int:
        self.components.append(component)
        return len(self.components) - 1

    def _add_variable(self, variable: Any) -> int:
        if (index := self._variable_indices.get(id(variable))) is None:
            index = self._variable_indices[id(variable)] = self._add_component(variable)
        return index

    def _walk_expression(self, component: Any, expression: Any) -> Any:
        representation = self._visitor.walk_expression(expression)
        if representation.nonlinear is not None:
            message = (
                f"{component.name} has quadratic or other nonlinear terms, which are not supported"
            )
            raise ShunterError("bad_input", message)
        return representation

    def _convert_terms(self, coefficients: dict[int, Any]) -> Terms:
        keys, indices = sorted(coefficients, key=self._order.__getitem__), self._variable_indices
        variables = [
            indices.get(key) or self._add_variable(self._variables_by_id[key]) for key in keys
        ]
        return Terms(variables, [coefficients[key] for key in keys])

    def _convert_objective(self, model: Any) -> tuple[bool, Terms]:
        objectives = list(model.component_data_objects(Objective, active=True, sort=SORTER))
        if len(objectives) > 1:
            names = ", ".join(objective.name for objective in objectives)
            raise ValueError(f"the model has more than one active objective: {names}")
        if not objectives:
            objectives.append(Objective(expr=1))
            objectives[0].construct()
        objective = objectives[0]
        self._add_component(objective)
        representation = self._walk_expression(objective, objective.expr)
        coefficients = dict(representation.linear)
        if representation.constant or not coefficients:
            coefficients[id(self._one)] = representation.constant
        return objective.sense != minimize, self._convert_terms(coefficients)

    def _add_constraint(self, constraint: Any) -> None:
        lower, body, upper = constraint.to_bounded_expression(True)
        if lower is None and upper is None:
            return
        representation = self._walk_expression(constraint, body)
        component = self._add_component(constraint)
        terms = self._convert_terms(representation.linear or {id(self._one): 0})
        if lower is None or upper is None:
            sides = [("c_u_", "<", upper) if lower is None else ("c_l_", ">", lower)]
        elif lower == upper:
            sides = [("c_e_", "=", lower)]
        else:
            sides = [("r_l_", ">", lower), ("r_u_", "<", upper)]
        for prefix, sense, bound in sides:
            side = bound - representation.constant
            if type(side) is not int:
                side = self._correct_side(constraint, terms, sense, side)
            self.rows.append(Row(component, prefix, sense, side, terms))

    @staticmethod
    def _correct_side(constraint: Any, terms: Terms, sense: str, value: Any) -> float:
        side = (
            value
            if type(value) is float
            else convert_number(f"the side of {constraint.name}", value)
        )
        # Most sides are short, and walking an expression is slow.
        if is_integer_for_solver(side) or round(side, 3) == side:
            return side
        coefficients = convert_coefficients(constraint.name, terms.coefficients)
        return correct_side(constraint, coefficients, RELATIONS[sense], side)

    def _add_set(self, constraint: Any) -> None:
        component = self._add_component(constraint)
        members = constraint.items() if isinstance(constraint, ISOS) else constraint.get_items()
        weights = {self._add_variable(variable): weight for variable, weight in members}
        self._sets.append((component, constraint.level, weights))

    def build_model(
        self, names: Sequence[str], labels: Sequence[str], row_labels: Sequence[str]
    ) -> ModelCore:
        """`names` and `labels` are those of `components`."""
        core, ids = ModelCore("model"), {}
        for index in self.columns:
            lower, upper, is_integer = describe_variable(self.components[index], names[index])
            ids[index] = core.add_column(lower, upper, 0.0, "CI"[is_integer], labels[index])

        def map_terms(component: int, terms: Terms) -> dict[int, float]:
            values = convert_coefficients(names[component], terms.coefficients)
            return dict(zip(map(ids.__getitem__, terms.variables), values, strict=True))

        core.set_costs(map_terms(0, self._costs), 0.0)
        core.is_maximization = self._is_maximization
        for row, label in zip(self.rows, row_labels, strict=True):
            sides = convert_sides(row.sense, f"the side of {names[row.component]}", row.side)
            core.add_row(*sides, row.sense, label, map_terms(row.component, row.terms))
        if terms := self._constant_row:
            entries = map_terms(terms.variables[0], terms)
            core.add_row(1.0, 1.0, "=", "c_e_ONE_VAR_CONSTANT", entries)
        for component, order, weights in self._sets:
            if order not in (1, 2):
                raise ShunterError(
                    "bad_input", f"{names[component]} has the level {order}; expected 1 or 2"
                )
            terms = Terms(list(weights), list(weights.values()))
            core.sets.append(OrderedSet(labels[component], order, map_terms(component, terms)))
        return core


def list_declared_variables(model: Any, is_counting: bool) -> list[Any]:
    """Return those that are columns even if unused: the fixed ones, and the integers of a count."""
    variables = [item for item in model.component_data_objects(Var) if item.fixed]
    if is_counting:
        active_variables = model.component_data_objects(Var, active=True)
        variables += [item for item in active_variables if item.is_integer()]
    # A column cannot be fixed at an infinite or missing value.
    return [item for item in variables if not item.fixed or has_finite_value(item)]


def describe_variable(variable: Any, name: str) -> tuple[float, float, bool]:
    """Return the bounds, and whether it is integer."""
    if variable.fixed and has_finite_value(variable):
        value = get_fixed_value(variable)
        # Pyomo uses a fixed value as it is, whatever the domain.
        return value, value, variable.is_integer() and value.is_integer()
    lower, upper = variable.bounds
    return (
        -math.inf if lower is None else convert_lower(f"the lower bound of {name}", lower),
        math.inf if upper is None else convert_upper(f"the upper bound of {name}", upper),
        variable.is_integer(),
    )


def check_components(model: Any) -> None:
    """Refuse an active component that is not part of a linear model, such as a disjunction."""
    blocks_by_type, unknown = categorize_valid_components(
        model,
        active=True,
        sort=SORTER,
        valid=PASSIVE_TYPES,
        targets={Suffix, SOSConstraint, Objective},
    )
    if unknown:
        names = ", ".join(
            f"{ctype.__name__} in {block.name}"
            for ctype, blocks in unknown.items()
            for block in blocks
        )
        raise ValueError(f"the model has active components that are not supported: {names}")
    for block in blocks_by_type[Suffix]:
        for suffix in block.component_objects(Suffix, active=True, descend_into=False):
            if suffix.export_enabled() and suffix:
                logging.getLogger("pyomo.shunter").warning(
                    "Shunter ignores the export suffix %s", suffix.name
                )
