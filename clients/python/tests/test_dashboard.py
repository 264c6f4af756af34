"""The dashboard, the report and the OpenAPI document, in headless Chromium."""

import contextlib
import re
import shutil
import signal
import subprocess
import time
from datetime import UTC, datetime

import pytest
from conftest import TIMEOUT_SECONDS, Cluster
from openapi_spec_validator import validate
from playwright.sync_api import Error, expect, sync_playwright
from test_replanning import SHORT_MODEL

from shunter.solver import find_binary

MARKUP_NAME = '<img src=x onerror="document.title=1">&amp;'
COUNT_LINES_SCRIPT = """elements => elements.map(element => {
  const range = new Range();
  range.selectNodeContents(element);
  return new Set([...range.getClientRects()].map(rectangle => rectangle.top)).size;
})"""
IS_CLIPPED_SCRIPT = "items => items.map(item => item.scrollWidth > item.clientWidth)"

expect.set_options(timeout=1000 * TIMEOUT_SECONDS)


@pytest.fixture
def page():
    executable = shutil.which("chromium") or shutil.which("google-chrome")
    if executable is None:
        pytest.skip("chromium is not on PATH")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable)
        # The browser does not know the cluster's certificate authority.
        page = browser.new_page(ignore_https_errors=True)
        page.set_default_timeout(1000 * TIMEOUT_SECONDS)
        script_errors = []
        page.on("pageerror", lambda error: script_errors.append(error))
        yield page
        assert script_errors == []


def test_sign_in_job_view_and_downloads(page, cluster, small_model, tmp_path):
    cluster.client.wait_for_job(cluster.client.submit_job(small_model, name=MARKUP_NAME).job_id)
    follower_url = cluster.urls[(cluster.find_leader_index() + 1) % 3]
    requested_urls = []
    page.on("request", lambda request: requested_urls.append(request.url))
    page.goto(follower_url)
    page.fill("#token", "wrong")
    page.click("text=Sign in")
    expect(page.locator("#banner")).to_contain_text("token is missing or wrong")
    expect(page.locator("#login")).to_be_visible()
    page.fill("#token", cluster.token)
    page.click("text=Sign in")

    expect(page.locator("#job-name")).to_have_text(MARKUP_NAME)
    expect(page.locator("#job-status")).to_have_text("optimal")
    expect(page.locator("#objective")).to_have_text("18")
    expect(page.locator("#replicas .optimal")).to_have_count(3)
    expect(page.locator("img")).to_have_count(0)
    for label, file_name in [("solution", "best.sol"), ("report", "report.html")]:
        download_file(page, label, tmp_path / file_name)
    assert (tmp_path / "best.sol").read_text().startswith("=obj= 18\n")
    assert all(url.startswith(tuple(cluster.urls)) for url in requested_urls)

    page.goto((tmp_path / "report.html").as_uri())
    expect(page.locator("h2").first).to_have_text(f"Job 1: {MARKUP_NAME}")
    expect(page.locator("path.line").first).to_be_attached()


def test_pause_is_shown_until_the_quorum_returns(page, cluster, endless_model):
    cluster.wait_for_solution(cluster.client.submit_job(endless_model).job_id)
    page.goto(f"{cluster.urls[cluster.find_leader_index()]}/#token={cluster.token}")
    expect(page.locator("#job-status")).to_have_text("running")
    assert cluster.token not in page.url

    follower_indices = cluster.pause_followers()
    expect(page.locator("#banner")).to_contain_text("Paused: the cluster has no quorum")
    cluster.signal_nodes(follower_indices, signal.SIGCONT)
    expect(page.locator("#banner")).to_be_hidden()

    cluster.signal_nodes([3], signal.SIGKILL)
    expect(page.locator("#waiting-reason")).to_contain_text("Paused: no workers")


def test_openapi_document_is_valid(page, shared_cluster):
    document = page.request.get(f"{shared_cluster.urls[0]}/openapi.json").json()
    validate(document)
    assert "node_count" in document["components"]["schemas"]["JobStatus"]["properties"]


