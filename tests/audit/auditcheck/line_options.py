"""Confirms that binary options replace a line and its cars one to one."""

import math
from fractions import Fraction

from .claims import Check
from .decimals import convert_decimal, scale_row
from .export import JsonObject, require
from .model import Model, Row
from .rewrite import Rewrite, describe_column


def list_checks(before: Model, after: Model, proof: JsonObject) -> list[Check]:
    rewrite, lines = Rewrite(before, after, proof), proof["details"]
    columns = sorted(line[name] for line in lines for name in ("switch", "cars"))
    require(columns == sorted(rewrite.removed_columns), "the lines are not the removed columns")
    require({line["row"] for line in lines} == rewrite.removed_rows, "a removed row has no line")
    expected_rows, option_count = list[Row](), 0
    for line in lines:
        switch, cars = line["switch"], line["cars"]
        car_counts = list_car_counts(rewrite, line["row"], switch, cars)
        options = rewrite.new_columns[option_count : option_count + len(car_counts)]
        require(len(options) == len(car_counts), f"line {switch} lacks an option")
        switch_terms, car_terms = (
            convert_terms(before.costs[column], rewrite.get_kept_entries(column))
            for column in (switch, cars)
        )
        for count, option in zip(car_counts, options, strict=True):
            keys = switch_terms.keys() | car_terms.keys()
            sums = {key: switch_terms.get(key, 0) + count * car_terms.get(key, 0) for key in keys}
            expected = {key: value for key, value in sums.items() if value}
            is_equal = option.upper == 1 and convert_terms(option.cost, option.entries) == expected
            require(is_equal, f"the option of line {switch} with {count} cars is not their sum")
        first_column = rewrite.first_column + option_count
        entries = dict.fromkeys(range(first_column, first_column + len(options)), 1.0)
        expected_rows.append(Row(-math.inf, 1.0, entries))
        option_count += len(options)
    require(option_count == len(rewrite.new_columns), "a new column is no option")
    rewrite.require_integer_columns()
    rewrite.require_new_rows(expected_rows)
    return []


def convert_terms(cost: float, entries: dict[int, float]) -> dict[int, Fraction]:
    """The cost gets the row -1."""
    return {row: convert_decimal(value) for row, value in (entries | {-1: cost}).items() if value}


def list_car_counts(rewrite: Rewrite, row: int, switch: int, cars: int) -> range:
    """Returns the values of `cars` at `switch` = 1. At `switch` = 0, it has to be 0."""
    entries, lower, upper = scale_row(rewrite.rows[row])
    sign = 1 if entries.get(cars, 0) > 0 else -1
    _, cars_lower, cars_upper, is_integer = describe_column(rewrite.model, cars)
    is_line = (
        entries.keys() == {switch, cars}
        and sorted([sign * lower, sign * upper]) == [-math.inf, 0]
        and sign * entries[switch] < 0
        and describe_column(rewrite.model, switch)[1:] == (0, 1, True)
        and (cars_lower, is_integer) == (0, True)
    )
    require(is_line, f"row {row} does not limit the cars of a binary line")
    return range(math.floor(min(cars_upper, abs(entries[switch]) // abs(entries[cars]))) + 1)
