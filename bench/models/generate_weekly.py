#!/usr/bin/env python3
"""Write a weekly crew-and-locomotive model whose formulation differs from `shunter generate rail`.

It tests whether the solver relies on the structure of its own generator. Rows and columns are
shuffled and have opaque names. A planted plan makes each model feasible; --plan writes it.

  partition   Set partitioning; most trains have no one-train duty. One locomotive type for each
              train (binary), continuous stabling arcs, a fixed fleet, crew qualifications.
  connection  Set covering. Binary train-to-train arcs for each locomotive type, and big-M rows that
              limit the distance between maintenance stops.
  roster      Set partitioning with penalized slack. Integer consists with big-M type selection,
              limited stabling, fixed charges for depots, integer staffing, continuous overtime.
"""

import argparse
import bisect
import math
import random
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

WEEK_MINUTES = 7 * 24 * 60
TRAINS_PER_STATION = 200
TYPE_COSTS_PER_MINUTE = (1.0, 1.3, 1.7)
LOCOMOTIVE_COST = 4000
TURNAROUND_MINUTES = 20
MAX_DUTY_MINUTES = 560
MAINTENANCE_MINUTES = 1500
VARIABLES_PER_TRAIN = {"partition": 13, "connection": 14, "roster": 15}

Station = tuple[int, int]
Entries = list[tuple[int, float]]


@dataclass
class Train:
    origin: Station
    destination: Station
    departure: int
    minutes: int
    planted_type: int
    planted_count: int
    types: list[int]

    @property
    def arrival(self) -> int:
        return self.departure + self.minutes


@dataclass
class Builder:
    # Cost, upper bound, integrality and planted value.
    columns: list[tuple[float, float, bool, float]] = field(default_factory=list)
    rows: list[tuple[str, float, Entries]] = field(default_factory=list)

    def add_column(self, cost: float, upper: float, planted: float, is_integer: bool = True) -> int:
        self.columns.append((round(cost), upper, is_integer, float(planted)))
        return len(self.columns) - 1

    def compute_activity(self, entries: Entries) -> float:
        return sum(value * self.columns[column][3] for column, value in entries)

    def add_row(self, sense: str, side: float, entries: Entries) -> None:
        excess = self.compute_activity(entries) - side
        if (excess > 0 and sense != "G") or (excess < 0 and sense != "L"):
            raise AssertionError(f"the planted plan violates row {len(self.rows)} by {excess}")
        self.rows.append((sense, side, entries))

    def add_capacity_row(self, entries: Entries, factor: float) -> None:
        """Limit the activity to `factor` times that of the planted plan, plus 1."""
        self.add_row("L", math.ceil(factor * self.compute_activity(entries)) + 1, entries)

    def write_files(self, rng: random.Random, model_path: Path, plan_path: Path | None) -> None:
        rng.shuffle(self.rows)
        order = rng.sample(range(len(self.columns)), len(self.columns))
        column_entries: list[Entries] = [[] for _ in self.columns]
        lines, bounds, plan = ["NAME weekly", "ROWS", " N cost"], ["BOUNDS"], []
        for row, (sense, _, entries) in enumerate(self.rows):
            lines.append(f" {sense} q{row:x}")
            for column, value in entries:
                column_entries[column].append((row, value))
        lines.append("COLUMNS")
        is_in_marker = False
        for position, column in enumerate(order):
            name = f"v{position:x}k"
            cost, upper, is_integer, planted = self.columns[column]
            if is_integer != is_in_marker:
                lines.append(f" marker 'MARKER' '{'INTORG' if is_integer else 'INTEND'}'")
                is_in_marker = is_integer
            lines.append(f" {name} cost {cost}")
            lines += [f" {name} q{row:x} {value}" for row, value in column_entries[column]]
            bounds.append(f" PL bound {name}" if upper == math.inf else f" UP bound {name} {upper}")
            plan.append(f"{name} {planted}\n")
        lines += [" marker 'MARKER' 'INTEND'"] * is_in_marker + ["RHS"]
        lines += [f" rhs q{row:x} {side}" for row, (_, side, _) in enumerate(self.rows) if side]
        model_path.write_text("\n".join([*lines, *bounds, "ENDATA\n"]))
        if plan_path:
            plan_path.write_text("".join(plan))


