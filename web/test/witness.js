// Tells a test for how long the machine itself stood still, by an idle timer on each processor.

import assert from "node:assert/strict";
import { availableParallelism } from "node:os";
import { createInterface } from "node:readline";
import { start } from "./browser.js";

/** A player falls back while the machine stands still. The watch page plays a quarter faster at most, which makes up for this share. */
export const MOST_STALLED = 0.2;

/** Of many processors, one is nearly always a little late. */
const SHORTEST_STALL_MS = 7;

export class Witness {
  /** In ms of the timers' own clock. */
  #stalls = [];

  constructor(build) {
    const { stdout } = start(`${build}/lockstep-lab`, ["idle-timer"], { stdio: ["ignore", "pipe", "inherit"] });
    createInterface(stdout.unref()).on("line", (line) => {
      const [to, length] = line.split(" ").map((ns) => ns / 1e6);
      this.#stalls.push({ from: to - length, to });
    });
  }

  /** Each reading is the ms since this call in which some processor stood still, and the share of its time that the mean processor lost. */
  tally() {
    const [first, began] = [this.#stalls.length, performance.now()];
    return () => {
      let [ms, lost, counted] = [0, 0, -Infinity];
      for (const { from, to } of this.#stalls.slice(first).sort((one, other) => one.from - other.from)) {
        lost += to - from;
        if (to - from < SHORTEST_STALL_MS) continue;
        ms += Math.max(0, to - Math.max(from, counted));
        counted = Math.max(counted, to);
      }
      return { ms, share: Math.min(1, lost / availableParallelism() / (performance.now() - began)) };
    };
  }

  /** Ends the test, and every program that it has started, once the machine has run for so long. */
  failAfter(ms) {
    const [stalled, began] = [this.tally(), performance.now()];
    const check = () => {
      const left = began + ms + stalled().ms - performance.now();
      assert.ok(left > 0, "it has hung");
      setTimeout(check, left);
    };
    check();
  }
}
