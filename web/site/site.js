// A site's own page. All that it shows comes from the API, with the token that the reader types.

import { byId, element, lamp, show, table } from "./dom.js";

const STATUS_EVERY_MS = 1500;
const SCHEDULE_EVERY_MS = 3000;
/** The state is unknown while an answer is this late, and one that has taken longer than OLD_MS tells of the past. */
const LATE_MS = 2000;
const OLD_MS = 5000;
const PATIENCE_MS = 15_000;
const STATES = {
  live: "Playing",
  starting: "Starting",
  stalled: "The feed is not reaching you",
  no_input: "No picture from the venue",
  off_air: "Off air",
  no_output: "No output takes the feed",
  expected: "Your edge has not called yet",
  absent: "Your edge has not called",
  silent: "Your edge is down or cut off",
  stopped: "Your edge is stopped",
  left: "Your edge runs without this feed",
  revoked: "Your key is revoked",
  no_right: "No right at this time",
};
const READINESS = {
  ready: ["good", "ready"], awaited: ["idle", "unknown"], at_risk: ["warning", "at risk"], not_ready: ["error", "not ready"],
};

let site = null;
/** The rows of the last status. */
let feeds = null;
/** Why each part of the page is out of date, if it is. */
const troubles = { status: "", schedule: "" };

const dateText = (date, otherwise = "") => (date ? `${date.slice(0, 10)} ${date.slice(11, 19)}` : otherwise);
const count = (number) => number?.toLocaleString("en") ?? "–";
const seconds = (number) => (number == null ? "–" : `${number.toFixed(1)} s`);
const tableOr = (nothing, headings, rows) => (rows.length ? table(headings, rows) : element("p", nothing));

function leave(why = "") {
  sessionStorage.removeItem("token");
  sessionStorage.setItem("left", why);
  location.reload();
}

