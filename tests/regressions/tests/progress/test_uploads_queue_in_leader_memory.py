"""Four concurrent uploads occupy the leader's memory with their whole files, although the parsed models are small."""

import concurrent.futures
import time

from support.base import IS_CONTROL, describe_result, require
from support.cluster import Cluster
from support.http_api import encode_form
from support.memory import read_peak_memory_mib

ROW_COUNT, COLUMN_COUNT, ENTRIES_PER_COLUMN, SUBMIT_COUNT = 1000, 10_000, 100, 4
# Modelling tools build names from all indices.
NAME_SUFFIX = "_".join(
    [
        "region_north_east",
        "depot_central_yard",
        "locomotive_class_E64",
        "week_12",
        "scenario_base_case",
    ]
)


def write_model(path):
    """Writes a covering model with 1 million nonzeros and long names."""
    with open(path, "w") as file:
        rows = [f"cover_{row}_{NAME_SUFFIX}" for row in range(ROW_COUNT)]
        file.write(
            "NAME cover\nROWS\n N cost\n" + "".join(f" G {row}\n" for row in rows) + "COLUMNS\n"
        )
        for column in range(COLUMN_COUNT):
            entries = ["cost"] + [
                rows[(column + 7 * index) % ROW_COUNT] for index in range(ENTRIES_PER_COLUMN)
            ]
            file.write("".join(f" duty_{column}_{NAME_SUFFIX} {row} 1\n" for row in entries))
        file.write("RHS\n" + "".join(f" rhs {row} 1\n" for row in rows) + "ENDATA\n")


def upload_model(cluster, path):
    """Sends what `curl -F model=@FILE` sends. The control sends `options` first, at 50 MiB a second."""
    fields = {"options": b"{}"} if IS_CONTROL else {}
    body, headers = encode_form(fields | {"model": b"CONTENT"}, "model.mps")
    head, tail = body.split(b"CONTENT")

    def iterate_chunks():
        yield head
        with open(path, "rb") as file:
            while chunk := file.read(1 << 20):
                yield chunk
                time.sleep(0.02 if IS_CONTROL else 0)
        yield tail

    headers["Authorization"] = f"Bearer {cluster.api.get_token()}"
    headers["Content-Length"] = str(len(head) + path.stat().st_size + len(tail))
    connection = cluster.api.open_connection(1, timeout_seconds=100)
    connection.request("POST", "/v1/jobs", iterate_chunks(), headers)
    return connection.getresponse().status


def test_uploads_queue_in_leader_memory(directory):
    path = directory / "model.mps"
    write_model(path)
    total_mib = SUBMIT_COUNT * path.stat().st_size >> 20
    with Cluster(directory, 1, command_timeout_seconds=120) as cluster:
        cluster.bootstrap_cluster()
        leader = cluster.processes[1]
        with concurrent.futures.ThreadPoolExecutor(SUBMIT_COUNT) as pool:
            codes = list(pool.map(lambda _: upload_model(cluster, path), range(SUBMIT_COUNT)))
        require(min(codes) < 300, f"no submit succeeded: {codes}")
        peak_mib = read_peak_memory_mib(leader)
    assert not (peak_mib > 0.7 * total_mib), describe_result(
        f"a leader peak well below the {total_mib} MiB of the uploads", f"{peak_mib} MiB"
    )
