// The operator's half of the page: headline figures, charts, models, the heat map and nodes.

import { drawChart } from "./chart.js";
import {
  byId, colourOf, compact, counted, el, meter, modelName, percent, price, prose, seconds, span, sum, table, whole,
} from "./elements.js";
import { History } from "./history.js";

const HEADLINE_S = 30;
const SMOOTHING_S = 6;
const history = new History();

export function showCluster(status) {
  history.record(status, performance.now() / 1000);
  const recent = history.window(HEADLINE_S);
  byId("warnings").replaceChildren(...status.alerts.map(({ severity, message }) => el("li", { className: severity }, ...prose(message))));
  showTiles(status, recent);
  showCharts(status);
  showModels(status, recent);
  showHeat(status);
  showNodes(status);
}

function atLeast({ isPartial }, value) {
  return `${isPartial ? "at least " : ""}${whole(value)}`;
}

function showTiles({ nodes, runners, models, servers }, recent) {
  const tile = (label, value, note, className = "") =>
    el("div", { className: "card" }, span("soft", label), el("b", { className }, value), span("soft", note));
  const up = (things) => things.filter((thing) => thing.state === "up").length;
  const failed = recent.count("failed") - recent.count("failedInBackground");
  const onTime = recent.count("onTime") / (recent.count("completed") + failed);
  const refused = recent.count("refused") / (recent.count("refused") + recent.count("accepted"));
  const inFlight = sum([...nodes, ...runners].map((node) => node.load?.jobs_in_flight ?? 0));
  const background = sum(nodes.map((node) => node.load?.background_jobs_waiting ?? 0));
  byId("tiles").replaceChildren(
    tile("Accepted a minute", whole(60 * recent.rate("accepted")), `over the last ${whole(recent.span_s)} s`),
    tile("On time", percent(onTime), `${whole(failed)} failed`, onTime < 0.9 ? "warn" : ""),
    tile("Mean job time", seconds(recent.mean_s()), `p99 about ${seconds(recent.quantile_s(0.99))}`),
    tile("Refused", percent(refused), `${atLeast(recent, 60 * recent.rate("refused"))} a minute`, refused > 0.01 ? "warn" : ""),
    tile("Jobs in flight", whole(inFlight), `${counted(sum(models.map((m) => m.waiting)), "step waits", "steps wait")} for a slot`),
    ...(background || recent.count("background")
      ? [tile("Background jobs waiting", whole(background), `${whole(60 * recent.rate("background"))} complete a minute`)]
      : []),
    tile("Nodes up", `${up(nodes)} of ${nodes.length}`, `${whole(up(servers))} of ${whole(servers.length)} servers up`,
      up(nodes) < nodes.length ? "warn" : ""),
  );
}

function showCharts({ models }) {
  const times = history.samples.map((sample) => sample.at);
  const windows = times.map((at) => history.window(SMOOTHING_S, at));
  const line = (name, colour, read) => ({ name, colour: `var(--${colour})`, values: windows.map(read) });
  const perMinute = (name, colour) => line(name, colour, (window) => 60 * window.rate(name));
  drawChart(byId("chart-jobs"), times, [
    perMinute("accepted", "soft"), perMinute("completed", "good"), perMinute("refused", "c3"), perMinute("failed", "bad"),
  ], compact);
  drawChart(byId("chart-time"), times, [
    line("mean", "ink", (window) => window.mean_s()),
    line("p90", "soft", (window) => window.quantile_s(0.9)),
    line("p99", "c3", (window) => window.quantile_s(0.99)),
  ], seconds);
  drawChart(byId("chart-price"), times, models.map(({ name }) => ({
    name, colour: colourOf(name), values: history.samples.map((sample) => sample.prices.get(name)),
  })), price);
}

function showModels({ models }, recent) {
  const steps = sum(models.map(({ name }) => recent.count(`steps ${name}`)));
  const hasBudgets = models.some((model) => model.budget_per_day != null);
  const rows = models.map((model) => [
    modelName(model.name),
    meter(model.running / model.slots, colourOf(model.name), `${whole(model.running)} of ${whole(model.slots)}`),
    whole(model.waiting),
    whole(model.reserved_tokens),
    price(model.price),
    percent(recent.count(`steps ${model.name}`) / steps),
    atLeast(recent, recent.rate(`tokens ${model.name}`)),
    ...(hasBudgets ? [spending(model)] : []),
  ]);
  const headings = ["model", "slots busy", ">waiting", ">predicted tokens", ">price", ">share of steps", ">tokens a second"];
  if (hasBudgets) headings.push("spent in 24 hours");
  byId("models").replaceChildren(table(headings, rows));
}

function spending({ name, spent, budget_per_day: budget }) {
  if (budget == null || spent == null) return "";
  return meter(budget ? spent / budget : 1, colourOf(name), `${spent.toFixed(2)} of ${budget.toFixed(2)}`);
}

function showHeat({ models, servers }) {
  const heat = byId("heat");
  const ordered = models.flatMap(({ name }) => servers.filter((server) => server.model === name));
  // Cells are kept from one poll to the next, so that a tooltip stays up.
  const layout = ordered.map((server) => server.model).join();
  if (heat.dataset.layout !== layout) {
    heat.dataset.layout = layout;
    heat.style.setProperty("--cell", `${ordered.length > 1500 ? 5 : ordered.length > 200 ? 11 : 22}px`);
    heat.replaceChildren(...models.flatMap(({ name }) => {
      const cells = ordered.filter((server) => server.model === name).map(() => el("div", { className: "cell" }));
      return [modelName(name), el("div", { className: "cells" }, ...cells)];
    }));
  }
  // One very long request should not wash out every other cell.
  const sorted = ordered.map((server) => server.reserved_tokens).sort((a, b) => a - b);
  const full = sorted[Math.floor(sorted.length * 0.98)] || sorted.at(-1) || 1;
  heat.querySelectorAll(".cell").forEach((cell, index) => {
    const { url, state, running, reserved_tokens } = ordered[index];
    cell.className = `cell ${{ up: "", down: "lost" }[state] ?? "odd"}`;
    cell.style.setProperty("--heat", `${Math.round(100 * Math.min(reserved_tokens / full, 1))}%`);
    cell.title = `${url}\n${state}, ${running} running, ${whole(reserved_tokens)} tokens to come`;
  });
  byId("heat-key").replaceChildren(
    "0", span("ramp"), compact(full), span("swatch lost"), "down", span("swatch odd"), "other states",
  );
}

function showNodes({ nodes, runners }) {
  const lately = history.window(SMOOTHING_S);
  const machines = [...nodes, ...runners.map((runner) => ({ ...runner, state: "runner" }))];
  const rows = machines.map(({ name, state, detail, load }) => [
    name,
    el("span", { className: state, title: detail }, `●\u00a0${state}`),
    whole(load?.jobs_in_flight),
    load && lately.count(`watched_s ${name}`) ? (lately.count(`cpu_s ${name}`) / lately.count(`watched_s ${name}`)).toFixed(2) : "–",
    load && state !== "runner" ? `${compact(load.disk_free_bytes / 2 ** 30)} GiB` : "–",
    seconds(load?.disk_full_in_s),
  ]);
  byId("nodes").replaceChildren(table(["node", "state", ">jobs", ">cores", ">disk free", ">full in"], rows));
}
