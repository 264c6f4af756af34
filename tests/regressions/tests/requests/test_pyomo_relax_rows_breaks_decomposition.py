"""In the Pyomo plugin, relax_rows renames the relaxed rows, so a decomposition file that lists them
is refused."""

from support.base import IS_CONTROL, describe_result

DECOMPOSITION = "NBLOCKS\n2\nBLOCK 1\nc_l_east_\nBLOCK 2\nc_l_west_\nMASTERCONSS\nc_u_link_\n"


def test_pyomo_relax_rows_breaks_decomposition(directory):
    import pyomo.environ as pyomo
    import shunter.pyomo  # noqa: F401

    model = pyomo.ConcreteModel()
    model.duty = duty = pyomo.Var([1, 2, 3, 4], within=pyomo.Binary)
    model.cost = pyomo.Objective(expr=sum(index * duty[index] for index in duty))
    model.east = pyomo.Constraint(expr=duty[1] + duty[2] >= 1)
    model.west = pyomo.Constraint(expr=duty[3] + duty[4] >= 1)
    model.link = pyomo.Constraint(expr=duty[1] + duty[3] <= 1)
    (directory / "model.dec").write_text(DECOMPOSITION)
    options = {"threads": 1, "decomposition": directory / "model.dec"}
    if not IS_CONTROL:
        options["relax_rows"] = "link"
    pyomo.SolverFactory("shunter").solve(model, options=options)
    assert pyomo.value(model.cost) == 5, describe_result(5, pyomo.value(model.cost))
