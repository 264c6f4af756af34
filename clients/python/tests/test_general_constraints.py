"""Random models with general constraints, as LP and MPS files, compared with enumeration.

SHUNTER_MODEL_COUNT selects a longer run.
"""

import itertools
import json
import math
import os
import random
import subprocess
from fractions import Fraction

import pytest

import shunter
from shunter.solver import find_binary

MODEL_COUNT = int(os.environ.get("SHUNTER_MODEL_COUNT", "4"))
KINDS = ["MAX", "MIN", "ABS", "AND", "OR", "PWL", "cost", "convex cost", "product"]
INTEGERS, BINARIES = ["x[0]", "x[1,a]", "x(2)"], ["a", "b", "c"]
FUNCTIONS = {"MAX": max, "MIN": min, "ABS": lambda values: abs(*values), "AND": min, "OR": max}


def evaluate_points(points, argument):
    """Return all values of the function at `argument`."""
    if values := [Fraction(y) for x, y in points if x == argument]:
        return values
    index = min(max(sum(x < argument for x, _ in points), 1), len(points) - 1)
    (x0, y0), (x1, y1) = points[index - 1], points[index]
    return [y0 + Fraction(y1 - y0, x1 - x0) * (argument - x0)]


class Case:
    """The integers have upper bounds only through rows. `r` is continuous and unbounded above."""

    def __init__(self, kind, seed):
        self.random = generator = random.Random(f"{kind} {seed}")
        self.kind, self.sense = kind, generator.choice([1, -1])
        self.lower = {name: generator.randint(-3, 0) for name in INTEGERS}
        self.upper = {name: generator.randint(1, 4) for name in INTEGERS}
        self.is_bound_stated = kind == "MIN" or generator.random() < 0.5
        self.costs = {name: generator.randint(-4, 4) for name in [*INTEGERS, *BINARIES, "r"]}
        self.row = {name: generator.randint(-3, 3) for name in self.costs}
        self.side = generator.randint(-2, 6)
        self.result, self.operands, self.points, self.products = "r", [INTEGERS[0]], [], []
        if kind in ("MAX", "MIN"):
            self.operands = generator.choices(INTEGERS, k=2) + [1.5] * generator.randrange(2)
        elif kind in ("AND", "OR"):
            self.result, *self.operands = generator.choices(BINARIES, k=generator.randint(2, 4))
        elif kind == "product":
            self.products = [
                (is_cost, generator.randint(-5, 5), *pair)
                for is_cost in (True, False)
                for pair in generator.sample(
                    list(itertools.combinations_with_replacement("abc", 2)), 3
                )
            ]
        elif kind != "ABS":
            self.draw_points()

    def draw_points(self):
        inner = sorted(self.random.choices([0, 1], k=self.random.randrange(4)))
        arguments = [self.random.choice([-4, -1]), *inner, self.random.choice([2, 5])]
        self.points = [(x, self.random.randint(-9, 9)) for x in arguments]
        if self.kind == "convex cost":
            self.points = [(x, self.sense * (x - 1) ** 2) for x in sorted(set(arguments))]
        if self.kind != "PWL":
            self.costs[INTEGERS[0]] = 0

    def sum_terms(self, coefficients, is_cost, values):
        products = (c * values[a] * values[b] for flag, c, a, b in self.products if flag == is_cost)
        return sum(value * values[name] for name, value in coefficients.items()) + sum(products)

    def list_solutions(self):
        """Yield the objective and the values of each feasible point."""
        ranges = [range(self.lower[name], self.upper[name] + 1) for name in INTEGERS]
        for point in itertools.product(*ranges, *[(0, 1)] * 3):
            values, results, cost = dict(zip(INTEGERS + BINARIES, point, strict=True)), [0], 0
            operands = [values.get(operand, operand) for operand in self.operands]
            if self.kind in FUNCTIONS:
                results = [FUNCTIONS[self.kind](operands)]
            elif self.kind == "PWL":
                results = evaluate_points(self.points, operands[0])
            elif self.points:
                cost = min(evaluate_points(self.points, operands[0]), key=lambda y: self.sense * y)
            for result in results:
                solution = {"r": 0, self.result: result} | values
                is_consistent = self.result == "r" or solution[self.result] == result
                is_within_row = self.sum_terms(self.row, False, solution) <= self.side
                if is_consistent and is_within_row and solution["r"] >= -99:
                    yield cost + self.sum_terms(self.costs, True, solution), solution

    def list_bounds(self):
        for name in INTEGERS:
            yield name, self.lower[name], self.upper[name] if self.is_bound_stated else 1e30
        is_result = self.result == "r" and self.kind in (*FUNCTIONS, "PWL")
        yield ("r", -99, 1e30) if is_result else ("r", 0, 0)

    def format_lp(self):
        def format_sum(coefficients, is_cost):
            text = " ".join(f"{'+-'[c < 0]} {abs(c)} {name}" for name, c in coefficients.items())
            terms = [
                f"{'+-'[c < 0]} {abs(c) * (1 + is_cost)} {a} {'^2' if a == b else '* ' + b}\n"
                for flag, c, a, b in self.products
                if flag == is_cost
            ]
            return text + (f" + [ {' '.join(terms)} ]{' / 2' * is_cost}" if terms else "")

        points = "\n  ".join(f"({x}, {y})" for x, y in self.points)
        lines = ["Minimize" if self.sense == 1 else "Maximize", " " + format_sum(self.costs, True)]
        lines += ["Subject To", f" row: {format_sum(self.row, False)} <= {self.side}"]
        lines += [f" limit{i}: {name} <= {self.upper[name]}" for i, name in enumerate(INTEGERS)]
        lines += [
            "Bounds",
            *(f" {low} <= {name} <= {high}" for name, low, high in self.list_bounds()),
        ]
        lines += ["Binaries", " " + " ".join(BINARIES), "Generals", " " + " ".join(INTEGERS)]
        if self.kind.endswith("cost"):
            lines[1] += f" + __pwl({INTEGERS[0]})"
            lines += ["PWLObj", f" {INTEGERS[0]}: {points}"]
        elif self.kind != "product":
            call = f"{self.kind} ( {' , '.join(map(str, self.operands))} )"
            lines += [
                "General Constraints",
                f" g[1]: {self.result} = {call}{points and ' : '}{points}",
            ]
        return "\n".join([*lines, "End\n"])

    def format_mps(self):
        lines = [
            "NAME",
            "OBJSENSE",
            " MIN" if self.sense == 1 else " MAX",
            "ROWS",
            " N cost",
            " L row",
        ]
        lines += [*(f" L limit{index}" for index in range(3)), "COLUMNS", " M 'MARKER' 'INTORG'"]
        for index, name in enumerate(self.costs):
            lines += [" M 'MARKER' 'INTEND'"] * (name == "r")
            lines += [f" {name} cost {self.costs[name]} row {self.row[name]}"]
            lines += [f" {name} limit{index} 1"] * (name in INTEGERS)
        lines += ["RHS", f" RHS row {self.side}"]
        lines += [f" RHS limit{index} {self.upper[name]}" for index, name in enumerate(INTEGERS)]
        lines += ["BOUNDS", *(f" BV BND {name}" for name in BINARIES)]
        for name, lower, upper in self.list_bounds():
            lines += [f" LO BND {name} {lower}", f" UP BND {name} {upper}"]
        if self.products:
            costs, terms = self.products[:3], self.products[3:]
            lines += ["QUADOBJ", *(f" {a} {b} {c * (1 + (a == b))}" for _, c, a, b in costs)]
            lines += [
                "QCMATRIX row",
                *(f" {a} {b} {c / 2}\n {b} {a} {c / 2}" for _, c, a, b in terms),
            ]
        elif self.kind.endswith("cost"):
            lines += ["PWLOBJ", *(f"    {INTEGERS[0]} {x} {y}" for x, y in self.points)]
        elif self.kind == "PWL":
            lines += [
                "GENCONS",
                " PWL g",
                f"    {INTEGERS[0]} r",
                *(f"    {x} {y}" for x, y in self.points),
            ]
        else:
            lines += [
                "GENCONS",
                f" {self.kind} g",
                *(f"    {item}" for item in [self.result, *self.operands]),
            ]
        return "\n".join([*lines, "ENDATA\n"])

    def select_optimum(self, objectives):
        best = min(objectives, key=lambda value: self.sense * value, default=None)
        return None if best is None else pytest.approx(float(best), abs=1e-6)


