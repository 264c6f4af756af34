import os

import pytest

from shunter.output_files import write_file


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can set the owner")
def test_replaced_file_keeps_owner_and_group(tmp_path):
    path = tmp_path / "conflict.txt"
    path.touch()
    os.chown(path, 1, 2)
    write_file(path, "cover\n")
    assert (path.stat().st_uid, path.stat().st_gid, path.read_text()) == (1, 2, "cover\n")
