"""The tolerance satisfies both share <= 0.15 and share >= 0.150001, in three ways that bypass the guard."""

from support.base import IS_CONTROL, describe_result
from support.cluster import Cluster
from support.exact_models import Model, describe_status, write_solution


def build_model(has_rounded_number):
    """`is_low` and `is_high` exclude each other, so the exact optimum is -100."""
    model = Model()
    model.add_column("share", 0, 0, 1)
    model.add_binary("is_low", -100)
    model.add_binary("is_high", -100)
    model.add_row("low", {"share": 1, "is_low": 1}, "<=", "1.15")
    model.add_row(
        "high", {"share": 1, "is_high": "-0.15001" if IS_CONTROL else "-0.150001"}, ">=", 0
    )
    if has_rounded_number:
        model.add_column("unrelated", 0, 0, 10)
        model.add_row("third", {"unrelated": "0.333333"}, "<=", 1)
    return model


def test_strict_inequality_undone(directory):
    start_options = ["--start", write_solution(directory / "start.sol", {"share": 0})]
    cases = {
        "no start": (False, []),
        "start": (False, start_options),
        "start and an unrelated 0.333333": (True, start_options),
    }
    is_broken, results = False, []
    for label, (has_rounded_number, options) in cases.items():
        path = build_model(has_rounded_number).write_lp(directory / "model.lp")
        (cluster_directory := directory / f"cluster-{len(results)}").mkdir()
        with Cluster(cluster_directory, 1, command_timeout_seconds=120) as cluster:
            cluster.bootstrap_cluster()
            # The worker starts after the submit, so that the start is the first solution.
            job_id = cluster.run_command("submit", path, "--time-limit", 20, *options)["job_id"]
            cluster.start_new_worker(thread_count=1)
            status = cluster.run_command("wait", job_id)
        is_broken |= status.get("objective") is not None and status["objective"] < -100.001
        results.append(f"{label}: {describe_status(status)}")
    assert not (is_broken), describe_result("objective -100", " | ".join(results))
