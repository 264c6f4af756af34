#!/usr/bin/env python3
"""Write a generated model in another form, with its rows and columns shuffled.

The model is a minimization with lower bounds of 0 and without ranged rows.
"""

import argparse
import math
from pathlib import Path
from random import Random

import highspy

from models.formulations.model import Model, write_lines
from models.formulations.rewritings import REWRITINGS, rewrite_model


def read_model(path: Path, witness_path: Path) -> Model:
    highs = highspy.Highs()
    highs.silent()
    if highs.readModel(str(path)) == highspy.HighsStatus.kError:
        raise ValueError(f"HiGHS cannot read {path}")
    lp, model = highs.getLp(), Model()
    sides = list(zip(lp.row_lower_, lp.row_upper_, strict=True))
    if any(lp.col_lower_) or any(0 < upper - lower < math.inf for lower, upper in sides):
        raise ValueError(f"{path} has a nonzero lower bound or a ranged row")
    for lower, upper in sides:
        model.rows.append(
            ("E", lower) if lower == upper else ("L", upper) if upper < math.inf else ("G", lower)
        )
    witness = dict(line.split() for line in witness_path.read_text().splitlines())
    starts, rows, values = lp.a_matrix_.start_, lp.a_matrix_.index_, lp.a_matrix_.value_
    attributes = zip(lp.col_names_, lp.col_cost_, lp.col_upper_, lp.integrality_, strict=True)
    for index, (name, cost, upper, kind) in enumerate(attributes):
        is_integer = kind == highspy.HighsVarType.kInteger
        limit = upper if upper < math.inf else None
        column = model.add_column(float(cost), float(witness.get(name, 0)), limit, is_integer)
        span = slice(starts[index], starts[index + 1])
        column.entries = dict(zip(rows[span], values[span], strict=True))
    return model


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("rewritings", nargs="+", choices=REWRITINGS, help="applied in order")
    parser.add_argument("--witness", type=Path, required=True, help="a solution of the model")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output", type=Path, required=True, help="a .mps or .mps.gz file")
    arguments = parser.parse_args()
    model, rng = read_model(arguments.model, arguments.witness), Random(arguments.seed)
    for name in arguments.rewritings:
        rewrite_model(model, rng, REWRITINGS[name])
    model.shuffle_indices(rng)
    write_lines(arguments.output, model.format_mps())


if __name__ == "__main__":
    main()
