#!/usr/bin/env python3
"""Write a feasible weekly crew-and-locomotive model in free MPS format.

Rows and columns are shuffled and have opaque names. Do not tune on the held_out shapes.
"""

import argparse
from pathlib import Path
from random import Random

from models.formulations import MIN_VARIABLE_COUNT, SHAPES
from models.formulations.model import write_lines

# The seed prefix defaults to the shape name. These values reproduce the benchmarked instances.
SEED_PREFIXES = {"districts": "held_out_a", "refueling": "held_out_b"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("--variables", type=int, default=400_000, help="approximate column count")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output", type=Path, required=True, help="a .mps or .mps.gz file")
    parser.add_argument("--witness", type=Path, help="output file for the planted solution")
    arguments = parser.parse_args()
    if arguments.variables < MIN_VARIABLE_COUNT:
        parser.error(f"--variables is {arguments.variables}; the minimum is {MIN_VARIABLE_COUNT}")
    rng = Random(f"{SEED_PREFIXES.get(arguments.shape, arguments.shape)} {arguments.seed}")
    model = SHAPES[arguments.shape](rng, arguments.variables)
    model.shuffle_indices(rng)
    write_lines(arguments.output, model.format_mps())
    if arguments.witness:
        write_lines(arguments.witness, model.format_witness())
    nonzero_count = sum(sum(map(bool, column.entries.values())) for column in model.columns)
    print(
        f"{arguments.shape}: {len(model.columns)} columns, {len(model.rows)} rows, "
        f"{nonzero_count} nonzeros, witness objective {model.compute_witness_objective():.2f}"
    )


if __name__ == "__main__":
    main()
