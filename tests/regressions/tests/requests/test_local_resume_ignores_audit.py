"""J8, U1: a resumed local solve honours `--audit`, or refuses it."""

from support.base import describe_result, require
from support.commands import require_success, run_shunter, try_shunter


def test_audit_option_is_applied_or_refused(directory, is_control):
    model_file = directory / "week.mps"
    require_success(
        run_shunter("generate", "knapsack", "--preset", "cluster", "--output", model_file)
    )
    data_option = ["--data-dir", directory / "data"]
    arguments = ["solve", model_file, "--threads", 1, "--absolute-gap", 100_000, *data_option]
    first = try_shunter(*arguments, *(["--audit"] if is_control else []))
    require(first.get("is_resumable"), f"the first run gave {first}")
    if try_shunter(*arguments, "--audit").get("error") == "bad_input":
        return
    export = try_shunter("audit", 1, "--output", directory / "audit.jsonl", *data_option)
    assert export["exit_code"] == 0, describe_result("an export", export)
