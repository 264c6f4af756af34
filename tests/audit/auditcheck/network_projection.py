"""Confirms that the rows which replace a cost-free network describe exactly its paths."""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

from .claims import Check
from .export import JsonObject, require
from .model import Model, Row
from .rewrite import Network, Rewrite, iterate_bits


@dataclass(frozen=True)
class Mark:
    """An arc whose flow is at least the sum of `terms`, and equal to it if `is_exact`."""

    column: int
    terms: list[int]
    is_exact: bool


def read_mark(rewrite: Rewrite, column: int, coupling_row: int | None) -> Mark:
    if coupling_row is None:
        is_kept = column not in rewrite.removed_columns and rewrite.model.is_integer[column]
        require(is_kept, f"the marked arc {column} is no kept integer column")
        return Mark(column, [column], is_exact=True)
    row, model = rewrite.rows[coupling_row], rewrite.model
    value, terms = row.entries.get(column, 0), [term for term in row.entries if term != column]
    lower, upper = (row.lower, row.upper) if value < 0 else (-row.upper, -row.lower)
    is_coupling = value != 0 and upper == 0 and (lower == 0 or lower <= -abs(value))
    is_coupling &= all(row.entries[term] == -value for term in terms)
    is_coupling &= all(model.is_integer[term] and model.box.lower[term] >= 0 for term in terms)
    is_coupling &= rewrite.removed_columns.intersection(row.entries) == {column}
    require(is_coupling, f"row {coupling_row} does not couple the arc {column}")
    return Mark(column, terms, is_exact=lower == 0)


def create_row(positive: Iterable[Mark], negative: Iterable[Mark], upper: int) -> Row:
    counts = Counter(term for mark in positive for term in mark.terms)
    counts.subtract(term for mark in negative for term in mark.terms)
    return Row(-math.inf, upper, {term: count for term, count in counts.items() if count})


def list_live_arcs(model: Model, network: Network) -> dict[int, tuple[int, int]]:
    arcs = {column: arc for column, arc in network.arcs.items() if model.box.upper[column] > 0}
    reached, reaching = {0}, {network.sink}
    for tail, head in arcs.values():
        if tail in reached:
            reached.add(head)
    for tail, head in reversed(arcs.values()):
        if head in reaching:
            reaching.add(tail)
    return {column: arc for column, arc in arcs.items() if arc[0] in reached and arc[1] in reaching}


class Reachability:
    """Has bit sets of marks for each node. The bit after the last mark is the sink."""

    def __init__(self, arcs: dict[int, tuple[int, int]], sink: int, marks: list[Mark]) -> None:
        bits = {mark.column: 1 << index for index, mark in enumerate(marks)}
        exact_columns = {mark.column for mark in marks if mark.is_exact}
        self.before = [0] * (sink + 1)
        self.after = [0] * sink + [1 << len(marks)]
        #: Those of `after` that need no exact arc on the way.
        self.direct = list(self.after)
        for column, (tail, head) in arcs.items():
            self.before[head] |= self.before[tail] | bits.get(column, 0)
        for column, (tail, head) in reversed(arcs.items()):
            self.after[tail] |= self.after[head] | bits.get(column, 0)
            self.direct[tail] |= bits.get(column, 0)
            self.direct[tail] |= 0 if column in exact_columns else self.direct[head]


def list_rows(rewrite: Rewrite, network: Network, record: JsonObject) -> list[Row]:
    """Returns the rows of `record`, which have to be valid and complete."""
    marks, dead_marks = (
        [read_mark(rewrite, *entry) for entry in record[key]] for key in ("marks", "dead_marks")
    )
    arcs = list_live_arcs(rewrite.model, network)
    require(all(mark.column in arcs for mark in marks), "a marked arc is on no path")
    require(len({mark.column for mark in marks}) == len(marks), "an arc has two marks")
    dead_columns = network.arcs.keys() - arcs.keys()
    require(all(mark.column in dead_columns for mark in dead_marks), "a dead arc is on a path")
    sets, rows = Reachability(arcs, network.sink, marks), []
    exact = sum(mark.is_exact << index for index, mark in enumerate(marks))
    # The source and the sink both have the index `len(marks)`.
    tails = [*(arcs[mark.column][0] for mark in marks), network.sink]
    heads = [*(arcs[mark.column][1] for mark in marks), 0]
    open_pairs = [sets.after[head] & ~sets.direct[head] for head in heads]
    open_pairs[-1] &= ~(network.is_optional << len(marks))
    for pair in record["indirect_pairs"]:
        first, second = (len(marks) if index is None else index for index in pair)
        require(bool(open_pairs[first] >> second & 1), f"the arcs {pair} need no arc between them")
        open_pairs[first] ^= 1 << second
        between = sets.direct[heads[first]] & sets.before[tails[second]] & exact
        ends = [marks[index] for index in pair if index is not None]
        rows.append(create_row(ends, (marks[bit] for bit in iterate_bits(between)), len(ends) - 1))
    require(not any(open_pairs), "a row for an intermediate arc is missing")
    covered = [0] * len(marks)
    for clique in record["cliques"]:
        members = sum(1 << index for index in set(clique))
        require(members.bit_count() == len(clique), "a clique has an arc twice")
        for index in clique:
            require(not sets.after[heads[index]] & members, "a path has two arcs of a clique")
            covered[index] |= members
        rows.append(create_row((marks[index] for index in clique), [], 1))
    for index, members in enumerate(covered):
        related = members | sets.after[heads[index]] | sets.before[tails[index]]
        require(related == (2 << len(marks)) - 1, "no clique has a conflict between two arcs")
    return rows + [create_row([mark], [], 0) for mark in dead_marks]


def list_checks(before: Model, after: Model, proof: JsonObject) -> list[Check]:
    rewrite, rows = Rewrite(before, after, proof), list[Row]()
    require(not rewrite.new_columns, "a projection has new columns")
    unexplained_rows, unexplained_columns = set(rewrite.removed_rows), set(rewrite.removed_columns)
    for record in proof["details"]:
        network = Network(rewrite, record["network"])
        coupling_rows = dict(record["marks"] + record["dead_marks"])
        for column in network.arcs:
            upper = before.box.upper[column]
            is_plain = before.costs[column] == 0 and (upper == 0 or upper >= 1)
            require(is_plain, f"the arc {column} has a cost or a fractional capacity")
            if column in rewrite.removed_columns:
                is_free = before.box.lower[column] == 0 and not rewrite.get_kept_entries(column)
                require(is_free, f"the model depends on the removed arc {column}")
            else:
                require(column in coupling_rows, f"the kept arc {column} is not marked")
        unexplained_rows -= network.rows | set(coupling_rows.values())
        unexplained_columns -= network.arcs.keys()
        rows += list_rows(rewrite, network, record)
    require(not unexplained_rows and not unexplained_columns, "a removed part is in no network")
    rewrite.require_new_rows(rows)
    return []
