"""Write the files in `writers/` with the Python packages of the programs that they are named after.

Usage: write_samples.py {gurobi,xpress,cplex,ortools,highs,scip,pulp,pyomo,mip}

Run one program per process, because the packages bundle conflicting libraries. Each prints the
optima that its own solver finds. `plain` has fixed binaries, an unused column, a range and lazy
rows; `names` is the same model with operators in its names; `logic` has indicator constraints,
special ordered sets and semicontinuous variables, as far as the program can state them.
"""

import sys
from pathlib import Path

OUTPUT_DIRECTORY = Path(__file__).parent / "writers"
NAMES = {
    "plain": ["frozen", "banned", "open", "count", "flow", "spare"],
    "names": ["ICE-1", "x[a-b,2]", "km/h", "Köln(3)", "t.1", "spare"],
}
# Cost, lower bound, upper bound and type.
COLUMNS = [
    (50, 1, 1, "B"),
    (-9, 0, 0, "B"),
    (20, 0, 1, "B"),
    (3, -2, 7, "I"),
    (1.5, 0, 4, "C"),
    (0, 0, 1, "B"),
]
# Coefficients and lower bound.
ROWS = [
    ([1, 1, 1, 0, 0], 1),
    ([0, 0, 2, 1, 1], 5),
    ([0, 0, 0, 1, -1], -1),
    ([0, 0, 1, 1, 0], 0),
]


def get_path(program: str, model: str, extension: str) -> str:
    return str(OUTPUT_DIRECTORY / f"{program}_{model}.{extension}")


def sum_terms(coefficients: list, variables: list) -> object:
    return sum(a * x for a, x in zip(coefficients, variables, strict=False) if a)


def write_gurobi() -> None:
    import gurobipy

    def write_files(model: gurobipy.Model, name: str) -> None:
        model.optimize()
        print(name, model.ObjVal)
        for extension in ("mps", "lp", "sol", "mst"):
            model.write(get_path("gurobi", name, extension))

    gurobipy.setParam("OutputFlag", 0)
    for name, names in NAMES.items():
        model = gurobipy.Model(name)
        x = [
            model.addVar(c[1], c[2], c[0], c[3], n)
            for n, c in zip(names, COLUMNS, strict=True)
        ]
        for index, (row, lower) in enumerate(ROWS):
            model.addConstr(sum_terms(row, x) >= lower, f"r{index}").Lazy = index
        model.addRange(x[3] + x[4], 1, 9, "range")
        write_files(model, name)
    model = gurobipy.read(str(OUTPUT_DIRECTORY / "source_logic.lp"))
    write_files(model, "logic")


def write_xpress() -> None:
    import xpress

    def write_files(model: xpress.problem, name: str) -> None:
        model.writeProb(get_path("xpress", name, "mps"))
        model.writeProb(get_path("xpress", name, "lp"), "l")
        model.optimize()
        print(name, model.attributes.objval)
        model.writeSlxSol(get_path("xpress", name, "slx"), "s")

    xpress.setOutputEnabled(False)
    types = {"B": xpress.binary, "I": xpress.integer, "C": xpress.continuous}
    for name, names in NAMES.items():
        model = xpress.problem(name)
        x = [
            model.addVariable(n, c[1], c[2], vartype=types[c[3]])
            for n, c in zip(names, COLUMNS, strict=True)
        ]
        model.addConstraint([sum_terms(row, x) >= lower for row, lower in ROWS])
        model.addConstraint(xpress.constraint(body=x[3] + x[4], lb=1, ub=9))
        model.loadDelayedRows([1])
        model.setObjective(sum_terms([c[0] for c in COLUMNS], x))
        write_files(model, name)
    model = xpress.problem("logic")
    x = [model.addVariable(name, 0, 2) for name in "abcpqr"]
    on, off = (model.addVariable(name, vartype=xpress.binary) for name in ("on", "off"))
    load = model.addVariable("load")
    batch = model.addVariable("batch", 0, 8, 3.5, xpress.semicontinuous)
    crew = model.addVariable("crew", 0, 5, 2, xpress.semiinteger)
    model.addConstraint(x[0] + x[1] + x[2] + load <= 12, batch + crew >= 1)
    model.addIndicator(on == 0, load <= 1)
    model.addIndicator(off == 1, load - x[2] == 2)
    model.addSOS(x[:3], [1, 2, 3], 1, "one")
    model.addSOS(x[3:], [1, 2, 3], 2, "two")
    costs = [-3, -1, -4, -5, -1, -6, 4, -2, -1, 2, 3]
    model.setObjective(sum_terms(costs, [*x, on, off, load, batch, crew]))
    write_files(model, "logic")


def write_cplex() -> None:
    import cplex

    def create_model() -> cplex.Cplex:
        model = cplex.Cplex()
        model.set_results_stream(None)
        return model

    def write_files(model: cplex.Cplex, name: str) -> None:
        model.set_problem_name(name)
        model.write(get_path("cplex", name, "mps"))
        model.write(get_path("cplex", name, "lp"))
        model.solve()
        print(name, model.solution.get_objective_value())
        model.solution.write(get_path("cplex", name, "sol"))

    for name, names in NAMES.items():
        model = create_model()
        costs, lower, upper, types = zip(*COLUMNS, strict=True)
        model.variables.add(costs, lower, upper, "".join(types), names)
        for row, side in ROWS:
            model.linear_constraints.add([[list(range(5)), row]], "G", [side])
        model.linear_constraints.add([[[3, 4], [1, 1]]], "R", [1], [8])
        model.linear_constraints.advanced.add_lazy_constraints([[[3], [1]]], "L", [6])
        write_files(model, name)
    model = create_model()
    model.read(str(OUTPUT_DIRECTORY / "source_logic.lp"))
    write_files(model, "logic")


