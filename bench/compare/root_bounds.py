"""Prints the share of the LP gap that our root loop and the root nodes of HiGHS and SCIP close.

Usage: root_bounds.py ROOT_BOUND_BINARY CACHE_FILE KINDS MODEL=OPTIMUM...

KINDS is a comma-separated list of separators, or "all". The peers run presolve and cuts without
heuristics, restarts or strong branching; their results are kept in CACHE_FILE.
"""

import json
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import highspy
import pyscipopt

TIME_LIMIT_SECONDS = 30.0


def run_highs(model: str, is_relaxation: bool) -> tuple[float, float]:
    highs: Any = highspy.Highs()
    options = {
        "output_flag": False,
        "threads": 1,
        "time_limit": TIME_LIMIT_SECONDS,
        "solve_relaxation": is_relaxation,
        "mip_max_nodes": 1,
        "mip_allow_restart": False,
        "mip_pscost_minreliable": 0,
        "mip_heuristic_effort": 0.0,
    }
    for name in ["rins", "rens", "root_reduced_cost", "feasibility_jump"]:
        options[f"mip_heuristic_run_{name}"] = False
    for name, value in options.items():
        highs.setOptionValue(name, value)
    highs.readModel(model)
    start = time.perf_counter()
    highs.run()
    info = highs.getInfo()
    bound = info.objective_function_value if is_relaxation else info.mip_dual_bound
    return bound, time.perf_counter() - start


def run_scip(model: str) -> tuple[float, float]:
    scip = pyscipopt.Model()
    scip.hideOutput()
    scip.readProblem(model)
    scip.setHeuristics(pyscipopt.SCIP_PARAMSETTING.OFF)
    scip.setParam("limits/nodes", 1)
    scip.setParam("limits/time", TIME_LIMIT_SECONDS)
    scip.setParam("presolving/maxrestarts", 0)
    scip.setParam("branching/pscost/priority", 10**8)
    scip.optimize()
    return scip.getDualbound(), scip.getSolvingTime()


def main() -> None:
    binary, cache_path, kinds = sys.argv[1], Path(sys.argv[2]), sys.argv[3]
    cache = json.loads(cache_path.read_text()) if cache_path.exists() else {}
    table = []
    for model, optimum in (argument.split("=") for argument in sys.argv[4:]):
        if model not in cache:
            cache[model] = [run_highs(model, True), run_highs(model, False), run_scip(model)]
            cache_path.write_text(json.dumps(cache))
        (relaxation, _), highs, scip = cache[model]
        gap = float(optimum) - relaxation
        if abs(gap) < 1e-6:
            continue
        command = [binary, model, *([] if kinds == "all" else kinds.split(","))]
        ours = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
        bounds = [ours["lp_bound"], ours["bound"], highs[0], scip[0]]
        shares = [100 * max(0.0, (bound - relaxation) / gap) for bound in bounds]
        table.append([*shares, ours["seconds"], highs[1], scip[1]])
        print(f"{Path(model).name.split('.')[0]:14}", *(f"{x:7.2f}" for x in table[-1]), end="  ")
        print(*(ours[key] for key in ["rounds", "cuts", "nonzeros", "status"]), flush=True)
    print("closed gap in %: presolve, cuts, HiGHS, SCIP; seconds: cuts, HiGHS, SCIP")
    print(f"{'mean':14}", *(f"{statistics.mean(x):7.2f}" for x in zip(*table, strict=True)))


if __name__ == "__main__":
    main()
