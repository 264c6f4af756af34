"""Runs one command of the binary with `--json`."""

import json
import os
import subprocess

from support.base import get_binary, require


def run_process(*arguments, binary=None, timeout_seconds=60, temporary_directory=None):
    """Returns the completed process, or raises `subprocess.TimeoutExpired`."""
    variables = {"TMPDIR": str(temporary_directory)} if temporary_directory else {}
    return subprocess.run(
        [binary or get_binary(), "--json", "--quiet", *map(str, arguments)],
        capture_output=True,
        text=True,
        errors="replace",
        env=os.environ | variables,
        timeout=timeout_seconds,
    )


def parse_result(process):
    """Returns the JSON object on stdout, or the error `no_json`, with the `exit_code`."""
    try:
        result = json.loads(process.stdout)
    except ValueError:
        result = {"error": "no_json", "message": process.stderr[-500:]}
    return {**result, "exit_code": process.returncode}


def run_shunter(*arguments, **options):
    """Returns the result for any exit code. Raises at the timeout, or if stdout is not JSON."""
    return require_json(parse_result(run_process(*arguments, **options)))


def try_shunter(*arguments, **options):
    """Like `run_shunter`, but returns the error `timeout` or `no_json` instead of raising."""
    try:
        return parse_result(run_process(*arguments, **options))
    except subprocess.TimeoutExpired:
        return {"error": "timeout", "exit_code": None}


def require_json(result):
    require(result.get("error") != "no_json", f"a command printed no JSON: {result}")
    return result


def require_success(result):
    require(result["exit_code"] == 0, f"a command failed: {result}")
    return result
