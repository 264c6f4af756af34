"""The options of a model, under the names of `shunter.solve`, Gurobi and HiGHS."""

import inspect
import math
from typing import Any

from ..solver import solve
from ..types import JobOptions
from .validation import INFINITE_LIMIT, convert_number, create_input_error

OPTION_NAMES = frozenset(
    {*JobOptions.__annotations__, *inspect.signature(solve).parameters} - {"model", "options"}
)
# The option of `shunter.solve`, and the parameter's value while that option is not set.
PARAMETERS: dict[str, tuple[str, Any]] = {
    "TimeLimit": ("time_limit", math.inf),
    "MIPGap": ("gap", 0.0),
    "MIPGapAbs": ("absolute_gap", 0.0),
    "Threads": ("threads", 0),
    "Seed": ("seed", 0),
    "Cutoff": ("cutoff", math.inf),
    "FeasibilityTol": ("feasibility_tolerance", None),
    "OutputFlag": ("verbose", 0),
    "LogToConsole": ("verbose", 0),
    "LogFile": ("log_file", ""),
    "output_flag": ("verbose", False),
    "mip_rel_gap": ("gap", 0.0),
    "mip_abs_gap": ("absolute_gap", 0.0),
    "random_seed": ("seed", 0),
}
PARAMETERS_BY_LOWER_NAME = {name.lower(): entry for name, entry in PARAMETERS.items()}
# These ask Gurobi for rays and for a definite status, which every linear program has here.
IMPLIED_PARAMETERS = ("infunbdinfo", "dualreductions")
NONNEGATIVE_OPTIONS = ("time_limit", "gap", "absolute_gap", "feasibility_tolerance")


def find_option(name: str) -> tuple[str, Any]:
    if entry := PARAMETERS_BY_LOWER_NAME.get(name.lower()):
        return entry
    if name not in OPTION_NAMES:
        raise create_input_error(
            f"the parameter {name} is not supported; expected an option of shunter.solve, or one "
            f"of: {', '.join(PARAMETERS)}"
        )
    return name, None


def convert_option(name: str, value: Any) -> dict[str, Any]:
    """Return the option that the parameter `name` sets. The value None selects its default."""
    if name.lower() in IMPLIED_PARAMETERS:
        return {}
    option = find_option(name)[0]
    if value is None:
        return {option: None}
    if option in (*NONNEGATIVE_OPTIONS, "cutoff"):
        value = convert_number(name, value)
        if math.isnan(value) or (value < 0 and option != "cutoff"):
            expected = "a number" if option == "cutoff" else "at least 0"
            raise create_input_error(f"{name} is {value}; expected {expected}")
        if option in ("time_limit", "cutoff") and abs(value) >= INFINITE_LIMIT:
            value = None
    elif option in ("threads", "seed"):
        number = convert_number(name, value)
        if not (number >= 0 and number.is_integer()):
            raise create_input_error(f"{name} is {value}; expected an integer of at least 0")
        value = int(value) or None
    elif option in ("verbose", "log_file"):
        value = (bool(value) if option == "verbose" else value) or None
    return {option: value}


class Parameters:
    """`model.Params`. Its attributes are the parameters."""

    _options: dict[str, Any]

    def __init__(self, options: dict[str, Any]) -> None:
        object.__setattr__(self, "_options", options)

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        option, default = find_option(name)
        return default if (value := self._options.get(option)) is None else value

    def __setattr__(self, name: str, value: Any) -> None:
        self._options.update(convert_option(name, value))
