"""Without a change, the objective under --change-penalty must equal the true cost."""

from support.base import IS_CONTROL, describe_result
from support.commands import run_shunter

DUTY_COUNT, COST, CONSTANT = 200, 10.06, 12345


def test_large_change_penalty_rounds_objective(directory):
    names = [f"duty_{index}" for index in range(DUTY_COUNT)]
    model, start = directory / "week.lp", directory / "plan.sol"
    terms = " + ".join(f"{COST} {name}" for name in names)
    model.write_text(
        f"Minimize\n cost: {terms} + {CONSTANT}\nSubject To\n cover: {' + '.join(names)} >= 1\n"
        f"Binaries\n {' '.join(names)}\nEnd\n"
    )
    start.write_text("".join(f"{name} 1\n" for name in names))
    expected, outcomes = DUTY_COUNT * COST + CONSTANT, {}
    for penalty in ["1e6"] if IS_CONTROL else ["1e12", "1e15"]:
        job = run_shunter(
            "solve", model, "--threads", 1, "--start", start, "--change-penalty", penalty
        )
        outcomes[penalty] = job["objective"]
    is_correct = all(abs(outcome - expected) <= 1e-9 * expected for outcome in outcomes.values())
    assert is_correct, describe_result(f"objective {expected}", outcomes)
