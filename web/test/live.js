// node live.js BUILD_FOLDER
// A source and three edges as real processes on loopback, which are frozen and stopped while the wall is open.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { start, waitForText, withWall } from "./browser.js";

const [build] = process.argv.slice(2);
const folder = mkdtempSync(`${tmpdir()}/lockstep-wall-`);
// An address of this process's own, so that its ports are free.
const host = `127.${64 + (process.pid >> 16)}.${(process.pid >> 8) & 255}.${process.pid & 255}`;
const url = `http://${host}:7180/`;
const lockstep = (...words) => promisify(execFile)(`${build}/lockstep`, words, { cwd: folder });

async function startNode(role, name, settings) {
  await lockstep("keys", "admit", "cup.admitting-key", role, name);
  writeFileSync(`${folder}/${name}.toml`, `key = "${name}.key"\n${settings}`, { mode: 0o600 });
  return start(`${build}/lockstep`, ["run", `${name}.toml`], { cwd: folder, stdio: "ignore" });
}

await lockstep("keys", "new", "cup");
const source = await startNode("source", "main", `listen = "${host}:7100"
input = ["rtp://${host}:5100", "rtp://${host}:5102"]
[status]
listen = "${host}:7180"
monitors.oslo = "http://${host}:8100/live.ts"`);
const [oslo, rome, lima] = await Promise.all(["oslo", "rome", "lima"].map((name, index) =>
  startNode("edge", name, `listen = "${host}:${7101 + index}"
join = ["${host}:7100"]
[status]
listen = "${host}:${7181 + index}"
others = [${name === "oslo" ? `"${host}:7180"` : ""}]
[viewers]
listen = "${host}:${8100 + index}"
open = true
threads = 1`)));

// The encoder's packets reach the source through here, so that a leg can lose some or all.
const splitter = createSocket("udp4").bind(5200, host).unref();
let secondLegLoses = () => false;
splitter.on("message", (packet) => {
  splitter.send(packet, 5100, host);
  if (!secondLegLoses()) splitter.send(packet, 5102, host);
});
start("ffmpeg", ["-re", "-f", "lavfi", "-i", "testsrc=size=320x180:rate=25", "-pix_fmt", "yuv420p", "-c:v", "libx264",
  "-tune", "zerolatency", "-g", "25", "-f", "rtp_mpegts", `rtp://${host}:5200`], { stdio: "ignore" });

async function saysThatSitesAreInStep(page) {
  await waitForText(page, "#headline", "All 3 edges are playing");
  await waitForText(page, ".figure.good", /In step, within \d+ ms/);
  assert.match(await page.innerText("#terms"), /Spare: .*Lowest: /);
}

async function retriesAPlayerAndCountsNoViewer(page) {
  await page.route("**/hls.js", (route) => route.abort(), { times: 1 });
  await Promise.all([page.waitForEvent("requestfailed", (request) => request.url().endsWith("hls.js")), page.reload()]);
  await page.waitForFunction(() => document.querySelector("video")?.getVideoPlaybackQuality().totalVideoFrames > 50);
  assert.match(await page.textContent("#figures"), /\/ 30 viewers/);
  const viewer = await fetch(`http://${host}:8100/live.ts`);
  await waitForText(page, "#figures", /\/ 31 viewer/);
  await viewer.body.cancel();
}

async function showsEachLeg(page) {
  let packets = 0;
  secondLegLoses = () => ++packets % 5 === 0;
  await waitForText(page, ".leg", /:5102is losing packets/);
  await page.click(".leg");
  await waitForText(page, "dialog[open] tr", /TR 101 290 continuity0[1-9]/);
  await page.screenshot({ path: `${build}/wall-legs.png` });
  await page.keyboard.press("Escape");
  secondLegLoses = () => true;
  await waitForText(page, ".leg", /:5102brings nothing/);
  secondLegLoses = () => false;
}

