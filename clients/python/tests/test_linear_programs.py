"""Random sequences of edits, compared with highspy. The certificates are checked as fractions.

SHUNTER_SEQUENCE_COUNT selects a longer run.
"""

import gc
import math
import os
import random
import signal
import threading
from fractions import Fraction

import highspy
import numpy as np
import pytest

import shunter
from shunter import GRB, BasisStatus
from shunter.modeling.session import SESSION_POOL

SEQUENCE_COUNT = int(os.environ.get("SHUNTER_SEQUENCE_COUNT", "200"))
BATCH_COUNT = 4
# A multiplier is a rounded fraction, so a sum that is exactly 0 has this relative error.
ROUNDING_ERROR = Fraction(1, 10**12)


def convert_to_fraction(number):
    return number if math.isinf(number) else Fraction(repr(float(number)))


class Reference:
    """The model as lists. It also mirrors each edit to a `shunter.Model`."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.model = shunter.Model(threads=1)
        self.costs, self.bounds, self.sides, self.matrix = [], [], [], []
        self.sense, self.offset = 1, 0.0
        self.unit = self.random.choice([1, 1, 10, 100])

    def draw_number(self, limit=9):
        return self.random.randint(-limit * self.unit, limit * self.unit) / self.unit

    def draw_limits(self, weights):
        lower, upper = sorted([-abs(self.draw_number()), round(self.draw_number(30) + 25, 2)])
        choices = [(0, math.inf), (lower, upper), (lower, math.inf), (-math.inf, upper)]
        choices += [(-math.inf, math.inf), (lower, lower), (upper, lower)]
        return self.random.choices(choices, weights)[0]

    def draw_bounds(self):
        return self.draw_limits([40, 40, 5, 5, 3, 5, 0.2])

    def draw_sides(self):
        return self.draw_limits([10, 20, 30, 30, 3, 10, 0.2])

    def draw_vector(self, length):
        vector = [self.draw_number() * (self.random.random() < 0.5) for _ in range(length)]
        indices = self.random.sample(range(length), length)
        return vector, (length, indices, [vector[index] for index in indices])

    def add_column(self):
        cost, bounds = self.draw_number(), self.draw_bounds()
        vector, arguments = self.draw_vector(len(self.sides))
        if self.random.random() < 0.5:
            self.model.addCol(cost, *bounds, *arguments)
        else:
            self.model.addVar(*bounds, cost, column=shunter.Column(vector, self.model.getConstrs()))
        self.costs.append(cost)
        self.bounds.append(bounds)
        for row, value in zip(self.matrix, vector, strict=True):
            row.append(value)

    def add_row(self):
        sides, (vector, arguments) = self.draw_sides(), self.draw_vector(len(self.costs))
        if self.random.random() < 0.5:
            self.model.addRow(*sides, *arguments)
        else:
            self.model.addRange(shunter.LinExpr(vector, self.model.getVars()), *sides)
        self.sides.append(sides)
        self.matrix.append(vector)

    def edit_model(self):
        model, draw_index = self.model, self.random.randrange
        column, row = draw_index(len(self.costs)), draw_index(len(self.sides))
        match draw_index(12):
            case 0:
                self.add_column()
            case 1:
                self.add_row()
            case 2 if len(self.costs) > 1:
                model.remove(model.getVars()[column])
                for vector in (self.costs, self.bounds, *self.matrix):
                    del vector[column]
            case 3 if len(self.sides) > 1:
                model.deleteRows(1, [row])
                del self.sides[row], self.matrix[row]
            case 4:
                self.matrix[row][column] = self.draw_number() * draw_index(2)
                model.changeCoeff(row, column, self.matrix[row][column])
            case 5 | 6:
                variable, self.bounds[column] = model.getVars()[column], self.draw_bounds()
                variable.LB, variable.UB = self.bounds[column]
            case 7 | 8:
                self.sides[row] = self.draw_sides()
                model.changeRowBounds(row, *self.sides[row])
            case 9:
                model.getVars()[column].Obj = self.costs[column] = self.draw_number()
            case 10:
                model.ModelSense = self.sense = -self.sense
                model.ObjCon = self.offset = self.draw_number()
            case 11:
                model.getVars()[column].VBasis = self.random.choice([0, -1, -2])

    def run_highs(self, costs):
        highs = highspy.Highs()
        highs.setOptionValue("output_flag", False)
        highs.setOptionValue("presolve", "off")
        for cost, bounds in zip(costs, self.bounds, strict=True):
            highs.addCol(self.sense * cost, *bounds, 0, [], [])
        for sides, row in zip(self.sides, self.matrix, strict=True):
            highs.addRow(*sides, len(row), range(len(row)), row)
        highs.run()
        return highs.getModelStatus().name, self.sense * highs.getObjectiveValue() + self.offset

    def solve_with_highs(self):
        if self.has_crossed_limits():
            return "infeasible", None
        status, objective = self.run_highs(self.costs)
        if status == "kOptimal":
            return "optimal", objective
        # HiGHS does not always tell the other two statuses apart.
        is_feasible = self.run_highs([0] * len(self.costs))[0] == "kOptimal"
        return "unbounded" if is_feasible else "infeasible", None

    def has_crossed_limits(self):
        return any(lower > upper for lower, upper in self.bounds + self.sides)

    def list_columns(self):
        return list(zip(*self.matrix, strict=True))


def multiply_vectors(numbers, results):
    """Return the exact sum, or 0 if the rounding of `results` explains it."""
    terms = [convert_to_fraction(a) * Fraction(b) for a, b in zip(numbers, results, strict=True)]
    error = ROUNDING_ERROR * sum(map(abs, map(Fraction, numbers))) * max(map(abs, results))
    return 0 if abs(sum(terms)) <= error else sum(terms)


def minimize_terms(factors, limits):
    return sum(
        Fraction(factor) * convert_to_fraction(limit[factor < 0])
        for factor, limit in zip(factors, limits, strict=True)
        if factor
    )


def check_optimum(reference):
    model, sense = reference.model, reference.sense
    solution, basis = model.getSolution(), model.getBasis()
    values, duals = solution.col_value.tolist(), (sense * solution.row_dual).tolist()
    activities = [multiply_vectors(row, values) for row in reference.matrix]
    statuses, limits = basis.col_status + basis.row_status, reference.bounds + reference.sides
    assert statuses.count(BasisStatus.kBasic) == len(reference.sides)
    for value, (lower, upper), status in zip(values + activities, limits, statuses, strict=True):
        assert lower - 1e-9 <= value <= upper + 1e-9
        if status != BasisStatus.kBasic:
            assert value == pytest.approx([lower, None, upper, 0][status], abs=1e-9)
    reduced_costs = [
        multiply_vectors([cost, *column], [sense, *(-dual for dual in duals)])
        for cost, column in zip(reference.costs, reference.list_columns(), strict=True)
    ]
    assert sense * solution.col_dual == pytest.approx(list(map(float, reduced_costs)), abs=1e-8)
    bound = minimize_terms(duals, reference.sides) + minimize_terms(reduced_costs, reference.bounds)
    assert sense * bound + reference.offset == pytest.approx(model.ObjVal, rel=1e-9, abs=1e-8)
    assert 0 <= sense * (model.ObjVal - model.ObjBound) <= max(1e-6, 1e-9 * abs(model.ObjVal))


def check_farkas_ray(reference):
    ray = reference.model.getDualRay().tolist()
    factors = [-multiply_vectors(column, ray) for column in reference.list_columns()]
    assert minimize_terms(ray, reference.sides) + minimize_terms(factors, reference.bounds) > 0


def check_unbounded_ray(reference):
    ray = reference.model.getPrimalRay().tolist()
    changes = ray + [multiply_vectors(row, ray) for row in reference.matrix]
    for change, limits in zip(changes, reference.bounds + reference.sides, strict=True):
        assert change == 0 or math.isinf(limits[change > 0])
    assert reference.sense * multiply_vectors(reference.costs, ray) < 0


def run_sequence(seed):
    reference, statuses = Reference(seed), []
    size = reference.random.choice([3, 8, 8, 20])
    for _ in range(reference.random.randint(1, size)):
        reference.add_column()
    for _ in range(reference.random.randint(1, size)):
        reference.add_row()
    for step in range(10):
        model, (status, objective) = reference.model, reference.solve_with_highs()
        model.run()
        try:
            assert model.getModelStatus() == status
            if status == "optimal":
                assert model.ObjVal == pytest.approx(objective, rel=1e-8, abs=1e-7)
                check_optimum(reference)
            elif status == "unbounded":
                check_unbounded_ray(reference)
            elif not reference.has_crossed_limits():
                check_farkas_ray(reference)
        except (AssertionError, AttributeError) as error:
            error.add_note(f"seed={seed} step={step}")
            raise
        statuses.append(status)
        for _ in range(reference.random.randint(1, 3)):
            reference.edit_model()
    return statuses


@pytest.mark.parametrize("batch", range(BATCH_COUNT))
def test_edits_agree_with_highs(batch):
    seeds = range(batch, SEQUENCE_COUNT, BATCH_COUNT)
    statuses = [status for seed in seeds for status in run_sequence(seed)]
    for status in ("optimal", "infeasible", "unbounded"):
        assert statuses.count(status) > len(statuses) / 30


def build_transportation_model(size, **options):
    generator, model = np.random.default_rng(1), shunter.Model(**options)
    flows = model.addMVar((size, size), obj=generator.integers(1, 1000, (size, size)))
    model.addConstr(flows.sum(axis=1) <= 10)
    return model, model.addConstr(flows.sum(axis=0) >= generator.integers(5, 10, size))


def list_child_ids():
    return [session._process.pid for session in SESSION_POOL._idle_sessions]


def test_killed_child_costs_only_time():
    model, demands = build_transportation_model(30)
    model.optimize()
    expected, cold_iteration_count = model.ObjVal, model.IterCount
    for process_id in list_child_ids():
        os.kill(process_id, signal.SIGKILL)
    model.optimize()
    assert (model.ObjVal, model.IterCount) == (expected, 0)
    demands[0].RHS += 1
    model.optimize()
    assert model.ObjVal > expected and model.IterCount < cold_iteration_count / 3


def test_models_share_one_child_and_are_unloaded():
    SESSION_POOL.close_sessions()
    models = [build_transportation_model(size)[0] for size in (3, 4, 5)]
    for model in models * 2:
        model.optimize()
    assert [model.IterCount for model in models] == [0, 0, 0]
    (session,) = SESSION_POOL._idle_sessions
    del model, models
    gc.collect()
    assert len(session.released_ids) == 3


def test_threads_and_forked_processes_get_their_own_results():
    def solve_model(size):
        model = build_transportation_model(size)[0]
        for _ in range(20):
            model.optimize()
        return model.ObjVal

    expected, actual = {size: solve_model(size) for size in range(5, 9)}, {}
    if (process_id := os.fork()) == 0:
        try:
            os._exit(int(solve_model(5) != expected[5]))
        finally:
            os._exit(2)
    threads = [
        threading.Thread(target=lambda size=size: actual.update({size: solve_model(size)}))
        for size in expected
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert (actual, os.waitpid(process_id, 0)[1]) == (expected, 0)


def test_time_limit_gives_a_valid_bound_and_the_solve_continues():
    model = build_transportation_model(100, TimeLimit=1e-9)[0]
    model.optimize()
    assert (model.Status, model.SolCount) == (GRB.TIME_LIMIT, 0)
    bound, model.Params.TimeLimit = model.ObjBound, GRB.INFINITY
    model.optimize()
    assert model.Status == GRB.OPTIMAL and bound <= model.ObjVal


def test_terminate_stops_a_solve_that_makes_no_progress():
    SESSION_POOL.close_sessions()
    model = build_transportation_model(5)[0]
    model.optimize()
    expected = model.ObjVal
    os.kill(*list_child_ids(), signal.SIGSTOP)
    thread = threading.Thread(target=model.optimize)
    thread.start()
    while thread.is_alive():
        model.terminate()
        thread.join(0.01)
    assert (model.Status, model.SolCount) == (GRB.INTERRUPTED, 0)
    model.optimize()
    assert (model.ObjVal, model.IterCount) == (expected, 0)


@pytest.mark.parametrize(("tolerance", "status"), [(None, "optimal"), (0, "infeasible")])
def test_rounded_numbers_have_the_allowances_of_a_job(tmp_path, tolerance, status):
    model = shunter.Model(feasibility_tolerance=tolerance)
    shares = model.addVars(3, ub=0.3333333, obj=1)
    model.addConstr(shares.sum() >= 1)
    model.write(path := tmp_path / "shares.mps")
    job = shunter.solve(path, threads=1, feasibility_tolerance=tolerance).job
    assert model.solve().job.status == job.status == status
    assert model.result.job.objective == pytest.approx(job.objective, abs=1e-12)


def test_nearly_dependent_rows_do_not_magnify_a_violation():
    """The point (1, 0) misses the second row by only 1e-12, but the optimum is 0.001 higher."""
    model = shunter.Model(feasibility_tolerance=0)
    x, y = model.addVar(), model.addVar(obj=1)
    model.addConstr(x + y == 1)
    model.addConstr(x + 1.000000001 * y >= 1.000000000001)
    model.optimize()
    assert model.ObjVal == pytest.approx(0.001, abs=1e-6)


def test_basis_moves_to_another_model():
    first, second = (build_transportation_model(20)[0] for _ in range(2))
    first.optimize()
    second.setAttr("VBasis", first.getAttr("VBasis"))
    second.setAttr("CBasis", first.getAttr("CBasis"))
    third = first.copy()
    third.setBasis(first.getBasis())
    for model in (second, third):
        model.optimize()
        assert (model.ObjVal, model.IterCount) == (first.ObjVal, 0)
