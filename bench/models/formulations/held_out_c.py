"""Held out: do not read or tune on this formulation.

Integrated retiming. Each train has a continuous departure delay within a time window. Integer
locomotive flows on train-to-train connections, crew duties and the order of trains on a line
activate big-M precedence rows. A crew that stays on its locomotive needs a shorter transfer time.
"""

import math
from collections import defaultdict
from itertools import pairwise
from random import Random

from .duties import MAX_SPAN_MINUTES, MIN_TRANSFER_MINUTES, sample_duties, sample_duty_cost
from .model import Column, Model, Terms, compute_activity, make_terms
from .timetable import (
    DAY_MINUTES,
    MAX_CONSIST_SIZE,
    TURNAROUND_MINUTES,
    WEEK_MINUTES,
    Timetable,
    Train,
    TrainSequence,
    compute_span,
    compute_wait,
)

VARIABLES_PER_TRAIN = 20
WINDOW_MINUTES = (15, 30, 45, 60, 90)
CONNECTIONS_PER_TRAIN = 4
LOCOMOTIVE_CHANGE_MINUTES = 12.5
HEADWAY_MINUTES = 7.5
DAILY_AVAILABILITY = 0.68

TrainPair = tuple[Train, Train]


class Retiming:
    """Delays from the start of each time window. The timetable has the witness's times.

    A `slack` is the number of minutes by which those times satisfy a precedence constraint.
    """

    def __init__(self, model: Model, rng: Random, trains: list[Train]) -> None:
        self.model = model
        self.windows = {train: rng.choice(WINDOW_MINUTES) for train in trains}
        self.delays = {
            train: model.add_column(
                rng.uniform(30, 90) / window, rng.randint(0, window), window, is_integer=False
            )
            for train, window in self.windows.items()
        }

    def compute_lag(self, first: Train, second: Train, slack: float) -> float:
        """Return the required minimum of the delay of `second` minus the delay of `first`."""
        return self.delays[second].witness - self.delays[first].witness - slack

    def is_satisfiable(self, first: Train, second: Train, slack: float) -> bool:
        return self.compute_lag(first, second, slack) <= self.windows[second]

    def compute_big_m(self, first: Train, second: Train, slack: float) -> float:
        """Return the maximum violation, which is 0 if the time windows imply the precedence."""
        return max(0, self.compute_lag(first, second, slack) + self.windows[first])

    def add_precedence(
        self,
        first: Train,
        second: Train,
        slack: float,
        indicators: list[Column],
        extra_terms: Terms | None = None,
    ) -> None:
        """Enforce the precedence if the sum of `indicators` is 1, or always if there are none."""
        if big_m := self.compute_big_m(first, second, slack):
            terms = [(self.delays[second], 1), (self.delays[first], -1), *(extra_terms or [])]
            rhs = (0 if indicators else big_m) - self.windows[first]
            self.model.add_row([*terms, *make_terms(indicators, -big_m)], "G", rhs)


def add_headways(model: Model, timetable: Timetable, retiming: Retiming) -> None:
    """Separate trains at both ends of a line. Pairs that conflict in the witness use a siding."""
    for first in timetable.trains:
        for second in timetable.departures.find_departures(first.origin, first.departure, 12):
            departure_gap = (second.departure - first.departure) % WEEK_MINUTES
            gaps = departure_gap, departure_gap + second.minutes - first.minutes
            slack, reverse_slack = min(gaps) - HEADWAY_MINUTES, -max(gaps) - HEADWAY_MINUTES
            if second.destination != first.destination or slack < 0:
                continue
            if retiming.is_satisfiable(second, first, reverse_slack):
                forward, reverse = model.add_column(0, 1), model.add_column(0, 0)
                model.add_row(make_terms([forward, reverse]), "E", 1)
                retiming.add_precedence(first, second, slack, [forward])
                retiming.add_precedence(second, first, reverse_slack, [reverse])
            else:
                retiming.add_precedence(first, second, slack, [])


