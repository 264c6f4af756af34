"""S14: credentials can be rotated again after `rotate 3` is killed while it removes its files.

With --control, it is not killed.
"""

import subprocess
from itertools import count

from support.base import get_binary, require, require_programs
from support.commands import require_success, run_shunter


def test_interrupted_rotation_blocks_every_stage(directory, is_control):
    require_programs("strace")
    config_path = directory / "cluster.toml"
    require_success(run_shunter("init", "--coordinators", "127.0.0.1:1", "--output", directory))
    tokens = set()
    for call_number in count(1):
        for stage in 1, 2:
            result = run_shunter("rotate", stage, "--cluster", config_path)
            assert result["exit_code"] == 0, (call_number, result)
        assert (token := (directory / "credentials/api.token").read_text()) not in tokens
        tokens.add(token)
        options = [] if is_control else ["-e", f"inject=unlinkat:signal=KILL:when={call_number}"]
        command = ["strace", "-f", "-e", "trace=unlinkat", *options, get_binary()]
        process = subprocess.run([*command, "rotate", "3", "--cluster", config_path], timeout=300)
        if process.returncode == 0:
            break
        run_shunter("rotate", 3, "--cluster", config_path)
        assert (directory / "credentials/api.token").read_text() == token
        assert (directory / "credentials/ca.pem").read_text().count("BEGIN") == 1
    require(is_control or call_number > 5, f"`rotate 3` was killed only {call_number - 1} times")