def open_dashboard(page, cluster, replica_index=0):
    page.goto(f"{cluster.urls[replica_index]}/#token={cluster.token}")
    expect(page.locator("#replicas")).to_be_visible()


def wait_for_change(locator):
    expect(locator).not_to_have_text(locator.inner_text())


def download_file(page, label, path):
    with page.expect_download() as download:
        page.click(f"text=Download {label}")
    download.value.save_as(path)
    return path


def solve_job(cluster, model, **options):
    return cluster.client.wait_for_job(cluster.client.submit_job(model, **options).job_id).job


def test_figures_return_after_the_serving_replica_is_killed(page, cluster, endless_model, tmp_path):
    cluster.wait_for_solution(cluster.client.submit_job(endless_model).job_id)
    leader_index = cluster.find_leader_index()
    open_dashboard(page, cluster, leader_index)
    cluster.signal_nodes([leader_index], signal.SIGKILL)
    expect(page.locator("#failover")).to_contain_text("Live figures now come from")
    expect(page.locator("#banner")).to_be_hidden()
    wait_for_change(page.locator("#running-time"))
    assert download_file(page, "solution", tmp_path / "best.sol").read_text().startswith("=obj=")


def test_link_to_another_replica_keeps_the_token_and_the_job(page, cluster, small_model):
    for name in ["first", "second"]:
        solve_job(cluster, small_model, name=name)
    # Unlike the fixture's page, this one shows the browser's certificate warnings.
    page = page.context.browser.new_page()
    page.set_default_timeout(1000 * TIMEOUT_SECONDS)
    with pytest.raises(Error, match="ERR_CERT_AUTHORITY_INVALID"):
        page.goto(f"{cluster.urls[0]}/#token={cluster.token}&job=1")

    def accept_certificate(replica_index):
        page.click("#details-button")
        page.click("#proceed-link")
        expect(page.locator("#job-name")).to_have_text("first")
        assert page.url == f"{cluster.urls[replica_index]}/#job=1"
        assert cluster.token not in page.content()

    accept_certificate(0)
    cluster.signal_nodes([0], signal.SIGSTOP)
    page.click(f"#banner a[href='{cluster.urls[1]}/']")
    accept_certificate(1)
    cluster.signal_nodes([0], signal.SIGCONT)
    cluster.signal_nodes([1], signal.SIGKILL)
    expect(page.locator("#failover")).to_contain_text(cluster.urls[0].removeprefix("https://"))


def test_killed_worker_is_shown_and_a_stopped_one_is_not(page, tmp_path):
    with Cluster(tmp_path / "cluster", worker_count=3) as cluster:
        open_dashboard(page, cluster)
        expect(page.locator("#workers")).to_contain_text("Processes: 3")
        cluster.signal_nodes([3], signal.SIGTERM)
        expect(page.locator("#workers")).to_contain_text("Processes: 2")
        assert page.locator("#worker-loss").count() == 0
        cluster.signal_nodes([4], signal.SIGKILL)
        expect(page.locator("#worker-loss")).to_contain_text("Workers lost in the last hour: 1 ")
        expect(page.locator("#workers .failed")).to_have_text("lost")


def test_selection_and_focus_survive_updates(page, cluster, small_model, endless_model, tmp_path):
    objective = solve_job(cluster, small_model, name="fixed", fix={"freight": 0}).objective
    cluster.wait_for_solution(cluster.client.submit_job(endless_model, name="endless").job_id)
    open_dashboard(page, cluster)
    link = page.locator("#job-row-1 a")
    link.focus()
    page.evaluate("getSelection().selectAllChildren(document.getElementById('job-name'))")
    # These insert nodes before the focused one and before the selected one.
    cluster.client.submit_job(small_model)
    wait_for_change(page.locator("#running-time"))
    cluster.signal_nodes([3], signal.SIGKILL)
    expect(page.locator("#job-row-3, #worker-loss")).to_have_count(2)
    assert link.evaluate("link => link === document.activeElement")
    assert page.evaluate("getSelection().toString()") == "endless"

    link.click()
    text = download_file(page, "solution", tmp_path / "best.sol").read_text()
    assert text.startswith(f"=obj= {objective:g}\n") and "item_" not in text
    expect(page.locator("#job-name")).to_have_text("fixed")


