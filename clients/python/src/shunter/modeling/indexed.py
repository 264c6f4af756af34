"""The methods of `Model` that address columns and rows by index, as highspy does."""

from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from ..output_files import write_file
from ..types import Result, StrPath, encode_assignment
from .attributes import store_values
from .core import ModelCore
from .expressions import Var, get_handle_ids
from .model_attributes import get_objective, set_model_attribute
from .mps import MpsWriter
from .parameters import convert_option
from .reading import read_model
from .snapshot import Snapshot
from .solution import BasisStatus, UnavailableError
from .storage import Table, derive_sense
from .validation import (
    Indices,
    Vector,
    convert_coefficient,
    convert_indices,
    convert_lower,
    convert_upper,
    convert_vector,
    create_input_error,
)

# By `HighsVarType`.
INTEGRALITY_TYPES = "CISN"


class SolutionArrays(NamedTuple):
    """The duals are None unless the solve has them."""

    col_value: Vector
    row_value: Vector
    col_dual: Vector | None
    row_dual: Vector | None


class Basis(NamedTuple):
    col_status: list[BasisStatus]
    row_status: list[BasisStatus]


def select_ids(table: Table, count: int, indices: Any) -> list[int]:
    ids: list[int] = table.get_ids()[
        convert_indices("indices", indices, len(table), count)
    ].tolist()
    return ids


def convert_limits(count: int, lower: Any, upper: Any) -> tuple[Vector, Vector]:
    return (
        convert_vector(convert_lower, "lower", lower, (count,)),
        convert_vector(convert_upper, "upper", upper, (count,)),
    )


def convert_terms(table: Table, count: int, indices: Any, values: Any) -> dict[int, float]:
    """Convert one sparse vector. For a short one, this is faster than NumPy."""
    if not len(indices) == len(values) == count:
        raise create_input_error(
            f"indices has {len(indices)} elements and values {len(values)}; expected {count}"
        )
    terms = {
        table.get_id("an index", index): convert_coefficient("a value", value)
        for index, value in zip(indices, values, strict=True)
    }
    if len(terms) < count:
        raise create_input_error("indices has one index twice")
    return terms


def convert_entries(
    table: Table, vector_count: int, entry_count: int, starts: Any, indices: Any, values: Any
) -> tuple[Indices, Indices, Vector]:
    """Convert compressed vectors. Return the vector, the id in `table` and the value by entry."""
    indices = convert_indices("indices", indices, len(table), entry_count)
    values = convert_vector(convert_coefficient, "values", values, (entry_count,))
    if not entry_count:
        return indices, indices, values
    # SciPy's `indptr` has one more element.
    starts = convert_indices("starts", starts, entry_count + 1)
    starts = np.append(starts, entry_count) if len(starts) == vector_count else starts
    lengths = np.diff(starts)
    if (
        len(lengths) != vector_count
        or starts[0]
        or starts[-1] != entry_count
        or (lengths < 0).any()
    ):
        raise create_input_error(f"starts must be {vector_count} ascending offsets, from 0")
    vectors = np.repeat(np.arange(vector_count), lengths)
    if not np.diff(np.sort(vectors * len(table) + indices)).all():
        raise create_input_error("indices has one index twice in a vector")
    return vectors, table.get_ids()[indices], values