def list_terms(columns: Iterable[int], value: float = 1) -> Entries:
    return [(column, value) for column in columns]


def measure_distance(first: Station, second: Station) -> int:
    return abs(first[0] - second[0]) + abs(first[1] - second[1])


class Timetable:
    """The trains are the legs of closed weekly walks on a grid, one for each planted consist."""

    def __init__(self, rng: random.Random, train_count: int, max_consist_size: int) -> None:
        self.width = max(2, round(math.sqrt(train_count / TRAINS_PER_STATION)))
        self.trains: list[Train] = []
        self.rotations: list[range] = []
        while len(self.trains) < train_count:
            self.add_rotation(rng, rng.choice([1, 1, max_consist_size]))
        self.departures: dict[Station, list[tuple[int, int]]] = defaultdict(list)
        for index, train in enumerate(self.trains):
            bisect.insort(self.departures[train.origin], (train.departure, index))

    def add_rotation(self, rng: random.Random, consist_size: int) -> None:
        home = station = (rng.randrange(self.width), rng.randrange(self.width))
        time, planted_type, first_index = rng.randrange(600), rng.randrange(3), len(self.trains)
        while station != home or time < WEEK_MINUTES - 900:
            x, y = station
            steps = [(x + 1, y), (x - 1, y), (x, y + 1), (x, y - 1)]
            steps = [step for step in steps if min(step) >= 0 and max(step) < self.width]
            destination = rng.choice(steps)
            if time + 330 * (measure_distance(station, home) + 2) > WEEK_MINUTES:
                destination = min(steps, key=lambda step: measure_distance(step, home))
            types = [kind for kind in range(3) if kind == planted_type or rng.random() < 0.6]
            minutes = rng.randrange(45, 130)
            self.trains.append(
                Train(station, destination, time, minutes, planted_type, consist_size, types)
            )
            station, time = destination, time + minutes + rng.randrange(TURNAROUND_MINUTES, 200)
        self.rotations.append(range(first_index, len(self.trains)))

    def list_successors(self, index: int, min_gap: int, count: int) -> list[int]:
        train = self.trains[index]
        departures = self.departures[train.destination]
        start = bisect.bisect(departures, (train.arrival + min_gap, -1))
        return [successor for _, successor in departures[start : start + count]]

    def extend_duty(self, rng: random.Random, first: int, excluded: set[int]) -> tuple[int, ...]:
        duty, latest_arrival = [first], self.trains[first].departure + MAX_DUTY_MINUTES
        while len(duty) < 2 or rng.random() < 0.92:
            successors = [
                index
                for index in self.list_successors(duty[-1], 10, 4)
                if index not in excluded and self.trains[index].arrival <= latest_arrival
            ]
            if not successors:
                break
            duty.append(rng.choice(successors[:2]))
        return tuple(duty)

    def build_partition(self, rng: random.Random) -> list[tuple[int, ...]]:
        covered: set[int] = set()
        duties = []
        for index in sorted(range(len(self.trains)), key=lambda i: self.trains[i].departure):
            if index not in covered:
                duties.append(self.extend_duty(rng, index, covered))
                covered.update(duties[-1])
        return duties


def add_stabling_network(
    builder: Builder, timetable: Timetable, hauls: list[dict[int, int]], is_roster: bool
) -> None:
    """Add a cyclic time-space network for each type, with one node for each departure."""
    for kind in range(3):
        events: dict[Station, list[tuple[int, int, int]]] = defaultdict(list)
        for train, columns in zip(timetable.trains, hauls, strict=True):
            if kind in columns:
                events[train.origin].append((train.departure, 1, columns[kind]))
                ready_time = train.arrival + TURNAROUND_MINUTES
                events[train.destination].append((ready_time, 0, columns[kind]))
        fleet = []
        for station_events in events.values():
            nodes: list[Entries] = [[]]
            for _, is_departure, column in sorted(station_events):
                nodes[-1].append((column, -1 if is_departure else 1))
                nodes += [[]] * is_departure
            levels = [0.0]
            for node in nodes:
                levels.append(levels[-1] + builder.compute_activity(node))
            lowest, upper = min(levels), max(levels) - min(levels) + 2 if is_roster else math.inf
            arcs = [
                builder.add_column(LOCOMOTIVE_COST * (index == 0), upper, level - lowest, is_roster)
                for index, level in enumerate(levels[:-1])
            ]
            fleet.append(arcs[0])
            for node, (before, after) in zip(nodes, pairwise([*arcs, arcs[0]]), strict=True):
                builder.add_row("E", 0, node + [(before, 1), (after, -1)] * (before != after))
        builder.add_capacity_row(list_terms(fleet), 1.0)


