"""Solve one MPS file with a peer solver. This runs as a process of its own.

Usage: peers.py SOLVER MODEL THREAD_COUNT TIME_LIMIT_SECONDS GAP OUTPUT_JSON [--progress]

With --progress, HiGHS and SCIP print each change of objective or bound, and CP-SAT prints its log.
The time includes parsing, but not the start of Python or the import of the solver's package.
"""

import json
import re
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import asdict, dataclass
from pathlib import Path


@dataclass(frozen=True)
class Request:
    model_path: str
    thread_count: int
    time_limit_seconds: float
    gap: float
    output_path: Path
    prints_progress: bool


@dataclass
class Answer:
    seconds: float
    version: str
    status: str
    objective: float | None
    bound: float | None
    node_count: int | None
    values: dict[str, float] | None


def convert_infinity_to_none(value: float | None) -> float | None:
    return value if value is not None and abs(value) < 1e20 else None


class ProgressPrinter:
    """Print `[seconds, objective, bound]` whenever one of the two values changes."""

    def __init__(self, start_time: float) -> None:
        self.start_time = start_time
        self.values: list[float | None] = [None, None]

    def print_change(self, objective: float, bound: float) -> None:
        values = [convert_infinity_to_none(objective), convert_infinity_to_none(bound)]
        if values != self.values:
            self.values = values
            print(json.dumps([time.monotonic() - self.start_time, *values]), flush=True)


def solve_with_highs(request: Request) -> Answer:
    import highspy

    start_time = time.monotonic()
    solver = highspy.Highs()
    options = {
        "output_flag": False,
        "threads": request.thread_count,
        "parallel": "on" if request.thread_count > 1 else "off",
        "time_limit": request.time_limit_seconds,
        "mip_rel_gap": request.gap,
        "mip_abs_gap": 0.0,
    }
    statuses = [solver.setOptionValue(name, value) for name, value in options.items()]
    if highspy.HighsStatus.kError in [*statuses, solver.readModel(request.model_path)]:
        raise RuntimeError("HiGHS rejected an option or the model")
    if request.prints_progress:
        printer = ProgressPrinter(start_time)
        for callback in (solver.cbMipImprovingSolution, solver.cbMipInterrupt):
            callback.subscribe(
                lambda event: printer.print_change(
                    event.data_out.mip_primal_bound, event.data_out.mip_dual_bound
                )
            )
    solver.run()
    seconds = time.monotonic() - start_time
    status = solver.modelStatusToString(solver.getModelStatus()).lower()
    renamed = {
        "time limit reached": "time_limit",
        "primal infeasible or unbounded": "infeasible_or_unbounded",
    }
    info = solver.getInfo()
    answer = Answer(seconds, solver.version(), renamed.get(status, status), None, None, None, None)
    if info.primal_solution_status == highspy.kSolutionStatusFeasible:
        answer.objective = info.objective_function_value
        answer.values = dict(
            zip(solver.getLp().col_names_, solver.getSolution().col_value, strict=True)
        )
    if info.mip_node_count >= 0:
        answer.bound, answer.node_count = info.mip_dual_bound, info.mip_node_count
    elif status == "optimal":
        answer.bound = answer.objective
    return answer


def solve_with_scip(request: Request) -> Answer:
    """The tree search of SCIP is sequential, so it uses one of the threads."""
    import pyscipopt

    start_time = time.monotonic()
    model = pyscipopt.Model()
    model.hideOutput()
    model.readProblem(request.model_path)
    model.setParams({"limits/time": request.time_limit_seconds, "limits/gap": request.gap})
    if request.prints_progress:
        printer, events = ProgressPrinter(start_time), pyscipopt.SCIP_EVENTTYPE

        def print_bounds(*_: object) -> None:
            # The primal bound is updated only after the event of a new solution.
            objective = model.getSolObjVal(model.getBestSol()) if model.getNSols() else 1e20
            printer.print_change(objective, model.getDualbound())

        model.attachEventHandlerCallback(
            print_bounds, [events.BESTSOLFOUND, events.DUALBOUNDIMPROVED]
        )
    model.optimize()
    seconds = time.monotonic() - start_time
    renamed = {
        "timelimit": "time_limit",
        "gaplimit": "gap_limit",
        "inforunbd": "infeasible_or_unbounded",
    }
    status = renamed.get(model.getStatus(), model.getStatus())
    version = f"{model.getMajorVersion()}.{model.getMinorVersion()}.{model.getTechVersion()}"
    answer = Answer(
        seconds, version, status, None, model.getDualbound(), model.getNTotalNodes(), None
    )
    if model.getNSols():
        answer.objective = model.getPrimalbound()
        answer.values = {variable.name: model.getVal(variable) for variable in model.getVars()}
    return answer


