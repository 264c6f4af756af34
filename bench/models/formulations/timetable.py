"""A rail network with hubs, and a cyclic weekly timetable made of closed locomotive rotations."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import pairwise
from random import Random
from typing import NamedTuple

DAY_MINUTES = 24 * 60
WEEK_MINUTES = 7 * DAY_MINUTES
TURNAROUND_MINUTES = 30
TRAINS_PER_STATION = 140
MAX_CONSIST_SIZE = 4


class LocomotiveType(NamedTuple):
    megawatts: float
    cost_per_km: float
    weekly_cost: float


LOCOMOTIVE_TYPES = (
    LocomotiveType(2.4, 2.87, 4130.5),
    LocomotiveType(3.3, 3.52, 5340.25),
    LocomotiveType(4.5, 4.61, 6985.75),
)


@dataclass(frozen=True, eq=False, slots=True)
class Train:
    """`departure` is below WEEK_MINUTES; `arrival` is not reduced modulo the week."""

    origin: int
    destination: int
    departure: int
    minutes: int
    km: float
    megawatts: float
    planted_type: int
    planted_count: int

    @property
    def arrival(self) -> int:
        return self.departure + self.minutes

    def get_planted_count(self, type_index: int) -> int:
        return self.planted_count if type_index == self.planted_type else 0


TrainSequence = tuple[Train, ...]


def compute_wait(first: Train, second: Train, min_wait: int = 0) -> int:
    """Return the minutes from `first` to the next run of `second` at least `min_wait` later."""
    return min_wait + (second.departure - first.arrival - min_wait) % WEEK_MINUTES


def compute_span(trains: TrainSequence) -> int:
    waits = sum(compute_wait(first, second) for first, second in pairwise(trains))
    return waits + sum(train.minutes for train in trains)


class DepartureIndex:
    def __init__(self, trains: Iterable[Train]) -> None:
        self.by_station: dict[int, list[Train]] = defaultdict(list)
        for train in sorted(trains, key=lambda train: train.departure):
            self.by_station[train.origin].append(train)

    def find_departures(self, station: int, time: int, count: int) -> list[Train]:
        """Return up to `count` departures from `station`, in cyclic order from `time`."""
        trains = self.by_station[station]
        start = bisect_left(trains, time % WEEK_MINUTES, key=lambda train: train.departure)
        return [trains[(start + step) % len(trains)] for step in range(min(count, len(trains)))]


class Network:
    """A connected graph: a spanning tree plus edges to each station's three nearest stations."""

    def __init__(self, rng: Random, station_count: int) -> None:
        scale_km = 85 * math.sqrt(station_count)
        self.stations = range(station_count)
        self.points = sorted(
            (rng.uniform(0, 1.4 * scale_km), rng.uniform(0, 0.8 * scale_km)) for _ in self.stations
        )
        self.weights = [min(4.0, rng.paretovariate(2)) for _ in self.stations]
        self.neighbors: list[list[int]] = [[] for _ in self.stations]
        for station, point in enumerate(self.points):
            distances = [math.dist(point, other) for other in self.points]
            nearest = sorted(self.stations, key=distances.__getitem__)[1:]
            for other in nearest[:3] + [other for other in nearest if other < station][:1]:
                if other not in self.neighbors[station]:
                    self.neighbors[station].append(other)
                    self.neighbors[other].append(station)

    def compute_track_km(self, origin: int, destination: int) -> float:
        return 15 + 1.15 * math.dist(self.points[origin], self.points[destination])

    def sample_closed_walk(self, rng: Random) -> list[int]:
        """Return a random walk followed by a breadth-first path back to its first station."""
        walk = rng.choices(self.stations, self.weights)
        parents, queue = {walk[0]: walk[0]}, [walk[0]]
        for station in queue:
            for other in self.neighbors[station]:
                if other not in parents:
                    parents[other] = station
                    queue.append(other)
        for _ in range(rng.randint(20, 40)):
            options = self.neighbors[walk[-1]]
            walk += rng.choices(options, [self.weights[option] for option in options])
        while walk[-1] != walk[0]:
            walk.append(parents[walk[-1]])
        return walk


class Timetable:
    def __init__(self, rng: Random, train_count: int, type_count: int) -> None:
        network = Network(rng, max(4, train_count // TRAINS_PER_STATION))
        self.types = LOCOMOTIVE_TYPES[:type_count]
        self.trains: list[Train] = []
        self.rotations: list[TrainSequence] = []
        while len(self.trains) < train_count:
            self.add_rotation(rng, network)
        self.departures = DepartureIndex(self.trains)

    def add_rotation(self, rng: Random, network: Network) -> None:
        type_index = len(self.rotations) % len(self.types)
        count = rng.choice((1, 1, 1, 2, 2, 3))
        time = rng.randrange(WEEK_MINUTES)
        trains = []
        for origin, destination in pairwise(network.sample_closed_walk(rng)):
            km = network.compute_track_km(origin, destination)
            minutes = round(10 + 60 * km / rng.uniform(55, 85))
            power = round(count * self.types[type_index].megawatts * rng.uniform(0.65, 1), 1)
            trains.append(Train(origin, destination, time, minutes, km, power, type_index, count))
            time = (time + minutes + TURNAROUND_MINUTES + rng.randrange(240)) % WEEK_MINUTES
        self.rotations.append(tuple(trains))
        self.trains += trains

    def find_successors(self, train: Train, min_wait: int, count: int) -> list[Train]:
        return self.departures.find_departures(train.destination, train.arrival + min_wait, count)
