"""On a cluster, `shunter.solve` checks no output path: it empties the model, or fails after the solve."""

from support.cluster import Cluster

MODEL = "Minimize\n obj: x\nSubject To\n c: x >= 3\nGeneral\n x\nEnd\n"


def test_python_cluster_solve_skips_path_checks(directory, is_control):
    import shunter

    model = directory / "model.lp"
    model.write_text(MODEL)
    with Cluster(directory, replica_count=1) as cluster:
        cluster.bootstrap_cluster()
        cluster.start_worker()
        target = {"threads": 1} if is_control else {"cluster": cluster.config_path}
        outcomes = []
        for options in ({"violations": directory / "missing/rows.txt"}, {"conflict": model}):
            try:
                outcomes.append(shunter.solve(model, **target, **options).job.status)
            except shunter.ShunterError as error:
                outcomes.append(error.code)
            except OSError as error:
                outcomes.append(type(error).__name__)
        job_count = len(cluster.list_jobs())
    assert outcomes == ["bad_input"] * 2 and model.read_text() == MODEL, (
        f"expected bad_input twice, before any job; actual {outcomes} after {job_count} jobs, and a "
        f"model file of {model.stat().st_size} bytes"
    )
