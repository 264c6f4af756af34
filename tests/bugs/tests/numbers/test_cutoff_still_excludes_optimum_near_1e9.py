"""A model with values near 1.7e9 has a solution with its reported optimum as the cutoff."""

import pytest

from support.solves import solve_model

MODEL = """\
min
 obj: 7 b + 4 a + c + 442 s + 4 d + 42 y - 4 x + 11 z - 778600000000
st
 r0: x = 1 -> a >= 1700000008
 r1: x = 0 -> a <= 1700000008
 r2: y = 1 -> b >= 1700000026
 r3: y = 0 -> b <= 1700000026
 r4: z = 1 -> d >= 1700000011
 r5: z = 0 -> d <= 1700000011
 r6: z = 1 -> c - 0.85 d >= 255000000
 r7: 0.9 a + 0.9 b + s + d = 6460000021
bounds
 1700000000 <= a <= 2700000000
 1700000000 <= b <= 2700000000
 1700000000 <= c <= 2700000000
 1700000000 <= d <= 2700000000
 s >= 1700000000
bin
 x y z
end
"""


@pytest.mark.xfail(reason="The cutoff excludes the reported optimum", strict=False)
def test_cutoff_still_excludes_optimum_near_1e9(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(MODEL)
    cutoff = solve_model(directory, model_path)["objective"] + (0.01 if is_control else 0)
    assert solve_model(directory, model_path, f"--cutoff={cutoff!r}")["status"] == "optimal"
