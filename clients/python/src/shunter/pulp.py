"""The plugin for PuLP 3 and 4. After its import, `pulp.getSolver("Shunter")` finds it too."""

import copy
import dataclasses
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Self

import pulp

from .errors import ShunterError
from .modeling.core import ModelCore
from .names import encode_name
from .output_files import write_file
from .plugins import get_exact_duals, has_explicit_start, solve_with_row_names
from .pulp_model import IS_PULP_4, convert_problem, get_constraints, map_labels
from .relaxations import adds_level, list_relaxations
from .solver import find_binary, get_stop_reason
from .types import Duals, Result, StrPath, encode_assignment, rename_variables

# PuLP's names for the options of `shunter.solve`.
OPTION_NAMES = {
    "gapRel": "gap",
    "gapAbs": "absolute_gap",
    "logPath": "log_file",
    "path": "executable",
}
# The names of `status` and `sol_status`. PuLP 3's own plugins report a reached gap as optimal.
PULP_3_STATUSES = {
    "optimal": ("LpStatusOptimal", "LpSolutionOptimal"),
    "gap_limit": ("LpStatusOptimal", "LpSolutionIntegerFeasible"),
    "infeasible": ("LpStatusInfeasible", "LpSolutionInfeasible"),
    "unbounded": ("LpStatusUnbounded", "LpSolutionUnbounded"),
    "infeasible_or_unbounded": ("LpStatusUndefined", "LpSolutionNoSolutionFound"),
}
# The names of `LpSolveStatus` members.
PULP_4_STATUSES = {
    "optimal": "Optimal",
    "gap_limit": "GapLimit",
    "cutoff": "GapLimit",
    "time_limit": "TimeLimit",
    "cancelled": "Interrupted",
    "infeasible": "Infeasible",
    "unbounded": "Unbounded",
    "infeasible_or_unbounded": "Undefined",
}


class Shunter(pulp.LpSolver):  # type: ignore[misc]
    """Solves PuLP problems on this machine, or on `cluster`.

    The named parameters have PuLP's usual meanings. `solve_options` are those of `shunter.solve`.
    After a solve, `result` holds the bound, the gap and the other status fields.
    """

    name = "Shunter"

    def __init__(
        self,
        mip: bool = True,
        msg: bool = True,
        timeLimit: float | None = None,
        gapRel: float | None = None,
        warmStart: bool = False,
        cluster: StrPath | None = None,
        gapAbs: float | None = None,
        keepFiles: bool = False,
        logPath: StrPath | None = None,
        path: StrPath | None = None,
        options: Sequence[str] | None = None,
        **solve_options: Any,
    ) -> None:
        if options:
            raise pulp.PulpSolverError(f"options is {options}; pass each as a keyword argument")
        super().__init__(mip=mip, msg=msg, timeLimit=timeLimit)
        named_options = {
            "gapRel": gapRel,
            "gapAbs": gapAbs,
            "warmStart": warmStart,
            "cluster": cluster,
            "logPath": logPath,
            "path": path,
        }
        items = (named_options | solve_options).items()
        self.optionsDict = {name: item for name, item in items if item is not None}
        self.keepFiles = keepFiles
        self.result: Result | None = None

    @property
    def solve_options(self) -> dict[str, Any]:
        """`optionsDict` with the names of `shunter.solve`."""
        items = self.optionsDict.items()
        return {OPTION_NAMES.get(name, name): item for name, item in items if name != "warmStart"}

    def available(self) -> bool:
        options = self.solve_options
        return "cluster" in options or find_binary(options.get("executable")) is not None

    def copy(self) -> Self:
        solver = copy.copy(self)
        solver.optionsDict, solver.result = dict(self.optionsDict), None
        return solver

    def actualSolve(self, lp: pulp.LpProblem) -> Any:
        """Return the status code in PuLP 3, and an `LpSolveStats` in PuLP 4."""
        start_clocks = pulp.apis.core.clocks() if IS_PULP_4 else None
        try:
            result = self._solve_problem(lp)
        except ShunterError as error:
            raise pulp.PulpSolverError(error.message) from error
        has_solution = result.values is not None
        reason = get_stop_reason(result.job, self.solve_options)
        if IS_PULP_4:
            # With objective levels, a job keeps a plan beyond its cutoff, which has no gap.
            name = None if reason == "cutoff" and has_solution else PULP_4_STATUSES.get(reason)
            status = pulp.LpSolveStatus[name or "Stopped"]
            bound = result.job.bound
            return self.buildStats(lp, status, has_solution, start=start_clocks, best_bound=bound)
        solution_status = (
            "LpSolutionIntegerFeasible" if has_solution else "LpSolutionNoSolutionFound"
        )
        names = PULP_3_STATUSES.get(reason, ("LpStatusNotSolved", solution_status))
        lp.assignStatus(*(getattr(pulp, name) for name in names))
        return int(lp.status)

    def _solve_problem(self, problem: pulp.LpProblem) -> Result:
        """Solve `problem`, and set its values and slacks."""
        options = {"time_limit": self.timeLimit, "verbose": self.msg, **self.solve_options}
        core, variables = convert_problem(problem, self.mip, bool(options.get("count")))
        if not (self.mip and problem.isMIP()) and not adds_level(options):
            options.setdefault("duals", "fixed")
        start = {item.name: item.varValue for item in variables if item.varValue is not None}
        if self.optionsDict.get("warmStart") and start and not has_explicit_start(options):
            options["start"] = start
        model_file = Path(f"{problem.name}-pulp.mps") if self.keepFiles else None
        result = solve_model(problem, variables, core, model_file, options)
        # Threads may share this solver, so a solve never reads `self.result`.
        self.result = result
        job, values = result.job, result.values
        if job.status == "failed" and values is None:
            raise pulp.PulpSolverError(f"job {job.job_id} failed: {job.detail}")
        # Without a solution, the values of a warm start remain the start of the next solve.
        if values is not None or not self.optionsDict.get("warmStart"):
            for variable in variables:
                variable.varValue = None if values is None else values.get(variable.name, 0.0)
        for constraint in get_constraints(problem).values():
            constraint.slack = None if values is None else 0.0 - constraint.value()
        assign_duals(problem, variables, get_exact_duals(result))
        return result


