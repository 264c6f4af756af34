"""The dashboard, the report and the OpenAPI document, in headless Chromium."""

import shutil
import signal

import pytest
from conftest import TIMEOUT_SECONDS
from openapi_spec_validator import validate
from playwright.sync_api import expect, sync_playwright

MARKUP_NAME = '<img src=x onerror="document.title=1">&amp;'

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
        with page.expect_download() as download:
            page.click(f"text=Download {label}")
        download.value.save_as(tmp_path / file_name)
    assert (tmp_path / "best.sol").read_text().startswith("=obj= 18\n")
    assert all(url.startswith(follower_url) for url in requested_urls)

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
