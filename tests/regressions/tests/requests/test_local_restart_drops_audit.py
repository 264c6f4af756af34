"""J8: a local resume keeps the first run's `--audit`, `--seed` and `--name`, also if it restarts."""

import json
import random
import subprocess

from support.base import describe_result, get_binary, require

ITEM_COUNT, ROW_COUNT = 60, 8


def build_model():
    generator = random.Random(1)
    rows = [[generator.randint(10, 999) for _ in range(ITEM_COUNT)] for _ in range(ROW_COUNT)]
    columns = zip(*rows, strict=True)
    profits = [sum(weights) // ROW_COUNT + generator.randint(0, 100) for weights in columns]

    def format_terms(values):
        return " + ".join(f"{value} item{index}" for index, value in enumerate(values))

    lines = ["Maximize", f" obj: {format_terms(profits)}", "Subject To"]
    lines += [f" c{i}: {format_terms(row)} <= {sum(row) // 2}" for i, row in enumerate(rows)]
    lines += ["Binary", " ".join(f"item{index}" for index in range(ITEM_COUNT)), "End", ""]
    return "\n".join(lines)


def test_local_restart_drops_audit(directory, is_control):
    def run_command(*arguments):
        command = [get_binary(), *arguments, "--data-dir", "state", "--json", "--quiet"]
        result = subprocess.run(command, cwd=directory, capture_output=True, timeout=300)
        return json.loads(result.stdout)

    (directory / "model.lp").write_text(build_model())
    solve = ["solve", "model.lp", "--threads", "1"]
    first_command = [*solve, "--gap", "0.008", "--audit", "--seed", "7", "--name", "week"]
    first = run_command(*first_command)
    require(first["status"] == "gap_limit" and not first["is_resumable"], f"first run: {first}")
    second = run_command(*solve, "--gap", "0.008" if is_control else "0.001")
    actual = {
        "seed": second["options"]["seed"],
        "name": second["name"],
        "export_error": run_command("audit", "1", "--output", "audit.jsonl").get("error"),
        "first_command_error": run_command(*first_command).get("error"),
    }
    expected = {"seed": 7, "name": "week", "export_error": None, "first_command_error": None}
    assert actual == expected, describe_result(expected, actual)
