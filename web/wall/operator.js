// The buttons that extend and end a match, and turn slates on and off. The status port changes nothing, so they call the API
// (docs/api.md) with a token that the operator types. The token stays in this tab, and goes nowhere else.

import { byId, element, show } from "./dom.js";
import { dateText } from "./matches.js";

/** @typedef {import("./matches.js").Match} Match */
/** @typedef {import("./slates.js").Slate} Slate */
/** `from` is the end that an extension was counted from. @typedef {{path: string, body: object, done: string, from?: string}} Order */
/** `unsureFrom` is the `from` of an extension whose outcome is unknown. @typedef {{text?: string, level?: string, isBusy?: boolean, unsureFrom?: string}} Progress */
/** @typedef {{address: string, token: string, name?: string}} Login */

/** Longer than the API waits for the keepers' vote. */
const PATIENCE_MS = 60_000;

/** @type {?Login} */
let login = JSON.parse(sessionStorage.getItem("login") ?? "null");
/** @type {Match | undefined} */
let match;
/** @type {Slate[]} */
let slates = [];
/** What waits for the operator's second press. @type {Order[]} */
let orders = [];
/** By the match's name, or "" for the slates, so that an outcome waits at its own dialog. @type {Map<string, Progress>} */
const progresses = new Map();

/** That of the dialog which is open. @type {() => Progress} */
function progress() {
  if (!match && slates.length === 0) return {};
  const name = match?.name ?? "";
  const known = progresses.get(name) ?? {};
  progresses.set(name, known);
  return known;
}

/** @type {(id: string) => HTMLInputElement} */
const field = (id) => /** @type {HTMLInputElement} */ (byId(id));

/** @type {(text: string, level?: string, at?: Progress) => void} */
function say(text, level = "idle", at = progress()) {
  Object.assign(at, { text, level });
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

/** A match's feeds go to their slates together. */
const slateGroups = () => (match ? [slates] : slates.map((slate) => [slate])).filter((group) => group.length > 0);
/** @type {(group: Slate[]) => string} */
const nextStateOf = (group) => (group.every(({ on }) => on) ? "off" : "on");

/** @type {(group: Slate[], place: number) => HTMLElement} */
const slateButton = (group, place) =>
  Object.assign(element("button", `Slate ${nextStateOf(group)}${match ? "" : `: ${group[0].feed}`}`), { type: "button", value: place, disabled: progress().isBusy });

function draw() {
  const { text = "", level = "idle", isBusy = false } = progress();
  // A screen reader would announce it again at each refresh.
  if (field("outcome").textContent !== text) Object.assign(field("outcome"), { textContent: text, className: level });
  const isOpen = match ? match.phase !== "over" : slates.length > 0;
  field("sign-in").hidden = !isOpen || login !== null;
  field("orders").hidden = !isOpen || login === null || orders.length > 0;
  field("confirmation").hidden = !isOpen || orders.length === 0;
  for (const id of ["extend", "extension", "end"]) field(id).hidden = !match;
  field("extend").disabled = field("minutes").disabled = isBusy || !match?.until;
  field("end").disabled = isBusy || match?.phase !== "on";
  show(field("slates"), slateGroups().map(slateButton));
  field("signed-in").textContent = login?.name ?? "";
}

/** The buttons are for this match and these slates from now on. @type {(shown?: Match, itsSlates?: Slate[]) => void} */
export function offerOrders(shown, itsSlates = []) {
  const isAnother = shown?.name !== match?.name || itsSlates.length !== slates.length;
  // An outcome that has been in sight is not shown again.
  if (isAnother && !progress().isBusy) progress().text = "";
  if (isAnother) orders = [];
  [match, slates] = [shown, itsSlates];
  draw();
}

function cancel() {
  orders = [];
  say("");
}

/** @type {(question: string, ...proposed: Order[]) => void} */
function propose(question, ...proposed) {
  orders = proposed;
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

// The new end is sent as a date, so a request that is repeated extends the match only once. After an unknown outcome
// the end that is shown may have moved already, so the operator's next try counts from the same end as before.
function proposeExtension() {
  if (!match?.until) return;
  /** @type {(end: string) => number} */
  const extended = (end) => Date.parse(end) + field("minutes").valueAsNumber * 60_000;
  const { unsureFrom } = progress();
  const from = unsureFrom && extended(unsureFrom) >= Date.parse(match.until) ? unsureFrom : match.until;
  const until = new Date(extended(from)).toISOString();
  propose(`Extend ${match.name} until ${dateText(until)} UTC?`,
    { path: "extend", body: { match: match.name, until }, done: `${match.name} is extended`, from });
}

/** @type {(group: Slate[]) => void} */
function proposeSlate(group) {
  const [state, feeds] = [nextStateOf(group), group.map(({ feed }) => feed)];
  propose(state === "on" ? `Show the slate in place of ${feeds.join(", ")} at every site?` : `Go back to the input of ${feeds.join(", ")}?`,
    ...feeds.map((feed) => ({ path: "slate", body: { feed, state }, done: `the slate of ${feed} is ${state}` })));
}

/** Resolves to what to say, and how. @type {(by: Login, sent: Order[], at: Progress) => Promise<[string, string]>} */
async function send(by, sent, at) {
  const done = [];
  for (const order of sent) {
    const { outcome, error } = await call(by, order.path, order.body);
    if (order.from && outcome !== "refused") at.unsureFrom = error ? order.from : undefined;
    const soFar = done.length > 0 ? `Only this is done: ${done.join("; ")}. ` : "";
    if (error) return [`${soFar}${outcome === "refused" ? "Refused" : "It may have taken effect"}: ${error}`, "error"];
    done.push(order.done);
  }
  return [`Done: ${done.join("; ")}`, "good"];
}

async function sendOrders() {
  const [sent, at] = [orders, progress()];
  if (!login || sent.length === 0) return;
  orders = [];
  at.isBusy = true;
  say("Sending…");
  const [text, level] = await send(login, sent, at);
  at.isBusy = false;
  say(text, level, at);
}

/** @type {(id: string, act: () => unknown) => void} */
const onSubmit = (id, act) => field(id).addEventListener("submit", (event) => {
  event.preventDefault();
  act();
});

field("api").value = localStorage.getItem("api") ?? "";
// The first click of a double one puts another button under the pointer, which the second must not press.
field("match").addEventListener("click", (event) => {
  if (event.detail < 2 || !(event.target instanceof HTMLButtonElement)) return;
  event.preventDefault();
  event.stopPropagation();
}, { capture: true });
onSubmit("sign-in", signIn);
onSubmit("orders", proposeExtension);
onSubmit("confirmation", sendOrders);
field("cancel").addEventListener("click", cancel);
field("end").addEventListener("click", () => propose(`End ${match?.name} now, and the rights to it?`,
  { path: "end", body: { match: match?.name }, done: `${match?.name} is ended` }));
field("slates").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLButtonElement) proposeSlate(slateGroups()[Number(target.value)]);
});
field("sign-out").addEventListener("click", () => {
  keep(null);
  cancel();
});
