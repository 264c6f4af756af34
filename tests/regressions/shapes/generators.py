"""Generators of common model families. Each takes a `Model`, a scale and a random generator.

The scale is proportional to the nonzeros, and 1 gives some 10,000 to 50,000."""

import itertools
import math
import random

FAMILIES = {}


def register_family(function):
    FAMILIES[function.__name__.removeprefix("build_")] = function
    return function


class Model:
    def __init__(self):
        self.columns, self.rows, self.extra_rows, self.sets, self.sense = [], [], [], [], "Minimize"

    def add_column(self, kind, cost=0, lower=0, upper=None):
        self.columns.append((kind, cost, lower, upper))
        return len(self.columns) - 1

    def add_binary(self, cost=0):
        return self.add_column("B", cost)

    def add_integer(self, cost=0, lower=0, upper=None):
        return self.add_column("I", cost, lower, upper)

    def add_continuous(self, cost=0, lower=0, upper=None):
        return self.add_column("C", cost, lower, upper)

    def add_row(self, terms, sense, side, indicator=None):
        merged = {}
        for term in terms:
            column, value = term if isinstance(term, tuple) else (term, 1)
            merged[column] = merged.get(column, 0) + value
        merged = {column: value for column, value in merged.items() if value}
        if merged:
            self.rows.append((merged, sense, side, indicator))

    def write_lp(self, path):
        def format_terms(terms):
            return " ".join(
                f"{value:+} x{column}" + ("\n" if index % 20 == 19 else "")
                for index, (column, value) in enumerate(terms)
            )

        with open(path, "w") as file:
            costs = [
                (column, entry[1]) for column, entry in enumerate(self.columns) if entry[1]
            ] or [(0, 0)]
            file.write(f"{self.sense}\n obj: {format_terms(costs)}\nSubject To\n")
            for index, (terms, sense, side, indicator) in enumerate(self.rows):
                condition = f"x{indicator[0]} = {indicator[1]} -> " if indicator else ""
                file.write(f" r{index}: {condition}{format_terms(terms.items())} {sense} {side}\n")
            file.write("Bounds\n")
            for column, (kind, _, lower, upper) in enumerate(self.columns):
                if kind != "B":
                    file.write(
                        f" {'-inf' if lower is None else lower} <= x{column} <= {'+inf' if upper is None else upper}\n"
                    )
            for kind, title in (("B", "Binaries"), ("I", "Generals"), ("S", "Semi-continuous")):
                names = [
                    f" x{column}\n" for column, entry in enumerate(self.columns) if entry[0] == kind
                ]
                file.write(f"{title}\n{''.join(names)}" if names else "")
            if self.sets:
                file.write("SOS\n")
                for index, (order, members) in enumerate(self.sets):
                    file.write(
                        f" s{index}: S{order}:: "
                        + " ".join(f"x{c}:{w + 1}" for w, c in enumerate(members))
                        + "\n"
                    )
            file.write("End\n")


def scale_root(base, scale, degree=2):
    return max(2, round(base * scale ** (1 / degree)))


def negate_terms(columns):
    return [(column, -1) for column in columns]


def generate_distances(r, first_count, second_count=None):
    first = [(r.random(), r.random()) for _ in range(first_count)]
    second = (
        first if second_count is None else [(r.random(), r.random()) for _ in range(second_count)]
    )
    return [[round(1000 * math.dist(a, b)) for b in second] for a in first]


@register_family
def build_makespan(m, s, r):
    machine_count, job_count = scale_root(10, s, 4), max(4, int(500 * s**0.75))
    span = m.add_integer(1)
    x = [[m.add_binary() for _ in range(machine_count)] for _ in range(job_count)]
    for row in x:
        m.add_row(row, "=", 1)
    for k in range(machine_count):
        m.add_row([(row[k], r.randint(10, 100)) for row in x] + [(span, -1)], "<=", 0)


@register_family
def build_identical_machines(m, s, r):
    machine_count = scale_root(30, s)
    durations = [r.randint(100, 1000) for _ in range(4 * machine_count)]
    span = m.add_continuous(1)
    x = [[m.add_binary() for _ in range(machine_count)] for _ in durations]
    for row in x:
        m.add_row(row, "=", 1)
    for k in range(machine_count):
        m.add_row(
            [(row[k], d) for row, d in zip(x, durations, strict=False)] + [(span, -1)], "<=", 0
        )


