"""The Pyomo plugin: `import shunter.pyomo`, then `SolverFactory("shunter").solve(model)`."""

import math
import shlex
import warnings
from collections.abc import Mapping, Sequence
from contextlib import suppress
from numbers import Number
from typing import Any, Self, get_args, get_type_hints

from pyomo.common.collections import Bunch
from pyomo.core.base.PyomoModel import ModelSolutions
from pyomo.core.base.suffix import active_import_suffix_generator
from pyomo.core.kernel.block import IBlock
from pyomo.core.kernel.suffix import import_suffix_generator
from pyomo.opt import (
    OptSolver,
    Solution,
    SolutionStatus,
    SolverFactory,
    SolverResults,
    SolverStatus,
    TerminationCondition,
)

from .plugins import get_exact_duals
from .pyomo_model import ConvertedModel
from .pyomo_solve import get_binary_version, solve_model, time_step
from .solver import StopReason, find_binary, get_stop_reason, solve
from .types import Duals, JobOptions, Result, StrPath

SUFFIX_NAMES = {"dual", "rc"}
TERMINATION_BY_STATE = {
    "optimal": (SolverStatus.ok, TerminationCondition.optimal),
    # As with Pyomo's other MIP solvers, "optimal" means within the requested gap.
    "gap_limit": (SolverStatus.ok, TerminationCondition.optimal),
    "larger_gap_limit": (SolverStatus.aborted, TerminationCondition.feasible),
    "counted": (SolverStatus.ok, TerminationCondition.other),
    "time_limit": (SolverStatus.aborted, TerminationCondition.maxTimeLimit),
    "cancelled": (SolverStatus.aborted, TerminationCondition.userInterrupt),
    "infeasible": (SolverStatus.warning, TerminationCondition.infeasible),
    "cutoff": (SolverStatus.warning, TerminationCondition.minFunctionValue),
    "unbounded": (SolverStatus.warning, TerminationCondition.unbounded),
    "infeasible_or_unbounded": (SolverStatus.warning, TerminationCondition.infeasibleOrUnbounded),
    "unverified": (SolverStatus.warning, TerminationCondition.unknown),
    "failed": (SolverStatus.error, TerminationCondition.internalSolverError),
}


class Shunter:
    """Solves Pyomo models on this machine, or on the cluster in the option `cluster`.

    `options` are those of `shunter.solve`. After a solve, `result` holds all status fields.
    """

    name = "shunter"

    def __init__(
        self,
        options: dict[str, Any] | None = None,
        solver_io: str | None = None,
        **keyword_options: Any,
    ) -> None:
        """`solver_io` has no effect here or in `solve`: the plugin uses no writer of Pyomo."""
        self.options = Bunch(**(options or {}), **keyword_options)
        self.result: Result | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_details: object) -> None:
        """Release nothing: Pyomo code uses solvers as context managers."""

    def available(self, exception_flag: bool = False) -> bool:
        is_available = self.options.get("cluster") is not None or self.executable() is not None
        if exception_flag and not is_available:
            raise RuntimeError("cannot find the shunter binary; add it to PATH, or set cluster")
        return is_available

    def executable(self) -> str | None:
        return find_binary(self.options.get("executable"))

    def config_block(self, init: bool = False) -> Any:
        """Return the configuration from which the command `pyomo solve` builds its options."""
        return OptSolver.config_block(self, init)

    def set_options(self, options: str | Mapping[str, Any]) -> None:
        self.options.update(parse_options_string(options) if isinstance(options, str) else options)

    def license_is_valid(self) -> bool:
        return True

    def version(self) -> tuple[int, ...] | None:
        """Return the version of the local binary, with the 4 parts that Pyomo expects."""
        binary = self.executable()
        return None if binary is None else (*get_binary_version(binary), 0)

    def has_capability(self, name: str) -> bool:
        return name in ("linear", "integer", "sos1", "sos2")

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
        keepfiles: bool = False,
        logfile: StrPath | None = None,
        report_timing: bool = False,
        suffixes: Sequence[str] = (),
        executable: StrPath | None = None,
        solver_io: str | None = None,
        options: dict[str, Any] | None = None,
        options_string: str = "",
    ) -> SolverResults:
        """Solve `model`. Symbolic labels are the default, since starts are matched by name."""
        arguments = {"verbose": tee or None, "time_limit": timelimit, "log_file": logfile}
        solve_options: dict[str, Any] = {
            "verbose": False,
            **self.options,
            **{name: item for name, item in arguments.items() if item is not None},
            **(options or {}),
            **parse_options_string(options_string),
        }
        if executable is not None:
            solve_options["executable"] = executable
        suffix_names = select_suffixes(model, suffixes)
        if suffix_names:
            solve_options.setdefault("duals", "fixed")
        result, converted = solve_model(
            model,
            solve_options,
            has_symbolic_labels=symbolic_solver_labels,
            uses_warm_start=warmstart,
            keeps_files=keepfiles,
            reports_timing=report_timing,
        )
        # Threads may share this solver, so a solve never reads `self.result`.
        self.result = result
        reason = get_stop_reason(result.job, solve_options)
        free_labels = [label for label, item in converted.variables.items() if not item.fixed]
        results = create_results(result, reason, free_labels)
        if duals := get_exact_duals(result):
            add_suffix_values(results.solution(0), duals, converted)
        if isinstance(model, IBlock):
            for solution in results.solution:
                solution.symbol_map, solution.default_variable_value = converted.symbol_map, None
        elif not hasattr(model, "solutions"):
            # A block has no `solutions` of its own. Pyomo's `write` adds them in the same way.
            model.solutions = ModelSolutions(model)
        # `load_from` finds the variables through this attribute.
        results._smap = converted.symbol_map
        if load_solutions and result.values is not None:
            with time_step("for postsolve", report_timing):
                if isinstance(model, IBlock):
                    model.load_solution(results.solution(0))
                else:
                    model.solutions.load_from(results)
            results.solution.clear()
        return results


