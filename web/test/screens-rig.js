// A real source and two edges, whose pictures bear their numbers, and browsers that read them back.

import { execFileSync, execSync } from "node:child_process";
import { createSocket } from "node:dgram";
import { mkdtempSync, openSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";
import { start } from "./browser.js";

export const FPS = 60;
export const TOKEN = "only-for-this-test";
const BITS = 20;
const byte = () => 1 + Math.floor(Math.random() * 250);
export const now = () => performance.timeOrigin + performance.now();

/** Stands between a browser and an edge, as a viewer's line does. */
class Line {
  #sockets = new Set();
  #deadUntil = 0;

  constructor(host, port, edgePort, oneWayMs) {
    this.edgePort = edgePort;
    const carry = (from, to) => {
      let queue = Promise.resolve();
      const later = (action) => {
        const due = now() + oneWayMs;
        queue = queue.then(async () => {
          while (now() < Math.max(due, this.#deadUntil)) await sleep(1);
          action();
        });
      };
      this.#sockets.add(from.setNoDelay().unref());
      from.on("data", (bytes) => later(() => to.write(bytes)));
      from.on("error", () => {}).on("close", () => later(() => this.#sockets.delete(from) && to.end()));
    };
    createServer((browser) => {
      const edge = connect(this.edgePort, host);
      carry(browser, edge);
      carry(edge, browser);
    }).listen(port, host).unref();
  }

  hold(ms) {
    this.#deadUntil = now() + ms;
  }

  moveTo(edgePort) {
    this.edgePort = edgePort;
    for (const socket of this.#sockets) socket.destroy();
  }
}

/** Runs in the page. */
function readPictures(bits) {
  // The viewer's date is a week out.
  const trueNow = Date.now;
  Date.now = () => trueNow() + 6e8;
  globalThis.shown = [];
  globalThis.notes = [];
  const note = (what) => notes.push({ what, at: performance.timeOrigin + performance.now() });
  let ranAt = performance.now();
  setInterval(() => {
    if (performance.now() > ranAt + 60) note(`the page had not run for ${Math.round(performance.now() - ranAt)} ms`);
    ranAt = performance.now();
  }, 10);
  // A playlist is held until its next part, which lasts 200 ms.
  new PerformanceObserver((list) => {
    for (const { name, duration } of list.getEntries()) {
      if (duration > (name.includes(".m3u8") ? 280 : 110)) note(`${name.split("/").at(-1)} took ${Math.round(duration)} ms`);
    }
  }).observe({ type: "resource" });
  addEventListener("DOMContentLoaded", () => {
    const video = document.querySelector("video");
    const canvas = new OffscreenCanvas(bits, 1).getContext("2d", { willReadFrequently: true });
    canvas.imageSmoothingEnabled = false;
    const ahead = ({ buffered, currentTime }) => (buffered.length > 0 ? buffered.end(buffered.length - 1) - currentTime : 0);
    for (const event of ["waiting", "pause", "seeking", "emptied"]) {
      video.addEventListener(event, () => note(`${event} with ${Math.round(1000 * ahead(video))} ms in hand`));
    }
    video.requestVideoFrameCallback(function read(_, { expectedDisplayTime, presentedFrames }) {
      canvas.drawImage(video, 0, 0, video.videoWidth, video.videoHeight / 12, 0, 0, bits, 1);
      const { data } = canvas.getImageData(0, 0, bits, 1);
      let number = 0;
      for (let bit = 0; bit < bits; ++bit) number += data[4 * bit] > 128 ? 2 ** bit : 0;
      shown.push({ number, at: performance.timeOrigin + expectedDisplayTime, height: video.videoHeight, presentedFrames });
      video.requestVideoFrameCallback(read);
    });
  });
}

export class Rig {
  host = `127.${byte()}.${byte()}.${byte()}`;
  folder = mkdtempSync(`${tmpdir()}/screens-`);
  /** When each picture left the second edge, by its place in the stream. */
  deadlines = new Map();
  /** So many of the encoder's next datagrams of pictures are lost before the source. */
  lose = 0;
  edges = [];
  #browsers = [];

  /** The feed `small` is a second rendition, and both make up the programme `match`. */
  constructor(build, { group = FPS, delay = "500 ms", encoder = [], renditions = false, oneWayMs = 15 } = {}) {
    const { host, folder } = this;
    const nodes = [];
    process.on("exit", () => {
      for (const node of nodes) node.kill("SIGKILL");
      rmSync(folder, { recursive: true, maxRetries: 5 });
    });
    const program = `${build}/lockstep`;
    const keys = (...words) => execFileSync(program, ["keys", ...words], { cwd: folder, stdio: "ignore" });
    const run = (role, name, text, ...more) => {
      keys("admit", "cup.admitting-key", role, name, ...more);
      writeFileSync(`${folder}/${name}.toml`, `key = "${name}.key"\nstatus.listen = 0\n${text}`, { mode: 0o600 });
      nodes.push(start(program, ["run", `${name}.toml`], { cwd: folder, stdio: ["ignore", "ignore", openSync(`${folder}/${name}.log`, "w")] }));
      return nodes.at(-1).on("exit", () => {
        throw new Error(`${name} has ended: ${readFileSync(`${folder}/${name}.log`, "utf8")}`);
      });
    };
    keys("new", "cup");
    run("source", "source", `listen = "${host}:7000"\nfeeds.cup.input = "udp://${host}:5000"\n` +
      (renditions ? `feeds.small.input = "udp://${host}:5001"` : ""), "--feed", "cup", "--feed", "small");
    for (const index of [0, 1]) {
      this.edges.push(run("edge", `edge-${index}`, `join = "${host}:7000"
        feeds.cup.outputs = "udp://${host}:${6000 + index}"\n${renditions ? "feeds.small = {}" : ""}
        [viewers]\nlisten = "${host}:${8080 + index}"\ntokens = ["${TOKEN}"]\nthreads = 1\ndelay = "${delay}"
        programmes.match = ["cup", "small"]`));
    }
    this.line = new Line(host, 8090, 8080, oneWayMs);
    this.#noteDeadlines();
    this.#startNginx();
    this.encode = () => this.#encode(group, encoder, renditions);
  }

  #encode(group, options, renditions) {
    const { host } = this;
    const input = createSocket("udp4").bind(4000, host).unref();
    input.on("message", (datagram) => {
      const isPicture = (datagram.readUInt16BE(1) & 0x1fff) === 0x100;
      if (this.lose > 0 && isPicture) --this.lose;
      else input.send(datagram, 5000, host);
    });
    const code = `color=s=${BITS}x2:r=${FPS},format=gray,geq=lum='255*mod(floor(N/pow(2,X)),2)',scale=320:20:flags=neighbor`;
    const output = (size, port) => ["-s", size, "-threads", "1", "-c:v", "libx264", "-preset", "ultrafast", "-bf", "2", "-g", `${group}`,
      "-c:a", "aac", ...options, "-flush_packets", "1", "-f", "mpegts", `udp://${host}:${port}?pkt_size=1316`];
    start("ffmpeg", ["-v", "error", "-re", "-f", "lavfi", "-i", `testsrc2=s=320x180:r=${FPS}[a];${code}[b];[a][b]overlay[out0];sine=r=48000[out1]`,
      ...output("320x180", 4000), ...(renditions ? output("160x90", 5001) : [])], { stdio: "inherit" });
  }

  #noteDeadlines() {
    // ffmpeg's first picture is decoded at 1.4 s.
    const firstDts = 126_000;
    createSocket("udp4").bind(6001, this.host).unref().on("message", (packet) => {
      if (packet.readUInt16BE(1) !== 0x4100) return;
      const pes = packet.subarray(packet[3] & 0x20 ? 5 + packet[4] : 4);
      const stamp = pes.subarray(pes[7] & 0x40 ? 14 : 9);
      const dts = (stamp[0] >> 1 & 7) * 2 ** 30 + (stamp.readUInt16BE(1) >> 1) * 2 ** 15 + (stamp.readUInt16BE(3) >> 1);
      this.deadlines.set(Math.round(((dts - firstDts) * FPS) / 90_000), now());
    });
  }

  /** The shipped example, with only its addresses and paths changed. */
  #startNginx() {
    const { host, folder } = this;
    const example = readFileSync(new URL("../../examples/nginx.conf", import.meta.url), "utf8")
      .replaceAll("192.0.2.11:8080", `${host}:8081`).replaceAll(/server 192.0.2.12.*/g, "").replace("listen 443", `listen ${host}:8443`)
      .replaceAll(/\/var\/cache|\/etc\/ssl\/lockstep/g, folder);
    const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((use) => `${use}_temp_path t;`).join("");
    writeFileSync(`${folder}/nginx.conf`, `daemon off; master_process off; pid pid; events {} http {${temporary}\n${example}}`);
    execSync("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -keyout key.pem -out certificate.pem",
      { cwd: folder, stdio: "ignore" });
    start("/usr/sbin/nginx", ["-p", folder, "-c", "nginx.conf", "-e", "error.log"], { stdio: "inherit" });
  }

  /** Starts the encoder, and returns once both edges have a playlist. */
  async goOnAir() {
    await sleep(1000);
    this.encode();
    for (const port of [8080, 8081]) {
      while (!(await fetch(`http://${this.host}:${port}/${TOKEN}/live.m3u8`).catch(() => ({}))).ok) await sleep(200);
    }
  }

  /** A browser of its own, on the first edge by way of `line`, or on the second by way of nginx. */
  async screen(way, path = "watch") {
    const browser = await chromium.launch({
      executablePath: execSync("command -v chromium").toString().trim(),
      args: ["--disable-gpu", "--disable-quic"],
    });
    this.#browsers.push(browser);
    const page = await browser.newPage({ viewport: { width: 480, height: 270 }, ignoreHTTPSErrors: true });
    const screen = { page, shown: [], notes: [], errors: [] };
    page.on("pageerror", (error) => screen.errors.push(error.message));
    page.on("console", (line) => line.text().includes("Content Security Policy") && screen.errors.push(line.text()));
    await page.addInitScript(readPictures, BITS);
    const origin = way === "nginx" ? `https://${this.host}:8443` : `http://${this.host}:8090`;
    screen.open = () => page.goto(`${origin}/${TOKEN}/${path}`, { waitUntil: "commit" });
    screen.collect = async () => {
      for (const picture of await page.evaluate(() => shown.splice(0))) screen.shown.push(picture);
      screen.notes.push(...await page.evaluate(() => notes.splice(0)));
    };
    return screen;
  }

  /** What the edges have warned of, such as gaps. */
  warnings() {
    return [0, 1].flatMap((index) => readFileSync(`${this.folder}/edge-${index}.log`, "utf8").split("\n").slice(0, -1)
      .map((line) => JSON.parse(line)).filter(({ level }) => level !== "info")
      .map(({ time, message }) => ({ what: `edge-${index}: ${message}`, at: Date.parse(time) })));
  }

  async close() {
    await Promise.all(this.#browsers.map((browser) => browser.close()));
  }
}

/** For each picture that both showed between two moments, how much later the first did, in ms. */
export function skews(one, other, from, to = Infinity) {
  const times = new Map(other.shown.map(({ number, at }) => [number, at]));
  return one.shown.filter(({ number, at }) => at >= from && at < to && times.has(number)).map(({ number, at }) => at - times.get(number));
}

export const quantile = (values, share) => values.toSorted((a, b) => a - b)[Math.floor(share * (values.length - 1))];