def add_connection_network(
    builder: Builder, rng: random.Random, timetable: Timetable, hauls: list[dict[int, int]]
) -> None:
    trains, limit = timetable.trains, MAINTENANCE_MINUTES
    inflows: dict[int, list[int]] = defaultdict(list)
    outflows: dict[int, list[int]] = defaultdict(list)
    planted_arcs: dict[int, bool] = {}
    usages: list[int] = []
    for rotation in timetable.rotations:
        usage = 0
        for index in rotation:
            usage += trains[index].minutes
            usages.append(builder.add_column(0, limit, usage, is_integer=False))
            if index + 1 in rotation:
                planted_arcs[index] = usage > limit - 130 or rng.random() < 0.25
                usage *= not planted_arcs[index]
    fleets: list[list[int]] = [[], [], []]
    for index, train in enumerate(trains):
        successors = set(timetable.list_successors(index, TURNAROUND_MINUTES, 3))
        for successor in sorted(successors | ({index + 1} if index in planted_arcs else set())):
            is_planted, arcs = successor == index + 1 and index in planted_arcs, []
            cost = 0.2 * (trains[successor].departure - train.arrival)
            for kind in hauls[index].keys() & hauls[successor].keys():
                arcs.append(builder.add_column(cost, 1, is_planted and kind == train.planted_type))
                outflows[hauls[index][kind]].append(arcs[-1])
                inflows[hauls[successor][kind]].append(arcs[-1])
            has_maintenance = planted_arcs[index] if is_planted else rng.random() < 0.25
            if arcs and not has_maintenance:
                big_m = limit + trains[successor].minutes
                entries = [(usages[index], 1), (usages[successor], -1), *list_terms(arcs, big_m)]
                builder.add_row("L", limit, entries)
        is_near_depot = sum(train.origin) % 2 == 0
        is_first, is_last = index - 1 not in planted_arcs, index not in planted_arcs
        for kind, haul in hauls[index].items():
            is_planted = kind == train.planted_type
            if is_first or (is_near_depot and rng.random() < 0.4):
                fleets[kind].append(builder.add_column(LOCOMOTIVE_COST, 1, is_first and is_planted))
                inflows[haul].append(fleets[kind][-1])
            if is_last or (not is_near_depot and rng.random() < 0.4):
                outflows[haul].append(builder.add_column(100, 1, is_last and is_planted))
    for haul in (haul for columns in hauls for haul in columns.values()):
        for flows in (inflows, outflows):
            builder.add_row("E", 0, [(haul, -1), *list_terms(flows[haul])])
    for fleet in fleets:
        builder.add_capacity_row(list_terms(fleet), 1.5)


def add_locomotives(
    builder: Builder, rng: random.Random, timetable: Timetable, shape: str
) -> list[dict[int, int]]:
    """Return, for each train, the binary column that selects each of its types."""
    selections, hauls = [], []
    for train in timetable.trains:
        selection, haul = {}, {}
        for kind in train.types:
            cost = TYPE_COSTS_PER_MINUTE[kind] * train.minutes * rng.uniform(0.8, 1.2)
            is_planted = kind == train.planted_type
            selection[kind] = haul[kind] = builder.add_column(cost, 1, is_planted)
            if shape == "roster":
                haul[kind] = builder.add_column(cost, 3, is_planted * train.planted_count)
                builder.add_row("L", 0, [(haul[kind], 1), (selection[kind], -3)])
        builder.add_row("E", 1, list_terms(selection.values()))
        if shape == "roster":
            builder.add_row("G", rng.randint(1, train.planted_count), list_terms(haul.values()))
        selections.append(selection)
        hauls.append(haul)
    if shape == "connection":
        add_connection_network(builder, rng, timetable, hauls)
    else:
        add_stabling_network(builder, timetable, hauls, shape == "roster")
    return selections


