// Charts of the series that the node keeps, so that a reload loses nothing.

import { element } from "./dom.js";
import { grade, readings } from "./readings.js";

const SHORTEST_MS = 60_000;
const CHARTED = [readings.missed, readings.spare, readings.lowest, readings.loss, readings.clock];

function svg(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

function chart(reading, lines, status) {
  const { key } = reading;
  const all = lines.flatMap((line) => line.points);
  // A node that is starting knows neither the date nor the latency.
  const age = (point) => Date.parse(status.date ?? all.at(-1).at) - Date.parse(point.at);
  const span = Math.max(SHORTEST_MS, ...all.map(age));
  const [limit] = reading.limits(status);
  const top = Math.max((reading.falling ? status.latency_ms : limit * 1.25) || 1, ...all.map((point) => point[key] * 1.1));
  const x = (point) => (100 - (100 * age(point)) / span).toFixed(2);
  const y = (value) => (98 - (98 * Math.max(0, value)) / top).toFixed(1);
  // An unknown value breaks the line, and "h0" makes a point that stands alone a dot.
  const outline = (points) => points.map((point, index) => (point[key] === null ? "" :
    `${points[index - 1]?.[key] == null ? "M" : "L"}${x(point)} ${y(point[key])}h0`)).join("");

  const latest = ({ points }) => points.at(-1)?.[key] ?? null;
  const caption = (line) => element("span", `${line.name} ${reading.text(latest(line))}`);
  return element(`div.chart.${grade(reading, latest(lines[0]), status)}`,
    element("h3", reading.label),
    element("div.key", lines.map(caption)),
    svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" },
      svg("path", { class: "limit", d: limit ? `M0 ${y(limit)}H100` : "" }),
      ...lines.map(({ points }, index) => svg("path", { class: index ? "other" : "first", d: outline(points) })).reverse()),
    element("div.axis", element("span", `last ${Math.round(span / 60_000)} min`),
      element("span", limit ? `dashed: ${reading.text(limit)}` : `peak: ${reading.text(Math.max(0, ...all.map((point) => point[key])))}`)));
}

/** Each of `lines` has a `name` and `points`; the first is drawn in colour. */
export const trends = (lines, status) => CHARTED.map((reading) => chart(reading, lines, status));
