// Asks the node for its view, and draws it. The address says what is shown, so a reload keeps it: ?feed=NAME picks one
// feed of several, and #NAME opens a site or a node.

import { detail, fedTable, wholeHistory } from "./detail.js";
import { byId, element, show } from "./dom.js";
import { alarmItemOfAll, alarmsOfAll, feedCards, incidentsOfAll, levelOfAll, sitesByFeed } from "./feeds.js";
import { MatchDay } from "./match-day.js";
import { matchAlarmItem } from "./matches.js";
import { monitor } from "./monitors.js";
import { alarmItem, alarmList, figures } from "./panels.js";
import { alignmentOf, count, levelOf, levelOfFeed, ranked, readings, timeOfDay } from "./readings.js";
import { siteTables } from "./sites.js";
import { lanes, Timeline } from "./timeline.js";
import { titleOf } from "./titles.js";
import { edgeTable, tree } from "./tree.js";
import { trends } from "./trends.js";

/** The source learns of a dark site in 1 to 2 s, and the page must add little to that. */
const STATUS_EVERY_MS = 250;
const MATCHES_EVERY_MS = 1000;
const HISTORY_EVERY_MS = 2000;
/** The page is out of date when an answer is this late, though a slow link may still bring it. */
const LATE_MS = 1500;
const GIVE_UP_MS = 10_000;
/** With more edges than this, each is a tile instead of a row. With more sites, only those in trouble are listed. */
const ROOMY_EDGES = 80;
const WATCHED_EDGES = 12;
const INCIDENTS_OF_ALL = 200;
/** Of a feed with more sites than this, the node sends only those that need a look: on its own page, and beside other feeds. */
const MOST_SITES = 1000;
const MOST_SITES_OF_EACH = 100;

const chosenFeed = new URLSearchParams(location.search).get("feed");
const timeline = new Timeline("timeline");
const detailTimeline = new Timeline("detail-timeline");
const matchDay = new MatchDay(ask, chosenFeed);

let status = null;
/** Null while there is only one feed. */
let allFeeds = null;
let allIncidents = [];
let answeredAt = null;
/** Why the page is out of date, or null while it is not. */
let failure = null;
/** The node answers, and says that it has no such feed. */
let refusal = null;

const showsAllFeeds = () => allFeeds !== null && chosenFeed === null;
const isExcerpt = ({ sites, totals }) => sites.length < totals.sites;
const opened = () => new URLSearchParams(`name=${location.hash.slice(1)}`).get("name");
const sought = () => byId("find").value.trim().toLowerCase();
const isSought = (words) => words?.toLowerCase().includes(sought());
const matches = ({ name, site, region, hosts = [] }) => [name, site, titleOf(site ?? name), region, ...hosts].some(isSought);
const isSoughtFeed = (name) => sought() !== "" && isSought(name);
const soughtFeed = () => allFeeds?.feeds.find(({ feed }) => isSoughtFeed(feed));

async function ask(page, parameters = {}) {
  const query = new URLSearchParams({ ...parameters, ...(chosenFeed && { feed: chosenFeed }) });
  const response = await fetch(query.size > 0 ? `${page}?${query}` : page, { signal: AbortSignal.timeout(GIVE_UP_MS) });
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.error, { cause: "refused" });
  return answer;
}

/** The first alarm, unless that is a relay's and one as grave names the sites that the headline counts. */
function causeAt({ alarms, nodes }) {
  const grave = alarms.filter(({ severity }) => severity !== "info" && severity === alarms[0].severity);
  const relays = new Set(nodes.filter(({ role }) => role === "relay").map(({ name }) => name));
  return (grave.find((alarm) => !alarm.nodes.every((name) => relays.has(name)) || alarm.nodes.length === 0) ?? grave[0])?.text;
}

