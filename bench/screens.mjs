// How closely two browsers on different edges show the same picture, and how soon after each trouble.
// node bench/screens.mjs BUILD_FOLDER [--seconds 30] [--group 60] [--delay "500 ms"] [--encoder "FFMPEG OPTIONS"] [--steady]
//   [--only "first edge"] [--repeats 1]

import { resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { FPS, Rig, now, quantile, skews } from "../web/test/screens-rig.js";

const text = (fallback) => ({ type: "string", default: fallback });
const { values: options, positionals: [build] } = parseArgs({
  allowPositionals: true,
  options: { seconds: text("30"), group: text("60"), delay: text("500 ms"), encoder: text(""), steady: { type: "boolean" },
    only: text(""), repeats: text("1") },
});
const REFRESH_MS = 1000 / FPS;

const rig = new Rig(resolve(build), { ...options, encoder: options.encoder.split(" ").filter(Boolean) });
await rig.goOnAir();
const screens = [await rig.screen("line"), await rig.screen("nginx")];

/** This program is the first viewer's line, and passes on the encoder's datagrams. */
const ownStalls = [];
let ranAt = now();
setInterval(() => {
  if (now() > ranAt + 60) ownStalls.push({ what: `the bench had not run for ${Math.round(now() - ranAt)} ms`, at: now() });
  ranAt = now();
}, 10);

/** Says what else happened around each pause, to tell the machine's from the player's and the edge's. */
function explainPauses(screen, from) {
  for (const [index, { at, presentedFrames }] of screen.shown.entries()) {
    const before = screen.shown[index - 1];
    if (at < from || !(at - before?.at > 100)) continue;
    const around = [...screen.notes, ...ownStalls, ...rig.warnings()].filter((note) => note.at > before.at - 2000 && note.at < at + 200);
    console.log(`screen ${screens.indexOf(screen) + 1} was not read for ${(at - before.at).toFixed(0)} ms at ${new Date(at).toISOString()},`,
      `and showed ${presentedFrames - before.presentedFrames - 1} pictures meanwhile`,
      ...around.map((note) => `\n  ${(note.at - before.at).toFixed(0)} ms: ${note.what}`));
  }
}

async function watchFor(seconds) {
  for (const end = now() + 1000 * seconds; now() < end;) {
    await sleep(Math.min(5000, end - now()));
    await Promise.all(screens.map((screen) => screen.collect()));
  }
}

const behind = ({ number, at }) => at - rig.deadlines.get(number);
const between = (screen, from, to = Infinity) => screen.shown.filter(({ at }) => at >= from && at < to);
const usualDelay = (screen, from, to) => quantile(between(screen, from, to).map(behind).filter(Number.isFinite), 0.5);
const pauses = (screen, from, to) => between(screen, from, to).map(({ at }, index, all) => at - (all[index - 1]?.at ?? at));

/** From `from` until the screen has played on for two seconds, mostly within two refreshes of `usual`. */
function timeToStep(screen, from, usual) {
  const isInStep = (picture) => !(Math.abs(behind(picture) - usual) > 2 * REFRESH_MS);
  const first = between(screen, from).find((picture) => {
    const next = between(screen, picture.at, picture.at + 2000);
    return isInStep(picture) && next.filter(isInStep).length > 0.9 * next.length &&
      Math.max(...pauses(screen, picture.at, picture.at + 2000)) < 100 && next.at(-1).at > picture.at + 1900;
  });
  return first ? `${((first.at - from) / 1000).toFixed(1)} s` : "never";
}

const opened = now();
await Promise.all(screens.map((screen) => screen.open()));
await watchFor(6);
const steady = now();
for (let left = Number(options.seconds); left > 0; left -= 30) {
  const from = now();
  await watchFor(Math.min(left, 30));
  for (const screen of screens) explainPauses(screen, from);
}
const usual = usualDelay(screens[1], steady);
const apart = skews(...screens, steady).map(Math.abs);
const both = (figure) => screens.map(figure).join(" and ");
console.log(`skew of ${apart.length} pictures: median ${quantile(apart, 0.5)?.toFixed(1)} ms, p99 ${quantile(apart, 0.99)?.toFixed(1)} ms`);
console.log(`behind the deadline: ${both((screen) => usualDelay(screen, steady, steady + 10_000)?.toFixed(0))} ms at first,`,
  `${both((screen) => usualDelay(screen, now() - 10_000)?.toFixed(0))} ms at last`);
console.log(`pauses of over 100 ms: ${both((screen) => pauses(screen, steady).filter((pause) => pause > 100).length)}`);
console.log(`in step after opening: ${both((screen) => timeToStep(screen, opened, usual))}`);

const troubles = {
  "a datagram lost before the source": async () => {
    rig.lose = 1;
    // Until the loss would be on the screens.
    await sleep(1200 + usual);
  },
  "2 s without the first viewer's line": async () => {
    rig.line.hold(2000);
    await sleep(2000);
  },
  "opening anew": () => screens[0].open(),
  "a change of edge": async () => rig.line.moveTo(8081),
  "a change back": async () => rig.line.moveTo(8080),
  "2 s without the first edge": async () => {
    rig.edges[0].kill("SIGSTOP");
    await sleep(2000);
    rig.edges[0].kill("SIGCONT");
  },
};
const chosen = Object.entries(options.steady ? {} : troubles).filter(([name]) => name.includes(options.only));
for (const [name, cause] of Array(Number(options.repeats)).fill(chosen).flat()) {
  await sleep(REFRESH_MS * Number(options.group) * Math.random());
  const began = now();
  await cause();
  const ended = now();
  await watchFor(9);
  console.log(`${name}: in step after ${both((screen) => timeToStep(screen, ended, usual))};`,
    `longest pause ${both((screen) => Math.max(...pauses(screen, began)).toFixed(0))} ms`);
}
for (const error of screens.flatMap((screen) => screen.errors)) console.log(`error in a page: ${error}`);
await rig.close();
process.exit();
