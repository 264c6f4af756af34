"""Confirms a decision diagram by compiling its block again, and comparing the reduced results."""

import itertools
import math
from collections import Counter
from dataclasses import dataclass
from fractions import Fraction

from .claims import Check
from .decimals import convert_decimal, scale_row
from .export import JsonObject, require
from .model import Model, Row
from .rewrite import Network, Rewrite, require_binary_columns

#: The ascending classes of the columns that are 1.
Label = tuple[int, ...]
#: A node of the reduced diagram, and the constant that is added to the costs of its paths.
Image = tuple[int, Fraction]
#: The last visited node of each network, and the activity of each row that can still be violated.
State = tuple[tuple[int, ...], tuple[tuple[int, int], ...]]


@dataclass(frozen=True)
class Variable:
    """At most one of its columns is 1. The column None is the empty path."""

    #: The network and the head of the arcs, or None for a single column.
    node: tuple[int, int] | None
    columns_by_tail: dict[int, list[int | None]]


class NodeTable:
    """Gives equal nodes one index. Node 0 is the sink."""

    def __init__(self) -> None:
        self._indices: dict[object, int] = {None: 0}

    def add_node(self, stage: int, arcs: list[tuple[Label, Fraction, Image]]) -> Image:
        costs: dict[tuple[Label, int], Fraction] = {}
        for label, cost, (head, constant) in arcs:
            costs[label, head] = min(cost + constant, costs.get((label, head), cost + constant))
        least = min(costs.values())
        if len(costs) == 1 and not arcs[0][0]:
            return arcs[0][2][0], least
        key = stage, frozenset((arc, cost - least) for arc, cost in costs.items())
        return self._indices.setdefault(key, len(self._indices)), least