def test_all_jobs_are_reachable_and_the_selected_one_can_be_deleted(page, cluster, small_model):
    job_ids = [cluster.client.submit_job(small_model).job_id for _ in range(49)]
    cluster.client.wait_for_job(job_ids[-1])
    open_dashboard(page, cluster)
    listed_ids = page.locator("#jobs td a").all_inner_texts()
    page.get_by_role("button", name="Next").focus()
    for page_number in (2, 3):
        page.keyboard.press("Enter")
        expect(page.locator("#pages")).to_contain_text(f"Page {page_number} of 3")
        listed_ids += page.locator("#jobs td a").all_inner_texts()
    assert listed_ids == job_ids[::-1]

    page.click("#job-row-1 a")
    expect(page.locator("#job-1")).to_be_visible()
    cluster.client.delete_job("1")
    expect(page.locator("#missing-job")).to_contain_text("Job 1 does not exist")
    expect(page.locator("#jobs h2")).to_contain_text("48 in total")
    expect(page.locator("#banner")).to_be_hidden()


def test_endless_job_has_charts_and_no_estimate(page, cluster, endless_model):
    start = {f"item_{index}": 0 for index in range(80)}
    job_id = cluster.client.submit_job(endless_model, start=start).job_id
    cluster.wait_for_solution(job_id)
    open_dashboard(page, cluster)
    for job in cluster.client.watch_job(job_id):
        assert page.inner_text("#estimate") == "unknown"
        if job.elapsed_seconds > 12:
            break
    headers = {"Authorization": f"Bearer {cluster.token}"}
    history = page.request.get(f"{cluster.urls[0]}/v1/jobs/1/history", headers=headers).json()
    first_objective = next(filter(None, (point["objective"] for point in history["progress"])))
    progress, gap, _ = page.locator("figure").all()
    expect(progress).to_contain_text(f"First solution: {first_objective:g} at")
    tick_values = list(map(float, progress.locator(".axis-spacer div").all_text_contents()))
    position = float(progress.locator("circle.primary").get_attribute("cy").rstrip("%")) / 100
    plotted_objective = tick_values[-1] - position * (tick_values[-1] - tick_values[0])
    assert plotted_objective == pytest.approx(first_objective, rel=1e-3)
    expect(gap).to_contain_text("100%")
    expect(gap.locator("path.line.primary")).to_be_attached()


def test_plan_with_penalties_is_legible_in_a_narrow_window(page, cluster, tmp_path):
    model = tmp_path / "short.lp"
    model.write_text(SHORT_MODEL.replace("2 early + 3 late", "12345678.25 early + 22345678 late"))
    options = {"relax_rows": "cover_*=1e8", "change_penalty": 1, "start": {"early": 1, "late": 1}}
    solve_job(cluster, model, name="week-" + "4" * 80, **options)
    page.set_viewport_size({"width": 390, "height": 800})
    open_dashboard(page, cluster)
    for url in [page.url, download_file(page, "report", tmp_path / "report.html").as_uri()]:
        page.goto(url)
        expect(page.locator("#true-cost")).to_have_text("12345678.25")
        expect(page.locator("#change-count")).to_have_text("1")
        cells = page.locator("#violated-rows td")
        expect(cells).to_have_text(["cover_late", "1", "0", "1", "100000000"])
        assert page.evaluate("document.documentElement.scrollWidth") <= 390
        numbers = page.locator("dd, td:visible").filter(has_text=re.compile(r"^[\d.,%]+( s)?$"))
        assert set(numbers.evaluate_all(COUNT_LINES_SCRIPT)) == {1}
        for label in numbers.or_(page.locator("svg text")).all():
            box = label.bounding_box()
            assert box["height"] >= 12 and 0 <= box["x"] <= 390 - box["width"]


