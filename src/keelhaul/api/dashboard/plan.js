// The plan: the servers that the traffic wants, and a forecast for another pool or load.

import { ask } from "./ask.js";
import { byId, compact, el, modelName, percent, prose, seconds, span, table, whole } from "./elements.js";

// The node samples its jobs and replays them at the lowest priority, and is silent meanwhile.
const PATIENCE_MS = 300000;
// By model. They are kept from one poll to the next, since the reader may be typing.
let rows = new Map();

export function showServersWanted({ models, servers, servers_wanted }) {
  const names = models.map(({ name }) => name);
  if (names.join() !== [...rows.keys()].join()) {
    rows = new Map(names.map((name) => [name, {
      up: span(""),
      wanted: span(""),
      planned: el("input", { type: "number", min: 1, ariaLabel: `Planned servers of ${name}` }),
    }]));
    const cells = [...rows].map(([name, row]) => [modelName(name), row.up, row.wanted, row.planned]);
    byId("plan-servers").replaceChildren(table(["model", ">servers up", ">wanted", ">planned"], cells));
  }
  for (const [name, row] of rows) {
    const up = servers.filter(({ model, state }) => model === name && state === "up").length;
    row.up.textContent = whole(up);
    row.wanted.textContent = whole(servers_wanted[name]);
    row.planned.placeholder = up;
  }
}

export async function makePlan(event) {
  event.preventDefault();
  const changed = [...rows].filter(([, { planned }]) => planned.value);
  const servers = changed.map(([name, { planned }]) => `${name}=${planned.valueAsNumber}`).join();
  const query = new URLSearchParams({ servers, load: byId("plan-load").valueAsNumber });
  byId("make-plan").disabled = true;
  byId("forecast").replaceChildren(span("soft", "Replaying the recent traffic. That takes about half a minute."));
  try {
    showPlan((await ask(`v1/plan?${query}`, null, PATIENCE_MS)).body);
  } catch (error) {
    byId("forecast").replaceChildren(span("bad", ...prose(error.message)));
  } finally {
    byId("make-plan").disabled = false;
  }
}

function showPlan(plan) {
  const pools = ["now", "planned"].map((name) => {
    const { jobs_per_s, miss_rate, wrong_share, late_share, refused_share, failed_share, mean_s } = plan[name];
    const shares = [miss_rate, wrong_share, late_share, refused_share, failed_share].map(percent);
    if (plan.rightness_is_guess) shares.splice(0, 2, `at least ${percent(late_share + refused_share + failed_share)}`, "unknown");
    return [name, compact(60 * jobs_per_s), ...shares, seconds(mean_s)];
  });
  const gains = Object.entries(plan.next_server).map(([name, saved]) => [modelName(name), whole(plan.planned.servers[name]), whole(saved)]);
  byId("forecast").replaceChildren(
    table(["pool", ">jobs a minute", ">missed", ">wrong", ">late", ">refused", ">failed", ">mean"], pools),
    table(["model", ">planned", ">misses an hour that one more saves"], gains),
    el("p", { className: "soft" },
      `From ${whole(plan.sampled)} jobs in ${whole(plan.traffic_s)} s of traffic, of which ${whole(plan.labelled)} have feedback.`,
      plan.rightness_is_estimate ? " Rightness is an estimate." : ""),
    ...plan.warnings.map((warning) => el("p", { className: "bad" }, warning)),
  );
}
