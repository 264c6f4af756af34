"""The logic that the PuLP and Pyomo plugins share."""

import re
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from .modeling.core import ModelCore
from .output_files import create_scratch_directory, write_file
from .solver import check_solve_paths
from .types import Duals, Result


def has_explicit_start(options: Mapping[str, Any]) -> bool:
    return options.get("start") is not None or options.get("start_job") is not None


def get_exact_duals(result: Result) -> Duals | None:
    """Estimates can be far off, and a modeling library has no way to mark them."""
    return result.duals if result.duals and result.duals.is_optimal else None


def rename_rows(text: str, row_names: Mapping[str, str]) -> str:
    """Replace the label at the start of each line of `text`."""
    return re.sub(r"(?m)^[^ \n]+", lambda label: row_names.get(label[0], label[0]), text)


def solve_with_row_names(
    core: ModelCore,
    model_file: Path | None,
    options: Mapping[str, Any],
    row_names: Mapping[str, str],
    save_result: Callable[[Result], None] | None = None,
) -> Result:
    """Solve `core`, and replace the row labels in all results with their names.

    `model_file` keeps the file. An exception of `save_result` names the job or the directory that
    still has the result.
    """
    check_solve_paths(model_file, options)
    # The user's path may be a pipe or compressed, so the labels go to files that can be read back.
    with create_scratch_directory() as directory:
        label_files = {
            option: Path(directory, option)
            for option in ("conflict", "violations")
            if options.get(option)
        }
        with core.open_solve({**options, **label_files}, model_file) as solution:
            result = solution.result
            for option, path in label_files.items():
                write_file(options[option], rename_rows(path.read_text("utf-8"), row_names))
            if save_result is not None:
                save_result(result)
    for row in result.job.plan["violated_rows"] if result.job.plan else []:
        row["name"] = row_names.get(row["name"], row["name"])
    return result
