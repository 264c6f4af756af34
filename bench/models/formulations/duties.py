"""Crew duties: connected train sequences within limits on span and driving time."""

from random import Random

from .timetable import DAY_MINUTES, Timetable, Train, TrainSequence, compute_span

MIN_TRANSFER_MINUTES = 10
MAX_SPAN_MINUTES = 720
MAX_DRIVING_MINUTES = 560


def find_extensions(timetable: Timetable, duty: TrainSequence) -> list[Train]:
    remaining_minutes = MAX_DRIVING_MINUTES - sum(train.minutes for train in duty)
    return [
        train
        for train in timetable.find_successors(duty[-1], MIN_TRANSFER_MINUTES, 4)
        if train.minutes <= remaining_minutes and compute_span((*duty, train)) <= MAX_SPAN_MINUTES
    ]


def partition_trains(timetable: Timetable) -> list[TrainSequence]:
    """Partition the trains greedily into duties, independently of the locomotive rotations."""
    covered: set[Train] = set()
    duties = []
    for first in sorted(timetable.trains, key=lambda train: train.departure):
        duty: TrainSequence = ()
        options = [first]
        while options := [train for train in options if train not in covered]:
            duty += (options[0],)
            covered.add(options[0])
            options = find_extensions(timetable, duty)
        if duty:
            duties.append(duty)
    return duties


def sample_duties(rng: Random, timetable: Timetable, count: int) -> dict[TrainSequence, bool]:
    """Map up to `count` distinct duties to whether they are in the planted partition."""
    duties = dict.fromkeys(partition_trains(timetable), True)
    for _ in range(20 * count):
        if len(duties) >= count:
            break
        duty: TrainSequence = (rng.choice(timetable.trains),)
        max_length = rng.randint(2, 9)
        while len(duty) < max_length and (options := find_extensions(timetable, duty)):
            duty += (rng.choice(options),)
        duties.setdefault(duty, False)
    return duties


def compute_paid_hours(duty: TrainSequence) -> float:
    return round(max(5, 0.5 + compute_span(duty) / 60), 2)


def is_night_duty(duty: TrainSequence) -> bool:
    start = duty[0].departure % DAY_MINUTES
    return start < 4 * 60 or start + compute_span(duty) > DAY_MINUTES + 60


def sample_duty_cost(rng: Random, duty: TrainSequence) -> float:
    hourly_rate = rng.uniform(56, 62) * (1.2 if is_night_duty(duty) else 1)
    lodging_cost = 0 if duty[0].origin == duty[-1].destination else 137.5
    return hourly_rate * compute_paid_hours(duty) + lodging_cost
