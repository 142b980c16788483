// node orders.js
// The wall's buttons, on the wall's own page, with an API whose answers this test gives when it likes.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { test } from "node:test";
import { waitForText, withWall } from "./browser.js";

const TYPES = { js: "text/javascript", css: "text/css", html: "text/html" };
const IN_PLACE_OF_THE_WALL = `
  import { offerOrders } from "./operator.js";
  Object.assign(window, { offerOrders });
  document.querySelector("#alarms").innerHTML = "<li>None</li>";
  document.querySelector("#match").showModal();`;
const FINAL = { name: "final", phase: "on", until: "2027-06-14T21:00:00.000Z" };
const SLATES = [{ feed: "north", on: false }];

const server = createServer(async ({ url }, response) => {
  response.setHeader("Content-Type", TYPES[url.split(".").at(-1)]);
  response.end(url === "/wall.js" ? IN_PLACE_OF_THE_WALL : await readFile(new URL(`../wall${url}`, import.meta.url)));
});
await new Promise((listens) => server.listen(0, "127.0.0.1", listens).unref());

const answer = (route, json) => route.fulfill({ json, headers: { "Access-Control-Allow-Origin": "*" } });

const scene = (name, play) => test(name, () => withWall(`http://127.0.0.1:${server.address().port}/index.html`, async (page) => {
  let arrive = () => {};
  await page.route("**/v1/*", (route) => (route.request().method() === "GET" ? answer(route, { name: "anna", role: "operator" }) : arrive(route)));
  const open = (match, slates = SLATES) => page.evaluate((shown) => offerOrders(...shown), [match, slates]);
  const order = async (button) => {
    const call = new Promise((resolve) => (arrive = resolve));
    await page.click(button);
    await page.click("#confirm");
    return call;
  };
  await open(FINAL);
  await page.fill("#api", "https://127.0.0.1:7443");
  await page.fill("#token", "secret");
  await page.click("#sign-in button");
  await waitForText(page, "#signed-in", "anna");
  await play({ page, open, order });
}));

await scene("the second click of a double one answers no question", async ({ page }) => {
  await page.click("#end");
  await page.hover("#confirm");
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  assert.ok(await page.isVisible("#question"));
});

await scene("an extension that is tried again counts once, and the next one counts too", async ({ page, open, order }) => {
  await (await order("#extend")).abort();
  await waitForText(page, "#outcome", "It may have taken effect");
  await open({ ...FINAL, until: "2027-06-14T21:30:00.000Z" });
  for (const until of ["2027-06-14T21:30:00.000Z", "2027-06-14T22:00:00.000Z"]) {
    const call = await order("#extend");
    assert.equal(call.request().postDataJSON().until, until);
    await answer(call, { outcome: "done" });
  }
});

await scene("no button is live while an order is under way", async ({ page, order }) => {
  await order("#end");
  for (const button of ["#end", "#extend", "#slates button"]) assert.ok(await page.isDisabled(button), button);
});

await scene("an order and its outcome show at their own match", async ({ page, open, order }) => {
  const call = await order("#extend");
  await open(undefined, []);
  await open(FINAL);
  assert.equal(await page.textContent("#outcome"), "Sending…");
  await open(undefined);
  await answer(call, { outcome: "done" });
  await answer(await order("#slates button"), { outcome: "done" });
  await waitForText(page, "#outcome", "Done: the slate of north is on");
  await open(FINAL);
  await waitForText(page, "#outcome", "Done: final is extended");
});
