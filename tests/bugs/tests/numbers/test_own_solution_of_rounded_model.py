"""Round trips of solutions that need the feasibility tolerance."""

from pathlib import Path

import pytest

from support.solves import solve_model

DATA_DIRECTORY = Path(__file__).parent / "data" / "own_solution_of_rounded_model"

# The capacities are rounded to 6 significant digits.
FACILITY_MODEL = """\
Minimize
 obj: + 44145300000.0 x0 + 179132000000.0 x1 + 44995200000.0 x2 + 10525800000.0 x3 +
 112753000000.0 x4 + 171733000000.0 x5 + 92682600000.0 x6 + 114349000000.0 x7 + 193270000000.0 x8
 + 39972000000.0 x9 + 53297100000.0 x10 + 19137600000.0 x11 + 9355670000.0 x12 + 129350000000.0
 x13 + 76756700000.0 x14 + 15168800000.0 x15 + 49536700000.0 x16 + 98098400000.0 x17 +
 25359200000.0 x18 + 135451000000.0 x19 + 150126000000.0 x20 + 55949700000.0 x21 + 151897000000.0
 x22 + 33900400000.0 x23 + 9769530000.0 x24 + 70662800000.0 x25 + 37472800000.0 x26 +
 12780500000.0 x27 + 71886800000.0 x28 + 32593500000.0 x29 + 21579200000.0 x30 + 152320000000.0
 x31 + 182759000000.0 x32 + 49660900000.0 x33 + 144866000000.0 x34 + 59935100000.0 x35 +
 45999600000.0 x36 + 118225000000.0 x37 + 53811700000.0 x38 + 55757300000.0 x39 + 137526000000.0
 x40 + 170426000000.0 x41 + 74075400000.0 x42 + 122106000000.0 x43 + 76402700000.0 x44 +
 66548500000.0 x45 + 134577000000.0 x46 + 58548700000.0 x47 + 229242000000.0 x48 + 312041000000.0
 x49 + 341173000000.0 x50 + 296592000000.0 x51
Subject To
 c0: + 711826.0 x0 + 2831350.0 x1 + 1112760.0 x2 + 670667.0 x3 + 2032910.0 x4 + 2692340.0 x5 +
 1084700.0 x6 + 1868050.0 x7 + 2360380.0 x8 + 986327.0 x9 + 2198350.0 x10 + 951049.0 x11 -
 4875180.0 x48 <= 0.0
 c1: + 711826.0 x12 + 2831350.0 x13 + 1112760.0 x14 + 670667.0 x15 + 2032910.0 x16 + 2692340.0 x17
 + 1084700.0 x18 + 1868050.0 x19 + 2360380.0 x20 + 986327.0 x21 + 2198350.0 x22 + 951049.0 x23 -
 14625500.0 x49 <= 0.0
 c2: + 711826.0 x24 + 2831350.0 x25 + 1112760.0 x26 + 670667.0 x27 + 2032910.0 x28 + 2692340.0 x29
 + 1084700.0 x30 + 1868050.0 x31 + 2360380.0 x32 + 986327.0 x33 + 2198350.0 x34 + 951049.0 x35 -
 9750350.0 x50 <= 0.0
 c3: + 711826.0 x36 + 2831350.0 x37 + 1112760.0 x38 + 670667.0 x39 + 2032910.0 x40 + 2692340.0 x41
 + 1084700.0 x42 + 1868050.0 x43 + 2360380.0 x44 + 986327.0 x45 + 2198350.0 x46 + 951049.0 x47 -
 9750350.0 x51 <= 0.0
 d4: + x0 + x12 + x24 + x36 = 1.0
 d5: + x1 + x13 + x25 + x37 = 1.0
 d6: + x2 + x14 + x26 + x38 = 1.0
 d7: + x3 + x15 + x27 + x39 = 1.0
 d8: + x4 + x16 + x28 + x40 = 1.0
 d9: + x5 + x17 + x29 + x41 = 1.0
 d10: + x6 + x18 + x30 + x42 = 1.0
 d11: + x7 + x19 + x31 + x43 = 1.0
 d12: + x8 + x20 + x32 + x44 = 1.0
 d13: + x9 + x21 + x33 + x45 = 1.0
 d14: + x10 + x22 + x34 + x46 = 1.0
 d15: + x11 + x23 + x35 + x47 = 1.0
Bounds
 0.0 <= x0 <= 1.0
 0.0 <= x1 <= 1.0
 0.0 <= x2 <= 1.0
 0.0 <= x3 <= 1.0
 0.0 <= x4 <= 1.0
 0.0 <= x5 <= 1.0
 0.0 <= x6 <= 1.0
 0.0 <= x7 <= 1.0
 0.0 <= x8 <= 1.0
 0.0 <= x9 <= 1.0
 0.0 <= x10 <= 1.0
 0.0 <= x11 <= 1.0
 0.0 <= x12 <= 1.0
 0.0 <= x13 <= 1.0
 0.0 <= x14 <= 1.0
 0.0 <= x15 <= 1.0
 0.0 <= x16 <= 1.0
 0.0 <= x17 <= 1.0
 0.0 <= x18 <= 1.0
 0.0 <= x19 <= 1.0
 0.0 <= x20 <= 1.0
 0.0 <= x21 <= 1.0
 0.0 <= x22 <= 1.0
 0.0 <= x23 <= 1.0
 0.0 <= x24 <= 1.0
 0.0 <= x25 <= 1.0
 0.0 <= x26 <= 1.0
 0.0 <= x27 <= 1.0
 0.0 <= x28 <= 1.0
 0.0 <= x29 <= 1.0
 0.0 <= x30 <= 1.0
 0.0 <= x31 <= 1.0
 0.0 <= x32 <= 1.0
 0.0 <= x33 <= 1.0
 0.0 <= x34 <= 1.0
 0.0 <= x35 <= 1.0
 0.0 <= x36 <= 1.0
 0.0 <= x37 <= 1.0
 0.0 <= x38 <= 1.0
 0.0 <= x39 <= 1.0
 0.0 <= x40 <= 1.0
 0.0 <= x41 <= 1.0
 0.0 <= x42 <= 1.0
 0.0 <= x43 <= 1.0
 0.0 <= x44 <= 1.0
 0.0 <= x45 <= 1.0
 0.0 <= x46 <= 1.0
 0.0 <= x47 <= 1.0
 0.0 <= x48 <= 1.0
 0.0 <= x49 <= 1.0
 0.0 <= x50 <= 1.0
 0.0 <= x51 <= 1.0
General x48 x49 x50 x51
End
"""

