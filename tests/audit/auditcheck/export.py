"""Reads the JSON Lines export."""

import gzip
import json
import math
import sys
from dataclasses import dataclass, field
from fractions import Fraction
from itertools import pairwise
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]
FORMAT_VERSIONS = (1, 2, 3, 4)
MAX_EXACT_INTEGER = 2**53
#: A job fails when its count reaches this value.
SATURATED_COUNT = 2**128 - 1
#: Two errors of this many steps cannot merge two lattice points.
MAX_SLACK_STEPS = 0.45


class AuditError(Exception):
    """The export does not prove what it reports."""


class DisputedClaimError(AuditError):
    """A claim has a possible counterexample, so no other proof may confirm the result."""


def require(condition: bool, message: str) -> None:
    if not condition:
        raise AuditError(message)


def parse_value(value: float | str) -> float:
    """Converts a JSON number, `"inf"` or `"-inf"`."""
    number = float(value)
    require(not math.isnan(number), "a bound or cutoff is NaN")
    return number


def get_optimality_tolerance(value: float) -> float:
    """Returns the documented tolerance, which no field of an export can widen."""
    return max(1e-6, 1e-9 * abs(value)) if math.isfinite(value) else 0.0


@dataclass(frozen=True)
class Lattice:
    """The attainable objective values `offset + k * step`, for integer `k`."""

    step: float
    offset: float

    def is_exact(self, value: float) -> bool:
        """Returns whether the points around `value` are integers without a rounding error."""
        magnitude = max(abs(value), abs(self.offset)) + self.step
        return self.step % 1 == self.offset % 1 == 0 and magnitude <= MAX_EXACT_INTEGER

    def get_rounding_error(self, value: float) -> float:
        return 2 * sys.float_info.epsilon * (abs(value) + abs(self.offset))

    def get_slack(self, value: float) -> float:
        """Returns the distance within which a computed `value` may denote a point."""
        return 1e-6 * min(self.step, 1) + self.get_rounding_error(value)

    def round_up(self, value: float) -> float:
        slack = 0 if self.is_exact(value) else self.get_slack(value)
        return self._get_point(math.ceil(self._count_steps(value, -slack)))

    def lower_to_point(self, value: float) -> float:
        """Returns the point that `value` passes by at most the slack, or else `value`."""
        slack = min(self.get_slack(value), self.step / 4)
        return min(value, self._get_point(math.ceil(self._count_steps(value, -slack))))

    def find_next_point(self, value: float, slack: float) -> float:
        """Returns the lowest point above `value + slack`."""
        return self._get_point(math.floor(self._count_steps(value, slack)) + 1)

    def _count_steps(self, value: float, shift: float) -> Fraction:
        return (Fraction(value) + Fraction(shift) - Fraction(self.offset)) / Fraction(self.step)

    def _get_point(self, step_count: int) -> float:
        return float(Fraction(self.offset) + step_count * Fraction(self.step))


@dataclass(frozen=True)
class Export:
    header: JsonObject
    refinements: list[JsonObject]
    open_leaves: list[JsonObject]
    decompositions: list[JsonObject] = field(default_factory=list)
    dual_certificates: list[JsonObject] = field(default_factory=list)
    reformulations: list[JsonObject] = field(default_factory=list)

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

    @property
    def lattice(self) -> Lattice | None:
        if not (record := self.header["objective_lattice"]):
            return None
        step, offset = parse_value(record["step"]), parse_value(record["offset"])
        require(0 < step < math.inf and math.isfinite(offset), f"the lattice {record} is invalid")
        return Lattice(step, offset)

    def get_lattice_at(self, value: float) -> Lattice | None:
        """Returns the lattice, unless floating-point numbers merge its points around `value`."""
        lattice = self.lattice
        if lattice is None or not math.isfinite(value):
            return None
        is_resolvable = lattice.get_slack(value) < MAX_SLACK_STEPS * lattice.step
        return lattice if is_resolvable or lattice.is_exact(value) else None

    def get_tolerance(self, value: float) -> float:
        """Returns the documented optimality tolerance. Lattice values are never merged by it."""
        tolerance = get_optimality_tolerance(value)
        if not (lattice := self.get_lattice_at(value)):
            return tolerance
        # A reported bound is below its point by the slack, and has a rounding error of its own.
        error = lattice.get_slack(value) + lattice.get_rounding_error(value)
        error = 0 if lattice.is_exact(value) else min(error, MAX_SLACK_STEPS * lattice.step)
        return max(min(tolerance, lattice.step / 4), error)

    def round_up(self, value: float) -> float:
        """Returns the lowest attainable objective value that is at least `value`."""
        lattice = self.get_lattice_at(value)
        return lattice.round_up(value) if lattice else value

    def get_limit_cutoff(self) -> float:
        """Returns the threshold of the claim that no point is at or below `--cutoff`."""
        limit = self.get_value("objective_limit", math.inf)
        if not (lattice := self.get_lattice_at(limit)):
            return limit + self.get_tolerance(limit)
        slack = 0 if lattice.is_exact(limit) else lattice.get_rounding_error(limit)
        return lattice.find_next_point(limit, slack)


def read_export(path: Path) -> Export:
    """Reads the export of a job with one objective."""
    (export,) = read_sections(path)
    return export


def read_sections(path: Path) -> list[Export]:
    """Returns one section for each objective level that has begun."""
    open_file = gzip.open if path.suffix == ".gz" else open
    with open_file(path, "rt", encoding="utf-8") as file:
        records = [json.loads(line) for line in file]
    require(bool(records) and records[0]["type"] == "header", "the first line is not a header")
    starts = [index for index, record in enumerate(records) if record["type"] == "header"]
    return [parse_section(records[start:end]) for start, end in pairwise([*starts, len(records)])]


def parse_section(records: list[JsonObject]) -> Export:
    header, end = records[0], records[-1]
    version = header["format_version"]
    require(version in FORMAT_VERSIONS, f"format_version is {version}, not in {FORMAT_VERSIONS}")
    require(end["type"] == "end", "the export is truncated: the last line is not of type end")
    lists = []
    for name in "refinement", "open_leaf", "decomposition", "dual_certificate", "reformulation":
        lists.append([record for record in records if record["type"] == name])
        expected, actual = end.get(f"{name}_count", 0), len(lists[-1])
        require(expected == actual, f"{name}_count is {expected}, but {actual} are listed")
    require(sum(map(len, lists)) + 2 == len(records), "a line has an unknown type")
    return Export(header, *lists)
