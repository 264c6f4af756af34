"""The Pyomo plugin for `pyomo.contrib.solver`, whose `SolverFactory("shunter")` returns it."""

import time
from collections.abc import Iterable
from datetime import UTC, datetime
from typing import Any

from pyomo.common.collections import ComponentMap
from pyomo.contrib.solver.common.base import Availability, SolverBase
from pyomo.contrib.solver.common.config import BranchAndBoundConfig
from pyomo.contrib.solver.common.factory import SolverFactory
from pyomo.contrib.solver.common.results import Results, SolutionStatus, TerminationCondition
from pyomo.contrib.solver.common.solution_loader import SolutionLoader
from pyomo.contrib.solver.common.util import (
    NoDualsError,
    NoFeasibleSolutionError,
    NoOptimalSolutionError,
    NoReducedCostsError,
    NoSolutionError,
)
from pyomo.core.base.suffix import active_import_suffix_generator

from .plugins import get_exact_duals
from .pyomo_model import ConvertedModel
from .pyomo_solve import get_binary_version, solve_model
from .solver import find_binary, get_stop_reason
from .types import Result

OPTION_NAMES = {
    "threads": "threads",
    "time_limit": "time_limit",
    "rel_gap": "gap",
    "abs_gap": "absolute_gap",
}
TERMINATION_BY_STATE = {
    "optimal": TerminationCondition.convergenceCriteriaSatisfied,
    "gap_limit": TerminationCondition.convergenceCriteriaSatisfied,
    "time_limit": TerminationCondition.maxTimeLimit,
    "cancelled": TerminationCondition.interrupted,
    "infeasible": TerminationCondition.provenInfeasible,
    "cutoff": TerminationCondition.objectiveLimit,
    "unbounded": TerminationCondition.unbounded,
    "infeasible_or_unbounded": TerminationCondition.infeasibleOrUnbounded,
    "failed": TerminationCondition.error,
}


class ResultLoader(SolutionLoader):  # type: ignore[misc]
    def __init__(self, model: Any, converted: ConvertedModel, result: Result) -> None:
        self._pyomo_model, self._converted, self._result = model, converted, result

    def get_number_of_solutions(self) -> int:
        return int(self._result.values is not None)

    def _map_variables(self, values: dict[str, float], selection: Iterable[Any] | None) -> Any:
        variables = self._converted.variables.items()
        mapping = ComponentMap(
            (item, values.get(key, 0.0)) for key, item in variables if not item.fixed
        )
        if selection is None:
            return mapping
        return ComponentMap((item, mapping[item]) for item in selection if item in mapping)

    def get_vars(self, vars_to_load: Iterable[Any] | None = None) -> Any:
        if self._result.values is None:
            raise NoSolutionError
        return self._map_variables(self._result.values, vars_to_load)

    def get_reduced_costs(self, vars_to_load: Iterable[Any] | None = None) -> Any:
        if (duals := get_exact_duals(self._result)) is None:
            raise NoReducedCostsError
        return self._map_variables(duals.reduced_costs, vars_to_load)

    def get_duals(self, cons_to_load: Iterable[Any] | None = None) -> dict[Any, float]:
        if (duals := get_exact_duals(self._result)) is None:
            raise NoDualsError
        # A range has two rows, whose duals add up.
        sums: dict[Any, float] = {}
        for label, constraint in self._converted.rows.items():
            sums[constraint] = sums.get(constraint, 0.0) + duals.rows.get(label, 0.0)
        return sums if cons_to_load is None else {item: sums[item] for item in cons_to_load}


class Shunter(SolverBase):  # type: ignore[misc]
    """`solver_options` are those of `shunter.solve`. `extra_info.result` has its result."""

    CONFIG = BranchAndBoundConfig()

    def available(self) -> Any:
        options = self.config.solver_options.value()
        is_found = options.get("cluster") or find_binary(options.get("executable"))
        return Availability.FullLicense if is_found else Availability.NotFound

    def version(self) -> tuple[int, ...] | None:
        binary = find_binary(self.config.solver_options.value().get("executable"))
        return None if binary is None else get_binary_version(binary)

    def solve(self, model: Any, **arguments: Any) -> Any:
        results, start_seconds = Results(), time.perf_counter()
        results.timing_info.start_timestamp = datetime.now(UTC)
        config = self.config(value=arguments, preserve_implicit=True)
        options = {option: config[name] for name, option in OPTION_NAMES.items()}
        if {"dual", "rc"} & {name for name, _ in active_import_suffix_generator(model)}:
            options["duals"] = "fixed"
        options |= {"verbose": bool(config.tee), **config.solver_options.value()}
        result, converted = solve_model(model, options)
        reason = get_stop_reason(result.job, options)
        results.termination_condition = TERMINATION_BY_STATE.get(
            reason, TerminationCondition.unknown
        )
        is_converged = reason in ("optimal", "gap_limit")
        if result.values is not None:
            results.solution_status = (
                SolutionStatus.optimal if is_converged else SolutionStatus.feasible
            )
        results.incumbent_objective, results.objective_bound = (
            result.job.objective,
            result.job.bound,
        )
        results.solver_name, results.solver_config = self.name, config
        results.solution_loader = ResultLoader(model, converted, result)
        results.extra_info.result = result
        results.timing_info.wall_time = time.perf_counter() - start_seconds
        if config.raise_exception_on_nonoptimal_result and not is_converged:
            raise NoOptimalSolutionError
        if config.load_solutions:
            if result.values is None:
                raise NoFeasibleSolutionError
            results.solution_loader.load_solution()
        return results


def register_solver(description: str, legacy_class: type) -> None:
    SolverFactory.register("shunter", doc=description)(Shunter, legacy_class)
