"""Blends whose rows are dependent up to their rounding."""

from pathlib import Path

import pytest

from support.solves import check_witness, solve_model, write_solution

MODEL_PATH = Path(__file__).parent / "data" / "rounded_blend_takes_minutes" / "model.lp"
# The best known values of x54 to x62.
INTEGER_VALUES = [9, 1, 1, 7, 4, 1, 1, 4, 1]


@pytest.mark.xfail(reason="Some searches take over 10 s under load", strict=False)
def test_rounded_blend_takes_minutes(directory):
    job = solve_model(directory, MODEL_PATH, "--time-limit", 10, thread_count=2)
    assert job["status"] == "optimal"


@pytest.mark.xfail(reason="Some searches prune a small gain from the tolerance", strict=False)
def test_rounded_blend_optimum_varies_between_runs(directory):
    for _ in range(8):
        # This is the objective of INTEGER_VALUES, which need a violation below 5e-7.
        assert solve_model(directory, MODEL_PATH, thread_count=2)["objective"] <= 144_972.27


def test_fixed_integers_change_optimum_of_rounded_blend(directory):
    def solve_with_width(width):
        bounds = "".join(
            f" {value} <= x{index} <= {value + width}\n"
            for index, value in enumerate(INTEGER_VALUES, 54)
        )
        model_path = directory / "model.lp"
        model_path.write_text(MODEL_PATH.read_text().replace("Bounds\n", f"Bounds\n{bounds}"))
        return solve_model(directory, model_path, "--time-limit", 30)["objective"]

    assert solve_with_width(0) == pytest.approx(solve_with_width(1), rel=1e-5)


@pytest.mark.parametrize("file_name", ["six_places.lp", "eight_places.lp"])
def test_own_integer_values_reproduce_the_optimum(directory, file_name):
    model_path, solution_path = MODEL_PATH.with_name(file_name), directory / "plan.sol"
    expected = solve_model(directory, model_path, "--solution", solution_path)["objective"]
    values = dict(line.split() for line in solution_path.read_text().splitlines())
    integer_names = model_path.read_text().split("General")[1].split()[:-1]
    write_solution(solution_path, {name: values.get(name, 0) for name in integer_names})
    job = solve_model(directory, model_path, "--fix", solution_path)
    assert job["objective"] == pytest.approx(expected, rel=1e-9)


def test_blend_optimum_omits_large_violation(directory):
    model_path = MODEL_PATH.with_name("large_violation.lp")
    witness = {"x0": 0.4299157883963845, "x2": 5.21818938019984, "x3": 0.9720182718632835}
    witness |= {"x4": 7.879877549540492, "x6": 1, "x8": 1, "x9": 1, "x10": 1}
    expected = check_witness(directory, model_path, witness)
    assert solve_model(directory, model_path)["objective"] <= expected * (1 + 1e-5)
