// Polls the page content, which the leader renders and escapes. The token stays in this tab, and is
// sent only to the cluster's replicas.

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
// A download also ends when a refresh from its replica fails, so this is for a silent connection.
const DOWNLOAD_TIMEOUT_MS = 300_000;
// Covers an election.
const DOWNLOAD_RETRY_MS = 15_000;
const MIN_MESSAGE_MS = 5000;
// A longer interval without a leader is no ordinary election.
const MAX_ELECTION_MS = 5000;

const getElement = (id) => document.getElementById(id);
const parseFragment = () => new URLSearchParams(location.hash.slice(1));
const listReplicaLinks = () => [...document.querySelectorAll("#replicas a.replica")];
const isQuorumError = (error) => ["no_quorum", "not_leader"].includes(error.error);
const isTransientError = (error) => !error.error || isQuorumError(error);
const sleep = (duration) => new Promise((resolve) => setTimeout(resolve, duration));

// The replica that answered last.
let activeOrigin = location.origin;
// Aborts the refresh in progress, so that a late response cannot replace a newer one.
let refreshController = new AbortController();
// Aborts the downloads from a replica, by origin.
const downloadControllers = new Map();
// Since when the page shows that a download found no replica with a quorum.
let downloadFailedAt = Infinity;
// Since when the refreshes get no figures because there is no leader.
let leaderLostAt = Infinity;
let isProbingOwnOrigin = false;
// Whether the user has selected a job that is not shown yet.
let isScrollPending = false;
// Why each replica that answers has no quorum, by host.
const quorumMessages = new Map();
// The `Shunter-Job-Identity` of each job that was shown or selected, by id. A restore issues ids again.
const jobIdentities = new Map();

// Makes the children of `target` equal to those of `source`, and keeps the nodes that both have,
// with their focus, selection and scroll position. An id identifies a node among its siblings.
function patchChildren(target, source) {
  const getKey = (node) => node.id || node.nodeName;
  const unmatchedNodes = Map.groupBy(target.childNodes, getKey);
  const pairs = [...source.childNodes].map((node) => [unmatchedNodes.get(getKey(node))?.shift(), node]);
  [...unmatchedNodes.values()].flat().forEach((node) => node.remove());
  let cursor = target.firstChild;
  for (const [oldNode, newNode] of pairs) {
    if (oldNode) patchNode(oldNode, newNode);
    // Moving a node would reset its state, so the nodes before one with an id move instead.
    while (oldNode?.id && oldNode.parentNode && cursor !== oldNode) {
      cursor = cursor.nextSibling;
      cursor.previousSibling.remove();
    }
    if (oldNode === cursor) cursor = cursor.nextSibling;
    else target.insertBefore(oldNode ?? newNode, cursor);
  }
}

function patchNode(target, source) {
  if (target.isEqualNode(source)) return;
  if (!(target instanceof Element)) {
    target.nodeValue = source.nodeValue;
    return;
  }
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) target.setAttribute(name, value);
  patchChildren(target, source);
}

function showMessage(id, ...parts) {
  const message = new DocumentFragment();
  message.append(...parts);
  patchChildren(getElement(id), message);
  getElement(id).hidden = parts.length === 0;
}

function showError(error) {
  getElement("content").classList.add("stale");
  showMessage("failover");
  const note = getElement("content").hasChildNodes() ? " The figures below are the last ones received." : "";
  if (isQuorumError(error)) leaderLostAt = Math.min(leaderLostAt, performance.now());
  if (isQuorumError(error) && performance.now() < leaderLostAt + MAX_ELECTION_MS) {
    showMessage("banner", `Waiting for the election of a leader.${note}`);
  } else if (isQuorumError(error)) {
    const causes = [...quorumMessages].map(([host, message]) => `\n${host}: ${message}`).sort();
    showMessage("banner", "Paused: the cluster has no quorum. The solve resumes when a majority of the " +
      "coordinators is connected and past the recovery barrier; `shunter status` shows what each " +
      `waits for.${note}${causes.join("")}`);
  } else if (error.error === "unknown_job") {
    showMessage("banner", `${error.message}.${note} Reload the page to show the current jobs.`);
  } else if (error.error) {
    showMessage("banner", error.message);
  } else {
    const links = listReplicaLinks().flatMap((link) => [" ", link.cloneNode(true)]);
    showMessage("banner", `No coordinator with a certificate that this browser accepts answers.${note} ` +
      "The solve continues if a majority is up." +
      (links.length ? " Open one, and accept its certificate:" : ""), ...links);
  }
}

function getDownloadSignal(origin) {
  if (!downloadControllers.has(origin)) downloadControllers.set(origin, new AbortController());
  return downloadControllers.get(origin).signal;
}

// Tries each replica until one answers with a quorum. Without `signal`, it is a download.
async function requestResource(path, jobIdentity, signal) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
  if (jobIdentity) headers["Shunter-Job-Identity"] = jobIdentity;
  const origins = listReplicaLinks().map((link) => link.origin);
  let failure;
  for (const origin of new Set([activeOrigin, location.origin, ...origins])) {
    try {
      const timeout = AbortSignal.timeout(signal ? REQUEST_TIMEOUT_MS : DOWNLOAD_TIMEOUT_MS);
      const attemptSignal = AbortSignal.any([signal ?? getDownloadSignal(origin), timeout]);
      const response = await fetch(origin + path, { headers, signal: attemptSignal });
      if (!response.ok) throw await response.json();
      const body = await response.blob();
      activeOrigin = origin;
      quorumMessages.clear();
      leaderLostAt = Infinity;
      return body;
    } catch (error) {
      if (signal?.aborted || !isTransientError(error)) throw error;
      if (!failure?.error) failure = error;
      if (!signal) continue;
      downloadControllers.get(origin)?.abort();
      downloadControllers.delete(origin);
      const { host } = new URL(origin);
      if (error.error) quorumMessages.set(host, error.message);
      else quorumMessages.delete(host);
      // Each of the other replicas may take a whole timeout.
      if (error.error) showError(error);
      getElement("content").classList.add("stale");
    }
  }
  throw failure;
}

