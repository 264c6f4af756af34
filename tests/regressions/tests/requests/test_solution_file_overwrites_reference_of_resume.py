"""J8, J9: a replanning solve that updates its plan file in place resumes, or is refused at once."""

from support.base import describe_result, require
from support.commands import require_success, run_shunter, try_shunter


def test_repeated_command_resumes(directory, is_control):
    model_file, plan_file = directory / "week.mps", directory / "plan.sol"
    require_success(
        run_shunter("generate", "knapsack", "--preset", "cluster", "--output", model_file)
    )
    plan_file.write_text("=obj= 0\n")
    solution_file = directory / "new.sol" if is_control else plan_file
    arguments = ["solve", model_file, "--threads", 1, "--data-dir", directory / "data"]
    arguments += ["--start", plan_file, "--change-penalty", 1, "--solution", solution_file]
    # The gap ends each run at one of its first solutions, long before the optimum.
    arguments += ["--absolute-gap", 100_000]
    first = try_shunter(*arguments)
    if first.get("error") == "bad_input" and plan_file.read_text() == "=obj= 0\n":
        return
    require(first.get("is_resumable") and first["objective"] > 0, f"the first run gave {first}")
    second = try_shunter(*arguments)
    assert "error" not in second, describe_result("a resumed job", second)