def add_locomotives(
    model: Model, timetable: Timetable, retiming: Retiming
) -> dict[TrainPair, Column]:
    """Return the binary indicators of the connections that restrict the delays."""
    connections = {
        pair: True for trains in timetable.rotations for pair in pairwise((*trains, trains[0]))
    }
    for first in timetable.trains:
        for second in timetable.find_successors(first, 0, CONNECTIONS_PER_TRAIN):
            connections.setdefault((first, second), False)
    indicators = {}
    inflows: dict[tuple[Train, int], list[Column]] = defaultdict(list)
    outflows: dict[tuple[Train, int], list[Column]] = defaultdict(list)
    fleets: list[Terms] = [[] for _ in timetable.types]
    for (first, second), is_planted in connections.items():
        wait = compute_wait(first, second, TURNAROUND_MINUTES if is_planted else 0)
        slack = wait - TURNAROUND_MINUTES
        if not retiming.is_satisfiable(first, second, slack):
            continue
        week_count = (first.arrival + wait) // WEEK_MINUTES
        flows = []
        for index, locomotive in enumerate(timetable.types):
            cost = locomotive.cost_per_km * first.km + locomotive.weekly_cost * week_count
            count = is_planted * first.get_planted_count(index)
            flow = model.add_column(cost, count, MAX_CONSIST_SIZE)
            flows.append(flow)
            outflows[first, index].append(flow)
            inflows[second, index].append(flow)
            fleets[index].append((flow, week_count))
        if retiming.compute_big_m(first, second, slack):
            indicator = indicators[first, second] = model.add_column(0, is_planted)
            model.add_row([*make_terms(flows), (indicator, -MAX_CONSIST_SIZE)], "L")
            model.add_row([*make_terms(flows), (indicator, -1)], "G")
            retiming.add_precedence(first, second, slack, [indicator])
    for train in timetable.trains:
        power: Terms = []
        for index, locomotive in enumerate(timetable.types):
            flows = outflows[train, index]
            model.add_row([*make_terms(inflows[train, index]), *make_terms(flows, -1)], "E")
            power += make_terms(flows, locomotive.megawatts)
        model.add_row(power, "G", train.megawatts)
        model.add_row(make_terms(flow for flow, _ in power), "L", MAX_CONSIST_SIZE)
    for terms in fleets:
        model.add_capacity_row(terms, margin=0.1)
    return indicators


def split_duty(duty: TrainSequence, connections: dict[TrainPair, Column]) -> list[TrainSequence]:
    """Split `duty` at the transfers that are too short for the witness's locomotive changes."""
    segments = [duty[:1]]
    for pair in pairwise(duty):
        is_short = compute_wait(*pair) < MIN_TRANSFER_MINUTES + LOCOMOTIVE_CHANGE_MINUTES
        if is_short and not (pair in connections and connections[pair].witness):
            segments.append(())
        segments[-1] += pair[1:]
    return segments


def add_staffing(model: Model, rng: Random, daily_starts: list[Terms]) -> None:
    count = math.ceil(max(map(compute_activity, daily_starts)) / DAILY_AVAILABILITY)
    staff = model.add_column(rng.uniform(780, 940), count, int(1.2 * count) + 1)
    for terms in daily_starts:
        model.add_row([*terms, (staff, -DAILY_AVAILABILITY)], "L")


def build_model(rng: Random, variable_count: int) -> Model:
    """Increase the train count until there are enough legal duties for `variable_count`."""
    train_count = variable_count // VARIABLES_PER_TRAIN
    while True:
        model = formulate_timetable(rng, Timetable(rng, train_count, type_count=2), variable_count)
        if len(model.columns) >= variable_count:
            return model
        train_count += train_count // 20


def formulate_timetable(rng: Random, timetable: Timetable, variable_count: int) -> Model:
    model = Model()
    retiming = Retiming(model, rng, timetable.trains)
    add_headways(model, timetable, retiming)
    connections = add_locomotives(model, timetable, retiming)

    duty_count = variable_count - len(model.columns) - len(timetable.departures.by_station)
    candidates = sample_duties(rng, timetable, duty_count)
    planted = [duty for duty, is_planted in candidates.items() if is_planted]
    duties = {segment: True for duty in planted for segment in split_duty(duty, connections)}
    for duty in [*((train,) for train in timetable.trains), *candidates]:
        if len(duties) < duty_count:
            duties.setdefault(duty, False)
    cover: dict[Train, Terms] = defaultdict(list)
    transfers: dict[TrainPair, list[Column]] = defaultdict(list)
    spans: dict[tuple[Train, Train, int], list[Column]] = defaultdict(list)
    starts: dict[int, dict[int, Terms]] = defaultdict(lambda: defaultdict(list))
    for duty, is_planted in duties.items():
        column = model.add_column(0.6 * sample_duty_cost(rng, duty), is_planted)
        starts[duty[0].origin][duty[0].departure // DAY_MINUTES].append((column, 1))
        for train in duty:
            cover[train].append((column, 1))
        for pair in pairwise(duty):
            transfers[pair].append(column)
        if len(duty) > 1:
            spans[duty[0], duty[-1], compute_span(duty)].append(column)
    for terms in cover.values():
        model.add_row(terms, "E", 1)
    for pair, columns in transfers.items():
        slack = compute_wait(*pair) - MIN_TRANSFER_MINUTES - LOCOMOTIVE_CHANGE_MINUTES
        terms = [(connections[pair], LOCOMOTIVE_CHANGE_MINUTES)] if pair in connections else []
        retiming.add_precedence(*pair, slack, columns, terms)
    for (first, last, span), columns in spans.items():
        retiming.add_precedence(last, first, MAX_SPAN_MINUTES - span, columns)
    for days in starts.values():
        add_staffing(model, rng, list(days.values()))
    return model
