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
  const inForce = { ...FINAL };
  const read = (route) => answer(route, route.request().url().endsWith("matches") ? { matches: [inForce] } : { name: "anna", role: "operator" });
  await page.route("**/v1/*", (route) => (route.request().method() === "GET" ? read(route) : arrive(route)));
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
  await play({ page, open, order, inForce });
}));

await scene("the second click of a double one answers no question", async ({ page }) => {
  await page.click("#end");
  await page.hover("#confirm");
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  assert.ok(await page.isVisible("#question"));
});

await scene("an extension that is tried again counts once, and the next one counts too", async ({ page, order, inForce }) => {
  await (await order("#extend")).abort();
  await waitForText(page, "#outcome", "It may have taken effect");
  inForce.until = "2027-06-14T21:30:00.000Z";
  for (const until of ["2027-06-14T21:30:00.000Z", "2027-06-14T22:00:00.000Z"]) {
    const call = await order("#extend");
    assert.equal(call.request().postDataJSON().until, until);
    await answer(call, { outcome: "done" });
  }
});

await scene("each extension counts from the end in force, however old the wall's is, and says the new one", async ({ page, order, inForce }) => {
  for (const time of ["21:30:00", "22:00:00"]) {
    const call = await order("#extend");
    inForce.until = call.request().postDataJSON().until;
    assert.equal(inForce.until, `2027-06-14T${time}.000Z`);
    await answer(call, { outcome: "done" });
    await waitForText(page, "#outcome", `Done: final is extended until 2027-06-14 ${time} UTC`);
  }
});

for (const isAnswered of [true, false]) {
  await scene(`a doubt outlasts a reload ${isAnswered ? "after" : "before"} the answer, until an order is done`, async ({ page, open, order, inForce }) => {
    const reload = async () => {
      await page.reload();
      await open(FINAL);
      return page.textContent("#outcome");
    };
    const first = await order("#extend");
    inForce.until = first.request().postDataJSON().until;
    if (isAnswered) {
      await answer(first, { outcome: "unknown", error: "too few keepers answer" });
      await waitForText(page, "#outcome", "too few keepers");
    }
    assert.match(await reload(), /It may have taken effect/);
    const second = await order("#extend");
    assert.equal(second.request().postDataJSON().until, inForce.until);
    await answer(second, { outcome: "done" });
    await waitForText(page, "#outcome", "Done");
    assert.equal(await reload(), "");
  });
}

await scene("a question that has stood does not shorten a match that was extended meanwhile", async ({ page, inForce }) => {
  await page.click("#extend");
  await waitForText(page, "#question", "21:30:00");
  inForce.until = "2027-06-14T22:00:00.000Z";
  await page.click("#confirm");
  await waitForText(page, "#outcome", "Nothing was sent: it now ends at 2027-06-14 22:00:00 UTC");
});

await scene("an order that is done names the sources that may lack it", async ({ page, order }) => {
  await answer(await order("#end"), { outcome: "done", unaware: ["main"] });
  await waitForText(page, "#outcome", "Done: final is ended, but main may not know that yet");
});

await scene("a slate can be turned off again before the wall has heard that it is on", async ({ page, order }) => {
  await answer(await order("#slates button"), { outcome: "done" });
  await waitForText(page, "#outcome", "Done");
  assert.equal((await order("#slates button")).request().postDataJSON().state, "off");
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
