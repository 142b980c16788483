// Opens the wall in headless Chromium and fails on any error in the page, with what the tests of it share.

import assert from "node:assert/strict";
import { execSync, spawn } from "node:child_process";
import { chromium } from "playwright-core";

/** No test times anything, so this only ends one that has failed. */
const PATIENCE_MS = 60_000;

/** The program does not outlive the test, even if that is killed. */
export function start(program, words, options) {
  const child = spawn("setpriv", ["--pdeathsig", "KILL", program, ...words], options);
  child.unref();
  return child;
}

export const waitForText = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

/** How many of what `selector` finds can be seen whole, without scrolling. */
export const countInSight = (page, selector) => page.$$eval(selector, (all) => all.filter((one) => {
  const box = one.getBoundingClientRect();
  const frame = one.closest("#map")?.getBoundingClientRect() ?? { right: innerWidth, bottom: innerHeight };
  return box.width > 0 && box.right <= frame.right + 1 && box.bottom <= Math.min(frame.bottom, innerHeight) + 1;
}).length);

export async function withPage(url, check) {
  const browser = await chromium.launch({
    executablePath: execSync("command -v chromium").toString().trim(),
    args: ["--disable-gpu", "--disable-quic"],
  });
  try {
    const page = await browser.newPage({ viewport: { width: 1920, height: 1080 } });
    page.setDefaultTimeout(PATIENCE_MS);
    const errors = [];
    page.on("pageerror", (error) => errors.push(error.message));
    page.on("console", (line) => line.text().includes("Content Security Policy") && errors.push(line.text()));
    await page.goto(url);
    await check(page);
    assert.doesNotMatch(await page.textContent("body"), /undefined|NaN/);
    assert.deepEqual(errors, []);
  } finally {
    await browser.close();
  }
}

export const withWall = (url, check) => withPage(url, async (page) => {
  await page.waitForSelector("#alarms li");
  await check(page);
});
