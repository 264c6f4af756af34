"""One submit_job call must create one job, also if it is given request_id=None."""

from support.base import IS_CONTROL, describe_result, wait_until
from support.client_proxies import ReplyProxy
from support.commands import run_shunter
from support.up import UpCluster


def test_python_submit_with_request_id_none_duplicates_job(directory):
    import shunter

    model = directory / "week.mps"
    run_shunter("generate", "rail", "--variables", 2000, "--seed", 1, "--output", model)
    with UpCluster(
        directory / "cluster",
        *("--replicas", 1, "--workers", 0, "--threads", 1),
        startup_timeout_seconds=30,
    ) as cluster:
        proxy = ReplyProxy(cluster.config_path, directory)
        proxy.arm("close", 100_000)
        options = {} if IS_CONTROL else {"request_id": None}
        shunter.Client(proxy.cluster_file).submit_job(model, gap=None, **options)
        wait_until(lambda: proxy.has_dropped_reply, 1, "the lost reply")
        job_count = len(shunter.Client(cluster.config_path).list_jobs())
    assert job_count == 1, describe_result("1 job", f"{job_count} jobs")