async function call(path, signal) {
  const headers = { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem("token"))}` };
  const response = await fetch(`v1/${path}`, { headers, signal }).catch(() => {
    throw new Error("the server does not answer");
  });
  if (response.ok) return response;
  const { error } = await response.json();
  if (response.status === 401) leave(error);
  throw new Error(error);
}

const read = async (path) => (await call(path, AbortSignal.timeout(PATIENCE_MS))).json();

function stateOf({ state, feed_state, standing_by, severity, hosts }) {
  if (!state) return ["warning", feed_state === "silent" ? "Unknown: no source of this feed answers" : "Unknown"];
  if (standing_by === false) return ["warning", `${STATES.silent}. ${STATES.no_right}`];
  // A site that runs no edge has hosts with names like tv2@hub.
  const hasEdge = hosts?.some((host) => !host.includes("@"));
  const ofEdge = standing_by ? ". Your edge is standing by" : state === "no_right" && hasEdge ? ". Whether your edge is up is unknown" : "";
  return [(severity ?? "info") !== "info" ? severity : state === "live" ? "good" : "idle", (STATES[state] ?? state) + ofEdge];
}

function nextMatchOf({ next_match: next }) {
  if (!next) return "–";
  const [level, words] = READINESS[next.readiness];
  return element("span", lamp(level), `${next.name}: ${words}`, next.why && element("small", next.why));
}

function statusCells(feed) {
  const [level, words] = stateOf(feed);
  return [feed.feed, element("span", lamp(level), words), nextMatchOf(feed),
    feed.hosts ? `${count(feed.hosts_delivering)} of ${feed.hosts.length}` : "–", count(feed.frames_played),
    count(feed.frames_missed), seconds(feed.unrecorded_seconds), seconds(feed.unknown_seconds),
    dateText(feed.counted_since, "–")];
}

/** Of a status that is out of date, only the feeds' names still hold. */
function showStatus() {
  const rows = (feeds ?? []).map((feed) => statusCells(troubles.status ? { feed: feed.feed } : feed));
  show(byId("status"), tableOr(feeds && !troubles.status ? "You have no feed." : "Unknown.",
    ["Feed", "State", "Next match", "Hosts playing", "Frames played", "Missed", "Unrecorded", "Not seen", "Counted since (UTC)"], rows));
}

function noteTrouble(part, why) {
  troubles[part] = why;
  const first = troubles.status || troubles.schedule;
  byId("trouble").textContent = first && `Out of date: ${first}.`;
  document.body.classList.toggle("old-schedule", troubles.schedule !== "");
  showStatus();
}

function showSchedule(schedule) {
  document.title = byId("name").textContent = schedule.title ?? site;
  show(byId("matches"), tableOr("You have no match.", ["Match", "Feeds", "From (UTC)", "Until (UTC)", "State"],
    schedule.matches.map((match) => [match.title ?? match.name, match.feeds.join(", "), dateText(match.from),
      dateText(match.until, "it is ended"), match.state])));
  show(byId("rights"), tableOr("You have no right.", ["Feed", "From (UTC)", "Until (UTC)"],
    schedule.rights.map((right) => [right.feed === "*" ? "every feed" : right.feed,
      dateText(right.from, "no limit"), dateText(right.until, "no limit")])));
  const begun = schedule.matches.filter((match) => match.state !== "coming").reverse();
  const chosen = byId("match").selectedOptions[0]?.value;
  show(byId("match"), begun.map(({ name, title }) => new Option(title ?? name, name)), new Option("A span of time", ""));
  if (chosen !== undefined) byId("match").value = chosen;
  offerSpan();
}

function offerSpan() {
  byId("from").disabled = byId("to").disabled = byId("match").value !== "";
}

function showReport({ sites, remarks, record }) {
  const gaps = sites.flatMap((row) => row.gaps.map((gap) =>
    [row.feed, dateText(gap.from), dateText(gap.to), count(gap.frames), gap.cause]));
  const unrecorded = sites.filter((row) => row.unrecorded_seconds > 0).map((row) => element("p",
    `Of ${row.feed}, ${seconds(row.unrecorded_seconds)} are unrecorded and do not count as played: your edge was down, or its account has not arrived.`));
  const unknown = sites.filter((row) => row.unknown_seconds > 0).map((row) => element("p",
    `Of ${row.feed}, nobody saw whether ${seconds(row.unknown_seconds)} were played or missed, and they do not count as played.`));
  show(byId("report"),
    table(["Feed", "Availability", "Played", "Missed", "Unrecorded", "Not seen", "Frames played", "Frames missed"],
      sites.map((row) => [row.feed, row.availability_percent == null ? "–" : `${row.availability_percent}%`,
        seconds(row.played_seconds), seconds(row.missed_seconds), seconds(row.unrecorded_seconds), seconds(row.unknown_seconds),
        count(row.frames_played), count(row.frames_missed)])),
    unrecorded, unknown,
    tableOr(unrecorded.length + unknown.length > 0 ? "No other gap is on record." : "No gap is on record.", ["Gap in", "From (UTC)", "To (UTC)", "Frames", "Cause"], gaps),
    [...remarks, `The record is ${record}.`].map((remark) => element("p", remark)));
}

async function askForReport(event) {
  event.preventDefault();
  const format = event.submitter.value;
  const given = ["match", "from", "to"].map(byId).filter((input) => input.value && !input.disabled);
  const query = new URLSearchParams([["format", format], ...given.map((input) => [input.id, input.value])]);
  try {
    if (format === "json") show(byId("report"), element("p", "Reading the record…"));
    const response = await call(`report?${query}`);
    if (format === "json") return showReport(await response.json());
    const href = URL.createObjectURL(await response.blob());
    const download = `${byId("match").value || "report"}${format === "csv" ? "" : "-gaps"}.csv`;
    Object.assign(element("a"), { href, download }).click();
    URL.revokeObjectURL(href);
  } catch (error) {
    show(byId("report"), element("p", `No report: ${error.message}.`));
  }
}

/** The three files are made together, since a signature fits only the statement that it was made for. */
async function askForStatement() {
  const place = byId("statement-files");
  place.replaceChildren("Reading the record…");
  try {
    const { json, html, minisig } = await (await call("statement?format=bundle")).json();
    const link = (text, download) =>
      Object.assign(element("a", download), { href: URL.createObjectURL(new Blob([text], { type: "application/octet-stream" })), download });
    place.replaceChildren("Save ", link(html, `${site}.html`), ", ", link(json, `${site}.json`), " and ", link(minisig, `${site}.json.minisig`));
  } catch (error) {
    place.replaceChildren(`No statement: ${error.message}.`);
  }
}

async function refreshStatus() {
  const askedAt = Date.now();
  const status = await read("site-status");
  if (Date.now() - askedAt > OLD_MS) throw new Error("the server is slow to answer");
  ({ feeds } = status);
}

async function refreshSchedule() {
  if (!site) {
    const token = await read("token");
    if (!token.site) return leave("this page needs a site's token");
    document.title = byId("name").textContent = site = token.site;
    byId("login").textContent = `${token.name}, until ${dateText(token.until)} UTC`;
  }
  const schedule = await read("schedule");
  showSchedule(schedule);
  if (schedule.current === false) throw new Error("the server is cut off, and may lack changes to your matches and rights");
}

/** The status comes from the sources and the schedule from any server, so neither waits for the other. */
async function repeat(part, refresh, pauseMs, lateMs) {
  while (true) {
    const lateness = setTimeout(() => noteTrouble(part, troubles[part] || "the server is slow to answer"), lateMs);
    const why = await refresh().then(() => "", (error) => error.message);
    clearTimeout(lateness);
    noteTrouble(part, why);
    await new Promise((resolve) => setTimeout(resolve, pauseMs));
  }
}

function enter() {
  sessionStorage.removeItem("left");
  byId("entrance").hidden = true;
  byId("site").hidden = byId("leave").hidden = false;
  repeat("status", refreshStatus, STATUS_EVERY_MS, LATE_MS);
  repeat("schedule", refreshSchedule, SCHEDULE_EVERY_MS, OLD_MS);
}

byId("entrance").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  enter();
};
byId("leave").onclick = () => leave();
byId("match").onchange = offerSpan;
byId("asking").onsubmit = askForReport;
byId("statement").onclick = askForStatement;
byId("from").value = `${new Date().toISOString().slice(0, 10)}T00:00`;
if (sessionStorage.getItem("token")) enter();
else if (sessionStorage.getItem("left")) byId("trouble").textContent = `Signed out: ${sessionStorage.getItem("left")}.`;
