"""The rule of docs/user/guarantees.md, Relaxed rows: the side from which a violation is charged."""

import math
from collections import defaultdict
from collections.abc import Collection
from dataclasses import replace

from gmpy2 import mpq

from oracle.feasibility import find_violations
from oracle.model import INFINITY, Model, Rational, Row, Values, parse_number
from oracle.search import Interval

MAX_PARTIAL_SUM_COUNT = 1000
ALLOWANCE_RESOLUTION = 1000
MAX_INTEGER = 2**53

Bounds = dict[str, Interval]


def list_bounds(model: Model) -> Bounds:
    return {
        name: (min(column.lower, 0), max(column.upper, 0))
        if column.is_semicontinuous
        else (column.lower, column.upper)
        for name, column in model.columns.items()
    }


def negate_row(row: Row) -> Row:
    return Row(-row.upper, -row.lower, {name: -value for name, value in row.terms.items()})


def merge_intervals(intervals: list[Interval], distance: Rational) -> list[Interval]:
    merged: list[Interval] = []
    for lower, upper in sorted(intervals):
        if merged and lower - merged[-1][1] <= distance:
            merged[-1] = (merged[-1][0], max(merged[-1][1], upper))
        else:
            merged.append((lower, upper))
    return merged


def find_largest_activity(terms: Values, bounds: Bounds, low: Rational, high: Rational) -> Rational:
    """Returns the largest activity from `low` to `high`, or `high` if the sums are too many."""
    counts: dict[Rational, list[int]] = defaultdict(lambda: [0, 0])
    for name, value in terms.items():
        limits = [max(-MAX_INTEGER, min(bound, MAX_INTEGER)) for bound in bounds[name]]
        for index, count in enumerate(sorted(int(x if value > 0 else -x) for x in limits)):
            counts[abs(value)][index] += count
    sums = [(mpq(0), mpq(0))]
    for value in sorted(counts, reverse=True):
        least_count, largest_count = counts.pop(value)
        least_rest, largest_rest = (sum(a * n[end] for a, n in counts.items()) for end in (0, 1))
        extended: list[Interval] = []
        for lower, upper in sums:
            first = max(least_count, math.ceil((low - upper - largest_rest) / value))
            last = min(largest_count, math.floor((high - lower - least_rest) / value))
            if len(extended) + last - first >= MAX_PARTIAL_SUM_COUNT:
                return high
            extended += [(lower + n * value, upper + n * value) for n in range(first, last + 1)]
        sums = merge_intervals(extended, (high - low) / ALLOWANCE_RESOLUTION)
    return sums[-1][1] if sums else low


def find_integer_side(row: Row, bounds: Bounds, literal_side: Rational) -> Rational:
    """Returns the charged upper side of the canonical `row`, which has only integer columns."""
    if not row.terms or row.upper <= literal_side:
        return row.upper
    scale = math.lcm(*(value.denominator for value in row.terms.values()))
    step = mpq(math.gcd(*(int(value * scale) for value in row.terms.values())), scale)
    activity = find_largest_activity(row.terms, bounds, literal_side, row.upper)
    side = max(literal_side, min(activity, math.floor(row.upper / step) * step))
    stored = parse_number(side)
    return stored if stored >= side else parse_number(math.nextafter(float(side), math.inf))


def compute_slack(row: Row, bounds: Bounds) -> Rational:
    """Returns the upper side of `row` minus its least activity."""
    least_bounds = {name: bounds[name][value < 0] for name, value in row.terms.items()}
    if max(map(abs, [row.upper, *least_bounds.values()])) >= INFINITY:
        return INFINITY
    return row.upper - sum(value * least_bounds[name] for name, value in row.terms.items())


