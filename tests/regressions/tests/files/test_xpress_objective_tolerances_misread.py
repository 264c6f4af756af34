"""F25: `AbsTol` and `RelTol` have the meaning that they have in the solver that wrote the file."""

import pytest

from support.readers import solve_model

COMMENTS = [
    "LP format - for model browsing.",
    "ENCODING=ISO-8859-1",
    "FICO Xpress v9.9.1, Community",
]
# The weight and the tolerances of each objective of the first level, whose magnitudes are 100 and 300. Then how
# much Gurobi 13, CPLEX 22.2 and Xpress 9.9 let the second level worsen it.
CASES = [
    ([(0.1, 2, 0)], [2, 2, 0.2]),
    ([(1, 3, 0.05)], [5, 5, 8]),
    ([(4, 7, 0.05)], [20, 20, 48]),
    ([(1, 3, 0), (1, 10, 0)], [10, 13, 13]),
    ([(2, 3, 0), (-5, 10, 0)], [10, 13, 56]),
    ([(1, 0, 0), (1, 0, 0.1)], [40, 20, 30]),
    ([(2, 0, 0.02), (-2, 0, 0.1)], [80, 48, 64]),
]


def format_model(comment, objectives, sense):
    """The second level is the amount by which the first one exceeds its optimum, negated for a minimization."""
    sign = 1 if sense == "Minimize" else -1
    lines, second_level, bounds = [f"\\{comment}", f"{sense} multi-objectives"], "", []
    for (weight, absolute, relative), name, lower in zip(
        objectives, "ab", [100, 300], strict=False
    ):
        lines.append(
            f" {name}_cost: Priority=2 Weight={weight} AbsTol={absolute} RelTol={relative}"
        )
        lines.append(f"  {'+' if sign * weight > 0 else '-'} {name}")
        second_level += f" {-sign * abs(weight):+} {name} {sign * abs(weight) * lower:+}"
        bounds.append(f" {lower} <= {name} <= 1000")
    lines += [" excess: Priority=1", second_level, "Subject To", " c: a + z <= 2000"]
    return "\n".join([*lines, "Bounds", *bounds, "Binaries", " z", "End", ""])


@pytest.mark.parametrize(("objectives", "expected"), CASES)
@pytest.mark.parametrize("sense", ["Minimize", "Maximize"])
def test_tolerances_follow_the_writer(directory, objectives, expected, sense):
    path, actual = directory / "model.lp", []
    for comment in COMMENTS:
        path.write_text(format_model(comment, objectives, sense))
        actual.append(abs(solve_model(directory, path)[0]))
    assert actual == pytest.approx(expected, abs=2e-6)


def test_mps_file_of_xpress(directory):
    rows = "ROWS\n N cost 2 1 3 0.05\n N delay 1 1 0.001 0.001\n G total\n"
    columns = "COLUMNS\n x cost 1 total 1\n y delay 1 total 1\nRHS\n rhs total 200\n"
    bounds = "BOUNDS\n UI b x 200\n LO b x 100\nENDATA\n"
    (directory / "model.mps").write_text(f"* {COMMENTS[2]}\nNAME\n{rows}{columns}{bounds}")
    assert solve_model(directory, directory / "model.mps")[0] == 92
