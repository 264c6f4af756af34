"""A cluster whose directories an earlier version wrote."""

import shutil
import subprocess
import tarfile
import tomllib

from support.cluster import Cluster


class StoredCluster(Cluster):
    """Extracts `archive_path`, which has `cluster.toml`. That fixes the ports, so use a network namespace."""

    def __init__(self, directory, archive_path):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        with tarfile.open(archive_path) as archive:
            archive.extractall(directory)
        replicas = tomllib.loads((directory / "cluster.toml").read_text())["replicas"]
        super().__init__(directory, replica_count=len(replicas))
        shutil.copy(directory / "cluster.toml", self.config_path)
        for replica in replicas:
            self.ports[replica["id"]] = int(replica["address"].split(":")[1])
