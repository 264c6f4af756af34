"""Reads a model file with the binary, which has the only readers."""

import os
import warnings
from typing import Any

import numpy as np

from ..solver import require_binary
from ..types import StrPath
from .core import ModelCore
from .session import SESSION_POOL
from .storage import Objective, OrderedSet


def read_model(path: StrPath, file_format: str | None, executable: StrPath | None) -> ModelCore:
    # The child keeps the working directory that it started in.
    fields = {"command": "read", "path": os.path.abspath(path), "format": file_format}
    reply = SESSION_POOL.send_request(require_binary(executable), fields, {})
    for warning in reply["warnings"]:
        warnings.warn(warning, stacklevel=3)
    core = ModelCore(reply["name"])
    core.is_maximization, core.objective_offset = (
        reply["is_maximization"],
        reply["objective_offset"],
    )
    bounds = reply["column_lower"], reply["column_upper"]
    column_ids = core.add_columns(
        *bounds, reply["costs"], reply["types"].tobytes(), reply["column_names"]
    )
    core.add_rows(reply["row_lower"], reply["row_upper"], None, reply["row_names"])
    entry_columns = np.repeat(column_ids, np.diff(reply["column_starts"]))
    core.set_entries(reply["entry_rows"], entry_columns, reply["entry_values"])
    core.indicators = {row: (item["column"], item["value"]) for row, item in reply["indicators"]}
    for item in reply["sets"]:
        weights = {column: float(rank) for rank, column in enumerate(item["columns"], 1)}
        core.sets.append(OrderedSet(item["name"], item["order"], weights))
    for index, level in enumerate(reply["levels"]):
        core.objectives[index] = convert_level(level, len(reply["levels"]) - index)
    return core


def convert_level(level: dict[str, Any], priority: int) -> Objective:
    """A level is minimized, and its `scale` is -1 in a model that maximizes."""
    scale = level["scale"]
    costs = {column: scale * cost for column, cost in level["entries"]}
    tolerances = level["absolute_tolerance"], level["relative_tolerance"]
    return Objective(level["name"], priority, 1.0, *tolerances, costs, scale * level["offset"])
