"""R12: one corrupt character in `https.pem`, which a replica can issue again, keeps it from starting."""

from support.base import wait_until
from support.cluster import Cluster


def test_corrupt_https_pem_blocks_start(directory, is_control):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.stop_node(1)
        path = cluster.get_data_directory(1) / "https.pem"
        text = path.read_text()
        index = text.index("-----END CERTIFICATE-----") - 20
        index -= text[index] == "\n"
        if not is_control:
            path.write_text(text[:index] + ("A" if text[index] != "A" else "B") + text[index + 1 :])
        cluster.start_coordinator(1)
        wait_until(lambda: cluster.list_exited_replicas() or cluster.get_healthy_status(), 60)
        assert cluster.get_healthy_status(), cluster.get_log_path(1).read_text()[-500:]
