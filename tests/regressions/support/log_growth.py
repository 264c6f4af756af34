"""Enlarges the log of a running cluster."""

import contextlib
import json

from support.base import require


def grow_log(cluster, leader_id, job_id, byte_count, has_request_ids=False):
    """Adds entries as the checkpoints of a long job do. Only request ids enlarge the state."""
    path = cluster.get_data_directory(leader_id) / "log"
    headers = {
        "Authorization": f"Bearer {cluster.api.get_token()}",
        "Content-Type": "application/json",
    }
    with contextlib.closing(cluster.api.open_connection(leader_id)) as connection:
        while (size := path.stat().st_size) < byte_count:
            body = json.dumps({"time_limit": 10_000 + size})
            if has_request_ids:
                headers["Shunter-Request-Id"] = str(size)
            connection.request("PATCH", f"/v1/jobs/{job_id}", body, headers)
            response = connection.getresponse()
            require(response.read() and response.status in (200, 503, 504), "an update failed")
