// What the reader is looking at lives in the page's address, so that a link shows the same.

const DEFAULTS = { status: "completed", tenant: "", workflow: "", cursor: "", by: "workflow", since_s: "3600" };

export function filters() {
  return { ...DEFAULTS, ...Object.fromEntries(new URLSearchParams(location.search)) };
}

export function setFilters(changes, { inPlace = false } = {}) {
  const changed = Object.entries({ ...filters(), ...changes }).filter(([name, value]) => value !== DEFAULTS[name]);
  const address = new URL(location);
  address.search = new URLSearchParams(changed);
  history[inPlace ? "replaceState" : "pushState"](null, "", address);
}

export const chosenJob = () => location.hash.slice(1);
