"""R9, B1: an override does not begin a history beside a leader with a quorum that answers.

Replica 1 returns from an image of before the growth, and leads alone once while 2 and 3 are paused.
It then gets the current cluster.toml and an override. With --control, it does not start alone.
"""

import shutil
import signal

from support.base import wait_until
from support.cluster import Cluster
from support.models import SMALL_MODEL

REFUSAL = "holds as committed"


def test_override_of_old_image_ignores_leader(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.send_signal(1, signal.SIGSTOP)
        image = shutil.copytree(cluster.get_data_directory(1), directory / "image")
        cluster.send_signal(1, signal.SIGCONT)
        old_config = shutil.copytree(cluster.config_path.parent, directory / "old") / "cluster.toml"
        for replica_id in [2, 3]:
            cluster.add_replica(replica_id)
        cluster.stop_node(1)
        cluster.wait_until_healthy([2, 3])
        cluster.submit_job(cluster.write_file("model.lp", SMALL_MODEL), "--name", "weekly plan")

        cluster.erase_disk(1)
        shutil.copytree(image, cluster.get_data_directory(1))
        if not is_control:
            for replica_id in [2, 3]:
                cluster.send_signal(replica_id, signal.SIGSTOP)
            cluster.start_coordinator(1, config_path=old_config)
            cluster.api.wait_for_path("/readyz", [1])
            cluster.stop_node(1)
            for replica_id in [2, 3]:
                cluster.send_signal(replica_id, signal.SIGCONT)
            cluster.wait_until_healthy([2, 3])
        cluster.force_recovery(1)
        cluster.start_coordinator(1)

        def is_ready():
            return cluster.api.fetch_path(1, "/readyz")[0] == 200

        # A refusal can precede the override's second poll.
        wait_until(lambda: is_ready() or cluster.get_log_path(1).read_text().count(REFUSAL) > 1, 20)
        assert cluster.api.list_job_names(1) in (None, ["weekly plan"])
