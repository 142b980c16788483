// node codecs.js BUILD_FOLDER
// The watch page shows a feed with open groups of pictures, and with sound that Chromium cannot decode.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Rig } from "./screens-rig.js";

setTimeout(() => assert.fail("it has hung"), 240_000);

// Layer II allows no such rate for one channel.
const sound = ["-c:a", "mp2", "-b:a", "384k"];
const rig = new Rig(process.argv[2], { encoder: ["-preset", "veryfast", "-bf", "3", "-x264-params", "open-gop=1:scenecut=0", ...sound] });
await rig.goOnAir();
// Until the playlist has lost the encoder's first group, which is closed.
await sleep(12_000);
const screen = await rig.screen("line");

async function expectPictures(when) {
  for (let seconds = 0, inARow = 0; inARow < 3; ++seconds) {
    assert.ok(seconds < 60, `no pictures ${when}`);
    await sleep(1000);
    await screen.collect();
    inARow = screen.shown.splice(0).length > 10 ? inARow + 1 : 0;
  }
}

await screen.open();
await expectPictures("after opening");
await screen.page.click("#sound");
await screen.page.getByText("cannot play the feed's sound, which is MP2").waitFor({ timeout: 60_000 });
await expectPictures("after the sound failed");
assert.equal(await screen.page.textContent("#sound"), "Sound on");
for (const isFull of [true, false]) {
  await screen.page.click("#full");
  await screen.page.waitForFunction((wanted) => (document.fullscreenElement !== null) === wanted, isFull);
}
assert.deepEqual(screen.errors, []);
await rig.close();
process.exit();
