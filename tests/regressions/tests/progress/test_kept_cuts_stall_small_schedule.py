"""A schedule with 6 binaries needs few nodes with `--relax-rows`."""

from support.solves import solve_model

MODEL = """\
NAME m
OBJSENSE
 MAX
ROWS
 N obj
 E r12_
 G r5_
 G r4_
 L r3_
 L r11_
 G r6_
 E r14_
 E r13_
 G r9_
 G r1_
 G r7_
 G r8_
 G r10_
 E r15_
 G r2_
 G r0_
COLUMNS
 v16_ obj -343.5
 v16_ r15_ -1
 v0_ obj -16.9
 v0_ r12_ 1
 v0_ r5_ 1
 v0_ r4_ -1
 v0_ r3_ -1
 v0_ r1_ 1
 v0_ r2_ -1
 v0_ r0_ -1
 M 'MARKER' 'INTORG'
 v5_ obj 0
 M 'MARKER' 'INTEND'
 v17_ obj -15.7
 v17_ r15_ 1
 v11_ obj -68.9
 v11_ r12_ 1
 M 'MARKER' 'INTORG'
 v7_ obj -5.6
 M 'MARKER' 'INTEND'
 M 'MARKER' 'INTORG'
 v9_ obj 0
 M 'MARKER' 'INTEND'
 v12_ obj -142.6
 v12_ r13_ -1
 M 'MARKER' 'INTORG'
 v8_ obj -1.6
 M 'MARKER' 'INTEND'
 v10_ obj -383
 v10_ r12_ -1
 v14_ obj -605.7
 v14_ r14_ -1
 M 'MARKER' 'INTORG'
 v6_ obj 0
 M 'MARKER' 'INTEND'
 v15_ obj -43
 v15_ r14_ 1
 v13_ obj -42.6
 v13_ r13_ 1
 v1_ obj -26.8
 v1_ r6_ -1
 v1_ r13_ 1
 v1_ r9_ 1
 v1_ r1_ -1
 v1_ r7_ 1
 v1_ r8_ -1
 v1_ r0_ 1
 v3_ obj -11.7
 v3_ r5_ -1
 v3_ r4_ 1
 v3_ r11_ 1
 v3_ r9_ -1
 v3_ r8_ 1
 v3_ r10_ 1
 v3_ r15_ 1
 v2_ obj -21.8
 v2_ r3_ 1
 v2_ r11_ -1
 v2_ r6_ 1
 v2_ r14_ 1
 v2_ r7_ -1
 v2_ r10_ -1
 v2_ r2_ 1
 M 'MARKER' 'INTORG'
 v4_ obj 0
 M 'MARKER' 'INTEND'
RHS
 rhs r0_ 700
 rhs r1_ 500
 rhs r2_ 700
 rhs r3_ -870
 rhs r4_ 700
 rhs r5_ 260
 rhs r6_ 500
 rhs r7_ 870
 rhs r8_ 500
 rhs r9_ 260
 rhs r10_ 870
 rhs r11_ -260
 rhs r12_ 1490
 rhs r13_ 1260
 rhs r14_ 660
 rhs r15_ 680
RANGES
BOUNDS
 LO b v16_ 0
 UP b v16_ 10000000
 LO b v0_ 470
 UP b v0_ 10000000
 LO b v5_ 0
 UP b v5_ 1
 LO b v17_ 0
 UP b v17_ 10000000
 LO b v11_ 0
 UP b v11_ 10000000
 LO b v7_ 0
 UP b v7_ 1
 LO b v9_ 0
 UP b v9_ 1
 LO b v12_ 0
 UP b v12_ 10000000
 LO b v8_ 0
 UP b v8_ 1
 LO b v10_ 0
 UP b v10_ 10000000
 LO b v14_ 0
 UP b v14_ 10000000
 LO b v6_ 0
 UP b v6_ 1
 LO b v15_ 0
 UP b v15_ 10000000
 LO b v13_ 0
 UP b v13_ 10000000
 LO b v1_ 60
 UP b v1_ 10000000
 LO b v3_ 290
 UP b v3_ 10000000
 LO b v2_ 160
 UP b v2_ 10000000
 LO b v4_ 0
 UP b v4_ 1
INDICATORS
 IF r0_ v4_ 1
 IF r1_ v4_ 0
 IF r2_ v5_ 1
 IF r3_ v5_ 0
 IF r4_ v6_ 1
 IF r5_ v6_ 0
 IF r6_ v7_ 1
 IF r7_ v7_ 0
 IF r8_ v8_ 1
 IF r9_ v8_ 0
 IF r10_ v9_ 1
 IF r11_ v9_ 0
ENDATA
"""


def test_kept_cuts_stall_small_schedule(directory, is_control):
    model_path = directory / "model.mps"
    model_path.write_text(MODEL)
    job = solve_model(directory, model_path, "--relax-rows", "*=1e6" if is_control else "*")
    assert job["status"] == "optimal"
    assert job["node_count"] < 1000
