// node screens.js BUILD_FOLDER
// Two browsers on different edges, one through nginx, come into step and come back into it.
// bench/screens.mjs measures how closely and how soon.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Rig, now, quantile, skews } from "./screens-rig.js";

setTimeout(() => assert.fail("it has hung"), 240_000);

const rig = new Rig(process.argv[2], { renditions: true });
await rig.goOnAir();
const screens = [await rig.screen("line", "feeds/cup/watch"), await rig.screen("nginx", "programmes/match/watch")];
const [, viaProgramme] = screens;

/** Unsteered players are 200 ms or more apart. */
async function expectInStep(when, also = () => true) {
  for (let tries = 0; tries < 30; ++tries) {
    const from = now();
    await sleep(2000);
    await Promise.all(screens.map((screen) => screen.collect()));
    const apart = skews(...screens, from).map(Math.abs);
    if (apart.length > 30 && quantile(apart, 0.5) < 35 && also()) return console.log(`${when}: ${quantile(apart, 0.5).toFixed(1)} ms apart`);
  }
  assert.fail(`never in step ${when}`);
}

await Promise.all(screens.map((screen) => screen.open()));
await expectInStep("after opening");
rig.lose = 1;
await sleep(2000);
await expectInStep("after a loss before the source");
rig.line.hold(2000);
await expectInStep("after an outage");
rig.line.moveTo(8081);
await expectInStep("after a change of edge");
for (const [level, height] of [[0, 90], [1, 180], [0, 90]]) {
  await viaProgramme.page.evaluate((next) => (player.hls.loadLevel = next), level);
  await expectInStep(`in the rendition of ${height} lines`, () => viaProgramme.shown.at(-1).height === height);
}
for (const { page } of screens) await page.click("#sound");
for (const { page } of screens) await page.waitForFunction(() => document.querySelector("video").webkitAudioDecodedByteCount > 10_000);
await expectInStep("with sound");
assert.deepEqual(screens.flatMap((screen) => screen.errors), []);
await rig.close();
process.exit();
