"""The claims of a certificate: its cuts and column bounds, and each block's bound and tree."""

import math
from collections.abc import Iterator
from fractions import Fraction
from functools import partial

from .claims import Check, check_empty_region
from .decomposition import Block, Decomposition, convert_to_term
from .export import Export, JsonObject, require
from .model import Row, read_presolved_model
from .replay import Claim, replay_refinements

#: The job's objective lattice holds for no other objective.
NO_LATTICE = Export({"objective_lattice": None}, [], [])


def list_block_checks(decomposition: Decomposition, is_result_bound: bool) -> Iterator[Check]:
    def select_premise(name: str) -> str | None:
        return name if is_result_bound else None

    for index, cut in enumerate(decomposition.cuts):
        name = f"cut {index}"
        yield Check("cuts", partial(check_row, decomposition, name, cut), select_premise(name))
    old, new = decomposition.model.box, decomposition.box
    for column, (lower, upper) in enumerate(zip(new.lower, new.upper, strict=True)):
        if lower > old.lower[column] or upper < old.upper[column]:
            name, row = f"the bound of column {column}", Row(lower, upper, {column: 1.0})
            solve_claim = partial(check_row, decomposition, name, row)
            yield Check("column bounds", solve_claim, select_premise(name))
    for block in decomposition.blocks:
        solve_claim = partial(check_block_bound, decomposition, block)
        yield Check("block bounds", solve_claim, select_premise(block.name))
        if block.tree:
            yield from replay_block_tree(block, block.tree, select_premise(block.name))


def check_row(decomposition: Decomposition, name: str, row: Row, time_limit: float) -> bool:
    """Checks that `row` holds: for the rows near it, or else for the whole model."""
    model, is_decided = decomposition.model, True
    nearby_rows = decomposition.list_nearby_rows(row)
    scale = max(map(abs, row.entries.values()), default=0.0) or 1.0
    for divisor, side in (scale, row.lower), (-scale, row.upper):
        claim = Claim(name, None, side / divisor)
        if claim.threshold == -math.inf:
            continue
        costs = {column: value / divisor for column, value in row.entries.items()}
        relaxation = model.create_submodel(costs, model.box, nearby_rows)
        cutoff = claim.threshold - NO_LATTICE.get_tolerance(claim.threshold)
        if relaxation.solve_box(relaxation.box, cutoff, time_limit).bound < cutoff:
            limit = decomposition.objective_limit - model.offset
            rows = [
                *decomposition.rows.values(),
                Row(-math.inf, limit, dict(enumerate(model.costs))),
            ]
            whole = model.create_submodel(costs, model.box, rows)
            is_decided &= check_empty_region(NO_LATTICE, whole, claim, time_limit)
    return is_decided


def check_block_bound(decomposition: Decomposition, block: Block, time_limit: float) -> bool:
    """This also covers the presolve of the block, as its tree cannot."""
    costs = {column: float(cost) for column, cost in block.costs.items()}
    rows = block.model_rows + block.cuts
    model = decomposition.model.create_submodel(costs, decomposition.box, rows)
    return check_empty_region(NO_LATTICE, model, Claim(block.name, None, block.bound), time_limit)


def replay_block_tree(block: Block, record: JsonObject, premise: str | None) -> Iterator[Check]:
    model = read_presolved_model(record["presolved_mps"])
    header = {**NO_LATTICE.header, "root_leaf_id": record["root_leaf_id"]}
    tree = replay_refinements(Export(header, record["refinements"], record["open_leaves"]), model)
    claimed = convert_to_term(block.bound) * Fraction(record["factor"]) + Fraction(record["offset"])
    message = f"{block.name} needs the tree bound {float(claimed)}, but has {tree.get_bound()}"
    require(claimed <= tree.get_bound(), message)
    for claim in tree.closed_claims + tree.bound_claims:
        named = Claim(f"{claim.description} of {block.name}", claim.region, claim.threshold)
        solve_claim = partial(check_empty_region, NO_LATTICE, model, named)
        yield Check("block leaves", solve_claim, premise if claim.threshold >= claimed else None)
