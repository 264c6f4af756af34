"""Reads the memory usage of a running process."""

import os
import re
import struct
from pathlib import Path


def read_memory_mib(process, field="VmRSS"):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.split(f"{field}:")[1].split()[0]) // 1024


def read_peak_memory_mib(process):
    return read_memory_mib(process, "VmHWM")


def replace_in_memory(pid, value, replacement):
    """Returns the number of aligned copies of `value` that it has replaced."""
    pattern, count = re.compile(re.escape(struct.pack("<d", value))), 0
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            if line.split()[1] != "rw-p":
                continue
            start, end = (int(text, 16) for text in line.split()[0].split("-"))
            for address in range(start, end, 1 << 24):
                data = os.pread(memory.fileno(), min(1 << 24, end - address), address)
                for match in pattern.finditer(data):
                    if match.start() % 8 == 0:
                        offset, count = address + match.start(), count + 1
                        os.pwrite(memory.fileno(), struct.pack("<d", replacement), offset)
    return count
