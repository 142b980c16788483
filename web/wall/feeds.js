// All feeds together: a card for each, their alarms as one list, and which site plays which.

import { element, lamp, titled } from "./dom.js";
import { alarmItem } from "./panels.js";
import { alignmentOf, groupBy, levelOf, levelOfFeed, stateOf } from "./readings.js";
import { byRegion } from "./sites.js";

const WORST_FIRST = ["error", "warning", "good", "idle", "info"];

/** A feed that another source carries opens on that source's wall. */
const addressOf = ({ feed, port }) => `${port ? `http://${port}/` : ""}?feed=${encodeURIComponent(feed)}`;

const linkToFeed = (feed, classes, children, site = "") =>
  Object.assign(element(`a.${classes}`, ...children), { href: addressOf(feed) + (site && `#${encodeURIComponent(site)}`) });

export function levelOfAll({ feeds, unreachable }) {
  const levels = [...feeds.map(levelOfFeed), unreachable.length > 0 && "warning"];
  return WORST_FIRST.find((level) => levels.includes(level));
}

/** `chosen` is the name of the feed that is on the wall, or null for all. */
export function feedCards(all, chosen) {
  const card = (feed, index) => titled(feed.headline,
    linkToFeed(feed, `card.${levelOfFeed(feed)}.${feed.feed === chosen ? "chosen" : ""}`, [
      element("strong", lamp(levelOfFeed(feed)), `${index + 1} ${feed.feed}`),
      element("span.note", feed.headline), chosen === null && element("span.note", alignmentOf(feed))]));
  const together = element(`a.card.${levelOfAll(all)}.${chosen === null ? "chosen" : ""}`,
    element("strong", lamp(levelOfAll(all)), "All feeds"), element("span.note", all.headline));
  return [Object.assign(together, { href: "." }), ...all.feeds.map(card)];
}

/** A host's trouble is the same in every feed that it carries, so it is said once. */
export function alarmsOfAll({ feeds, unreachable }) {
  const unseen = (feed) => (feed.state === "silent" ? [{ severity: feed.severity, text: feed.headline, nodes: [], sites: [] }] : []);
  const each = feeds.flatMap((feed) => [...unseen(feed), ...feed.alarms].map((alarm) => ({ ...alarm, feed })));
  const merged = [...groupBy(each, ({ severity, text, nodes }) => [severity, text, nodes].join()).values()]
    .map((alike) => ({ ...alike[0], feeds: alike.map(({ feed }) => feed) }));
  const unanswered = (port) => ({ severity: "warning", text: `${port} does not answer`, nodes: [], sites: [], feeds: [] });
  return [...merged, ...unreachable.map(unanswered)].sort((a, b) => WORST_FIRST.indexOf(a.severity) - WORST_FIRST.indexOf(b.severity));
}

export function alarmItemOfAll(alarm) {
  const item = alarmItem(alarm);
  item.append(element("div.names", alarm.feeds.length > 0 && "in", alarm.feeds.map((feed) => linkToFeed(feed, "", [feed.feed]))));
  // A node is opened within a feed.
  if (alarm.feeds.length > 0) item.dataset.wall = addressOf(alarm.feeds[0]);
  return item;
}

/** A row for each site, with a tile under the number of each feed that it takes. */
export function sitesByFeed({ feeds }, matches) {
  const sitesOf = feeds.map((feed) => new Map(feed.sites.map((site) => [site.name, site])));
  const everySite = [...new Map(sitesOf.flatMap((sites) => [...sites])).values()];
  const tile = (feed, site) =>
    titled(`${site.name}, ${feed.feed}: ${stateOf(site)}`, linkToFeed(feed, `tile.${levelOf(site)}`, [], site.name));
  const row = ({ name }) => element("tr", element("td.name", name),
    feeds.map((feed, index) => element("td", sitesOf[index].has(name) && tile(feed, sitesOf[index].get(name)))));
  return byRegion(everySite.filter(matches), () => feeds.map((feed, index) => titled(feed.feed, element("th", index + 1))), row);
}
