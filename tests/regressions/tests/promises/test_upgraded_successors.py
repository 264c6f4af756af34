"""The upgrade retires a successor to which `resume` of 0.3.0 gave another model.

The archive has the directory of a replica of 0.3.0. Never regenerate it. Each odd job was refuted, and the next one is its
successor: with objective levels, with `--feasibility-tolerance 0`, and with a model that `resume` left unchanged.
"""

import tarfile
from pathlib import Path

from support.commands import require_success, run_shunter


def test_only_altered_successors_lose_their_proofs(directory):
    with tarfile.open(Path(__file__).with_name("data") / "released_successors.tar.xz") as archive:
        archive.extractall(directory)
    jobs = require_success(run_shunter("recover", "--data-dir", directory / "replica"))["jobs"]
    assert [job["status"] for job in jobs[1::2]] == ["unverified", "unverified", "optimal"]
