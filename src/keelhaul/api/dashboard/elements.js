// Building the page. Strings only ever become text nodes, so no user's text can become markup.

export const byId = (id) => document.getElementById(id);

export function el(tag, { style = {}, ...properties } = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  element.append(...children);
  return element;
}

export const span = (className, ...children) => el("span", { className }, ...children);

/** A node's message, which puts names in backticks. */
export const prose = (text) => text.split(/`([^`]+)`/).map((part, index) => (index % 2 ? el("code", {}, part) : part));

/** A heading that starts with > marks a column of numbers. */
export function table(headings, rows) {
  const className = (column) => (headings[column].startsWith(">") ? "number" : "");
  const row = (tag, cells) =>
    el("tr", {}, ...cells.map((cell, column) => el(tag, { className: className(column) }, cell)));
  const head = row("th", headings.map((heading) => heading.replace(">", "")));
  return el("table", {}, el("thead", {}, head), el("tbody", {}, ...rows.map((cells) => row("td", cells))));
}

const modelsSeen = [];

export function colourOf(model) {
  if (!modelsSeen.includes(model)) modelsSeen.push(model);
  return `var(--c${modelsSeen.indexOf(model) % 6})`;
}

export const keyed = (colour, ...label) =>
  span("", el("i", { className: "swatch", style: { background: colour } }), ...label);

export const modelName = (model) => keyed(colourOf(model), model);

export function meter(share, colour, label) {
  const fill = el("i", { style: { width: `${100 * Math.min(share || 0, 1)}%`, background: colour } });
  return span("", span("meter", fill), label);
}

const orDash = (format) => (value) => (Number.isFinite(value) ? format(value) : "–");
const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const twoDigits = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });

export const whole = orDash((value) => Math.round(value).toLocaleString("en"));
export const compact = orDash((value) => short.format(value));
export const counted = (count, one, many) => `${whole(count)} ${count === 1 ? one : many}`;
export const dateAndTime = (unix_s) => new Date(unix_s * 1000).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "long" });
// A price is the share of one successful job that a second of a slot is worth.
export const price = orDash((share) => (share > 0 && share < 1e-6 ? "<0.0001%" : `${twoDigits.format(100 * share)}%`));
export const percent = orDash((share) => `${(100 * share).toFixed(1)}%`);
export const seconds = orDash((s) => {
  if (s >= 172800) return `${Math.round(s / 86400)} days`;
  if (s >= 7200) return `${Math.round(s / 3600)} h`;
  if (s >= 600) return `${Math.round(s / 60)} min`;
  return s > 0 && s < 1 ? `${Math.round(s * 1000)} ms` : `${Number(s.toFixed(1))} s`;
});
export const sum = (values) => values.reduce((total, value) => total + value, 0);
