"""Sizes crew depots by Benders decomposition, with cuts from the duals and rays of a subproblem."""

import random

import shunter as gp
from shunter import GRB

DEPOTS, SERVICES = range(5), range(30)
generator = random.Random(1)
WAGES = [generator.randrange(40, 90) for _ in DEPOTS]
DEMANDS = [generator.randrange(1, 9) for _ in SERVICES]
# Only two depots can staff a service.
TRAVEL_COSTS = {
    (depot, service): generator.randrange(5, 60)
    for service in SERVICES
    for depot in generator.sample(DEPOTS, 2)
}


def main() -> None:
    master = gp.Model("depots")
    drivers, travel_cost = master.addVars(DEPOTS, obj=WAGES), master.addVar(obj=1)

    subproblem = gp.Model("assignment")
    subproblem.Params.InfUnbdInfo = 1
    shifts = subproblem.addVars(TRAVEL_COSTS, obj=TRAVEL_COSTS)
    limits = subproblem.addConstrs(shifts.sum(depot, "*") <= 0 for depot in DEPOTS)
    covers = subproblem.addConstrs(
        shifts.sum("*", item) >= DEMANDS[item] for item in SERVICES
    )

    def combine_sides(attribute: str) -> gp.LinExpr:
        """Return the right-hand sides as a function of `drivers`, weighted by `attribute`."""
        demand = sum(row.getAttr(attribute) * row.RHS for row in covers.values())
        return demand + drivers.prod(subproblem.getAttr(attribute, limits))

    while True:
        master.optimize()
        for depot in DEPOTS:
            limits[depot].RHS = drivers[depot].X
        subproblem.optimize()
        if subproblem.Status == GRB.INFEASIBLE:
            master.addConstr(combine_sides("FarkasDual") >= 0)
        elif subproblem.ObjVal > travel_cost.X + 1e-4:
            master.addConstr(travel_cost >= combine_sides("Pi"))
        else:
            break
    print(f"optimal cost {master.ObjVal:.0f} after {master.NumConstrs} cuts")


main()
