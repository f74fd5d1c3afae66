// One job's timeline with the reasons for its routing.

import {
  byId, colourOf, counted, dateAndTime, el, meter, modelName, price, prose, seconds, span, table, whole,
} from "./elements.js";
import { showTiming } from "./timing.js";

let drawn = null;

export const isShown = (id) => drawn?.id === id;

export function showNoJob(cause) {
  drawn = null;
  byId("job-title").textContent = byId("job-note").textContent = "";
  byId("job").replaceChildren(span("soft", ...prose(cause)));
}

export function noteStaleJob(cause) {
  byId("job-note").replaceChildren(span("bad", "not current: ", ...prose(cause)));
}

/** The job is as it was drawn, though one that is running has grown older. */
export function noteCurrentJob() {
  byId("job-note").textContent = "";
  byId("job-age").replaceChildren(...age(drawn));
}

/** Elements that show the same as before stay, and with them the reader's scroll, focus and selection. */
export function showJob(job) {
  if (!isShown(job.id)) {
    byId("job-title").textContent = job.id;
    byId("job").replaceChildren(
      el("p", { id: "job-headline" }),
      asked("Input", job.request?.input ?? job.request?.messages?.flatMap(spoken)),
      asked("Metadata", Object.keys(job.metadata).length ? JSON.stringify(job.metadata, null, 2) : "", "metadata"),
      el("div", { className: "axis soft" }, el("div", { id: "job-ticks" })),
      el("div", { id: "job-timing" }),
      el("div", { id: "job-steps" }),
    );
  }
  byId("job-headline").replaceChildren(...headline(job));
  const rows = byId("job-steps");
  job.steps.forEach((step, index) => {
    const old = rows.children[index];
    const failure = failureOf(job, index);
    if (old && progress(step) === progress(drawn.steps[index]) && !failure === !failureOf(drawn, index)) return;
    const row = stepRow(step, job.request?.steps[index], index, old?.open ?? index === 0, failure);
    // Only the parts that have changed are drawn again.
    old?.querySelectorAll(".parts > details").forEach((kept, place) => {
      if (partsOf(drawn.steps[index])[place].status === "pending") return;
      row.querySelector(".parts")?.children[place].replaceWith(kept);
    });
    const hadFocus = old?.contains(document.activeElement);
    old ? old.replaceWith(row) : rows.append(row);
    if (hadFocus) row.querySelector("summary").focus({ preventScroll: true });
  });
  drawn = job;
  scaleTo(job.duration_s ?? 0);
}

export function showJobTiming(timing) {
  showTiming(timing);
  scaleTo(timing.total_s);
}

function scaleTo(total_s) {
  const ends = drawn.steps.flatMap(decisionsOf).map((decision) => decision.ended_s);
  const length_s = Math.max(total_s, ...ends) || 1;
  byId("job-ticks").replaceChildren(...[0, length_s / 2, length_s].map((at) => span("", seconds(at))));
  byId("job").style.setProperty("--length", length_s);
}

const partsOf = (step) => step.items ?? step.rounds;
const committed = (parts) => parts.filter((part) => part.status !== "pending").length;
const progress = (step) => `${step.status} ${partsOf(step)?.length} ${committed(partsOf(step) ?? [])}`;
const decisionsOf = (step) => (partsOf(step) ?? [step]).flatMap((part) => part.routing ?? []);

/** An error that one step caused begins with that step's number, and its item's or round's. */
function failureOf({ error }, index) {
  const [, step, item] = error?.message.match(/^Step (\d+)(?:, item (\d+))?[:,]/) ?? [];
  return Number(step) === index + 1 ? { item: item - 1 } : null;
}

const failedTheJob = () => span("bad", "failed the job");

function age({ created_at, duration_s, deadline_s, late_s }) {
  const taken_s = duration_s ?? Math.max(Date.now() / 1000 - created_at, 0);
  const over_s = duration_s === null && deadline_s !== null ? taken_s - deadline_s : late_s;
  return [
    ` ${duration_s === null ? "for" : "in"} ${seconds(taken_s)}`,
    deadline_s === null ? "" : `, deadline ${seconds(deadline_s)}`,
    over_s > 0 ? span("warn", `, late by ${seconds(over_s)}`) : "",
  ];
}

function headline({ status, created_at, tenant, workflow, error, truncated, waiting, priority, trial, session, tags, correct }) {
  const isBackground = priority === "background";
  const labels = [tenant, workflow, isBackground && "background", trial && `trial ${trial}`, session && `session ${session}`, ...tags.map((tag) => `tag ${tag}`)];
  return [
    span(status, status.replace("_", " ")),
    el("span", { id: "job-age" }),
    waiting ? ", waiting for more steps" : "",
    truncated ? span("warn", ", with an output that was cut short") : "",
    correct === null ? "" : span(correct ? "good" : "bad", `, labelled ${correct ? "right" : "wrong"}`),
    ...labels.filter(Boolean).map((label) => span("soft", " · ", el("bdi", {}, label))),
    span("soft", ` · created ${dateAndTime(created_at)}`),
    error ? el("div", { className: "bad" }, `${error.code}: `, ...prose(error.message)) : "",
  ];
}

