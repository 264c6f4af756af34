"""A model builder that checks the witness against every row, and its MPS writer."""

import gzip
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import groupby
from pathlib import Path
from random import Random
from typing import Literal

Sense = Literal["E", "L", "G"]


@dataclass(slots=True)
class Column:
    """A variable with lower bound 0. `entries` maps row indices to coefficients."""

    cost: float
    witness: float
    upper: float | None
    is_integer: bool
    entries: dict[int, float] = field(default_factory=dict)


Terms = list[tuple[Column, float]]


def make_terms(columns: Iterable[Column], coefficient: float = 1) -> Terms:
    return [(column, coefficient) for column in columns]


def compute_activity(terms: Terms) -> float:
    return sum(column.witness * coefficient for column, coefficient in terms)


def write_lines(path: Path, lines: Iterable[str]) -> None:
    content = "".join(lines).encode()
    path.write_bytes(gzip.compress(content, 6, mtime=0) if path.suffix == ".gz" else content)


class Model:
    def __init__(self) -> None:
        self.columns: list[Column] = []
        self.rows: list[tuple[Sense, float]] = []

    def add_column(
        self, cost: float, witness: float, upper: float | None = 1, is_integer: bool = True
    ) -> Column:
        if witness < 0 or (upper is not None and witness > upper) or (is_integer and witness % 1):
            raise ValueError(f"{witness=} is outside the domain with {upper=}, {is_integer=}")
        self.columns.append(Column(round(cost, 2), witness, upper, is_integer))
        return self.columns[-1]

    def add_row(self, terms: Terms, sense: Sense, rhs: float = 0) -> None:
        """Add a row, summing repeated columns. Raise ValueError if the witness violates it."""
        row = len(self.rows)
        excess = compute_activity(terms) - rhs
        violation = {"E": abs(excess), "L": excess, "G": -excess}[sense]
        if violation > 1e-8:
            raise ValueError(f"the witness violates row {row} by {violation}")
        self.rows.append((sense, rhs))
        for column, coefficient in terms:
            column.entries[row] = column.entries.get(row, 0) + coefficient

    def add_capacity_row(self, terms: Terms, margin: float) -> None:
        """Bound `terms` by the first integer above (1 + margin) times their witness activity."""
        self.add_row(terms, "L", int(compute_activity(terms) * (1 + margin)) + 1)

    def compute_witness_objective(self) -> float:
        return sum(column.cost * column.witness for column in self.columns)

    def shuffle_indices(self, rng: Random) -> None:
        rng.shuffle(self.columns)
        order = rng.sample(range(len(self.rows)), len(self.rows))
        new_indices = {old: new for new, old in enumerate(order)}
        self.rows = [self.rows[old] for old in order]
        for column in self.columns:
            column.entries = {new_indices[row]: value for row, value in column.entries.items()}

    def format_mps(self) -> Iterator[str]:
        yield "NAME weekly\nROWS\n N obj\n"
        yield from (f" {sense} r{row}\n" for row, (sense, _) in enumerate(self.rows))
        yield "COLUMNS\n"
        for is_integer, group in groupby(enumerate(self.columns), lambda pair: pair[1].is_integer):
            if is_integer:
                yield " MARKER 'MARKER' 'INTORG'\n"
            for index, column in group:
                entries = sorted(column.entries.items())
                yield f" x{index} obj {column.cost:.12g}\n"
                yield "".join(f" x{index} r{row} {value:.12g}\n" for row, value in entries if value)
            if is_integer:
                yield " MARKER 'MARKER' 'INTEND'\n"
        yield "RHS\n"
        yield from (f" RHS r{row} {rhs:.12g}\n" for row, (_, rhs) in enumerate(self.rows) if rhs)
        yield "BOUNDS\n"
        for index, column in enumerate(self.columns):
            if column.upper is None:
                yield f" PL BND x{index}\n"
            else:
                yield f" UP BND x{index} {column.upper:.12g}\n"
        yield "ENDATA\n"

    def format_witness(self) -> Iterator[str]:
        """Yield the nonzero witness values in the MIPLIB solution format."""
        yield f"=obj= {self.compute_witness_objective():.6f}\n"
        for index, column in enumerate(self.columns):
            if column.witness:
                yield f"x{index} {column.witness:.12g}\n"
