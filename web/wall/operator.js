// The buttons that extend and end a match, and turn slates on and off. The status port changes nothing, so they call the API
// (docs/api.md) with a token that the operator types. The token stays in this tab, and goes nowhere else.

import { byId, element, show } from "./dom.js";
import { dateText } from "./matches.js";

/** @typedef {import("./matches.js").Match} Match */
/** @typedef {import("./slates.js").Slate} Slate */
/** `from` is the end that an extension was counted from. @typedef {{path: string, body: Record<string, string | undefined>, done: string, from?: string}} Order */
/**
 * `doubt` tells of an order whose outcome is unknown, and `unsureFrom` is the `from` of such an extension.
 * @typedef {{text?: string, level?: string, isBusy?: boolean, doubt?: string, unsureFrom?: string}} Progress
 */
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
const progresses = new Map(JSON.parse(sessionStorage.getItem("doubts") ?? "[]"));

/** An order may take effect after this page has gone, so its doubt outlasts a reload. @type {(at: Progress, fresh: Progress) => void} */
function noteDoubt(at, fresh) {
  Object.assign(at, fresh);
  const doubts = [...progresses].map(([name, { doubt, unsureFrom }]) => [name, { doubt, unsureFrom }]);
  sessionStorage.setItem("doubts", JSON.stringify(doubts));
}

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
  const { isBusy = false, doubt = "", ...said } = progress();
  const [text, level] = said.text ? [said.text, said.level] : [doubt, "error"];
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

/**
 * The wall's own end of a match lags behind an order, and stands still while its source is down, so this asks the API.
 * @type {(by: Login, name?: string) => Promise<{end?: string, error?: string}>}
 */
async function endOf(by, name) {
  const { error, matches = [] } = await call(by, "matches");
  return { error, end: matches.find((/** @type {Match} */ one) => one.name === name)?.until };
}

// The new end is sent as a date, so a request that is repeated extends the match only once. After an unknown outcome
// the end may have moved already, so the operator's next try counts from the same end as before.
async function proposeExtension() {
  const [name, at] = [match?.name, progress()];
  if (!login || !name) return;
  at.isBusy = true;
  say("Asking when it ends…");
  const { error, end } = await endOf(login, name);
  at.isBusy = false;
  if (match?.name !== name) return say("", "idle", at);
  if (!end) return say(`Nothing was sent: ${error ?? `${name} has no end to move`}`, "error");
  /** @type {(date: string) => number} */
  const extended = (date) => Date.parse(date) + field("minutes").valueAsNumber * 60_000;
  const from = at.unsureFrom && extended(at.unsureFrom) >= Date.parse(end) ? at.unsureFrom : end;
  const until = new Date(extended(from)).toISOString();
  propose(`Extend ${name} until ${dateText(until)} UTC?`,
    { path: "extend", body: { match: name, until }, done: `${name} is extended until ${dateText(until)} UTC`, from });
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
    const soFar = done.length > 0 ? `Only this is done: ${done.join("; ")}. ` : "";
    // Another desk may have extended it further while the question stood, and this order would then shorten it.
    const { end = "" } = order.from ? await endOf(by, order.body.match) : {};
    if (Date.parse(end) > Date.parse(order.body.until ?? "")) return [`Nothing was sent: it now ends at ${dateText(end)} UTC`, "error"];
    const before = { doubt: at.doubt, unsureFrom: at.unsureFrom };
    const doubtful = (/** @type {string} */ why) =>
      ({ doubt: `${soFar}It may have taken effect: ${why}`, unsureFrom: order.from ?? before.unsureFrom });
    noteDoubt(at, doubtful(`no answer had come to the order that ${order.done}`));
    const { outcome, error, unaware } = await call(by, order.path, order.body);
    if (outcome === "refused") {
      noteDoubt(at, before);
      return [`${soFar}Refused: ${error}`, "error"];
    }
    noteDoubt(at, error ? doubtful(error) : { doubt: undefined, unsureFrom: order.from ? undefined : before.unsureFrom });
    if (error) return ["", "error"];
    done.push(unaware?.length ? `${order.done}, but ${unaware.join(", ")} may not know that yet` : order.done);
    // While its source is down the wall hears of no order, and the button must still offer the way back.
    const slate = slates.find(({ feed }) => feed === order.body.feed);
    if (slate) slate.on = order.body.state === "on";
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