@register_family
def build_p_center(m, s, r):
    n = scale_root(70, s)
    d, radius, y = generate_distances(r, n), m.add_integer(1), [m.add_binary() for _ in range(n)]
    m.add_row(y, "=", max(1, n // 10))
    for i in range(n):
        x = [m.add_binary() for _ in range(n)]
        m.add_row(x, "=", 1)
        m.add_row(list(zip(x, d[i], strict=False)) + [(radius, -1)], "<=", 0)
        for j in range(n):
            m.add_row([x[j], (y[j], -1)], "<=", 0)


@register_family
def build_p_median(m, s, r):
    n = scale_root(80, s)
    d, y = generate_distances(r, n), [m.add_binary() for _ in range(n)]
    m.add_row(y, "=", max(1, n // 10))
    for i in range(n):
        x = [m.add_binary(d[i][j]) for j in range(n)]
        m.add_row(x, "=", 1)
        for j in range(n):
            m.add_row([x[j], (y[j], -1)], "<=", 0)


@register_family
def build_facility_few_sites(m, s, r):
    site_count, customer_count = 8, max(4, int(800 * s))
    d, y = (
        generate_distances(r, customer_count, site_count),
        [m.add_binary(r.randint(20, 40) * customer_count) for _ in range(site_count)],
    )
    demand = [r.randint(1, 30) for _ in d]
    x = [[m.add_binary(cost) for cost in row] for row in d]
    for row in x:
        m.add_row(row, "=", 1)
        for j in range(site_count):
            m.add_row([row[j], (y[j], -1)], "<=", 0)
    for j in range(site_count):
        m.add_row(
            [(row[j], q) for row, q in zip(x, demand, strict=False)]
            + [(y[j], -(sum(demand) * 3 // 10 + 30))],
            "<=",
            0,
        )


@register_family
def build_facility_capacitated(m, s, r):
    site_count, customer_count = scale_root(40, s), scale_root(200, s)
    d, y = (
        generate_distances(r, customer_count, site_count),
        [m.add_binary(r.randint(5000, 9000)) for _ in range(site_count)],
    )
    x = [[m.add_continuous(cost / 100) for cost in row] for row in d]
    for row in x:
        m.add_row(row, "=", r.randint(5, 35))
    for j in range(site_count):
        m.add_row([row[j] for row in x] + [(y[j], -r.randint(200, 500))], "<=", 0)


def add_lot_sizing(m, r, item_count, period_count, add_quantity):
    load = [[] for _ in range(period_count)]
    for _ in range(item_count):
        stock, setup_cost = None, r.randint(200, 900)
        for t in range(period_count):
            made, setup, left = (
                add_quantity(r.randint(0, 2)),
                m.add_binary(setup_cost),
                add_quantity(r.randint(1, 3)),
            )
            m.add_row([made, (left, -1)] + ([stock] if stock else []), "=", r.randint(0, 100))
            m.add_row([made, (setup, -100 * period_count)], "<=", 0)
            load[t] += [made, (setup, 10)]
            stock = left
    for t, terms in enumerate(load):
        m.add_row(terms, "<=", item_count * (110 if t < 3 or item_count < 5 else 70))


@register_family
def build_lot_sizing(m, s, r):
    add_lot_sizing(m, r, max(1, int(100 * s)), 24, m.add_continuous)


@register_family
def build_lot_sizing_integer(m, s, r):
    add_lot_sizing(m, r, max(1, int(100 * s)), 24, m.add_integer)


@register_family
def build_lot_sizing_long(m, s, r):
    add_lot_sizing(m, r, 1, max(5, int(2500 * s)), m.add_continuous)


@register_family
def build_lot_sizing_long_integer(m, s, r):
    add_lot_sizing(m, r, 1, max(5, int(2500 * s)), m.add_integer)


def add_job_shop(m, r, job_count, machine_count, add_time, unit, has_indicators=False):
    jobs = [
        [(k, r.randint(unit, 99 * unit)) for k in r.sample(range(machine_count), machine_count)]
        for _ in range(job_count)
    ]
    horizon, span, by_machine = sum(d for job in jobs for _, d in job), add_time(1), {}
    for job in jobs:
        starts = [add_time(0, 0, horizon) for _ in job]
        for start, following, (k, d) in zip(starts, starts[1:] + [span], job, strict=False):
            m.add_row([following, (start, -1)], ">=", d)
            by_machine.setdefault(k, []).append((start, d))
    for operations in by_machine.values():
        for (a, da), (b, db) in itertools.combinations(operations, 2):
            y = m.add_binary()
            if has_indicators:
                m.add_row([b, (a, -1)], ">=", da, (y, 1))
                m.add_row([a, (b, -1)], ">=", db, (y, 0))
            else:
                m.add_row([b, (a, -1), (y, -2 * horizon)], ">=", da - 2 * horizon)
                m.add_row([a, (b, -1), (y, 2 * horizon)], ">=", db)


@register_family
def build_job_shop(m, s, r):
    add_job_shop(m, r, scale_root(20, s, 3), scale_root(15, s, 3), m.add_continuous, 1)


@register_family
def build_job_shop_seconds(m, s, r):
    add_job_shop(m, r, scale_root(20, s, 3), scale_root(15, s, 3), m.add_integer, 60)


@register_family
def build_job_shop_indicators(m, s, r):
    add_job_shop(m, r, scale_root(20, s, 3), scale_root(15, s, 3), m.add_integer, 1, True)


@register_family
def build_tardiness(m, s, r):
    n = scale_root(70, s)
    p = [r.randint(1, 100) for _ in range(n)]
    starts = [m.add_integer(0, r.randint(0, 10 * n), 2 * sum(p) + 10 * n) for _ in p]
    big = 3 * sum(p) + 10 * n
    for start, duration in zip(starts, p, strict=False):
        m.add_row(
            [m.add_integer(r.randint(1, 10)), (start, -1)], ">=", duration - r.randint(0, sum(p))
        )
    for a, b in itertools.combinations(range(n), 2):
        y = m.add_binary()
        m.add_row([starts[b], (starts[a], -1), (y, -big)], ">=", p[a] - big)
        m.add_row([starts[a], (starts[b], -1), (y, big)], ">=", p[b])


@register_family
def build_bin_packing(m, s, r):
    sizes = [r.randint(20, 100) for _ in range(scale_root(150, s))]
    y = [m.add_binary(1) for _ in range(len(sizes) * 6 // 10 + 2)]
    x = [[m.add_binary() for _ in y] for _ in sizes]
    for row in x:
        m.add_row(row, "=", 1)
    for k, used in enumerate(y):
        m.add_row(
            [(row[k], size) for row, size in zip(x, sizes, strict=False)] + [(used, -150)], "<=", 0
        )


@register_family
def build_cutting_stock(m, s, r):
    items = [(r.randint(200, 2500), r.randint(1, 25)) for _ in range(scale_root(40, s))]
    y = [m.add_binary(1) for _ in range(sum(a * b for a, b in items) // 4000 + 2)]
    x = [[m.add_integer() for _ in y] for _ in items]
    for row, (_, count) in zip(x, items, strict=False):
        m.add_row(row, ">=", count)
    for k, used in enumerate(y):
        m.add_row(
            [(row[k], item[0]) for row, item in zip(x, items, strict=False)] + [(used, -5600)],
            "<=",
            0,
        )


def add_routing(m, r, n, add_load, has_vehicles):
    d = generate_distances(r, n)
    x = {(i, j): m.add_binary(d[i][j]) for i in range(n) for j in range(n) if i != j}
    demand = [r.randint(1, 20) if has_vehicles else 1 for _ in range(n)]
    capacity = 100 if has_vehicles else n
    load = [add_load(0, q, capacity) for q in demand]
    for i in range(1 if has_vehicles else 0, n):
        m.add_row([x[i, j] for j in range(n) if j != i], "=", 1)
        m.add_row([x[j, i] for j in range(n) if j != i], "=", 1)
    for (i, j), arc in x.items():
        if i and j:
            m.add_row([load[i], (load[j], -1), (arc, capacity)], "<=", capacity - demand[j])


@register_family
def build_salesman(m, s, r):
    add_routing(m, r, scale_root(70, s) + 1, m.add_integer, False)


@register_family
def build_vehicle_routing(m, s, r):
    add_routing(m, r, scale_root(70, s) + 1, m.add_continuous, True)


@register_family
def build_roster(m, s, r, day_count=28, staff_count=None):
    staff_count = staff_count or max(4, int(40 * s))
    x = [
        [[m.add_binary(r.choice([0, 0, 0, 1, 3])) for _ in range(3)] for _ in range(day_count)]
        for _ in range(staff_count)
    ]
    for days in x:
        for t, shifts in enumerate(days):
            m.add_row(shifts, "<=", 1)
            if t:
                m.add_row([days[t - 1][2], shifts[0], shifts[1]], "<=", 1)
            if t >= 5:
                m.add_row([c for day in days[t - 5 : t + 1] for c in day], "<=", 5)
            if t >= 2:
                m.add_row(days[t - 1] + negate_terms(days[t - 2] + shifts), "<=", 0)
        m.add_row(
            [(c, h) for day in days for c, h in zip(day, (480, 480, 600), strict=False)],
            "<=",
            day_count * 350,
        )
        m.add_row(
            [(c, h) for day in days for c, h in zip(day, (480, 480, 600), strict=False)],
            ">=",
            day_count * 290,
        )
    for t in range(day_count):
        for k in range(3):
            m.add_row(
                [days[t][k] for days in x] + [m.add_integer(100), (m.add_integer(1), -1)],
                "=",
                round(staff_count * r.uniform(0.15, 0.3)),
            )


@register_family
def build_roster_long(m, s, r):
    build_roster(m, s, r, max(7, int(140 * s)), 8)


@register_family
def build_periodic_timetable(m, s, r, period=60):
    n = max(5, int(1500 * s))
    planted = [r.randrange(period) for _ in range(n)]
    times = [m.add_integer(0, 0, period - 1) for _ in planted]
    for a in range(n):
        for b in {(a + 1) % n, r.randrange(n), (a + r.randint(2, 40)) % n} - {a}:
            width = r.choice([2, 5, 20, 50, 59]) * period // 60
            lower = (planted[b] - planted[a] - r.randint(0, width)) % period
            m.add_row(
                [
                    times[b],
                    (times[a], -1),
                    (m.add_integer(0, 0, 2), period),
                    (m.add_integer(r.randint(0, 100), 0, width), -1),
                ],
                "=",
                lower,
            )


@register_family
def build_periodic_seconds(m, s, r):
    build_periodic_timetable(m, s, r, 3600)


@register_family
def build_network_design(m, s, r):
    n, commodity_count = scale_root(30, s) + 2, scale_root(40, s)
    arcs = sorted(
        {
            (a, b)
            for a in range(n)
            for b in {(a + 1) % n, (a - 1) % n, *r.sample(range(n), 3)}
            if a != b
        }
    )
    costs, load = [r.randint(1, 20) for _ in arcs], [[] for _ in arcs]
    for _ in range(commodity_count):
        (source, sink), amount, balance = (
            r.sample(range(n), 2),
            r.randint(5, 25),
            [[] for _ in range(n)],
        )
        for index, (a, b) in enumerate(arcs):
            flow = m.add_continuous(costs[index])
            balance[a].append(flow), balance[b].append((flow, -1)), load[index].append(flow)
        for v in range(n):
            m.add_row(balance[v], "=", amount * ((v == source) - (v == sink)))
    for terms in load:
        m.add_row(terms + [(m.add_integer(r.randint(200, 900)), -100)], "<=", 0)


@register_family
def build_grid_flow_lp(m, s, r, add_flow=None):
    n = scale_root(60, s)
    balance = {(i, j): [] for i in range(n) for j in range(n)}
    for i, j in balance:
        for other in ((i + 1, j), (i, j + 1), (i - 1, j), (i, j - 1)):
            if other in balance:
                flow = (add_flow or m.add_continuous)(r.randint(1, 100), 0, r.randint(30, 90))
                balance[i, j].append(flow), balance[other].append((flow, -1))
    for (i, _), terms in balance.items():
        m.add_row(terms, "=", 20 * ((i == 0) - (i == n - 1)))


@register_family
def build_grid_flow_integer(m, s, r):
    build_grid_flow_lp(m, s, r, m.add_integer)


@register_family
def build_storage_lp(m, s, r, has_modes=False):
    level = None
    for t in range(max(5, int(4000 * s))):
        price = round(50 + 30 * math.sin(t * math.pi / 12) + r.gauss(0, 15), 2)
        charge, discharge, following = (
            m.add_continuous(price, 0, 10),
            m.add_continuous(-price, 0, 10),
            m.add_continuous(0, 0, 40),
        )
        m.add_row(
            [following, (charge, -0.95), (discharge, 1.05)] + ([(level, -0.999)] if level else []),
            "=",
            0,
        )
        if has_modes:
            mode = m.add_binary()
            m.add_row([charge, (mode, -10)], "<=", 0)
            m.add_row([discharge, (mode, 10)], "<=", 10)
        level = following


@register_family
def build_storage(m, s, r):
    build_storage_lp(m, s, r, True)


@register_family
def build_unit_commitment(m, s, r):
    period_count, supply, capacity = 48, [[] for _ in range(48)], 0
    for _ in range(max(3, int(40 * s))):
        top, cost, start_cost, least_up, history = (
            r.randint(50, 500),
            round(r.uniform(10, 50), 2),
            r.randint(100, 5000),
            r.randint(2, 8),
            [],
        )
        capacity += top
        for t in range(period_count):
            power, on, start = m.add_continuous(cost), m.add_binary(top), m.add_binary(start_cost)
            (
                m.add_row([power, (on, -top)], "<=", 0),
                m.add_row([power, (on, -0.3 * top // 1)], ">=", 0),
            )
            if history:
                m.add_row([start, (on, -1), history[-1][1]], ">=", 0)
                m.add_row([power, (history[-1][0], -1)], "<=", top // 2)
            history.append((power, on, start))
            m.add_row([entry[2] for entry in history[-least_up:]] + [(on, -1)], "<=", 0)
            supply[t].append(power)
    for t, terms in enumerate(supply):
        m.add_row(terms, "=", round(capacity * (0.55 + 0.25 * math.sin(t * math.pi / 12))))


@register_family
def build_regression_lp(m, s, r):
    weights = [m.add_continuous(0, None, None) for _ in range(8)]
    for _ in range(max(10, int(3000 * s))):
        features = [round(r.gauss(0, 1), 3) for _ in weights]
        m.add_row(
            list(zip(weights, features, strict=False))
            + [m.add_continuous(1), (m.add_continuous(1), -1)],
            "=",
            round(sum(features) + r.gauss(0, 1), 3),
        )


@register_family
def build_value_at_risk(m, s, r):
    m.sense = "Minimize"
    shares, threshold, count = (
        [m.add_continuous(0, 0, 1) for _ in range(20)],
        m.add_continuous(1, None, None),
        max(10, int(1500 * s)),
    )
    chosen = [m.add_binary() for _ in shares]
    m.add_row(shares, "=", 1), m.add_row(chosen, "<=", 6)
    for share, y in zip(shares, chosen, strict=False):
        m.add_row([share, (y, -1)], "<=", 0)
    for _ in range(count):
        m.add_row(
            [(share, round(r.gauss(0.5, 3), 2)) for share in shares]
            + [threshold, m.add_continuous(round(20 / count, 5))],
            ">=",
            0,
        )


@register_family
def build_long_knapsack(m, s, r):
    m.sense = "Maximize"
    weights = [r.randint(1, 1000) for _ in range(max(5, int(30000 * s)))]
    m.add_row([(m.add_binary(w + 100), w) for w in weights], "<=", sum(weights) // 2)


@register_family
def build_long_bounded_knapsack(m, s, r):
    m.sense = "Maximize"
    weights = [round(r.uniform(1, 100), 2) for _ in range(max(5, int(15000 * s)))]
    x = [m.add_integer(round(w * r.uniform(0.8, 1.3), 2), 0, r.randint(1, 50)) for w in weights]
    m.add_row(list(zip(x, weights, strict=False)), "<=", round(sum(weights) * 8))
    m.add_row([(c, r.randint(1, 20)) for c in x], "<=", 60 * len(x))


@register_family
def build_multiple_choice(m, s, r):
    m.sense, budget = "Maximize", []
    for _ in range(max(3, int(3000 * s))):
        weights = [r.randint(10, 1000) for _ in range(5)]
        x = [m.add_binary(w + r.randint(-9, 100)) for w in weights]
        m.add_row(x, "=", 1)
        budget += zip(x, weights, strict=False)
    m.add_row(budget, "<=", len(budget) * 100)


@register_family
def build_long_choice(m, s, r):
    """Five decisions, each among very many options, with three resources."""
    resources = [[], [], []]
    for _ in range(5):
        x = []
        for _ in range(max(3, int(1500 * s))):
            uses = [r.randint(1, 10000) for _ in resources]
            x.append(m.add_binary(30000 - sum(uses) + r.randint(0, 500)))
            for terms, use in zip(resources, uses, strict=False):
                terms.append((x[-1], use))
        m.add_row(x, "=", 1)
    for terms in resources:
        m.add_row(terms, "<=", 25000)


@register_family
def build_tiny_blocks(m, s, r, is_identical=False, is_linked=False):
    m.sense, link = "Maximize", []
    for _ in range(max(2, int(2000 * s))):
        local = random.Random(5) if is_identical else r
        x = [m.add_integer(local.randint(10, 40), 0, 3) for _ in range(5)]
        for _ in range(2):
            m.add_row([(c, local.randint(5, 30)) for c in x], "<=", local.randint(50, 100))
        link += x[:2]
    if is_linked:
        m.add_row(link, "<=", len(link) // 3)


@register_family
def build_identical_blocks(m, s, r):
    build_tiny_blocks(m, s, r, True)


@register_family
def build_linked_blocks(m, s, r):
    build_tiny_blocks(m, s, r, False, True)


@register_family
def build_identical_linked_blocks(m, s, r):
    build_tiny_blocks(m, s, r, True, True)


@register_family
def build_coloring(m, s, r):
    n, color_count = max(5, int(150 * s)), 10
    used = [m.add_binary(1) for _ in range(color_count)]
    x = [[m.add_binary() for _ in used] for _ in range(n)]
    for a in range(n):
        m.add_row(x[a], "=", 1)
        for b in set(r.sample(range(n), min(n, 6))) - {a}:
            for k in range(color_count):
                m.add_row([x[a][k], x[b][k], (used[k], -1)], "<=", 0)


@register_family
def build_latin_square(m, s, r):
    n = scale_root(22, s, 3)
    x = {key: m.add_binary() for key in itertools.product(range(n), repeat=3)}
    for a, b in itertools.product(range(n), repeat=2):
        (
            m.add_row([x[a, b, c] for c in range(n)], "=", 1),
            m.add_row([x[a, c, b] for c in range(n)], "=", 1),
        )
        m.add_row([x[c, a, b] for c in range(n)], "=", 1)
        if r.random() < 0.3:
            m.add_row([x[a, b, (a + b) % n]], "=", 1)


@register_family
def build_round_robin(m, s, r):
    n = 2 * scale_root(10, s, 3)
    x = {
        (a, b, t): m.add_binary(r.randint(0, 9))
        for a in range(n)
        for b in range(n)
        if a != b
        for t in range(n - 1)
    }
    for a in range(n):
        for b in range(a):
            m.add_row([x[p, q, t] for p, q in ((a, b), (b, a)) for t in range(n - 1)], "=", 1)
        for t in range(n - 1):
            m.add_row([x[p, q, t] for b in range(n) if b != a for p, q in ((a, b), (b, a))], "=", 1)
            if t >= 2:
                m.add_row(
                    [x[a, b, u] for b in range(n) if b != a for u in (t - 2, t - 1, t)], "<=", 2
                )


@register_family
def build_assignment_equal_costs(m, s, r):
    n = scale_root(120, s)
    x = [[m.add_binary(r.randint(1, 2)) for _ in range(n)] for _ in range(n)]
    for i in range(n):
        m.add_row(x[i], "=", 1), m.add_row([row[i] for row in x], "=", 1)


@register_family
def build_independent_set(m, s, r):
    m.sense = "Maximize"
    x = [m.add_binary(1) for _ in range(max(6, int(3000 * s)))]
    for _ in range(5 * len(x)):
        m.add_row(r.sample(x, 2), "<=", 1)


@register_family
def build_interval_conflicts(m, s, r):
    m.sense = "Maximize"
    intervals = sorted(
        (start, start + r.randint(10, 400))
        for start in (r.randint(0, 1000) for _ in range(scale_root(280, s)))
    )
    x = [m.add_binary(b - a + r.randint(0, 30)) for a, b in intervals]
    for i, j in itertools.combinations(range(len(x)), 2):
        if intervals[j][0] < intervals[i][1]:
            m.add_row([x[i], x[j]], "<=", 1)


@register_family
def build_open_pit(m, s, r):
    m.sense, n = "Maximize", scale_root(18, s, 3)
    x = {
        key: m.add_binary(round(r.expovariate(0.05 if key[2] > n // 3 else 0.5)) - 8)
        for key in itertools.product(range(n), range(n), range(n // 2 + 1))
    }
    for (i, j, k), block in x.items():
        for a, b in ((0, 0), (1, 0), (-1, 0), (0, 1), (0, -1)):
            if (i + a, j + b, k - 1) in x:
                m.add_row([block, (x[i + a, j + b, k - 1], -1)], "<=", 0)
    m.add_row([(c, r.randint(8, 12)) for c in x.values()], "<=", 6 * len(x))


@register_family
def build_project_chain(m, s, r):
    """Integer start times of a long project with optional acceleration."""
    n = max(5, int(4000 * s))
    starts = [m.add_integer(50 if i == n - 1 else 0) for i in range(n)]
    faster = [m.add_binary(r.randint(50, 400)) for _ in starts]
    for i in range(n - 1):
        duration = r.randint(10, 30)
        for j in {min(n - 1, i + r.randint(1, 6)) for _ in range(3)}:
            m.add_row([starts[j], (starts[i], -1), (faster[i], duration // 3)], ">=", duration)


@register_family
def build_project_time_indexed(m, s, r):
    n = scale_root(25, s)
    horizon, durations = 4 * n + 20, [r.randint(1, 8) for _ in range(n)]
    x = [[m.add_binary(t if j > n * 0.8 else 0) for t in range(horizon)] for j in range(n)]
    for j in range(n):
        m.add_row(x[j], "=", 1)
        if j >= 4:
            i = r.randrange(max(0, j - 12), j - 3)
            m.add_row(
                [(c, t) for t, c in enumerate(x[j])] + [(c, -t) for t, c in enumerate(x[i])],
                ">=",
                durations[i],
            )
    for _ in range(2):
        uses = [r.randint(0, 8) for _ in range(n)]
        for t in range(horizon):
            m.add_row(
                [
                    (x[j][u], uses[j])
                    for j in range(n)
                    for u in range(max(0, t - durations[j] + 1), t + 1)
                ],
                "<=",
                12,
            )


@register_family
def build_piecewise_sos(m, s, r, point_count=6, count=None):
    total = []
    for _ in range(count or max(2, int(1200 * s))):
        slope = r.uniform(5, 15)
        weights = [
            m.add_continuous(round(slope * (10 * k) ** 0.7 + r.random(), 2), 0, 1)
            for k in range(point_count)
        ]
        m.sets.append((2, weights)), m.add_row(weights, "=", 1)
        total.append([(w, 10 * k) for k, w in enumerate(weights)])
    for _ in range(len(total) // 2 + 1):
        m.add_row(
            [term for terms in r.sample(total, min(4, len(total))) for term in terms],
            ">=",
            r.randint(3, 15) * point_count + 0.5,
        )


@register_family
def build_long_sos(m, s, r):
    build_piecewise_sos(m, s, r, max(4, int(1000 * s)), 6)


@register_family
def build_semicontinuous(m, s, r):
    n = scale_root(90, s)
    x = [[m.add_column("S", r.randint(1, 50), 20, 100) for _ in range(n)] for _ in range(n)]
    for i in range(n):
        (
            m.add_row(x[i], "<=", r.randint(100, 200)),
            m.add_row([row[i] for row in x], ">=", r.randint(50, 150)),
        )


@register_family
def build_wide_production(m, s, r):
    m.sense = "Maximize"
    x = [m.add_integer(r.randint(10, 999), 0, 10**6) for _ in range(max(6, int(2000 * s)))]
    for _ in range(len(x) // 2):
        m.add_row(
            [(c, r.randint(1, 99)) for c in r.sample(x, min(len(x), 20))],
            "<=",
            r.randint(10**6, 10**7),
        )


@register_family
def build_shift_cover(m, s, r):
    slot_count = max(24, int(300 * s))
    cover = [[] for _ in range(slot_count)]
    for start in range(slot_count):
        for length, pause in ((16, 99), (24, 12), (32, 14), (32, 18)):
            shift = m.add_integer(length + 3)
            for k in range(length):
                if not pause <= k < pause + 2:
                    cover[(start + k) % slot_count].append(shift)
    for t, terms in enumerate(cover):
        m.add_row(terms, ">=", round(30 + 20 * math.sin(t / 15) + r.randint(0, 8)))


@register_family
def build_max_coverage(m, s, r):
    m.sense = "Maximize"
    sites = [m.add_binary() for _ in range(60)]
    m.add_row(sites, "<=", 8)
    for _ in range(max(5, int(5000 * s))):
        m.add_row(
            r.sample(sites, r.randint(2, 8)) + [(m.add_binary(r.randint(1, 50)), -1)], ">=", 0
        )


@register_family
def build_set_partitioning(m, s, r):
    trip_count = max(10, int(200 * s))
    cover = [[m.add_binary(5000)] for _ in range(trip_count)]
    for _ in range(25 * trip_count):
        trip, duty = r.randrange(trip_count), m.add_binary(r.randint(900, 1100))
        for _ in range(r.randint(3, 9)):
            if trip < trip_count:
                cover[trip].append(duty)
            trip += r.randint(1, 15)
    for terms in cover:
        m.add_row(terms, "=", 1)


@register_family
def build_quadratic_assignment(m, s, r):
    n = scale_root(12, s, 3)
    d, x = generate_distances(r, n), [[m.add_binary() for _ in range(n)] for _ in range(n)]
    for i in range(n):
        m.add_row(x[i], "=", 1), m.add_row([row[i] for row in x], "=", 1)
        for j in set(r.sample(range(n), min(n, 4))) - {i}:
            weight = r.randint(1, 9)
            for a, b in itertools.permutations(range(n), 2):
                m.add_row([m.add_binary(weight * d[a][b]), (x[i][a], -1), (x[j][b], -1)], ">=", -1)


@register_family
def build_frequency_assignment(m, s, r):
    x = [[m.add_binary() for _ in range(12)] for _ in range(max(6, int(120 * s)))]
    for a, options in enumerate(x):
        m.add_row(options, "=", 1)
        for b in {(a + r.randint(1, 30)) % len(x) for _ in range(7)} - {a}:
            violation = m.add_binary(r.randint(1, 100))
            for k in range(12):
                m.add_row([options[k], *x[b][max(0, k - 1) : k + 2], (violation, -1)], "<=", 1)


@register_family
def build_step_variables(m, s, r):
    """Flights with monotone has-departed-by variables, and sector capacities."""
    horizon, load = max(30, int(60 * s**0.5)), {}
    for _ in range(scale_root(80, s)):
        steps = [m.add_binary(-r.randint(1, 3)) for _ in range(horizon)]
        m.add_row([steps[-1]], "=", 1)
        sectors = [(r.randrange(6), r.randint(0, 8)) for _ in range(2)]
        for t in range(horizon):
            if t:
                m.add_row([steps[t - 1], (steps[t], -1)], "<=", 0)
            for sector, delay in sectors:
                load.setdefault((sector, t + delay), []).extend(
                    [steps[t]] + ([(steps[t - 3], -1)] if t >= 3 else [])
                )
    for terms in load.values():
        m.add_row(terms, "<=", 3)


@register_family
def build_cumulative_inventory(m, s, r):
    """Stock as cumulative sums, so the matrix is triangular."""
    orders, demand = [], 0
    for _ in range(scale_root(240, s)):
        order, setup = m.add_integer(r.randint(90, 110)), m.add_binary(300)
        orders.append((order, 12))
        demand += r.randint(0, 60)
        (
            m.add_row([order, (setup, -20)], "<=", 0),
            m.add_row(orders, ">=", demand),
            m.add_row(orders, "<=", demand + 200),
        )


@register_family
def build_strip_packing(m, s, r):
    sizes = [(r.randint(50, 600), r.randint(50, 600)) for _ in range(scale_root(55, s))]
    big, height = sum(h for _, h in sizes) + 2000, m.add_integer(1)
    corners = [(m.add_integer(0, 0, 2000 - w), m.add_integer(0, 0, big - 2000)) for w, _ in sizes]
    for corner, size in zip(corners, sizes, strict=False):
        m.add_row([height, (corner[1], -1)], ">=", size[1])
    for i, j in itertools.combinations(range(len(sizes)), 2):
        sides = []
        for (a, b), axis in itertools.product(((i, j), (j, i)), (0, 1)):
            sides.append(m.add_binary())
            m.add_row(
                [corners[a][axis], (corners[b][axis], -1), (sides[-1], big)],
                "<=",
                big - sizes[a][axis],
            )
        m.add_row(sides, ">=", 1)


@register_family
def build_two_stage(m, s, r):
    built = [m.add_integer(r.randint(50, 90) * max(2, int(600 * s)), 0, 20) for _ in range(6)]
    for _ in range(max(2, int(600 * s))):
        used = [m.add_continuous(r.randint(1, 9)) for _ in built]
        for a, b in zip(used, built, strict=False):
            m.add_row([a, (b, -r.randint(5, 15))], "<=", 0)
        m.add_row(used + [(m.add_binary(3000), 100)], ">=", r.randint(50, 300))


@register_family
def build_minimax_assignment(m, s, r):
    """The worst cost among many customers, each with three options that share capacities."""
    worst, count = m.add_continuous(100), max(5, int(3000 * s))
    loads = [[] for _ in range(count // 20 + 3)]
    for _ in range(count):
        x = [m.add_binary(r.randint(1, 9)) for _ in range(3)]
        (
            m.add_row(x, "=", 1),
            m.add_row([(c, r.randint(1, 1000)) for c in x] + [(worst, -1)], "<=", 0),
        )
        for column, terms in zip(x, r.sample(loads, 3), strict=False):
            terms.append((column, r.randint(1, 20)))
    for terms in loads:
        m.add_row(terms, "<=", 230)


@register_family
def build_chebyshev_fit(m, s, r):
    error, weights = m.add_continuous(1), [m.add_integer(0, -100, 100) for _ in range(6)]
    for _ in range(max(10, int(2500 * s))):
        features = [r.randint(-999, 999) for _ in weights]
        side = round(
            sum(value * (index + 0.37) for index, value in enumerate(features)) + r.gauss(0, 500)
        )
        (
            m.add_row(list(zip(weights, features, strict=False)) + [error], ">=", side),
            m.add_row(list(zip(weights, features, strict=False)) + [(error, -1)], "<=", side),
        )


@register_family
def build_budget_blocks(m, s, r):
    build_tiny_blocks(m, s, r)
    m.add_row(
        [(column, r.randint(1, 99)) for column in range(len(m.columns))], "<=", 70 * len(m.columns)
    )


@register_family
def build_crew_few_rows(m, s, r):
    cover, bases = [[] for _ in range(80)], [[] for _ in range(4)]
    for _ in range(max(500, int(4000 * s))):
        duty, trips = (
            m.add_binary(r.randint(900, 2000)),
            r.sample(range(len(cover)), r.randint(2, 8)),
        )
        r.choice(bases).append((duty, 60 * len(trips) + r.randint(0, 200)))
        for trip in trips:
            cover[trip].append(duty)
    for terms in cover:
        m.add_row(terms + [m.add_binary(5000)], "=", 1)
    for terms in bases:
        m.add_row(terms, "<=", 1700)


@register_family
def build_stocks_with_budget(m, s, r):
    """Small integer stocks, and one budget over the setups and many continuous purchases."""
    budget = []
    for _ in range(max(2, int(100 * s))):
        stock = None
        for _t in range(24):
            made, setup, left = (
                m.add_integer(1, 0, 8),
                m.add_binary(r.randint(5, 30)),
                m.add_integer(r.randint(1, 3)),
            )
            (
                m.add_row([made, (left, -1)] + ([stock] if stock else []), "=", r.randint(0, 3)),
                m.add_row([made, (setup, -8)], "<=", 0),
            )
            budget += [
                (setup, r.randint(5, 20)),
                (m.add_continuous(-round(r.uniform(0.1, 2), 2), 0, 5), round(r.uniform(0.5, 3), 2)),
            ]
            stock = left
    m.add_row(budget, "<=", 4 * len(budget))


@register_family
def build_wide_knapsack(m, s, r):
    m.sense = "Maximize"
    weights = [r.randint(1, 100000) for _ in range(max(5, int(30000 * s)))]
    m.add_row([(m.add_binary(w + 10000), w) for w in weights], "<=", sum(weights) // 2)


@register_family
def build_partition_in_two(m, s, r):
    x, difference = [m.add_binary() for _ in range(max(5, int(10000 * s)))], m.add_continuous(1)
    for _ in range(3):
        weights = [r.randint(1, 1000) for _ in x]
        (
            m.add_row(list(zip(x, weights, strict=False)) + [difference], ">=", sum(weights) // 2),
            m.add_row(
                list(zip(x, weights, strict=False)) + [(difference, -1)], "<=", sum(weights) // 2
            ),
        )


@register_family
def build_star_implications(m, s, r):
    """Many projects, each of which needs some of a few platforms."""
    m.sense, count = "Maximize", max(5, int(4000 * s))
    platforms, budget = [m.add_binary(-r.randint(1, 4) * count) for _ in range(15)], []
    for _ in range(count):
        budget.append((m.add_binary(r.randint(1, 200)), r.randint(1, 100)))
        for platform in r.sample(platforms, 3):
            m.add_row([budget[-1][0], (platform, -1)], "<=", 0)
    m.add_row(budget, "<=", 15 * count)


@register_family
def build_many_indicators(m, s, r):
    weights = [m.add_continuous(0, -10, 10) for _ in range(4)]
    for _ in range(max(5, int(4000 * s))):
        features = [round(r.gauss(0, 1), 2) for _ in weights]
        sign = 1 if sum(features) + r.gauss(0, 0.5) > 0 else -1
        m.add_row(
            [(w, sign * f) for w, f in zip(weights, features, strict=False)],
            ">=",
            1,
            (m.add_binary(1), 0),
        )


def build_model(family, scale, seed):
    model = Model()
    FAMILIES[family](model, scale, random.Random(seed))
    return model
