#!/usr/bin/env python3
"""Times the LP relaxation of each model, without presolve, in our simplex solver and in HiGHS."""

import argparse
import re
import subprocess
import time
from pathlib import Path

import highspy


def solve_with_shunter(binary: Path, model: Path, time_limit: float, *options: str) -> str:
    command = [str(binary), str(model), "--time-limit", str(time_limit), *options]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    match = re.search(r" (\w+) (\S+) \w+ ([\d.]+) s (\d+) pivots", output)
    if match is None:
        raise ValueError(f"unexpected output for {model}: {output!r}")
    return "\t".join(match.groups())


def solve_with_highs(model: Path, time_limit: float) -> str:
    highs = highspy.Highs()
    highs.setOptionValue("output_flag", False)
    highs.setOptionValue("solve_relaxation", True)
    highs.setOptionValue("presolve", "off")
    highs.setOptionValue("solver", "simplex")
    highs.setOptionValue("threads", 1)
    highs.setOptionValue("time_limit", time_limit)
    highs.readModel(str(model))
    start = time.monotonic()
    highs.run()
    seconds, info = time.monotonic() - start, highs.getInfo()
    status = highs.getModelStatus().name.removeprefix("k")
    objective = info.objective_function_value
    return f"{status}\t{objective:.10e}\t{seconds:.4f}\t{info.simplex_iteration_count}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="Each line has the model, and then the status, objective, seconds and pivots of the "
        "race with the crossover, of the simplex method alone, and of HiGHS.",
    )
    parser.add_argument("binary", type=Path, help="the simplex_benchmark example")
    parser.add_argument("models", type=Path, nargs="+")
    parser.add_argument("--time-limit", type=float, default=30.0)
    arguments = parser.parse_args()
    for model in arguments.models:
        race = solve_with_shunter(arguments.binary, model, arguments.time_limit, "--crossover")
        simplex = solve_with_shunter(arguments.binary, model, arguments.time_limit)
        peer = solve_with_highs(model, arguments.time_limit)
        print(model.name, race, simplex, peer, sep="\t", flush=True)


if __name__ == "__main__":
    main()
