"""Confirms a step that only appends implied rows and defined integer columns."""

import math
from collections.abc import Iterator
from fractions import Fraction
from functools import partial

from .block_claims import NO_LATTICE
from .claims import Check, check_empty_region
from .export import JsonObject, require
from .model import Model, Row
from .replay import Claim


def convert_entries(row: Row) -> dict[int, Fraction]:
    return {column: Fraction(str(value)) for column, value in row.entries.items()}


def list_checks(before: Model, after: Model, proof: JsonObject) -> Iterator[Check]:
    """Replays the operations of `proof` on `before`, which has to give `after`."""
    require_equal_columns(before, after)
    # The rows as they are before any substitution, which changes none of their points.
    rows, after_rows = before.list_rows(), after.list_rows()
    definitions: dict[int, int] = {}
    rewritten_rows: dict[int, dict[int, Fraction]] = {}
    solver = ImplicationSolver(after)
    for operation in proof["operations"]:
        first_row, column_count = len(rows), len(before.names) + len(definitions)
        if operation["kind"] == "substitution":
            row, column = operation["row"], operation["column"]
            # A definition may use only earlier ones, or two of them could cancel.
            is_known = column in definitions and (
                0 <= row < len(before.row_names) or definitions[column] < row < len(rows)
            )
            require(is_known, f"the substitution of column {column} in row {row} is undefined")
            if row not in rewritten_rows:
                rewritten_rows[row] = convert_entries(rows[row])
            entries, multiple = rewritten_rows[row], Fraction(str(operation["multiple"]))
            for index, value in convert_entries(rows[definitions[column]]).items():
                entries[index] = entries.get(index, Fraction(0)) - multiple * value
            continue
        is_definition = operation["kind"] == "defined_column"
        require(is_definition or operation["kind"] == "implied_rows", f"{operation} is unknown")
        row_count = 1 if is_definition else operation["row_count"]
        require(0 < row_count <= len(after_rows) - first_row, f"row {first_row} is missing")
        if is_definition:
            rows.append(Row(0.0, 0.0, {**dict(operation["terms"]), column_count: -1.0}))
            check_definition(after, column_count, rows[-1])
            definitions[column_count] = first_row
            continue
        rows += after_rows[first_row : first_row + row_count]
        premises = operation["premises"]
        message = f"a premise of row {first_row} does not precede it"
        require(all(0 <= premise < first_row for premise in premises), message)
        premise_rows = [rows[premise] for premise in premises]
        for index in range(first_row, len(rows)):
            message = f"row {index} has a column that is not yet defined"
            require(max(rows[index].entries, default=-1) < column_count, message)
            name = f"the implied row {index}"
            yield Check(
                "implied rows", partial(solver.check_row, name, rows[index], premise_rows), name
            )
    require(len(rows) == len(after_rows), f"no operation appends row {len(rows)}")
    column_count = len(before.names) + len(definitions)
    require(column_count == len(after.names), f"no operation defines column {column_count}")
    for index, (expected, actual) in enumerate(zip(rows, after_rows, strict=True)):
        is_equal = (expected.lower, expected.upper) == (actual.lower, actual.upper)
        if index in rewritten_rows:
            entries = {column: value for column, value in rewritten_rows[index].items() if value}
            is_equal &= entries == convert_entries(actual)
        else:
            is_equal &= expected.entries == actual.entries
        require(is_equal, f"row {index} differs from the result of the operations")


def require_equal_columns(before: Model, after: Model) -> None:
    def list_columns(model: Model) -> list[tuple[float, float, float, bool]]:
        fields = model.costs, model.box.lower, model.box.upper, model.is_integer
        return list(zip(*fields, strict=True))[: len(before.names)]

    is_equal = before.offset == after.offset and list_columns(before) == list_columns(after)
    require(is_equal, "the costs, bounds or types of the columns differ after an extension")


def check_definition(model: Model, column: int, row: Row) -> None:
    """Each point of the earlier columns has to give `column` a value in its domain, at no cost."""
    terms = convert_entries(row)
    is_definition = (
        terms.pop(column) == -1
        and model.costs[column : column + 1] == [0]
        and all(
            0 <= j < column and model.is_integer[j] and a.denominator == 1 for j, a in terms.items()
        )
    )
    require(is_definition, f"column {column} is not a free integral sum of earlier integer columns")
    for sign, bound in (-1, model.box.lower[column]), (1, model.box.upper[column]):
        limits = {
            j: (model.box.upper if a * sign > 0 else model.box.lower)[j] for j, a in terms.items()
        }
        extreme: Fraction | float = math.inf
        if all(map(math.isfinite, limits.values())):
            extreme = sum(
                abs(a) * math.floor(limits[j] * (1 if a * sign > 0 else -1))
                for j, a in terms.items()
            )
        require(sign * bound >= extreme, f"the bound {bound} of column {column} restricts its sum")


class ImplicationSolver:
    def __init__(self, model: Model) -> None:
        self._model = model
        #: The subproblems of one step are alike, so one timeout of the exact search holds for all.
        self._needs_exact_search = True

    def check_row(self, name: str, row: Row, premises: list[Row], time_limit: float) -> bool:
        """Checks that each point of `premises` within the column domains satisfies `row`."""
        is_decided = True
        for sign, side in (1, row.lower), (-1, row.upper):
            if math.isfinite(side):
                costs = {column: sign * value for column, value in row.entries.items()}
                model = self._model.create_submodel(costs, self._model.box, premises)
                model.needs_exact_search = self._needs_exact_search
                claim = Claim(name, None, sign * side)
                is_decided &= check_empty_region(NO_LATTICE, model, claim, time_limit)
                self._needs_exact_search = model.needs_exact_search
        return is_decided
