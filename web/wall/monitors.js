// Several edges' pictures side by side. Each player is held the same distance behind what its edge
// has sent, so the pictures agree as well as the edges do, give or take a frame or two.

import { element, linkTo } from "./dom.js";

const STEER_EVERY_MS = 100;
const RESTART_AFTER_MS = 5000;
const RELOAD_AFTER_MS = 2000;

const scripts = new Map();

/** Keeps trying until it has loaded. */
function loadScript(src) {
  const attempt = (onload) => {
    const onerror = ({ target }) => {
      target.remove();
      setTimeout(attempt, RELOAD_AFTER_MS, onload);
    };
    document.head.append(Object.assign(element("script"), { src, onload, onerror }));
  };
  if (!scripts.has(src)) scripts.set(src, new Promise(attempt));
  return scripts.get(src);
}

const players = {
  hls: {
    script: "hls.js",
    secondsBehind: 1.5,
    open(video, url) {
      const player = new Hls({ backBufferLength: 10 });
      player.loadSource(url);
      player.attachMedia(video);
      return player;
    },
  },
  ts: {
    script: "mpegts.js",
    secondsBehind: 0.6,
    open(video, url) {
      mpegts.LoggingControl.enableAll = false;
      const player = mpegts.createPlayer({ type: "mpegts", isLive: true, url },
        { enableStashBuffer: false, autoCleanupSourceBuffer: true });
      // Whatever the error, the picture stands still, and the player is then opened again.
      player.on(mpegts.Events.ERROR, () => {});
      player.attachMediaElement(video);
      player.load();
      return player;
    },
  },
};

class Monitor {
  constructor(url, video, frame) {
    this.kind = url.split("?")[0].endsWith(".m3u8") ? players.hls : players.ts;
    Object.assign(this, { url, video, frame });
  }

  async start() {
    await loadScript(this.kind.script);
    this.reopen();
    setInterval(() => this.steer(), STEER_EVERY_MS);
  }

  reopen() {
    this.player?.destroy();
    this.player = this.kind.open(this.video, this.url);
    this.position = 0;
    this.movedAt = performance.now();
    this.excess = 0;
  }

  steer() {
    const { video } = this;
    if (video.currentTime !== this.position) {
      this.position = video.currentTime;
      this.movedAt = performance.now();
    }
    const stillFor = performance.now() - this.movedAt;
    this.frame.classList.toggle("frozen", this.position === 0 || stillFor > 1000);
    if (stillFor > RESTART_AFTER_MS) return this.reopen();
    if (video.buffered.length === 0) return;

    const target = video.buffered.end(video.buffered.length - 1) - this.kind.secondsBehind;
    if (target - video.currentTime > 1) {
      video.currentTime = target;
      this.excess = 0;
    }
    // The buffer grows in steps, so only its average says how far behind the player is.
    this.excess += (target - video.currentTime - this.excess) / 8;
    video.playbackRate = 1 + Math.max(-0.2, Math.min(0.2, this.excess * 0.6));
    this.frame.classList.toggle("lagging", this.excess > 0.2);
  }
}

export function monitor({ name, url }) {
  const video = Object.assign(element("video"), { muted: true, autoplay: true, playsInline: true });
  const frame = element("figure.frozen", video, linkTo(name, element("figcaption", name)));
  // An edge does not count this as a viewer.
  new Monitor(url.replace(/\/(live\.(ts|m3u8))(?=\?|$)/, "/~monitor/$1"), video, frame).start();
  return frame;
}
