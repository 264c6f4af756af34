"""A violation of 3e-8 in r34, times a price of 5e10 in the cost row r35, lowers the optimum by 700.

The prices cancel through r32 to r34, so the exact optimum does not depend on them. --control uses 100.
"""

from support.solves import solve_model

MODEL = """min
 obj: +1 v45 +1 v46 +1 v47 +2.5 v48 +2.5 v50 +1 v51
st
 r0: +1 v0 -1 v1 +1 v2 = +0
 r1: +1 v0 -7000 v3 <= +0
 r2: +1 v1 -1 v2 +1 v4 -1 v5 +1 v6 = +700
 r3: +1 v4 -7000 v7 <= +0
 r4: +1 v5 -1 v6 +1 v8 -1 v9 +1 v10 = +600
 r5: +1 v8 -50000 v11 <= +0
 r6: +1 v9 -1 v10 +1 v12 -1 v13 +1 v14 = +0
 r7: +1 v12 -50000 v15 <= +0
 r8: +1 v13 -1 v14 +1 v16 -1 v17 +1 v18 = +200
 r9: +1 v16 -50000 v19 <= +0
 r10: +1 v17 -1 v18 +1 v20 -1 v21 +1 v22 = +3200
 r11: +1 v20 -50000 v23 <= +0
 r12: +1 v21 -1 v22 +1 v24 -1 v25 +1 v26 = +3300
 r13: +1 v24 -50000 v27 <= +0
 r14: +1 v23 -1 v27 +1 v28 >= +0
 r15: +1 v25 -1 v26 +1 v29 -1 v30 +1 v31 = +2300
 r16: +1 v29 -50000 v32 <= +0
 r17: +1 v30 -1 v31 +1 v33 -1 v34 +1 v35 = +3900
 r18: +1 v33 -7000 v36 <= +0
 r19: +1 v34 -1 v35 +1 v37 -1 v38 = +200
 r20: +1 v37 -7000 v39 <= +0
 r21: +1 v36 -1 v39 +1 v40 >= +0
 r22: +1 v0 +400 v3 <= +6100
 r23: +1 v4 +200 v7 <= +5000
 r24: +1 v8 +200 v11 <= +5300
 r25: +1 v12 +500 v15 <= +5300
 r26: +1 v16 +300 v19 <= +6700
 r27: +1 v20 +100 v23 <= +4700
 r28: +1 v24 +500 v27 <= +4200
 r29: +1 v29 +400 v32 -1 v41 <= +4500
 r30: +1 v33 +500 v36 <= +6200
 r31: +1 v37 +500 v39 <= +3600
 r32: +1 v7 -1 v42 = +0
 r33: +1 v4 -1 v43 = +0
 r34: +1 v0 -1 v44 >= +0
 r35: +{first} v0 +0.01 v1 +0.07 v2 +143 v3 +{second} v4 +0.01 v5 +0.07 v6 +{setup} v7 +0.02 v8
  +0.01 v9 +0.07 v10 +90 v11 +0.02 v13 +0.07 v14 +105 v15 +0.01 v16 +0.03 v17 +0.07 v18 +190 v19
  +0.01 v20 +0.01 v21 +0.07 v22 +24 v23 +0.02 v25 +0.07 v26 +170 v27 +30 v28 +0.02 v29 +0.02 v30
  +0.07 v31 +135 v32 +0.01 v33 +0.03 v34 +0.07 v35 +145 v36 +0.02 v37 +0.01 v38 +75 v39 +30 v40
  +0.09 v41 -{third} v42 -{second} v43 -{first} v44 -1 v45 <= +0
 r36lo: +0.5 v27 +0.5 v32 +0.5 v45 +60 v46 -4.5 v47 >= +0
 r36up: +0.5 v27 +0.5 v32 +0.5 v45 +60 v46 -4.5 v47 <= +30
 r37lo: +2 v20 +2 v38 +2 v42 +1.5 v48 -24 v49 >= +0.5
 r37up: +2 v20 +2 v38 +2 v42 +1.5 v48 -24 v49 <= +30.5
 r38: +3 v0 +0.5 v29 +1 v45 +24 v50 -60 v51 >= +3
bounds
 200 <= v1
 v3 <= 1
 v5 <= 6000
 v7 <= 1
 v11 <= 1
 200 <= v13
 v15 <= 1
 v17 <= 6000
 v19 <= 1
 v21 <= 6000
 v23 <= 1
 v25 <= 6000
 v27 <= 1
 v32 <= 1
 v36 <= 1
 200 <= v38 <= 6000
 v39 <= 1
 v42 free
 v43 free
 v44 free
 v45 free
bin
 v3
 v7
 v11
 v15
 v19
 v23
 v27
 v32
 v36
 v39
gen
 v42
 v46
 v47
 v48
 v49
 v50
 v51
end
"""
EXACT_OPTIMUM = 715


def test_solution_gains_from_tolerance_in_cost_row(directory, is_control):
    first, second, third = (100, 100, 100) if is_control else (52012027313, 446950806, 52617699961)
    model_path = directory / "model.lp"
    model_path.write_text(MODEL.format(first=first, second=second, third=third, setup=third + 87))
    for seed in range(4):
        status = solve_model(directory, model_path, "--seed", seed)
        assert status["status"] == "optimal" and abs(status["objective"] - EXACT_OPTIMUM) < 1e-5, (
            f"expected optimal at {EXACT_OPTIMUM}; actual {status['status']} at "
            f"{status.get('objective')} with seed={seed}"
        )
