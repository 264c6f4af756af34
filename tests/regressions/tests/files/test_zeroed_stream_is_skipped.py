"""A compressed `--fix` file whose second stream is overwritten with zero bytes is refused.

With --control, that stream is overwritten with other bytes.
"""

import bz2
import gzip
import lzma

import pytest

from support.base import require
from support.solves import solve_model

MODEL = "Minimize\n cost: x + y + z\nSubject To\n demand: x + y + z >= 1\nEnd\n"


@pytest.mark.parametrize("module", [gzip, bz2, lzma])
def test_zeroed_stream_is_skipped(directory, is_control, module):
    model_path, fix_path = directory / "model.lp", directory / "fix.sol"
    model_path.write_text(MODEL)
    first, second, third = map(module.compress, (b"x 1\n", b"y 20\n", b"z 300\n"))
    fix_path.write_bytes(first + second + third)
    job = solve_model(directory, model_path, "--fix", fix_path)
    require(job.get("objective") == 321, job)
    fix_path.write_bytes(first + bytes([is_control]) * len(second) + third)
    reply = solve_model(directory, model_path, "--fix", fix_path)
    assert reply.get("error") == "bad_file", reply.get("objective")
    assert is_control or f"{len(second)} zero bytes" in reply["message"]
