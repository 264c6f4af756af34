"""A model as HiGHS reads it, with an independent feasibility check and a MIP solve of one box."""

import math
import re
import sys
import tempfile
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from decimal import Decimal
from fractions import Fraction
from pathlib import Path

import highspy

from .export import AuditError, require

#: How often presolve may round a term on its way into the objective constant.
ROUNDING_COUNT = 64
#: Presolve makes no substitution that adds a larger term to the objective constant.
MAX_SUBSTITUTED_TERM = 1e12
#: HiGHS drops the coefficients up to this magnitude, under any option.
MAX_DROPPED_COEFFICIENT = 1e-12
HIGHS_TOLERANCE = 1e-8
#: Up to this coefficient, HiGHS's tolerance for a row hides a change of the column by 0.01.
MAX_TINY_COEFFICIENT = 1e-6
#: An MPS file denotes infinity by this magnitude, or a larger one.
MIN_INFINITE_SIDE = 1e20

#: A column, a row and their coefficient.
Entry = tuple[int, int, float]


@dataclass(frozen=True)
class Box:
    lower: list[float]
    upper: list[float]

    def is_empty(self) -> bool:
        return any(lower > upper for lower, upper in zip(self.lower, self.upper, strict=True))


@dataclass(frozen=True)
class SolveResult:
    """No point of the box is below `bound`. `values` is the best point found, if any."""

    bound: float
    values: list[float] | None
    is_unbounded: bool = False


@dataclass(frozen=True)
class Row:
    lower: float
    upper: float
    #: The coefficients by column.
    entries: dict[int, float]


@dataclass(frozen=True)
class Tolerance:
    """A row may be violated by `absolute`, plus `relative` of its inexact terms."""

    absolute: float
    relative: float = 0.0
    #: Whether terms of integer columns are exact, and a row of only such terms has no tolerance.
    are_integer_terms_exact: bool = True
    #: Whether `absolute` shrinks for a row with a coefficient up to `MAX_TINY_COEFFICIENT`.
    #: It would otherwise admit a large change of that column.
    is_scaled: bool = False

    def compute_row_limit(self, inexact_magnitude: float, min_coefficient: float) -> float:
        if self.is_scaled and min_coefficient <= MAX_TINY_COEFFICIENT:
            rounding_error = SOLUTION_TOLERANCE.relative * inexact_magnitude
            return min(self.absolute, self.absolute * min_coefficient + rounding_error)
        return self.absolute + self.relative * inexact_magnitude


#: Only rounding error. The epsilon covers the difference between a value and its shortest decimal.
SOLUTION_TOLERANCE = Tolerance(1e-11, 1e-15 + sys.float_info.epsilon)
#: Before format version 3, an export has the sides of the file instead of the canonical ones.
LITERAL_MODEL_TOLERANCE = Tolerance(1e-6, 2 * sys.float_info.epsilon, are_integer_terms_exact=False)


def create_highs() -> highspy.Highs:
    highs = highspy.Highs()
    highs.silent()
    highs.setOptionValue("small_matrix_value", MAX_DROPPED_COEFFICIENT)
    highs.setOptionValue("large_matrix_value", math.inf)
    return highs


def list_dropped_entries(mps_text: str, lp: highspy.HighsLp) -> list[Entry]:
    columns = {name: index for index, name in enumerate(lp.col_names_)}
    rows = {name: index for index, name in enumerate(lp.row_names_)}
    section = re.split(r"\n(?! )", mps_text.partition("\nCOLUMNS\n")[2])[0]
    lines = re.findall(r"(?m)^ +([^ \n]+) +([^ \n]+) +(-?(?:0\.0{11}\d+|[\d.]+e-\d+))$", section)
    return [
        (columns[column], rows[row], float(value))
        for column, row, value in lines
        if row in rows and abs(float(value)) <= MAX_DROPPED_COEFFICIENT
    ]


def count_digits(value: float) -> int:
    return len(Decimal(str(value)).normalize().as_tuple().digits)


def add_range(side: float, width: float) -> float:
    """Adds decimals, unless a number of over 15 digits and a shorter sum show binary arithmetic."""
    decimal_sum, binary_sum = float(Fraction(str(side)) + Fraction(str(width))), side + width
    terms = (term for term in (side, width) if term % 1 and count_digits(term) > sys.float_info.dig)
    is_near = abs(binary_sum - decimal_sum) <= sys.float_info.epsilon * sum(map(abs, terms))
    is_binary = is_near and count_digits(binary_sum) < count_digits(decimal_sum)
    return binary_sum if is_binary else decimal_sum


def compute_gcd(values: Sequence[Fraction]) -> Fraction:
    denominator = math.lcm(*(value.denominator for value in values))
    return Fraction(math.gcd(*(int(value * denominator) for value in values)), denominator)


