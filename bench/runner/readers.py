"""Readers for well-formed model and solution files. They do not diagnose malformed ones."""

import gzip
import itertools
import math
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

from .model import Column, Model, parse_number

FIXED_MPS_FIELDS = [(1, 3), (4, 12), (14, 22), (24, 36), (39, 47), (49, 61)]


def read_model(path: Path, format_name: str) -> Model:
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt", errors="replace") as file:
        if format_name == "mps":
            return MpsReader().read_lines(map(str, file))
        text = str(file.read())
    return parse_lp(text) if format_name == "lp" else parse_numbers(text, format_name)


def read_solution(path: Path) -> dict[str, float]:
    pairs = (line.rsplit(None, 1) for line in path.read_text().splitlines())
    return {name: float(value) for name, value in pairs if name != "=obj="}


class MpsReader:
    def __init__(self) -> None:
        self.model = Model()
        self.objective_name = ""
        self.row_indices: dict[str, int] = {}
        self.is_fixed = False
        self.is_integer = False
        self.bounded_columns: set[str] = set()

    def read_lines(self, lines: Iterable[str]) -> Model:
        section = ""
        for line in lines:
            fields = (line if "$" not in line and "*" not in line else strip_comment(line)).split()
            if fields and not line[0].isspace():
                section = fields.pop(0).upper()
                if section in ("LAZYCONS", "DELAYEDROWS"):
                    section, fields = "ROWS", []
            if not fields or section == "NAME":
                continue
            self.is_fixed |= section == "ROWS" and len(fields) > 2
            if self.is_fixed:
                fields = [text for a, b in FIXED_MPS_FIELDS if (text := line[a:b].strip())]
            self.read_fields(section, fields)
        for name, column in self.model.columns.items():
            if column.is_integer and name not in self.bounded_columns:
                column.upper = 1.0
        return self.model

    def read_fields(self, section: str, fields: list[str]) -> None:
        if section == "COLUMNS":
            self.read_entries(fields)
        elif section == "OBJSENSE":
            self.model.is_maximization = fields[0].upper().startswith("MAX")
        elif section == "ROWS" and fields[0] == "N":
            self.objective_name = self.objective_name or fields[1]
        elif section == "ROWS":
            bounds = {"L": (-math.inf, 0.0), "G": (0.0, math.inf), "E": (0.0, 0.0)}[fields[0]]
            self.row_indices[fields[1]] = self.model.add_row(fields[1], *bounds)
        elif section in ("RHS", "RANGES"):
            for index in range(len(fields) % 2, len(fields), 2):
                self.read_row_value(section, fields[index], parse_number(fields[index + 1]))
        elif section == "BOUNDS":
            self.read_bound(fields)

    def read_entries(self, fields: list[str]) -> None:
        if fields[1] == "'MARKER'":
            self.is_integer = fields[2] == "'INTORG'"
            return
        if (column := self.model.columns.get(fields[0])) is None:
            column = self.model.columns[fields[0]] = Column(is_integer=self.is_integer)
        for row_name, value in zip(fields[1::2], fields[2::2], strict=True):
            if row_name in self.row_indices:
                column.entries.append((self.row_indices[row_name], parse_number(value)))
            elif row_name == self.objective_name:
                column.cost = parse_number(value)

    def read_row_value(self, section: str, name: str, value: float) -> None:
        if name == self.objective_name and section == "RHS":
            self.model.constant = -value
        if name not in self.row_indices:
            return
        row = self.model.rows[self.row_indices[name]]
        if section == "RHS":
            row.lower, row.upper = (b if math.isinf(b) else value for b in (row.lower, row.upper))
        elif math.isinf(row.lower) or (row.lower == row.upper and value < 0):
            row.lower = row.upper - abs(value)
        else:
            row.upper = row.lower + abs(value)

    def read_bound(self, fields: list[str]) -> None:
        kind = fields[0]
        has_value = kind in ("UP", "LO", "FX", "UI", "LI") or len(fields) == 4
        name, value = (fields[-2], parse_number(fields[-1])) if has_value else (fields[-1], 0.0)
        column = self.model.columns.setdefault(name, Column())
        self.bounded_columns.add(name)
        column.is_integer |= kind in ("UI", "LI", "BV")
        lower = {"LO": value, "LI": value, "FX": value, "MI": -math.inf, "FR": -math.inf}
        upper = {"UP": value, "UI": value, "FX": value, "PL": math.inf, "FR": math.inf}
        lower["BV"], upper["BV"] = max(column.lower, 0.0), min(column.upper, 1.0)
        column.lower, column.upper = lower.get(kind, column.lower), upper.get(kind, column.upper)


def strip_comment(line: str) -> str:
    return re.sub(r"^\*.*|\s[$*][A-Za-z ]*$", "", line.rstrip())


