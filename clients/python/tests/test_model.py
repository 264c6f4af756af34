import math

import numpy as np
import pytest
from scipy import sparse

import shunter
from shunter import GRB, ShunterError, quicksum


def export_model(model, tmp_path):
    model.write(path := tmp_path / "export.mps")
    return path.read_text()


def build_production_model(vtype="C", **options):
    model = shunter.Model("production", **options)
    x, y = model.addVar(vtype=vtype, name="x"), model.addVar(vtype=vtype, name="y")
    model.addConstr(6 * x + 4 * y <= 24, "wood")
    model.addConstr(6 >= x + 2 * y, "labor")  # noqa: SIM300
    model.setObjective(5 * x + 4 * y + 1, GRB.MAXIMIZE)
    return model, x, y


def test_linear_program_has_the_same_duals_in_a_session_and_in_a_job(location):
    model, x, y = build_production_model(**location)
    unused = model.addVar(obj=-2)
    model.optimize()
    assert (model.Status, model.objVal, x.X, y.x, unused.RC) == (GRB.OPTIMAL, 22, 3, 1.5, -2)
    assert model.getAttr("Pi") == pytest.approx([0.75, 0.5])
    assert model.result.values == {"x": 3, "y": 1.5}
    assert model.result.duals.rows == pytest.approx({"wood": 0.75, "labor": 0.5})
    assert (model.result.job.job_id == "") == ("threads" in location)


def test_integer_model_is_changed_and_solved_again(location):
    model, x, y = build_production_model("I", **location)
    assert model.solve().job.objective == 21
    assert (model.getConstrByName("labor").Slack, (x + 2 * y).getValue()) == (2, 4)
    x.UB = 3
    z = model.addVar(vtype="B", obj=7, column=shunter.Column(1, model.getConstrByName("wood")))
    assert x.X == 4
    with pytest.raises(AttributeError, match="not part of the last solve"):
        _ = z.X
    result = model.solve(duals="fixed")
    assert (result.job.objective, model.getAttr("X", [x, y, z])) == (27, [3, 1, 1])
    assert result.job.fields["start"] is not None and z.RC == 7
    model.remove([x, model.getConstrByName("labor")])
    assert model.solve(fix={z: 0}).job.objective == 25
    assert (y.index, x.index, model.NumVars, model.NumConstrs) == (0, -1, 2, 1)


def test_farkas_dual_and_unbounded_ray_have_the_signs_of_gurobi():
    model = shunter.Model(InfUnbdInfo=1)
    a, b = model.addVars(2, obj=[4, -5]).values()
    demand, depot = model.addConstr(a >= 2), model.addConstr(a + b <= 1)
    model.optimize()
    assert (model.Status, demand.FarkasDual, depot.FarkasDual) == (GRB.INFEASIBLE, -1, 1)
    assert "R0, R1" in model.result.job.detail
    assert not hasattr(a, "X")
    model.remove(depot)
    model.optimize()
    assert (model.Status, a.UnbdRay, b.UnbdRay) == (GRB.UNBOUNDED, 0, 1)


def test_tuple_keys_select_and_name_as_in_gurobipy():
    arcs, costs = shunter.multidict({("a", "b"): 3, ("a", "c"): 1, ("c", "b"): 1})
    model = shunter.Model()
    flows = model.addVars(
        2, arcs, obj={(day, *arc): costs[arc] for day in (0, 1) for arc in arcs}, name="flow"
    )
    supplies = {"a": 1, "b": -1, "c": 0}
    rows = model.addConstrs(
        (
            quicksum(flows[day, *arc] for arc in arcs.select(node, "*")) - flows.sum(day, "*", node)
            == supplies[node]
            for day in range(2)
            for node in supplies
        ),
        name="node",
    )
    model.optimize()
    assert (rows[1, "c"].ConstrName, flows[1, "a", "b"].VarName) == ("node[1,c]", "flow[1,a,b]")
    assert model.ObjVal == 4 and model.getAttr("X", flows)[1, "a", "c"] == 1
    assert len(flows.select("*", "a", ["b", "c"])) == 4
    del flows[0, "a", "b"]
    assert len(flows.select("*", "a", ["b", "c"])) == 3
    assert flows[1, "a", "b"] in flows.select(1) and flows[1, "a", "b"] not in flows.select(0)


def test_matrix_expressions_evaluate_as_numpy_does():
    generator, model = np.random.default_rng(0), shunter.Model()
    point = generator.integers(-9, 9, (3, 4))
    variables = model.addMVar((3, 4), lb=point, ub=point)
    left, right = generator.integers(-9, 9, (2, 3)), generator.integers(-9, 9, (4, 5))
    model.optimize()
    for compute in [
        lambda x: left @ x @ right - 2,
        lambda x: sparse.csr_array(left) @ x[:, 1],
        lambda x: x[0] @ sparse.csc_matrix(right),
        lambda x: right[:, 0] @ x[2] + x[1, 1],
        lambda x: (3 - x * right[:, 1] / 4).sum(axis=0)[1:],
        lambda x: x.T + x[:, 0] - x.sum(),
        lambda x: x[0, 0] * left + -x[1, :3],
        lambda x: x.reshape(12)[[0, 0, 5]].sum() * 1,
    ]:
        actual, expected = compute(variables).getValue(), compute(point)
        assert actual.shape == np.shape(expected) and (actual == expected).all()


