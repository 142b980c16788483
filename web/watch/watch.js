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
document.querySelector("#full")?.addEventListener("click", () => document.body.requestFullscreen());

const { Hls } = /** @type {{Hls?: typeof import("hls.js").default}} */ (globalThis);
if (Hls?.isSupported()) {
  const player = new InStep(Hls, video, "live.m3u8");
  // For the browser's console.
  Object.assign(globalThis, { player });
  const words = { playing: "", waiting: "Waiting for the feed", refused: "This link is not valid, or has expired" };
  setInterval(() => {
    notice.textContent = words[player.state] || (player.soundFailed ? "This browser cannot play the feed's sound" : "");
    // The player may mute, and the event for that is lost when it reopens.
    labelSound();
  }, 250);
} else {
  notice.textContent = Hls ? "This browser cannot play the feed" : "This edge was built without hls.js";
}
