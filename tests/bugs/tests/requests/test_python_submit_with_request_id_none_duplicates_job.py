"""One submit_job call must create one job, also if it is given request_id=None."""

from support.base import IS_CONTROL, describe_result, wait_until
from support.clients import Proxy, run_cluster, run_shunter


def test_python_submit_with_request_id_none_duplicates_job(directory):
    import shunter

    model = directory / "week.mps"
    run_shunter("generate", "rail", "--variables", 2000, "--seed", 1, "--output", model)
    with run_cluster(directory, worker_count=0) as cluster_file:
        proxy = Proxy(cluster_file, directory)
        proxy.arm("close", 100_000)
        options = {} if IS_CONTROL else {"request_id": None}
        shunter.Client(proxy.cluster_file).submit_job(model, gap=None, **options)
        wait_until(lambda: proxy.has_dropped_reply, 1, "the lost reply")
        job_count = len(shunter.Client(cluster_file).list_jobs())
    assert job_count == 1, describe_result("1 job", f"{job_count} jobs")
