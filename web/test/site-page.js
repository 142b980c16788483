// node site-page.js
// A site's own page, with an API whose answers this test gives.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { test } from "node:test";
import { waitForText, withPage } from "./browser.js";

const TYPES = { js: "text/javascript", css: "text/css", html: "text/html" };
const TIMES = { from: "2027-06-14T19:00:00.000Z", until: "2027-06-14T21:00:00.000Z" };
const ALWAYS = {
  token: { name: "oslo-desk", site: "oslo", until: "2027-09-01T00:00:00.000Z" },
  schedule: { date: TIMES.from, matches: [{ name: "final", feeds: ["north"], state: "on", ...TIMES }], rights: [{ feed: "north", ...TIMES }] },
};

const PLAYING = { feeds: [{ feed: "north", state: "live", severity: "info", hosts: ["oslo"], hosts_delivering: 1 }] };
const NEVER = Symbol("the request is never answered");

let answers = {};
const server = createServer(async ({ url }, response) => {
  if (url.startsWith("/v1/")) {
    const answer = answers[url.slice("/v1/".length).split("?")[0]];
    if (answer === NEVER) return;
    return response.writeHead(answer ? 200 : 503).end(JSON.stringify(answer ?? { error: "no source's status port answers" }));
  }
  response.setHeader("Content-Type", TYPES[url.split(".").at(-1)]);
  response.end(await readFile(new URL(`../${url === "/dom.js" ? "wall" : "site"}${url}`, import.meta.url)));
});
await new Promise((listens) => server.listen(0, "127.0.0.1", listens).unref());

const scene = (name, given, check) => test(name, () => withPage(`http://127.0.0.1:${server.address().port}/index.html`, async (page) => {
  answers = { ...ALWAYS, ...given };
  await page.fill("#token", "secret");
  await page.click("#entrance button");
  await check(page);
}));

await scene("matches and rights are shown while no source answers", {}, async (page) => {
  await waitForText(page, "#trouble", "no source");
  await waitForText(page, "#matches", "final");
  assert.match(await page.textContent("#matches"), /final/);
  assert.match(await page.textContent("#rights"), /north/);
  assert.match(await page.textContent("#status"), /Unknown/);
  assert.equal(await page.inputValue("#match"), "final");
});

await scene("an edge that is down is told before its right begins", {
  "site-status": { feeds: [{ feed: "south", state: "no_right", severity: "info", standing_by: false }] },
}, async (page) => {
  await waitForText(page, "#status", "south");
  assert.match(await page.textContent("#status"), /Your edge is down/);
});

for (const [how, answer] of [["fails", undefined], ["hangs", NEVER]]) {
  await scene(`Playing gives way to Unknown when the status ${how}`, { "site-status": PLAYING }, async (page) => {
    await waitForText(page, "#status", "Playing");
    Object.assign(answers, { schedule: NEVER, "site-status": answer });
    // A request is given up only after 15 s.
    await page.locator("#status", { hasText: "Unknown" }).waitFor({ timeout: 12_000 });
    assert.doesNotMatch(await page.textContent("#status"), /Playing|1 of 1/);
    assert.match(await page.textContent("#trouble"), /Out of date/);
    answers["site-status"] = PLAYING;
    if (answer !== NEVER) await waitForText(page, "#status", "Playing");
  });
}

await scene("an edge that nobody has seen does not pass for a sound one", {
  "site-status": { feeds: [{ feed: "east", state: null }, { feed: "west", state: "no_right", hosts: ["oslo"] }] },
}, async (page) => {
  await waitForText(page, "#status", "east");
  assert.match(await page.textContent("#status"), /eastUnknown.*west.*Whether your edge is up is unknown/);
});

await scene("a schedule from a server that is cut off is out of date", {
  "site-status": PLAYING, schedule: { ...ALWAYS.schedule, current: false },
}, (page) => waitForText(page, "#trouble", "the server is cut off"));

await scene("a taker is told why it is not ready", {
  "site-status": { feeds: [{ feed: "north", state: "no_right", hosts: ["oslo@hub"],
    next_match: { name: "final", readiness: "not_ready", why: "oslo@hub has no receiver of north" } }] },
}, async (page) => {
  await waitForText(page, "#status", "final: not ready");
  assert.match(await page.textContent("#status"), /has no receiver/);
});

await scene("a report with unrecorded time does not deny a gap", {
  "site-status": { feeds: [] },
  report: { sites: [{ feed: "north", unrecorded_seconds: 14, gaps: [] }], remarks: [], record: "sealed" },
}, async (page) => {
  await waitForText(page, "#matches", "final");
  await page.click("#asking [value=json]");
  await waitForText(page, "#report", "sealed");
  assert.match(await page.textContent("#report"), /14.0 s are unrecorded.*No other gap/);
});

await scene("nor does one with time that nobody saw", {
  "site-status": { feeds: [] },
  report: { sites: [{ feed: "north", unknown_seconds: 9, gaps: [] }], remarks: [], record: "sealed" },
}, async (page) => {
  await waitForText(page, "#matches", "final");
  await page.click("#asking [value=json]");
  await waitForText(page, "#report", "sealed");
  assert.match(await page.textContent("#report"), /nobody saw whether 9.0 s.*No other gap/);
});

await scene("a statement's three files are saved as they were signed", {
  "site-status": PLAYING, statement: { json: '{ "a": 1.0 }\n', html: "<p>", minisig: "sig" },
}, async (page) => {
  await waitForText(page, "#matches", "final");
  await page.click("#statement");
  const [saved] = await Promise.all([page.waitForEvent("download"), page.click("a[download='oslo.json']")]);
  assert.equal(await readFile(await saved.path(), "utf8"), '{ "a": 1.0 }\n');
  assert.match(await page.textContent("#statement-files"), /oslo.html.*oslo.json.minisig/);
});
