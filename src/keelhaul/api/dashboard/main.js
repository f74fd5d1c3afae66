// Polling the API, and asking for a key when it wants one.

import { showCluster } from "./cluster.js";
import { byId } from "./elements.js";
import { showJob, showJobs, showNoJob } from "./jobs.js";

const POLL_MS = 2000;
const ANSWER_MS = 11000;
// Shown until the reader picks a job.
let sampleJobId = null;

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
  byId("cluster").hidden = !operator;
}

/** Returns false if a key is needed first. */
async function refreshCluster() {
  try {
    const status = await ask("v1/status");
    reveal(true, true);
    showCluster(status);
    setConnection(`Live from node ${status.node}`);
  } catch (error) {
    if (error.status === 401) {
      reveal(false, false);
      askForKey();
      return false;
    }
    if (error.status === 403) {
      reveal(true, false);
      setConnection(error.message);
    } else {
      setConnection(`This node is not answering: ${error.message}`, true);
    }
  }
  return true;
}

async function refreshList() {
  const status = byId("filter").value;
  const { jobs } = await ask(`v1/jobs?limit=12${status ? `&status=${status}` : ""}`);
  sampleJobId ??= jobs[0]?.id;
  // A list that moves cannot be clicked.
  if (!byId("jobs").matches(":hover")) showJobs(jobs);
}

async function refreshJob() {
  const chosen = () => location.hash.slice(1) || sampleJobId;
  const id = chosen();
  if (!id) return showNoJob("No job has completed yet.");
  try {
    const job = await ask(`v1/jobs/${encodeURIComponent(id)}`);
    if (id === chosen()) showJob(job);
  } catch (error) {
    if (id !== chosen()) return;
    if (id === sampleJobId) sampleJobId = null;
    showNoJob(error.message);
  }
}

async function refreshJobs() {
  await refreshList().catch((error) => byId("jobs").replaceChildren(error.message));
  await refreshJob();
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
  location.reload();
});
byId("find").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = byId("job-id").value.trim();
});
byId("filter").addEventListener("change", refreshJobs);
addEventListener("hashchange", refreshJob);
poll();
