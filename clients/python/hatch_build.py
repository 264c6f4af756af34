"""The build hook that adds the binary in SHUNTER_WHEEL_BINARY to the wheel."""

import os
import sysconfig
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class BinaryHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        if binary := os.environ.get("SHUNTER_WHEEL_BINARY"):
            build_data["shared_scripts"][binary] = "shunter"
            build_data["pure_python"] = False
            build_data["tag"] = "py3-none-" + sysconfig.get_platform().replace("-", "_")
