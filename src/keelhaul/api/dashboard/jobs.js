// Recent jobs, and one job's timeline with the reasons for its routing.

import { byId, colourOf, compact, el, meter, modelName, seconds, span, table, whole } from "./elements.js";

const SHOWN_CHARACTERS = 20000;
let drawn = { id: null, version: null };

export function showJobs(jobs) {
  const rows = jobs.map((job) => [
    el("a", { href: `#${encodeURIComponent(job.id)}`, title: job.id }, job.id),
    job.tenant,
    span(job.status, job.status.replace("_", " ")),
    new Date(job.created_at * 1000).toLocaleTimeString("en-GB"),
  ]);
  byId("jobs").replaceChildren(rows.length ? table(["job", "tenant", "status", ">created"], rows) : span("soft", "None."));
}

export function showNoJob(cause) {
  drawn = { id: null, version: null };
  byId("job-title").textContent = "";
  byId("job").replaceChildren(span("soft", cause));
}

export function showJob(job) {
  if (job.id === drawn.id && job.version === drawn.version) return;
  const wasOpen = [...byId("job").querySelectorAll("details")].map((details) => details.open);
  const opened = job.id === drawn.id ? wasOpen : [true];
  drawn = job;
  const ends = job.steps.flatMap((step) => (step.routing ?? []).map((decision) => decision.ended_s));
  const length_s = Math.max(job.duration_s ?? 0, ...ends) || 1;
  const ticks = [0, length_s / 2, length_s].map((at) => span("", seconds(at)));
  byId("job-title").textContent = job.id;
  byId("job").replaceChildren(
    el("p", {}, ...headline(job)),
    el("div", { className: "axis soft" }, el("div", {}, ...ticks)),
    ...job.steps.map((step, index) => stepRow(step, index, length_s, opened[index] ?? false)),
  );
}

function headline({ status, duration_s, deadline_s, tenant, workflow, error }) {
  const late = deadline_s !== null && duration_s > deadline_s;
  return [
    span(status, status.replace("_", " ")),
    duration_s === null ? "" : ` in ${seconds(duration_s)}`,
    deadline_s === null ? "" : span(late ? "warn" : "", `, deadline ${seconds(deadline_s)}`),
    span("soft", ` · ${tenant}${workflow ? ` · ${workflow}` : ""}`),
    error ? el("div", { className: "bad" }, `${error.code}: ${error.message}`) : "",
  ];
}

function stepRow(step, index, length_s, open) {
  const name = el("span", { title: step.kind }, `${index + 1}. ${step.kind}`);
  if (step.status !== "completed") {
    return el("details", { open }, el("summary", {}, name, el("div"), span("soft", "not committed")));
  }
  const bars = step.routing.map((decision) => el("div", {
    className: `attempt ${decision.outcome === "committed" ? "" : "discarded"}`,
    title: describe(decision),
    style: {
      background: colourOf(decision.model),
      "margin-left": `${(100 * decision.started_s) / length_s}%`,
      width: `${(100 * (decision.ended_s - decision.started_s)) / length_s}%`,
    },
  }));
  const facts = span("", modelName(step.model), span("soft", ` ${whole(step.output_tokens)} tokens${scored(step)}`));
  const text = step.output.slice(0, SHOWN_CHARACTERS) + (step.output.length > SHOWN_CHARACTERS ? " […]" : "");
  return el("details", { open },
    el("summary", {}, name, el("div", {}, ...bars), facts),
    el("div", { className: "reasons" }, ...step.routing.flatMap(reasons), el("pre", {}, text)));
}

const scored = ({ quality_score }) => (quality_score == null ? "" : `, score ${quality_score.toFixed(2)}`);

function describe(decision) {
  const { reason, model, server, outcome, started_s, ended_s } = decision;
  const why = reason === "first" ? "First attempt" : `Attempt (${reason.replace("_", " ")})`;
  return `${why} on ${model} at ${server}: ${outcome} after ${seconds(ended_s - started_s)}${scored(decision)}.`;
}

function reasons(decision) {
  const rest = decision.job_remaining_tokens;
  const line = el("p", {}, describe(decision), rest ? span("soft", ` The job had about ${whole(rest)} tokens to go.`) : "");
  const rows = (decision.options ?? []).map((option) => [
    modelName(option.model),
    meter(option.confidence, colourOf(option.model), option.confidence.toFixed(2)),
    whole(option.predicted_tokens),
    seconds(option.predicted_s),
    compact(option.price),
    option.model === decision.model ? el("b", {}, "chosen") : "",
  ]);
  const options = table(["option", "confidence", ">tokens", ">time", ">price", ""], rows);
  return rows.length ? [line, el("div", { className: "scroll" }, options)] : [line];
}