def split_section(mps_text: str, name: str) -> list[list[str]]:
    """Returns the fields of each line of the section `name`."""
    section = re.split(r"\n(?! )", mps_text.partition(f"\n{name}\n")[2])[0]
    return [line.strip(" ").split(" ") for line in re.sub(" +", " ", section).split("\n") if line]


def correct_ranges(mps_text: str, lp: highspy.HighsLp) -> None:
    """HiGHS adds a row's side and width in binary, so that 6.1 + 2.3 is below 8.4."""
    widths = {name: abs(float(width)) for _, name, width in split_section(mps_text, "RANGES")}
    if not widths:
        return
    kinds = {name: kind for kind, name in split_section(mps_text, "ROWS")}
    lower, upper = list(lp.row_lower_), list(lp.row_upper_)
    for row, name in enumerate(lp.row_names_):
        if name in widths and math.isfinite(lower[row] + upper[row]):
            if kinds[name] == "G":
                upper[row] = add_range(lower[row], widths[name])
            elif kinds[name] == "L":
                lower[row] = add_range(upper[row], -widths[name])
    lp.row_lower_, lp.row_upper_ = lower, upper


def read_model(mps_text: str) -> "Model":
    highs = create_highs()
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "model.mps")
        path.write_text(mps_text, encoding="utf-8")
        is_read = highs.readModel(str(path)) != highspy.HighsStatus.kError
    require(is_read, "HiGHS cannot read a model of the export")
    lp = highs.getLp()
    correct_ranges(mps_text, lp)
    return Model(lp, list_dropped_entries(mps_text, lp))


def read_presolved_model(mps_text: str) -> "Model":
    model = read_model(mps_text)
    is_ordered = all(name == f"c{index}" for index, name in enumerate(model.names))
    require(is_ordered and model.sign == 1, "the presolved model must minimize over c0, c1, ...")
    return model