# The rounded demands do not add up to the supply.
NETWORK_MODEL = """\
Minimize
 obj: + 1.08333333 x0 + 2.45 x1 + 2.77777778 x2 + 2.25 x3 + 2.85714286 x4 + 1.14285714 x5 +
 1.86666667 x6 + x7 + 1.33333333 x8 + 1.33333333 x9 + 1.22222222 x10 + 1.71428571 x11 + 1.14285714
 x12 + 1.41666667 x13 + 1.66666667 x14 + x15 + 1.33333333 x16 + 1.23333333 x17 + 1.11111111 x18 +
 1.41666667 x19 + 2.16666667 x20 + 5966.66667 x21 + 6125.0 x22 + 7961.66667 x23 + 7242.85714 x24 +
 6466.66667 x25 + 2857.14286 x26 + 7546.66667 x27
Subject To
 d0: - x0 - x3 + x4 = -1887.22222
 d1: + x0 - x1 + x2 - x6 = 415.0
 d2: + x1 - x2 - x5 = 816.666667
 d3: + x3 - x4 + x5 + x6 = 655.555556
 d4: - x7 - x10 + x11 = 155.555556
 d5: + x7 - x8 + x9 - x13 = -1349.20635
 d6: + x8 - x9 - x12 = 822.222222
 d7: + x10 - x11 + x12 + x13 = 371.428571
 d8: - x14 - x17 + x18 = 142.857143
 d9: + x14 - x15 + x16 - x20 = 151.666667
 d10: + x15 - x16 - x19 = -1127.85714
 d11: + x17 - x18 + x19 + x20 = 833.333333
 c12: + x0 + x7 + x14 - 3333.33333 x21 <= 0.0
 c13: + x1 + x8 + x15 - 3333.33333 x22 <= 0.0
 c14: + x2 + x9 + x16 - 3333.33333 x23 <= 0.0
 c15: + x3 + x10 + x17 - 3333.33333 x24 <= 0.0
 c16: + x4 + x11 + x18 - 3333.33333 x25 <= 0.0
 c17: + x5 + x12 + x19 - 3333.33333 x26 <= 0.0
 c18: + x6 + x13 + x20 - 3333.33333 x27 <= 0.0
Bounds
General x21 x22 x23 x24 x25 x26 x27
End
"""

