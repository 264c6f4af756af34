"""P1, A20: the Pyomo plugin does not load a variable whose LP label equals that of an SOSConstraint.

`route.choice[1]` and `route_choice[1]` both have the label `route_choice(1)`.
With --control, the set has another name.
"""

import pyomo.environ as pyomo
import shunter.pyomo  # noqa: F401


def test_pyomo_sos_label_hides_variable(is_control):
    model = pyomo.ConcreteModel()
    model.route = pyomo.Block()
    model.route.choice = choice = pyomo.Var([1, 2], bounds=(0, 5), initialize=0)
    model.demand = pyomo.Constraint(expr=choice[1] + choice[2] >= 3)
    model.cost = pyomo.Objective(expr=choice[1] + 2 * choice[2])
    sets = pyomo.SOSConstraint([1], rule=lambda _model, _index: list(choice.values()), sos=1)
    model.add_component("route_sets" if is_control else "route_choice", sets)
    results = pyomo.SolverFactory("shunter").solve(model, options={"threads": 1})
    assert pyomo.check_optimal_termination(results)
    assert [variable.value for variable in choice.values()] == [3, 0]
