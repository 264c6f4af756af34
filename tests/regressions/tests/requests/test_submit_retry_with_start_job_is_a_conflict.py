"""Repeating a submit with --start-job and --change-penalty must return the same job."""

from support.base import IS_CONTROL, SetupError, describe_result, wait_until
from support.client_proxies import ReplyProxy
from support.commands import run_shunter
from support.up import UpCluster


def test_submit_retry_with_start_job_is_a_conflict(directory):
    model, changed_model = directory / "week.mps", directory / "changed.mps"
    generate = ["generate", "rail", "--variables", 5000, "--seed", 1]
    run_shunter(*generate, "--output", model)
    run_shunter(*generate, "--week", 1, "--changed-percent", 2, "--output", changed_model)
    # Without workers, the solution of job 1 improves exactly when this test adds one.
    first, better = directory / "first.sol", directory / "better.sol"
    objectives = [
        run_shunter("solve", model, "--threads", 1, *limits, "--solution", path)["objective"]
        for path, limits in [(first, ["--gap", 10]), (better, ["--gap", 0.02, "--time-limit", 15])]
    ]
    if not objectives[1] < objectives[0]:
        raise SetupError(f"the second objective of {objectives} is not better")
    with UpCluster(
        directory / "cluster",
        *("--replicas", 1, "--workers", 0, "--threads", 1),
        startup_timeout_seconds=30,
    ) as up_cluster:
        cluster = ["--cluster", up_cluster.config_path]
        job_id = run_shunter("submit", model, "--start", first, *cluster)["job_id"]

        def improve_first_job():
            if not IS_CONTROL:
                run_shunter("update", job_id, "--start", better, *cluster)

        # The reply to the first attempt is lost, so the command repeats the request by itself.
        proxy = ReplyProxy(up_cluster.config_path, directory)
        proxy.arm("close", 100_000, improve_first_job)
        submit = ["submit", changed_model, "--start-job", job_id, "--change-penalty", 100]
        submit += ["--request-id", "week-12-changed"]
        replies = [run_shunter(*submit, "--cluster", proxy.cluster_file)]
        wait_until(lambda: proxy.has_dropped_reply, 1, "the lost reply")
        replies.append(run_shunter(*submit, *cluster))
        job_ids = [job["job_id"] for job in run_shunter("jobs", *cluster)["jobs"]]
    outcomes = [reply.get("job_id") or f"{reply['error']}: {reply['message']}" for reply in replies]
    expected = "job 2 from the automatic retry and from the repeated command"
    assert outcomes == ["2", "2"] and len(job_ids) == 2, describe_result(
        expected, f"{outcomes}, jobs {job_ids}"
    )
