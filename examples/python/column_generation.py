"""Covers the legs of a day with driver duties, which it generates from the duals of a master."""

import random

import shunter as gp
from shunter import GRB

MAX_DUTY_MINUTES, SIGN_ON_COST = 480, 300
generator = random.Random(1)
# The departure and the arrival of each leg, in minutes.
DEPARTURES = sorted(generator.randrange(1440) for _ in range(80))
LEGS = [
    (departure, departure + generator.randrange(40, 160)) for departure in DEPARTURES
]


def compute_cost(duty: list[int]) -> int:
    return SIGN_ON_COST + LEGS[duty[-1]][1] - LEGS[duty[0]][0]


def price_duty(first_leg: int, duals: list[float]) -> list[int] | None:
    """Return the duty from `first_leg` with the least reduced cost, if that is negative."""
    # By last leg: the largest sum of duals, and its duty.
    labels = {first_leg: (duals[first_leg], [first_leg])}
    for leg in range(first_leg + 1, len(LEGS)):
        earlier = [
            label
            for last, label in labels.items()
            if LEGS[last][1] + 10 <= LEGS[leg][0]
        ]
        if earlier and LEGS[leg][1] - LEGS[first_leg][0] <= MAX_DUTY_MINUTES:
            value, duty = max(earlier)
            labels[leg] = value + duals[leg], [*duty, leg]
    reduced_cost, duty = min(
        (compute_cost(duty) - value, duty) for value, duty in labels.values()
    )
    return duty if reduced_cost < -1e-6 else None


def main() -> None:
    master = gp.Model("duties")
    rows = [
        master.addConstr(gp.LinExpr() >= 1, f"cover[{leg}]") for leg in range(len(LEGS))
    ]
    duties = [[leg] for leg in range(len(LEGS))]
    while duties:
        for duty in duties:
            column = gp.Column([1] * len(duty), [rows[leg] for leg in duty])
            master.addVar(obj=compute_cost(duty), column=column)
        master.optimize()  # It continues from the last basis.
        print(
            f"{master.NumVars} duties, LP {master.ObjVal:.2f}, {master.IterCount:.0f} iterations"
        )
        duals = master.getAttr("Pi", rows)
        duties = [duty for leg in range(len(LEGS)) if (duty := price_duty(leg, duals))]

    bound = master.ObjVal
    for variable in master.getVars():
        variable.VType = GRB.BINARY
    master.optimize()
    assert master.Status == GRB.OPTIMAL
    print(
        f"optimal among these duties: {master.ObjVal:.0f}; no plan is below {bound:.2f}"
    )


main()
