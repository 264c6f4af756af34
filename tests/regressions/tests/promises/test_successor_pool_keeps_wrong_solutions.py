"""A4, A31: the pool of a successor has no solution that passes its proven bound.

The archive has a local solve of 0.3.0 with `--pool-size`, whose solutions gain from the rounding of
epoch milliseconds. Never regenerate it. With --control, the solve has a new directory.
"""

import tarfile
from pathlib import Path

from support.commands import require_success, run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "successor_pool_keeps_wrong_solutions.tar.xz"


def test_successor_pool_keeps_wrong_solutions(directory, is_control):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    state = ["--data-dir", directory / ("new" if is_control else "tour")]
    options = ["--relax-rows=limit=1000", "--pool-size", 3, "--start", directory / "s.sol"]
    result = run_shunter("solve", directory / "tour.lp", *options, *state, "--threads", 1)
    job = require_success(result)
    pool = require_success(run_shunter("pool", job["job_id"], *state))["solutions"]
    assert len(pool) > 1 or is_control
    assert min(solution["objective"] for solution in pool) >= job["bound"]