def test_all_ways_to_add_rows_give_one_model(tmp_path):
    matrix, sides = np.array([[1, 0, 2.5], [0, 0, 0], [0.1, -3, 0]]), np.array([4, 5, 6])
    rows, columns = sparse.csr_array(matrix), sparse.csc_array(matrix)

    def add_columns(model, x):
        model.remove(x)
        model.addRows(3, -np.inf, sides)
        model.addCols(3, 0, 0, np.inf, 4, columns.indptr[:-1], columns.indices, columns.data)
        model.setAttr("VarName", ["C0", "C1", "C2"])

    files = set()
    for add_rows in [
        lambda model, x: model.addConstr(matrix @ x <= sides),
        lambda model, x: model.addConstr(sides + 1 >= rows @ x + 1),
        lambda model, x: model.addMConstr(columns, None, "<", sides),
        lambda model, x: model.addMConstr(matrix, x.tolist(), ["<"] * 3, sides),
        lambda model, x: model.addConstrs(quicksum(matrix[i] * x) <= sides[i] for i in range(3)),
        lambda model, x: model.addRows(3, -1e30, sides, 4, rows.indptr, rows.indices, rows.data),
        add_columns,
    ]:
        model = shunter.Model()
        add_rows(model, model.addMVar(3))
        assert (model.getA().toarray() == matrix).all()
        files.add(export_model(model, tmp_path))
    assert len(files) == 1


BAD_EDITS = {
    "lb is nan": lambda m, x, other: m.addVar(lb=math.nan),
    "ub is -inf": lambda m, x, other: m.addVar(ub=-math.inf),
    "obj is 1e\\+30": lambda m, x, other: m.addVar(obj=1e30),
    "vtype is 'Z'": lambda m, x, other: m.addVars(2, vtype=["B", "Z"]),
    "obj\\[2\\] is nan": lambda m, x, other: m.addMVar(3, obj=[1, 2, math.nan]),
    "lb has the shape \\(2,\\)": lambda m, x, other: m.addMVar(3, lb=[1, 2]),
    "ub has no value for 1": lambda m, x, other: m.addVars(2, ub={0: 1}),
    "coefficient of x is nan": lambda m, x, other: m.addConstr(math.nan * x <= 1),
    "right-hand side is nan": lambda m, x, other: m.addConstr(x <= math.nan),
    "belongs to another model": lambda m, x, other: m.addConstr(other <= 1),
    "two different models": lambda m, x, other: m.setObjective(x + other),
    "column has .* another model": lambda m, x, other: m.addVar(
        column=shunter.Column([1], build_production_model()[0].getConstrs()[:1])
    ),
    "right-hand side is inf": lambda m, x, other: m.addConstrs(x >= b for b in [1, math.inf]),
    "cannot multiply the shapes": lambda m, x, other: m.addMConstr(np.ones((2, 3)), None, "<", 1),
    "b has the shape": lambda m, x, other: m.addMConstr(np.ones((2, 2)), None, "<", [1, 2, 3]),
    "matrix\\[1\\] is nan": lambda m, x, other: m.addMConstr([[1, math.nan]], None, "<", 1),
    "sense is '!'": lambda m, x, other: m.addMConstr([[1, 1]], None, "!", 1),
    "no truth value": lambda m, x, other: m.addConstr(0 <= x <= 1),
    "not linear": lambda m, x, other: m.addConstr(x * x <= 1),
    "UB is nan": lambda m, x, other: m.setAttr("UB", m.getVars(), [1, math.nan]),
    "index 2": lambda m, x, other: m.changeColsCost(2, [0, 2], [1, 1]),
    "column is -1": lambda m, x, other: m.changeColBounds(-1, 0, 1),
    "one index twice": lambda m, x, other: m.addRow(0, 1, 2, [1, 1], [1, 1]),
    "ascending offsets": lambda m, x, other: m.addRows(2, 0, 1, 2, [1, 0], [0, 1], [1, 1]),
    "upper\\[0\\] is nan": lambda m, x, other: m.addCols(1, 0, 0, math.nan),
    "items has .* another model": lambda m, x, other: m.remove([x, other]),
    "x is not binary": lambda m, x, other: m.addConstr((x == 1) >> (x <= 3)),
    "sense is 2": lambda m, x, other: m.setObjective(x, 2),
    "parameter MIPFocus is not supported": lambda m, x, other: m.setParam("MIPFocus", 1),
    "TimeLimit is -1": lambda m, x, other: m.setParam("TimeLimit", -1),
    "expected the suffix": lambda m, x, other: m.write("model.lp"),
    "missing.mps": lambda m, x, other: m.readModel("missing.mps"),
}


