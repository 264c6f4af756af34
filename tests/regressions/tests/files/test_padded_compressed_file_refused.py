"""Files that `gzip -d` and `bzip2 -d` read were refused for zero padding or an empty first stream."""

import bz2
import gzip

import pytest

from support.commands import run_shunter

HEAD, TAIL = b"Minimize\n obj: x + y\nSubject To\n", b" c: x + y >= 1\n d: x - y <= 3\nEnd\n"


@pytest.mark.parametrize("module", [gzip, bz2])
def test_padded_compressed_file_refused(directory, module):
    def inspect_file(*parts):
        (directory / "model.lp").write_bytes(b"".join(parts))
        return run_shunter("inspect", directory / "model.lp")

    empty, head, tail = map(module.compress, (b"", HEAD, TAIL))
    assert inspect_file(empty, head, tail).get("row_count") == 2
    assert inspect_file(head, tail, bytes(3)).get("row_count") == 2
    assert inspect_file(head, tail, bytes(100_000)).get("row_count") == 2
    assert "error" in inspect_file(head, tail, bytes(512), b"other data")
    assert "error" in inspect_file(head, tail[:-6], bytes(512))
