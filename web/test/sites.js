// node sites.js BUILD_FOLDER
// Sixty simulated sites with two hosts and two lines each, and six feeds. A relay has died, so has a spare line, one site
// is down to one host, and another is dark for the second time.

import assert from "node:assert/strict";
import { countInSight, waitForText, withWall } from "./browser.js";
import { simulate } from "./simulation.js";

const [build] = process.argv.slice(2);
const url = await simulate(build, "wall", 11, [`fault=[
  {at_s=0, do="kill", node="eu-relay-0", for_s=60},
  {at_s=0, do="line_down", node="sa-edge-1", line=1, for_s=60},
  {at_s=0, do="kill", node="af-twin-3", for_s=60},
  {at_s=0, do="kill", node="as-twin-2", for_s=60},
  {at_s=1, do="pause", node="as-edge-2", for_s=3},
  {at_s=8, do="pause", node="as-edge-2", for_s=60}]`]);

const row = (site) => `#sites tr[data-node="${site}"]`;

async function showsAllFeedsTogether(page) {
  await page.screenshot({ path: `${build}/wall-feeds.png` });
  await waitForText(page, "#banner.error", "4 of 6 feeds are in trouble");
  assert.equal(await countInSight(page, "#feeds .card"), 7);
  assert.equal(await countInSight(page, "#sites td.name"), 60);
  assert.equal(await page.locator("#sites .tile.error").count(), 4, "the dark site takes four feeds");
  assert.equal(await page.locator("#alarms li", { hasText: "as-edge-2 is dark" }).count(), 1);

  await page.click('#feeds a:has-text("tactical")');
  await waitForText(page, "#headline", "All 15 sites are playing");
  await page.click('#feeds a:has-text("All feeds")');
  await page.click("#sites .tile.error");
  await waitForText(page, "dialog[open] h2", "as-edge-2");
  assert.equal(await page.textContent("#feed"), "main");
  await page.keyboard.press("Escape");
}

async function showsSitesHostsAndLines(page) {
  await page.screenshot({ path: `${build}/wall-sites.png` });
  await waitForText(page, "#headline", "1 of 60 sites is not playing");
  assert.match(await page.textContent(".figure.idle"), /Within \d+ ms if paths are evenno trusted clock is in force/);
  assert.equal(await countInSight(page, "#sites .host"), 120);
  assert.equal(await countInSight(page, "#sites .bar"), 240);
  assert.equal(await countInSight(page, "#tree [data-node]"), 129, "every node, and the source's input");
  assert.equal(await page.textContent(`${row("as-edge-2")}.error small`), "dark");
  assert.equal(await page.textContent(`${row("as-edge-2")} td:nth-child(3)`), "2×", "times dark");
  assert.equal(await page.textContent(`${row("af-edge-3")}.warning small`), "1 of 2 hosts");
  assert.equal(await page.textContent(`${row("sa-edge-1")}.warning small`), "line dead");

  await page.click(row("sa-edge-1"));
  assert.match(await page.innerText("#detail-body"), /line-0\s+alive.*line-1\s+dead.*sa-twin-1/s);
  assert.match(await page.innerText("#detail-body"), /Supplier.*relay-\d\s+line-0\s+\d+ ms/s);
  await page.keyboard.press("Escape");
}

