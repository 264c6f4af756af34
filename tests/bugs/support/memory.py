"""Reads the memory usage of a running process."""

from pathlib import Path


def read_memory_mib(process, field="VmRSS"):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.split(f"{field}:")[1].split()[0]) // 1024


def read_peak_memory_mib(process):
    return read_memory_mib(process, "VmHWM")
