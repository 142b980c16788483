// The key figures and the alarms.

import { element, linkTo, titled } from "./dom.js";
import {
  alignmentOf, count, counted, grade, hasJustLost, isExpected, levelOf, missedText, ms, ranked, readings, timeOfDay, worstOf,
} from "./readings.js";

const SHOWN_ALARMS = 40;
const SHOWN_NAMES = 6;

const figure = (caption, value, note, level = "good") =>
  element(`div.figure.${level}`, element("span.caption", caption), element("strong", value),
    titled(note, element("span.note", note)));

/** It is green only if it rests on nothing that cannot be measured. */
function alignmentFigure(status) {
  const { in_step, worst_edge, assumes_even_paths, note } = status.alignment;
  if (worst_edge === null) return figure("Alignment", "–", "no site is playing", "idle");
  const level = in_step ? (assumes_even_paths ? "idle" : "good") : "warning";
  return linkTo(worst_edge, figure("Alignment", alignmentOf(status), note, level));
}

function missedFigure({ totals: total, counted_since }) {
  const recent = { frames_missed: total.recently_missed, frames_unrecorded: total.recently_unrecorded, frames_unknown: total.recently_unknown };
  const withoutInput = total.no_input_frames;
  const notes = [`${missedText(recent)} in the last minute`, withoutInput > 0 && `${count(withoutInput)} more with no input`];
  const made = figure(`Frames missed${counted_since ? ` since ${timeOfDay(counted_since)}` : ""}`, missedText(total),
    notes.filter(Boolean).join("; "),
    hasJustLost(total) ? "warning" : "good");
  return titled(`${count(total.frames_unrecorded)} were owed to sites that were down or unheard, and ${count(total.frames_unknown)} were not seen played or missed`, made);
}

function liveFigure(caption, members, live, expected, note) {
  const level = worstOf(["good", ...members.filter((one) => one.state !== "live").map(levelOf)]);
  return figure(caption, `${count(live)} / ${count(expected)}`, note, level);
}

function worstFigure(caption, reading, edges, status) {
  const [worst] = ranked(reading, edges.filter((edge) => edge.state === "live"));
  if (!worst) return figure(caption, "–", "", "idle");
  const value = reading.of(worst);
  return linkTo(worst.name,
    figure(caption, reading.text(value), worst.name, grade(reading, value, status)));
}

export function figures(status) {
  const { sites, nodes, totals } = status;
  const edges = nodes.filter((node) => node.role === "edge");
  const relays = nodes.filter((node) => node.role === "relay");
  return [
    alignmentFigure(status),
    liveFigure("Sites playing", sites, totals.sites_playing, totals.sites_expected, counted(totals.viewers, "viewer")),
    liveFigure("Relays carrying", relays, relays.filter(({ state }) => state === "live").length, relays.filter(isExpected).length,
      counted(totals.failovers, "failover")),
    missedFigure(status),
    worstFigure("Least spare", readings.spare, edges, status),
    worstFigure("Lowest for all", readings.lowest, edges, status),
    figure("Latency", ms(status.latency_ms), `feed at ${status.feed_mbps.toFixed(1)} Mbps`),
  ];
}

/** Links to the first few, with the rest folded away. `total` may be more than the list holds. */
export function names(list, total, labelOf = (name) => name) {
  const rest = list.slice(SHOWN_NAMES).map(labelOf);
  return total > 1 && element("div.names",
    list.slice(0, SHOWN_NAMES).map((name) => linkTo(name, element("span", labelOf(name)))),
    rest.length > 0 && element("details", element("summary", `${count(total - SHOWN_NAMES)} more`),
      [...rest, ...(total > list.length ? ["…"] : [])].join(", ")));
}

export function alarmItem({ severity, text, nodes, sites, node_count, site_count }) {
  const concerned = sites.length > 0 ? sites : nodes;
  const made = element(`li.${severity}`, text, names(concerned, site_count || node_count));
  return concerned.length === 1 ? linkTo(concerned[0], made) : made;
}

/** `warnings` are items that go after the errors. */
export function alarmList(alarms, itemOf, warnings) {
  if (alarms.length + warnings.length === 0) return [element("li.good", "Nothing needs attention")];
  const hidden = alarms.length - SHOWN_ALARMS;
  const errors = alarms.filter(({ severity }) => severity === "error").length;
  return [...alarms.slice(0, SHOWN_ALARMS).map(itemOf).toSpliced(errors, 0, ...warnings),
    hidden > 0 && element("li.info", `and ${count(hidden)} more`)];
}
