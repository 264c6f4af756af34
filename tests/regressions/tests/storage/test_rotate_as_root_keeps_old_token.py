"""S14, S15: after `sudo shunter rotate 1`, `2` and `3`, the old admin token still works.

Needs root, to run the coordinators as `nobody`. With --control, `rotate` also runs as `nobody`.
"""

import os
import shutil
import subprocess

import pytest

from support.base import wait_until
from support.service_user import SERVICE_USER_PREFIX, run_service_cluster


@pytest.mark.usefixtures("directory")
@pytest.mark.parametrize("is_directory_of_root", [False, True])
def test_rotate_as_root_keeps_old_token(is_control, is_directory_of_root):
    with run_service_cluster() as cluster:
        cluster.wait_until_healthy()
        credentials = cluster.config_path.parent / "credentials"
        old_token = (credentials / "api.token").read_text()
        if is_directory_of_root and not is_control:
            os.chown(credentials, 0, -1)
            credentials.chmod(0o750)
        for stage in "123":
            command = [cluster.binary, "rotate", stage, "--cluster", cluster.config_path]
            subprocess.run(SERVICE_USER_PREFIX * is_control + command, check=True)
        old_client = shutil.copytree(cluster.config_path.parent, cluster.directory / "old-client")
        (old_client / "credentials/api.token").write_text(old_token)

        def is_only_new_token_accepted():
            old = cluster.try_command("token", "list", config_path=old_client / "cluster.toml")
            new = cluster.try_command("token", "list")
            return (old.get("error"), new.get("error")) == ("unauthorized", None)

        assert wait_until(is_only_new_token_accepted, 30)
        cluster.stop_node(1)
        cluster.start_coordinator(1, prefix=SERVICE_USER_PREFIX)
        assert wait_until(cluster.get_healthy_status, 30)
