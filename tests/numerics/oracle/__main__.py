"""Solves the canonical model of a free-format MPS file in rational arithmetic.

Prints one JSON object. The options are those of `shunter solve`. Convert other formats with
`shunter convert`.
"""

import argparse
import json
import re
from dataclasses import replace
from pathlib import Path

from oracle.allowances import build_canonical_model
from oracle.feasibility import find_violations
from oracle.model import parse_number
from oracle.mps import parse_mps, parse_values
from oracle.solve import Options, solve_model

HEADER_PATTERN = re.compile(r"=obj=\s+(\S+)(?: # violated_row_count (\d+))?")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m oracle", description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("--fix", type=Path)
    parser.add_argument("--feasibility-tolerance", type=parse_number)
    parser.add_argument("--relax-rows", action="append", default=[])
    parser.add_argument("--cutoff", type=parse_number)
    parser.add_argument("--count", action="store_true")
    parser.add_argument("--check", type=Path, help="also print the violations of this solution")
    parser.add_argument("--timeout", type=float, default=60, help="seconds of processor time")
    arguments = parser.parse_args()
    model = parse_mps(arguments.model.read_text())
    fixings = parse_values(arguments.fix.read_text()) if arguments.fix else {}
    tolerance = arguments.feasibility_tolerance
    options = Options(fixings, tolerance, arguments.relax_rows, arguments.cutoff, arguments.count)
    if arguments.fix and (match := HEADER_PATTERN.match(arguments.fix.read_text())):
        count = int(match[2]) if match[2] else None
        options = replace(options, fixed_objective=parse_number(match[1]), violated_row_count=count)
    result = solve_model(model, options, arguments.timeout)
    output = vars(result) | {"values": {name: x for name, x in result.values.items() if x}}
    if arguments.check:
        solution = parse_values(arguments.check.read_text())
        canonical_model = build_canonical_model(model, fixings, tolerance)
        output["violations"] = find_violations(canonical_model, solution)
    print(json.dumps(output, default=float))


if __name__ == "__main__":
    main()
