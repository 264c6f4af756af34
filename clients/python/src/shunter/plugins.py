"""The logic that the PuLP and Pyomo plugins share."""

import re
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from .output_files import create_scratch_directory, write_file
from .solver import check_solve_paths, open_solve
from .types import Duals, Result

# A character class. Model files refuse these characters in names, and UTF-8 has no surrogates.
INVISIBLE_CHARACTERS = (
    r"\s\x00-\x1f\x7f\xad\u034f\u061c\u180e\u200b-\u200f\u202a-\u202e\u2060-\u206f\u2800\u3164"
    r"\ud800-\udfff\ufe00-\ufe0f\ufeff"
)


def has_explicit_start(options: Mapping[str, Any]) -> bool:
    return options.get("start") is not None or options.get("start_job") is not None


def list_relaxations(options: Mapping[str, Any]) -> list[str]:
    relaxations = options.get("relax_rows")
    if relaxations is None:
        return []
    return [relaxations] if isinstance(relaxations, str) else list(relaxations)


def split_relaxation(relaxation: str) -> tuple[str, str]:
    """Split `PATTERN[=PENALTY]` before the equals sign. A name may itself contain one."""
    pattern, separator, penalty = relaxation.rpartition("=")
    try:
        float(penalty)
    except ValueError:
        return relaxation, ""
    return (pattern, separator + penalty) if separator else (relaxation, "")


def get_exact_duals(result: Result) -> Duals | None:
    """Estimates can be far off, and a modeling library has no way to mark them."""
    return result.duals if result.duals and result.duals.is_optimal else None


def rename_rows(text: str, row_names: Mapping[str, str]) -> str:
    """Replace the label at the start of each line of `text`."""
    return re.sub(r"(?m)^[^ \n]+", lambda label: row_names.get(label[0], label[0]), text)


def solve_with_row_names(
    model_file: Path,
    options: Mapping[str, Any],
    row_names: Mapping[str, str],
    save_result: Callable[[Result], None] | None = None,
) -> Result:
    """Solve `model_file`, and replace the row labels in all results with their `row_names`.

    An exception of `save_result` names the job or the directory that still has the result.
    """
    check_solve_paths(model_file, options)
    # The user's path may be a pipe or compressed, so the labels go to files that can be read back.
    with create_scratch_directory() as directory:
        label_files = {
            option: Path(directory, option)
            for option in ("conflict", "violations")
            if options.get(option)
        }
        with open_solve(model_file, {**options, **label_files}) as result:
            for option, path in label_files.items():
                write_file(options[option], rename_rows(path.read_text("utf-8"), row_names))
            if save_result is not None:
                save_result(result)
    for row in result.job.plan["violated_rows"] if result.job.plan else []:
        row["name"] = row_names.get(row["name"], row["name"])
    return result
