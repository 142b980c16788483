// What happened and when: as marks in lanes, and as a list that keeps still while it is read.

import { byId, element, linkTo, show, titled } from "./dom.js";
import { names } from "./panels.js";
import { count, timeOfDay } from "./readings.js";

const LANE_MINUTES = 15;
const LANES = {
  Moves: (incident) => incident.kind === "parent" && incident.subject !== "",
  Gaps: (incident) => ["gap", "unrecorded"].includes(incident.kind),
  Outages: (incident) => ["stall", "silent", "region_cut"].includes(incident.kind),
};

export function lanes(incidents, date) {
  const span = LANE_MINUTES * 60_000;
  const position = (utc) => Math.min(1, 1 - (Date.parse(date) - Date.parse(utc)) / span);
  const mark = (incident) => {
    const made = titled(`${timeOfDay(incident.from)} ${incident.text}`, element(`i.${incident.severity}`));
    made.style.left = `${100 * Math.max(0, position(incident.from))}%`;
    made.style.right = `${100 * (1 - position(incident.to))}%`;
    return made;
  };
  const recent = incidents.filter((incident) => position(incident.to) > 0);
  return [
    ...Object.entries(LANES).flatMap(([name, belongs]) =>
      [element("span", name), element("div.lane", recent.filter(belongs).map(mark))]),
    element("span"),
    element("div.axis", element("span", `${LANE_MINUTES} min ago`), element("span", "now")),
  ];
}

const lengthText = (ms) => (ms < 100_000 ? `${(ms / 1000).toFixed(1)} s` : `${Math.round(ms / 60_000)} min`);

function lengthOf({ kind, duration_ms, ongoing }) {
  // An outage has its length in its words. The rest are moments, though nodes may not all have had theirs at once.
  if (!["gap", "unrecorded", "input_fault", "trouble"].includes(kind) || duration_ms < 100) return "";
  return lengthText(duration_ms) + (ongoing ? "…" : "");
}

/** A node's name, with its own part in an incident that several shared. */
function shareOf(name, { frames_missed, out_for_ms }) {
  if (Object.hasOwn(frames_missed, name)) return `${name} (${count(frames_missed[name])})`;
  return Object.hasOwn(out_for_ms, name) ? `${name} (${lengthText(out_for_ms[name])})` : name;
}

function item(incident) {
  const { severity, from, text, nodes, node_count } = incident;
  const made = element(`li.${severity}`, element("time", timeOfDay(from), element("small", lengthOf(incident))),
    element("div", text, severity !== "info" && names(nodes, node_count, (name) => shareOf(name, incident))));
  return node_count === 1 ? linkTo(nodes[0], made) : made;
}

/** The list with this id, and the button beside it that says when it is paused. */
export class Timeline {
  #incidents = [];
  #newestShown = "";
  #isPointedAt = false;
  #isKeyedIn = false;

  constructor(id) {
    this.list = byId(id);
    this.paused = byId(`${id}-paused`);
    this.paused.addEventListener("click", () => this.restart());
    // After a click or a touch the list keeps the focus and the hover, though nobody is reading it.
    this.list.addEventListener("pointermove", ({ pointerType }) => (this.#isPointedAt = pointerType === "mouse"));
    for (const name of ["pointerleave", "click"]) this.list.addEventListener(name, () => (this.#isPointedAt = false));
    this.list.addEventListener("keyup", ({ key }) => (this.#isKeyedIn = key !== "Escape"));
    this.list.addEventListener("focusout", () => (this.#isKeyedIn = false));
  }

  /** Waits while the list is pointed at, scrolled, or in use by the keyboard. */
  update(incidents) {
    this.#incidents = incidents;
    const isRead = this.list.scrollTop > 0 || this.#isPointedAt || this.#isKeyedIn;
    if (!isRead || !this.#newestShown) return this.restart();
    const newer = incidents.filter((incident) => incident.from > this.#newestShown).length;
    this.paused.textContent = newer > 0 ? `Paused: show ${count(newer)} new` : "Paused";
    this.paused.hidden = false;
  }

  restart(incidents = this.#incidents) {
    this.#incidents = incidents;
    this.#newestShown = incidents.map(({ from }) => from).sort().at(-1);
    show(this.list, incidents.map(item));
    this.list.scrollTop = 0;
    this.paused.hidden = true;
  }
}