# The rows of each product are parallel up to their rounding.
BLEND_MODEL = """\
Minimize
 obj: + 4.1 x0 + x1 + 2.1 x2 + 2.8 x3 + 7.2 x4 + 5.6 x5 + 5.6 x6 + 3.8 x7 + 7.7 x8 + 2.8 x9 + 7.2
 x10 + 5.6 x11 + 25.0 x12 + 21.0 x13 + 26.0 x14 + 26.0 x15 + 21.0 x16 + 20.0 x17
Subject To
 d0: + x0 + x1 + x2 + x3 + x4 + x5 = 80.0
 c1: - 0.07447928 x0 - 0.05305716 x1 - 0.10002068 x2 + 0.17018256 x3 - 0.05056728 x4 + 0.09839787
 x5 >= 0.0
 c2: + 0.05437226 x0 + 0.00630154 x1 - 0.13618102 x2 - 0.14347461 x3 + 0.12737219 x4 - 0.14978311
 x5 >= 0.0
 c3: + 0.06022589 x0 + 0.01938191 x1 + 0.34035395 x2 - 0.09478171 x3 + 0.05906445 x4 + 0.15496392
 x5 >= 0.0
 c4: + 0.00988113 x0 + 0.07737371 x1 - 0.05415225 x2 + 0.11807375 x3 - 0.08586936 x4 - 0.05357867
 x5 >= 0.0
 d5: + x6 + x7 + x8 + x9 + x10 + x11 = 12.0
 c6: + 0.21138211 x6 + 0.23280423 x7 + 0.18584071 x8 + 0.45604396 x9 + 0.23529412 x10 + 0.38425926
 x11 >= 3.41306711
 c7: + 0.29674797 x6 + 0.24867725 x7 + 0.10619469 x8 + 0.0989011 x9 + 0.3697479 x10 + 0.09259259
 x11 >= 2.00737503
 c8: + 0.21544715 x6 + 0.17460317 x7 + 0.49557522 x8 + 0.06043956 x9 + 0.21428571 x10 + 0.31018519
 x11 >= 3.08584774
 c9: + 0.27642276 x6 + 0.34391534 x7 + 0.21238938 x8 + 0.38461538 x9 + 0.18067227 x10 + 0.21296296
 x11 >= 3.49371012
 c10: + x0 + x6 - 10.0 x12 <= 0.0
 c11: + x1 + x7 - 10.0 x13 <= 0.0
 c12: + x2 + x8 - 10.0 x14 <= 0.0
 c13: + x3 + x9 - 10.0 x15 <= 0.0
 c14: + x4 + x10 - 10.0 x16 <= 0.0
 c15: + x5 + x11 - 10.0 x17 <= 0.0
Bounds
General x12 x13 x14 x15 x16 x17
End
"""


def test_cutoff_at_optimum_with_rounded_capacities(directory):
    model_path = directory / "model.lp"
    model_path.write_text(FACILITY_MODEL)
    expected = solve_model(directory, model_path)["objective"]
    job = solve_model(directory, model_path, f"--cutoff={expected!r}")
    assert job["objective"] == pytest.approx(expected, rel=1e-9)


def test_own_start_of_nearly_parallel_rows_loses_objective(directory):
    model_path, solution_path = directory / "model.lp", directory / "plan.sol"
    model_path.write_text(BLEND_MODEL)
    # Without a search, the repaired start is the result. Only some searches end worse.
    for options in [["--time-limit", 0], *[[]] * 40]:
        expected = solve_model(directory, model_path, "--solution", solution_path)["objective"]
        job = solve_model(directory, model_path, "--start", solution_path, *options)
        assert job["objective"] <= expected * (1 + 1e-9)


def test_loose_cutoff_excludes_inexact_optimum(directory):
    model_path = directory / "model.lp"
    model_path.write_text(NETWORK_MODEL)
    expected = solve_model(directory, model_path)["objective"]
    job = solve_model(directory, model_path, "--cutoff", 1.01 * expected)
    assert job["objective"] == pytest.approx(expected, rel=1e-9)


def write_padded_model(directory, text):
    """Adds a row that puts the model above the size limit of the widened search."""
    model_path = directory / "model.lp"
    padding = " + ".join(f"padding{index}" for index in range(6000))
    model_path.write_text(text.replace("\nSubject To\n", f"\nSubject To\n{padding} <= 1\n"))
    return model_path


def test_loose_cutoff_admits_inexact_optimum_of_large_model(directory):
    model_path = write_padded_model(directory, NETWORK_MODEL)
    expected = solve_model(directory, model_path)["objective"]
    job = solve_model(directory, model_path, "--cutoff", 1.01 * expected)
    assert job["objective"] == pytest.approx(expected, rel=1e-9)


def check_cutoff_at_optimum(directory, file_name):
    model_path = write_padded_model(directory, (DATA_DIRECTORY / file_name).read_text())
    expected = solve_model(directory, model_path)["objective"]
    job = solve_model(directory, model_path, f"--cutoff={expected!r}")
    assert job["objective"] == pytest.approx(expected, rel=1e-9)


@pytest.mark.parametrize("file_name", ["blend.lp", "small_costs_facility.lp"])
def test_heuristic_proof_covers_margin_above_cutoff(directory, file_name):
    check_cutoff_at_optimum(directory, file_name)


@pytest.mark.xfail(reason="The widened search has a size limit", raises=AssertionError)
def test_cutoff_excludes_inexact_optimum_of_large_model(directory):
    check_cutoff_at_optimum(directory, "facility.lp")
