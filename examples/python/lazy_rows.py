"""Finds the shortest tour of an inspection train, and adds a subtour's row only when it occurs."""

import itertools
import math
import random

import shunter as gp
from shunter import GRB

generator = random.Random(1)
STATIONS = [(generator.randrange(1000), generator.randrange(1000)) for _ in range(40)]
DISTANCES = {
    (first, second): round(math.dist(STATIONS[first], STATIONS[second]))
    for first, second in itertools.combinations(range(len(STATIONS)), 2)
}


def list_cycles(edges: list[tuple[int, int]]) -> set[frozenset[int]]:
    components = {station: frozenset([station]) for station in range(len(STATIONS))}
    for first, second in edges:
        merged = components[first] | components[second]
        components.update(dict.fromkeys(merged, merged))
    return set(components.values())


def main() -> None:
    model = gp.Model("tour")
    uses = model.addVars(DISTANCES, obj=DISTANCES, vtype=GRB.BINARY, name="uses")
    model.addConstrs(
        uses.sum(i, "*") + uses.sum("*", i) == 2 for i in range(len(STATIONS))
    )
    while True:
        model.optimize()
        cycles = list_cycles(
            [edge for edge, variable in uses.items() if variable.X > 0.5]
        )
        if len(cycles) == 1:
            break
        print(f"length {model.ObjVal:.0f} with {len(cycles)} subtours")
        for cycle in cycles:
            edges = itertools.combinations(sorted(cycle), 2)
            model.addConstr(gp.quicksum(uses[edge] for edge in edges) <= len(cycle) - 1)
    print(f"optimal length {model.ObjVal:.0f}")


main()
