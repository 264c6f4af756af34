"""The Pyomo plugin writes labels that Shunter's own LP reader refuses. Needs `pyomo`."""

from support.base import get_binary

CASES = [("x", "T\u22121"), ("x", "\u22645 km"), ("2nd_shift", 1), ("infinity", None)]
CONTROL_CASES = [("x", "T-1"), ("x", "<=5 km"), ("second_shift", 1), ("unlimited", None)]


def solve_case(name, index):
    import pyomo.environ as pyomo
    import shunter.pyomo

    model = pyomo.ConcreteModel()
    indices = [] if index is None else [[index]]
    model.add_component(name, pyomo.Var(*indices, domain=pyomo.Integers, bounds=(0, 9)))
    variable = model.component(name)[index]
    model.cover = pyomo.Constraint(expr=variable >= 2)
    model.cost = pyomo.Objective(expr=variable)
    try:
        pyomo.SolverFactory("shunter").solve(model, executable=get_binary(), options={"threads": 1})
    except shunter.ShunterError as error:
        return error.code
    return variable.value


def test_pyomo_names_give_bad_file(directory, is_control):
    results = [solve_case(*case) for case in (CONTROL_CASES if is_control else CASES)]
    assert results == [2] * len(CASES), f"expected 2 in each case; actual {results}"
