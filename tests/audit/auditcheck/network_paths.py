"""Confirms that the paths and cliques which replace networks have exactly the same points."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from fractions import Fraction

from .claims import Check
from .decimals import convert_decimal, scale_row
from .export import JsonObject, require
from .model import Model, Row
from .network_projection import list_live_arcs
from .rewrite import (
    Network,
    NewColumn,
    Rewrite,
    iterate_bits,
    require_binary_columns,
)

#: The coefficients of a row whose activity is at most a limit of 0 or 1, and that limit.
Condition = tuple[dict[int, int], float]


def list_paths(model: Model, network: Network) -> list[tuple[int, ...]]:
    prefixes: list[list[tuple[int, ...]]] = [[()], *([] for _ in range(network.sink))]
    for column, (tail, head) in list_live_arcs(model, network).items():
        if model.box.upper[column] >= 1:
            prefixes[head] += [(*prefix, column) for prefix in prefixes[tail]]
    forced = {column for column in network.arcs if model.box.lower[column] > 0}
    paths = prefixes[network.sink] + [()] * network.is_optional
    return [path for path in paths if forced.issubset(path)]


class Paths:
    """All paths of the networks. A set of paths is an integer with a bit for each."""

    def __init__(self, model: Model, networks: list[Network]) -> None:
        self.paths, self.networks = list[tuple[int, ...]](), list[range]()
        self.owners, self.arc_paths = dict[int, int](), dict[int, list[int]]()
        for index, network in enumerate(networks):
            require(self.owners.keys().isdisjoint(network.arcs), "two networks share an arc")
            self.owners |= dict.fromkeys(network.arcs, index)
            self.arc_paths |= {column: [] for column in network.arcs}
            start = len(self.paths)
            self.paths += list_paths(model, network)
            self.networks.append(range(start, len(self.paths)))
        for index, path in enumerate(self.paths):
            for column in path:
                self.arc_paths[column].append(index)
        self.arc_sets = {column: create_set(paths) for column, paths in self.arc_paths.items()}

    def substitute_row(self, entries: dict[int, int]) -> Counter[int]:
        sums = Counter[int]()
        for column, value in entries.items():
            for path in self.arc_paths[column]:
                sums[path] += value
        return sums


def create_set(paths: Iterable[int]) -> int:
    return sum(1 << path for path in set(paths))


class Conflicts:
    """A path that conflicts with itself is dead. Those of one network conflict with each other."""

    def __init__(self, paths: Paths) -> None:
        self.paths, self.live = paths, (1 << len(paths.paths)) - 1
        self.graph = [0] * len(paths.paths)
        self.conditions = list[Condition]()
        for network in paths.networks:
            self.add_clique(network)

    def add_clique(self, paths: Iterable[int]) -> None:
        members = create_set(paths)
        for path in paths:
            self.graph[path] |= members ^ 1 << path

    def add_conflict(self, first: int, second: int) -> None:
        if first == second:
            self.live &= ~(1 << first)
        else:
            self.graph[first] |= 1 << second
            self.graph[second] |= 1 << first

    def add_rows(self, model: Model, rows: Iterable[Row]) -> bool:
        """Returns whether the conflicts and the conditions now imply all of `rows`."""
        paths, is_complete, arc_conflicts = self.paths, True, dict[int, int]()
        for row in rows:
            entries, lower, upper = scale_row(row)
            arcs = entries.keys() & paths.owners.keys()
            sides = [(entries, upper), ({key: -value for key, value in entries.items()}, -lower)]
            sides = [
                (terms, limit)
                for terms, limit in sides
                if limit < math.inf and (limit < 0 or max(terms.values(), default=0) > 0)
            ]
            is_packing = all(model.box.lower[column] >= 0 for column in entries) and any(
                all(value <= limit < 2 * value for value in terms.values())
                for terms, limit in sides
            )
            has_only_arcs = len(arcs) == len(entries)
            networks = sorted({paths.owners[column] for column in arcs})
            if is_packing:
                members = 0
                for column in arcs:
                    self.live &= ~(members & paths.arc_sets[column])
                    members |= paths.arc_sets[column]
                for column in arcs:
                    arc_conflicts[column] = arc_conflicts.get(column, 0) | members
                is_complete &= has_only_arcs and len(sides) == 1
            elif has_only_arcs and 0 < len(networks) <= 2:
                self.add_pair_row(paths.substitute_row(entries), lower, upper, networks)
            elif has_only_arcs and len(sides) == 1 and sides[0][1] in (0, 1):
                self.conditions.append(sides[0])
            else:
                is_complete = False
        for column, members in arc_conflicts.items():
            for path in paths.arc_paths[column]:
                self.graph[path] |= members & ~(1 << path)
        return is_complete

    def add_pair_row(
        self, sums: Counter[int], lower: float, upper: float, networks: list[int]
    ) -> None:
        ranges = [self.paths.networks[network] for network in networks]
        if len(ranges) == 1:
            self.live &= ~create_set(path for path in ranges[0] if not lower <= sums[path] <= upper)
            return
        for own_paths, other_paths in (ranges, ranges[::-1]):
            groups = Counter[int]()
            for path in other_paths:
                groups[sums[path]] |= 1 << path
            partners = {
                value: sum(groups[key] for key in groups if not lower <= value + key <= upper)
                for value in {sums[path] for path in own_paths}
            }
            for path in own_paths:
                self.graph[path] |= partners[sums[path]]

    def iterate_violations(self, condition: Condition) -> Iterator[tuple[int, int, bool]]:
        """Yields the compatible pairs above the limit, and whether a third path can offset them."""
        terms, limit = condition
        sums = self.paths.substitute_row(
            {key: value for key, value in terms.items() if self.paths.arc_sets[key] & self.live}
        )
        positive = create_set(path for path, value in sums.items() if value > 0) & self.live
        negative = create_set(path for path, value in sums.items() if value < 0) & self.live
        for first in iterate_bits(positive):
            supports = negative & ~self.graph[first]
            for second in iterate_bits(positive & ~self.graph[first]):
                if first < second or (first == second and sums[first] > limit):
                    yield first, second, bool(supports & ~self.graph[second])

    def propagate_conflicts(self) -> None:
        has_changed = True
        while has_changed:
            old_live, open_conditions, has_changed = self.live, [], False
            for network in self.paths.networks:
                unsupported = self.live
                for path in iterate_bits(create_set(network) & self.live):
                    unsupported &= self.graph[path]
                self.live &= ~unsupported
            for condition in self.conditions:
                violations = list(self.iterate_violations(condition))
                for first, second, is_supported in violations:
                    if not is_supported:
                        self.add_conflict(first, second)
                        has_changed = True
                open_conditions += [condition] * any(violation[2] for violation in violations)
            self.conditions, has_changed = open_conditions, has_changed or old_live != self.live


def require_path_column(rewrite: Rewrite, path: tuple[int, ...], column: NewColumn) -> None:
    cost = sum(convert_decimal(rewrite.model.costs[arc]) for arc in path)
    error = cost - convert_decimal(column.cost)
    require(0 <= error <= 2 * math.ulp(column.cost), f"the path {path} has the wrong cost")
    entries = dict[int, Fraction]()
    for arc in path:
        for row, value in rewrite.get_kept_entries(arc).items():
            entries[row] = entries.get(row, 0) + convert_decimal(value)
    expected = {row: value for row, value in entries.items() if value}
    actual = {row: convert_decimal(value) for row, value in column.entries.items()}
    require(expected == actual and column.upper == 1, f"the path {path} has the wrong column")


def list_checks(before: Model, after: Model, proof: JsonObject) -> list[Check]:
    rewrite = Rewrite(before, after, proof)
    networks = [Network(rewrite, record["network"]) for record in proof["details"]]
    paths, network_rows = Paths(before, networks), set[int]().union(*(net.rows for net in networks))
    require(rewrite.removed_columns == paths.owners.keys(), "the removed columns are not the arcs")
    require_binary_columns(before, rewrite.removed_columns)
    kept_paths, rows = list[int](), list[Row]()
    for record, indices in zip(proof["details"], paths.networks, strict=True):
        lookup, start = {paths.paths[index]: index for index in indices}, len(kept_paths)
        for path in map(tuple, record["paths"]):
            require(path in lookup, f"{path} is no path, or is repeated")
            kept_paths.append(lookup.pop(path))
        columns = range(rewrite.first_column + start, rewrite.first_column + len(kept_paths))
        rows.append(Row(1, 1, dict.fromkeys(columns, 1)))
    require(len(kept_paths) == len(rewrite.new_columns), "the new columns are not the paths")
    for index, column in zip(kept_paths, rewrite.new_columns, strict=True):
        require_path_column(rewrite, paths.paths[index], column)
    # `stated` is what the new model says, and `implied` what the old one does.
    stated, implied, absorbed = Conflicts(paths), Conflicts(paths), Conflicts(paths)
    stated.live = create_set(kept_paths)
    for row in rewrite.new_rows[len(rows) :]:
        clique = [column for column in row.entries if column >= rewrite.first_column]
        rows.append(Row(-math.inf, 1, dict.fromkeys(clique, 1)))
        stated.add_clique([kept_paths[column - rewrite.first_column] for column in clique])
    rewrite.require_integer_columns()
    rewrite.require_new_rows(rows)
    removed_rows = [rewrite.rows[row] for row in sorted(rewrite.removed_rows - network_rows)]
    is_complete = absorbed.add_rows(before, removed_rows) and contains_conflicts(stated, absorbed)
    is_complete &= not any(any(stated.iterate_violations(row)) for row in absorbed.conditions)
    require(is_complete, "the cliques do not imply a removed row")
    implied.live, implied.graph = absorbed.live, absorbed.graph
    implied.conditions = absorbed.conditions
    touched_rows = {row for column in paths.owners for row in rewrite.get_kept_entries(column)}
    implied.add_rows(before, (rewrite.rows[row] for row in sorted(touched_rows)))
    implied.propagate_conflicts()
    require(contains_conflicts(implied, stated), "a clique or a removed path excludes a point")
    return []


def contains_conflicts(outer: Conflicts, inner: Conflicts) -> bool:
    """Returns whether `outer` excludes each path and each pair of paths that `inner` does."""
    return not outer.live & ~inner.live and not any(
        inner.graph[path] & ~outer.graph[path] & outer.live for path in iterate_bits(outer.live)
    )
