// The status port of a simulated cluster, held at one moment.

import { createInterface } from "node:readline";
import { start } from "./browser.js";

/** Each of `changes` is a --set. Resolves to the wall's URL. */
export async function simulate(build, scenario, second, changes) {
  const file = new URL(`../../scenarios/${scenario}.toml`, import.meta.url).pathname;
  const lab = start(`${build}/lockstep-lab`,
    ["sim", file, "-j4", "--wall", "127.0.0.1:0", "--hold-at", second, ...changes.flatMap((change) => ["--set", change])],
    { stdio: ["ignore", "pipe", "inherit"] });
  let url = null;
  for await (const line of createInterface(lab.stdout)) {
    url ??= line.match(/http:\S+/)?.[0];
    if (!line.startsWith("Holding")) continue;
    lab.stdout.unref();
    return url;
  }
  throw new Error("the simulation ended early");
}
