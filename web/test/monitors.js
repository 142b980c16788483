// node monitors.js URL SCREENSHOT
// The wall at URL has monitors of live edges; each must really play.

import { withWall } from "./browser.js";

const [url, screenshot] = process.argv.slice(2);

await withWall(url, async (page) => {
  await page.waitForSelector("video");
  await page.waitForFunction(() => [...document.querySelectorAll("video")].every(
    (video) => video.videoWidth > 0 && video.getVideoPlaybackQuality().totalVideoFrames > 200),
  null, { timeout: 60_000 });
  await page.waitForFunction(() => !document.querySelector("figure.frozen"));
  await page.screenshot({ path: screenshot });
});
