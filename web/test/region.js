// node region.js BUILD_FOLDER
// A simulated cluster of 500 sites and twelve feeds, in which Europe has been cut off. South America has no relay.

import assert from "node:assert/strict";
import { countInSight, waitForText, withWall } from "./browser.js";
import { simulate } from "./simulation.js";

const [build] = process.argv.slice(2);
const matches = Array.from({ length: 11 }, (_, index) =>
  `{name="match-${index + 1}", mbps=0.1, fps=25, regions=["${index === 9 ? "eu" : "af"}"]}`);
const url = await simulate(build, "tournament", 5, ["feed.mbps=0.1", "feed.fps=25", `extra_feed=[${matches}]`,
  "region.na.edges=300", "region.na.relays=4", "region.as.edges=169", "region.as.relays=3", "region.sa.relays=0",
  "source.uplink_mbps=1000", 'fault=[{at_s=0,do="cut",node="eu",peer="*"}]']);

await withWall(url, async (page) => {
  await page.screenshot({ path: `${build}/wall-region-feeds.png` });
  const cards = await page.locator("#feeds strong").allInnerTexts();
  assert.deepEqual(cards.slice(1, 6).map((card) => card.split(" ")[1]), ["main", "match-10", "match-1", "match-2", "match-3"]);
  assert.equal(await countInSight(page, "#sites .tile.error"), 30, "the sites in trouble come first");
  assert.equal(await page.locator("#alarms li", { hasText: "eu is cut off" }).count(), 1, "once for both of its feeds");

  await page.click('#feeds a:has-text("main")');
  await waitForText(page, "#banner.error #headline", "eu is cut off");
  await page.screenshot({ path: `${build}/wall-region.png` });
  assert.equal(await page.locator("#alarms li.error").count(), 1);
  assert.match(await page.textContent("#timeline li.error"), /eu is cut off, for [\d.]+ s so far: 15 sites missed up to \d+ frames/);
  // The cut is at 19:00:00. Before it 500 edges start at once on lossy paths, and one may stall as it joins.
  const errors = await page.locator("#timeline li.error").allTextContents();
  assert.equal(errors.filter((text) => !/^18:59:5[0-4]\s*\w+-edge-\d+ stalled for 0\.\d s \(not received in time\)$/.test(text)).length, 1, errors.join("\n"));
  assert.ok(errors.length <= 2, errors.join("\n"));
  assert.match(await page.textContent("#tree h3"), /^eu$/);
  await waitForText(page, "#tree h3", "sa (no relay)");
});