def propagate_hard_rows(model: Model, relaxed_names: Collection[str]) -> Bounds:
    """Returns the bounds after one pass over the other rows."""
    bounds = list_bounds(model)
    hard_rows = [row for name, row in model.rows.items() if name not in relaxed_names]
    for row in (side for x in hard_rows if not x.indicator for side in (negate_row(x), x)):
        slack = compute_slack(row, bounds)
        for name, value in row.terms.items() if slack < INFINITY else []:
            (lower, upper), step = bounds[name], slack / abs(value)
            step = math.floor(step) if model.columns[name].is_integer else step
            is_upper = value > 0
            bounds[name] = (
                (lower, min(upper, lower + step)) if is_upper else (max(lower, upper - step), upper)
            )
    return bounds


def compute_excess(row: Row, values: Values) -> tuple[Rational, Rational]:
    """Returns the activity of `row` minus its upper side, and the rounding error of `values`."""
    terms = [value * values.get(name, 0) for name, value in row.terms.items()]
    return sum(terms) - row.upper, mpq("1e-11") + sum(map(abs, terms)) / 10**15


def violates_rows_exactly(
    unfixed: Model,
    canonical: Model,
    relaxed_names: Collection[str],
    values: Values,
    stated_count: int | None,
) -> bool:
    """Returns whether `values` miss a relaxed row, and either need the fixings' allowance in none
    or miss at most `stated_count`."""
    violations = []
    for name in relaxed_names:
        rows = [unfixed.rows[name], canonical.rows[name]]
        if rows[0].indicator and values.get(rows[0].indicator[0], 0) != rows[0].indicator[1]:
            continue
        for unfixed_row, row in (rows, map(negate_row, rows)):
            excess, error = compute_excess(unfixed_row, values)
            violations += [compute_excess(row, values)[0]] if excess > error else []
    return min(violations, default=0) > 0 or 0 < len(violations) <= (stated_count or 0)


def pin_fixed_values(
    model: Model, relaxed_names: Collection[str], fixings: Values, solution: Values
) -> Model:
    """Returns `model` without the moves of `fixings`, if `solution` violates only relaxed rows."""
    hard_rows = {name: row for name, row in model.rows.items() if name not in relaxed_names}
    if find_violations(replace(model, rows=hard_rows), solution):
        return model
    pinned = {
        name: replace(model.columns[name], lower=value, upper=value)
        for name, value in fixings.items()
    }
    return replace(model, columns=model.columns | pinned)


def set_charged_sides(
    literal: Model,
    unfixed: Model,
    canonical: Model,
    relaxed_names: Collection[str],
    fixings: Values,
    fixed_solution: Values | None,
    stated_count: int | None,
) -> Model:
    """Returns `canonical` with the sides of the charges. `unfixed` is the same without `--fix`,
    and `fixed_solution` is the point of a fix file that is a whole solution."""
    unfixed_bounds, bounds = (propagate_hard_rows(x, relaxed_names) for x in (unfixed, canonical))
    is_exact = fixed_solution is not None and violates_rows_exactly(
        unfixed, canonical, relaxed_names, fixed_solution, stated_count
    )

    def find_upper_side(literal_row: Row, unfixed_row: Row, row: Row) -> Rational:
        is_widened = row.upper != unfixed_row.upper
        if is_widened and not is_exact and compute_slack(row, bounds) >= 0:
            return row.upper
        if all(unfixed.columns[name].is_integer for name in row.terms):
            return find_integer_side(unfixed_row, unfixed_bounds, literal_row.upper)
        if is_widened and is_exact and fixed_solution is not None:
            excess, error = compute_excess(unfixed_row, fixed_solution)
            return unfixed_row.upper + (excess if 0 < excess <= error else 0)
        return unfixed_row.upper

    rows = dict(canonical.rows)
    for name in relaxed_names:
        versions = [model.rows[name] for model in (literal, unfixed, canonical)]
        lower = -find_upper_side(*map(negate_row, versions))
        rows[name] = replace(rows[name], lower=lower, upper=find_upper_side(*versions))
    charged = replace(canonical, rows=rows)
    if is_exact and fixed_solution is not None:
        return pin_fixed_values(charged, relaxed_names, fixings, fixed_solution)
    return charged
