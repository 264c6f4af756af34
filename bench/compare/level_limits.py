"""Times the completions that set the limits of objective levels, beside the searches of the levels.

The integer variables are fixed, so each level is one LP, which the completion solves again.
"""

import argparse
import json
import os
import re
import subprocess
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

DEMANDS_PER_POOL = 50


def write_traffic_model(directory: Path, demand_count: int) -> Path:
    """Two classes of traffic are a level each. Rounded wagon pools connect all their demands."""
    random, demands = Random(1), range(demand_count)
    pools: list[list[str]] = [[] for _ in range(demand_count // DEMANDS_PER_POOL)]
    lines = ["Minimize multi-objectives"]
    for index in range(2):
        lines += [f" class{index}: Priority={2 - index}", *(f" + u{j}" for j in demands[index::2])]
    lines += [" cost: Priority=0", *(f" + {random.randint(3, 18)}000 y{j}" for j in demands)]
    lines.append("Subject To")
    for j in demands:
        lines += [f" x{j} + u{j} = {50 * random.randint(4, 60)}", f" x{j} - 3000 y{j} <= 0"]
        first = j * len(pools) // demand_count
        for pool in first, (first + random.randint(1, 5)) % len(pools):
            pools[pool].append(f"+ {1 / random.randint(45, 70):.6f} x{j}")
    lines += [f" {' '.join(terms)} <= {20 * len(terms)}" for terms in pools]
    lines += ["Binaries", *(f" y{j}" for j in demands), "End", ""]
    (directory / "model.lp").write_text("\n".join(lines))
    (directory / "fixings.sol").write_text("".join(f"y{j} 1\n" for j in demands))
    return directory / "model.lp"


def write_leveled_model(directory: Path, model_path: Path, plan_path: Path) -> Path:
    """Puts the sum of the continuous variables before the objective of an MPS file."""
    plan = dict(line.split()[:2] for line in plan_path.read_text().splitlines() if line.strip())
    lines, fixings, section, is_integer, last_name = [], [], "", False, ""
    for line in model_path.read_text().splitlines():
        fields = line.split()
        if not line.startswith(" "):
            section = fields[0]
        elif section == "ROWS" and fields[0] == "N":
            line = f" N first 2 1 0 0\n N {fields[1]} 1 1 0 0"
        elif section == "COLUMNS" and "'MARKER'" in fields:
            is_integer = "'INTORG'" in fields
        elif section == "COLUMNS" and fields[0] != last_name:
            last_name = fields[0]
            if is_integer:
                fixings.append(f"{last_name} {plan.get(last_name, 0)}\n")
            else:
                lines.append(f" {last_name} first 1")
        lines.append(line)
    (directory / "model.mps").write_text("\n".join([*lines, ""]))
    (directory / "fixings.sol").write_text("".join(fixings))
    return directory / "model.mps"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/shunter")
    parser.add_argument("--demand-count", type=int, default=133_000)
    parser.add_argument("--model", type=Path, nargs=2, metavar=("MPS", "PLAN"))
    arguments = parser.parse_args()
    with TemporaryDirectory() as name:
        directory = Path(name)
        if arguments.model:
            path = write_leveled_model(directory, *arguments.model)
        else:
            path = write_traffic_model(directory, arguments.demand_count)
        options = ["--threads=1", "--json", f"--fix={directory / 'fixings.sol'}"]
        environment = os.environ | {"SHUNTER_LOG": "shunter_search::completion::levels=debug"}
        command = [arguments.binary, "solve", str(path), *options, f"--data-dir={directory}/data"]
        process = subprocess.run(command, env=environment, capture_output=True, text=True)
    job = json.loads(process.stdout)
    print("status:", job["status"])
    print("levels:", [level["elapsed_seconds"] for level in job["levels"]])
    print("completions:", re.findall(r"objective levels (.*)", process.stderr))


if __name__ == "__main__":
    main()
