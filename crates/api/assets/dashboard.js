// Polls the page content, which the leader renders and escapes. The token stays in this tab.

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;

const getElement = (id) => document.getElementById(id);
const getFragmentParameter = (name) => new URLSearchParams(location.hash.slice(1)).get(name);

// Replacing the content between pointerdown and pointerup would swallow the click.
let isPointerDown = false;

function showBanner(text) {
  getElement("banner").textContent = text;
  getElement("banner").hidden = !text;
  getElement("content").classList.toggle("stale", Boolean(text));
}

async function requestResource(path, signal) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
  const response = await fetch(path, { headers, signal });
  if (!response.ok) throw await response.json();
  return response;
}

function describeError(error) {
  if (["no_quorum", "not_leader"].includes(error.error)) {
    return "Paused: the cluster has no quorum. The solve resumes when a majority of the " +
      "coordinators is back. The figures below are the last ones received.";
  }
  if (error.error) return error.message;
  return "This coordinator does not answer. The solve continues if a majority of the others is " +
    "up: open one of them from the list of replicas. The figures below are the last ones received.";
}

async function refreshContent() {
  const hasToken = sessionStorage.getItem("token") !== null;
  getElement("login").hidden = hasToken;
  if (!hasToken) return;
  const jobId = getFragmentParameter("job");
  const path = `/v1/dashboard?${new URLSearchParams(jobId ? { job_id: jobId } : {})}`;
  try {
    const response = await requestResource(path, AbortSignal.timeout(REQUEST_TIMEOUT_MS));
    const html = await response.text();
    if (!isPointerDown && getSelection().isCollapsed) {
      getElement("content").innerHTML = html;
      getElement("updated-at").textContent = `updated ${new Date().toLocaleTimeString()}`;
    }
    showBanner("");
  } catch (error) {
    if (error.error === "unauthorized") sessionStorage.removeItem("token");
    showBanner(describeError(error));
  }
}

async function downloadFile({ path, file }) {
  const url = URL.createObjectURL(await (await requestResource(path)).blob());
  Object.assign(document.createElement("a"), { href: url, download: file }).click();
  URL.revokeObjectURL(url);
}

// A header value is limited to ASCII, and so is every valid token.
const storeToken = (token) => sessionStorage.setItem("token", encodeURIComponent(token.trim()));

function applyFragment() {
  const token = getFragmentParameter("token");
  if (token) {
    storeToken(token);
    history.replaceState(null, "", location.pathname);
  }
  return refreshContent();
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(getElement("token").value);
  refreshContent();
});
getElement("content").addEventListener("click", ({ target }) => {
  if (target.dataset.path) downloadFile(target.dataset).catch((error) => showBanner(describeError(error)));
});
addEventListener("pointerdown", () => (isPointerDown = true));
for (const name of ["pointerup", "pointercancel", "contextmenu"]) {
  addEventListener(name, () => (isPointerDown = false));
}
addEventListener("hashchange", applyFragment);

await applyFragment();
for (;;) {
  await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  if (!document.hidden) await refreshContent();
}
