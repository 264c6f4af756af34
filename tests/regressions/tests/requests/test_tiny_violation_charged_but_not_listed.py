"""With --relax-rows, a violation of up to 1e-6 is in the objective, but not in `plan` or --violations."""

from support.commands import require_success, run_shunter

PENALTY = 1e8
MODEL = """Minimize
 obj: 1000 a + 1000 b + 1000 c
Subject To
 cover: {0} a + {0} b + {0} c >= 1
Binary
 a b c
End
"""


def test_tiny_violation_charged_but_not_listed(directory, is_control):
    model, violations = directory / "model.lp", directory / "violations.txt"
    model.write_text(MODEL.format("0.3333" if is_control else "0.3333331"))
    options = ["--threads", 1, "--relax-rows", f"cover={PENALTY}", "--violations", violations]
    job = require_success(run_shunter("solve", model, *options))
    plan = job["plan"]
    expected = plan["true_cost"] + PENALTY * plan["total_violation"]
    assert abs(job["objective"] - expected) < 0.01, (
        f"expected the objective {expected:.2f} from plan; actual {job['objective']:.2f}, with "
        f"{len(violations.read_text().splitlines())} listed violations"
    )
