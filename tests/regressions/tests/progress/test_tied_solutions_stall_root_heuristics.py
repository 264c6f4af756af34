"""Root heuristics solve the whole LP again for a point that its first re-solve has made worse.

--control sets a gap of 1e-6, which the root bound reaches.
"""

import json
import os
import random
import subprocess

from support.base import get_binary


def format_model(hour_count, decimals, seed=1):
    """Returns a cascade of 4 reservoirs that sells its output, with 3 optional transmission lines."""
    generator = random.Random(seed)
    objective = [f"+ {generator.randint(100, 900) * hour_count} line{index}" for index in range(3)]
    yields = [round(generator.uniform(0.3, 2), decimals) for _ in range(4)]
    rows, bounds = [], []
    for hour in range(hour_count):
        for index in range(4):
            terms = f"stock{index}_{hour} + flow{index}_{hour} + spill{index}_{hour}"
            if index:
                terms += f" - flow{index - 1}_{hour} - spill{index - 1}_{hour}"
            if hour:
                terms += f" - stock{index}_{hour - 1}"
            inflow = generator.uniform(5, 60) + (0 if hour else 15000)
            rows.append(f" balance{index}_{hour}: {terms} = {inflow:.{decimals}f}")
            bounds += [f" 3000 <= stock{index}_{hour} <= 30000", f" flow{index}_{hour} <= 300"]
        terms = " + ".join(f"{value} flow{index}_{hour}" for index, value in enumerate(yields))
        rows.append(f" output{hour}: {terms} - sale{hour} = 0")
        rows.append(f" limit{hour}: sale{hour} - 60 line0 - 60 line1 - 60 line2 <= 100")
        objective.append(f"- {generator.uniform(20, 90):.2f} sale{hour}")
    sections = ["Minimize", "cost:", *objective, "Subject To", *rows, "Bounds", *bounds]
    return "\n".join([*sections, "Binary", "line0 line1 line2", "End", ""])


def test_tied_solutions_stall_root_heuristics(directory, is_control):
    model_path = directory / "model.lp"
    model_path.write_text(format_model(hour_count=720, decimals=2))
    options = ["--threads=1", f"--gap={1e-6 if is_control else 0}", "--json", "--quiet"]
    levels = "shunter_search::pool=trace"
    environment = {**os.environ, "TMPDIR": str(directory), "SHUNTER_LOG": levels}
    command = [get_binary(), "solve", model_path, *options]
    process = subprocess.run(command, capture_output=True, text=True, timeout=900, env=environment)
    assert json.loads(process.stdout)["status"] in ("optimal", "gap_limit")
    # The three binaries have 8 combinations.
    assert 1 <= process.stderr.count("completion seconds=") <= 8
    assert process.stderr.count("heuristic name=") <= 20
