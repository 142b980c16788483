// The switches of sites' channels: who has each before it, and who cut on the same frame.

import { element, lamp, table } from "./dom.js";
import { card, clockText, dateText, firstNames, opening, title } from "./matches.js";
import { count, counted, timeOfDay } from "./readings.js";

/**
 * @typedef {keyof typeof STATES} State
 * @typedef {{id: string, feed: string, at: string, has_receipts: boolean, edges: {name: string, state: State, why: string}[]}
 *   & Record<State, number>} Switch
 */

/** By then the keyframe has come and been played, and a receipt has had time to reach the source. */
const RECEIPTS_DUE_MS = 20_000;
const CARD_STAYS_MS = 120_000;
const STATES = {
  apart: "changed on another frame", uninformed: "may lack it", informed: "has it", cut: "cut", no_channel: "has no channel",
};

/** @type {(one: Switch) => number} */
const channelsOf = ({ apart, uninformed, informed, cut }) => apart + uninformed + informed + cut;
/** @type {(one: Switch, now: number) => number} */
const ageOf = ({ at }, now) => now - Date.parse(at);
/** @type {(one: Switch, now: number) => boolean} */
const isOverdue = (one, now) => one.has_receipts && ageOf(one, now) > RECEIPTS_DUE_MS;
/** @type {(one: Switch) => string} */
const nameOf = ({ feed }) => `Switch to ${feed}`;
/** @type {(one: Switch, now: number) => string} */
const timeOf = (one, now) => (ageOf(one, now) < 0 ? `in ${clockText(-ageOf(one, now))}` : `at ${timeOfDay(one.at)}`);
/** @type {(label: string, one: Switch, state: State) => string} */
const named = (label, one, state) => firstNames(label, one.edges.filter((edge) => edge.state === state), one[state]);

/** Empty if all is well. @type {(one: Switch, now: number) => string} */
const troubleOf = (one, now) => named("On another frame", one, "apart") || named("May lack it", one, "uninformed")
  || (isOverdue(one, now) ? named("No receipt", one, "informed") : "");

/** @type {(one: Switch, now: number) => string} */
function levelOf(one, now) {
  if (troubleOf(one, now)) return "warning";
  return one.cut > 0 ? "good" : "idle";
}

/** @type {(one: Switch, now: number) => string} */
function tally(one, now) {
  if (channelsOf(one) === 0) return "None of its edges has a channel";
  const of = `of ${counted(channelsOf(one), "edge")}`;
  return one.cut > 0 || isOverdue(one, now) ? `${count(one.cut)} ${of} cut on the same frame` : `Known at ${count(one.informed)} ${of}`;
}

/** @type {(switches: Switch[], now: number) => Switch[]} */
const current = (switches, now) => switches.filter((one) => ageOf(one, now) < CARD_STAYS_MS);

/** @type {(switches: Switch[], now: number) => HTMLElement[]} */
export const switchCards = (switches, now) => current(switches, now).map((one) => {
  const who = firstNames("For", one.edges.filter(({ state }) => state !== "no_channel"), channelsOf(one));
  return opening(one.id, card(levelOf(one, now), nameOf(one), timeOf(one, now), [tally(one, now), troubleOf(one, now) || who]));
});

/** @type {(switches: Switch[], now: number) => import("./matches.js").Alarm[]} */
export const alarmsOfSwitches = (switches, now) => current(switches, now).filter((one) => troubleOf(one, now)).map((one) => ({
  severity: "warning",
  text: `The switch to ${one.feed} ${ageOf(one, now) < 0 ? "may not have reached every edge" : "is not confirmed at every edge"}`,
  cause: troubleOf(one, now),
  match: one.id,
}));

/** @type {(one: Switch, now: number) => HTMLElement[]} */
export const switchHeading = (one, now) => [title(nameOf(one), levelOf(one, now), timeOf(one, now)),
  element("p.note", `At the first keyframe of ${one.feed} that is captured from ${dateText(one.at)} UTC on`), element("p", tally(one, now))];

/** @type {(one: Switch, now: number) => HTMLElement[]} */
export function switchTable(one, now) {
  const levels = { apart: "warning", uninformed: "warning", informed: isOverdue(one, now) ? "warning" : "idle", cut: "good", no_channel: "idle" };
  const more = channelsOf(one) + one.no_channel - one.edges.length;
  return [table(["Edge", "State", ""], one.edges.map(({ name, state, why }) => [element("span", lamp(levels[state]), name), STATES[state], why])),
    more > 0 && element("p.note", `and ${count(more)} more`),
    !one.has_receipts && element("p.note", `The receipts are on the wall of the source of ${one.feed}.`)];
}
