// node large.js BUILD_FOLDER [SITES]
// Times the wall on a made-up tournament of 48 feeds, which the target wall-bench serves, and finds one site in it.

import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { start, waitForText, withWall } from "./browser.js";

const SECONDS = 8;
const [build, sites = "10000"] = process.argv.slice(2);
const bench = start(`${build}/wall-bench`, [sites, "48", "8"], { stdio: ["ignore", "pipe", "inherit"] });
let url = null;
for await (const line of createInterface(bench.stdout)) {
  console.log(line);
  url = line.match(/http:\S+/)?.[0];
  if (url) break;
}
bench.stdout.unref();

async function measure(page, name) {
  const tools = await page.context().newCDPSession(page);
  await tools.send("Performance.enable", { timeDomain: "threadTicks" });
  const busy = async () => (await tools.send("Performance.getMetrics")).metrics.find((metric) => metric.name === "TaskDuration").value;
  let refreshes = 0;
  const count = (response) => (refreshes += response.url().includes("status.json"));
  const before = await busy();
  page.on("response", count);
  await page.waitForTimeout(SECONDS * 1000);
  page.off("response", count);
  const cost = (1000 * ((await busy()) - before)) / refreshes;
  console.log(`${name}: ${(refreshes / SECONDS).toFixed(1)} refreshes a second, of ${cost.toFixed(0)} ms; ${await page.locator("*").count()} elements`);
  await page.screenshot({ path: `${build}/wall-${sites}-${name}.png` });
}

await withWall(url, async (page) => {
  await waitForText(page, "#matches", "next-47");
  await measure(page, "all-feeds");
  await page.click("#matches [data-match=next-0]");
  await waitForText(page, "#match-sites", "These are the worst 200");
  await measure(page, "match");
  await page.fill("#match-find", "edge-999");
  await waitForText(page, "#match-sites td", "edge-999");

  await page.goto(`${url}?feed=feed-0`);
  await waitForText(page, "#headline", `of ${sites} edges are not playing`);
  await measure(page, "one-feed");
  await page.fill("#find", "edge-998");
  await page.keyboard.press("Enter");
  await waitForText(page, "dialog[open] h2", "edge-998");
  await page.keyboard.press("Escape");
  await page.fill("#find", "");
  await page.setViewportSize({ width: 1366, height: 768 });
  await page.screenshot({ path: `${build}/wall-${sites}-laptop.png` });
  assert.ok(await page.$$eval(".figure strong", (all) => all.every((one) => one.scrollWidth <= one.clientWidth)), "no figure is cut");

  await page.route("**/matches.json?*", async (route) =>
    route.fulfill({ body: (await (await route.fetch()).text()).replaceAll(/next-0|edge-/g, "<img src=x>") }));
  await page.locator("#matches button strong", { hasText: "<img src=x>" }).click();
  await waitForText(page, "#match-sites td", "<img src=x>");
  assert.equal(await page.locator("img").count(), 0, "names stay text");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