def add_roster(builder: Builder, days: dict[int, Entries]) -> None:
    """`days` has the duties of one depot by day, with their minutes."""
    counts = []
    for duties in days.values():
        terms = list_terms(column for column, _ in duties)
        planted_count = builder.compute_activity(terms)
        capacity = math.ceil(1.1 * planted_count) + 1
        counts.append(builder.add_column(20, capacity, planted_count))
        builder.add_row("E", 0, [*terms, (counts[-1], -1)])
        builder.add_row("L", 0, [(counts[-1], 1), (builder.add_column(900, 1, 1), -capacity)])
    planted_staff = math.ceil(builder.compute_activity(list_terms(counts)) / 5)
    staff = builder.add_column(600, math.inf, planted_staff)
    builder.add_row("L", 0, [*list_terms(counts), (staff, -5)])
    minutes = [entry for duties in days.values() for entry in duties]
    overtime = builder.add_column(2, math.inf, builder.compute_activity(minutes), is_integer=False)
    builder.add_row("L", 0, [*minutes, (staff, -2100), (overtime, -1)])


def add_crews(
    builder: Builder,
    rng: random.Random,
    timetable: Timetable,
    selections: list[dict[int, int]],
    options: argparse.Namespace,
) -> None:
    trains, planted = timetable.trains, timetable.build_partition(rng)
    duties = planted + timetable.build_partition(rng) + timetable.build_partition(rng)
    duties += [(index,) for index in range(len(trains)) if rng.random() < 0.3]
    while len(builder.columns) + len(duties) < options.variables:
        duties.append(timetable.extend_duty(rng, rng.randrange(len(trains)), set()))
    covers: list[list[int]] = [[] for _ in trains]
    qualified: dict[int, list[int]] = defaultdict(list)
    depots: dict[Station, dict[int, Entries]] = defaultdict(lambda: defaultdict(list))
    for position, duty in enumerate(duties):
        first, last, is_planted = trains[duty[0]], trains[duty[-1]], position < len(planted)
        kinds = {kind for kind in (1, 2) if rng.random() < 0.7}
        kinds |= {trains[index].planted_type for index in duty if is_planted}
        minutes = last.arrival - first.departure
        cost = 200 + max(minutes, 240) + 60 * measure_distance(first.origin, last.destination)
        column = builder.add_column(cost + 25 * len(kinds) + rng.randrange(40), 1, is_planted)
        depot = (first.origin[0] // 2, first.origin[1] // 2)
        depots[depot][first.departure // 1440].append((column, minutes))
        for index in duty:
            covers[index].append(column)
            for kind in kinds & selections[index].keys():
                qualified[selections[index][kind]].append(column)
    for columns, selection in zip(covers, selections, strict=True):
        if options.shape == "roster":
            columns.append(builder.add_column(5000, math.inf, 0, is_integer=False))
        builder.add_row("G" if options.shape == "connection" else "E", 1, list_terms(columns))
        for column in (column for kind, column in selection.items() if kind > 0):
            slack = columns[-1:] if options.shape == "roster" else []
            builder.add_row("L", 0, [(column, 1), *list_terms(qualified[column] + slack, -1)])
    for days in depots.values():
        if options.shape == "roster":
            add_roster(builder, days)
        else:
            for entries in days.values():
                builder.add_capacity_row(list_terms(column for column, _ in entries), 1.1)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("shape", choices=VARIABLES_PER_TRAIN)
    parser.add_argument("--variables", type=int, default=400_000, help="approximate count")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--plan", type=Path, help="write the planted plan to this file")
    options = parser.parse_args()
    rng, builder = random.Random(options.seed), Builder()
    train_count = options.variables // VARIABLES_PER_TRAIN[options.shape]
    timetable = Timetable(rng, train_count, 2 if options.shape == "roster" else 1)
    selections = add_locomotives(builder, rng, timetable, options.shape)
    add_crews(builder, rng, timetable, selections, options)
    builder.write_files(rng, options.output, options.plan)
    print(
        f"{len(builder.rows)} rows, {len(builder.columns)} columns, "
        f"{sum(len(entries) for _, _, entries in builder.rows)} nonzeros, "
        f"planted objective {sum(column[0] * column[3] for column in builder.columns):.0f}"
    )


if __name__ == "__main__":
    main()