def parse_options_string(text: str) -> dict[str, Any]:
    """Parse `text` as Pyomo does, but convert no job id, name or path to a number."""
    options: dict[str, Any] = OptSolver._options_string_to_dict(text)
    option_types = get_type_hints(JobOptions) | get_type_hints(solve)
    tokens = shlex.split(text)
    if len(tokens) == 1 and text.lstrip().startswith(("'", '"')):
        tokens = shlex.split(tokens[0])
    for name, value in dict(token.partition("=")[::2] for token in tokens).items():
        option_type = option_types.get(name)
        if isinstance(options.get(name), Number) and str in (option_type, *get_args(option_type)):
            options[name] = value
    return options


def select_suffixes(model: Any, requested: Sequence[str]) -> set[str]:
    """Return the supported ones of `requested` and the model's import suffixes."""
    if isinstance(model, IBlock):
        declared = [suffix.storage_key for suffix in import_suffix_generator(model, active=True)]
    else:
        declared = [name for name, _ in active_import_suffix_generator(model)]
    names = {*requested, *declared}
    if ignored := sorted(names - SUFFIX_NAMES):
        warnings.warn(
            f"Shunter returns only the suffixes dual and rc; ignoring {ignored}", stacklevel=3
        )
    return names & SUFFIX_NAMES


def add_suffix_values(solution: Solution, duals: Duals, converted: ConvertedModel) -> None:
    # A range has two rows, whose duals add up.
    for label, constraint in converted.rows.items():
        symbol = converted.symbol_map.byObject[id(constraint)]
        entry = solution.constraint.setdefault(symbol, {"Dual": 0.0})
        entry["Dual"] += duals.rows.get(label, 0.0)
    for label, entry in solution.variable.items():
        entry["Rc"] = duals.reduced_costs.get(label, 0.0)


def create_results(result: Result, reason: StopReason, variable_names: list[str]) -> SolverResults:
    job = result.job
    results = SolverResults()
    results.solver.name = Shunter.name
    results.solver.status, results.solver.termination_condition = TERMINATION_BY_STATE[reason]
    results.solver.termination_message = job.detail or reason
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


DESCRIPTION = "The Shunter distributed MIP solver"
SolverFactory.register("shunter", doc=DESCRIPTION)(Shunter)
# Earlier versions of Pyomo lack this interface.
with suppress(ImportError):
    from .pyomo_contrib import register_solver

    register_solver(DESCRIPTION, Shunter)
