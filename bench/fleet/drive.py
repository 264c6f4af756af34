#!/usr/bin/env python3
"""Runs one job on an existing cluster, and records the leader's metrics until it ends.

Prints the job id as soon as it is known. Writes `run.json.gz` and the solution, which
`shunter check` has verified, to the output directory.
"""

import argparse
import gzip
import http.client
import json
import ssl
import subprocess
import threading
import time
import tomllib
from pathlib import Path
from typing import Any

Json = dict[str, Any]
SAMPLE_INTERVAL_SECONDS = 0.25
REQUEST_TIMEOUT_SECONDS = 5.0
JOIN_TIMEOUT_SECONDS = 60.0


def parse_metrics(text: str) -> dict[str, float]:
    """Returns the values by name, without the prefix and the labels."""
    pairs = (line.rsplit(" ", 1) for line in text.splitlines() if line.startswith("shunter_"))
    return {name.partition("{")[0].removeprefix("shunter_"): float(value) for name, value in pairs}


def sample_replica(address: str, credentials: Path, samples: list[Json]) -> None:
    """Appends the metrics of the replica at `address` whenever it is the leader. Never returns."""
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    headers = {"Authorization": f"Bearer {(credentials / 'api.token').read_text().strip()}"}
    connection = http.client.HTTPSConnection(
        address, timeout=REQUEST_TIMEOUT_SECONDS, context=context
    )
    while True:
        try:
            connection.request("GET", "/metrics", headers=headers)
            metrics = parse_metrics(connection.getresponse().read().decode())
            if "threads" in metrics:
                request_start = time.monotonic()
                connection.request("GET", "/v1/jobs", headers=headers)
                connection.getresponse().read()
                metrics["status_request_seconds"] = time.monotonic() - request_start
                samples.append({"time": time.time(), "address": address, **metrics})
        except (OSError, http.client.HTTPException):
            connection.close()
        time.sleep(SAMPLE_INTERVAL_SECONDS)


def start_sampling(cluster: Path) -> list[Json]:
    """Returns a list that keeps growing."""
    samples: list[Json] = []
    for replica in tomllib.loads(cluster.read_text())["replicas"]:
        arguments = (replica["address"], cluster.with_name("credentials"), samples)
        threading.Thread(target=sample_replica, args=arguments, daemon=True).start()
    return samples


def wait_for_workers(samples: list[Json], worker_count: int) -> None:
    """Waits for at most `JOIN_TIMEOUT_SECONDS`: a large cluster always lacks some machines."""
    deadline = time.monotonic() + JOIN_TIMEOUT_SECONDS
    while not (samples and samples[-1]["workers"] >= worker_count) and time.monotonic() < deadline:
        time.sleep(SAMPLE_INTERVAL_SECONDS)


def run_command(binary: str, *arguments: object) -> Json:
    command = [binary, *map(str, arguments), "--json", "--quiet"]
    reply: Json = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    return reply


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/shunter")
    parser.add_argument("--cluster", type=Path, required=True, help="its cluster.toml")
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--workers", type=int, default=1, help="processes to wait for")
    parser.add_argument("model", help="an MPS or LP file")
    parser.add_argument("options", nargs=argparse.REMAINDER, help="of `shunter submit`")
    arguments = parser.parse_args()
    binary, cluster = arguments.binary, f"--cluster={arguments.cluster}"
    solution = arguments.output / "solution.sol"
    arguments.output.mkdir(parents=True)

    samples = start_sampling(arguments.cluster)
    wait_for_workers(samples, arguments.workers)
    run: Json = {"start_time": time.time(), "samples": samples}
    submitted = run_command(binary, "submit", cluster, arguments.model, *arguments.options)
    if "error" in submitted:
        raise SystemExit(f"cannot submit {arguments.model}: {submitted['message']}")
    print(submitted["job_id"], flush=True)
    # `wait --solution` would download every improvement, and add to the leader's traffic.
    run["status"] = run_command(binary, "wait", cluster, submitted["job_id"])
    run["end_time"] = time.time()
    if run["status"].get("objective") is not None:
        run_command(binary, "solution", cluster, submitted["job_id"], "--solution", solution)
        run["check"] = run_command(binary, "check", arguments.model, solution)
    (arguments.output / "run.json.gz").write_bytes(gzip.compress(json.dumps(run).encode()))


if __name__ == "__main__":
    main()
