"""`solve` refuses a point that uses an amplified tolerance, and `check` accepts it.

--control adds 1 to each capacity.
"""

import random
import re

from support.base import describe_result
from support.solves import run_shunter, solve_model, write_solution

MODEL = """\
Minimize
 obj: +225214681.4296 x0 +373246069.524 x1 +100149442.8149 x2 +184065312.7368 x3 +160131541.9212 x4
 +27997352.8635 x5 +267522197.4723 x6 +335905275.7296 x7 +49651836.8788 x8 +213252637.9708 x9 +93167237.3746
 x10 +263339053.9299 x11 +180623473.1267 x12 +65431613.0601 x13 +156107576.5529 x14 +21976241.016 x15
 +182092885.0435 x16 +225513922.0037 x17 +46759645.1114 x18 +181950649.3235 x19 +62372053.4727 x20
 +366893367.5419 x21 +166849789.0201 x22 +53668264.4008 x23
Subject To
 d0: +1.0 x4 +1.0 x9 +1.0 x14 +1.0 x19 = 1.0
 d1: +1.0 x5 +1.0 x10 +1.0 x15 +1.0 x20 = 1.0
 d2: +1.0 x6 +1.0 x11 +1.0 x16 +1.0 x21 = 1.0
 d3: +1.0 x7 +1.0 x12 +1.0 x17 +1.0 x22 = 1.0
 d4: +1.0 x8 +1.0 x13 +1.0 x18 +1.0 x23 = 1.0
 r5: +59399927.9089 x4 +19757791.7737 x5 +73662838.7099 x6 +69810896.8996 x7 +14781224.7974 x8 -79137560.0298
 x0 <= 0.0
 r6: +59399927.9089 x9 +19757791.7737 x10 +73662838.7099 x11 +69810896.8996 x12 +14781224.7974 x13
 -79137560.0298 x1 <= 0.0
 r7: +59399927.9089 x14 +19757791.7737 x15 +73662838.7099 x16 +69810896.8996 x17 +14781224.7974 x18
 -79137560.0298 x2 <= 0.0
 r8: +59399927.9089 x19 +19757791.7737 x20 +73662838.7099 x21 +69810896.8996 x22 +14781224.7974 x23
 -79137560.0298 x3 <= 0.0
Bounds
 0.0 <= x0 <= 1.0
 0.0 <= x1 <= 1.0
 0.0 <= x2 <= 1.0
 0.0 <= x3 <= 1.0
 0.0 <= x5 <= 1.0
 0.0 <= x6 <= 1.0
 0.0 <= x7 <= 1.0
 0.0 <= x8 <= 1.0
 0.0 <= x9 <= 1.0
 0.0 <= x10 <= 1.0
 0.0 <= x13 <= 1.0
 0.0 <= x15 <= 1.0
 0.0 <= x22 <= 1.0
General
 x0 x1 x2 x3
End
"""


def test_amplification_rule_disagrees_with_check(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(re.sub(r"<=\s+0.0\n", "<= 1\n", MODEL) if is_control else MODEL)
    witness = {
        "x0": 1,
        "x2": 1,
        "x3": 1,
        "x4": 1,
        "x5": 0.7229082387998687,
        "x8": 0.36901960033511233,
        "x15": 0.27709176120013135,
        "x16": 0.9999999999986424,
        "x22": 1,
        "x23": 0.6309803996648876,
    }
    witness_path = write_solution(
        directory / "witness.sol", {"=obj=": 1097018729.2650027, **witness}
    )
    checked = run_shunter(directory, "check", model_path, witness_path)
    job = solve_model(directory, model_path)
    assert checked["feasible"] and job["objective"] < 1.001 * checked["objective"], describe_result(
        f"about {checked['objective']}, which check accepts", job["objective"]
    )


def test_check_refuses_closed_depot_that_ships(directory):
    point = {"flow": 5, "share": 5e-7}
    for link in ["share - open <= 0", "open = 0 -> share <= 0"]:
        model_path = directory / "depot.lp"
        model_path.write_text(
            f"min\n obj: 50 open\nst\n demand: flow = 5\n limit: flow - 1e7 share <= 0\n"
            f" link: {link}\nbounds\n share <= 1\nbin\n open\nend\n"
        )
        point_path = write_solution(directory / "depot.sol", point)
        checked = run_shunter(directory, "check", model_path, point_path)
        assert [violation["name"] for violation in checked["violations"]] == ["link"], checked
        assert solve_model(directory, model_path)["objective"] == 50


def test_check_of_large_inexact_point_solves_no_lp(directory):
    generator = random.Random(1)
    values = [generator.randint(1, 9) for _ in range(30_000)]
    lines = ["min", " obj: z"]
    lines += [f" + {generator.randint(1, 9)} x{column}" for column in range(len(values))]
    lines += ["st", " link: x0 - 100000 x1 - z <= 0"]
    for row in range(len(values) // 2):
        columns = generator.sample(range(len(values)), 6)
        entries = [(column, generator.randint(1, 9)) for column in columns]
        terms = " ".join(f"+ {coefficient} x{column}" for column, coefficient in entries)
        side = sum(coefficient * values[column] for column, coefficient in entries)
        lines.append(f" r{row}: {terms} = {side}")
    model_path = directory / "large.lp"
    model_path.write_text("\n".join([*lines, "bin", " z", "end", ""]))
    point = {
        f"x{column}": value + generator.uniform(-1e-9, 1e-9) for column, value in enumerate(values)
    }
    point_path = write_solution(directory / "large.sol", point)
    assert run_shunter(directory, "check", model_path, point_path)["feasible"]
