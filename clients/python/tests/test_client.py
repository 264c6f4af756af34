import shutil
import signal
from datetime import datetime, timedelta
from decimal import Decimal

import pytest

import shunter
from shunter.failover import LeaderRouter


def test_solve_returns_status_and_values(small_model, location):
    result = shunter.solve(small_model, name="week 12", **location)
    assert (result.job.status, result.job.objective, result.job.gap) == ("optimal", 18, 0)
    assert result.values == {"express": 1, "freight": 1, "overtime": 1}
    assert result.job.fields["name"] == "week 12"


def test_solve_passes_start_fix_cutoff_and_deadline(small_model, endless_model, location):
    result = shunter.solve(small_model, fix={"local": 1}, start={"withdrawn": 1}, **location)
    assert result.values == {"express": 1, "local": 1}
    assert "withdrawn" in result.job.warnings[0]

    result = shunter.solve(small_model, cutoff=19, **location)
    assert (result.job.status, result.values) == ("cutoff", None)

    deadline = datetime.now() + timedelta(seconds=0.3)
    assert shunter.solve(endless_model, deadline=deadline, **location).job.status == "time_limit"


def test_solve_passes_the_feasibility_tolerance(tmp_path, location):
    model = tmp_path / "thirds.lp"
    model.write_text("Min\n x\nst\n whole: 0.333333 x >= 1\nGeneral\n x\nEnd\n")
    assert shunter.solve(model, **location).values == {"x": 3}
    assert shunter.solve(model, feasibility_tolerance=0, **location).values == {"x": 4}

    with pytest.raises(shunter.ShunterError, match=r"0 to 0\.01") as raised:
        shunter.solve(model, feasibility_tolerance=0.5, **location)
    assert raised.value.code == "bad_input"


def test_solve_passes_the_decomposition_file(tmp_path, location):
    model, blocks = tmp_path / "regions.lp", tmp_path / "regions.dec"
    model.write_text("Min\n x + y\nst\n north: 2 x >= 1\n south: 2 y >= 3\nGeneral\n x y\nEnd\n")
    blocks.write_text("NBLOCKS\n2\nBLOCK 1\nnorth\nBLOCK 2\nsouth\n")
    assert shunter.solve(model, decomposition=blocks, **location).values == {"x": 1, "y": 2}

    blocks.write_text(blocks.read_text().replace("south", "east"))
    for path, expected in [(blocks, r"regions\.dec:6: .*east"), ("absent.dec", r"absent\.dec")]:
        with pytest.raises(shunter.ShunterError, match=expected) as raised:
            shunter.solve(model, decomposition=path, **location)
        assert raised.value.code == "bad_file"


def test_errors_name_their_cause(tmp_path, small_model, location):
    (tmp_path / "bad.lp").write_text("Maximize\n x\nSubject To\n c: x <= <=\nEnd\n")
    for file_name, expected in [("bad.lp", r"bad\.lp:4:"), ("absent.lp", r"absent\.lp")]:
        with pytest.raises(shunter.ShunterError, match=expected) as raised:
            shunter.solve(tmp_path / file_name, **location)
        assert raised.value.code == "bad_file"
    with pytest.raises(TypeError, match="timelimit"):
        shunter.solve(small_model, timelimit=1, **location)


def test_wrong_token_and_unknown_job(shared_cluster, tmp_path):
    with pytest.raises(shunter.ShunterError) as raised:
        shared_cluster.client.get_status("../cluster")
    assert raised.value.code == "unknown_job"

    shutil.copy(shared_cluster.file, tmp_path)
    shutil.copytree(shared_cluster.file.parent / "credentials", tmp_path / "credentials")
    (tmp_path / "credentials/api.token").write_text("wrong")
    with pytest.raises(shunter.ShunterError, match=r"api\.token"):
        shunter.Client(tmp_path / "cluster.toml").list_jobs()


def test_credentials_of_another_cluster(shared_cluster, cluster):
    shutil.copy(shared_cluster.file, cluster.file)
    with pytest.raises(shunter.ShunterError, match="certificate verify failed") as raised:
        shunter.Client(cluster.file).list_jobs()
    assert raised.value.code == "bad_input"


