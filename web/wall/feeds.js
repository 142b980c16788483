// All feeds together: a card for each, their alarms as one list, and which site plays which.

import { element, lamp, titled } from "./dom.js";
import { thumbnail } from "./monitors.js";
import { alarmItem } from "./panels.js";
import { alignmentOf, groupBy, levelOf, levelOfFeed, stateOf, troubleFirst, WORST_FIRST, worstOf } from "./readings.js";
import { titleOf } from "./titles.js";
import { byRegion } from "./sites.js";

/** Of more sites than this, the table has only the worst. */
const MOST_ROWS = 150;

/** A feed that another source carries opens on that source's wall. */
const addressOf = ({ feed, port }) => `${port ? `http://${port}/` : ""}?feed=${encodeURIComponent(feed)}`;

const linkToFeed = (feed, classes, children, site = "") =>
  Object.assign(element(`a.${classes}`, ...children), { href: addressOf(feed) + (site && `#${encodeURIComponent(site)}`) });

export function levelOfAll({ feeds, unreachable }) {
  return worstOf([...feeds.map(levelOfFeed), unreachable.length > 0 && "warning"]);
}

/** `chosen` is the name of the feed that is on the wall, or null for all. */
export function feedCards(all, chosen, isSought) {
  const found = all.feeds.filter(({ feed }) => isSought(feed));
  const card = (feed) => titled(feed.headline,
    linkToFeed(feed, `card.${levelOfFeed(feed)}.${feed.feed === chosen ? "chosen" : ""}`, [
      chosen === null && thumbnail(feed),
      element("strong", lamp(levelOfFeed(feed)), `${all.feeds.indexOf(feed) + 1} ${feed.feed}`),
      element("span.note", feed.headline, feed.input?.slate && " · slate"), chosen === null && element("span.note", alignmentOf(feed))]));
  const together = element(`a.card.${levelOfAll(all)}.${chosen === null ? "chosen" : ""}`,
    element("strong", lamp(levelOfAll(all)), "All feeds"), element("span.note", all.headline));
  return [Object.assign(together, { href: "." }), ...troubleFirst(found.length > 0 ? found : all.feeds, levelOfFeed).map(card)];
}

/** A host's trouble is the same in every feed that it carries, so it is said once. */
export function alarmsOfAll({ feeds, unreachable }) {
  const unseen = (feed) => (feed.state === "silent" ? [{ severity: feed.severity, text: feed.headline, nodes: [], sites: [] }] : []);
  const each = feeds.flatMap((feed) => [...unseen(feed), ...feed.alarms].map((alarm) => ({ ...alarm, feed })));
  // What a region's cut has cost, which follows a colon, differs from feed to feed.
  const textOf = ([{ text, region }, ...others]) => (region && others.length > 0 ? text.replace(/: [^:]*$/, "") : text);
  const merged = [...groupBy(each, ({ severity, text, nodes, region }) => [severity, region ?? [text, nodes]].join()).values()]
    .map((alike) => ({ ...alike[0], text: textOf(alike), feeds: alike.map(({ feed }) => feed) }));
  const unanswered = (port) => ({ severity: "warning", text: `${port} does not answer`, nodes: [], sites: [], feeds: [] });
  return [...merged, ...unreachable.map(unanswered)].sort((a, b) => WORST_FIRST.indexOf(a.severity) - WORST_FIRST.indexOf(b.severity));
}

/** What happened to several feeds in one second is one line. A node is opened only within a feed, so none is linked. */
export function incidentsOfAll(incidents) {
  return [...groupBy(incidents, ({ from, text }) => from.slice(0, 19) + text).values()].map(([first, ...others]) =>
    ({ ...first, text: `${first.feed}${others.length > 0 ? ` and ${others.length} more` : ""}: ${first.text}`, nodes: [], node_count: 0 }));
}

export function alarmItemOfAll(alarm) {
  const item = alarmItem(alarm);
  item.append(element("div.names", alarm.feeds.length > 0 && "in", alarm.feeds.map((feed) => linkToFeed(feed, "", [feed.feed]))));
  // A node is opened within a feed.
  if (alarm.feeds.length > 0) item.dataset.wall = addressOf(alarm.feeds[0]);
  return item;
}

/** A row for each site, with a tile under the number of each feed that it takes. */
export function sitesByFeed(all, matches, isSought) {
  const found = all.feeds.filter(({ feed }) => isSought(feed));
  const feeds = troubleFirst(found.length > 0 ? found : all.feeds, levelOfFeed);
  const sitesOf = feeds.map((feed) => new Map(feed.sites.map((site) => [site.name, site])));
  const everySite = [...new Map(sitesOf.flatMap((sites) => [...sites])).values()];
  const tile = (feed, site) =>
    titled(`${site.name}, ${feed.feed}: ${stateOf(site)}`, linkToFeed(feed, `tile.${levelOf(site)}`, [], site.name));
  const channelOf = (name) => sitesOf.map((sites) => sites.get(name)?.channel).find((channel) => channel != null);
  const hasChannels = feeds.some(({ sites }) => sites.some(({ channel }) => channel != null));
  const channelCell = (channel) => element("td.name.channel", channel === "" ? "silent" : channel);
  const row = ({ name }) => element("tr", element("td.name", titleOf(name)),
    feeds.map((feed, index) => element("td", sitesOf[index].has(name) && tile(feed, sitesOf[index].get(name)))),
    hasChannels && channelCell(channelOf(name)));
  const headings = () => [...feeds.map((feed) => titled(feed.feed, element("th", all.feeds.indexOf(feed) + 1))),
    hasChannels && element("th.name.channel", "Channel")];
  const inEachFeed = groupBy(feeds.flatMap(({ sites }) => sites), ({ name }) => name);
  const levelOfSite = ({ name }) => worstOf(inEachFeed.get(name).map(levelOf));
  const rows = troubleFirst(found.length > 0 ? everySite : everySite.filter(matches), levelOfSite);
  const isWhole = rows.length <= MOST_ROWS && !feeds.some(({ sites, totals }) => sites.length < totals?.sites);
  return [!isWhole && element("p.note.excerpt", "So many sites do not fit, so most of those that are well are left out. Find reaches them."),
    ...byRegion(rows.slice(0, MOST_ROWS), headings, row, levelOfSite)];
}