function withCalls(text, calls) {
  const called = (calls ?? []).map((call) => `Calls ${call.function.name}(${call.function.arguments})`);
  return [text, ...called].filter(Boolean).join("\n");
}

/** The role has a line of its own, so that it does not set the direction of the text. */
/** An image is named and not drawn, so that the browser decodes nothing that a tenant sent. */
function partText({ text, image_url }) {
  if (!image_url) return text;
  const [, format] = image_url.url.split(/[/;]/, 2);
  return `[${format.toUpperCase()} image, ${whole(Math.ceil((0.75 * image_url.url.length) / 1000))} kB]`;
}

function spoken({ role, content, tool_calls }) {
  const text = Array.isArray(content) ? content.map(partText).join("\n") : content;
  return [el("div", { className: "soft" }, role), el("div", { dir: "auto" }, withCalls(text, tool_calls))];
}

function asked(label, content, className = "") {
  if (!content) return "";
  const box = el("div", { className: `asked ${className}`, dir: "auto", tabIndex: 0 }, ...[content].flat());
  return el("div", {}, span("soft", `${label}:`), box);
}

function stepRow(step, request, index, open, failure) {
  const task = asked("Asked", [request?.system, request?.prompt ?? request?.instruction].filter(Boolean).join("\n\n"));
  const name = span("", `${index + 1}. `, el("bdi", {}, step.name ?? step.kind));
  if (step.name && step.name !== step.kind) name.append(span("soft", " ", el("bdi", {}, step.kind)));
  return partsOf(step) ? partsRow(step, name, task, open, failure) : runRow(step, name, task, open, Boolean(failure));
}

/** One bar spans all of a step's items or rounds, which each have a row within. */
function partsRow(step, name, task, open, failure) {
  const parts = partsOf(step);
  const decisions = decisionsOf(step);
  const from_s = Math.min(...decisions.map((decision) => decision.started_s));
  const to_s = Math.max(...decisions.map((decision) => decision.ended_s));
  const extent = decisions.length ? bar(from_s, to_s, "attempt all-parts") : "";
  const count = step.items ? `${committed(parts)} of ${counted(parts.length, "item", "items")}` : counted(parts.length, "round", "rounds");
  const facts = span("soft", count, step.exhausted ? span("warn", ", and none met its test") : "");
  if (failure) facts.prepend(failedTheJob(), " after ");
  const rows = parts.map((part, place) => {
    const label = span("soft", `${step.items ? "item" : "round"} ${place + 1}`);
    return runRow(part, label, asked("Item", part.item), false, failure?.item === place);
  });
  return el("details", { open }, el("summary", {}, name, el("div", {}, extent), facts), task, el("div", { className: "parts" }, ...rows));
}

function bar(from_s, to_s, className, title = "", background = "") {
  const style = {
    background,
    "margin-left": `calc(${100 * from_s}% / var(--length))`,
    width: `calc(${100 * (to_s - from_s)}% / var(--length))`,
  };
  return el("div", { className, title, style });
}

function runRow(step, name, task, open, hasFailed) {
  if (!step.model) {
    const state = { pending: "not committed", skipped: "skipped", completed: "given by the client" }[step.status];
    const text = step.output ? el("pre", { dir: "auto", tabIndex: 0 }, step.output) : "";
    return el("details", { open }, el("summary", {}, name, el("div"), hasFailed ? failedTheJob() : span("soft", state)), task, text);
  }
  const bars = step.routing.map((decision) => {
    const className = `attempt ${decision.outcome === "committed" ? "" : "discarded"}`;
    return bar(decision.started_s, decision.ended_s, className, describe(decision), colourOf(decision.model));
  });
  const facts = span("", modelName(step.model), span("soft", ` ${counted(step.output_tokens, "token", "tokens")}${scored(step)}`));
  const cut = step.finish_reason === "length" ? el("p", { className: "warn" }, "This output was cut at max_tokens.") : "";
  return el("details", { open },
    el("summary", {}, name, el("div", {}, ...bars), facts),
    el("div", { className: "reasons" }, task, ...step.routing.flatMap(reasons), cut, el("pre", { dir: "auto", tabIndex: 0 }, withCalls(step.output, step.tool_calls))));
}

const scored = ({ quality_score }) => (quality_score == null ? "" : `, score ${quality_score.toFixed(2)}`);

function describe(decision) {
  const { reason, model, server, outcome, started_s, ended_s, queued_s, held_s, judge, judged_s } = decision;
  const why = reason === "first" ? "First attempt" : `Attempt (${reason.replace("_", " ")})`;
  const waited = queued_s ? `, having waited ${seconds(queued_s)} for a slot` : "";
  const held = held_s ? ` The step then waited ${seconds(held_s)} for a slot for another attempt, which was not made.` : "";
  const judged = judge ? ` Its judge, ${judge}, took ${seconds(judged_s ?? 0)}.` : "";
  return `${why} on ${model} at ${server}${waited}: ${outcome} after ${seconds(ended_s - started_s)}${scored(decision)}.${judged}${held}`;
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
