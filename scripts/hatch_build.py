"""The build hook that adds the `shunter` binary to the wheel."""

import json
import os
import shutil
import subprocess
import sysconfig
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


def build_binary(repository: str) -> str:
    if shutil.which("cargo") is None:
        raise SystemExit(
            "cargo is not in PATH; install Rust from https://rustup.rs, or use a wheel"
        )
    command = "cargo build --release --locked -p shunter-cli --message-format=json-render-diagnostics"
    lines = subprocess.check_output(command.split(), cwd=repository).splitlines()
    (path,) = filter(None, (json.loads(line).get("executable") for line in lines))
    return str(path)


class BinaryHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        binary = os.environ.get("SHUNTER_WHEEL_BINARY") or build_binary(self.root)
        build_data["shared_scripts"][binary] = "shunter"
        build_data["pure_python"] = False
        build_data["tag"] = "py3-none-" + sysconfig.get_platform().replace("-", "_")
