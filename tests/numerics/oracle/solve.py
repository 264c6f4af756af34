"""The answer that `shunter solve` has to give for a model and its options."""

import time
from dataclasses import dataclass, field, replace

from gmpy2 import mpq

from oracle.allowances import build_canonical_model
from oracle.changes import charge_changes
from oracle.charged_sides import set_charged_sides
from oracle.check import is_accepted_by_check
from oracle.feasibility import round_input_values
from oracle.model import INFINITY, Model, Rational, Row, Values
from oracle.relaxation import match_penalties, relax_rows
from oracle.search import Result, Search


@dataclass(frozen=True)
class Options:
    fixings: Values = field(default_factory=dict)
    feasibility_tolerance: Rational | None = None
    relaxed_rows: list[str] = field(default_factory=list)
    cutoff: Rational | None = None
    is_counting: bool = False
    change_penalty: Rational | None = None
    # The start, from which changes are charged.
    reference: Values = field(default_factory=dict)
    # The objective that the file of `fixings` states.
    fixed_objective: Rational | None = None
    # The number of violated rows that it states.
    violated_row_count: int | None = None


def find_fixed_solution(model: Model, options: Options) -> Values | None:
    """Returns the fixings with 0 for each other column, if that point has the stated objective."""
    values, stated = dict.fromkeys(model.columns, mpq(0)) | options.fixings, options.fixed_objective
    if stated is None:
        return None
    error = mpq("1e-11") + abs(stated) / 10**15
    return values if abs(model.compute_objective(values) - stated) <= error else None


def build_penalized_model(model: Model, options: Options) -> tuple[Model, list[str]]:
    """Returns the canonical model with its penalties, and its violation columns without one."""
    tolerance, patterns = options.feasibility_tolerance, options.relaxed_rows
    canonical = build_canonical_model(model, options.fixings, tolerance)
    if patterns:
        unfixed = build_canonical_model(model, {}, tolerance)
        names, solution = match_penalties(model, patterns), find_fixed_solution(model, options)
        canonical = set_charged_sides(
            model, unfixed, canonical, names, options.fixings, solution, options.violated_row_count
        )
    if options.change_penalty is not None:
        canonical = charge_changes(canonical, options.change_penalty, options.reference)
    return relax_rows(canonical, patterns)


def limit_violation(model: Model, names: list[str], deadline: float) -> Model:
    """Returns `model` with the sum of the columns `names` limited to its minimum."""
    terms = dict.fromkeys(names, mpq(1))
    columns = {
        name: replace(column, cost=terms.get(name, mpq(0)))
        for name, column in model.columns.items()
    }
    first_level = replace(model, columns=columns, constant=mpq(0), sign=1)
    violation = Search(first_level, deadline).find_optimum().objective or mpq(0)
    return replace(model, rows=model.rows | {"least violation": Row(-INFINITY, violation, terms)})


def is_decided_by_check(model: Model, options: Options) -> bool:
    is_complete = options.fixings.keys() == model.columns.keys()
    return is_complete and options.feasibility_tolerance is None and not options.relaxed_rows


def solve_before_deadline(model: Model, options: Options, deadline: float) -> Result:
    relaxed_model, unpriced_names = build_penalized_model(model, options)
    if options.is_counting:
        count = Search(relaxed_model, deadline).count_solutions(options.cutoff)
        return Result("counted", solution_count=count)
    if is_decided_by_check(model, options):
        if not is_accepted_by_check(model, options.fixings):
            return Result("infeasible")
        values = round_input_values(model, options.fixings)
        result = Result("optimal", model.compute_objective(values), values)
    else:
        if unpriced_names:
            relaxed_model = limit_violation(relaxed_model, unpriced_names, deadline)
        result = Search(relaxed_model, deadline).find_optimum()
        violations = [result.values.get(name, 0) for name in unpriced_names]
        result = replace(result, total_violation=sum(violations))
    if options.cutoff is None or result.objective is None:
        return result
    return result if model.sign * (result.objective - options.cutoff) <= 0 else Result("cutoff")


def solve_model(model: Model, options: Options, timeout_seconds: float = 60) -> Result:
    """Returns the status `timeout` after `timeout_seconds` of processor time."""
    try:
        return solve_before_deadline(model, options, time.process_time() + timeout_seconds)
    except TimeoutError:
        return Result("timeout")
