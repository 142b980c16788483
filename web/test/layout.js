// node layout.js SCREENSHOT_FOLDER URL...
// Each URL serves troubled_cluster() of src/app/status/test_snapshots.h, at some size.

import assert from "node:assert/strict";
import { countInSight, withWall } from "./browser.js";

const [folder, ...urls] = process.argv.slice(2);

for (const url of urls) {
  const { nodes } = await (await fetch(`${url}/status.json`)).json();
  await withWall(url, async (page) => {
    await page.screenshot({ path: `${folder}/wall-${nodes.length}.png` });
    assert.match(await page.textContent("#headline"), /^1 of \d+ edges is not playing$/);
    assert.match(await page.textContent("#subhead"), /^edge-1 is stalled/);
    assert.match(await page.textContent("#alarms li"), /^relay-1 is not answering/);
    assert.match(await page.textContent("#alarms"), /<img src=x>/);
    assert.equal(await page.locator("img").count(), 0);

    const inSight = await countInSight(page, "#tree [data-node]");
    assert.equal(inSight, nodes.length, "every node is on the screen without scrolling");

    await page.click('#tree [data-node="edge-0"]');
    assert.match(await page.textContent("dialog[open]"), /frames would be lost if relay-0 died/);
    await page.screenshot({ path: `${folder}/wall-${nodes.length}-detail.png` });
    await page.keyboard.press("Escape");

    await page.route("**/status.json?*", (route) => route.abort());
    await page.waitForSelector("body.stale");
    assert.match(await page.textContent("#headline"), /^No answer from main/);
    await page.unroute("**/status.json?*");
    await page.waitForSelector("body:not(.stale)");
  });
}