class IndexedModel:
    def __init__(self, core: ModelCore, options: dict[str, Any]) -> None:
        self._core = core
        self._solve_options: dict[str, Any] = {}
        for name, value in options.items():
            self.setOptionValue(name, value)

    def setOptionValue(self, name: str, value: Any) -> None:
        self._solve_options.update(convert_option(name, value))

    def _run_solve(self, arguments: dict[str, Any]) -> None:
        options = dict(self._solve_options)
        for name, value in arguments.items():
            options.update(convert_option(name, value))
        if options.get("cluster") is not None and options.get("threads") is not None:
            options["max_threads"] = options.pop("threads")
        for name in ("start", "fix"):
            if isinstance(values := options.get(name), dict) and any(
                isinstance(key, Var) for key in values
            ):
                labels = Snapshot(self._core).column_labels_by_id
                ids = get_handle_ids(self._core, Var, name, values)
                options[name] = dict(zip(map(labels.get, ids), values.values(), strict=True))
        with self._core.open_solve(options, adds_duals=True):
            pass

    def run(self) -> None:
        """Solve with the options of the model."""
        self._run_solve({})

    def solve(self, **options: Any) -> Result:
        """Solve with further `options` of `shunter.solve`, and return what that returns."""
        self._run_solve(options)
        return self.result

    @property
    def result(self) -> Result:
        """The outcome of the last solve, with the status fields and the values by name."""
        return self._core.get_solution().result

    def readModel(self, path: StrPath, format: str | None = None) -> None:
        """Replace the model with that of a file. The options stay."""
        self._core = read_model(path, format, self._solve_options.get("executable"))

    def writeModel(self, path: StrPath) -> None:
        """Write the model to a `.mps` file or its solution to a `.sol` file, also with `.gz`."""
        suffix = Path(Path(path).name.removesuffix(".gz")).suffix.lower()
        if suffix == ".mps":
            write_file(path, MpsWriter(Snapshot(self._core)).format_file())
        elif suffix != ".sol":
            raise create_input_error(f"cannot write {path}; expected the suffix .mps or .sol")
        elif (values := self.result.values) is None:
            raise UnavailableError(f"cannot write {path}: the model has no solution")
        else:
            write_file(path, encode_assignment(values, keeps_header=True).decode())

    def getNumCol(self) -> int:
        return len(self._core.columns)

    def getNumRow(self) -> int:
        return len(self._core.rows)

    def getNumNz(self) -> int:
        return len(self._core.get_matrix().values)

    def addCol(
        self, cost: float, lower: float, upper: float, count: int, indices: Any, values: Any
    ) -> None:
        core = self._core
        terms = convert_terms(core.rows, count, indices, values)
        bounds = convert_lower("lower", lower), convert_upper("upper", upper)
        column = core.add_column(*bounds, convert_coefficient("cost", cost), "C", "")
        core.set_entries(terms.keys(), [column] * len(terms), terms.values())

    def addRow(self, lower: float, upper: float, count: int, indices: Any, values: Any) -> None:
        terms = convert_terms(self._core.columns, count, indices, values)
        sides = convert_lower("lower", lower), convert_upper("upper", upper)
        self._core.add_row(*sides, derive_sense(*sides), "", terms)

    def addCols(
        self,
        count: int,
        costs: Any,
        lower: Any,
        upper: Any,
        entry_count: int = 0,
        starts: Any = (),
        indices: Any = (),
        values: Any = (),
    ) -> None:
        core = self._core
        costs = convert_vector(convert_coefficient, "costs", costs, (count,))
        columns, rows, values = convert_entries(
            core.rows, count, entry_count, starts, indices, values
        )
        ids = core.add_columns(*convert_limits(count, lower, upper), costs, b"C" * count)
        core.set_entries(rows, ids[columns], values)

    def addRows(
        self,
        count: int,
        lower: Any,
        upper: Any,
        entry_count: int = 0,
        starts: Any = (),
        indices: Any = (),
        values: Any = (),
    ) -> None:
        core = self._core
        rows, columns, values = convert_entries(
            core.columns, count, entry_count, starts, indices, values
        )
        ids = core.add_rows(*convert_limits(count, lower, upper))
        core.set_entries(ids[rows], columns, values)

    def deleteCols(self, count: int, indices: Any) -> None:
        self._core.remove_elements(set(select_ids(self._core.columns, count, indices)), set())

    def deleteRows(self, count: int, indices: Any) -> None:
        self._core.remove_elements(set(), set(select_ids(self._core.rows, count, indices)))

    def changeCoeff(self, row: int, column: int, value: float) -> None:
        core = self._core
        ids = [core.rows.get_id("row", row)], [core.columns.get_id("column", column)]
        core.set_entries(*ids, [convert_coefficient("value", value)])

    def changeColCost(self, column: int, cost: float) -> None:
        core = self._core
        core.costs[core.columns.get_id("column", column)] = convert_coefficient("cost", cost)

    def changeColBounds(self, column: int, lower: float, upper: float) -> None:
        columns = self._core.columns
        column = columns.get_id("column", column)
        bounds = convert_lower("lower", lower), convert_upper("upper", upper)
        columns.lower[column], columns.upper[column] = bounds

    def changeRowBounds(self, row: int, lower: float, upper: float) -> None:
        sides = convert_lower("lower", lower), convert_upper("upper", upper)
        self._core.set_row_sides(self._core.rows.get_id("row", row), *sides, derive_sense(*sides))

    def changeColsCost(self, count: int, indices: Any, costs: Any) -> None:
        ids = select_ids(self._core.columns, count, indices)
        costs = convert_vector(convert_coefficient, "costs", costs, (count,))
        np.frombuffer(self._core.costs)[ids] = costs

    def changeColsBounds(self, count: int, indices: Any, lower: Any, upper: Any) -> None:
        columns = self._core.columns
        ids, bounds = select_ids(columns, count, indices), convert_limits(count, lower, upper)
        np.frombuffer(columns.lower)[ids], np.frombuffer(columns.upper)[ids] = bounds

    def changeRowsBounds(self, count: int, indices: Any, lower: Any, upper: Any) -> None:
        ids = select_ids(self._core.rows, count, indices)
        lower, upper = convert_limits(count, lower, upper)
        for row, *sides in zip(ids, lower.tolist(), upper.tolist(), strict=True):
            self._core.set_row_sides(row, sides[0], sides[1], derive_sense(*sides))

    def changeColsIntegrality(self, count: int, indices: Any, integrality: Any) -> None:
        """0 is continuous, 1 integer, 2 semicontinuous and 3 semi-integer."""
        ids = select_ids(self._core.columns, count, indices)
        codes = convert_indices("integrality", list(map(int, integrality)), 4, count).tolist()
        store_values(self._core, True, "VType", ids, [INTEGRALITY_TYPES[code] for code in codes])

    def changeObjectiveOffset(self, offset: float) -> None:
        self._core.objective_offset = convert_coefficient("offset", offset)

    def changeObjectiveSense(self, sense: int) -> None:
        """1 minimizes, and -1 maximizes."""
        set_model_attribute(self._core, "ModelSense", sense)

    def getModelStatus(self) -> str:
        """Return the status of a job, such as `optimal`, or `loaded` before the first solve."""
        return self._core.solution.job.status if self._core.solution else "loaded"

    def getObjectiveValue(self) -> float:
        return get_objective(self._core)

    def getSolution(self) -> SolutionArrays:
        solution = self._core.get_solution()
        values, activities = solution.get_vector("values"), solution.get_vector("activities")
        duals = [solution.vectors.get(key) for key in ("reduced_costs", "row_duals")]
        copies = [None if vector is None else vector.copy() for vector in duals]
        return SolutionArrays(values.copy(), activities.copy(), *copies)

    def getDualRay(self) -> Vector:
        """Return the multipliers that prove infeasibility. A positive one takes the lower side."""
        return self._core.get_solution().get_vector("farkas_ray").copy()

    def getPrimalRay(self) -> Vector:
        return self._core.get_solution().get_vector("unbounded_ray").copy()

    def getBasis(self) -> Basis:
        solution, statuses = self._core.get_solution(), list(BasisStatus)
        columns, rows = (
            [statuses[code] for code in solution.get_vector(key).tolist()]
            for key in ("column_statuses", "row_statuses")
        )
        return Basis(columns, rows)

    def setBasis(self, basis: Any) -> None:
        """Start the next solve from `basis`. It is a hint, and is repaired if it is singular."""

        def convert_statuses(name: str, table: Table) -> dict[int, BasisStatus]:
            codes = convert_indices(name, list(map(int, getattr(basis, name))), 4, len(table))
            return dict(
                zip(table.get_ids().tolist(), map(BasisStatus, codes.tolist()), strict=True)
            )

        core, program = self._core, self._core.linear_program
        program.column_statuses, program.row_statuses = (
            convert_statuses("col_status", core.columns),
            convert_statuses("row_status", core.rows),
        )