def write_ortools() -> None:
    from ortools.linear_solver import pywraplp

    for name, names in NAMES.items():
        model = pywraplp.Solver.CreateSolver("SCIP")
        x = [
            model.Var(c[1], c[2], c[3] != "C", n)
            for n, c in zip(names, COLUMNS, strict=True)
        ]
        for row, lower in ROWS:
            model.Add(sum_terms(row, x) >= lower)
        model.Minimize(sum_terms([c[0] for c in COLUMNS], x))
        Path(get_path("ortools", name, "mps")).write_text(
            model.ExportModelAsMpsFormat(False, False)
        )
        Path(get_path("ortools", name, "lp")).write_text(
            model.ExportModelAsLpFormat(False)
        )
        model.Solve()
        print(name, model.Objective().Value())


def write_highs() -> None:
    import highspy

    for name in NAMES:
        model = highspy.Highs()
        model.silent()
        model.readModel(get_path("ortools", name, "mps"))
        for column in range(model.getNumCol()):
            model.passColName(column, NAMES[name][column])
        model.writeModel(get_path("highs", name, "mps"))
        model.writeModel(get_path("highs", name, "lp"))
        model.run()
        print(name, model.getObjectiveValue())


def write_scip() -> None:
    import pyscipopt

    def write_files(model: pyscipopt.Model, name: str) -> None:
        model.hideOutput()
        model.setProbName(name)
        model.writeProblem(get_path("scip", name, "mps"), verbose=False)
        model.writeProblem(get_path("scip", name, "lp"), verbose=False)
        model.optimize()
        print(name, model.getObjVal())
        model.writeBestSol(get_path("scip", name, "sol"))

    for name, names in NAMES.items():
        model = pyscipopt.Model()
        x = [
            model.addVar(n, c[3], c[1], c[2], c[0])
            for n, c in zip(names, COLUMNS, strict=True)
        ]
        for row, lower in ROWS:
            model.addCons(sum_terms(row, x) >= lower)
        model.addCons((x[3] + x[4] <= 9) >= 1)
        write_files(model, name)
    model = pyscipopt.Model()
    model.readProblem(str(OUTPUT_DIRECTORY / "source_logic.lp"))
    # SCIP's writers omit semicontinuity.
    write_files(model, "indicators")


def write_pulp() -> None:
    import pulp

    for name, names in NAMES.items():
        model = pulp.LpProblem(name)
        x = [
            pulp.LpVariable(n, c[1], c[2], "Continuous" if c[3] == "C" else "Integer")
            for n, c in zip(names, COLUMNS, strict=True)
        ]
        model += sum_terms([c[0] for c in COLUMNS], x)
        for row, lower in ROWS:
            model += sum_terms(row, x) >= lower
        model.writeMPS(get_path("pulp", name, "mps"))
        model.writeLP(get_path("pulp", name, "lp"))
    model = pulp.LpProblem("sets")
    x = [pulp.LpVariable(f"x{index}", 0, 2) for index in range(6)]
    model += sum_terms([-3, -1, -4, -5, -1, -6], x)
    model += sum(x) <= 20
    model.sos1["one"] = {x[0]: 1, x[1]: 2, x[2]: 3}
    model.sos2["two"] = {x[3]: 1, x[5]: 3, x[4]: 2}
    model.writeLP(get_path("pulp", "sets", "lp"))


def write_pyomo() -> None:
    from pyomo import environ

    model = environ.ConcreteModel("sets")
    model.x = environ.Var(range(3), bounds=(0, 2))
    model.y = environ.Var(range(3), bounds=(0, 2))
    x = [*model.x.values(), *model.y.values()]
    model.cost = environ.Objective(expr=sum_terms([-3, -1, -4, -5, -1, -6], x))
    model.total = environ.Constraint(expr=sum(x) <= 20)
    model.one = environ.SOSConstraint(var=model.x, sos=1)
    model.two = environ.SOSConstraint(var=model.y, sos=2)
    for extension in ("mps", "lp"):
        options = {"symbolic_solver_labels": True}
        model.write(get_path("pyomo", "sets", extension), io_options=options)


def write_mip() -> None:
    import mip

    model = mip.Model("plain", solver_name=mip.CBC)
    model.verbose = 0
    x = [
        model.add_var(n, c[1], c[2], c[0], "C" if c[3] == "C" else "I")
        for n, c in zip(NAMES["plain"], COLUMNS, strict=True)
    ]
    for row, lower in ROWS:
        model += sum_terms(row, x) >= lower
    model.write(get_path("mip", "plain", "lp"))
    model.optimize()
    print("plain", model.objective_value)
    model.write(get_path("mip", "plain", "sol"))
    model.start = [(variable, variable.x) for variable in x]
    model.write(get_path("mip", "plain", "mst"))


if __name__ == "__main__":
    globals()[f"write_{sys.argv[1]}"]()
