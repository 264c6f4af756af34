"""The dashboard and the report show only what a job claims at present."""

import re
import signal

import test_dashboard
from playwright.sync_api import expect
from test_dashboard import open_dashboard, open_report, solve_job
from test_replanning import SHORT_MODEL

page = test_dashboard.page

LEVEL_MODEL = """Minimize multi-objectives
 uncovered: Priority=2 AbsTol=1
  skip_1 + skip_2
 cost: Priority=1
  400 duty_1 + 650 duty_2
Subject To
 train_1: duty_1 + skip_1 = 1
 train_2: duty_2 + skip_2 = 1
Binaries
 duty_1 duty_2 skip_1 skip_2
End
"""
RECORD_BANNERS_SCRIPT = """() => {
  const banner = document.getElementById("banner");
  window.banners = [];
  const observer = new MutationObserver(() => window.banners.push(banner.textContent));
  observer.observe(banner, { childList: true, characterData: true, subtree: true });
}"""


def write_model(directory, text):
    (directory / "model.lp").write_text(text)
    return directory / "model.lp"


def write_hard_level_model(directory, rows):
    """Returns a model whose first level is hard, and a start that is optimal for that level."""
    items, slacks = [f"item_{index}" for index in range(80)], [f"slack_{row}" for row in range(9)]
    lines = ["Minimize multi-objectives", " slack: Priority=2", " + ".join(slacks)]
    lines += [" cost: Priority=1", "extra", "Subject To", "extra >= 7"]
    for slack, weights in zip(slacks, rows, strict=True):
        terms = " + ".join(f"{weight} {item}" for weight, item in zip(weights, items, strict=True))
        lines.append(f"{terms} + {slack} = {sum(weights[::2])}")
    start = {item: 1 - index % 2 for index, item in enumerate(items)} | dict.fromkeys(slacks, 0)
    return write_model(directory, "\n".join([*lines, "Binary", *items, "End"])), start | {
        "extra": 7
    }


def test_lines_end_where_their_values_were_withdrawn(page, cluster, tmp_path, endless_rows):
    model, start = write_hard_level_model(tmp_path, endless_rows)
    job = solve_job(cluster, model, time_limit=1, gap=0.01)
    while job.bound is None:
        cluster.client.resume_job("1", time_limit=job.elapsed_seconds + 1)
        job = cluster.client.wait_for_job("1").job
    cluster.client.resume_job("1", start=start, time_limit=None)
    assert cluster.client.wait_for_job("1").job.status == "optimal"
    open_report(page, cluster, "1")
    progress, gap, _ = page.locator("figure").all()
    for line in [*progress.locator("path.line").all(), gap.locator("path.line.primary")]:
        assert re.search(r"H[\d.]+M", line.get_attribute("d"))
    assert progress.locator("h3").inner_text().endswith("of the last level (cost)")
    assert "First solution of the last level (cost): " in progress.inner_text()


def test_level_table_has_the_values_of_the_plan(page, cluster, tmp_path):
    solve_job(cluster, write_model(tmp_path, LEVEL_MODEL))
    open_dashboard(page, cluster)
    assert page.locator("#levels [data-label='This plan']").all_inner_texts() == ["1", "400"]
    assert page.locator("#levels [data-label='Best found']").all_inner_texts() == ["0", "400"]


def test_only_the_source_of_the_start_is_compared(page, cluster, small_model):
    solve_job(cluster, small_model)
    solve_job(cluster, small_model, after="1")
    solve_job(cluster, small_model, start_job="1", change_penalty=1)
    open_dashboard(page, cluster)
    assert "the objective, including penalties, differs" in page.inner_text("#comparison")
    page.click("#job-row-2 a")
    expect(page.locator("#job-2")).to_be_visible()
    assert page.locator("#comparison").count() == 0


def test_paused_job_has_no_estimate(page, cluster, endless_model):
    cluster.wait_for_solution(cluster.client.submit_job(endless_model, time_limit=3600).job_id)
    open_dashboard(page, cluster)
    expect(page.locator("#estimate")).to_contain_text("in ")
    cluster.client.submit_job(endless_model, priority=5)
    expect(page.locator("#waiting-reason")).to_be_visible()
    assert page.inner_text("#estimate") == "unknown"


def test_no_job_is_running_without_workers(page, cluster, small_model):
    solve_job(cluster, small_model)
    open_dashboard(page, cluster)
    cluster.signal_nodes([3], signal.SIGKILL)
    expect(page.locator("#workers")).to_contain_text("Processes: 0")
    cluster.client.submit_job(small_model)
    assert page.inner_text("#running-job") == "Job 2 is waiting for workers."


def test_charts_of_a_job_at_its_first_level_name_their_level(page, cluster, tmp_path):
    options = {"relax_rows": "cover_*", "start": {"early": 0, "late": 0}, "time_limit": 0}
    solve_job(cluster, write_model(tmp_path, SHORT_MODEL), **options)
    open_dashboard(page, cluster)
    states = page.locator("#levels [data-label=State]").all_inner_texts()
    assert states == ["not proven", "not begun"]
    assert "The charts show the last level" in page.inner_text("#chart-level")


def test_failed_download_is_cleared_by_a_new_token(page, cluster, small_model):
    solve_job(cluster, small_model)
    viewer = cluster.client.create_token("viewer", "viewer")
    page.goto(f"{cluster.urls[0]}/#token={viewer['token']}")
    expect(page.locator("#download-solution")).to_be_enabled()
    cluster.client.revoke_token(viewer["token_id"])
    expect(page.locator("#login")).to_be_visible()
    page.click("#download-solution")
    expect(page.locator("#download-status")).to_contain_text("failed")
    assert page.inner_text("#download-status").endswith("sign in again")
    page.fill("#token", cluster.token)
    page.click("#login button")
    expect(page.locator("#login")).to_be_hidden()
    assert page.locator("#download-status").is_hidden()


def test_report_of_a_replan_accounts_for_each_change(page, cluster, tmp_path):
    text = "Minimize\n {0} + 2 late\nSubject To\n {0} + late >= 1\nBinaries\n {0} late\nEnd\n"
    solve_job(cluster, write_model(tmp_path, text.format("early")))
    model = write_model(tmp_path, text.format("noon"))
    solve_job(cluster, model, start_job="1", change_penalty=0.1)
    solve_job(cluster, model, start={"noon": 0, "late": 1}, change_penalty=0.1, cutoff=1.5)
    open_report(page, cluster, "3")
    assert page.inner_text("#ignored-start").startswith("The change penalty counts from the start.")
    open_report(page, cluster, "2")
    counts = page.locator("#changes td.name").count(), int(page.inner_text("#removed-count"))
    assert counts == (1, 1)
    assert cluster.client.compare_jobs("1", "2")["jobs"][0]["changed_variable_count"] == 2


def test_short_loss_of_the_leader_is_named_an_election(page, cluster):
    open_dashboard(page, cluster, cluster.find_leader_index())
    page.evaluate(RECORD_BANNERS_SCRIPT)
    cluster.pause_followers()
    expect(page.locator("#banner")).to_contain_text("Paused: the cluster has no quorum")
    banners = [
        text for text in page.evaluate("window.banners") if "leader" in text or "quorum" in text
    ]
    assert banners[0].startswith("Waiting for the election of a leader.")


def test_report_of_an_ended_job_promises_no_data(page, cluster, small_model):
    assert solve_job(cluster, small_model, cutoff=1000).status == "cutoff"
    open_report(page, cluster, "1")
    assert "No data" in page.inner_text("#charts") and "yet" not in page.inner_text("#charts")