async function tellsOutagesApart(page) {
  assert.match(await page.innerText("#timeline"), /\d+ nodes moved away from eu-relay-0: \d+ to \S+/);
  await page.fill("#find", "as-edge-2");
  const lines = await page.locator("#timeline li").allInnerTexts();
  assert.ok(lines.some((line) => /as-edge-2 missed \d\d frames/.test(line)), lines.join("\n"));
  const silences = lines.filter((line) => line.includes("stopped answering"));
  assert.equal(silences.length, 2, lines.join("\n"));
  assert.match(silences[0], /as-edge-2 stopped answering for \d\.\d s so far/);
  assert.match(silences[1], /^[^(]*as-twin-2 \(10\.\d s\)/, "its twin comes first, with its own length");
  assert.doesNotMatch(silences[1], /as-edge-2/);
  assert.equal(lines.filter((line) => line.includes("this host woke too late")).length, 1, "its first freeze is one line");
  assert.ok(!lines.some((line) => line.includes("sa-edge-1:")), "Find leaves out other sites");
  await page.fill("#find", "");
}

async function keepsASitesHistoryAcrossAReload(page) {
  await page.focus(row("as-edge-2"));
  await page.keyboard.press("Enter");
  await page.waitForSelector("dialog[open]");
  await page.reload();
  await waitForText(page, "#detail-timeline", /The site as-edge-2 missed \d\d frames/);
  const { site, nodes } = await (await fetch(`${url}history.json?name=as-edge-2`)).json();
  assert.equal(await page.locator("#detail-timeline li").count(), [site, ...nodes].flatMap((one) => one.timeline).length);
  assert.equal(await page.textContent('#detail-body dt:text-is("Outages") + dd'), "2", "a freeze is one outage");
  assert.match(await page.getAttribute("#detail-charts path.first", "d"), /^M.*L.*L/);
  await page.screenshot({ path: `${build}/wall-site.png` });
  await page.keyboard.press("Escape");
}

async function findsRegionsAndFeedsAndSaysWhenItFindsNothing(page) {
  await page.fill("#find", "nonesuch");
  await waitForText(page, "#nothing-found:visible", /No site, node, region or feed matches "nonesuch"/);
  await page.fill("#find", "studio");
  assert.deepEqual(await page.locator("#feeds strong").allInnerTexts(), ["All feeds", "5 studio"]);
  assert.ok(await page.isHidden("#nothing-found"));
  await page.fill("#find", "");
}

async function saysWhereADeadRelaysEdgesWent(page) {
  await page.click('#tree [data-node="eu-relay-0"]');
  await waitForText(page, "#detail-fed tr", /^\w+-(edge|twin)-\d+playing\w+-relay-\d$/);
  await page.goBack();
  await page.waitForSelector("dialog[open]", { state: "detached" });
  assert.equal(page.url(), `${url}?feed=main`, "Back closes the details, and stays on the wall");
}

async function runsOnAfterAClick(page) {
  await page.locator("#timeline li[data-node]").first().click();
  await page.click("dialog button");
  await page.mouse.move(0, 0);
  await page.waitForSelector("#timeline-paused", { state: "hidden" });
}

async function fits(page, width, height) {
  await page.setViewportSize({ width, height });
  await page.waitForSelector("#charts svg");
  await page.screenshot({ path: `${build}/wall-${width}px.png`, fullPage: true });
  const isCut = (one) => one.scrollWidth > one.clientWidth;
  for (const selector of ["html", "#subhead", "#map"]) assert.ok(!await page.$eval(selector, isCut), `${selector} is cut`);
  const lines = await page.$eval("h1", (one) => one.offsetHeight / parseFloat(getComputedStyle(one).lineHeight));
  assert.ok(lines < 2.5, `the headline takes ${lines} lines`);
  for (const chart of await page.$$("#charts svg")) assert.ok((await chart.boundingBox()).height >= 40);
}

await withWall(url, async (page) => {
  await showsAllFeedsTogether(page);
  await showsSitesHostsAndLines(page);
  await tellsOutagesApart(page);
  await keepsASitesHistoryAcrossAReload(page);
  await findsRegionsAndFeedsAndSaysWhenItFindsNothing(page);
  await saysWhereADeadRelaysEdgesWent(page);
  await runsOnAfterAClick(page);
  await fits(page, 915, 412);
  assert.ok((await page.locator("#map").boundingBox()).height > 400, "a phone on its side has the sites");
  await fits(page, 1366, 650);
  assert.equal(await countInSight(page, "#charts svg"), 5);
  await fits(page, 390, 800);
});