def run_check(path, values):
    solution_path = path.with_suffix(".sol")
    solution_path.write_text("".join(f"{name} {float(value)}\n" for name, value in values.items()))
    output = subprocess.run(
        [find_binary(), "check", "--json", path, solution_path], capture_output=True
    )
    return json.loads(output.stdout)


@pytest.mark.parametrize("seed", range(MODEL_COUNT))
@pytest.mark.parametrize("kind", KINDS)
def test_optimum_agrees_with_enumeration(tmp_path, kind, seed):
    case = Case(kind, seed)
    solutions, names = list(case.list_solutions()), list(case.costs)
    expected = case.select_optimum(objective for objective, _ in solutions)
    for path, text in [
        (tmp_path / "g.lp", case.format_lp()),
        (tmp_path / "g.mps", case.format_mps()),
    ]:
        path.write_text(text)
        result = shunter.solve(path, threads=1)
        assert (result.job.objective, result.job.warnings) == (expected, [])
        assert set(result.values or ()) <= set(names)
    assert shunter.read(path, threads=1).solve().job.objective == expected
    if not solutions:
        return
    objective, start = case.random.choice(solutions)
    report = run_check(path, start)
    assert (report["feasible"], report["warnings"]) == (True, [])
    assert report["objective"] == pytest.approx(float(objective))
    if kind in ("MAX", "MIN", "ABS", "PWL"):
        assert not run_check(path, start | {"r": start["r"] - 0.01})["feasible"]

    def charge_changes(objective, values):
        return objective + case.sense * sum(abs(values[name] - start[name]) for name in names[:-1])

    job = shunter.solve(path, threads=1, start=start, change_penalty=1).job
    assert job.objective == case.select_optimum(itertools.starmap(charge_changes, solutions))
    assert job.warnings == []
    assert shunter.solve(path, threads=1, fix=result.values).job.objective == expected
    assert shunter.solve(path, threads=1, fix=start).job.objective == pytest.approx(
        float(objective)
    )
    if kind in ("AND", "OR", "product"):
        assert shunter.solve(path, threads=1, count=True).job.solution_count == len(solutions)
    else:
        with pytest.raises(shunter.ShunterError, match="count"):
            shunter.solve(path, threads=1, count=True)
    case.side = math.inf
    expected = case.select_optimum(
        objective + case.sense * max(case.sum_terms(case.row, False, values) - side, 0)
        for side in [Case(kind, seed).side]
        for objective, values in case.list_solutions()
    )
    assert shunter.solve(path, threads=1, relax_rows="r*=1").job.objective == expected


