"""The solver for cvxpy: `problem.solve(solver=shunter.cvxpy.Shunter(), gap=0.01)`."""

from typing import Any

import cvxpy.settings as keys
import numpy as np
from cvxpy.reductions.solution import Solution, failure_solution
from cvxpy.reductions.solvers.conic_solvers.conic_solver import ConicSolver
from cvxpy.reductions.solvers.utilities import extract_dual_value, get_dual_values

from .modeling.constants import GRB
from .modeling.model import Model

STATUSES = {
    GRB.OPTIMAL: keys.OPTIMAL,
    GRB.INFEASIBLE: keys.INFEASIBLE,
    GRB.UNBOUNDED: keys.UNBOUNDED,
    GRB.INF_OR_UNBD: keys.INFEASIBLE_OR_UNBOUNDED,
}


class Shunter(ConicSolver):  # type: ignore[misc]
    """The options are those of `shunter.Model`. `solver_stats.extra_stats` is the solved model."""

    MIP_CAPABLE = True
    BOUNDED_VARIABLES = True
    MI_SUPPORTED_CONSTRAINTS = ConicSolver.SUPPORTED_CONSTRAINTS

    def name(self) -> str:
        return "SHUNTER"

    def import_solver(self) -> None:
        """This module is part of the solver's package."""

    def cite(self, data: Any) -> str:
        return ""

    def apply(self, problem: Any) -> tuple[Any, Any]:
        data, inverse_data = super().apply(problem)
        data["types"] = types = np.full(problem.x.size, GRB.CONTINUOUS)
        types[[index[0] for index in problem.x.integer_idx]] = GRB.INTEGER
        types[[index[0] for index in problem.x.boolean_idx]] = GRB.BINARY
        data["offset"] = inverse_data[keys.OFFSET]
        return data, inverse_data

    def solve_via_data(
        self,
        data: Any,
        warm_start: bool,
        verbose: bool,
        solver_opts: dict[str, Any],
        solver_cache: dict[str, Any] | None = None,
    ) -> Model:
        model = Model(verbose=verbose, **solver_opts)
        lower, upper = data[keys.LOWER_BOUNDS], data[keys.UPPER_BOUNDS]
        variables = model.addMVar(
            len(data[keys.C]),
            -np.inf if lower is None else lower,
            np.inf if upper is None else upper,
            data[keys.C],
            data["types"],
        )
        senses = np.where(np.arange(len(data[keys.B])) < data[self.DIMS].zero, "=", "<")
        model.addMConstr(data[keys.A], variables, senses, data[keys.B])
        # A gap is relative to the whole objective.
        model.ObjCon = float(data["offset"])
        model.optimize()
        return model

    def invert(self, model: Model, inverse_data: Any) -> Any:
        attributes = {
            keys.SOLVE_TIME: model.Runtime,
            keys.NUM_ITERS: model.IterCount,
            keys.EXTRA_STATS: model,
        }
        default_status = keys.USER_LIMIT if model.SolCount else keys.SOLVER_ERROR
        status = STATUSES.get(model.Status, default_status)
        if status not in keys.SOLUTION_PRESENT:
            return failure_solution(status, attributes)
        solution, duals = model.getSolution(), None
        if solution.row_dual is not None:
            constraints = inverse_data[self.EQ_CONSTR] + inverse_data[self.NEQ_CONSTR]
            duals = get_dual_values(-solution.row_dual, extract_dual_value, constraints)
        values = {inverse_data[self.VAR_ID]: solution.col_value}
        return Solution(status, model.ObjVal, values, duals, attributes)
