// The matches that are on and next, and the plan's spread: as cards, as tables, and as alarms.

import { element, lamp, table, titled } from "./dom.js";
import { count, counted, ms, stateOf, timeOfDay, troubleFirst } from "./readings.js";
import { titleOf, withTitle } from "./titles.js";

/**
 * @typedef {{name: string, heard_ms_ago: ?number, servers: ?number, round_trip_ms: ?number, jitter_ms: ?number,
 *   loss_percent: ?number}} Host
 * @typedef {{name: string, region: string, readiness: keyof typeof LEVELS, why: string, state: ?string,
 *   share_percent: ?number, hosts: Host[]}} Site
 * @typedef {{name: string, feeds: string[], from: string, until: ?string, phase: "next" | "on" | "over", site_count: number,
 *   ready: number, awaited: number, at_risk: number, not_ready: number, playing: ?number, not_playing: ?number,
 *   least_share_percent: ?number, extra_time_from: ?string, sites_found: number, sites: Site[]}} Match
 * @typedef {{date: ?string, entry: number, host_count: number, in_force: number, awaited: number,
 *   lacking: {name: string, role: string, why: string}[]}} Plan
 * @typedef {{severity: string, text: string, cause: string, match?: ?string, feeds?: ?string[]}} Alarm
 */

/** Until this long before kick-off a site may well be switched off, so that raises no alarm. */
const WATCHED_MS = 3_600_000;
const LEVELS = { ready: "good", awaited: "idle", at_risk: "warning", not_ready: "error" };

/** @type {(percent: ?number) => string} */
const shareText = (percent) => (percent === null ? "–" : `${percent}%`);
/** @type {(utc: string) => string} */
export const dateText = (utc) => `${utc.slice(0, 10)} ${timeOfDay(utc)}`;
/** @type {(parts: unknown[]) => string} */
export const joined = (parts) => parts.filter(Boolean).join(" · ");

/** @type {(span: number) => string} */
export function clockText(span) {
  const seconds = Math.max(0, Math.ceil(span / 1000));
  const days = Math.floor(seconds / 86_400);
  const time = timeOfDay(new Date(seconds * 1000).toISOString());
  return days > 0 ? `${days} d ${time}` : time.replace(/^(00:)?0?/, "");
}

/** @type {(match: Match, now: number) => string} */
function countdown({ phase, from, until, extra_time_from }, now) {
  if (phase === "over") return "over";
  if (phase === "next") return `in ${clockText(Date.parse(from) - now)}`;
  const stage = !extra_time_from ? "on" : now < Date.parse(extra_time_from) ? "extended" : "extra time";
  return until ? `${stage}, ${clockText(Date.parse(until) - now)} left` : `on for ${clockText(now - Date.parse(from))}`;
}

/** @type {(match: Match, now: number) => boolean} */
const isWatched = ({ phase, from }, now) => phase !== "over" && Date.parse(from) - now < WATCHED_MS;

/** @type {(match: Match, now: number) => string} */
function levelOfMatch(match, now) {
  if (!isWatched(match, now)) return "idle";
  if (match.not_playing) return "error";
  if (match.not_ready + match.at_risk > 0) return "warning";
  return match.ready > 0 && match.awaited === 0 ? "good" : "idle";
}

/** @type {(site: Site) => boolean} */
const isDark = ({ state }) => state !== null && state !== "live";

/** @type {(match: Match) => string} */
function tally({ site_count, playing, ready, not_ready, at_risk, awaited, least_share_percent }) {
  if (site_count === 0) return "No site has a right to it";
  const of = `of ${counted(site_count, "site")}`;
  if (playing !== null) {
    return joined([`${count(playing)} ${of} playing`, least_share_percent !== null && `least share ${shareText(least_share_percent)}`]);
  }
  return joined([`${count(ready)} ${of} ready`, not_ready > 0 && `${count(not_ready)} not`, at_risk > 0 && `${count(at_risk)} at risk`,
    awaited > 0 && `${count(awaited)} not yet known`]);
}

/** @type {(label: string, some: {name: string}[], total: number) => string} */
export function firstNames(label, some, total) {
  const names = some.slice(0, 3).map(({ name }) => titleOf(name));
  return names.length === 0 ? "" : `${label}: ${names.join(", ")}${total > names.length ? ` and ${count(total - names.length)} more` : ""}`;
}

/** @type {(match: Match) => string} */
function worstSites({ sites, not_playing, not_ready, at_risk }) {
  return firstNames("Not playing", sites.filter(isDark), not_playing ?? 0)
    || firstNames("Not ready", sites.filter(({ readiness }) => readiness === "not_ready"), not_ready)
    || firstNames("At risk", sites.filter(({ readiness }) => readiness === "at_risk"), at_risk);
}

/** What is no match opens by a name that none can have: the empty one, or one with a slash. @type {(match: string, target: HTMLElement) => HTMLElement} */
export function opening(match, target) {
  target.dataset.match = match;
  return target;
}

/** @type {(level: string, name: string, state: string, notes: string[]) => HTMLElement} */
export const card = (level, name, state, notes) => titled(joined([name, ...notes]), element(`button.card.${level}`,
  element("span.head", lamp(level), element("strong", name), element("time", state)),
  element("span.note", notes[0]), element(`span.note.${level}`, notes[1])));

