"""A zstd file may begin with a skippable frame, as each file of `pzstd` does."""

import struct

import pytest

from support.readers import solve_model

MODEL = b"Minimize\n cost: 5 y\nSubject To\n demand: y >= 2\nEnd\n"
# RFC 8878: a single-segment frame with one raw block.
HEADER = b"\x28\xb5\x2f\xfd\x20" + bytes([len(MODEL)])
FRAME = HEADER + struct.pack("<I", len(MODEL) << 3 | 1)[:3] + MODEL


@pytest.mark.parametrize("magic", [0x184D2A50, 0x184D2A5F])
def test_skippable_frame(directory, magic):
    (directory / "model.zst").write_bytes(struct.pack("<III", magic, 4, len(FRAME)) + FRAME)
    assert solve_model(directory, directory / "model.zst")[0] == 10
