// The page that an edge serves: one picture, in step with all others.

import { InStep } from "./in-step.js";

const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const notice = /** @type {HTMLElement} */ (document.querySelector("p"));
const sound = /** @type {HTMLElement} */ (document.querySelector("#sound"));

const labelSound = () => (sound.textContent = video.muted ? "Sound on" : "Sound off");
sound.onclick = () => {
  video.muted = !video.muted;
  labelSound();
};
const full = /** @type {HTMLElement} */ (document.querySelector("#full"));
full.onclick = () => (document.fullscreenElement ? document.exitFullscreen() : document.body.requestFullscreen());
document.onfullscreenchange = () => (full.textContent = document.fullscreenElement ? "Leave full screen" : "Full screen");

const language = /** @type {HTMLSelectElement} */ (document.querySelector("#language"));
const captions = /** @type {HTMLSelectElement} */ (document.querySelector("#captions"));
const languageNames = new Intl.DisplayNames(undefined, { type: "language" });
const nameOfTrack = (/** @type {string} */ name) => `${languageNames.of(name.slice(0, 3))} ${name.slice(4)}`.trim();

/** Each choice is a label and a value. A menu that is made anew would close, so that is done only if they change. */
function offer(/** @type {HTMLSelectElement} */ menu, /** @type {string[][]} */ choices, /** @type {string} */ chosen) {
  menu.hidden = choices.length < 2;
  if (choices.map(([, value]) => value).join() === [...menu.options].map(({ value }) => value).join()) return;
  menu.replaceChildren(...choices.map(([label, value]) => new Option(label, value, false, value === chosen)));
}

/** @param {InStep} player */
function noticeOf({ state, lacks }) {
  if (state === "refused") return "This link is not valid, or has expired";
  if (lacks.pictures) return `This browser cannot play the feed's pictures, which are ${lacks.pictures}`;
  const sound = lacks.sound && `This browser cannot play the feed's sound, which is ${lacks.sound}`;
  return [state === "waiting" && "Waiting for the feed", sound].filter(Boolean).join(". ");
}

const { Hls } = /** @type {{Hls?: typeof import("hls.js").default}} */ (globalThis);
if (Hls?.isSupported()) {
  const player = new InStep(Hls, video, "live.m3u8");
  // For the browser's console.
  Object.assign(globalThis, { player });
  const asked = new URLSearchParams(location.search);
  player.language = asked.get("language") ?? "";
  player.captions = asked.get("captions") ?? "";
  language.onchange = () => (player.language = language.value);
  captions.onchange = () => (player.captions = captions.value);
  setInterval(() => {
    offer(language, player.languages.map((name) => [nameOfTrack(name), name]), player.language);
    offer(captions, [["No captions", ""], ...player.captionChannels.map((name) => [`Captions ${name}`, name])], player.captions);
    notice.textContent = noticeOf(player);
    // The player may mute, and the event for that is lost when it reopens.
    labelSound();
  }, 250);
} else {
  notice.textContent = Hls ? "This browser cannot play the feed" : "This edge was built without hls.js";
}
