"""Flow conservation of one locomotive type on a cyclic time-space network."""

from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate
from typing import NamedTuple

from .model import Column, Model, Terms, compute_activity
from .timetable import TURNAROUND_MINUTES, WEEK_MINUTES, TrainSequence, compute_span


class Arc(NamedTuple):
    column: Column
    trains: TrainSequence
    turnaround_minutes: int = TURNAROUND_MINUTES


def add_circulation(model: Model, arcs: list[Arc], weekly_cost: float, margin: float) -> None:
    """Add a balance row per departure time, continuous ground arcs and a fleet size row.

    Flow across the end of the week is the fleet size, and costs `weekly_cost` per unit.
    """
    nodes: dict[int, dict[int, Terms]] = defaultdict(lambda: {WEEK_MINUTES - 1: []})
    for column, trains, _ in arcs:
        nodes[trains[0].origin].setdefault(trains[0].departure, []).append((column, -1))
    stations = sorted({*nodes, *(arc.trains[-1].destination for arc in arcs)})
    node_times = {station: sorted(nodes[station]) for station in stations}
    fleet: Terms = []
    for column, trains, turnaround_minutes in arcs:
        ready_time = trains[0].departure + compute_span(trains) + turnaround_minutes
        week_count, time = divmod(ready_time, WEEK_MINUTES)
        times = node_times[trains[-1].destination]
        nodes[trains[-1].destination][times[bisect_left(times, time)]].append((column, 1))
        if week_count:
            fleet.append((column, week_count))
    for station, times in node_times.items():
        ground = add_inventory_cycle(model, [nodes[station][time] for time in times])
        fleet.append((ground[-1], 1))
    add_fleet_row(model, fleet, weekly_cost, margin)


def add_inventory_cycle(model: Model, balances: list[Terms]) -> list[Column]:
    """Add a row for each net inflow in `balances`, and return the ground arc after each row."""
    levels = list(accumulate(map(compute_activity, balances)))
    min_level = min(levels)
    ground = [model.add_column(0, level - min_level, None, False) for level in levels]
    for index, terms in enumerate(balances):
        model.add_row([*terms, (ground[index - 1], 1), (ground[index], -1)], "E")
    return ground


def add_fleet_row(model: Model, fleet: Terms, weekly_cost: float, margin: float) -> None:
    """Bound the fleet size `fleet`, and add `weekly_cost` per unit to the objective."""
    for column, coefficient in fleet:
        column.cost = round(column.cost + coefficient * weekly_cost, 2)
    model.add_capacity_row(fleet, margin)
