"""A margin of 1e-5 or 1e-4 holds, although 9.9e-7 on each of many rows adds up to it."""

from pathlib import Path

import pytest

from support.solves import solve_model

DATA_DIRECTORY = Path(__file__).parent / "data" / "wider_ray_undoes_strict_inequality"
ROUNDED_ROW = " unrelated: first + second >= 0.333333\n"
CASES = [
    (1e-5, 12, ""),
    (1e-5, 60, ""),
    (1e-4, 120, ""),
    # No strict rule applies to these, so a ray has to exclude the violations.
    (2e-5, 24, ""),
    pytest.param(1e-5, 12, ROUNDED_ROW, id="rounded"),
]


def solve_text(directory, text):
    model_path = directory / "model.lp"
    model_path.write_text(text)
    return solve_model(directory, model_path)


@pytest.mark.parametrize("margin, count, extra_row", CASES)
def test_positive_flow_opens_a_depot(directory, is_control, margin, count, extra_row):
    indices = range(5 if is_control else count)
    costs = " + ".join(f"{100 + index} open{index} + 2 flow{index}" for index in indices)
    total = " + ".join(f"flow{index}" for index in indices)
    links = "".join(f" flow{index} - {10 + index} open{index} <= 0\n" for index in indices)
    binaries = " ".join(f"open{index}" for index in indices)
    text = f"min\n {costs}\nst\n any: {total} >= {margin:.5f}\n{links}{extra_row}bin\n {binaries}\nend\n"
    assert solve_text(directory, text)["objective"] == pytest.approx(100, abs=1e-3)


@pytest.mark.parametrize("margin, count, extra_row", CASES)
def test_chain_of_tasks_misses_strict_deadline(directory, is_control, margin, count, extra_row):
    count = 5 if is_control else count
    rows = "".join(f" time{index + 1} - time{index} >= 2\n" for index in range(count))
    deadline = f" due: time{count} - 1000 late <= {2 * count - margin:.5f}\n"
    text = f"min\n 100 late + time{count}\nst\n{rows}{deadline}{extra_row}bin\n late\nend\n"
    assert solve_text(directory, text)["objective"] == pytest.approx(100 + 2 * count, abs=1e-3)


@pytest.mark.parametrize("count", [12, 60])
def test_demand_above_capacity_is_infeasible(directory, is_control, count):
    count = 5 if is_control else count
    total = " + ".join(f"flow{index}" for index in range(count))
    bounds = "".join(f" flow{index} <= 10\n" for index in range(count))
    text = f"min\n {total}\nst\n demand: {total} >= {10 * count}.00001\nbounds\n{bounds}end\n"
    assert solve_text(directory, text)["status"] == "infeasible"


@pytest.mark.xfail(reason="A model with a rounded number has no margin of 1e-5", strict=False)
def test_many_rows_undo_margin_in_rounded_model(directory, is_control):
    test_chain_of_tasks_misses_strict_deadline(directory, is_control, 1e-5, 60, ROUNDED_ROW)


@pytest.mark.xfail(reason="Its rays cover 9.9e-7, so the proof needs a search", strict=False)
def test_wider_ray_stalls_infeasible_model(directory):
    job = solve_model(directory, DATA_DIRECTORY / "infeasible_stall.mps", "--time-limit", 5)
    assert job["status"] == "infeasible"


@pytest.mark.xfail(reason="The better plan needs violations of 9.9e-7", strict=False)
def test_start_improves_optimum_of_rounded_blend(directory):
    model_path, start_path = (DATA_DIRECTORY / f"missed_blend.{name}" for name in ("mps", "sol"))
    expected = solve_model(directory, model_path, "--start", start_path)["objective"]
    assert solve_model(directory, model_path)["objective"] == pytest.approx(expected, rel=1e-6)