def assign_duals(
    problem: pulp.LpProblem, variables: list[pulp.LpVariable], duals: Duals | None
) -> None:
    for name, constraint in get_constraints(problem).items():
        constraint.pi = duals and duals.rows.get(encode_name(name), 0.0)
    for variable in variables:
        variable.dj = duals and duals.reduced_costs.get(encode_name(variable.name), 0.0)


def solve_model(
    problem: pulp.LpProblem,
    variables: list[pulp.LpVariable],
    core: ModelCore,
    model_file: Path | None,
    options: dict[str, Any],
) -> Result:
    """Solve `core`. `options`, the result and the output files have PuLP's names."""
    variable_names = map_labels([variable.name for variable in variables])
    options = {**options, "relax_rows": list(map(encode_name, list_relaxations(options))) or None}
    for option in ("start", "fix"):
        if isinstance(assignment := options.get(option), Mapping):
            options[option] = rename_variables(assignment, lambda name: encode_name(str(name)))
    row_names = map_labels(list(get_constraints(problem)))
    encoded_name = next((name for label, name in row_names.items() if label != name), None)
    if encoded_name and any("?" in pattern for pattern in list_relaxations(options)):
        raise pulp.PulpSolverError(
            f"relax_rows: ? is ambiguous, since {encoded_name!r} is percent-encoded; use *"
        )

    def save_solution(result: Result) -> None:
        if model_file is not None and result.values is not None:
            assignment = {label: result.values.get(label, 0.0) for label in variable_names}
            write_file(model_file.with_suffix(".sol"), encode_assignment(assignment).decode())

    result = solve_with_row_names(core, model_file, options, row_names, save_solution)
    if result.values is None:
        return result
    values = rename_variables(result.values, variable_names.__getitem__)
    return dataclasses.replace(result, values=values)


# PuLP has no function to register a solver. `getSolver` and `listSolvers` read this list.
pulp.apis._all_solvers.append(Shunter)
