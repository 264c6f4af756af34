#!/usr/bin/env python3
"""Runs copies of a Shunter node on this machine, and records their logs and resource use.

The node must log with `--log-format json`. The recording is gzipped JSON Lines that stay readable
if this program is killed. SIGTERM stops the nodes.
"""

import argparse
import gzip
import json
import os
import signal
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
#: In seconds. `node_cpu` is a part of `busy`, and `disk_wait` a part of `idle`.
CPU_COLUMNS = ("busy", "idle", "stolen", "node_cpu", "disk_wait")
#: The columns of a sample. All but the last are cumulative.
SAMPLE_COLUMNS = (*CPU_COLUMNS, "received_kb", "sent_kb", "resident_mb")
LOG_HEADER = ("timestamp", "level", "target")


class Recording:
    def __init__(self, path: Path) -> None:
        self._file = gzip.GzipFile(path, "xb")
        self._lock = threading.Lock()

    def append(self, kind: str, *values: object) -> None:
        line = json.dumps([round(time.time(), 3), kind, *values], separators=(",", ":"))
        with self._lock:
            self._file.write(line.encode() + b"\n")

    def flush(self) -> None:
        with self._lock:
            self._file.flush()


class SupervisedNode(threading.Thread):
    """One process, which is started again `restart_seconds` after it ends."""

    def __init__(self, index: int, arguments: argparse.Namespace, recording: Recording) -> None:
        super().__init__()
        self.index, self.arguments, self.recording = index, arguments, recording
        self.is_stopping = threading.Event()
        self.process = self.start_process()

    def start_process(self) -> subprocess.Popen[str]:
        process = subprocess.Popen(self.arguments.command, stderr=subprocess.PIPE, text=True)
        if self.arguments.pid_file:
            self.arguments.pid_file.write_text(f"{process.pid}\n")
        return process

    def run(self) -> None:
        while True:
            for line in self.process.stderr or ():
                self.recording.append("log", self.index, parse_log_line(line))
            self.recording.append("exit", self.index, self.process.wait())
            if self.is_stopping.wait(self.arguments.restart_seconds):
                return
            self.process = self.start_process()

    def stop(self) -> None:
        self.is_stopping.set()
        self.process.terminate()


def parse_log_line(line: str) -> object:
    """Returns the fields of a log line. A panic message is not JSON."""
    try:
        return {name: value for name, value in json.loads(line).items() if name not in LOG_HEADER}
    except (ValueError, AttributeError):
        return {"message": line.rstrip()}


def read_sample(nodes: list[SupervisedNode], interface: str) -> list[float]:
    """Returns the values of `SAMPLE_COLUMNS`."""
    ticks = list(map(int, Path("/proc/stat").read_text().split(maxsplit=9)[1:9]))
    idle_ticks, stolen_ticks = ticks[3] + ticks[4], ticks[7]
    ended = os.times()
    node_ticks, page_count = TICKS_PER_SECOND * (ended.children_user + ended.children_system), 0
    for node in nodes:
        with suppress(FileNotFoundError, ProcessLookupError):
            fields = Path(f"/proc/{node.process.pid}/stat").read_text().rpartition(")")[2].split()
            node_ticks += int(fields[11]) + int(fields[12])
            page_count += int(fields[21])
    busy_ticks = sum(ticks) - idle_ticks - stolen_ticks
    cpu_ticks = (busy_ticks, idle_ticks, stolen_ticks, node_ticks, ticks[4])
    statistics = Path("/sys/class/net", interface, "statistics")
    return [
        *(round(value / TICKS_PER_SECOND, 2) for value in cpu_ticks),
        *(int((statistics / name).read_text()) // 1000 for name in ("rx_bytes", "tx_bytes")),
        page_count * PAGE_BYTES // 10**6,
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="a new file, NAME.jsonl.gz")
    parser.add_argument("--interface", required=True, help="the network interface to measure")
    parser.add_argument("--count", type=int, default=1, help="copies of the command")
    parser.add_argument("--interval", type=float, default=2.0, help="seconds between samples")
    parser.add_argument("--restart-seconds", type=float, help="default: never restart a node")
    parser.add_argument("--pid-file", type=Path, help="receives the id of the newest process")
    parser.add_argument("command", nargs="+", help="such as: -- shunter worker --log-format json")
    arguments = parser.parse_args()
    recording = Recording(arguments.output)
    role = "worker" if "worker" in arguments.command else "coordinator"
    recording.append("start", role, arguments.count, os.cpu_count())
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    nodes = [SupervisedNode(index, arguments, recording) for index in range(arguments.count)]
    for node in nodes:
        node.start()
    try:
        while True:
            recording.append("sample", *read_sample(nodes, arguments.interface))
            recording.flush()
            time.sleep(arguments.interval)
    except KeyboardInterrupt:
        pass
    finally:
        for node in nodes:
            node.stop()
        for node in nodes:
            node.join()
        recording.flush()


if __name__ == "__main__":
    main()
