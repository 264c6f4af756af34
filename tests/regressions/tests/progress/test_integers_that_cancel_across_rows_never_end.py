"""The search never ends if only several rows together limit a difference of unbounded integers.

--control gives both integers an upper bound.
"""

import pytest

from support.cpu_time import solve_within_cpu_limit
from support.solves import solve_model

# The rows imply 20 <= 60 (departure - arrival) <= 40, which no integers satisfy.
MODEL = """Minimize
 cost: departure + arrival
Subject To
 min_departure: 60 departure - handover >= 20
 max_departure: 60 departure - handover <= 30
 min_arrival: handover - 60 arrival >= 0
 max_arrival: handover - 60 arrival <= 10
Bounds
{bounds}General
 departure arrival
End
"""


def test_integers_that_cancel_across_rows_never_end(directory, is_control):
    model_path = directory / "model.lp"
    bounds = " departure <= 100\n arrival <= 100\n" if is_control else ""
    model_path.write_text(MODEL.format(bounds=bounds))
    status = solve_model(directory, model_path, "--time-limit", 5)
    assert status["status"] == "infeasible", (
        f"expected infeasible; actual {status['status']} after {status.get('node_count')} nodes"
    )


#: The factor of each integer, and the sides of its row. The chains force x0 - 2 x1 + 2 x2 - x3 = 2 and
#: 2 x0 + x1 - x2 - 2 x3 = 0, and so 5 (x2 - x1) = 4.
CHAINS = {
    "a": [(-72, 15, 26), (-36, -27, -17), (36, -21, -16), (72, 26, 32)],
    "b": [(29, 20, 23), (-58, 17, 27), (58, 3, 5), (-29, 15, 26)],
}


def solve_chains(
    directory,
    is_control,
    copy_count=1,
    binary_count=0,
    cpu_seconds=300,
    is_connected=False,
    infeasible_copy=None,
    has_demands=False,
):
    """Returns the status of `copy_count` copies of `CHAINS`, beside a cover with `binary_count` columns.

    With `infeasible_copy`, every other copy has only its first chain, and is feasible.
    `has_demands` adds a row that makes the LP fractional in each copy.
    """
    rows, bounds, integers = [], [], []
    for copy in range(copy_count):
        integers += [f"x{copy}_{index}" for index in range(4)]
        if is_connected and copy > 0:
            rows.append(f" link{copy}: x{copy}_0 - x{copy - 1}_1 <= 5")
        if has_demands:
            rows.append(f" demand{copy}: 2 x{copy}_0 + 2 x{copy}_2 + 3 x{copy}_3 >= 3")
        for chain, links in list(CHAINS.items())[: 2 if infeasible_copy in (None, copy) else 1]:
            name = f"{chain}{copy}_"
            bounds += [f" {name}{index} free" for index in range(3)]
            for index, (factor, lower, upper) in enumerate(links):
                terms = f"{factor} x{copy}_{index}" + f" + {name}{index - 1}" * (index > 0)
                terms += f" - {name}{index}" * (index < 3)
                rows += [
                    f" min_{name}{index}: {terms} >= {lower}",
                    f" max_{name}{index}: {terms} <= {upper}",
                ]
    bounds += [f" {name} <= 100" for name in integers if is_control]
    for index in range(binary_count):
        terms = " + ".join(f"duty{(index + step) % binary_count}" for step in (0, 1, 3, 7))
        rows.append(f" cover{index}: {terms} >= 1")
        bounds.append(f" duty{index} <= 1")
        integers.append(f"duty{index}")
    lines = ["Minimize", " cost: " + " + ".join(integers), "Subject To", *rows, "Bounds", *bounds]
    (directory / "model.lp").write_text("\n".join([*lines, "General", *integers, "End\n"]))
    job, _ = solve_within_cpu_limit(directory, cpu_seconds, directory / "model.lp", "--threads", 1)
    return job["status"]


@pytest.mark.parametrize("binary_count", [0, 1500])
def test_contradicting_sums_of_unbounded_integers_never_end(directory, is_control, binary_count):
    assert solve_chains(directory, is_control, binary_count=binary_count) == "infeasible"


def test_many_contradicting_sums_never_end(directory, is_control):
    copy_count = 1 if is_control else 300
    assert solve_chains(directory, is_control, copy_count, cpu_seconds=20) == "infeasible"


def test_contradictions_throughout_large_system_never_end(directory, is_control):
    status = solve_chains(directory, is_control, 300, cpu_seconds=8, is_connected=True)
    assert status == "infeasible"


def test_large_connected_system_of_unbounded_integers_never_ends(directory, is_control):
    status = solve_chains(
        directory, is_control, 300, cpu_seconds=8, is_connected=True, infeasible_copy=20
    )
    assert status == "infeasible"


@pytest.mark.parametrize("infeasible_copy", [0, 131, 299])
def test_contradiction_is_found_anywhere_in_large_system(directory, is_control, infeasible_copy):
    status = solve_chains(
        directory,
        is_control,
        300,
        cpu_seconds=30,
        is_connected=True,
        infeasible_copy=infeasible_copy,
    )
    assert status == "infeasible"


def test_windows_of_very_large_system_take_minutes(directory, is_control):
    status = solve_chains(
        directory, is_control, 5000, cpu_seconds=8, is_connected=True, infeasible_copy=20
    )
    assert status == "infeasible"


@pytest.mark.parametrize("infeasible_copy", [0, 1777, 4321])
def test_contradiction_is_found_anywhere_in_very_large_system(
    directory, is_control, infeasible_copy
):
    status = solve_chains(
        directory,
        is_control,
        5000,
        cpu_seconds=8,
        is_connected=True,
        infeasible_copy=infeasible_copy,
    )
    assert status == "infeasible"


@pytest.mark.xfail(reason="The LP does not locate the contradiction", raises=AssertionError)
def test_very_large_system_with_fractional_lp_takes_minutes(directory, is_control):
    status = solve_chains(
        directory,
        is_control,
        5000,
        cpu_seconds=8,
        is_connected=True,
        infeasible_copy=20,
        has_demands=True,
    )
    assert status == "infeasible"
