// Plays an edge's URL in headless Chromium, and prints what happened as JSON.
// Usage: node players.js PAGE URL SECONDS, where PAGE is any page of another origin.

import { execSync } from "node:child_process";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

// Runs in the page.
async function play({ url, seconds }) {
  const video = document.body.appendChild(document.createElement("video"));
  video.muted = true;
  const seen = { errors: [], fatal: 0, stalls: 0, seconds_stalled: 0, parts: 0 };
  let hls;
  if (url.endsWith(".m3u8")) {
    hls = new Hls();
    hls.on(Hls.Events.ERROR, (_, error) => {
      seen.errors.push(`${error.details}: ${error.error?.message}`);
      seen.fatal += error.fatal;
    });
    hls.on(Hls.Events.FRAG_LOADED, (_, loaded) => (seen.parts += Boolean(loaded.part)));
    hls.loadSource(url);
    hls.attachMedia(video);
  } else {
    const player = mpegts.createPlayer({ type: "mpegts", isLive: true, url });
    player.on(mpegts.Events.ERROR, (...error) => (seen.fatal = seen.errors.push(error.join(" "))));
    player.attachMediaElement(video);
    player.load();
  }

  const pause = (time) => new Promise((resolve) => setTimeout(resolve, time * 1000));
  const frames = () => video.getVideoPlaybackQuality().totalVideoFrames;
  await Promise.race([video.play(), pause(15)]);
  // Tells the test that playback has begun.
  await fetch("/playing");
  let stalledAt;
  video.addEventListener("waiting", () => {
    ++seen.stalls;
    stalledAt ??= performance.now();
  });
  video.addEventListener("playing", () => {
    seen.seconds_stalled += (performance.now() - (stalledAt ?? performance.now())) / 1000;
    stalledAt = undefined;
  });
  await pause(seconds - 2);
  const earlier = frames();
  await pause(2);
  return {
    ...seen,
    media_error: video.error?.message,
    width: video.videoWidth,
    last_frames: frames() - earlier,
    audio_bytes: video.webkitAudioDecodedByteCount,
    holes: video.buffered.length - 1,
    discontinuities: hls?.latestLevelDetails?.endCC,
    seconds_behind: hls?.latency,
  };
}

const [pageUrl, url, seconds] = process.argv.slice(2);
const browser = await chromium.launch({
  executablePath: execSync("command -v chromium").toString().trim(),
  args: ["--disable-gpu", "--disable-quic"],
});
try {
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await page.goto(pageUrl);
  for (const script of ["hls.js/dist/hls.js", "mpegts.js/dist/mpegts.js"]) {
    await page.addScriptTag({ path: fileURLToPath(new URL(`../node_modules/${script}`, import.meta.url)) });
  }
  console.log(JSON.stringify(await page.evaluate(play, { url, seconds: Number(seconds) })));
} finally {
  await browser.close();
}