/** Once a match has begun, the page counts that match alone. */
function ofMatch(fresh) {
  if (!fresh.match) return fresh;
  const counted = (row) => ({ ...row, ...row.in_match, frames_output: row.in_match?.frames_played ?? row.frames_output });
  const counted_since = [fresh.counted_since ?? "", fresh.match.from].sort()[1];
  return { ...fresh, counted_since, totals: counted(fresh.totals), sites: fresh.sites.map(counted), nodes: fresh.nodes.map(counted) };
}

function banner() {
  if (refusal) return ["warning", "No such feed", refusal];
  if (failure) {
    const silence = answeredAt ? ` for ${Math.round((Date.now() - answeredAt) / 1000)} s` : "";
    return ["error", `No answer from ${status?.node ?? "the node"}${silence}`, failure];
  }
  const ofFeeds = bannerOfFeeds();
  // What viewers can see comes first, and then who will not be ready.
  const [alarm] = matchDay.alarms;
  const comesFirst = alarm && ofFeeds[0] !== "error" && (alarm.match || ofFeeds[0] !== "warning");
  if (comesFirst) return [alarm.severity, alarm.text, alarm.cause];
  return (ofFeeds[0] === "idle" && matchDay.banner) || ofFeeds;
}

function bannerOfFeeds() {
  const causeIn = (alarms) => alarms.find((alarm) => alarm.severity !== "info")?.text;
  if (showsAllFeeds()) return [levelOfAll(allFeeds), allFeeds.headline, causeIn(alarmsOfAll(allFeeds)) ?? ""];
  return [levelOfFeed(status), status.headline, causeAt(status) ?? alignmentOf(status)];
}

function drawBanner() {
  const [level, headline, subhead] = banner();
  byId("banner").className = level;
  show(byId("headline"), new Text(headline));
  show(byId("subhead"), new Text(subhead),
    refusal && [new Text(". "), Object.assign(element("a", "Show its feeds"), { href: location.pathname })]);
  document.title = `${headline} · Lockstep`;
  document.body.classList.toggle("stale", failure !== null);
}

function legend(shade) {
  const limits = shade?.limits(status).map((at) => `${shade.falling ? "under" : "over"} ${shade.text(at)}`);
  const [warning, error] = limits ?? ["at risk", "in trouble"];
  return Object.entries({ good: "fine", warning, error, idle: shade ? "unknown" : "not due to play" })
    .map(([level, words]) => words && element("span", element(`i.tile.${level}`), words));
}

/** Where edges are only tiles, the figures of those that matter most. */
function drawWatchList(edges, view) {
  const reading = view.shade ?? readings.spare;
  // An edge that is dark matters more than one that has missed frames and plays on.
  const troubled = view.shade ? [] : edges.filter((edge) => levelOf(edge) === "error")
    .toSorted((a, b) => Number(a.state === "live") - Number(b.state === "live"));
  const listed = [...new Set([...troubled, ...ranked(reading, edges), ...edges])].filter(matches).slice(0, WATCHED_EDGES);
  const halves = [listed.slice(0, WATCHED_EDGES / 2), listed.slice(WATCHED_EDGES / 2)];
  byId("watch-title").textContent = `Worst edges by ${reading.label.toLowerCase()}`;
  show(byId("watch-list"), halves.map((half) => half.length > 0 && edgeTable(half, status, { withParent: true })));
}

/** Those that Find leaves, with the nodes that it names first in each. */
function foundIncidents() {
  const all = [...(showsAllFeeds() ? allIncidents : status.timeline), ...matchDay.incidents]
    .sort((a, b) => b.from.localeCompare(a.from));
  if (!sought()) return all;
  const found = new Set(status.nodes.filter(matches).map((node) => node.name));
  return all
    .map((incident) => ({ ...incident, nodes: incident.nodes.toSorted((a, b) => found.has(b) - found.has(a)) }))
    .filter((incident) => found.has(incident.nodes[0]) || isSought(incident.text));
}