@pytest.mark.parametrize(
    ("row", "section", "message"),
    [
        ("[ b * x ] <= 1", "", ':4: quadratic terms are not supported.*"x" is not one'),
        ("[ b * b ] / 2 <= 1", "", r":4: .*\[ \.\.\. \] in a row"),
        ("[ b * b <= 1", "", "lacks its"),
        ("x >= 1", "General Constraints\n y = EXP ( x )", ':8: general constraints .*found "EXP"'),
        ("x >= 1", "General Constraints\n b = AND ( b , x )", ':8: .*"x" is not binary'),
        ("x >= 1", "General Constraints\n y = ABS(x, b)", "exactly one variable"),
        ("x >= 1", "General Constraints\n y=MAX(x, z)", ':8: column "z" is in no earlier section'),
        ("x >= 1", "General Constraints\n y = MAX ( x , b )", "variable y needs a finite upper"),
        ("x >= 1", "PWLObj\n b: (1, 0) (0, 1)", "expected ascending"),
        ("x >= 1", "PWLObj\n x: (0, 0) (1, 1)", "another one"),
        ("x >= 1", "General Constraints\n y = PWL(x): (0, 0) (1, 1) (1, 2)", "ends with a jump"),
    ],
)
def test_unsupported_constraint_is_refused_by_name(tmp_path, row, section, message):
    path = tmp_path / "model.lp"
    path.write_text(f"Minimize\n x + y\nSubject To\n c: {row}\nBinaries\n b\n{section}\nEnd\n")
    with pytest.raises(shunter.ShunterError, match=message):
        shunter.solve(path, threads=1)


def test_convex_cost_needs_no_bound_and_has_duals(tmp_path):
    path = tmp_path / "overtime.lp"
    text = "Minimize\n __pwl(hours)\nSubject To\n demand: hours >= 70\n"
    path.write_text(text + "PWLObj\n hours: (0, 5) (40, 805) (50, 1105)\nEnd\n")
    result = shunter.solve(path, threads=1, duals="fixed")
    assert (result.job.objective, result.values) == (1705, {"hours": 70})
    assert (result.duals.rows, result.duals.reduced_costs) == ({"demand": 30}, {})