def test_levels_and_the_plan_of_the_first_level_are_shown(page, cluster, tmp_path):
    model = tmp_path / "short.lp"
    model.write_text(SHORT_MODEL)
    solve_job(cluster, model, relax_rows="cover_*", start={"early": 0, "late": 0}, time_limit=0)
    solve_job(cluster, model, relax_rows="cover_*")
    open_dashboard(page, cluster)
    cells = page.locator("#levels td:not([data-label=Time])")
    expect(cells).to_have_text(
        ["1. violation", "1", "1", "1", "proven", "2. cost", "2", "2", "2", "proven"]
    )
    page.click("#job-row-1 a")
    expect(cells).to_have_text(
        ["1. violation", "2", "2", "0", "not proven", "2. cost", "0", "-", "-", "not begun"]
    )
    assert download_file(page, "solution", tmp_path / "plan.sol").read_text() == "=obj= 0\n"


def open_report(page, cluster, job_id):
    headers = {"Authorization": f"Bearer {cluster.token}"}
    url = f"{cluster.urls[cluster.find_leader_index()]}/v1/jobs/{job_id}/report"
    page.set_content(page.request.get(url, headers=headers).text())


@contextlib.contextmanager
def run_node(cluster, *arguments):
    with subprocess.Popen([find_binary(), *arguments, f"--cluster={cluster.file}"]) as process:
        try:
            yield process
        finally:
            process.kill()


def test_download_has_the_watched_job_after_the_next_one_starts(
    page, cluster, endless_model, tmp_path
):
    cluster.wait_for_solution(cluster.client.submit_job(endless_model, name="watched").job_id)
    cluster.client.submit_job(endless_model, name="next", fix={"item_0": 1})
    open_dashboard(page, cluster)
    objective = cluster.client.cancel_job("1").objective
    cluster.wait_for_solution("2")
    expect(page.locator("#job-row-2 .running")).to_be_visible()
    with page.expect_download() as download:
        page.click("text=Download solution")
    assert download.value.suggested_filename == "job-1.sol"
    assert download.value.path().read_text().startswith(f"=obj= {objective:g}\n")
    page.click("#running-job a")
    expect(page.locator("#job-name")).to_have_text("next")


def test_report_keeps_the_first_solution_of_a_long_history(page, cluster, tmp_path):
    """Each stop adds a point, so the history overflows without a long run."""
    model = tmp_path / "hours.lp"
    model.write_text("Minimize\n hours\nSubject To\n cover: hours >= 1\nGeneral\n hours\nEnd\n")
    cluster.signal_nodes([3], signal.SIGKILL)
    job_id = cluster.client.submit_job(model).job_id
    for hours in range(5000, 4980, -1):
        cluster.client.update_job(job_id, start={"hours": hours})
    for _ in range(1100):
        cluster.client.cancel_job(job_id)
        cluster.client.resume_job(job_id)
    open_report(page, cluster, job_id)
    objectives = page.locator("details td:nth-child(2)").all_text_contents()
    assert [value for value in dict.fromkeys(objectives) if value != "-"] == [
        str(hours) for hours in range(5000, 4980, -1)
    ]
    assert "First solution: 5000 at" in page.locator("figure").first.inner_text()


def test_restarted_worker_is_not_lost(page, tmp_path):
    with Cluster(tmp_path / "cluster", worker_count=0) as cluster:
        open_dashboard(page, cluster)
        for _ in range(3):
            with run_node(cluster, "worker", "--threads=1", f"--cache-dir={tmp_path}"):
                expect(page.locator("#workers")).to_contain_text("Processes: 1")
                assert page.locator("#worker-loss").count() == 0
            expect(page.locator("#worker-loss")).to_contain_text("last hour: 1 ")