function drawFeed() {
  const edges = status.nodes.filter((node) => node.role === "edge");
  const view = { dense: Math.max(edges.length, status.totals.sites) > ROOMY_EDGES, shade: readings[byId("shade").value], matches };
  // Where each site is one edge of its own name, the tree says all there is.
  const hasSites = edges.some((edge) => edge.site !== edge.name);
  const isListed = (site) => matches(site) && (status.totals.sites <= ROOMY_EDGES || sought() || levelOf(site) !== "good");
  const incidents = foundIncidents();
  document.body.classList.toggle("dense", view.dense);
  show(byId("figures"), figures(status));
  show(byId("alarms"), alarmList(matchDay.withoutRepeats(status.alarms), alarmItem, matchDay.alarms.map(matchAlarmItem)));
  show(byId("lanes"), lanes(incidents, status.date));
  timeline.update(incidents);
  show(byId("sites"), hasSites && siteTables(status.sites.filter(isListed), status));
  byId("unlisted").hidden = !isExcerpt(status);
  byId("unlisted").textContent = `These are the ${count(status.sites.length)} of ${count(status.totals.sites)} sites that most need a look. Find reaches the others.`;
  show(byId("tree"), tree(status, view));
  if (view.dense) drawWatchList(edges, view);

  const details = detail(opened(), status);
  show(byId("detail-body"), details);
  if (details.length === 0) byId("detail").close();
  else if (!byId("detail").open) byId("detail").showModal();
}

function drawAllFeeds() {
  show(byId("alarms"), alarmList(matchDay.withoutRepeats(alarmsOfAll(allFeeds)), alarmItemOfAll, matchDay.alarms.map(matchAlarmItem)));
  timeline.update(foundIncidents().slice(0, INCIDENTS_OF_ALL));
  show(byId("sites"), sitesByFeed(allFeeds, matches, isSoughtFeed));
}

function draw() {
  if (status || failure) drawBanner();
  if (!status) return;
  document.body.classList.toggle("all-feeds", showsAllFeeds());
  byId("feed").textContent = showsAllFeeds() ? "All feeds" : status.feed;
  byId("clock").textContent = status.date ? timeOfDay(status.date) : "–";
  byId("seen-from").textContent = `UTC at ${status.node}${status.role === "source" ? "" : " · a source shows every node"}`;
  byId("withheld").hidden = !status.monitors_withheld;
  matchDay.draw();
  show(byId("feeds"), allFeeds && feedCards(allFeeds, chosenFeed, isSoughtFeed));
  show(byId("legend"), legend(readings[byId("shade").value]));
  if (!byId("monitors").hasChildNodes()) show(byId("monitors"), status.monitors.map(monitor));
  (showsAllFeeds() ? drawAllFeeds : drawFeed)();
  const candidates = showsAllFeeds() ? allFeeds.feeds.flatMap((feed) => feed.sites) : status.nodes;
  byId("nothing-found").hidden = !sought() || candidates.some(matches) || Boolean(soughtFeed());
  byId("nothing-found").textContent = `No site, node, region or feed matches "${byId("find").value.trim()}".`;
}

function fail(error) {
  refusal = error?.cause === "refused" ? error.message : null;
  failure = "This page is out of date";
  drawBanner();
}

async function refreshStatus() {
  const lateness = setInterval(fail, LATE_MS);
  const [find, name] = [sought(), opened()];
  try {
    const fresh = await ask("status.json", { most: showsAllFeeds() ? 0 : MOST_SITES, find, name });
    allFeeds = fresh.has_other_feeds ? await ask("feeds.json", { most: chosenFeed ? 0 : MOST_SITES_OF_EACH, find }) : null;
    // An excerpt that was chosen for something else would lack what is now open.
    if (status && isExcerpt(fresh) && (find !== sought() || name !== opened())) return;
    [status, answeredAt, failure, refusal] = [ofMatch(fresh), Date.now(), null, null];
    draw();
  } catch (error) {
    fail(error);
  } finally {
    clearInterval(lateness);
  }
}

