"""Builds a week of locomotive assignments, solves it, and replans after a breakdown."""

import random

import shunter as gp
from shunter import GRB

STATIONS, PERIODS = range(4), range(7 * 4)
# The weekly cost, the tonnes that one locomotive hauls, and the fleet size.
CLASSES, WEEKLY_COSTS, TONNES, FLEET_SIZES = gp.multidict(
    {"diesel": (900, 1400, 14), "electric": (1100, 2200, 9)}
)
EMPTY_MOVE_COST = 40


def build_week(model: gp.Model, loads: dict[tuple[int, int, int], int]) -> gp.tupledict:
    """`loads` has the tonnes of each train, by period, origin and destination."""
    # A move takes one period. A move from a station to itself is a wait.
    moves = model.addVars(
        CLASSES, PERIODS, STATIONS, STATIONS, vtype=GRB.INTEGER, name="move"
    )
    fleets = model.addVars(CLASSES, ub=FLEET_SIZES, obj=WEEKLY_COSTS, name="fleet")
    for (_, period, origin, destination), move in moves.items():
        if origin != destination:
            move.Obj = 10 if (period, origin, destination) in loads else EMPTY_MOVE_COST
    model.addConstrs(
        (
            moves.sum(kind, (period - 1) % len(PERIODS), "*", station)
            == moves.sum(kind, period, station, "*")
            for kind in CLASSES
            for period in PERIODS
            for station in STATIONS
        ),
        name="flow",
    )
    model.addConstrs(
        (moves.sum(kind, 0, "*", "*") == fleets[kind] for kind in CLASSES), "count"
    )
    model.addConstrs(
        (
            gp.quicksum(TONNES[kind] * moves[kind, *train] for kind in CLASSES)
            >= loads[train]
            for train in loads
        ),
        name="power",
    )
    return fleets


def print_plan(model: gp.Model, where: int) -> None:
    if where == GRB.Callback.MIPSOL:
        print(f"  plan with the cost {model.cbGet(GRB.Callback.MIPSOL_OBJ):.0f}")


def main() -> None:
    generator = random.Random(1)
    loads = {
        (period, *generator.sample(STATIONS, 2)): generator.randrange(800, 3600, 100)
        for period in PERIODS
        for _ in range(3)
    }
    model = gp.Model("week")  # On a cluster: gp.Model("week", cluster="cluster.toml")
    model.Params.MIPGap, model.Params.TimeLimit = 0.02, 60
    fleets = build_week(model, loads)
    for title in ("week", "replan"):
        model.optimize(print_plan)
        status = (
            "optimal within 2%"
            if model.Status == GRB.OPTIMAL
            else f"status {model.Status}"
        )
        sizes = {kind: round(fleet.X) for kind, fleet in fleets.items()}
        print(f"{title}: {status}, cost {model.ObjVal:.0f}, fleets {sizes}")
        # An electric locomotive breaks down. The next solve starts from this plan.
        fleets["electric"].UB = sizes["electric"] - 1


main()