LP_SECTION = re.compile(
    r"^\s*(min\w*|max\w*|subject to|st|bounds|gen\w*|integers|bin(?:ary|aries)?|semi|end)\s*$",
    re.IGNORECASE | re.MULTILINE,
)
LP_NUMBER = r"(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?"
LP_TERM = re.compile(rf"([-+]?)\s*({LP_NUMBER})?\s*([^\s\d.+-][^\s+-]*)?")
LP_CONSTRAINT = re.compile(rf"([^<>=]*)([<>=]+)\s*([-+]?{LP_NUMBER})")


def parse_lp(text: str) -> Model:
    model = Model()
    parts = LP_SECTION.split(re.sub(r"\\.*", "", text))
    for keyword, body in zip(map(str.lower, parts[1::2]), parts[2::2], strict=True):
        if keyword.startswith(("min", "max")):
            model.is_maximization = keyword.startswith("max")
            for column, value in parse_lp_terms(model, body):
                if column is None:
                    model.constant += value
                else:
                    column.cost += value
        elif keyword in ("subject to", "st"):
            for expression, relation, limit in LP_CONSTRAINT.findall(body):
                add_lp_constraint(model, expression, relation, parse_number(limit))
        elif keyword == "bounds":
            for line in filter(str.strip, body.splitlines()):
                add_lp_bound(model, line)
        else:
            for name in body.split():
                column = model.columns.setdefault(name, Column())
                column.is_integer = True
                if keyword.startswith("bin"):
                    column.lower, column.upper = max(column.lower, 0.0), min(column.upper, 1.0)
    return model


def parse_lp_terms(model: Model, text: str) -> Iterator[tuple[Column | None, float]]:
    for sign, number, name in LP_TERM.findall(text.rpartition(":")[2]):
        if number or name:
            column = model.columns.setdefault(name, Column()) if name else None
            yield column, float(sign + (number or "1"))


def add_lp_constraint(model: Model, expression: str, relation: str, limit: float) -> None:
    terms = list(parse_lp_terms(model, expression))
    limit -= sum(value for column, value in terms if column is None)
    bounds = (-math.inf if "<" in relation else limit, math.inf if ">" in relation else limit)
    row = model.add_row(expression.rpartition(":")[0].strip(), *bounds)
    for column, value in terms:
        if column is not None:
            column.entries.append((row, value))


def add_lp_bound(model: Model, line: str) -> None:
    parts = [part.strip() for part in re.split(r"([<>]=?|=)", line)]
    if len(parts) == 1:
        model.columns.setdefault(line.split()[0], Column()).lower = -math.inf
    for left, relation, right in zip(parts[::2], parts[1::2], parts[2::2], strict=False):
        is_reversed = re.match(r"[-+\d.]|inf(inity)?$", left, re.IGNORECASE) is not None
        name, value = (right, parse_number(left)) if is_reversed else (left, parse_number(right))
        column = model.columns.setdefault(name, Column())
        if relation == "=" or ("<" in relation) == is_reversed:
            column.lower = value
        if relation == "=" or (">" in relation) == is_reversed:
            column.upper = value


def parse_numbers(text: str, format_name: str) -> Model:
    """Parse the OR-Library and knapsack formats."""
    numbers = map(float, text.split())
    model = Model(is_maximization=format_name in ("mknap", "jooken", "pisinger"))

    def take_numbers(count: float) -> list[float]:
        return list(itertools.islice(numbers, int(count)))

    def add_column(cost: float) -> Column:
        return model.columns.setdefault(f"x{len(model.columns) + 1}", Column(cost, 0.0, 1.0, True))

    def add_row(lower: float, upper: float) -> int:
        return model.add_row(f"r{len(model.rows) + 1}", lower, upper)

    if format_name in ("scp", "stein"):
        is_scp = format_name == "scp"
        row_count, column_count = take_numbers(2)[:: 1 if is_scp else -1]
        columns = [add_column(next(numbers) if is_scp else 1.0) for _ in range(int(column_count))]
        for _ in range(int(row_count)):
            row = add_row(1.0, math.inf)
            for index in set(take_numbers(next(numbers) if is_scp else 3)):
                columns[int(index) - 1].entries.append((row, 1.0))
    elif format_name in ("rail", "spp"):
        row_count, column_count = take_numbers(2)
        for _ in range(int(row_count)):
            add_row(1.0, 1.0 if format_name == "spp" else math.inf)
        for _ in range(int(column_count)):
            column = add_column(next(numbers))
            column.entries = [(int(index) - 1, 1.0) for index in set(take_numbers(next(numbers)))]
    elif format_name == "mknap":
        _, column_count, row_count, _ = take_numbers(4)
        columns = [add_column(profit) for profit in take_numbers(column_count)]
        for row, column in itertools.product(range(int(row_count)), columns):
            column.entries.append((row, next(numbers)))
        for capacity in take_numbers(row_count):
            add_row(-math.inf, capacity)
    else:
        item_count = next(numbers)
        capacities = take_numbers(format_name == "pisinger")
        for _ in range(int(item_count)):
            profit, weight = take_numbers(3 if format_name == "jooken" else 2)[-2:]
            add_column(profit).entries.append((0, weight))
        add_row(-math.inf, capacities[0] if capacities else next(numbers))
    return model
