"""docs/operations/sizing.md: the memory that a local solve has freed does not count toward `ulimit -d`.

The solve needs about 250 MiB. With --control, it has no limit.
"""

import os
import subprocess

from support.base import get_binary, require_programs
from support.commands import parse_result
from support.models import write_lp

SIZE = 400_000
#: The sizes of the free arenas decide which limits fail.
LIMITS_MIB = [295, 350]


def test_free_arenas_end_local_solve(directory, is_control):
    require_programs("prlimit")
    path, names = directory / "model.lp", [f"x{index}" for index in range(SIZE)]
    rows = (
        " + ".join(names[(row + step**2) % SIZE] for step in range(4)) + " <= 2"
        for row in range(SIZE)
    )
    write_lp(path, (f"{1 + index % 9} {name}" for index, name in enumerate(names)), rows, names)
    for limit_mib in LIMITS_MIB:
        prefix = [] if is_control else ["prlimit", "--core=0", f"--data={limit_mib << 20}"]
        process = subprocess.run(
            [*prefix, get_binary(), "--json", "--quiet", "solve", path, "--threads", "1"],
            capture_output=True,
            text=True,
            env=os.environ | {"TMPDIR": str(directory)},
            timeout=300,
        )
        assert parse_result(process).get("status") == "optimal", process.stdout
