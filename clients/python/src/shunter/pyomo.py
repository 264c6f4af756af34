"""The Pyomo plugin: `import shunter.pyomo`, then `SolverFactory("shunter").solve(model)`."""

import math
import tempfile
from pathlib import Path
from typing import Any, Self

from pyomo.common.collections import Bunch
from pyomo.core import Var
from pyomo.opt import (
    Solution,
    SolutionStatus,
    SolverFactory,
    SolverResults,
    SolverStatus,
    TerminationCondition,
)

from .solver import find_binary, solve
from .types import Result

TERMINATION_BY_STATE = {
    "optimal": (SolverStatus.ok, TerminationCondition.optimal),
    "gap_limit": (SolverStatus.ok, TerminationCondition.feasible),
    "counted": (SolverStatus.ok, TerminationCondition.other),
    "time_limit": (SolverStatus.aborted, TerminationCondition.maxTimeLimit),
    "cancelled": (SolverStatus.aborted, TerminationCondition.userInterrupt),
    "infeasible": (SolverStatus.warning, TerminationCondition.infeasible),
    "cutoff": (SolverStatus.warning, TerminationCondition.minFunctionValue),
    "unbounded": (SolverStatus.warning, TerminationCondition.unbounded),
    "infeasible_or_unbounded": (SolverStatus.warning, TerminationCondition.infeasibleOrUnbounded),
    "failed": (SolverStatus.error, TerminationCondition.internalSolverError),
}


class Shunter:
    """Solves Pyomo models on this machine, or on the cluster in the option `cluster`.

    `options` are those of `shunter.solve`. After a solve, `result` holds all status fields.
    """

    name = "shunter"

    def __init__(self, options: dict[str, Any] | None = None, **keyword_options: Any) -> None:
        self.options = Bunch(**(options or {}), **keyword_options)
        self.result: Result | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_details: object) -> None:
        """Release nothing: Pyomo code uses solvers as context managers."""

    def available(self, exception_flag: bool = False) -> bool:
        is_available = self.options.get("cluster") is not None or find_binary() is not None
        if exception_flag and not is_available:
            raise RuntimeError("cannot find the shunter binary; add it to PATH, or set cluster")
        return is_available

    def warm_start_capable(self) -> bool:
        return True

    def solve(
        self,
        model: Any,
        *,
        tee: bool = False,
        load_solutions: bool = True,
        warmstart: bool = False,
        timelimit: float | None = None,
        symbolic_solver_labels: bool = True,
        options: dict[str, Any] | None = None,
    ) -> SolverResults:
        """Solve `model`. Symbolic labels are the default, since starts are matched by name."""
        solve_options = {"verbose": tee, "time_limit": timelimit, **self.options, **(options or {})}
        with tempfile.TemporaryDirectory(prefix="shunter-") as directory:
            model_file = Path(directory, "model.lp")
            io_options = {"symbolic_solver_labels": symbolic_solver_labels}
            _, symbol_map_id = model.write(str(model_file), io_options=io_options)
            symbol_map = model.solutions.symbol_map[symbol_map_id]
            model.solutions.delete_symbol_map(symbol_map_id)
            variables = {
                name: component
                for name, component in symbol_map.bySymbol.items()
                if component.ctype is Var
            }
            start = {name: item.value for name, item in variables.items() if item.value is not None}
            if warmstart and start:
                solve_options["start"] = start
            self.result = solve(model_file, **solve_options)
        results = create_results(self.result, list(variables))
        # `load_from` finds the variables through this attribute.
        results._smap = symbol_map
        if load_solutions and self.result.values is not None:
            model.solutions.load_from(results)
            results.solution.clear()
        return results


def create_results(result: Result, variable_names: list[str]) -> SolverResults:
    job = result.job
    results = SolverResults()
    results.solver.name = Shunter.name
    results.solver.status, results.solver.termination_condition = TERMINATION_BY_STATE[job.status]
    results.solver.termination_message = job.detail or job.status
    results.solver.wallclock_time = job.elapsed_seconds
    is_maximization = job.fields["model"]["is_maximization"]
    lower, upper = (job.objective, job.bound) if is_maximization else (job.bound, job.objective)
    results.problem.lower_bound = -math.inf if lower is None else lower
    results.problem.upper_bound = math.inf if upper is None else upper
    if result.values is not None:
        solution = Solution()
        is_optimal = job.status == "optimal"
        solution.status = SolutionStatus.optimal if is_optimal else SolutionStatus.feasible
        solution.gap = job.gap
        for name in variable_names:
            solution.variable[name] = {"Value": result.values.get(name, 0.0)}
        results.solution.insert(solution)
    return results


SolverFactory.register("shunter", doc="The Shunter distributed MIP solver")(Shunter)