async function refreshCharts() {
  if (showsAllFeeds()) return;
  const { worst, median } = await ask("charts.json");
  show(byId("charts"), trends([{ name: "worst", points: worst.recent }, { name: "median", points: median.recent }], status));
}

async function refreshIncidents() {
  if (showsAllFeeds()) allIncidents = incidentsOfAll((await ask("incidents.json")).incidents);
}

async function refreshDetail() {
  const name = opened();
  if (!name) return;
  const past = await ask("history.json", { name });
  if (name !== opened()) return;
  const lines = past.nodes.map((node) => ({ name: node.name, points: node.charts[byId("span").value] }));
  show(byId("detail-charts"), trends(lines, status));
  show(byId("detail-fed"), fedTable(past));
  detailTimeline.update(wholeHistory(past));
}

/** The banner already says when the node does not answer. */
const refreshPast = () => Promise.allSettled([refreshCharts(), refreshIncidents(), refreshDetail()]);

async function repeat(refresh, pauseMs) {
  while (true) {
    await refresh();
    await new Promise((resolve) => setTimeout(resolve, pauseMs));
  }
}

function showOpened() {
  detailTimeline.restart([]);
  show(byId("detail-charts"));
  show(byId("detail-fed"));
  draw();
  refreshPast();
}

/** An empty name closes the details. They are a step in the browser's history, so that Back closes them too. */
function open(name) {
  if (name === opened()) return;
  if (!name && history.state === "details") return history.back();
  if (name && !opened()) history.pushState("details", "", `#${encodeURIComponent(name)}`);
  else history.replaceState(history.state, "", name ? `#${encodeURIComponent(name)}` : location.pathname + location.search);
  showOpened();
}

async function openFound() {
  // An excerpt may not have it yet.
  if (status && isExcerpt(status)) await refreshStatus();
  const all = status ? [...status.sites, ...status.nodes] : [];
  const found = all.find(({ name }) => name.toLowerCase() === sought()) ?? all.find(({ name, site }) => [name, site, titleOf(name)].some(isSought));
  if (sought() && found && !showsAllFeeds()) open(found.name);
  else if (soughtFeed()) byId("feeds").querySelectorAll("a")[1].click();
  else if (showsAllFeeds()) byId("sites").querySelector("a")?.focus();
}

byId("shade").append(new Option("Colour by state", ""),
  ...Object.entries(readings).map(([key, { label }]) => new Option(`Colour by ${label.toLowerCase()}`, key)));
byId("shade").addEventListener("change", draw);
byId("span").addEventListener("change", refreshPast);
window.addEventListener("popstate", showOpened);
byId("detail").addEventListener("close", () => open(""));
byId("find").addEventListener("input", () => {
  timeline.restart([]);
  draw();
});
document.addEventListener("click", ({ target, clientX, clientY }) => {
  const box = byId("detail").getBoundingClientRect();
  const isOutside = clientX < box.left || clientX > box.right || clientY < box.top || clientY > box.bottom;
  if (target === byId("detail") && isOutside) return byId("detail").close();
  const name = target.closest("[data-node]")?.dataset.node;
  if (!name || target.closest("a, dialog")) return;
  if (showsAllFeeds()) location.assign(`${target.closest("[data-wall]").dataset.wall}#${encodeURIComponent(name)}`);
  else open(name);
});
document.addEventListener("keydown", (event) => {
  if (event.key === "Enter" && event.target === byId("find")) openFound();
  else if (["Enter", " "].includes(event.key) && event.target.dataset.node) event.target.click();
  else return;
  // Or the same stroke would press the dialog's first button, which closes it.
  event.preventDefault();
});

await refreshStatus();
repeat(refreshStatus, STATUS_EVERY_MS);
repeat(() => matchDay.refresh(), MATCHES_EVERY_MS);
repeat(refreshPast, HISTORY_EVERY_MS);