def test_banner_has_the_reason_of_the_recovery_barrier(page, cluster):
    open_dashboard(page, cluster)
    cluster.signal_nodes([1, 2], signal.SIGKILL)
    expect(page.locator("#banner")).to_be_visible()
    data_directory = cluster.file.with_name("coordinator-3")
    with run_node(cluster, "coordinator", "--id=3", f"--data-dir={data_directory}"):
        host = re.escape(cluster.urls[2].removeprefix("https://"))
        expect(page.locator("#banner")).to_contain_text(re.compile(rf"{host}: .*\(.*replica.*2"))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_download_continues_after_its_replica_fails(
    page, cluster, small_model, tmp_path, signal_number
):
    solve_job(cluster, small_model)
    leader_index = cluster.find_leader_index()
    open_dashboard(page, cluster, leader_index)
    cluster.signal_nodes([leader_index], signal_number)
    assert download_file(page, "solution", tmp_path / "best.sol").read_text().startswith("=obj= 18")
    expect(page.locator("#download-status")).to_be_hidden()


def test_page_without_a_quorum_shows_no_outdated_state(page, cluster, small_model):
    solve_job(cluster, small_model)
    page.set_viewport_size({"width": 390, "height": 800})
    open_dashboard(page, cluster, cluster.find_leader_index())
    cluster.signal_nodes({0, 1, 2} - {cluster.find_leader_index()}, signal.SIGKILL)
    page.click("text=Download solution")
    expect(page.locator("#download-status")).to_contain_text("job-1.sol failed: no quorum")
    page.locator("#jobs").scroll_into_view_if_needed()
    expect(page.locator("#banner")).to_be_in_viewport()
    expect(page.locator("#replicas .badge:visible")).to_have_text(["unknown"] * 3)
    page.reload()
    expect(page.locator("#banner")).to_contain_text("no quorum")
    assert "figures below" not in page.inner_text("#banner")


def test_report_has_its_date_and_the_time_without_workers(page, cluster, small_model):
    cluster.signal_nodes([3], signal.SIGKILL)
    job_id = cluster.client.submit_job(small_model).job_id
    time.sleep(3)
    start_time = datetime.now(UTC).replace(microsecond=0)
    open_report(page, cluster, job_id)
    assert start_time <= datetime.fromisoformat(page.inner_text("#written-at")) <= datetime.now(UTC)
    expect(page.locator("#unfinished")).to_be_visible()
    running_seconds = cluster.client.get_status(job_id).elapsed_seconds
    assert float(page.inner_text("#idle-time").removesuffix(" s")) + running_seconds >= 2.9


def test_report_lists_all_changes_in_a_narrow_window(page, cluster, tmp_path):
    names = [f"duty_of_the_week_{index}" for index in range(1500)]
    model, bounds = tmp_path / "week.lp", "".join(f" 1234567 <= {name}\n" for name in names)
    objective, integers = "\n + ".join(names), "\n ".join(names[1:])
    model.write_text(
        f"Minimize\n {objective}\nSubject To\n cover: 3 {names[0]} >= 4000000\n"
        f"Bounds\n{bounds}General\n {integers}\nEnd\n"
    )
    start = dict.fromkeys(names, 1234569) | {names[0]: 1333334.0123456789}
    solve_job(cluster, model, start=start, change_penalty=0)
    page.set_viewport_size({"width": 390, "height": 800})
    open_report(page, cluster, "1")
    assert page.inner_text("#change-count") == "2,998"
    assert page.inner_text("#changed-variable-count") == "1,499"
    assert page.locator("#changes td.name").all_inner_texts() == names
    page.click("summary")
    assert not any(page.locator("section").evaluate_all(IS_CLIPPED_SCRIPT))


def test_selected_job_scrolls_into_view_with_a_legible_axis(page, cluster, tmp_path):
    model = tmp_path / "short.lp"
    model.write_text(SHORT_MODEL.replace("<= 1", "<= 2"))
    solve_job(cluster, model, relax_rows="cover_*=1e6", start={"early": 0, "late": 0})
    solve_job(cluster, model)
    page.set_viewport_size({"width": 390, "height": 500})
    open_dashboard(page, cluster)
    page.click("#job-row-1 a")
    expect(page.locator("#job-1 h2")).to_be_in_viewport()
    progress = page.locator("figure").first
    expect(progress).to_contain_text("First solution: 2000000 at")
    assert max(map(float, progress.locator(".axis-spacer div").all_text_contents())) <= 20