async function showsALostRightAsNoFault(page) {
  await lockstep("grant", "cup.admitting-key", "main.toml", "cup", "oslo", "rome");
  await lockstep("withdraw", "cup.admitting-key", "main.toml", "*", "*");
  await waitForText(page, '#tree [data-node="lima"] .state.idle', "no right");
  await waitForText(page, "#headline", "Both edges are playing");
  await waitForText(page, ".figure.good", "Sites playing2 / 2");
}

async function worksAtAnEdgeToo(page) {
  await page.goto(`http://${host}:7183/`);
  await waitForText(page, "#banner.idle", "This edge has no right to this feed now");
  await page.goto(`${url}?feed=nonesuch`);
  await waitForText(page, "#subhead", "no feed named nonesuch");
  await waitForText(page, "#headline", "No such feed");
  await waitForText(page, "#subhead a", "Show its feeds");
  // This edge names the source among its others, and so leads to the source's wall.
  await page.goto(`http://${host}:7181/`);
  await page.click('#sites a.tile.idle[title="lima, cup: no right"]');
  await waitForText(page, "dialog[open] h2", "lima");
  assert.equal(page.url(), `${url}?feed=cup#lima`);
  await page.keyboard.press("Escape");
}

async function showsAFreezeAndKeepsStill(page) {
  await page.hover("#timeline li");
  await page.waitForSelector("#timeline-paused:visible");
  const beingRead = await page.innerText("#timeline");
  const place = await page.locator("#timeline").boundingBox();

  const frozenAt = performance.now();
  rome.kill("SIGSTOP");
  await page.waitForFunction(() => document.querySelector("#banner.error")?.textContent.includes("1 of 2 edges is not"));
  console.log(`The banner was red ${Math.round(performance.now() - frozenAt)} ms after the freeze.`);
  await waitForText(page, "#timeline-paused", /show \d+ new/);
  assert.equal(await page.innerText("#timeline"), beingRead);
  assert.deepEqual(await page.locator("#timeline").boundingBox(), place);
  await sleep(2000);
  rome.kill("SIGCONT");

  await page.mouse.move(0, 0);
  await waitForText(page, "#timeline", /rome missed \d{2,} frames/);
  await page.focus('#tree [data-node="rome"]');
  await page.keyboard.press("Enter");
  await waitForText(page, "#detail-timeline", /rome missed \d{2,} frames/);
  await page.keyboard.press("Escape");
}

async function staysRedWithoutItsSource(page, signal) {
  source.kill(signal);
  await page.waitForSelector("body.stale");
  const actions = [() => page.fill("#find", "o"), () => page.click('#tree [data-node="oslo"]'), () => page.keyboard.press("Escape")];
  for (const act of actions) {
    await act();
    assert.match(await page.textContent("#headline"), /^No answer from main/);
    assert.equal(await page.getAttribute("#banner", "class"), "error");
  }
  await page.fill("#find", "");
}

try {
  const answers = () => fetch(`${url}status.json`).then((answer) => answer.ok, () => false);
  while (!await answers()) {
    assert.equal(source.exitCode, null, "the source did not start");
    await sleep(100);
  }
  await withWall(url, async (page) => {
    await saysThatSitesAreInStep(page);
    await retriesAPlayerAndCountsNoViewer(page);
    await showsEachLeg(page);
    await showsALostRightAsNoFault(page);
    await worksAtAnEdgeToo(page);
    await showsAFreezeAndKeepsStill(page);
    await page.screenshot({ path: `${build}/wall-frozen.png` });
    await staysRedWithoutItsSource(page, "SIGSTOP");
    source.kill("SIGCONT");
    await page.waitForSelector("body:not(.stale)");
    await staysRedWithoutItsSource(page, "SIGKILL");
  });
} finally {
  const running = [source, oslo, rome, lima].filter((node) => node.kill("SIGKILL"));
  running.forEach((node) => node.ref());
  await Promise.all(running.map((node) => once(node, "exit")));
  rmSync(folder, { recursive: true });
}
