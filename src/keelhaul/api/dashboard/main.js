// Polling the API, and asking for a key when it wants one.

import { chosenJob, filters, setFilters } from "./address.js";
import { showCluster } from "./cluster.js";
import { byId } from "./elements.js";
import { isShown, noteStaleJob, showJob, showNoJob } from "./job.js";
import { listQuery, showList, showListError, watchFilters } from "./list.js";
import { reportQuery, showReport, showReportError } from "./report.js";

const POLL_MS = 2000;
// The report moves in steps of 10 s, and costs the node more than the rest of the page.
const REPORT_MS = 10000;
// A sound node answers sooner than this, even while it waits for a silent peer's report.
const SLOW_MS = 2500;
const ANSWER_MS = 11000;
// Shown until the reader picks a job.
let sampleJobId = null;
let scrolledToId = null;
let reported = { query: null, at: 0 };

async function ask(path) {
  const key = sessionStorage.getItem("key");
  const headers = key ? { Authorization: `Bearer ${key}` } : {};
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(ANSWER_MS) });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.detail), { status: response.status });
  return body;
}

function setConnection(text, trouble = false) {
  Object.assign(byId("connection"), { textContent: text, className: trouble ? "bad" : "" });
  byId("cluster").classList.toggle("stale", trouble);
}

function askForKey() {
  byId("key-error").textContent = sessionStorage.getItem("key") ? "That key is not known." : "";
  sessionStorage.removeItem("key");
  setConnection("");
  byId("key").focus();
}

function reveal(signedIn, operator) {
  byId("sign-in").hidden = signedIn;
  byId("forget").hidden = !signedIn || !sessionStorage.getItem("key");
  document.querySelector("main").hidden = !signedIn;
  byId("cluster").hidden = byId("filter-tenant").hidden = !operator;
}

/** Returns false if a key is needed first. */
async function refreshCluster() {
  const slow = setTimeout(() => setConnection("Waiting for this node to answer", true), SLOW_MS);
  try {
    const status = await ask("v1/status");
    reveal(true, true);
    showCluster(status);
    const isWhole = status.majority && status.nodes.every(({ state, load }) => load || state !== "up");
    setConnection(isWhole ? `Live from node ${status.node}` : `Node ${status.node} has only part of the figures`, !isWhole);
  } catch (error) {
    if (error.status === 401) {
      reveal(false, false);
      askForKey();
      return false;
    }
    if (error.status === 403) {
      // A cluster without keys gives 403 to a page that was opened under a foreign name.
      const isTenant = Boolean(sessionStorage.getItem("key"));
      reveal(true, false);
      // A tenant cannot see this filter, and so could not clear it.
      if (filters().tenant) setFilters({ tenant: "", cursor: "" }, { inPlace: true });
      setConnection(isTenant ? "Signed in as a tenant" : error.message, !isTenant);
    } else {
      setConnection(`This node is not answering: ${error.message}`, true);
    }
  } finally {
    clearTimeout(slow);
  }
  return true;
}

/** Returns false if the node did not answer. */
async function refreshList() {
  const query = listQuery();
  try {
    const page = await ask(`v1/jobs?${query}`);
    sampleJobId ??= page.jobs[0]?.id;
    if (query === listQuery()) showList(query, page);
    return true;
  } catch (error) {
    if (query === listQuery()) showListError(query, error.message);
    return false;
  }
}

async function refreshJob(isListed) {
  const chosen = () => chosenJob() || sampleJobId;
  const id = chosen();
  if (!id) return showNoJob(isListed ? "No job to show." : "The jobs cannot be listed.");
  try {
    const job = await ask(`v1/jobs/${encodeURIComponent(id)}?include=request`);
    if (id === chosen()) showJob(job);
  } catch (error) {
    // A job stays on the page through an outage, and leaves it only once it is known to be gone.
    if (id !== chosen()) return;
    if (error.status !== 404 && isShown(id)) return noteStaleJob(error.message);
    if (id === sampleJobId) sampleJobId = null;
    showNoJob(error.message);
  }
  if (id === chosenJob() && id !== scrolledToId) {
    scrolledToId = id;
    byId("timeline").scrollIntoView();
  }
}

async function refreshReport() {
  const query = reportQuery();
  if (query === reported.query && performance.now() < reported.at + REPORT_MS) return;
  reported = { query, at: performance.now() };
  try {
    const report = await ask(`v1/report?${query}`);
    if (query === reportQuery()) showReport(query, report);
  } catch (error) {
    if (query === reportQuery()) showReportError(query, error.message);
  }
}

async function refreshJobs() {
  // The report comes above the job, so it is drawn before the page scrolls there.
  const [isListed] = await Promise.all([refreshList(), refreshReport()]);
  await refreshJob(isListed);
}

async function poll() {
  if (!document.hidden) {
    if (!(await refreshCluster())) return;
    await refreshJobs();
  }
  setTimeout(poll, POLL_MS);
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("key", byId("key").value.trim());
  location.reload();
});
byId("forget").addEventListener("click", () => {
  sessionStorage.removeItem("key");
  // The address names a job and filters, which are no business of the next key.
  location.replace(location.pathname);
});
byId("find").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = byId("job-id").value.trim();
});
watchFilters(refreshJobs);
poll();
