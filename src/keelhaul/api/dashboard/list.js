// The list of jobs, with its filters and pages.

import { filters, setFilters } from "./address.js";
import { byId, el, span, table } from "./elements.js";

const PAGE_JOBS = 25;
const FIELDS = ["status", "tenant", "workflow", "by", "since_s"];
let drawnQuery = null;
let nextCursor = null;

export function listQuery() {
  const { status, tenant, workflow, cursor } = filters();
  const given = Object.entries({ status, tenant, workflow, cursor }).filter(([, value]) => value);
  return `${new URLSearchParams([["limit", PAGE_JOBS], ...given])}`;
}

export function showList(query, { jobs, next_cursor }) {
  const list = byId("jobs");
  // Rows that move can be neither clicked nor stepped through. Other filters need other rows, though.
  const isHeld = query === drawnQuery && list.matches(":hover, :focus-within");
  byId("list-note").textContent = isHeld ? "paused while you are in it" : "";
  if (isHeld) return;
  [drawnQuery, nextCursor] = [query, next_cursor];
  byId("newest").disabled = !filters().cursor;
  byId("older").disabled = !nextCursor;
  const rows = jobs.map((job) => [
    el("a", { href: `#${encodeURIComponent(job.id)}`, title: job.id }, `${job.id.slice(0, 12)}…`),
    el("bdi", {}, job.tenant),
    span(job.status, job.status.replace("_", " ")),
    new Date(job.created_at * 1000).toLocaleTimeString("en-GB"),
  ]);
  list.replaceChildren(rows.length ? table(["job", "tenant", "status", ">created"], rows) : span("soft", "None."));
}

export function showListError(query, message) {
  byId("list-note").textContent = "";
  if (query === drawnQuery) byId("list-note").append(span("bad", `not current: ${message}`));
  else byId("jobs").replaceChildren(span("bad", message));
}

export function watchFilters(refresh) {
  const showFilters = () => FIELDS.forEach((name) => (byId(`filter-${name}`).value = filters()[name]));
  const change = (changes) => {
    setFilters(changes);
    refresh();
  };
  for (const name of FIELDS) {
    byId(`filter-${name}`).addEventListener("change", ({ target }) => change({ [name]: target.value, cursor: "" }));
  }
  byId("older").addEventListener("click", () => {
    // This very click may have ended the typing of a filter, which the cursor knows nothing of.
    if (drawnQuery === listQuery()) change({ cursor: nextCursor });
  });
  byId("newest").addEventListener("click", () => change({ cursor: "" }));
  addEventListener("popstate", () => {
    showFilters();
    refresh();
  });
  showFilters();
}
