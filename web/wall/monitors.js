// Several edges' pictures side by side. They play as viewers' screens do, so they show one moment.

import { element, linkTo } from "./dom.js";
import { InStep } from "./in-step.js";

const RELOAD_AFTER_MS = 2000;

/** @type {Promise<unknown> | undefined} */
let loading;

/** Keeps trying until it has loaded. A wall without pictures never asks. */
function loadHlsJs() {
  const attempt = (onload) => {
    const onerror = ({ target }) => {
      target.remove();
      setTimeout(attempt, RELOAD_AFTER_MS, onload);
    };
    document.head.append(Object.assign(element("script"), { src: "hls.js", onload, onerror }));
  };
  return (loading ??= new Promise(attempt));
}

/** A still of what this source sends, if it has ffmpeg. */
export function thumbnail({ feed, input, port }) {
  if (port || input?.thumbnail == null || !input.receiving) return false;
  return Object.assign(element("img.thumbnail"), { alt: "", src: `thumbnail.jpg?${new URLSearchParams({ feed, number: input.thumbnail })}` });
}

export function monitor({ name, url }) {
  const video = Object.assign(element("video"), { muted: true, playsInline: true });
  const frame = element("figure.frozen", video, linkTo(name, element("figcaption", name)));
  loadHlsJs().then(() => {
    // An edge does not count this as a viewer.
    const player = new InStep(Hls, video, url.replace(/\/(live\.ts|live\.m3u8|watch)(?=\?|$)/, "/~monitor/live.m3u8"));
    setInterval(() => {
      frame.classList.toggle("frozen", player.state !== "playing");
      frame.classList.toggle("lagging", player.state === "playing" && player.late > 0.2);
    }, 250);
  });
  return frame;
}
