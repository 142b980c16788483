// node thousand.js BUILD_FOLDER
// The tiles for a simulated cluster of 1,000 nodes, in which an edge has died.

import assert from "node:assert/strict";
import { countInSight, waitForText, withWall } from "./browser.js";
import { simulate } from "./simulation.js";

const [build] = process.argv.slice(2);
const url = await simulate(build, "thousand", 3,
  ["feed.mbps=0.2", "feed.fps=25", 'fault=[{at_s=0,do="kill",node="eu-edge-123",for_s=60}]']);

await withWall(url, async (page) => {
  await page.screenshot({ path: `${build}/wall-thousand.png` });
  await waitForText(page, "#headline", "1 of 950 edges is not playing");
  assert.equal(await countInSight(page, "#tree [data-node]"), 1001, "every node, and the source's input");
  // An edge that has missed a frame as the feed began is red too, and the wall must then say so.
  const text = await page.textContent("body");
  const red = await page.locator("#tree .tile.error").evaluateAll((tiles) => tiles.map((tile) => tile.dataset.node));
  assert.deepEqual(red.filter((name) => name === "eu-edge-123" || !text.includes(`${name} has just missed`)), ["eu-edge-123"]);
  assert.match(await page.textContent("#watch-list tr[data-node]"), /^eu-edge-123.*silent/);

  await page.fill("#find", "sa-edge-109");
  assert.equal(await page.locator("#tree .tile:not(.faded)").count(), 1);
  await page.keyboard.press("Enter");
  await waitForText(page, "dialog[open] h2", "sa-edge-109");
});
