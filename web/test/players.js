// Plays an edge's URL in headless Chromium, and prints what happened as JSON.
// Usage: node players.js PAGE URL SECONDS [BUILD_FOLDER [PARTS]], where PAGE is any page of another origin.
//
// A player that has not shown a second's frames in its last two seconds, or not loaded more than PARTS, is watched
// until it has. That time is `seconds_over`. With BUILD_FOLDER, `seconds_machine_stalled` may account for it.

import { execSync } from "node:child_process";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";
import { Witness } from "./witness.js";

// Runs in the page.
async function play({ url, seconds, parts }) {
  const video = document.body.appendChild(document.createElement("video"));
  video.muted = true;
  const seen = { errors: [], fatal: 0, stalls: 0, seconds_stalled: 0, parts: 0 };
  let hls;
  if (url.endsWith(".m3u8")) {
    // If its worker answers for one part after the next has proved a gap, hls.js 1.7.5 waits in its state PARSING for good.
    hls = new Hls({ enableWorker: false });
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
  const isDone = () => frames() - earlier > 30 && seen.parts > parts;
  const due = performance.now();
  let over = 0;
  for (; !isDone() && over < 30; over = (performance.now() - due) / 1000) await pause(0.02);
  return {
    ...seen,
    media_error: video.error?.message,
    width: video.videoWidth,
    last_frames: frames() - earlier,
    seconds_over: over,
    audio_bytes: video.webkitAudioDecodedByteCount,
    holes: video.buffered.length - 1,
    discontinuities: hls?.latestLevelDetails?.endCC,
    seconds_behind: hls?.latency,
  };
}

const [pageUrl, url, seconds, build, parts = -1] = process.argv.slice(2);
const witness = build && new Witness(build);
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
  let stalled;
  page.on("request", (request) => request.url().endsWith("/playing") && (stalled = witness?.tally()));
  const seen = await page.evaluate(play, { url, seconds: Number(seconds), parts: Number(parts) });
  console.log(JSON.stringify({ ...seen, seconds_machine_stalled: stalled && stalled().ms / 1000 }));
} finally {
  await browser.close();
}
