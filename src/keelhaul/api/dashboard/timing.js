// Where a job's time went, as one bar above its steps.

import { byId, el, keyed, prose, seconds, span } from "./elements.js";

const ACTIVITIES = {
  running: ["running", "var(--good)"],
  discarded: ["discarded attempts", "var(--c2)"],
  failed: ["failed attempts, and waiting to retry", "var(--bad)"],
  judged: ["being graded", "var(--c1)"],
  held: ["waiting to try again for a better answer", "var(--c3)"],
  queued: ["waiting for a slot", "var(--warn)"],
  client: ["waiting for the client", "var(--c0)"],
  interrupted: ["interrupted or moved", "var(--c5)"],
  overhead: ["between steps", "var(--soft)"],
  unknown: ["not recorded", "var(--line)"],
};

export function showTiming({ parts, spans, obstacle }) {
  const pieces = spans.map(({ activity, from_s, to_s, step, model }) => {
    const [words, background] = ACTIVITIES[activity];
    const title = [`${seconds(to_s - from_s)} ${words}`, step !== undefined && `step ${step + 1}`, model].filter(Boolean).join(", ");
    return el("i", { title, style: { background, width: `calc(${100 * (to_s - from_s)}% / var(--length))` } });
  });
  const totals = Object.entries(parts).map(([activity, taken_s]) => {
    const [words, colour] = ACTIVITIES[activity];
    return keyed(colour, `${seconds(taken_s)} ${words}`);
  });
  byId("job-timing").replaceChildren(
    el("div", { className: "axis" }, span("soft", "its time"), el("div", { className: "spans" }, ...pieces)),
    el("p", { className: "totals soft" }, ...totals),
    obstacle ? el("p", { className: "warn" }, ...prose(obstacle)) : "",
  );
}
