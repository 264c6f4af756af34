"""The checker confirms jobs whose files have general constraints."""

import pytest
from test_levels import export_model, run_checker

#: With z = 0, the row needs x + y >= 5.
MODEL = """Minimize{objectives}
Subject To
 demand: x + y + 5 z >= 5
Bounds
 x <= 4
 y <= 4
 r <= 9
Binaries
 z
Generals
 x y
{section}
End
"""
MAXIMUM = "General Constraints\n peak: r = MAX ( x , y )"
LEVELS = " multi-objectives\n peak: Priority=1\n  r + 4 z\n cost: Priority=0\n  2 x + y"


@pytest.mark.parametrize(
    ("objectives", "section", "expected"),
    [
        ("\n 2 r + x + 20 z", MAXIMUM, 8),
        (LEVELS, MAXIMUM, 7),
        ("\n __pwl(x) + 3 y + r + 20 z", "PWLObj\n x: (0, 0) (2, 2) (4, 10)", 11),
        ("\n __pwl(x) + 3 y + r + 20 z", "PWLObj\n x: (0, 0) (3, 3) (3, 8) (4, 9)", 9),
    ],
)
def test_general_constraint_is_confirmed(tmp_path, objectives, section, expected):
    records = export_model(tmp_path, MODEL.format(objectives=objectives, section=section))
    assert records[0]["job"]["objective"] == expected
    result = run_checker(tmp_path, records)
    assert result.returncode == 0, result.stderr
