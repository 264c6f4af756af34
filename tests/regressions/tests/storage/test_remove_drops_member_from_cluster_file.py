"""`replica remove` with an older cluster.toml writes a file that lacks a current member.

With --control, both commands use the same file.
"""

import shutil
import tomllib

from support.cluster import Cluster
from support.commands import require_success, try_shunter


def test_remove_drops_member_from_cluster_file(directory, is_control):
    with Cluster(directory) as cluster:
        cluster.bootstrap_cluster()
        old_path = (
            shutil.copytree(cluster.config_path.parent, directory / "other-machine")
            / "cluster.toml"
        )
        cluster.start_coordinator(4, "--advertise", cluster.get_address(4))
        require_success(
            cluster.run_command("replica", "add", "--id", 4, "--address", cluster.get_address(4))
        )
        path = cluster.config_path if is_control else old_path
        removal = try_shunter("replica", "remove", "--id", 3, "--cluster", path)
        assert removal["exit_code"] == 0, removal
        expected = sorted(entry["id"] for entry in cluster.run_command("status")["replicas"])
        actual = sorted(entry["id"] for entry in tomllib.loads(path.read_text())["replicas"])
        assert actual == expected, (
            f"expected the replicas {expected} in the rewritten file, actual {actual}"
        )
