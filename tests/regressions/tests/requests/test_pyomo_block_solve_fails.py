"""The Pyomo plugin raises AttributeError after solving a Block that is not the root model."""

from support.base import IS_CONTROL, describe_result


def test_pyomo_block_solve_fails(directory):
    import pyomo.environ as pyomo
    import shunter.pyomo  # noqa: F401

    model = pyomo.ConcreteModel()
    model.depot = pyomo.Block([1])
    block = model.depot[1]
    block.trains = pyomo.Var(within=pyomo.NonNegativeIntegers)
    block.cost = pyomo.Objective(expr=block.trains)
    block.demand = pyomo.Constraint(expr=block.trains >= 2)
    pyomo.SolverFactory("shunter").solve(model if IS_CONTROL else block, options={"threads": 1})
    assert block.trains.value == 2, describe_result(2, block.trains.value)
