"""A30, B3: a rail model with a total-cost variable gets no usable bound if that variable is
integer, has a surcharge, or has a fractional constant or bound above 1e7.

--control makes the variable continuous and the amounts whole numbers, and omits the surcharge.
"""

import pytest

from support.commands import run_shunter
from support.cpu_time import solve_within_cpu_limit

CPU_SECONDS = 80


def add_total_cost(text, variant, is_control):
    amount = 12_500_000 if is_control else 12_500_000.5
    column, bound, side = " total goal 1 obj -1\n", " FR BND total\n", ""
    rows, excess = "", ""
    if variant == "constant":
        side = f" RHS obj {-amount}\n"
    elif variant == "bound":
        bound = f" UP BND total {amount}\n"
    elif "surcharge" in variant and not is_control:
        rows, side = " L budget\n", " RHS budget 4e6\n"
        column += " total budget 1\n"
        excess = " excess goal 0.1 budget -1\n"
    if "integer" in variant and not is_control:
        column = f" M 'MARKER' 'INTORG'\n{column} M 'MARKER' 'INTEND'\n"
    sense = "L" if "ceiling" in variant else "E"
    return (
        text.replace(" N  obj\n", f" N  goal\n {sense}  obj\n" + rows, 1)
        .replace("\nCOLUMNS\n", "\nCOLUMNS\n" + column + excess)
        .replace("\nRHS\n", "\nRHS\n" + side)
        .replace("\nBOUNDS\n", "\nBOUNDS\n" + bound)
    )


def assert_gap_is_reached(directory, is_control, variant):
    path = directory / "model.mps"
    run_shunter(
        "generate",
        "rail",
        "--variables",
        150_000,
        "--seed",
        1,
        "--output",
        path,
        timeout_seconds=50,
    )
    path.write_text(add_total_cost(path.read_text(), variant, is_control))
    status, seconds = solve_within_cpu_limit(
        directory, CPU_SECONDS, path, "--threads", 2, "--gap", 0.5
    )
    summary = {key: status[key] for key in ("status", "objective", "bound")}
    print(variant, summary, f"{seconds} CPU seconds")
    assert status["status"] == "gap_limit", summary


@pytest.mark.parametrize("variant", ["constant", "bound"])
def test_total_cost_variants_ruin_large_bound(directory, is_control, variant):
    assert_gap_is_reached(directory, is_control, variant)


@pytest.mark.parametrize(
    "variant", ["integer", "surcharge", "integer_surcharge", "integer_ceiling"]
)
def test_retained_total_cost_ruins_large_bound(directory, is_control, variant):
    assert_gap_is_reached(directory, is_control, variant)
