// One job's timeline with the reasons for its routing.

import { byId, colourOf, el, meter, modelName, price, seconds, span, table, whole } from "./elements.js";

let drawn = { id: null, version: null };

export const isShown = (id) => drawn.id === id;

export function showNoJob(cause) {
  drawn = { id: null, version: null };
  byId("job-title").textContent = byId("job-note").textContent = "";
  byId("job").replaceChildren(span("soft", cause));
}

export function noteStaleJob(cause) {
  byId("job-note").replaceChildren(span("bad", `not current: ${cause}`));
}

export function showJob(job) {
  byId("job-note").textContent = "";
  if (job.id === drawn.id && job.version === drawn.version && job.correct === drawn.correct) return;
  const wasOpen = [...byId("job").querySelectorAll("details")].map((details) => details.open);
  const opened = job.id === drawn.id ? wasOpen : [true];
  drawn = job;
  const ends = job.steps.flatMap((step) => (step.routing ?? []).map((decision) => decision.ended_s));
  const length_s = Math.max(job.duration_s ?? 0, ...ends) || 1;
  const ticks = [0, length_s / 2, length_s].map((at) => span("", seconds(at)));
  byId("job-title").textContent = job.id;
  byId("job").replaceChildren(
    el("p", {}, ...headline(job)),
    asked("Input", job.request?.input ?? job.request?.messages?.map(spoken).join("\n\n")),
    el("div", { className: "axis soft" }, el("div", {}, ...ticks)),
    ...job.steps.map((step, index) => stepRow(step, job.request?.steps[index], index, length_s, opened[index] ?? false)),
  );
}

function headline({ status, duration_s, deadline_s, late_s, tenant, workflow, error, truncated, waiting, priority, trial, tags, correct }) {
  const isBackground = priority === "background";
  const labels = [tenant, workflow, isBackground && "background", trial && `trial ${trial}`, ...tags.map((tag) => `tag ${tag}`)];
  return [
    span(status, status.replace("_", " ")),
    duration_s === null ? "" : ` in ${seconds(duration_s)}`,
    deadline_s === null ? "" : `, deadline ${seconds(deadline_s)}`,
    late_s > 0 ? span("warn", `, late by ${seconds(late_s)}`) : "",
    waiting ? ", waiting for more steps" : "",
    truncated ? span("warn", ", with an output that was cut short") : "",
    correct === null ? "" : span(correct ? "good" : "bad", `, labelled ${correct ? "right" : "wrong"}`),
    ...labels.filter(Boolean).map((label) => span("soft", " · ", el("bdi", {}, label))),
    error ? el("div", { className: "bad" }, `${error.code}: ${error.message}`) : "",
  ];
}

function withCalls(text, calls) {
  const called = (calls ?? []).map((call) => `Calls ${call.function.name}(${call.function.arguments})`);
  return [text, ...called].filter(Boolean).join("\n");
}

function spoken({ role, content, tool_calls }) {
  const text = Array.isArray(content) ? content.map((part) => part.text).join("\n") : content;
  return `${role}: ${withCalls(text, tool_calls)}`;
}

function asked(label, text) {
  if (!text) return "";
  return el("div", {}, span("soft", `${label}:`), el("div", { className: "asked", dir: "auto", tabIndex: 0 }, text));
}

function stepRow(step, request, index, length_s, open) {
  const task = asked("Asked", [request?.system, request?.prompt ?? request?.instruction].filter(Boolean).join("\n\n"));
  const name = el("span", { title: step.kind }, `${index + 1}. ${step.kind}`);
  if (!step.model) {
    const state = { pending: "not committed", skipped: "skipped", completed: "given by the client" }[step.status];
    const text = step.output ? el("pre", { dir: "auto", tabIndex: 0 }, step.output) : "";
    return el("details", { open }, el("summary", {}, name, el("div"), span("soft", state)), task, text);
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
  const cut = step.finish_reason === "length" ? el("p", { className: "warn" }, "This output was cut at max_tokens.") : "";
  return el("details", { open },
    el("summary", {}, name, el("div", {}, ...bars), facts),
    el("div", { className: "reasons" }, task, ...step.routing.flatMap(reasons), cut, el("pre", { dir: "auto", tabIndex: 0 }, withCalls(step.output, step.tool_calls))));
}

const scored = ({ quality_score }) => (quality_score == null ? "" : `, score ${quality_score.toFixed(2)}`);

function describe(decision) {
  const { reason, model, server, outcome, started_s, ended_s, queued_s } = decision;
  const why = reason === "first" ? "First attempt" : `Attempt (${reason.replace("_", " ")})`;
  const waited = queued_s ? `, having waited ${seconds(queued_s)} for a slot` : "";
  return `${why} on ${model} at ${server}${waited}: ${outcome} after ${seconds(ended_s - started_s)}${scored(decision)}.`;
}

function reasons(decision) {
  const rest = decision.job_remaining_tokens;
  const line = el("p", {}, describe(decision), rest ? span("soft", ` The job had about ${whole(rest)} tokens to go.`) : "");
  const rows = (decision.options ?? []).map((option) => [
    modelName(option.model),
    meter(option.confidence, colourOf(option.model), option.confidence.toFixed(2)),
    whole(option.predicted_tokens),
    seconds(option.predicted_s),
    price(option.price),
    option.model === decision.model ? el("b", {}, "chosen") : "",
  ]);
  const options = table(["option", "confidence", ">tokens", ">time", ">price", ""], rows);
  return rows.length ? [line, el("div", { className: "scroll" }, options)] : [line];
}
