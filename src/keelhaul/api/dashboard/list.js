// The list of jobs, with its filters and pages.

import { LIST_FILTERS, filters, periodEnd, setFilters } from "./address.js";
import { byId, dateAndTime, el, prose, span, table } from "./elements.js";

const PAGE_JOBS = 25;
const FIELDS = [...LIST_FILTERS, "by", "since_s"];
const OUTCOMES = { late: { late: "true" }, wrong: { correct: "false" } };
let drawnQuery = null;
let nextCursor = null;

export function listQuery() {
  const { status, tenant, workflow, outcome, cursor } = filters();
  const wanted = { status, tenant, workflow, ...OUTCOMES[outcome], created_before: periodEnd(), cursor };
  const given = Object.entries(wanted).filter(([, value]) => value);
  return `${new URLSearchParams([["limit", PAGE_JOBS], ...given])}`;
}

export function showList(query, { jobs, next_cursor }) {
  const list = byId("jobs");
  // Rows that move can be neither clicked nor stepped through. Other filters need other rows, though.
  const isHeld = query === drawnQuery && list.matches(":hover, :focus-within");
  byId("list-note").textContent = isHeld ? "paused while you are in it" : "";
  if (isHeld) return;
  [drawnQuery, nextCursor] = [query, next_cursor];
  enablePaging();
  const rows = jobs.map((job) => [
    el("a", { href: `#${encodeURIComponent(job.id)}`, title: job.id }, `${job.id.slice(0, 12)}…`),
    el("bdi", {}, job.tenant),
    span(job.status, job.status.replace("_", " ")),
    el("span", { title: dateAndTime(job.created_at) }, briefTime(new Date(job.created_at * 1000))),
  ]);
  list.replaceChildren(rows.length ? table(["job", "tenant", "status", ">created"], rows) : span("soft", next_cursor ? "None so far. Try older ones." : "None."));
}

/** A button that is disabled loses the keyboard's focus, so that passes to the other. */
function enablePaging() {
  const [newest, older, focused] = [byId("newest"), byId("older"), document.activeElement];
  newest.disabled = !filters().cursor;
  older.disabled = !nextCursor;
  if (focused === older && older.disabled) newest.focus();
  if (focused === newest && newest.disabled) older.focus();
}

function briefTime(date) {
  const isToday = date.toDateString() === new Date().toDateString();
  return isToday ? date.toLocaleTimeString("en-GB") : date.toLocaleDateString("en-GB", { day: "numeric", month: "short" });
}

export function showListError(query, message) {
  enablePaging();
  byId("list-note").textContent = "";
  if (query === drawnQuery) byId("list-note").append(span("bad", "not current: ", ...prose(message)));
  else byId("jobs").replaceChildren(span("bad", ...prose(message)));
}

export function watchFilters(refresh) {
  const showFilters = () => FIELDS.forEach((name) => (byId(`filter-${name}`).value = filters()[name]));
  const change = (changes, options) => {
    setFilters(changes, options);
    refresh();
  };
  for (const name of FIELDS) {
    byId(`filter-${name}`).addEventListener("change", ({ target }) => {
      const chosen = { [name]: target.value.trim() };
      // The job in the timeline may not be one that the new list has.
      if (LIST_FILTERS.includes(name)) change({ ...chosen, cursor: "" }, { dropsJob: true });
      else change(chosen);
    });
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
