"""The solves that follow the plain one for each model."""

import math
from collections.abc import Iterator
from dataclasses import replace
from random import Random

from gmpy2 import mpq

from differential.commands import Reply
from differential.trials import Trial
from oracle.model import INFINITY, Column, Model, Row, Values, parse_number
from oracle.solve import Options, solve_model

PADDING_NONZERO_COUNT = 50_000
PADDING_PROBABILITY = 0.2
CHANGE_PENALTIES = [0.001, 0.7, 1 / 3, 7, 1000, 2500, 1e6, 1e12]
# The coefficient and the side: a rounded number, a margin, a large factor, noise, a capacity.
INDEPENDENT_ROWS = [(0.333333, 5), (1, 0.150001), (1e7, 3), (0.1 + 0.2, 1), (1, 353333.33)]


def build_independent_row(random: Random) -> Model:
    coefficient, side = map(parse_number, random.choice(INDEPENDENT_ROWS))
    row = Row(-INFINITY, side, {"independent": coefficient})
    return Model({"independent": Column()}, {"independent_limit": row})


def build_padding(random: Random, model: Model) -> Model:
    """Returns rows of ten terms that a point of ones satisfies. They may share a column."""
    names = [f"padding{index}" for index in range(200)]
    column = Column(upper=mpq(1), is_integer=random.random() < 0.5)
    values = [mpq(value) for value in range(1, 11)]
    shared_names = [name for name, other in model.columns.items() if other.lower >= -50]
    shared_term = dict.fromkeys(shared_names[: random.randint(0, 1)], mpq(1))
    rows = {}
    for index in range(PADDING_NONZERO_COUNT // 10):
        terms = dict(zip(random.sample(names, 10), values, strict=True))
        rows[f"cover{index}"] = Row(mpq(3), INFINITY, terms | shared_term)
    return Model(dict.fromkeys(names, column), rows)


def list_neutral_variants(
    random: Random, plain: Trial, job: Reply, solution: Values, loose_point: Values
) -> Iterator[tuple[str, Trial]]:
    """Yields trials with the answer of `plain`, whose result is `job` and `solution`."""
    yield "threads", replace(plain, thread_count=random.randint(2, 4))
    yield "independent_row", replace(plain, padding=build_independent_row(random))
    if random.random() < PADDING_PROBABILITY:
        padding = build_padding(random, plain.model)
        start = random.choice([{}, loose_point | dict.fromkeys(padding.columns, mpq(1))])
        yield "padding", replace(plain, padding=padding, start=start)
    if loose_point:
        yield "loose_start", replace(plain, start=loose_point)
    if job.get("status") == "optimal":
        yield "cutoff_at_optimum", replace(plain, neutral_cutoff=job["objective"])
        yield (
            "own_start",
            replace(plain, start=dict.fromkeys(plain.model.columns, mpq(0)) | solution),
        )


def list_option_variants(
    random: Random, model: Model, job: Reply, solution: Values, loose_point: Values
) -> Iterator[tuple[str, Options]]:
    tolerance = mpq(random.choice(["0", "0", "1e-9", "1e-7", "1e-6"]))
    yield "tolerance", Options(feasibility_tolerance=tolerance)
    if model.rows:
        pattern = random.choice(["*", random.choice(list(model.rows))])
        yield "least_violation", Options(relaxed_rows=[pattern])
        yield "penalty", Options(relaxed_rows=[f"{pattern}={random.choice([2.5, 1e3, 1e6])}"])
    if solution:
        yield "own_fixing", Options(fixings=solution)
    if solution and abs(job["objective"]) < 1e19:
        distance = max(1e-5, 1e-8 * abs(job["objective"])) * random.choice([1, 100])
        yield (
            "strict_cutoff",
            Options(cutoff=parse_number(job["objective"] - model.sign * distance)),
        )
    if loose_point:
        decimal_count, share = random.choice([6, 6, 8, 12, 17]), random.choice([0.3, 0.7, 1])
        fixings = {
            name: parse_number(round(float(value), decimal_count))
            for name, value in loose_point.items()
            if random.random() < share
        }
        yield "rounded_fixing", Options(fixings=fixings)


def list_change_variants(
    random: Random, model: Model, solution: Values
) -> Iterator[tuple[str, Trial]]:
    """Yields a replan from `solution` or a point near it, with a cutoff at the exact optimum."""
    integer_names = [name for name, column in model.columns.items() if column.is_integer]
    reference = dict.fromkeys(model.columns, mpq(0)) | solution
    if not integer_names or max(abs(reference[name]) for name in integer_names) >= 10**12:
        return
    for name in random.sample(integer_names, min(random.choice([0, 0, 1, 3]), len(integer_names))):
        reference[name] += 1 if reference[name] + 1 <= model.columns[name].upper else -1
    penalty = parse_number(random.choice(CHANGE_PENALTIES))
    options = Options(change_penalty=penalty, reference=reference)
    result = solve_model(model, options)
    if result.objective is not None and abs(result.objective) < 1e19:
        cutoff = float(result.objective)
        if model.sign * (parse_number(cutoff) - result.objective) < 0:
            cutoff = math.nextafter(cutoff, model.sign * math.inf)
        yield "change_penalty", Trial(model, options, neutral_cutoff=cutoff)


def list_variants(seed: int, plain: Trial, job: Reply, solution: Values) -> list[tuple[str, Trial]]:
    """Returns all neutral variants, two with other options, and counts and a replan if possible."""
    random, model = Random(seed), plain.model
    loose_options = Options(feasibility_tolerance=mpq(random.choice(["1e-12", "9e-7"])))
    loose_values = solve_model(model, loose_options).values
    loose_point = {name: parse_number(x) for name, x in loose_values.items() if abs(x) < 1e15}
    variants = list(list_neutral_variants(random, plain, job, solution, loose_point))
    candidates = list(list_option_variants(random, model, job, solution, loose_point))
    selection = random.sample(candidates, min(2, len(candidates)))
    columns = model.columns.values()
    if not model.ordered_sets and all(x.is_integer and x.upper - x.lower < 7 for x in columns):
        selection.append(("count", Options(is_counting=True)))
        if solution:
            cutoff = parse_number(
                model.compute_objective(solution) + model.sign * random.choice([0, 9])
            )
            selection.append(("count_with_cutoff", Options(cutoff=cutoff, is_counting=True)))
    variants += [(name, Trial(model, options)) for name, options in selection]
    if job.get("status") == "optimal":
        variants += list_change_variants(Random(f"changes {seed}"), model, solution)
    return variants
