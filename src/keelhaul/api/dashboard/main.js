// Polling the API, and asking for a key when it wants one.

import { chosenJob, filters, isListNarrowed, jobIdIn, setFilters } from "./address.js";
import { ask } from "./ask.js";
import { showCluster } from "./cluster.js";
import { byId } from "./elements.js";
import { isShown, noteCurrentJob, noteStaleJob, showJob, showJobTiming, showNoJob } from "./job.js";
import { listQuery, showList, showListError, watchFilters } from "./list.js";
import { makePlan, showServersWanted } from "./plan.js";
import { reportQuery, showReport, showReportError } from "./report.js";

const POLL_MS = 2000;
// The report moves in steps of 10 s, and costs the node more than the rest of the page.
const REPORT_MS = 10000;
// A sound node answers sooner than this, even while it waits for a silent peer's report.
const SLOW_MS = 2500;
// An ended job can only get a label or be deleted.
const ENDED_JOB_MS = 10000;
// Shown until the reader picks a job: the newest one that the list has with these filters.
let sample = { query: null, id: null };
let fetched = { id: null, etag: null, at: 0, hasEnded: false };
let scrolledToId = null;
let nodeName = location.host;
let reported = { query: null, at: 0 };

/** The figures fade when they are partial, and the alerts too when they are old. */
function setConnection(text, trouble = "") {
  Object.assign(byId("connection"), { textContent: text, className: trouble ? "bad" : "" });
  byId("cluster").className = trouble;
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
  const slow = setTimeout(() => setConnection("Waiting for this node to answer", "stale"), SLOW_MS);
  try {
    const status = (await ask("v1/status")).body;
    nodeName = status.node;
    reveal(true, true);
    showCluster(status);
    showServersWanted(status);
    const isWhole = status.majority && status.nodes.every(({ state, load }) => load || state !== "up");
    setConnection(isWhole ? `Live from node ${status.node}` : `Node ${status.node} has only part of the figures`, isWhole ? "" : "partial");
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
      if (filters().tenant) {
        byId("linked-tenant").textContent = filters().tenant;
        byId("link-note").hidden = !isTenant;
        setFilters({ tenant: "", cursor: "" }, { inPlace: true });
      }
      setConnection(isTenant ? "Signed in as a tenant" : error.message, isTenant ? "" : "stale");
    } else {
      setConnection(`Node ${nodeName} is not answering: ${error.message}`, "stale");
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
    const page = (await ask(`v1/jobs?${query}`)).body;
    if (query !== listQuery()) return true;
    if (query !== sample.query || !sample.id) sample = { query, id: page.jobs[0]?.id };
    showList(query, page);
    return true;
  } catch (error) {
    if (query === listQuery()) showListError(query, error.message);
    return false;
  }
}

async function refreshJob(isListed) {
  const chosen = () => chosenJob() || sample.id;
  const id = chosen();
  if (!id) return showNoJob(isListed ? "No job to show." : "The jobs cannot be listed.");
  const last = isShown(id) && fetched.id === id ? fetched : {};
  if (last.hasEnded && isListed && performance.now() < last.at + ENDED_JOB_MS) return;
  try {
    const reply = await ask(`v1/jobs/${encodeURIComponent(id)}?include=request`, last.etag);
    if (id !== chosen()) return;
    const news = reply && { id, etag: reply.etag, hasEnded: reply.body.duration_s !== null };
    fetched = { ...(news ?? last), at: performance.now() };
    if (reply) showJob(reply.body);
    noteCurrentJob();
    // The time of a job that runs is spent even while the job does not change.
    if (!fetched.isTimed) {
      const timing = await ask(`v1/jobs/${encodeURIComponent(id)}/timing`);
      if (id !== chosen() || !isShown(id)) return;
      showJobTiming(timing.body);
      fetched.isTimed = fetched.hasEnded;
    }
  } catch (error) {
    // A job stays on the page through an outage, and leaves it only once it is known to be gone.
    if (id !== chosen()) return;
    fetched.at = -Infinity;
    if (error.status !== 404 && isShown(id)) return noteStaleJob(error.message);
    if (id === sample.id) sample.id = null;
    showNoJob(error.message);
  }
  if (id === chosenJob() && id !== scrolledToId) {
    scrolledToId = id;
    goToTimeline();
  }
}

function goToTimeline() {
  byId("timeline").scrollIntoView();
  byId("timeline").focus({ preventScroll: true });
}

async function refreshReport() {
  const query = reportQuery();
  if (query === reported.query && performance.now() < reported.at + REPORT_MS) return;
  reported = { query, at: performance.now() };
  try {
    const report = (await ask(`v1/report?${query}`)).body;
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

function poll(refresh) {
  setTimeout(async () => {
    if (!document.hidden) await refresh();
    if (byId("sign-in").hidden) poll(refresh);
  }, POLL_MS);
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
  const id = jobIdIn(byId("job-id").value);
  if (id === chosenJob()) goToTimeline();
  location.hash = id;
});
byId("jobs").addEventListener("click", ({ target }) => {
  // The address stays the same, so nothing else notices this click.
  if (target.hash === location.hash) goToTimeline();
});
byId("plan-form").addEventListener("submit", makePlan);
watchFilters(refreshJobs);
// The two run apart, so that a job which is slow to come cannot hide that the node has frozen.
if (await refreshCluster()) {
  poll(refreshCluster);
  await refreshJobs();
  if (isListNarrowed() && !chosenJob()) byId("list").scrollIntoView();
  poll(refreshJobs);
}
