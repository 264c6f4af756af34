#!/usr/bin/env python3
"""Keep as many workers running as the jobs of a cluster could use, and none without jobs.

The cluster is the one of SHUNTER_CLUSTER. COMMAND sets the number of workers, which replaces {}.
"""

import argparse
import json
import math
import subprocess
import sys
import time
from collections import deque


def read_requested_thread_count(binary: str) -> int | None:
    """Return None while the cluster does not answer."""
    result = subprocess.run(
        [binary, "status", "--json"], stdout=subprocess.PIPE, check=False
    )
    if result.returncode != 0:
        print(
            f"cannot read the status: {result.stdout.decode().strip()}", file=sys.stderr
        )
        return None
    return int(json.loads(result.stdout)["requested_thread_count"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--threads-per-worker", type=int, required=True)
    parser.add_argument("--max-workers", type=int, required=True)
    parser.add_argument(
        "--interval", type=float, default=10, help="seconds between two readings"
    )
    parser.add_argument(
        "--shrink-delay", type=float, default=300, help="seconds; default 300"
    )
    parser.add_argument("--binary", default="shunter")
    parser.add_argument("command", nargs="+", metavar="COMMAND")
    arguments = parser.parse_args()
    # A new leader measures the jobs anew, so only the time with readings counts as the delay.
    counts = deque[int](
        maxlen=1 + math.ceil(arguments.shrink_delay / arguments.interval)
    )
    applied_count = None
    while True:
        if (thread_count := read_requested_thread_count(arguments.binary)) is not None:
            counts.append(math.ceil(thread_count / arguments.threads_per_worker))
            count = min(max(counts), arguments.max_workers)
            command = [word.replace("{}", str(count)) for word in arguments.command]
            if (
                count != applied_count
                and subprocess.run(command, check=False).returncode == 0
            ):
                print(f"{count} workers", flush=True)
                applied_count = count
        time.sleep(arguments.interval)


if __name__ == "__main__":
    main()
