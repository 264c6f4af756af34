"""What the checkers of the steps that replace blocks share."""

from collections.abc import Iterator
from dataclasses import dataclass

from .export import JsonObject, require
from .model import Model, Row


def iterate_bits(mask: int) -> Iterator[int]:
    digits = bin(mask)[:1:-1]
    index = digits.find("1")
    while index >= 0:
        yield index
        index = digits.find("1", index + 1)


@dataclass(frozen=True)
class NewColumn:
    cost: float
    lower: float
    upper: float
    is_integer: bool
    #: Its coefficients in the kept rows, by their old index.
    entries: dict[int, float]


class Rewrite:
    """Confirms that `after` begins with the kept rows and columns of `before`, and has the rest.

    The new rows refer to kept columns by their old index. New column `i` has `first_column + i`.
    """

    def __init__(self, before: Model, after: Model, proof: JsonObject) -> None:
        self.model, self.rows, self.first_column = before, before.list_rows(), len(before.names)
        self.removed_rows = set[int](proof["removed_rows"])
        self.removed_columns = set[int](proof["removed_columns"])
        rows = [row for row in range(len(self.rows)) if row not in self.removed_rows]
        kept = [index for index in range(self.first_column) if index not in self.removed_columns]
        is_large_enough = len(rows) <= len(after.row_names) and len(kept) <= len(after.names)
        require(is_large_enough and before.offset == after.offset, "the kept part is incomplete")
        self.new_columns = list[NewColumn]()
        for index, entries in enumerate(after.columns):
            old_entries = {rows[row]: value for row, value in entries if row < len(rows)}
            if index < len(kept):
                is_equal = describe_column(before, kept[index]) == describe_column(after, index)
                is_equal &= old_entries == self.get_kept_entries(kept[index])
                require(is_equal, f"the kept column {kept[index]} has changed")
                continue
            self.new_columns.append(NewColumn(*describe_column(after, index), old_entries))
        after_rows = after.list_rows()
        for row, new_row in zip(rows, after_rows, strict=False):
            sides = self.rows[row].lower, self.rows[row].upper
            require(sides == (new_row.lower, new_row.upper), f"the kept row {row} has other sides")
        indices = [*kept, *range(self.first_column, self.first_column + len(self.new_columns))]
        self.new_rows = [
            Row(row.lower, row.upper, {indices[key]: value for key, value in row.entries.items()})
            for row in after_rows[len(rows) :]
        ]

    def get_kept_entries(self, column: int) -> dict[int, float]:
        entries = self.model.columns[column]
        return {row: value for row, value in entries if row not in self.removed_rows}

    def require_integer_columns(self) -> None:
        is_plain = all(column.is_integer and column.lower == 0 for column in self.new_columns)
        require(is_plain, "a new column is no integer from 0")

    def require_new_rows(self, expected_rows: list[Row]) -> None:
        require(len(expected_rows) == len(self.new_rows), "the number of new rows is wrong")
        for index, (expected, actual) in enumerate(zip(expected_rows, self.new_rows, strict=True)):
            require(expected == actual, f"the new row {index} does not follow from the proof")


def describe_column(model: Model, column: int) -> tuple[float, float, float, bool]:
    box = model.box
    return model.costs[column], box.lower[column], box.upper[column], model.is_integer[column]


def read_unit_row(row: Row) -> bool:
    """Requires that `row` limits the sum of its columns to 1. Returns whether it admits 0."""
    values = set(row.entries.values())
    require(len(values) == 1, "the row of a source or sink has unequal coefficients")
    value = values.pop()
    lower, upper = (row.lower, row.upper) if value > 0 else (-row.upper, -row.lower)
    is_unit = upper == abs(value) and (lower == upper or lower <= 0)
    require(is_unit, "the row of a source or sink does not limit the flow to 1")
    return lower != upper


class Network:
    """Confirms that the rows of `record` describe an acyclic flow of at most 1 from node 0."""

    def __init__(self, rewrite: Rewrite, record: JsonObject) -> None:
        model, rows, source_row = rewrite.model, rewrite.rows, record["source_row"]
        self.sink = len(record["node_rows"]) + 1
        if source_row is None:
            self.is_optional, tails = True, {record["source_column"]: 0}
            require(model.box.upper[record["source_column"]] <= 1, "the source arc can exceed 1")
        else:
            self.is_optional = read_unit_row(rows[source_row])
            tails = dict.fromkeys(rows[source_row].entries, 0)
        heads = dict[int, int]()
        for node, index in enumerate(record["node_rows"], 1):
            row = rows[index]
            incoming = {row.entries[column] for column in row.entries if column in tails}
            outgoing = {-row.entries[column] for column in row.entries if column not in tails}
            is_node = row.lower == row.upper == 0 and len(incoming) == 1 and incoming == outgoing
            require(is_node and heads.keys().isdisjoint(row.entries), f"row {index} is no node")
            for column in row.entries:
                (heads if column in tails else tails)[column] = node
        if record["sink_row"] is not None:
            row = rows[record["sink_row"]]
            self.is_optional &= read_unit_row(row)
            require(row.entries.keys() == tails.keys() - heads.keys(), "the sink has other arcs")
        self.rows = {source_row, *record["node_rows"], record["sink_row"]} - {None}
        #: The tail and the head of each column, in ascending order of the tail.
        self.arcs = {column: (tail, heads.get(column, self.sink)) for column, tail in tails.items()}
        require(all(model.box.lower[column] >= 0 for column in tails), "an arc can be negative")


def require_binary_columns(model: Model, columns: set[int]) -> None:
    """For columns that cannot exceed 1."""
    for column in columns:
        _, lower, upper, is_integer = describe_column(model, column)
        has_value = lower <= 0 <= upper or lower <= 1 <= upper
        require(is_integer and lower >= 0 and has_value, f"column {column} is not binary")
