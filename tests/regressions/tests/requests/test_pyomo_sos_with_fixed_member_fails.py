"""A Pyomo SOSConstraint must stay solvable after one of its members is fixed."""

from support.base import IS_CONTROL, describe_result


def solve_with_fixed_member(value):
    import pyomo.environ as pyomo
    import shunter.pyomo

    model = pyomo.ConcreteModel()
    model.duty = pyomo.Var([1, 2, 3], within=pyomo.Binary)
    model.one_duty = pyomo.SOSConstraint(var=model.duty, sos=1)
    model.fleet = pyomo.Constraint(expr=sum(model.duty.values()) <= 2)
    model.profit = pyomo.Objective(
        expr=sum(index * model.duty[index] for index in model.duty), sense=pyomo.maximize
    )
    if IS_CONTROL:
        model.duty[1].bounds = (value, value)
    else:
        model.duty[1].fix(value)
    try:
        pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
    except shunter.ShunterError as error:
        return f"{error.code}: {error.message.rpartition('/')[2]}"
    return pyomo.value(model.profit)


def test_pyomo_sos_with_fixed_member_fails(directory):
    outcomes = [solve_with_fixed_member(value) for value in (1, 0)]
    assert outcomes == [1, 3], describe_result([1, 3], outcomes)