def solve_with_cpsat(request: Request) -> Answer:
    """CP-SAT discretizes continuous variables, so its optimum of a mixed model may be wrong."""
    import ortools
    from ortools.linear_solver.python import model_builder

    start_time = time.monotonic()
    model = model_builder.Model()
    if not model.import_from_mps_file(request.model_path):
        raise RuntimeError("OR-Tools rejected the model")
    solver = model_builder.Solver("sat")
    solver.set_time_limit_in_seconds(request.time_limit_seconds)
    solver.set_solver_specific_parameters(
        f"num_workers:{request.thread_count} relative_gap_limit:{request.gap} absolute_gap_limit:0"
    )
    solver.enable_output(request.prints_progress)
    status = solver.solve(model).name.lower()
    seconds = time.monotonic() - start_time
    renamed = {"feasible": "time_limit", "not_solved": "time_limit"}
    answer = Answer(
        seconds, ortools.__version__, renamed.get(status, status), None, None, None, None
    )
    if status in ("optimal", "feasible"):
        answer.objective, answer.bound = solver.objective_value, solver.best_objective_bound
        variables = map(model.var_from_index, range(model.num_variables))
        answer.values = {variable.name: solver.value(variable) for variable in variables}
    return answer


CBC_STATUS_PATTERNS = {
    "optimal": r"^Result - Optimal solution found|^Optimal objective",
    "time_limit": r"^Result - Stopped on time",
    "infeasible_or_unbounded": r"^Pre-processing says infeasible or unbounded",
    "infeasible": r"^Result - .*infeasible|^Problem is infeasible",
    "unbounded": r"^Result - .*unbounded|^Problem is unbounded",
}


def solve_with_cbc(request: Request) -> Answer:
    command = ["cbc", request.model_path]
    # CBC 2.10 ignores the OBJSENSE section.
    if re.search(rb"^OBJSENSE\s+MAX", Path(request.model_path).read_bytes(), re.MULTILINE):
        command.append("-maximize")
    if request.thread_count > 1:
        command += ["-threads", str(request.thread_count)]
    solution_path = request.output_path.with_suffix(".cbc")
    command += ["-timeMode", "elapsed", "-seconds", str(request.time_limit_seconds)]
    command += ["-ratioGap", str(request.gap), "-allowableGap", "0"]
    command += ["-solve", "-solution", str(solution_path)]
    start_time = time.monotonic()
    log = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True).stdout
    seconds = time.monotonic() - start_time
    statuses = [name for name, text in CBC_STATUS_PATTERNS.items() if re.search(text, log, re.M)]
    if not statuses or "No match for threads" in log:
        raise RuntimeError(f"CBC printed no result, or has no multithreading: {log[-300:]!r}")

    def find_number(label: str) -> float | None:
        matches = re.findall(rf"^(?:{label})\s*(-?\d[\d.]*(?:[eE][-+]?\d+)?)", log, re.MULTILINE)
        return float(matches[-1]) if matches else None

    objective, bound = (
        find_number("Objective value:|Optimal objective"),
        find_number("Lower bound:|Upper bound:"),
    )
    if bound is None and statuses[0] == "optimal":
        bound = objective
    version = "".join(re.findall(r"Version:\s*(\S+)", log)[:1])
    node_count = int(find_number("Enumerated nodes:") or 0)
    answer = Answer(seconds, version, statuses[0], objective, bound, node_count, None)
    if objective is not None:
        lines = map(str.split, solution_path.read_text().splitlines()[1:])
        answer.values = {fields[-3]: float(fields[-2]) for fields in lines}
    return answer


SOLVERS: dict[str, Callable[[Request], Answer]] = {
    "highs": solve_with_highs,
    "scip": solve_with_scip,
    "cpsat": solve_with_cpsat,
    "cbc": solve_with_cbc,
}


def main() -> None:
    solver, model_path, thread_count, time_limit, gap, output_path, *flags = sys.argv[1:]
    limits = int(thread_count), float(time_limit), float(gap)
    request = Request(model_path, *limits, Path(output_path), "--progress" in flags)
    answer = SOLVERS[solver](request)
    answer.objective = convert_infinity_to_none(answer.objective)
    answer.bound = convert_infinity_to_none(answer.bound)
    request.output_path.write_text(json.dumps(asdict(answer)))


if __name__ == "__main__":
    main()
