"""F1, F15: a compressed file is read, or refused with the limit or the format that prevents it."""

import gzip
import io
import lzma
import struct
import tarfile
import zlib

import pytest

from support.readers import REFUSED, solve_model

MODEL = b"Minimize\n cost: 3 x\nSubject To\n c: x >= 2\nEnd\n"


def encode_zstd(window_log):
    """RFC 8878: a frame with a window descriptor and one raw block."""
    header = b"\x28\xb5\x2f\xfd\0" + bytes([window_log - 10 << 3])
    return header + struct.pack("<I", len(MODEL) << 3 | 1)[:3] + MODEL


def encode_xz(window_log):
    """Replaces the dictionary size in the block header, so that the encoder needs no such memory."""
    data = bytearray(lzma.compress(MODEL))
    data[16] = 2 * (window_log - 12)
    data[20:24] = struct.pack("<I", zlib.crc32(data[12:20]))
    return data


def encode_tar():
    output, member = io.BytesIO(), tarfile.TarInfo("model.lp")
    member.size = len(MODEL)
    with tarfile.open(fileobj=output, mode="w:gz") as archive:
        archive.addfile(member, io.BytesIO(MODEL))
    return output.getvalue()


def solve_bytes(directory, data):
    (directory / "model").write_bytes(data)
    return solve_model(directory, directory / "model")


@pytest.mark.parametrize("encode_model", [encode_zstd, encode_xz])
def test_window_limit(directory, encode_model):
    assert solve_bytes(directory, encode_model(27))[0] == 6
    outcome, message = solve_bytes(directory, encode_model(28))
    assert outcome == REFUSED and "window (dictionary) exceeds the limit of 128 MiB" in message


def test_unsupported_format_is_named(directory):
    for name, data in [
        ("lzma", lzma.compress(MODEL, lzma.FORMAT_ALONE)),
        ("tar", encode_tar()),
        ("twice compressed", gzip.compress(lzma.compress(MODEL))),
    ]:
        outcome, message = solve_bytes(directory, data)
        assert outcome == REFUSED and f"{name} format" in message
