"""P2: the upgrade does not make the plan of a running job with an `AbsTol` worse.

The archive has a local solve of 0.3.0 that was killed in its second level. Never regenerate it.
"""

import tarfile
from pathlib import Path

from support.commands import require_success, run_shunter

ARCHIVE_PATH = Path(__file__).with_name("data") / "upgrade_replaces_plan_within_tolerance.tar.xz"
ACKNOWLEDGED_COST = -983


def test_upgrade_replaces_plan_within_tolerance(directory, is_control):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(directory)
    path = directory / "plan.sol"
    options = ["--data-dir", directory / "tolerance", "--solution", path]
    if is_control:
        require_success(run_shunter("recover", *options))
    else:
        limits = ["--threads", 1, "--time-limit", 0]
        require_success(run_shunter("solve", directory / "tolerance.lp", *options, *limits))
    assert float(path.read_text().split()[1]) <= ACKNOWLEDGED_COST
