"""With a shared --cache-dir, a worker waits for ever behind one that has dropped its fetch of a start."""

import time

from support.base import find_free_ports, wait_until
from support.cluster import Cluster
from support.commands import require_success, run_shunter
from support.cpu_time import wait_within_cpu_limit
from support.proxies import DelayProxy

# The cancellation has twice this delay to overtake the request, within the connection timeout of 4.2 s.
DELAY_SECONDS, TRIAL_COUNT = 1.4, 4
#: 15 s for each worker.
CPU_SECONDS = 30


def run_trial(directory, is_control):
    directory.mkdir()
    model, start = directory / "model.mps", directory / "start.sol"
    # A start of up to 64 KiB would be sent inline. An undecided column takes 10 bytes.
    sizes = ["--rows", 2000, "--columns", 10000, "--density", 0.003]
    require_success(run_shunter("generate", "set-cover", *sizes, "--output", model))
    name = model.read_text().split("'INTORG'")[1].split()[0]
    start.write_text(f"{name} 1\n")
    with Cluster(directory, replica_count=1) as cluster:
        # The member address is the proxy's, so the first worker cannot learn a faster one.
        direct_port = find_free_ports(1)[0]
        proxy = DelayProxy(cluster.ports[1], direct_port)
        cluster.start_coordinator(1, "--listen", f"127.0.0.1:{direct_port}")
        require_success(cluster.run_command("bootstrap"))
        cluster.wait_until_healthy()
        proxy_config = cluster.config_path
        cluster.config_path = proxy_config.with_name("direct.toml")
        cluster.config_path.write_text(
            proxy_config.read_text().replace(cluster.get_address(1), f"127.0.0.1:{direct_port}")
        )
        worker = ["worker", "--threads", 1, "--cache-dir"]
        cluster.start_node("first", *worker, directory / "cache", config_path=proxy_config)
        job_id = cluster.submit_job(model)
        wait_until(
            lambda: cluster.run_command("status", job_id)["bound"] is not None, 120, "a bound"
        )
        time.sleep(2)
        # A sudden silence would make the worker look for another leader.
        for step in range(1, 15):
            proxy.delay_seconds = DELAY_SECONDS * step / 14
            time.sleep(0.5)
        # The first worker's request for the start reaches the leader after the cancellation.
        require_success(cluster.run_command("update", job_id, "--start", start))
        time.sleep(DELAY_SECONDS / 2)
        require_success(cluster.run_command("cancel", job_id))
        cluster.start_node(
            "second", *worker, directory / ("other-cache" if is_control else "cache")
        )
        wait_until(
            lambda: cluster.run_command("status")["worker_count"] == 2, 60, "the second worker"
        )
        time.sleep(3 * DELAY_SECONDS)
        require_success(cluster.run_command("resume", job_id))

        def get_job():
            return require_success(cluster.run_command("status", job_id))

        workers = [cluster.processes[name] for name in ("first", "second")]
        wait_within_cpu_limit(
            lambda: get_job()["start"]["outcome"] != "pending", workers, CPU_SECONDS
        )
        job = get_job()
    outcome = job["start"]["outcome"]
    # The end of the job turns a pending start into an ignored one.
    return outcome == "repaired", (
        f"expected a repaired start; actual {outcome} after {job['elapsed_seconds']:.0f} s, "
        f"with {job['worker_count']} workers"
    )


def test_shared_cache_worker_waits_for_dropped_fetch(directory, is_control):
    for index in range(TRIAL_COUNT):
        is_kept, last_line = run_trial(directory / f"trial-{index}", is_control)
        if not is_kept:
            break
    assert is_kept, f"{last_line}, in trial {index + 1}"
