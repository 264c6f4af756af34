"""Without its sum columns, a two-period batch model with unbounded integers stalls far below its optimum.

--control uses a batch unit of 32 instead of 100/3, so that each sum replaces its terms and is kept.
"""

from support.base import describe_result
from support.cpu_time import solve_within_cpu_limit

MODEL = """\
Minimize
 obj: 134 stock0 + 763 shortage0 + 1.33 large0 + 1.93 medium0 + 1.29 small0 + 2.36 returned0
 + 156 stock1 + 852 shortage1 + 1.54 large1 + 1.31 medium1 + 2.52 small1 + 2.56 returned1
Subject To
 demand0: {large} large0 + {medium} medium0 + {small} small0 - {unit} returned0
 - stock0 + shortage0 = 852.9
 demand1: {large} large1 + {medium} medium1 + {small} small1 - {unit} returned1
 - stock1 + shortage1 + stock0 = 165.8
General
 large0 medium0 small0 returned0 large1 medium1 small1 returned1
End
"""


def test_omitted_sum_column_stalls_batch_model(directory, is_control):
    unit = 32 if is_control else 100 / 3
    model_path = directory / "model.lp"
    model_path.write_text(MODEL.format(large=6 * unit, medium=3 * unit, small=2 * unit, unit=unit))
    job, _ = solve_within_cpu_limit(directory, 10, model_path, "--threads", 1)
    assert job["status"] == "optimal", describe_result(
        "optimal", f"{job['status']} with objective {job['objective']} and bound {job['bound']}"
    )
