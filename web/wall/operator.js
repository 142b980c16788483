// The buttons that extend and end a match. The status port changes nothing, so they call the API (docs/api.md) with a token
// that the operator types. The token stays in this tab, and goes nowhere else.

import { byId } from "./dom.js";
import { dateText } from "./matches.js";

/** @typedef {import("./matches.js").Match} Match */
/** @typedef {{address: string, token: string, name?: string}} Login */

/** Longer than the API waits for the keepers' vote. */
const PATIENCE_MS = 60_000;

/** @type {?Login} */
let login = JSON.parse(sessionStorage.getItem("login") ?? "null");
/** @type {Match | undefined} */
let match;
/** What waits for the operator's second press. @type {?{path: string, body: object}} */
let order = null;

/** @type {(id: string) => HTMLInputElement} */
const field = (id) => /** @type {HTMLInputElement} */ (byId(id));

/** @type {(text: string, level?: string) => void} */
function say(text, level = "idle") {
  Object.assign(field("outcome"), { textContent: text, className: level });
  draw();
}

/** Resolves to the answer, which has an `error` unless it is done. @type {(to: Login, path: string, body?: object) => Promise<any>} */
async function call({ address, token }, path, body) {
  try {
    const response = await fetch(new URL(`/v1/${path}`, address), {
      method: body ? "POST" : "GET",
      headers: { Authorization: `Bearer ${encodeURIComponent(token)}`, "Content-Type": "application/json" },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(PATIENCE_MS),
    });
    if (response.status === 401) keep(null);
    return await response.json();
  } catch {
    return { outcome: "unknown", error: `${address} does not answer, or this browser does not trust its certificate` };
  }
}

/** @type {(fresh: ?Login) => void} */
function keep(fresh) {
  login = fresh;
  sessionStorage.setItem("login", JSON.stringify(login));
}

function draw() {
  const isOpen = match !== undefined && match.phase !== "over";
  field("sign-in").hidden = !isOpen || login !== null;
  field("orders").hidden = !isOpen || login === null || order !== null;
  field("confirmation").hidden = !isOpen || order === null;
  field("extend").disabled = field("minutes").disabled = !match?.until;
  field("end").disabled = match?.phase !== "on";
  field("signed-in").textContent = login?.name ?? "";
}

/** The buttons are for this match from now on. @type {(shown?: Match) => void} */
export function offerOrders(shown) {
  const isAnother = shown?.name !== match?.name;
  match = shown;
  if (isAnother) cancel();
  else draw();
}

function cancel() {
  order = null;
  say("");
}

/** @type {(question: string, path: string, body: object) => void} */
function propose(question, path, body) {
  order = { path, body };
  field("question").textContent = question;
  say("");
  field("cancel").focus();
}

async function signIn() {
  const tried = { address: field("api").value, token: field("token").value.trim() };
  const { error, name, role } = await call(tried, "token");
  if (error || role === "site") return say(error ?? "This is a site's token, and not an operator's", "error");
  keep({ ...tried, name });
  localStorage.setItem("api", tried.address);
  field("token").value = "";
  say("");
}

// The new end is sent as a date, so a request that is repeated extends the match only once.
function proposeExtension() {
  if (!match?.until) return;
  const until = new Date(Date.parse(match.until) + field("minutes").valueAsNumber * 60_000).toISOString();
  propose(`Extend ${match.name} until ${dateText(until)} UTC?`, "extend", { match: match.name, until });
}

async function sendOrder() {
  if (!login || !order) return;
  const { path, body } = order;
  const name = match?.name;
  order = null;
  say("Sending…");
  const { outcome, error } = await call(login, path, body);
  if (!error) say(`Done: ${name} is ${path}ed`, "good");
  else say(`${outcome === "refused" ? "Refused" : "It may have taken effect"}: ${error}`, "error");
}

/** @type {(id: string, act: () => unknown) => void} */
const onSubmit = (id, act) => field(id).addEventListener("submit", (event) => {
  event.preventDefault();
  act();
});

field("api").value = localStorage.getItem("api") ?? "";
onSubmit("sign-in", signIn);
onSubmit("orders", proposeExtension);
onSubmit("confirmation", sendOrder);
field("cancel").addEventListener("click", cancel);
field("end").addEventListener("click", () => propose(`End ${match?.name} now, and the rights to it?`, "end", { match: match?.name }));
field("sign-out").addEventListener("click", () => {
  keep(null);
  cancel();
});
