"""Reads the JSON Lines export."""

import gzip
import json
import math
from dataclasses import dataclass, field
from fractions import Fraction
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]
FORMAT_VERSIONS = (1, 2)


class AuditError(Exception):
    """The export does not prove what it reports."""


def require(condition: bool, message: str) -> None:
    if not condition:
        raise AuditError(message)


def parse_value(value: float | str) -> float:
    """Converts a JSON number, `"inf"` or `"-inf"`."""
    number = float(value)
    require(not math.isnan(number), "a bound or cutoff is NaN")
    return number


@dataclass(frozen=True)
class Export:
    header: JsonObject
    refinements: list[JsonObject]
    open_leaves: list[JsonObject]
    decompositions: list[JsonObject] = field(default_factory=list)

    @property
    def job(self) -> JsonObject:
        job: JsonObject = self.header["job"]
        return job

    @property
    def is_counting(self) -> bool:
        return bool(self.job["options"]["count"])

    def get_value(self, name: str, default: float) -> float:
        """Returns the header's `objective`, `bound` or `objective_limit`, or `default` for null."""
        return default if self.header[name] is None else parse_value(self.header[name])

    def get_tolerance(self, value: float) -> float:
        """Returns the documented optimality tolerance. Lattice values are never merged by it."""
        tolerance = max(1e-6, 1e-9 * abs(value)) if math.isfinite(value) else 0.0
        lattice = self.header["objective_lattice"]
        return min(tolerance, lattice["step"] / 4) if lattice else tolerance

    def round_up(self, value: float) -> float:
        """Returns the lowest attainable objective value that is at least `value`."""
        lattice = self.header["objective_lattice"]
        if not lattice or not math.isfinite(value):
            return value
        step, offset = Fraction(lattice["step"]), Fraction(lattice["offset"])
        # Only a lattice with fractional points has rounding errors to allow for.
        is_exact = step.denominator == offset.denominator == 1
        slack = Fraction(0 if is_exact else 1e-12 * max(abs(value), abs(lattice["offset"]), 1))
        return float(offset + math.ceil((Fraction(value) - slack - offset) / step) * step)


def read_export(path: Path) -> Export:
    open_file = gzip.open if path.suffix == ".gz" else open
    with open_file(path, "rt", encoding="utf-8") as file:
        records = [json.loads(line) for line in file]
    require(bool(records) and records[0]["type"] == "header", "the first line is not a header")
    header, end = records[0], records[-1]
    version = header["format_version"]
    require(version in FORMAT_VERSIONS, f"format_version is {version}, not in {FORMAT_VERSIONS}")
    require(end["type"] == "end", "the export is truncated: the last line is not of type end")
    lists = []
    for name in ["refinement", "open_leaf"] + ["decomposition"] * (version > 1):
        lists.append([record for record in records if record["type"] == name])
        expected, actual = end[f"{name}_count"], len(lists[-1])
        require(expected == actual, f"{name}_count is {expected}, but {actual} are listed")
    require(sum(map(len, lists)) + 2 == len(records), "a line has an unknown type")
    return Export(header, *lists)