def test_open_page_refuses_the_next_owner_of_its_job_id(page, small_model, tmp_path, monkeypatch):
    directory, backup = tmp_path / "cluster", tmp_path / "backup"
    with Cluster(directory, worker_count=1) as cluster:
        solve_job(cluster, small_model, name="saved")
    shutil.copytree(directory, backup)
    with Cluster(directory, worker_count=1) as cluster:
        solve_job(cluster, small_model, name="lost")
        open_dashboard(page, cluster)
        expect(page.locator("#job-name")).to_have_text("lost")
        # The page must not see the interval in which no job has the id.
        page.context.set_offline(True)
    shutil.rmtree(directory)
    backup.rename(directory)
    # The commit mark of the lost job would pause the cluster.
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    with Cluster(directory, worker_count=1) as cluster:
        other_job = solve_job(cluster, small_model, name="other", fix={"freight": 0})
        assert other_job.job_id == "2"
        page.context.set_offline(False)
        refusal = page.locator("#banner", has_text="job 2 is not the job")
        expect(refusal.or_(page.locator("#job-name", has_text="other"))).to_be_visible()
        assert page.inner_text("#job-name") == "lost"
        page.click("text=Download solution")
        expect(page.locator("#download-status")).to_contain_text("failed: job 2 is not the job")

        for job_id, name in [("1", "saved"), ("2", "other")]:
            page.click(f"#job-row-{job_id} a")
            expect(page.locator("#job-name")).to_have_text(name)
        text = download_file(page, "solution", tmp_path / "best.sol").read_text()
        assert text.startswith(f"=obj= {other_job.objective:g}\n")


def test_notices_of_an_outage_end_with_it(page, cluster, small_model):
    solve_job(cluster, small_model)
    open_dashboard(page, cluster)
    cluster.signal_nodes([0], signal.SIGSTOP)
    expect(page.locator("#failover")).to_contain_text("became unavailable")
    cluster.signal_nodes([0], signal.SIGCONT)
    expect(page.locator("#failover")).to_be_hidden()
    page.context.set_offline(True)
    page.click("text=Download solution")
    expect(page.locator("#download-status")).to_contain_text("failed")
    page.context.set_offline(False)
    expect(page.locator("#download-status")).to_be_hidden()


def test_whole_row_selects_a_job_with_its_ignored_start(page, cluster, small_model):
    base = cluster.client.wait_for_job(cluster.client.submit_job(small_model).job_id)
    solve_job(cluster, small_model, name="tight", start=base.values, cutoff=19, priority=3)
    solve_job(cluster, small_model, start_job="1")
    page.set_viewport_size({"width": 390, "height": 800})
    open_dashboard(page, cluster)
    expect(page.locator("#comparison")).to_contain_text("differs by 0: proven equal")
    assert page.locator("#job-row-2").bounding_box()["height"] >= 44
    page.click("#job-row-2 [data-label=Priority]:text('3')")
    expect(page.locator("#job-name")).to_have_text("tight")
    expect(page.locator("#ignored-start")).to_contain_text("worse than the cutoff")
    expect(page.locator("#events")).to_contain_text("admin: submitted")
    expect(page.locator("#log")).to_contain_text("model: ")


def test_report_has_the_history_first_and_the_size_of_the_start(page, cluster, small_model):
    base = cluster.client.wait_for_job(cluster.client.submit_job(small_model).job_id)
    solve_job(cluster, small_model, start_job="1", fix={next(iter(base.values)): 0})
    open_report(page, cluster, "2")
    assert page.inner_text("#start-size") == str(len(base.values))
    tables = page.locator("#history, #changes").all()
    assert [table.get_attribute("id") for table in tables] == ["history", "changes"]
