"""A cluster of one replica, whose directory an earlier version wrote."""

import shutil
import subprocess
import tarfile
import tomllib

from support.cluster import Cluster


class StoredCluster(Cluster):
    """Extracts `archive_path`, which has `cluster.toml`. That fixes the port, so use a network namespace."""

    def __init__(self, directory, archive_path):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        with tarfile.open(archive_path) as archive:
            archive.extractall(directory)
        super().__init__(directory, replica_count=1)
        shutil.copy(directory / "cluster.toml", self.config_path)
        address = tomllib.loads(self.config_path.read_text())["replicas"][0]["address"]
        self.ports[1] = int(address.split(":")[1])