class Block:
    def __init__(self, rewrite: Rewrite, record: JsonObject) -> None:
        self.model = model = rewrite.model
        self.sinks, self.columns, self.rows = list[int](), list[int](), set(record["local_rows"])
        variables: dict[tuple[int, int], Variable] = {}
        for index, entry in enumerate(record["networks"]):
            network = Network(rewrite, entry["network"])
            sink, name = network.sink, entry["index"]
            variables |= {(name, node): Variable((index, node), {}) for node in range(1, sink + 1)}
            variables[name, sink].columns_by_tail[0] = [None] * network.is_optional
            for column, arc in network.arcs.items():
                tail, head = (sink - arc[1], sink - arc[0]) if entry["is_reversed"] else arc
                variables[name, head].columns_by_tail.setdefault(tail, []).append(column)
            self.sinks.append(sink)
            self.columns += network.arcs
            self.rows |= network.rows
        require(len({name for name, _ in variables}) == len(self.sinks), "a network is repeated")
        self.stages = [
            [self._read_item(item, variables) for item in stage] for stage in record["stages"]
        ]
        require(not variables, "a node is in no stage")
        self._require_order()
        require_binary_columns(model, set(self.columns))
        rows = [scale_row(rewrite.rows[row]) for row in record["local_rows"]]
        rows += [({column: 1}, 1, 1) for column in self.columns if model.box.lower[column] > 0]
        self.sides = [row[1:] for row in rows]
        self.entries: dict[int, list[tuple[int, int]]] = {column: [] for column in self.columns}
        for index, (entries, _, _) in enumerate(rows):
            require(bool(entries) and entries.keys() <= self.entries.keys(), "a row is not local")
            for column, value in entries.items():
                self.entries[column].append((index, value))
        classes = enumerate(record["classes"])
        self.classes = {column: index for index, (columns, _) in classes for column in columns}

    def _read_item(self, item: JsonObject, variables: dict[tuple[int, int], Variable]) -> Variable:
        if "column" in item:
            require(self.model.box.upper[item["column"]] <= 1, "a column of a stage can exceed 1")
            self.columns.append(item["column"])
            return Variable(None, {0: [item["column"]]})
        name, node = item["node"]
        require((name, node) in variables, f"the node {item} is unknown or repeated")
        return variables.pop((name, node))

    def _require_order(self) -> None:
        """Each arc leaves a node of an earlier stage. A stage has one node of a network."""
        visited = [{0} for _ in self.sinks]
        for stage in self.stages:
            nodes = [(*entry.node, entry.columns_by_tail) for entry in stage if entry.node]
            require(len({node[0] for node in nodes}) == len(nodes), "a stage repeats a network")
            for network, node, tails in nodes:
                require(tails.keys() <= visited[network], "the stages are in the wrong order")
                visited[network].add(node)

    def list_remaining_ranges(self) -> list[list[tuple[int, int]]]:
        """Returns for the start and after each stage what the later stages can add to each row."""
        ranges = [[(0, 0)] * len(self.sides)]
        for stage in reversed(self.stages):
            ranges.append(list(ranges[-1]))
            for variable in stage:
                values: dict[int, list[int]] = {}
                for column in itertools.chain(*variable.columns_by_tail.values()):
                    for row, value in [] if column is None else self.entries[column]:
                        values.setdefault(row, [0]).append(value)
                for row, amounts in values.items():
                    least, greatest = ranges[-1][row]
                    ranges[-1][row] = least + min(amounts), greatest + max(amounts)
        return ranges[::-1]

    def list_decisions(
        self, stage: list[Variable], nodes: tuple[int, ...]
    ) -> list[tuple[tuple[int, ...], list[int]]]:
        """Returns the new nodes and the columns of each way to pass `stage`."""
        decisions = [(nodes, list[int]())]
        for variable in stage:
            network, node = variable.node or (None, 0)
            tail, earlier = 0 if network is None else nodes[network], list(decisions)
            for column in variable.columns_by_tail.get(tail, []):
                added = [] if column is None else [column]
                if column is None or self.model.box.upper[column] >= 1:
                    for old, columns in earlier:
                        new = tuple(node if key == network else old[key] for key in range(len(old)))
                        decisions.append((new, columns + added))
        return decisions

    def select_open_rows(
        self, activities: dict[int, int], remaining: list[tuple[int, int]]
    ) -> tuple[tuple[int, int], ...] | None:
        """Drops the rows that cannot be violated. Returns None if one cannot be satisfied."""
        open_rows = []
        for row, activity in activities.items():
            (lower, upper), (least, greatest) = self.sides[row], remaining[row]
            if activity + least > upper or activity + greatest < lower:
                return None
            if activity + least < lower or activity + greatest > upper:
                open_rows.append((row, activity))
        return tuple(open_rows)

    def compile_diagram(self, table: NodeTable) -> Image | None:
        remaining = self.list_remaining_ranges()
        last_stages = {
            (variable.node[0], tail): index
            for index, stage in enumerate(self.stages)
            for variable in stage
            for tail in variable.columns_by_tail
            if variable.node
        } | {(network, sink): len(self.stages) for network, sink in enumerate(self.sinks)}
        rows = self.select_open_rows(dict.fromkeys(range(len(self.sides)), 0), remaining[0])
        states: list[State] = [] if rows is None else [((0,) * len(self.sinks), rows)]
        layers: list[list[list[tuple[Label, Fraction, int]]]] = []
        for index, stage in enumerate(self.stages):
            successors, decisions = dict[State, int](), {}
            for nodes in {state[0] for state in states}:
                decisions[nodes] = [
                    (new_nodes, *self.describe_columns(columns))
                    for new_nodes, columns in self.list_decisions(stage, nodes)
                    if all(last_stages.get(key, 0) > index for key in enumerate(new_nodes))
                ]
            layers.append([[] for _ in states])
            for (nodes, activities), arcs in zip(states, layers[-1], strict=True):
                for new_nodes, label, cost, amounts in decisions[nodes]:
                    sums = {row: activity + amounts.get(row, 0) for row, activity in activities}
                    rows = self.select_open_rows(sums, remaining[index + 1])
                    if rows is not None:
                        head = successors.setdefault((new_nodes, rows), len(successors))
                        arcs.append((label, cost, head))
            states = list(successors)
        images: list[Image | None] = [(0, Fraction(0)) for _ in states]
        for index, layer in reversed(list(enumerate(layers))):
            live_arcs = [
                [(label, cost, image) for label, cost, head in arcs if (image := images[head])]
                for arcs in layer
            ]
            images = [table.add_node(index, arcs) if arcs else None for arcs in live_arcs]
        return images[0] if images else None

    def describe_columns(self, columns: list[int]) -> tuple[Label, Fraction, dict[int, int]]:
        amounts = dict[int, int]()
        for row, value in itertools.chain(*(self.entries[column] for column in columns)):
            amounts[row] = amounts.get(row, 0) + value
        label = tuple(sorted(self.classes[column] for column in columns if column in self.classes))
        costs = (convert_decimal(self.model.costs[column]) for column in columns)
        return label, sum(costs, Fraction(0)), amounts


