"""A resume or update whose reply is lost must not be reported as refused after it took effect."""

from support.base import IS_CONTROL, SetupError, describe_result, wait_until
from support.client_proxies import ReplyProxy
from support.commands import run_shunter
from support.up import UpCluster


def test_repeated_resume_or_update_reports_an_error(directory):
    import shunter

    model, outcomes = directory / "week.mps", {}
    run_shunter("generate", "rail", "--variables", 5000, "--seed", 1, "--output", model)
    with UpCluster(
        directory / "cluster",
        *("--replicas", 1, "--workers", 1, "--threads", 1),
        startup_timeout_seconds=30,
    ) as cluster:
        client, proxy = (
            shunter.Client(cluster.config_path),
            ReplyProxy(cluster.config_path, directory),
        )

        def lose_next_reply(job_id, option, value):
            """Drops the first status after the write has set `option` to `value`."""

            def is_applied():
                return client.get_status(job_id).fields["options"][option] == value

            def wait_for_end():
                wait_until(lambda: client.get_status(job_id).is_finished, 30, "the end of the job")

            if not IS_CONTROL:
                proxy.arm("close", on_reply=wait_for_end, is_due=is_applied)

        job_id = client.submit_job(model).job_id
        wait_until(lambda: client.get_status(job_id).gap is not None, 30, "a gap")
        lose_next_reply(job_id, "gap", 10)
        try:
            outcomes["update_job"] = (
                shunter.Client(proxy.cluster_file).update_job(job_id, gap=10).status
            )
        except shunter.ShunterError as error:
            outcomes["update_job"] = f"error {error.code}"

        job_id = client.submit_job(model, time_limit=1).job_id
        time_limit = round(client.wait_for_job(job_id).job.elapsed_seconds * 8) / 8 + 1
        lose_next_reply(job_id, "time_limit", time_limit)
        job = run_shunter(
            "resume", job_id, "--time-limit", time_limit, "--cluster", proxy.cluster_file
        )
        outcomes["resume"] = job.get("status") or f"error {job['error']}"
        if not IS_CONTROL and not proxy.has_dropped_reply:
            raise SetupError("no reply was dropped")
    is_kept = not any(outcome.startswith("error") for outcome in outcomes.values())
    assert is_kept, describe_result("a job status from both calls", outcomes)
