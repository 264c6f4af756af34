"""A credential file that does not load leaves a running client working, and is `bad_input` for a new one."""

import pytest
import shunter

from support.cluster import Cluster
from support.users import User

# The file, its new content, and whether that is valid.
CHANGES = [
    ("api.token", lambda text: text.encode("utf-8-sig"), True),
    ("api.token", lambda text: text.encode("utf-16"), False),
    ("api.token", lambda text: f"{text}\nsecond".encode(), False),
    ("api.token", lambda text: f"{text}\u20ac".encode(), False),
    ("ca.pem", lambda text: text.replace("\n", "\r\n").encode("utf-8-sig"), True),
    ("ca.pem", lambda text: f"# Z\u00fcrich\n{text}".encode(), True),
    ("ca.pem", lambda text: text.encode("utf-16"), False),
    ("ca.pem", lambda text: text[:300].encode(), False),
]


def test_clients_load_or_refuse_each_file(directory):
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        user = User(cluster, "planner")
        running_client = shunter.Client(user.config_path)
        for name, change_text, is_valid in CHANGES:
            path = user.config_path.parent / "credentials" / name
            text = path.read_text()
            path.write_bytes(change_text(text))
            assert running_client.list_jobs() == []
            reply = user.run_command("jobs")
            if is_valid:
                assert shunter.Client(user.config_path).list_jobs() == reply["jobs"] == []
            else:
                with pytest.raises(shunter.ShunterError) as caught:
                    shunter.Client(user.config_path)
                assert caught.value.code == reply["error"] == "bad_input"
                assert name in reply["message"] and text[:40] not in repr(caught.value)
            path.write_text(text)
        user.config_path.write_text(user.config_path.read_text().replace("0.1:", "0.1:x"))
        with pytest.raises(shunter.ShunterError, match="HOST:PORT"):
            shunter.Client(user.config_path)