def check_crew(rewrite: Rewrite, record: JsonObject, block: Block, start: int) -> list[Row]:
    """Checks the new columns from the index `start` on, and returns the rows that they need."""
    classes, arcs, sink = record["classes"], record["arcs"], len(record["node_stages"]) + 1
    columns = rewrite.new_columns[start : start + len(classes) + len(arcs)]
    require(len(columns) == len(classes) + len(arcs), "a column of a diagram is missing")
    for column in block.columns:
        entries = rewrite.get_kept_entries(column)
        index = block.classes.get(column)
        unit = 1 if index is None else convert_decimal(classes[index][1])
        expected = {row: unit * convert_decimal(value) for row, value in entries.items()}
        actual = {} if index is None else columns[index].entries
        is_equal = expected == {row: convert_decimal(value) for row, value in actual.items()}
        is_zero = index is None and rewrite.model.box.upper[column] < 1
        require(is_equal or is_zero, f"column {column} differs from its count column")
    first_column = rewrite.first_column + start
    class_rows = [Row(0, 0, {first_column + index: -1}) for index in range(len(classes))]
    node_rows = [Row(int(node == 0), int(node == 0), {}) for node in range(sink)]
    node_arcs: list[list[tuple[Label, Fraction, int]]] = [[] for _ in range(sink)]
    class_stages = dict[int, int]()
    for index, (tail, head, label) in enumerate(arcs, len(classes)):
        is_arc = 0 <= tail < head <= sink and columns[index].upper == 1
        require(is_arc and not columns[index].entries, f"the arc {index} of a diagram is invalid")
        node_arcs[tail].append((tuple(label), convert_decimal(columns[index].cost), head))
        node_rows[tail].entries[first_column + index] = 1
        for row in node_rows[head : head + 1]:
            row.entries[first_column + index] = -1
        for key, count in Counter(label).items():
            value, stage = count / classes[key][1], record["node_stages"][tail - 1]
            is_valid = value == math.floor(value) and 0 < value <= columns[key].upper
            is_valid &= class_stages.setdefault(key, stage) == stage
            require(is_valid, f"the count column {key} cannot take the value of an arc")
            class_rows[key].entries[first_column + index] = value
    require(not any(column.cost for column in columns[: len(classes)]), "a count has a cost")
    table, images = NodeTable(), {sink: (0, Fraction(0))}
    for node, stage in reversed(list(enumerate([-1, *record["node_stages"]]))):
        require(bool(node_arcs[node]), f"the node {node} of a diagram has no arc")
        outgoing = [(label, cost, images[head]) for label, cost, head in node_arcs[node]]
        images[node] = table.add_node(stage, outgoing)
    require(block.compile_diagram(table) == images[0], "a diagram differs from that of its block")
    return class_rows + node_rows


def list_checks(before: Model, after: Model, proof: JsonObject) -> list[Check]:
    rewrite, rows, start = Rewrite(before, after, proof), list[Row](), 0
    blocks = [Block(rewrite, record) for record in proof["details"]]
    columns = sorted(column for block in blocks for column in block.columns)
    is_exact = columns == sorted(rewrite.removed_columns)
    is_exact &= set[int]().union(*(block.rows for block in blocks)) == rewrite.removed_rows
    require(is_exact, "the blocks do not partition the removed part")
    for record, block in zip(proof["details"], blocks, strict=True):
        rows += check_crew(rewrite, record, block, start)
        start += len(record["classes"]) + len(record["arcs"])
    require(start == len(rewrite.new_columns), "a new column is in no diagram")
    rewrite.require_integer_columns()
    rewrite.require_new_rows(rows)
    return []
