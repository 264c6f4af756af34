"""Solves a linopy model: `shunter.linopy.solve(model, gap=0.01)`.

linopy's solver names are a closed enumeration, so `model.solve` cannot select this solver.
"""

from typing import Any

import numpy as np
from linopy.constants import Result, Solution, SolverReport, Status
from linopy.solvers import _iter_sos_sets

from .modeling.constants import GRB
from .modeling.model import Model
from .modeling.validation import Vector, create_input_error

TERMINATION_CONDITIONS = {
    GRB.OPTIMAL: "optimal",
    GRB.INFEASIBLE: "infeasible",
    GRB.UNBOUNDED: "unbounded",
    GRB.INF_OR_UNBD: "infeasible_or_unbounded",
    GRB.TIME_LIMIT: "time_limit",
    GRB.CUTOFF: "terminated_by_limit",
    GRB.SUBOPTIMAL: "suboptimal",
    GRB.INTERRUPTED: "user_interrupt",
}


def convert_model(source: Any, **options: Any) -> Model:
    """The variable with the label 7 is named `x7`, and such a constraint `c7`."""
    if source.is_quadratic:
        raise create_input_error("the objective has quadratic terms, which are not supported")
    source.constraints.sanitize_infinities()
    model, matrices = Model(**options), source.matrices
    names = [f"x{label}" for label in matrices.vlabels.tolist()]
    variables = model.addMVar(
        len(names), matrices.lb, matrices.ub, matrices.c, matrices.vtypes, names
    )
    model.ModelSense = GRB.MAXIMIZE if source.sense == "max" else GRB.MINIMIZE
    if matrices.A is not None:
        names = [f"c{label}" for label in matrices.clabels.tolist()]
        model.addMConstr(matrices.A, variables, matrices.sense, matrices.b, names)
    if matrices.indicator_A is not None:
        rows = matrices.indicator_A @ variables
        for row, column in enumerate(matrices.indicator_binvar):
            condition = variables[column], matrices.indicator_binval[row]
            sense, side = matrices.indicator_sense[row], matrices.indicator_b[row]
            model.addGenConstrIndicator(*condition, rows[row], sense, side)
    for set_type, columns, weights in _iter_sos_sets(source):
        model.addSOS(set_type, variables[columns], weights)
    return model


def index_by_label(values: Vector, labels: Any, label_count: int) -> Vector:
    result = np.full(label_count, np.nan)
    result[labels] = values[: len(labels)]
    return result


def solve(source: Any, **options: Any) -> tuple[str, str]:
    """Do what `source.solve` does. `options` are those of `shunter.Model`."""
    source.reset_solution()
    model = convert_model(source, **options)
    model.optimize()
    condition, solution = TERMINATION_CONDITIONS.get(model.Status, "unknown"), Solution()
    if model.SolCount:
        arrays, (row_count, column_count) = model.getSolution(), source.shape
        solution.objective = model.ObjVal
        solution.primal = index_by_label(
            arrays.col_value, source.variables.label_index.vlabels, column_count
        )
        if arrays.row_dual is not None:
            solution.dual = index_by_label(
                arrays.row_dual, source.constraints.label_index.clabels, row_count
            )
    status = Status.from_termination_condition(condition)
    report = SolverReport(runtime=model.Runtime, mip_gap=model.MIPGap)
    outcome: tuple[str, str] = source.assign_result(
        Result(status, solution, model, "shunter", report)
    )
    return outcome
