"""The solve that both interfaces of the Pyomo plugin share."""

import re
import subprocess
import tempfile
import time
import warnings
from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager, nullcontext
from pathlib import Path
from typing import Any

from pyomo.common.gc_manager import PauseGC
from pyomo.common.tempfiles import TempfileManager

from .errors import convert_os_errors
from .plugins import has_explicit_start, solve_with_row_names
from .pyomo_labels import LabelledValues, attach_names, translate_labels, withhold_start_labels
from .pyomo_model import ConvertedModel
from .types import Result, include_listed_zeros


def solve_model(
    model: Any,
    arguments: Mapping[str, Any],
    *,
    has_symbolic_labels: bool = True,
    uses_warm_start: bool = False,
    keeps_files: bool = False,
    reports_timing: bool = False,
) -> tuple[Result, ConvertedModel]:
    """`arguments` has the options of `shunter.solve`, and `match_labels`."""
    options = dict(arguments)
    with convert_os_errors(), create_model_directory(keeps_files) as directory:
        # Each collection would traverse the whole Pyomo model.
        with time_step("to write file", reports_timing), PauseGC():
            converted = ConvertedModel(model, has_symbolic_labels, options)
        options.pop("match_labels", None)
        translate_options(converted, options, Path(directory))
        if uses_warm_start and not has_explicit_start(options):
            values = {label: variable.value for label, variable in converted.variables.items()}
            options["start"] = {
                key: item for key, item in values.items() if item is not None
            } or None
        model_file = Path(directory, "model.mps") if keeps_files else None
        with time_step("for solver", reports_timing):
            result = solve_with_row_names(converted.core, model_file, options, converted.row_names)
    if result.values is not None:
        result = Result(
            result.job, attach_names(result.values, converted.variable_names), result.duals
        )
    return result, converted


def translate_options(converted: ConvertedModel, options: dict[str, Any], directory: Path) -> None:
    """Replace Pyomo's names in `options` by labels. The files that this takes go to `directory`."""
    options["relax_rows"] = converted.relaxations or None
    if converted.relaxations and (source := options.get("decomposition")):
        options["decomposition"] = directory / "model.dec"
        converted.translate_decomposition(source, options["decomposition"])
    if converted.key_lines:
        options["variable_keys"] = keys_path = directory / "model.keys"
        keys_path.write_text("".join(converted.key_lines), encoding="utf-8")
    is_solution_fixed = isinstance(options.get("fix"), LabelledValues)
    for option in ("start", "fix"):
        if isinstance(assignment := options.get(option), Mapping):
            options[option] = translate_labels(assignment, converted.variable_names)
    if converted.ignored_labels:
        withhold_start_labels(options, converted.ignored_labels, directory)
    if is_solution_fixed:
        options["fix"] = omit_fixed_variables(options["fix"], converted.variables) or None


def get_binary_version(binary: str) -> tuple[int, ...]:
    output = subprocess.check_output([binary, "--version"], text=True)
    return tuple(map(int, re.findall(r"\d+", output)[:3]))


def omit_fixed_variables(
    fixings: Mapping[str, float], variables: Mapping[str, Any]
) -> Mapping[str, float]:
    """Return `fixings` without those that contradict `Var.fix`, which takes precedence."""
    entries = include_listed_zeros(fixings)
    labels = {
        label
        for label, item in variables.items()
        if item.fixed and entries.get(label, item.value) != item.value
    }
    if labels:
        message = (
            f"fix: values that Var.fix overrides, ignored: {len(labels)} (such as {min(labels)})"
        )
        warnings.warn(message, stacklevel=5)
    elif fixings:
        return fixings
    return {label: value for label, value in entries.items() if label not in labels}


def create_model_directory(is_kept: bool) -> AbstractContextManager[str]:
    if not is_kept:
        return tempfile.TemporaryDirectory(prefix="shunter-")
    directory = tempfile.mkdtemp(prefix="shunter-", dir=TempfileManager.tempdir)
    print(f"Solver problem files: {directory}")
    return nullcontext(directory)


@contextmanager
def time_step(description: str, is_reported: bool) -> Iterator[None]:
    start_seconds = time.perf_counter()
    yield
    if is_reported:
        print(f"{time.perf_counter() - start_seconds:12.2f} seconds required {description}")
