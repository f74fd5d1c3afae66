// The report: how many ended jobs were on time and right, for each workflow, trial or tenant.

import { filters, periodEnd } from "./address.js";
import { byId, colourOf, compact, el, keyed, percent, prose, seconds, span, table, whole } from "./elements.js";

const Z = 1.959964;
let drawnQuery = null;

export function reportQuery() {
  const { by, since_s, tenant } = filters();
  return `${new URLSearchParams(Object.entries({ by, since_s, tenant, created_before: periodEnd() }).filter(([, value]) => value))}`;
}

export function showReport(query, { rows }) {
  drawnQuery = query;
  const { by, tenant } = filters();
  byId("report-note").replaceChildren(...(tenant ? ["only ", el("bdi", {}, tenant)] : []));
  const cells = rows.map((row) => [
    row.name === null ? span("soft", `no ${by}`) : el("bdi", {}, row.name),
    whole(row.ended),
    share(row.on_time, row.ended),
    whole(row.labelled),
    share(row.correct, row.labelled),
    seconds(row.mean_s),
    seconds(row.p99_s),
    span("", ...Object.entries(row.tokens).map(([model, tokens]) => keyed(colourOf(model), `${model} ${compact(tokens)}`))),
  ]);
  const headings = [by, ">ended", ">on time", ">labelled", ">right", ">mean", ">p99", ">output tokens"];
  byId("report").replaceChildren(rows.length ? table(headings, cells) : span("soft", "No job ended in that time."));
}

export function showReportError(query, message) {
  if (query === drawnQuery) byId("report-note").replaceChildren(span("bad", "not current: ", ...prose(message)));
  else byId("report").replaceChildren(span("bad", ...prose(message)));
}

/** With Wilson's interval, as `keelhaul report` prints it. */
function share(hits, count) {
  if (!count) return "–";
  const middle = (hits + Z ** 2 / 2) / (count + Z ** 2);
  const half = (Z * Math.sqrt((hits * (count - hits)) / count + Z ** 2 / 4)) / (count + Z ** 2);
  const [low, high] = [Math.max(middle - half, 0), Math.min(middle + half, 1)].map(percent);
  return span("", percent(hits / count), " ", el("small", {}, `${low} to ${high}`));
}
