"""A30, A14, B3: the replanning step of docs/user/weekly-example.md gets no bound on a large model, so
`--gap` does not end it. The test runs each step of that example with the large-model engines.

--control omits `--change-penalty`.
"""

from support.commands import run_shunter
from support.cpu_time import solve_within_cpu_limit

VARIABLE_COUNT = 150_000
GAP = 0.3
CPU_SECONDS = 100


def test_change_penalty_leaves_rail_model_without_bound(directory, is_control):
    models = [directory / f"week{week}.mps" for week in range(3)]
    first_plan, changed_plan = directory / "first.sol", directory / "changed.sol"
    for week, path in enumerate(models):
        options = ["--variables", VARIABLE_COUNT, "--seed", 1, "--output", path]
        options += ["--week", week, "--changed-percent", 2] if week else []
        run_shunter("generate", "rail", *options, timeout_seconds=50)

    def check_step(week, *options, gap=GAP, cpu_seconds=CPU_SECONDS, expected="gap_limit"):
        arguments = [models[week], "--threads", 2, "--gap", gap, *options]
        status, used_seconds = solve_within_cpu_limit(directory, cpu_seconds, *arguments)
        summary = {key: status.get(key) for key in ("status", "objective", "bound", "message")}
        print(options, summary, f"{used_seconds:.0f} s of processor time")
        assert summary["status"] == expected, (options, summary)

    check_step(0, "--solution", first_plan, gap=0.1, cpu_seconds=300)
    replanning = ["--start", first_plan, *([] if is_control else ["--change-penalty", 100])]
    check_step(1, *replanning)

    published = directory / "published.sol"
    duties = [line for line in first_plan.read_text().splitlines() if line.startswith("d_")]
    published.write_text("\n".join([*duties[:5], ""]))
    check_step(1, *replanning, "--fix", published, "--solution", changed_plan)
    check_step(2, "--start", changed_plan)

    no_leases = directory / "no-leases.csv"
    leases = "".join(f"lease_{fleet},0\n" for fleet in ("E42", "E64", "D22", "D33"))
    no_leases.write_text(f"name,value\n{leases}")
    check_step(2, "--fix", no_leases, cpu_seconds=300, expected="infeasible")
    for rows in ("power_*", "fleet_*"):
        check_step(2, "--fix", no_leases, "--relax-rows", rows, gap=0.999, cpu_seconds=300)