/** @type {(plan: Plan) => string} */
const spread = ({ in_force, host_count }) => `In force at ${count(in_force)} of ${counted(host_count, "host")}`;
/** @type {(plan: Plan) => string} */
const lackers = ({ lacking, host_count, in_force, awaited }) =>
  firstNames("Lacking", lacking, host_count - in_force - awaited) || (awaited > 0 ? `${counted(awaited, "host")} yet to confirm` : "");
/** @type {(plan: Plan) => string} */
const levelOfPlan = ({ lacking, awaited }) => (lacking.length > 0 ? "warning" : awaited > 0 ? "idle" : "good");

/** @type {(matches: Match[], plan: Plan, now: number) => HTMLElement[]} */
export function matchCards(matches, plan, now) {
  /** @type {Match[]} */
  const current = troubleFirst(matches.filter(({ phase }) => phase !== "over"), (/** @type {Match} */ one) => levelOfMatch(one, now));
  return [opening("", card(levelOfPlan(plan), "The plan", `change ${plan.entry}`, [spread(plan), lackers(plan)])),
    ...current.map((match) =>
      opening(match.name, card(levelOfMatch(match, now), titleOf(match.name), countdown(match, now), [tally(match), worstSites(match)])))];
}

/** The level, headline and subhead while no match is on. @type {(matches: Match[], now: number) => ?string[]} */
export function bannerBeforeKickOff(matches, now) {
  const first = matches.find(({ phase }) => phase !== "over");
  return first?.phase === "next" ? [levelOfMatch(first, now), `${titleOf(first.name)} begins ${countdown(first, now)}`, tally(first)] : null;
}

/** @type {(alarm: Alarm) => HTMLElement} */
export const matchAlarmItem = ({ severity, text, cause, match }) =>
  opening(match ?? "", element(`li.${severity}`, text, element("div.names", cause)));

/** As the timeline takes them. @type {(matches: Match[], plan: Plan, now: number) => {from: string}[]} */
export function matchIncidents(matches, plan, now) {
  /** @type {(from: string | null | false, text: string) => {from: string}[]} */
  const moment = (from, text) =>
    (from ? [Object.assign({ from }, { to: from, kind: "match", severity: "info", text, nodes: [], node_count: 0 })] : []);
  return [...moment(plan.date, "The plan was signed"), ...matches.flatMap(({ name, phase, from, until, extra_time_from }) =>
    [...moment(phase !== "next" && from, `${name} began`),
      ...moment(Date.parse(extra_time_from ?? "") <= now && extra_time_from, `${name} went into extra time`),
      ...moment(phase === "over" && until, `${name} ended`)])];
}

/** @type {(name: string, level: string, state: string) => HTMLElement} */
export const title = (name, level, state) => element("h2.title", name, element(`span.${level}`, state));

/** @type {(site: Site) => (Node | string)[]} */
function siteCells(site) {
  /** @type {(text: (host: Host) => string) => string} */
  const ofHosts = (text) => site.hosts.map((host) => (host.servers === null ? "–" : text(host))).join(" / ");
  return [element("span", lamp(isDark(site) ? "error" : LEVELS[site.readiness]), withTitle(site.name)), site.region,
    stateOf({ state: site.state ?? site.readiness }), shareText(site.share_percent), ofHosts((host) => ms(host.round_trip_ms)),
    ofHosts((host) => ms(host.jitter_ms)), ofHosts((host) => `${host.loss_percent}%`), site.why];
}

/** @type {(match: Match, now: number) => HTMLElement[]} */
export const matchHeading = (match, now) => [title(withTitle(match.name), levelOfMatch(match, now), countdown(match, now)),
  element("p.note", `From ${dateText(match.from)} UTC until ${match.until ? dateText(match.until) : "it is ended"}, on ${match.feeds.join(", ")}`),
  match.phase !== "over" && element("p", tally(match))];

/** @type {(match: Match) => HTMLElement[]} */
export function matchTable({ phase, sites, sites_found, playing }) {
  if (phase === "over") return [];
  return [sites.length > 0 && table(["Site", "Region", "State", "Share so far", "RTT", "Jitter", "Loss", ""], sites.map(siteCells)),
    sites_found === 0 && element("p.note", "No such site has a right to this match."),
    sites_found > sites.length && element("p.note", `These are the worst ${count(sites.length)} of ${count(sites_found)}. Find reaches the others.`),
    phase === "on" && playing === null && element("p.note", "Its shares are on the wall of its own source.")];
}

/** @type {(plan: Plan) => HTMLElement[]} */
export const planHeading = (plan) => [title("The plan", levelOfPlan(plan), spread(plan)),
  element("p.note", `${plan.date ? `Signed ${dateText(plan.date)} UTC. ` : ""}The last change is entry ${plan.entry} of the log.`)];

/** @type {(plan: Plan) => HTMLElement[]} */
export function planTable({ lacking, host_count, in_force, awaited }) {
  const more = host_count - in_force - awaited - lacking.length;
  return [lacking.length > 0 && table(["Host", "Role", ""], lacking.map(({ name, role, why }) => [name, role, why])),
    more > 0 && element("p.note", `and ${count(more)} more`)];
}
