// The feeds that have a slate, and whether it is up.

import { element, lamp, table } from "./dom.js";
import { card, firstNames, opening, title } from "./matches.js";
import { count, counted } from "./readings.js";

/**
 * `on` is the command, and `up` what its source shows, if that is this one.
 * @typedef {{feed: string, on: boolean, up: ?boolean, no_input: ?boolean, off_air: boolean}} Slate
 */

export const SLATES = "/slates";

/** @type {(slate: Slate) => boolean} */
const isUp = ({ on, up }) => up ?? on;
/** @type {(slates: Slate[]) => string} */
const levelOf = (slates) => (slates.some(({ on, no_input, off_air }) => on || (no_input && !off_air)) ? "warning" : "idle");
/** @type {(slates: Slate[]) => string} */
const tally = (slates) => `${count(slates.filter(isUp).length)} up`;

/** @type {(slate: Slate) => string} */
function stateOf({ on, up, no_input }) {
  if (up === null) return `turned ${on ? "on" : "off"}; its own source's wall says whether it is up`;
  if (on) return up ? "up, by command" : "turned on, but not up";
  if (!up) return "down";
  return no_input ? "up, since the input brings no pictures" : "up, until the source can cut back to its input";
}

/** @type {(slates: Slate[]) => HTMLElement[]} */
export function slateCards(slates) {
  const up = slates.filter(isUp).map(({ feed, on, no_input }) =>
    ({ name: `${feed} (${on ? "by command" : no_input ? "no input" : "going down"})` }));
  const notes = [`For ${counted(slates.length, "feed")}`, firstNames("Up", up, up.length)];
  return slates.length > 0 ? [opening(SLATES, card(levelOf(slates), "Slates", tally(slates), notes))] : [];
}

/** @type {(slates: Slate[]) => HTMLElement[]} */
export const slatesHeading = (slates) => [title("Slates", levelOf(slates), tally(slates))];

/** @type {(slates: Slate[]) => HTMLElement[]} */
export const slatesTable = (slates) =>
  [table(["Feed", ""], slates.map((slate) => [element("span", lamp(levelOf([slate])), slate.feed), stateOf(slate)]))];
