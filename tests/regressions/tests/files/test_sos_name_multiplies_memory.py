"""The linear form repeats the name of an SOS for each member, so memory is quadratic in the file size."""

import subprocess
import sys

from support.base import get_binary

MEMBER_COUNT, MAX_PEAK_MIB = 5000, 200
# A child's ru_maxrss includes the peak of its parent, so a new interpreter starts the command.
PRINT_PEAK_KIB = """
import os, subprocess, sys
process = subprocess.Popen(sys.argv[1:], stdout=subprocess.DEVNULL)
print(os.wait4(process.pid, 0)[2].ru_maxrss)
"""


def test_sos_name_multiplies_memory(directory, is_control):
    names = [f"x{index}" for index in range(MEMBER_COUNT)]
    members = " ".join(f"{name}:{weight}" for weight, name in enumerate(names, start=1))
    bounds = "".join(f" {name} <= 5\n" for name in names)
    set_name, model = "s" * (10 if is_control else 100_000), directory / "model.lp"
    model.write_text(
        f"Minimize\n obj: {' + '.join(names)}\nSubject To\n c: x0 >= 0\nBounds\n{bounds}"
        f"SOS\n {set_name}: S1:: {members}\nEnd\n"
    )
    command = [sys.executable, "-c", PRINT_PEAK_KIB, get_binary(), "inspect", model]
    peak_mib = int(subprocess.check_output(command)) // 1024
    assert peak_mib < MAX_PEAK_MIB, (
        f"expected less than {MAX_PEAK_MIB} MiB for {model.stat().st_size} bytes; actual {peak_mib} MiB"
    )