def draw_feasible_case(kind, first_seed):
    cases = (Case(kind, seed) for seed in itertools.count(1000 * (first_seed + 1)))
    return next(case for case in cases if len(list(case.list_solutions())) > 1)


def compute_true_cost(solutions, values):
    """Return the objective of the element of `solutions` that has `values`."""
    (objective,) = {
        objective
        for objective, solution in solutions
        if all(abs(values.get(name, 0) - value) < 1e-5 for name, value in solution.items())
    }
    return pytest.approx(float(objective), abs=1e-5)


@pytest.mark.parametrize("seed", range(max(1, MODEL_COUNT // 4)))
@pytest.mark.parametrize("kind", KINDS)
def test_job_options_agree_with_enumeration(shared_cluster, tmp_path, kind, seed):
    case, path, client = draw_feasible_case(kind, seed), tmp_path / "g.lp", shared_cluster.client
    solutions = sorted(case.list_solutions(), key=lambda entry: case.sense * entry[0])
    (optimum, _), (_, worst) = solutions[0], solutions[-1]
    expected = case.select_optimum([optimum])
    path.write_text(case.format_lp())

    def solve_job(**options):
        return client.wait_for_job(client.submit_job(path, max_threads=1, **options).job_id)

    result = solve_job(start=worst, pool_size=5, cutoff=float(solutions[-1][0]) + case.sense)
    assert result.job.objective == expected
    pool = client.get_pool(result.job.job_id)
    assert all(objective == compute_true_cost(solutions, values) for objective, values in pool)
    points = {tuple(values.get(name, 0) for name in INTEGERS + BINARIES) for _, values in pool}
    assert len(points) == len(pool)
    duals = client.get_duals(result.job.job_id)
    assert duals.objective == expected and set(duals.reduced_costs) <= set(case.costs)
    assert solve_job(cutoff=float(optimum) + case.sense * 1e-4).job.objective == expected
    assert solve_job(cutoff=float(optimum) - case.sense * 1e-4).job.status == "cutoff"

    fixings = {name: worst[name] for name in INTEGERS}
    fixed_job = solve_job(fix=fixings, start_job=result.job.job_id).job
    matching = (cost for cost, values in solutions if fixings.items() <= values.items())
    assert fixed_job.objective == case.select_optimum(matching)
    (comparison,) = client.compare_jobs(result.job.job_id, fixed_job.job_id)["jobs"]
    assert {entry["name"] for entry in comparison["changed_variables"]} <= set(case.costs)

    # The least violation of an infeasible row is the first level.
    side, case.side = -1000, math.inf
    points = [(case.sum_terms(case.row, False, x), cost) for cost, x in case.list_solutions()]
    least_activity, case.side = min(points)[0], side
    path.write_text(case.format_lp())
    job = solve_job(relax_rows="row", start=worst).job
    assert job.levels[0]["objective"] == pytest.approx(float(least_activity - side))
    tied = (cost for activity, cost in points if activity == least_activity)
    assert job.objective == pytest.approx(case.select_optimum(tied).expected, abs=1e-4)


@pytest.mark.parametrize("seed", range(max(1, MODEL_COUNT // 4)))
@pytest.mark.parametrize("kind", ["MAX", "MIN", "ABS", "AND", "OR", "PWL"])
def test_levels_agree_with_enumeration(tmp_path, kind, seed):
    case, path = draw_feasible_case(kind, seed), tmp_path / "g.lp"
    solutions, sign = list(case.list_solutions()), case.random.choice([1, -1])
    sense, costs, *rest = case.format_lp().splitlines()
    levels = [" first: Priority=1", f"  {sign} {case.result}", " cost: Priority=0", f" {costs}"]
    path.write_text("\n".join([f"{sense} multi-objectives", *levels, *rest, ""]))
    best = min(case.sense * sign * values[case.result] for _, values in solutions)
    expected = case.select_optimum(
        cost for cost, values in solutions if case.sense * sign * values[case.result] == best
    )
    for start in None, case.random.choice(solutions)[1]:
        job = shunter.solve(path, threads=1, start=start).job
        assert job.levels[0]["objective"] == pytest.approx(float(case.sense * best), abs=1e-6)
        assert (job.status, job.objective) == ("optimal", expected)
