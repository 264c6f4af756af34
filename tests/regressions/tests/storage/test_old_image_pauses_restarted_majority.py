"""B1, R2: one replica of three that has led alone from an old image does not pause the other two.

As `test_term_skip_lets_old_image_overrule_majority`, but the grown cluster has had a few full
restarts, so its log has the higher terms. With --control, the image does not start alone.
"""

import shutil
import signal

from support.base import wait_until
from support.cluster import Cluster
from support.models import SMALL_MODEL

REFUSAL = "holds as committed"
#: Twice the largest skip of one start.
MIN_TERM = 1 << 43


def test_old_image_pauses_restarted_majority(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.send_signal(1, signal.SIGSTOP)
        image = shutil.copytree(cluster.get_data_directory(1), directory / "image")
        cluster.send_signal(1, signal.SIGCONT)
        old_config = shutil.copytree(cluster.config_path.parent, directory / "old") / "cluster.toml"
        for replica_id in [2, 3]:
            cluster.add_replica(replica_id)
        for _ in range(20):
            if cluster.wait_until_healthy([1, 2, 3])["term"] > MIN_TERM:
                break
            for replica_id in [1, 2, 3]:
                cluster.kill_node(replica_id)
            for replica_id in [1, 2, 3]:
                cluster.start_coordinator(replica_id)
        cluster.stop_node(1)
        cluster.wait_until_healthy([2, 3])
        cluster.submit_job(cluster.write_file("model.lp", SMALL_MODEL), "--name", "weekly plan")
        for replica_id in [2, 3]:
            cluster.kill_node(replica_id)

        cluster.erase_disk(1)
        shutil.copytree(image, cluster.get_data_directory(1))
        if not is_control:
            cluster.start_coordinator(1, config_path=old_config)
            cluster.api.wait_for_path("/readyz", [1])
            cluster.stop_node(1)
        for replica_id in [2, 3, 1]:
            cluster.start_coordinator(replica_id)

        def list_refusing_ids():
            return [index for index in [2, 3] if REFUSAL in cluster.get_log_path(index).read_text()]

        wait_until(lambda: list_refusing_ids() or cluster.api.list_job_names(2), 60, "a decision")
        assert list_refusing_ids() == []
        assert cluster.api.list_job_names(2) == ["weekly plan"]