@pytest.mark.parametrize("message", BAD_EDITS)
def test_bad_input_leaves_the_model_unchanged(tmp_path, message):
    model, x, _ = build_production_model()
    expected = export_model(model, tmp_path)
    with pytest.raises(ShunterError, match=message):
        BAD_EDITS[message](model, x, shunter.Model().addVar())
    assert export_model(model, tmp_path) == expected
    assert model.solve().job.objective == 22


def test_removed_variable_and_misspelled_attribute_are_refused():
    model, x, y = build_production_model()
    expression = x + y
    model.remove(x)
    for use_variable in (lambda: x.UB, lambda: model.addConstr(expression <= 1)):
        with pytest.raises(ShunterError, match="x has been removed"):
            use_variable()
    for owner, name in [(y, "Upper"), (y, "X"), (model, "TimeLimit"), (model, "ObjVal")]:
        with pytest.raises(AttributeError):
            setattr(owner, name, 1)


def test_file_keeps_logic_levels_and_unusual_names(tmp_path):
    model = shunter.Model(threads=1)
    names = ["ICE 1", "ICE 1", "$x", "'MARKER'", "Zürich"]
    x = model.addVars(5, lb=[0, 0, -2, 3, 2], ub=9, vtype=list("ICCSN"), name=names)
    is_open = model.addVar(vtype=GRB.BINARY, name="OBJ")
    model.addConstr((is_open == 0) >> (x[0] + x[1] <= 1), "OBJ")
    model.addSOS(GRB.SOS_TYPE1, [x[0], x[1]])
    model.addRange(x[2] + 0.1, 1 / 3, 2 / 3, "thirds")
    model.addRange(x[3] + x[4], 0.1, 1.1 + 1.4, "thirds")
    model.ModelSense = GRB.MAXIMIZE
    model.setObjectiveN(x[0] + x[1] - 2 * is_open + 1, 0, priority=2, abstol=1.5)
    model.setObjectiveN(x[0] - x[2] + x[3] + x[4], 1, priority=1, weight=-1)
    model.write(path := tmp_path / "model.mps.gz")
    for item in (model, shunter.read(path, threads=1), model.copy()):
        levels = item.solve().job.levels
        objectives = [level["objective"] for level in levels]
        assert objectives == pytest.approx([8, 2 / 3 - 0.1 - 2], abs=1e-6)
        assert item.getAttr("X")[3:] == [0, 2, 1]
    assert model.relax().getAttr("LB") == [0, 0, -2, 0, 0, 0]


def test_relaxed_rows_and_change_penalty_use_names(location):
    model, x, y = build_production_model("I", **location)
    model.addConstr(y >= 4, "minimum")
    x.Start, y.Start = 0, 3
    plan = model.solve(relax_rows="min*=100", change_penalty=1).job.plan
    assert [row["name"] for row in plan["violated_rows"]] == ["minimum"]
    assert (plan["change_count"], x.X, y.X) == (0, 0, 3)


def test_callback_sees_better_plans_and_stops_the_solve(location, endless_model):
    model, objectives = shunter.read(endless_model, **location), []

    def record_solution(model, where):
        assert where == GRB.Callback.MIPSOL and model.Status in (GRB.INPROGRESS, GRB.INTERRUPTED)
        objectives.append(model.cbGet(GRB.Callback.MIPSOL_OBJ))
        costs, values = model.getAttr("Obj"), model.cbGetSolution(model.getVars())
        assert np.dot(costs, values) == objectives[-1]
        model.terminate()

    model.optimize(record_solution)
    assert (model.Status, model.ObjVal) == (GRB.INTERRUPTED, objectives[-1])
    assert objectives == sorted(set(objectives), reverse=True)


def test_on_solution_stops_the_solve_of_a_file(location, endless_model, small_model):
    result = shunter.solve(endless_model, on_solution=lambda result: True, **location)
    assert result.job.status == "cancelled" and result.values
    results = []
    result = shunter.solve(small_model, on_solution=results.append, **location)
    assert (result.job.status, results[-1].values) == ("optimal", result.values)


def test_exception_of_a_callback_keeps_the_plan(endless_model, tmp_path):
    model = shunter.read(endless_model, threads=1, data_dir=tmp_path / "data")
    with pytest.raises(ShunterError, match="being solved"):
        model.optimize(lambda model, where: model.optimize())
    assert (model.Status, model.SolCount) == (GRB.INTERRUPTED, 1)


def test_empty_models_are_solved():
    model = shunter.Model()
    assert (model.Status, model.solve().job.objective) == (GRB.LOADED, 0)
    model.addConstr(sum([]) >= 1)
    assert model.solve().job.status == "infeasible"