class Model:
    """Minimizes `costs * x + offset`. `sign` is -1 if the file maximizes the negative."""

    def __init__(self, lp: highspy.HighsLp, dropped_entries: list[Entry]) -> None:
        self._lp, self._dropped_entries = lp, dropped_entries
        self.sign = -1 if lp.sense_ == highspy.ObjSense.kMaximize else 1
        self.costs = [self.sign * float(cost) for cost in lp.col_cost_]
        self.offset: float = self.sign * lp.offset_
        lp.sense_, lp.col_cost_, lp.offset_ = highspy.ObjSense.kMinimize, self.costs, self.offset
        self.names: list[str] = list(lp.col_names_)
        self.box = Box(list(lp.col_lower_), list(lp.col_upper_))
        self.is_integer = [kind == highspy.HighsVarType.kInteger for kind in lp.integrality_]
        self.is_integer = self.is_integer or [False] * len(self.names)
        self.row_names: list[str] = list(lp.row_names_)
        self.row_box = Box(list(lp.row_lower_), list(lp.row_upper_))
        starts, rows, values = lp.a_matrix_.start_, lp.a_matrix_.index_, lp.a_matrix_.value_
        self.columns: list[list[tuple[int, float]]] = [
            [(rows[entry], values[entry]) for entry in range(starts[index], starts[index + 1])]
            for index in range(len(self.names))
        ]
        for column, row, coefficient in dropped_entries:
            self.columns[column].append((row, coefficient))
        terms = zip(self.costs, self.box.lower, self.box.upper, strict=True)
        numbers = [cost for cost, low, high in terms if abs(cost) * (high - low) > HIGHS_TOLERANCE]
        numbers += (value for column in self.columns for _, value in column)
        self.has_tiny_number = any(abs(number) <= MAX_TINY_COEFFICIENT for number in numbers)
        #: HiGHS can prove a false bound for any model. The first timeout clears this.
        self.needs_exact_search = True
        tightened = self._tighten_row_sides()
        lp.row_lower_, lp.row_upper_ = tightened.lower, tightened.upper

    def _tighten_row_sides(self) -> Box:
        """Returns row sides for HiGHS that admit the same exact points as `row_box`.

        A row of integer columns and fixed continuous ones can exclude an activity by less than
        `HIGHS_TOLERANCE`. Its side then moves halfway to the next attainable activity.
        """
        lower, upper = list(self.row_box.lower), list(self.row_box.upper)
        fixed_values = {
            column: Fraction(str(value))
            for column, value in enumerate(self.box.lower)
            if not self.is_integer[column] and value == self.box.upper[column]
        }
        for index, row in enumerate(self.list_rows() if fixed_values else []):
            fixed_columns = row.entries.keys() & fixed_values.keys()
            free_columns = row.entries.keys() - fixed_columns
            if not fixed_columns or not all(self.is_integer[column] for column in free_columns):
                continue
            terms = {column: Fraction(str(value)) for column, value in row.entries.items()}
            offset = sum(terms[column] * fixed_values[column] for column in fixed_columns)
            step = compute_gcd([terms[column] for column in free_columns])
            if step and math.isfinite(row.lower):
                count = math.ceil((Fraction(str(row.lower)) - offset) / step)
                lower[index] = max(row.lower, float(offset + count * step - step / 2))
            if step and math.isfinite(row.upper):
                count = math.floor((Fraction(str(row.upper)) - offset) / step)
                upper[index] = min(row.upper, float(offset + count * step + step / 2))
        return Box(lower, upper)

    def list_rows(self) -> list[Row]:
        sides = zip(self.row_box.lower, self.row_box.upper, strict=True)
        rows = [Row(lower, upper, {}) for lower, upper in sides]
        for column, entries in enumerate(self.columns):
            for row, coefficient in entries:
                rows[row].entries[column] = coefficient
        return rows

    def create_submodel(self, costs: dict[int, float], box: Box, rows: list[Row]) -> "Model":
        """Returns the model of `rows`, over the columns that occur in them or in `costs`."""
        columns = sorted(set(costs).union(*(row.entries for row in rows)))
        indices = {column: index for index, column in enumerate(columns)}
        highs = create_highs()
        for index, column in enumerate(columns):
            highs.addCol(costs.get(column, 0.0), box.lower[column], box.upper[column], 0, [], [])
            highs.passColName(index, self.names[column])
            if self.is_integer[column]:
                highs.changeColIntegrality(index, highspy.HighsVarType.kInteger)
        for index, row in enumerate(rows):
            row_indices, values = [indices[column] for column in row.entries], row.entries.values()
            highs.addRow(row.lower, row.upper, len(row_indices), row_indices, list(values))
            highs.passRowName(index, f"r{index}")
        highs.ensureColwise()
        dropped_entries = [
            (indices[column], index, coefficient)
            for index, row in enumerate(rows)
            for column, coefficient in row.entries.items()
            if 0 < abs(coefficient) <= MAX_DROPPED_COEFFICIENT
        ]
        return Model(highs.getLp(), dropped_entries)

    def compute_objective(self, values: Sequence[float]) -> float:
        """Returns the objective of the decimal data, in which large costs cancel exactly."""
        pairs = [(self.offset, 1.0), *zip(self.costs, values, strict=True)]
        terms = (
            Fraction(str(cost)) * Fraction(str(value)) for cost, value in pairs if cost * value
        )
        return float(sum(terms))

    def compute_text_error(self, values: Sequence[float]) -> float:
        """Returns by how much the objective can differ between binary values and their text."""
        terms = zip(self.costs, values, strict=True)
        return math.fsum(
            abs(cost * float(Fraction(str(value)) - Fraction(value)))
            for cost, value in terms
            if cost * value
        )

    def has_integral_objective(self) -> bool:
        pairs = [(self.offset, True), *zip(self.costs, self.is_integer, strict=True)]
        return all(cost == 0 or (is_integer and cost % 1 == 0) for cost, is_integer in pairs)

    def estimate_constant_error(
        self, presolved: "Model", solution: str | None, time_limit_seconds: float
    ) -> float:
        """Returns the rounding error of the terms that presolve moved into the objective constant.

        The export has no column map, so a column counts as removed if `presolved` has fewer
        columns of its cost. A fixed column has its value in `solution`. Without one, it has that
        value in the best point of HiGHS, and is otherwise assumed at its bound of lower cost.
        """
        removed_costs = Counter(self.costs) - Counter(presolved.costs)
        if solution is None:
            values = self.solve_box(self.box, math.inf, time_limit_seconds).values
        else:
            values = self.parse_solution(solution)
        magnitude = abs(self.offset)
        for index, cost in enumerate(self.costs):
            if cost in removed_costs:
                value = (values or (self.box.lower if cost > 0 else self.box.upper))[index]
                fixed_term = abs(cost * value) if math.isfinite(value) else 0.0
                magnitude += max(fixed_term, self._estimate_substituted_term(index))
        # Each addition of a term also rounds the sum.
        return (ROUNDING_COUNT + removed_costs.total()) * sys.float_info.epsilon * magnitude

    def _estimate_substituted_term(self, index: int) -> float:
        """Returns the largest term from complementing column `index` or solving a row for it."""
        constants = [1.0]
        for row, coefficient in self.columns[index]:
            sides = self.row_box.lower[row], self.row_box.upper[row]
            constants += [side / coefficient for side in sides]
        terms = (abs(self.costs[index] * constant) for constant in constants)
        return max((term for term in terms if term <= MAX_SUBSTITUTED_TERM), default=0.0)

    def find_violation(self, values: Sequence[float], tolerance: Tolerance) -> str | None:
        """Describes a violated bound, integrality or row, if any. Rows are summed in decimal."""
        activities = [Fraction(0)] * len(self.row_names)
        inexact_magnitudes: dict[int, float] = {}
        min_coefficients = [math.inf] * len(self.row_names)
        for index, value in enumerate(values):
            is_integer = self.is_integer[index]
            is_exact = is_integer and tolerance.are_integer_terms_exact
            margin = 0.0 if is_exact else tolerance.absolute
            lower, upper = self.box.lower[index] - margin, self.box.upper[index] + margin
            if (is_integer and value != round(value)) or not lower <= value <= upper:
                return f"{self.names[index]} = {value} is outside its domain"
            for row, coefficient in self.columns[index]:
                min_coefficients[row] = min(min_coefficients[row], abs(coefficient))
                if value:
                    activities[row] += Fraction(str(coefficient)) * Fraction(str(value))
                if not is_exact:
                    term = 0.0 if is_integer and coefficient % 1 == 0 else coefficient * value
                    inexact_magnitudes[row] = inexact_magnitudes.get(row, 0.0) + abs(term)
        for row, (name, activity) in enumerate(zip(self.row_names, activities, strict=True)):
            lower, upper, limit = self.row_box.lower[row], self.row_box.upper[row], 0.0
            if row in inexact_magnitudes or not tolerance.are_integer_terms_exact:
                limit = tolerance.compute_row_limit(
                    inexact_magnitudes.get(row, 0.0), min_coefficients[row]
                )
            for side, sign in (lower, -1), (upper, 1):
                if math.isfinite(side) and float(sign * (activity - Fraction(str(side)))) > limit:
                    return f"row {name} has activity {float(activity)}, outside [{lower}, {upper}]"
        return None

    def parse_solution(self, text: str) -> list[float]:
        indices = {name: index for index, name in enumerate(self.names)}
        values = [0.0] * len(self.names)
        for line in text.split("\n"):
            name, _, value = line.rpartition(" ")
            # Earlier versions replaced the spaces of a name only in the MPS text.
            name = re.sub("[\0- ]", "_", name)
            if name in indices:
                values[indices[name]] = float(value)
            elif line.strip() and not line.startswith(("#", "=obj=")):
                raise AuditError(f"the solution names the unknown variable {name}")
        return values

    def solve_box(self, box: Box, cutoff: float, time_limit_seconds: float) -> SolveResult:
        """Minimizes over `box`, ignoring points at or above `cutoff`."""
        if box.is_empty():
            return SolveResult(math.inf, None)
        if not self.names:
            is_feasible = self.find_violation([], SOLUTION_TOLERANCE) is None
            return SolveResult(self.offset, []) if is_feasible else SolveResult(math.inf, None)
        highs = create_highs()
        options = {
            "threads": 1,
            "time_limit": time_limit_seconds,
            "mip_rel_gap": 0.0,
            "mip_abs_gap": 0.0,
            "mip_feasibility_tolerance": HIGHS_TOLERANCE,
            "primal_feasibility_tolerance": HIGHS_TOLERANCE,
        }
        if any(self.is_integer):
            options["objective_bound"] = cutoff
        for name, value in options.items():
            highs.setOptionValue(name, value)
        self._lp.col_lower_, self._lp.col_upper_ = box.lower, box.upper
        highs.passModel(self._lp)
        highs.run()
        status, info = highs.getModelStatus(), highs.getInfo()
        values = None
        if info.primal_solution_status == highspy.SolutionStatus.kSolutionStatusFeasible:
            pairs = zip(highs.getSolution().col_value, self.is_integer, strict=True)
            values = [float(round(value)) if is_integer else value for value, is_integer in pairs]
        dropped_activity = sum(
            abs(coefficient) * max(-box.lower[column], box.upper[column])
            for column, _, coefficient in self._dropped_entries
        )
        if dropped_activity > HIGHS_TOLERANCE:
            return SolveResult(-math.inf, values)
        if status == highspy.HighsModelStatus.kOptimal:
            return SolveResult(min(cutoff, info.objective_function_value), values)
        if status in (
            highspy.HighsModelStatus.kInfeasible,
            highspy.HighsModelStatus.kObjectiveBound,
        ):
            return SolveResult(cutoff, None)
        if "Unbounded" in status.name:
            return SolveResult(-math.inf, values, is_unbounded=True)
        has_bound = status == highspy.HighsModelStatus.kTimeLimit and any(self.is_integer)
        return SolveResult(min(cutoff, info.mip_dual_bound) if has_bound else -math.inf, values)
