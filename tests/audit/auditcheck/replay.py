"""Rebuilds the search tree from the refinements.

A branch on an integer column splits a region without gap or overlap. So the leaves partition the
root if each refinement is a full binary tree and replaces a leaf that is open at that moment.
"""

import math
from dataclasses import dataclass, field

from .export import Export, JsonObject, parse_value, require
from .model import Box, Model


@dataclass(frozen=True, eq=False, repr=False)
class Region:
    """The last decision of a path: `column <= value`, or `column >= value` if `is_up`."""

    parent: "Region | None"
    column: int
    value: int
    is_up: bool


def create_box(root_box: Box, region: Region | None) -> Box:
    lower, upper = list(root_box.lower), list(root_box.upper)
    while region:
        if region.is_up:
            lower[region.column] = max(lower[region.column], region.value)
        else:
            upper[region.column] = min(upper[region.column], region.value)
        region = region.parent
    return Box(lower, upper)


@dataclass(frozen=True)
class Claim:
    """`region` has exactly `point_count` feasible points strictly below `threshold`."""

    description: str
    region: Region | None
    threshold: float
    point_count: int = 0
    #: No tolerance lowers `threshold` below this value.
    min_cutoff: float = -math.inf
    #: The region may have more points than `point_count`.
    is_partial: bool = False


@dataclass(frozen=True)
class OpenLeaf:
    """`bound` is the highest threshold claimed for this region or one that contains it."""

    region: Region | None
    bound: float


@dataclass
class Tree:
    open_leaves: dict[str, OpenLeaf] = field(default_factory=dict)
    closed_claims: list[Claim] = field(default_factory=list)
    #: The claims of all open nodes that ever raised a bound. Later leaves inherit them.
    bound_claims: list[Claim] = field(default_factory=list)
    #: The lowest objective that the closed regions may still hold.
    closed_bound: float = math.inf
    known_ids: set[str] = field(default_factory=set)

    def get_bound(self) -> float:
        """Returns the weakest claim among the leaves."""
        return min([self.closed_bound, *(leaf.bound for leaf in self.open_leaves.values())])


def replay_refinements(export: Export, model: Model) -> Tree:
    root_id = export.header["root_leaf_id"]
    tree = Tree({root_id: OpenLeaf(None, -math.inf)}, known_ids={root_id})
    for number, refinement in enumerate(export.refinements, start=1):
        cutoff = parse_value(refinement["cutoff"])
        # The search may prune one point beyond `--cutoff`, but does not keep or count that point.
        # In exports of earlier versions, the cutoff includes the incumbent's rounding error.
        if lattice := export.get_lattice_at(cutoff):
            cutoff = min(lattice.lower_to_point(cutoff), export.get_limit_cutoff())
        apply_refinement(tree, model, refinement, cutoff, f"refinement {number}")
    listed_ids = [leaf["leaf_id"] for leaf in export.open_leaves]
    require(len(set(listed_ids)) == len(listed_ids), "an open leaf is listed twice")
    lost_ids = sorted(tree.open_leaves.keys() - listed_ids)
    require(not lost_ids, f"{len(lost_ids)} leaves are neither refined nor open: {lost_ids[:3]}")
    for listed in export.open_leaves:
        leaf_id, bound = listed["leaf_id"], parse_value(listed["bound"])
        require(leaf_id in tree.open_leaves, f"leaf {leaf_id} is listed, but is not open")
        claimed_bound = export.round_up(tree.open_leaves[leaf_id].bound)
        require(
            bound <= claimed_bound + export.get_tolerance(bound),
            f"open leaf {leaf_id} has the bound {bound}, but its refinements claim {claimed_bound}",
        )
    return tree


def apply_refinement(
    tree: Tree, model: Model, refinement: JsonObject, cutoff: float, name: str
) -> None:
    leaf_id, nodes = refinement["leaf_id"], refinement["nodes"]
    require(leaf_id in tree.open_leaves, f"{name} replaces leaf {leaf_id}, which is not open")
    leaf = tree.open_leaves.pop(leaf_id)
    pending_regions = [leaf.region]
    for index, node in enumerate(nodes):
        require(bool(pending_regions), f"{name} has nodes after the end of its tree")
        region, description = pending_regions.pop(), f"node {index} of {name}"
        if node["kind"] == "branch":
            column, value = node["column"], node["value"]
            is_integer = column in range(len(model.names)) and model.is_integer[column]
            require(is_integer, f"{description} branches on {column}, which is no integer column")
            require(isinstance(value, int), f"{description} branches at the non-integer {value}")
            pending_regions.append(Region(region, column, value + 1, is_up=True))
            pending_regions.append(Region(region, column, value, is_up=False))
        elif node["kind"] == "closed":
            count = node["solution_count"]
            require(isinstance(count, int) and count >= 0, f"{description} has the count {count}")
            tree.closed_claims.append(Claim(f"closed {description}", region, cutoff, count))
            tree.closed_bound = min(tree.closed_bound, max(cutoff, leaf.bound))
        else:
            require(node["kind"] == "open", f"{description} has the unknown kind {node['kind']}")
            child_id, threshold = node["leaf_id"], min(parse_value(node["bound"]), cutoff)
            is_valid_id = child_id == leaf_id if len(nodes) == 1 else child_id not in tree.known_ids
            require(is_valid_id, f"{description} gives the id {child_id} to a second region")
            tree.known_ids.add(child_id)
            tree.open_leaves[child_id] = OpenLeaf(region, max(leaf.bound, threshold))
            if threshold > leaf.bound:
                tree.bound_claims.append(Claim(f"open {description}", region, threshold))
    require(not pending_regions, f"{name} leaves {len(pending_regions)} regions without a node")
