"""Compares reduced sizes with HiGHS, and checks that the reduced model keeps the known optimum.

Usage: presolve.py REDUCE_BINARY INSTANCE_DIRECTORY TIME_LIMIT_SECONDS PREFIX...
"""

import csv
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import highspy


def load_model(path: Path) -> Any:
    highs: Any = highspy.Highs()
    highs.setOptionValue("output_flag", False)
    highs.setOptionValue("threads", 1)
    highs.setOptionValue("mip_rel_gap", 0.0)
    highs.readModel(str(path))
    return highs


def run_reduce(binary: str, *paths: Path) -> Any:
    result = subprocess.run([binary, *paths], capture_output=True, text=True, check=False)
    return json.loads(result.stdout) if result.returncode == 0 else {"error": result.stderr}


def check_optimum(binary: str, model: Path, reduced: Path, limit: float, known: str) -> str:
    highs = load_model(reduced)
    highs.setOptionValue("time_limit", limit)
    highs.run()
    status = highs.modelStatusToString(highs.getModelStatus())
    if status != "Empty" and not highs.getSolution().value_valid or status == "Infeasible":
        return f"{status} (known: {known or 'no optimum'})"
    values = reduced.with_suffix(".txt")
    values.write_text(" ".join(map(repr, highs.getSolution().col_value)))
    result = run_reduce(binary, model, reduced, values)
    if "error" in result:
        return f"REJECTED {result['error'].strip()}"
    if known and abs(result["objective"] - float(known)) <= 1e-6 * max(1.0, abs(float(known))):
        return "optimum kept"
    return f"DIFFERENT {result['objective']} {known}" if status == "Optimal" else "feasible"


def main() -> None:
    binary, directory, limit = sys.argv[1], Path(sys.argv[2]), float(sys.argv[3])
    with (directory / "optima.csv").open() as file:
        rows = [row for row in csv.DictReader(file) if row["file"].startswith(tuple(sys.argv[4:]))]
    for row in rows:
        model = directory / row["file"]
        with tempfile.TemporaryDirectory() as scratch:
            reduced = Path(scratch) / "reduced.mps"
            ours = run_reduce(binary, model, reduced)
            if "size" not in ours:
                print(model.name, row["status"], ours, flush=True)
                continue
            highs = load_model(model)
            start = time.perf_counter()
            highs.presolve()
            seconds = time.perf_counter() - start
            lp = highs.getPresolvedLp()
            size = [lp.num_row_, lp.num_col_, len(lp.a_matrix_.value_)]
            check = check_optimum(binary, model, reduced, limit, row["objective"]) if limit else ""
            print(
                f"{model.name.split('.')[0]:16} {ours['size']!s:26} {ours['seconds']:7.4f} s"
                f"  HiGHS {size!s:26} {seconds:7.3f} s  step {ours['step']:<6g} {check}",
                flush=True,
            )


if __name__ == "__main__":
    main()
