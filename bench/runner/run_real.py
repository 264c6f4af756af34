"""Run Shunter on public MIPLIB models, and write one JSON line per run for score_real.py."""

import argparse
import json
import resource
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from runner.instances import LIST_DIRECTORY, read_list

REPOSITORY = Path(__file__).resolve().parents[2]
OVERRUN_SECONDS = 30
REPORTED_FIELDS = ("status", "objective", "bound", "node_count", "detail")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("names", nargs="*", help="model names; the default is every model of lists/real.txt")
    add("--subset", choices=["tuning", "held-out"], help="only this section of lists/real.txt")
    add("--models", type=Path, default=REPOSITORY.parent / "shared" / "real")
    add("--binary", type=Path, default=REPOSITORY / "target" / "release" / "shunter")
    add("--threads", type=int, default=8)
    add("--time-limit", type=float, default=60)
    add("--seed", type=int, default=0)
    add("--shard", default="0/1", metavar="INDEX/COUNT", help="run every COUNT-th model")
    return parser.parse_args()


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def solve_model(model: Path, solution: Path, arguments: argparse.Namespace) -> dict[str, Any]:
    command = [arguments.binary, "solve", model, "--json", "--quiet", "--solution", solution]
    command += ["--data-dir", solution.parent / "data", "--threads", str(arguments.threads)]
    command += ["--time-limit", str(arguments.time_limit), "--seed", str(arguments.seed)]
    timeout = arguments.time_limit + OVERRUN_SECONDS
    try:
        process = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
        result = json.loads(process.stdout)
    except subprocess.TimeoutExpired:
        return {"status": "error", "error": f"no result after timeout={timeout} s"}
    except json.JSONDecodeError:
        error = f"no JSON output, returncode={process.returncode}"
        return {"status": "error", "error": error, "message": process.stderr[-500:]}
    if "status" not in result:
        return {"status": "error", "error": process.stdout}
    return {field: result[field] for field in REPORTED_FIELDS}


def run_model(name: str, arguments: argparse.Namespace) -> dict[str, Any]:
    model = arguments.models / f"{name}.mps.gz"
    record: dict[str, Any] = {"file": model.name, "solver": "shunter", "seed": arguments.seed}
    with tempfile.TemporaryDirectory() as directory:
        solution = Path(directory) / "best.sol"
        start_time, start_cpu_seconds = time.monotonic(), get_child_cpu_seconds()
        record |= solve_model(model, solution, arguments)
        record["seconds"] = time.monotonic() - start_time
        record["cpu_seconds"] = get_child_cpu_seconds() - start_cpu_seconds
        if record.get("objective") is not None:
            command = [arguments.binary, "check", model, solution, "--json"]
            check = subprocess.run(command, capture_output=True, text=True)
            record["is_feasible"] = check.returncode == 0
            if not record["is_feasible"]:
                record["check_output"] = (check.stdout + check.stderr)[:500]
    return record


def main() -> None:
    arguments = parse_arguments()
    names = arguments.names or read_list(LIST_DIRECTORY / "real.txt", arguments.subset)
    shard_index, shard_count = map(int, arguments.shard.split("/"))
    for name in names[shard_index::shard_count]:
        print(json.dumps(run_model(name, arguments)), flush=True)


if __name__ == "__main__":
    main()
