// The wall's part for matches: it holds /matches.json, and draws its cards and the dialog that they open.

import { byId, element, show } from "./dom.js";
import { bannerBeforeKickOff, matchCards, matchHeading, matchIncidents, matchTable, planHeading, planTable } from "./matches.js";
import { offerOrders } from "./operator.js";
import { slateCards, SLATES, slatesHeading, slatesTable } from "./slates.js";
import { alarmsOfSwitches, switchCards, switchHeading, switchTable } from "./switches.js";
import { setTitles } from "./titles.js";

/**
 * @typedef {{date: ?string, plan: ?import("./matches.js").Plan, matches: import("./matches.js").Match[],
 *   alarms: import("./matches.js").Alarm[], slates: import("./slates.js").Slate[], switches: import("./switches.js").Switch[],
 *   titles?: Record<string, string>}} Board
 */

/** An answer's date is older than it seems by less than this. */
const DATE_STEP_MS = 3000;

export class MatchDay {
  /** @type {Board} */
  #board = { date: null, plan: null, alarms: [], matches: [], slates: [], switches: [] };
  /** The source's date less this page's steady clock, since the browser's own date may be anything. */
  #dateOffset = -Infinity;
  /** What the dialog shows: a match's name, a switch's id, SLATES, or "" for the plan. */
  #opened = "";
  #dialog = /** @type {HTMLDialogElement} */ (byId("match"));
  #find = /** @type {HTMLInputElement} */ (byId("match-find"));
  /** The entry of the log that the titles are as of. They are many, and seldom change. @type {?number} */
  #titledAt = null;
  #ask;
  #feed;

  /**
   * @param {(page: string, parameters: Record<string, string>) => Promise<Board>} ask
   * @param {?string} feed Only its matches are shown.
   */
  constructor(ask, feed) {
    this.#ask = ask;
    this.#feed = feed;
    this.#find.addEventListener("input", () => this.refresh());
    this.#dialog.addEventListener("close", () => offerOrders());
    document.addEventListener("click", ({ target }) => {
      const name = /** @type {Element} */ (target).closest("[data-match]")?.getAttribute("data-match");
      if (name != null) this.#open(name);
    });
  }

  get #now() {
    return performance.now() + this.#dateOffset;
  }

  get #matches() {
    return this.#board.matches.filter(({ feeds }) => this.#feed === null || feeds.includes(this.#feed));
  }

  get alarms() {
    const { alarms, switches } = this.#board;
    const ofMatches = alarms.filter(({ feeds }) => feeds && (this.#feed === null || feeds.includes(this.#feed)));
    return [...ofMatches, ...alarmsOfSwitches(switches, this.#now), ...alarms.filter(({ feeds }) => !feeds)];
  }

  /** Each feed repeats the alarms of its next match. @type {<T extends {match?: ?string}>(ofFeeds: T[]) => T[]} */
  withoutRepeats(ofFeeds) {
    return ofFeeds.filter(({ match }) => !match || !this.#board.alarms.some((alarm) => alarm.match === match));
  }

  get banner() {
    return bannerBeforeKickOff(this.#matches, this.#now);
  }

  get incidents() {
    return this.#board.plan ? matchIncidents(this.#matches, this.#board.plan, this.#now) : [];
  }

  async refresh() {
    /** @type {() => Record<string, string>} */
    const question = () => (this.#dialog.open ? { match: this.#opened, find: this.#find.value.trim() } : { match: "", find: "" });
    const asked = question();
    const hasTitles = this.#titledAt !== null && this.#titledAt === this.#board.plan?.entry;
    const board = await this.#ask("matches.json", hasTitles ? asked : { ...asked, titles: "" }).catch(() => null);
    byId("matches")?.classList.toggle("stale", board === null);
    if (!board || JSON.stringify(asked) !== JSON.stringify(question())) return;
    this.#board = board;
    if (!hasTitles) {
      setTitles(board.titles ?? {});
      this.#titledAt = board.plan?.entry ?? null;
    }
    const offset = Date.parse(board.date ?? "") - performance.now();
    // The freshest answer counts, so that the countdown never steps back.
    if (offset > this.#dateOffset || offset < this.#dateOffset - DATE_STEP_MS) this.#dateOffset = offset;
  }

  draw() {
    const { plan, matches, slates, switches } = this.#board;
    show(byId("matches"),
      plan && [...matchCards(this.#matches, plan, this.#now), ...slateCards(slates), ...switchCards(switches, this.#now)]);
    if (!this.#dialog.open) return;
    const match = matches.find(({ name }) => name === this.#opened);
    const [heading, rows] = match ? [matchHeading(match, this.#now), matchTable(match)] : this.#otherContent();
    show(byId("match-heading"), heading);
    show(byId("match-sites"), rows);
    this.#find.hidden = !match || match.phase === "over";
    offerOrders(match, slates.filter(({ feed }) => this.#opened === SLATES || match?.feeds.includes(feed)));
  }

  #otherContent() {
    const { plan, slates, switches } = this.#board;
    const chosen = switches.find(({ id }) => id === this.#opened);
    if (chosen) return [switchHeading(chosen, this.#now), switchTable(chosen, this.#now)];
    if (this.#opened === SLATES) return [slatesHeading(slates), slatesTable(slates)];
    return plan && this.#opened === "" ? [planHeading(plan), planTable(plan)] : [element("p", `${this.#opened} is neither on nor next.`), []];
  }

  /** @param {string} name */
  #open(name) {
    this.#opened = name;
    this.#find.value = "";
    this.#dialog.showModal();
    this.draw();
    this.refresh();
  }
}
