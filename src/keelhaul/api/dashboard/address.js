// What the reader is looking at lives in the page's address, so that a link shows the same.

const DEFAULTS = { status: "completed", tenant: "", workflow: "", outcome: "", before: "", cursor: "", by: "workflow", since_s: "3600" };

export function filters() {
  return { ...DEFAULTS, ...Object.fromEntries(new URLSearchParams(location.search)) };
}

export function setFilters(changes, { inPlace = false, dropsJob = false } = {}) {
  const changed = Object.entries({ ...filters(), ...changes }).filter(([name, value]) => value !== DEFAULTS[name]);
  const address = new URL(location);
  address.search = new URLSearchParams(changed);
  if (dropsJob) address.hash = "";
  history[inPlace ? "replaceState" : "pushState"](null, "", address);
}

export const chosenJob = () => location.hash.slice(1);

export const LIST_FILTERS = ["status", "tenant", "workflow", "outcome", "before"];

/** The end of the period that is shown, in Unix seconds. Empty if that is now. */
export const periodEnd = () => Date.parse(filters().before) / 1000 || "";

export const isListNarrowed = () => [...LIST_FILTERS, "cursor"].some((name) => filters()[name] !== DEFAULTS[name]);

/** People paste an id alone, or within a link or a line of a log. */
export const jobIdIn = (text) => text.match(/job_[0-9a-f]+/)?.[0] ?? text.trim();
