"""Small periodic timetables, with event times or with cycles of tensions."""

from generators.builder import Builder

EVENT_COUNT = 3


def sample_activities(builder: Builder, period: int) -> list[tuple[int, int, int, int]]:
    """Returns the tail, the head and the bounds of each. The first ones are a path."""
    random = builder.random
    ends = [[event, event + 1] for event in range(EVENT_COUNT - 1)]
    ends += [random.sample(range(EVENT_COUNT), 2) for _ in range(random.randint(2, 3))]
    lowers = [random.randrange(period) for _ in ends]
    return [
        (tail, head, lower, lower + random.randrange(period // 3, period))
        for (tail, head), lower in zip(ends, lowers, strict=True)
    ]


def build_event_times(builder: Builder) -> None:
    random, period = builder.random, builder.random.choice([5, 6, 60])
    activities = sample_activities(builder, period)
    weights = [random.choice([0, 1, 2.5, 0.1, -1]) for _ in activities]
    is_integer, times = period < 60 and random.random() < 0.3, []
    for event in range(EVENT_COUNT):
        signs = [(event == head) - (event == tail) for tail, head, _, _ in activities]
        cost = round(sum(sign * weight for sign, weight in zip(signs, weights, strict=True)), 6)
        upper = random.choice([period - 1, period - 1, period if event else 0])
        times.append(builder.add_column(cost, 0, upper, is_integer))
    for (tail, head, lower, upper), weight in zip(activities, weights, strict=True):
        offset = builder.add_column(weight * period, 0, 3, is_integer=True)
        terms = {times[head]: 1, times[tail]: -1, offset: period}
        if random.random() < 0.5:
            builder.add_range(lower, terms, upper)
        else:
            builder.add_row(terms, ">=", lower)
            builder.add_row(terms, "<=", upper)


def build_tension_cycles(builder: Builder) -> None:
    """Each activity after the path closes a cycle. Some offsets have costs or tight bounds."""
    random, period = builder.random, builder.random.choice([5, 6, 60])
    activities, is_integer = (
        sample_activities(builder, period),
        period < 60 and random.random() < 0.5,
    )
    names = [
        builder.add_column(random.randint(-1, 5), lower, upper, is_integer)
        for _, _, lower, upper in activities
    ]
    for name, (tail, head, _, _) in list(zip(names, activities, strict=True))[EVENT_COUNT - 1 :]:
        terms = dict.fromkeys(names[min(tail, head) : max(tail, head)], -1 if tail < head else 1)
        cost, upper = random.random() < 0.1, 1 if random.random() < 0.1 else 6
        offset = builder.add_column(cost, -4, upper, is_integer=True)
        builder.add_row(terms | {name: 1, offset: -period}, "=", random.randrange(2))