// Returns to the replica that served the page once it is ready, without delaying a refresh.
async function probeOwnOrigin() {
  if (isProbingOwnOrigin) return;
  isProbingOwnOrigin = true;
  const response = await fetch("/readyz", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch(() => null);
  if (response?.ok) activeOrigin = location.origin;
  isProbingOwnOrigin = false;
}

async function refreshContent() {
  refreshController.abort();
  const { signal } = (refreshController = new AbortController());
  const hasToken = sessionStorage.getItem("token") !== null;
  getElement("login").hidden = hasToken;
  if (!hasToken) return;
  const fragment = parseFragment();
  const query = new URLSearchParams({ page: fragment.get("page")?.match(/^\d{1,9}$/)?.[0] ?? 1 });
  if (fragment.get("job")) query.set("job_id", fragment.get("job"));
  try {
    const template = document.createElement("template");
    const jobIdentity = jobIdentities.get(fragment.get("job"));
    template.innerHTML = await (await requestResource(`/v1/dashboard?${query}`, jobIdentity, signal)).text();
    signal.throwIfAborted();
    patchChildren(getElement("content"), template.content);
    // The page keeps its job, so that the buttons never change to another job under the pointer.
    const { job: shownJobId, identity } = document.querySelector("[data-job]")?.dataset ?? {};
    if (shownJobId && !jobIdentities.has(shownJobId)) jobIdentities.set(shownJobId, identity);
    if (shownJobId && !fragment.get("job")) history.replaceState(null, "", extendFragment("job", shownJobId));
    if (isScrollPending) scrollTo(0, 0);
    isScrollPending = false;
    getElement("content").classList.remove("stale");
    getElement("updated-at").textContent = `updated ${new Date().toLocaleTimeString()}`;
    showMessage("banner");
    const note = `${location.host} became unavailable. Live figures now come from ${new URL(activeOrigin).host}.`;
    showMessage("failover", ...(activeOrigin === location.origin ? [] : [note]));
    if (activeOrigin !== location.origin) probeOwnOrigin();
    if (performance.now() > downloadFailedAt + MIN_MESSAGE_MS) showMessage("download-status");
  } catch (error) {
    if (signal.aborted) return;
    if (error.error === "unauthorized") sessionStorage.removeItem("token");
    showError(error);
  }
}

async function downloadFile({ path, file }, jobIdentity) {
  showMessage("download-status", `Downloading ${file}…`);
  downloadFailedAt = Infinity;
  const deadline = performance.now() + DOWNLOAD_RETRY_MS;
  for (;;) {
    try {
      const url = URL.createObjectURL(await requestResource(path, jobIdentity));
      Object.assign(document.createElement("a"), { href: url, download: file }).click();
      URL.revokeObjectURL(url);
      return showMessage("download-status");
    } catch (error) {
      if (!isTransientError(error) || performance.now() > deadline) {
        if (isTransientError(error)) downloadFailedAt = performance.now();
        let cause = error.error ? error.message : "no coordinator answers";
        if (error.error === "unauthorized") cause = "the token is not valid; sign in again";
        return showMessage("download-status", `The download of ${file} failed: ${cause}`);
      }
      await sleep(REFRESH_INTERVAL_MS);
    }
  }
}

function storeToken(token) {
  // A header value is limited to ASCII, and so is every valid token.
  sessionStorage.setItem("token", encodeURIComponent(token.trim()));
  showMessage("download-status");
}

function applyFragment() {
  const fragment = parseFragment();
  if (fragment.get("token")) {
    storeToken(fragment.get("token"));
    fragment.delete("token");
    history.replaceState(null, "", `#${fragment}`);
  }
  // Until the response arrives, the buttons may belong to another job.
  document.querySelectorAll("button[data-path]").forEach((button) => (button.disabled = true));
  return refreshContent();
}

function extendFragment(name, value) {
  const fragment = parseFragment();
  fragment.set(name, value);
  return `#${fragment}`;
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(getElement("token").value);
  refreshContent();
});
document.body.addEventListener("click", (event) => {
  const { target } = event;
  // The whole row selects its job, unless the click ends a selection of text.
  if (!target.closest("a") && getSelection().isCollapsed) target.closest("#jobs tr")?.querySelector("a")?.click();
  if (target.dataset.path) downloadFile(target.dataset, target.closest("[data-job]").dataset.identity);
  if (target.matches("a[data-identity]")) jobIdentities.set(target.textContent, target.dataset.identity);
  if (target.matches("a[href^='#job=']")) isScrollPending = true;
  if (target.dataset.page) location.hash = extendFragment("page", target.dataset.page);
  if (target.matches("a.replica") && target.origin === location.origin) {
    // Only a reload offers the new certificate of a replica that has restarted.
    event.preventDefault();
    location.reload();
  } else if (target.matches("a.replica")) {
    // The token is not part of the link, so that a copy of the link does not disclose it.
    event.preventDefault();
    const token = decodeURIComponent(sessionStorage.getItem("token") ?? "");
    location.assign(target.href + extendFragment("token", token));
  }
});
addEventListener("hashchange", applyFragment);

await applyFragment();
for (;;) {
  await sleep(REFRESH_INTERVAL_MS);
  if (!document.hidden) await refreshContent();
}
