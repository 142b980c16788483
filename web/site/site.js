// A site's own page. All that it shows comes from the API, with the token that the reader types.

import { byId, element, lamp, show, table } from "./dom.js";

const REFRESH_MS = 3000;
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

function stateOf(feed, schedule) {
  if (feed.standing_by === false) return element("span", lamp("warning"), `${STATES.silent}. ${STATES.no_right}`);
  const holds = (right) => right.feed === feed.feed && !(right.from > schedule.date) && !(right.until <= schedule.date);
  const state = feed.state ?? (schedule.rights.some(holds) ? null : "no_right");
  const level = !state ? "warning" : (feed.severity ?? "info") !== "info" ? feed.severity : state === "live" ? "good" : "idle";
  return element("span", lamp(level), STATES[state] ?? state ?? "Unknown");
}

function showStatus(status, schedule) {
  show(byId("status"), tableOr("You have no feed.",
    ["Feed", "State", "Hosts playing", "Frames played", "Missed", "Unrecorded", "Counted since (UTC)"],
    status.feeds.map((feed) => [feed.feed, stateOf(feed, schedule),
      feed.hosts ? `${feed.hosts_delivering} of ${feed.hosts.length}` : "–", count(feed.frames_played),
      count(feed.frames_missed), seconds(feed.unrecorded_seconds), dateText(feed.counted_since, "–")])));
}

function showSchedule(schedule) {
  show(byId("matches"), tableOr("You have no match.", ["Match", "Feeds", "From (UTC)", "Until (UTC)", "State"],
    schedule.matches.map((match) => [match.name, match.feeds.join(", "), dateText(match.from),
      dateText(match.until, "it is ended"), match.state])));
  show(byId("rights"), tableOr("You have no right.", ["Feed", "From (UTC)", "Until (UTC)"],
    schedule.rights.map((right) => [right.feed === "*" ? "every feed" : right.feed,
      dateText(right.from, "no limit"), dateText(right.until, "no limit")])));
  const begun = schedule.matches.filter((match) => match.state !== "coming").reverse();
  const chosen = byId("match").selectedOptions[0]?.value;
  show(byId("match"), begun.map(({ name }) => new Option(name, name)), new Option("A span of time", ""));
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
  show(byId("report"),
    table(["Feed", "Availability", "Played", "Missed", "Unrecorded", "Frames played", "Frames missed"],
      sites.map((row) => [row.feed, row.availability_percent == null ? "–" : `${row.availability_percent}%`,
        seconds(row.played_seconds), seconds(row.missed_seconds), seconds(row.unrecorded_seconds),
        count(row.frames_played), count(row.frames_missed)])),
    unrecorded,
    tableOr(unrecorded.length ? "No other gap is on record." : "No gap is on record.", ["Gap in", "From (UTC)", "To (UTC)", "Frames", "Cause"], gaps),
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

async function refresh() {
  try {
    const token = await read("token");
    if (!token.site) return leave("this page needs a site's token");
    document.title = byId("name").textContent = token.site;
    byId("login").textContent = `${token.name}, until ${dateText(token.until)} UTC`;
    // The servers give the schedule even while no source can give the status.
    const schedule = await read("schedule");
    showSchedule(schedule);
    showStatus(await read("site-status"), schedule);
    byId("trouble").textContent = "";
  } catch (error) {
    byId("trouble").textContent = `Out of date: ${error.message}.`;
    if (!byId("status").hasChildNodes()) show(byId("status"), element("p", "Unknown."));
  }
  document.body.classList.toggle("stale", byId("trouble").textContent !== "");
  setTimeout(refresh, REFRESH_MS);
}

function enter() {
  sessionStorage.removeItem("left");
  byId("entrance").hidden = true;
  byId("site").hidden = byId("leave").hidden = false;
  refresh();
}

byId("entrance").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  enter();
};
byId("leave").onclick = () => leave();
byId("match").onchange = offerSpan;
byId("asking").onsubmit = askForReport;
byId("from").value = `${new Date().toISOString().slice(0, 10)}T00:00`;
if (sessionStorage.getItem("token")) enter();
else if (sessionStorage.getItem("left")) byId("trouble").textContent = `Signed out: ${sessionStorage.getItem("left")}.`;
