"""RULES.md, Input: the Python client refuses a `cluster.toml` with a UTF-8 byte order mark.

--control omits the byte order mark.
"""

import codecs

import shunter

from support.base import require
from support.up import UpCluster


def test_python_refuses_cluster_file_with_bom(directory, is_control):
    with UpCluster(directory / "cluster", "--threads", 1) as cluster:
        path = directory / "cluster" / "cluster.toml"
        path.write_bytes((b"" if is_control else codecs.BOM_UTF8) + path.read_bytes())
        require(
            cluster.run_command("jobs") == {"jobs": [], "exit_code": 0},
            "the command line refuses the file",
        )
        assert shunter.Client(path).list_jobs() == []
