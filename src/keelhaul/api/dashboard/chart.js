// A small line chart over the page's history.

import { el, keyed, seconds } from "./elements.js";

const [HEIGHT, LEFT, TOP, BOTTOM] = [120, 62, 8, 100];

function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= value * 0.999);
}

/** Each series is {name, colour, values}, with a value for each of `times`. */
export function drawChart(holder, times, series, format) {
  const width = holder.clientWidth;
  const end = times.at(-1) ?? 0;
  const length_s = 60 * Math.max(1, Math.ceil((end - (times[0] ?? 0)) / 60));
  const top = roundUp(Math.max(0, ...series.flatMap((one) => one.values.filter(Number.isFinite))) || 1);
  const x = (time) => width - 2 - ((end - time) / length_s) * (width - LEFT - 2);
  const y = (value) => BOTTOM - (value / top) * (BOTTOM - TOP);

  const grid = [0, top / 2, top].flatMap((value) => [
    svg("line", { x1: LEFT, x2: width, y1: y(value), y2: y(value) }),
    svg("text", { x: LEFT - 6, y: y(value) + 4, "text-anchor": "end" }, format(value)),
  ]);
  const lines = series.map(({ colour, values }) => {
    const moves = values.map((value, index) => {
      if (!Number.isFinite(value)) return "";
      return `${Number.isFinite(values[index - 1]) ? "L" : "M"}${x(times[index])} ${y(value)}`;
    });
    const path = svg("path", { d: moves.join("") });
    path.style.stroke = colour;
    return path;
  });
  const ends = [
    svg("text", { x: LEFT, y: HEIGHT - 5 }, `${seconds(length_s)} ago`),
    svg("text", { x: width, y: HEIGHT - 5, "text-anchor": "end" }, "now"),
  ];
  const legend = series.map((one) => keyed(one.colour, `${one.name} `, el("b", {}, format(one.values.at(-1)))));
  holder.replaceChildren(
    svg("svg", { "aria-hidden": true }, ...grid, ...ends, ...lines.reverse()),
    el("div", { className: "legend" }, ...legend),
  );
}
