"""Passes each file to `shunter.Model` as arrays, and compares the optimum with that of the file.

HiGHS reads the file, so the arrays do not depend on our reader. It needs the Python package.
"""

import argparse
import math
import sys
import time
from pathlib import Path

import highspy
import numpy as np
import shunter


def build_model(path: Path) -> shunter.Model:
    highs = highspy.Highs()
    highs.setOptionValue("output_flag", False)
    highs.readModel(str(path))
    source, model = highs.getLp(), shunter.Model()
    matrix, count = source.a_matrix_, source.num_col_
    model.addRows(source.num_row_, source.row_lower_, source.row_upper_)
    entries = len(matrix.value_), matrix.start_, matrix.index_, matrix.value_
    model.addCols(count, source.col_cost_, source.col_lower_, source.col_upper_, *entries)
    if source.integrality_:
        model.changeColsIntegrality(count, np.arange(count), source.integrality_)
    model.changeObjectiveOffset(source.offset_)
    model.changeObjectiveSense(source.sense_.value)
    return model


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--time-limit", type=float, default=10)
    parser.add_argument("--threads", type=int, default=1)
    arguments = parser.parse_args()
    verdicts = []
    for path in arguments.files:
        expected = shunter.solve(
            path, time_limit=arguments.time_limit, threads=arguments.threads
        ).job
        model, start_seconds = build_model(path), time.perf_counter()
        actual = model.solve(time_limit=arguments.time_limit, threads=arguments.threads).job
        seconds = time.perf_counter() - start_seconds
        objectives = expected.objective or 0, actual.objective or 0
        if "time_limit" in (expected.status, actual.status):
            verdicts.append("unfinished")
        elif expected.status == actual.status and math.isclose(
            *objectives, rel_tol=2e-9, abs_tol=2e-6
        ):
            verdicts.append("equal")
        else:
            verdicts.append("different")
        print(
            f"{path.name}: {verdicts[-1]}; file {expected.status} {expected.objective} in "
            f"{expected.elapsed_seconds:.2f} s; arrays {actual.status} {actual.objective} "
            f"in {seconds:.2f} s",
            flush=True,
        )
    print({verdict: verdicts.count(verdict) for verdict in sorted(set(verdicts))})
    return int("different" in verdicts)


if __name__ == "__main__":
    sys.exit(main())
