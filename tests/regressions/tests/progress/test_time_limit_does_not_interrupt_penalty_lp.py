"""--time-limit does not interrupt the LPs that derive a default penalty.

--control states the penalty.
"""

from support.cpu_time import solve_within_cpu_limit
from support.sparse_lp import build_sparse_lp

CPU_SECONDS = 2


def test_time_limit_does_not_interrupt_penalty_lp(directory, is_control):
    path = directory / "model.lp"
    path.write_text(build_sparse_lp())
    options = ["--relax-rows", "d*=1000" if is_control else "d*", "--time-limit", 0.1]
    status, used_seconds = solve_within_cpu_limit(directory, 300, path, "--threads", 1, *options)
    assert status["status"] == "time_limit"
    assert used_seconds < CPU_SECONDS, f"{used_seconds} s of processor time for --time-limit 0.1"
