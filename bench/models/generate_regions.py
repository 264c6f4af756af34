#!/usr/bin/env python3
"""Write a railway of `shunter generate rail` regions with shared fleets and through trains.

The regions have log-normal sizes and lie on a grid. Groups of adjacent regions own one fleet per
locomotive class. A through train keeps its locomotives across a border, so two regions share its
haul columns. No optimum is planted, and the model has a Lagrangian duality gap.
"""

import argparse
import math
import subprocess
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from typing import cast

from models.formulations.model import Column, Model, Sense, write_lines

MIN_REGION_VARIABLE_COUNT = 1000
SIZE_SIGMA = 0.5
REGIONS_PER_FLEET = 4
FLEET_SIZE_FACTORS = (1.0, 1.6)
LEASE_COST_FACTOR = 3


@dataclass
class Region:
    """The rows and columns of one region by name. The entries refer to the joined model."""

    rows: dict[str, int] = field(default_factory=dict)
    columns: dict[str, Column] = field(default_factory=dict)

    def list_consists(self) -> dict[str, dict[str, Column]]:
        """Return the haul columns of each train by locomotive class."""
        consists: dict[str, dict[str, Column]] = defaultdict(dict)
        for name, column in self.columns.items():
            class_name, _, train = name.partition("_")
            if f"fleet_{class_name}" in self.rows and f"power_{train}" in self.rows:
                consists[train][class_name] = column
        return consists


def add_region(model: Model, mps_text: str, fleet_rows: dict[str, int]) -> Region:
    """Append the rows of `mps_text` to `model`. It reuses and extends `fleet_rows`."""
    region, section, is_integer = Region(), "", False
    leases = {name.replace("fleet_", "lease_") for name in fleet_rows}
    for line in mps_text.splitlines():
        fields = line.split()
        if not line.startswith(" "):
            section = fields[0]
        elif section == "ROWS" and fields[0] != "N":
            row = len(model.rows)
            if fields[1].startswith("fleet_"):
                row = fleet_rows.setdefault(fields[1], row)
            if row == len(model.rows):
                model.rows.append((cast(Sense, fields[0]), 0))
            region.rows[fields[1]] = row
        elif section == "COLUMNS" and fields[0] == "MARKER":
            is_integer = "INTORG" in fields[2]
        elif section == "COLUMNS":
            column = region.columns.setdefault(fields[0], Column(0, 0, None, is_integer))
            if fields[1] == "obj":
                factor = LEASE_COST_FACTOR if fields[0].startswith("lease_") else 1
                column.cost = factor * float(fields[2])
            else:
                column.entries[region.rows[fields[1]]] = float(fields[2])
        elif section == "RHS":
            sense, rhs = model.rows[region.rows[fields[1]]]
            model.rows[region.rows[fields[1]]] = (sense, rhs + float(fields[2]))
        elif section == "BOUNDS" and fields[0] == "UP":
            region.columns[fields[2]].upper = float(fields[3])
    for name in leases:
        del region.columns[name]
    return region


def add_through_trains(rng: Random, left: Region, right: Region, fraction: float) -> list[Column]:
    """Remove the haul columns of pairs of trains from both regions, and return their sums."""
    left_consists, right_consists = left.list_consists(), right.list_consists()
    count = round(fraction * min(len(left_consists), len(right_consists)))
    shared_columns = []
    for train in rng.sample(list(left_consists), count):
        classes = left_consists[train].keys()
        partners = [name for name, consist in right_consists.items() if consist.keys() == classes]
        if not partners:
            continue
        partner = rng.choice(partners)
        del right_consists[partner]
        for class_name in classes:
            column = left.columns.pop(f"{class_name}_{train}")
            other = right.columns.pop(f"{class_name}_{partner}")
            column.cost += other.cost
            for row, value in other.entries.items():
                column.entries[row] = column.entries.get(row, 0) + value
            shared_columns.append(column)
    return shared_columns


def generate_region(binary: Path, variable_count: int, seed: int) -> str:
    with TemporaryDirectory() as directory:
        path = Path(directory) / "region.mps"
        options = ["--variables", str(variable_count), "--seed", str(seed), "--output", str(path)]
        subprocess.run([binary, "generate", "rail", *options], check=True, capture_output=True)
        return path.read_text()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/shunter"))
    parser.add_argument("--variables", type=int, default=400_000, help="approximate column count")
    parser.add_argument("--region-variables", type=int, default=2500, help="median region size")
    parser.add_argument(
        "--through-fraction", type=float, default=0.02, help="of the trains, at each border"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output", type=Path, required=True, help="a .mps or .mps.gz file")
    arguments = parser.parse_args()
    rng, model = Random(arguments.seed), Model()
    regions: list[Region] = []
    fleets: dict[int, dict[str, int]] = defaultdict(dict)
    while sum(len(region.columns) for region in regions) < arguments.variables:
        size = round(arguments.region_variables * rng.lognormvariate(0, SIZE_SIGMA))
        size = max(size, MIN_REGION_VARIABLE_COUNT)
        mps_text = generate_region(arguments.binary, size, rng.getrandbits(32))
        regions.append(add_region(model, mps_text, fleets[len(regions) // REGIONS_PER_FLEET]))
    for offset in sorted({1, math.isqrt(len(regions))}):
        for left, right in zip(regions, regions[offset:], strict=False):
            model.columns += add_through_trains(rng, left, right, arguments.through_fraction)
    shared_count = len(model.columns)
    model.columns += [column for region in regions for column in region.columns.values()]
    model.shuffle_indices(rng)
    write_lines(arguments.output, model.format_mps())
    print(f"{len(regions)} regions, {len(model.columns)} columns, {shared_count} of them shared")


if __name__ == "__main__":
    main()
