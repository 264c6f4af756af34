"""docs/operations/replication.md, disk faults: a submit that fits on no majority fails with the missing bytes.

A refusal causes a snapshot, after which a follower shrinks its reserve by truncating that file and
allocating it again. A space check between these steps counts the whole reserve as free. `strace`
delays `fallocate`, as a busy disk does. With --control, `fallocate` has no delay, and the submit is
repeated only after the resize.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from support.base import (
    describe_result,
    find_free_ports,
    limit_free_space,
    mount_tmpfs,
    require,
    require_programs,
    rerun_in_mount_namespace,
    wait_until,
)
from support.cluster import Cluster
from support.commands import require_success
from support.http_api import encode_form
from support.log_growth import grow_log
from support.proxies import DelayProxy

#: A snapshot needs a log of over twice the state, which is about 200 KB.
LOG_BYTES, FREE_BYTES = 700 << 10, 200 << 10
#: The state grows with the running time of the job, and from 256 KiB on the reserve is a step larger.
SMALL_RESERVE_SIZES, LARGE_RESERVE_SIZES = [1024 << 10, 1280 << 10], [1536 << 10]
FALLOCATE_DELAY_MS, ROUND_TRIP_SECONDS, SUBMIT_INTERVAL_SECONDS = 400, 0.3, 0.1


def test_reserve_resize_passes_space_check(request, directory, is_control):
    require_programs("strace")
    if rerun_in_mount_namespace(request, directory):
        return
    small_path = directory / "small.lp"
    small_path.write_text("Minimize\n x\nSubject To\n c: x >= 3\nEnd\n")
    # The model is stored compressed, and has to keep about 1 MB.
    costs = random.Random(1).choices(range(1, 1 << 50), k=52_000)
    terms = "".join(f" + {cost}e-12 d{index}\n" for index, cost in enumerate(costs))
    model = f"Minimize\n cost:\n{terms}Subject To\n c: d0 >= 1\nEnd\n".encode()
    prefix = ["strace", "-Df", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fallocate"]
    if not is_control:
        prefix += ["-e", f"inject=fallocate:delay_enter={FALLOCATE_DELAY_MS}ms"]
    with Cluster(directory) as cluster:
        paths = {index: cluster.get_data_directory(index) for index in cluster.replica_ids}
        listen_ports = dict(zip(cluster.replica_ids, find_free_ports(3), strict=True))
        proxies = [DelayProxy(cluster.ports[index], port) for index, port in listen_ports.items()]

        def start_replica(replica_id):
            address = f"127.0.0.1:{listen_ports[replica_id]}"
            cluster.start_coordinator(replica_id, "--listen", address, prefix=prefix)

        for replica_id, path in paths.items():
            mount_tmpfs(request, path, 200)
            start_replica(replica_id)
        require_success(cluster.run_command("bootstrap"))
        leader_id = cluster.wait_until_healthy()["leader_id"]
        del paths[leader_id]
        # HTTP requests bypass the proxies.
        cluster.ports.update(listen_ports)
        job_id = cluster.submit_job(small_path)
        grow_log(cluster, leader_id, job_id, LOG_BYTES)

        def has_reserves(sizes):
            files = (path / "space-reserve" for path in paths.values())
            return all(f.exists() and f.stat().st_blocks * 512 in sizes for f in files)

        def submit_model():
            form = encode_form({"options": b"{}", "model": model})
            return cluster.api.send_request(leader_id, "POST", "/v1/jobs", *form)[1]

        wait_until(lambda: has_reserves(LARGE_RESERVE_SIZES), 20, "reserves for the log")
        for path in paths.values():
            limit_free_space(path, FREE_BYTES)
        for proxy in proxies:
            proxy.delay_seconds = ROUND_TRIP_SECONDS / 2
        with ThreadPoolExecutor(32) as executor:
            first_reply = executor.submit(submit_model)

            def is_resize_finished():
                if not is_control:
                    executor.submit(submit_model)
                return has_reserves(SMALL_RESERVE_SIZES) or cluster.list_exited_replicas()

            wait_until(is_resize_finished, 30, "smaller reserves", SUBMIT_INTERVAL_SECONDS)
        require(b"too full" in first_reply.result(), f"no refusal: {first_reply.result()}")
        reply = submit_model()
        exited_ids = cluster.list_exited_replicas()
        for proxy in proxies:
            proxy.delay_seconds = 0

        def cancel_with_supervisor():
            for replica_id in cluster.list_exited_replicas():
                start_replica(replica_id)
            return "error" not in cluster.try_command("cancel", job_id)

        is_cancelled = wait_until(cancel_with_supervisor, 30)
        assert b"too full" in reply and not exited_ids, describe_result(
            "a refusal with the missing bytes, and three running replicas",
            f"replicas {exited_ids} have exited; a later cancel succeeds: {is_cancelled}; {reply[:200]}",
        )