def test_job_is_updated_resumed_and_deleted(shared_cluster, endless_model, small_model):
    client = shared_cluster.client
    job_id = client.submit_job(endless_model, request_id="lifecycle", time_limit=1000).job_id
    assert client.submit_job(endless_model, request_id="lifecycle").job_id == job_id
    queued = client.submit_job(small_model, after=job_id)
    assert queued.waiting_reason == f"queued until job {job_id} ends"
    with pytest.raises(shunter.NoSolutionError):
        client.get_solution(queued.job_id)
    start = {"express": 0, "freight": 0, "local": 1, "overtime": 0}
    assert client.update_job(queued.job_id, start=start).objective == 7

    assert client.update_job(job_id, time_limit=None).fields["options"]["time_limit"] is None
    assert client.cancel_job(job_id).status == "cancelled"
    assert not client.resume_job(job_id).is_finished
    client.cancel_job(job_id)
    client.delete_job(job_id)
    assert job_id not in [job.job_id for job in client.list_jobs()]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_incumbents_improve_through_a_failover(cluster, endless_model, signal_number):
    job_id = cluster.client.submit_job(endless_model).job_id
    incumbents = cluster.client.stream_incumbents(job_id)
    objectives = [next(incumbents).job.objective]
    cluster.signal_nodes([cluster.find_leader_index()], signal_number)
    final = cluster.client.cancel_job(job_id)
    objectives += [incumbent.job.objective for incumbent in incumbents]
    assert objectives == sorted(set(objectives), reverse=True)
    assert objectives[-1] == final.objective


def test_submit_without_quorum_creates_no_job(cluster, small_model):
    follower_indices = cluster.pause_followers()
    with pytest.raises(shunter.NoQuorumError):
        cluster.client.submit_job(small_model)
    cluster.signal_nodes(follower_indices, signal.SIGCONT)
    assert cluster.client.list_jobs() == []


def test_lost_reply_names_the_request_id_of_the_job(cluster, small_model, monkeypatch):
    send_request, follower_indices = LeaderRouter._send_request, set()

    def lose_reply_and_quorum(router, connection, request, timeout):
        body = send_request(router, connection, request, timeout)
        if request.method == "POST":
            follower_indices.update(cluster.pause_followers())
            raise shunter.OutcomeUnknownError("outcome_unknown", "the connection broke")
        return body

    with monkeypatch.context() as patch, pytest.raises(shunter.OutcomeUnknownError) as raised:
        patch.setattr(LeaderRouter, "_send_request", lose_reply_and_quorum)
        cluster.client.submit_job(small_model)
    cluster.signal_nodes(follower_indices, signal.SIGCONT)
    assert cluster.client.submit_job(small_model, request_id=raised.value.request_id).job_id == "1"


def test_output_paths_are_checked_before_the_solve(small_model, tmp_path, location):
    start, rows = tmp_path / "start.sol", tmp_path / "rows.txt"
    start.write_text("express 1\n")
    for options, expected in [
        ({"log_file": small_model}, "is the model file"),
        ({"violations": start}, "is the start file"),
        ({"conflict": rows, "violations": rows}, "is the conflict file"),
        ({"conflict": tmp_path}, "is a directory"),
        ({"log_file": tmp_path / "absent/solve.log"}, "does not exist"),
    ]:
        with pytest.raises(shunter.ShunterError, match=expected) as raised:
            shunter.solve(small_model, start=start, **options, **location)
        assert raised.value.code == "bad_input"
    assert start.read_text() and small_model.read_text() and not rows.exists()


def test_options_take_numpy_values(small_model, location):
    numpy = pytest.importorskip("numpy")
    options = {"seed": numpy.int64(3), "gap": numpy.float32(0.5), "audit": numpy.True_}
    job = shunter.solve(small_model, time_limit=Decimal(600), **options, **location).job
    assert [job.fields["options"][key] for key in [*options, "time_limit"]] == [3, 0.5, True, 600]


def test_upload_moves_to_the_next_leader_if_its_own_is_paused(cluster, small_model, monkeypatch):
    send_request, leader_indices = LeaderRouter._send_request, [cluster.find_leader_index()]

    def pause_leader_once(router, connection, request, timeout):
        if request.method == "POST" and leader_indices:
            connection.connect()
            cluster.signal_nodes([leader_indices.pop()], signal.SIGSTOP)
        return send_request(router, connection, request, timeout)

    monkeypatch.setattr(LeaderRouter, "_send_request", pause_leader_once)
    small_model.write_text(("\\" + "c" * 98 + "\n") * 200_000 + small_model.read_text())
    assert cluster.client.submit_job(small_model).job_id == "1"


def test_wait_continues_after_a_concurrent_resume(cluster, endless_model, monkeypatch):
    client, get_solution = cluster.client, shunter.Client.get_solution
    job_id = client.submit_job(endless_model).job_id
    cluster.wait_for_solution(job_id)
    client.cancel_job(job_id)

    def get_solution_of_resumed_job(waiting_client, job_id):
        monkeypatch.setattr(shunter.Client, "get_solution", get_solution)
        client.resume_job(job_id)
        result = get_solution(waiting_client, job_id)
        client.cancel_job(job_id)
        return result

    monkeypatch.setattr(shunter.Client, "get_solution", get_solution_of_resumed_job)
    assert client.wait_for_job(job_id).job.status == "cancelled"
