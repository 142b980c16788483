// A viewer's language and captions. Every part of a feed holds all of them, so choosing costs no further request.

import { intercept } from "./intercept.js";

const PACKET = 188;
const PMT = 2;
/** A type of stream that hls.js passes over. */
const PRIVATE_SECTIONS = 5;

/** In HLS each PMT is one packet, and hls.js does not check its CRC. */
function unlist(/** @type {Uint8Array} */ bytes, /** @type {number[]} */ pids) {
  for (let start = 0; start + PACKET <= bytes.length; start += PACKET) {
    const packet = bytes.subarray(start, start + PACKET);
    const pointer = packet[3] & 0x20 ? 5 + packet[4] : 4;
    const table = packet.subarray(pointer + 1);
    if (!(packet[1] & 0x40) || packet[pointer] !== 0 || table[0] !== PMT) continue;
    const lowBits = (/** @type {number} */ at, /** @type {number} */ bits) => ((table[at] << 8) | table[at + 1]) & ((1 << bits) - 1);
    const end = Math.min(lowBits(1, 12) - 1, table.length);
    for (let at = 12 + lowBits(10, 12); at + 5 <= end; at += 5 + lowBits(at + 3, 12)) {
      if (pids.includes(lowBits(at + 1, 13))) table[at] = PRIVATE_SECTIONS;
    }
  }
}

/**
 * hls.js plays the first sound that a part's tables list. This loader hides from it the PIDs that `unwanted` gives for a URL.
 * @param {typeof import("hls.js").default} Hls
 * @param {(url: string) => number[]} unwanted
 */
export function loaderWithout(Hls, unwanted) {
  return /** @type {any} */ (class extends Hls.DefaultConfig.loader {
    load(/** @type {any} */ context, /** @type {any} */ config, /** @type {any} */ callbacks) {
      const hide = (/** @type {ArrayBuffer} */ data) => {
        const pids = unwanted(context.url);
        if (pids.length > 0 && data.byteLength > 0) unlist(new Uint8Array(data), pids);
      };
      const { onProgress, onSuccess } = callbacks;
      super.load(context, config, {
        ...callbacks,
        onProgress: onProgress && ((stats, of, data, details) => {
          hide(/** @type {ArrayBuffer} */ (data));
          onProgress(stats, of, data, details);
        }),
        onSuccess: (response, stats, of, details) => {
          hide(/** @type {ArrayBuffer} */ (response.data));
          onSuccess(response, stats, of, details);
        },
      });
    }
  });
}

/** For hls.js, which would call them English and Spanish. */
export const CAPTION_LABELS = { captionsTextTrack1Label: "CC1", captionsTextTrack2Label: "CC2", captionsTextTrack3Label: "CC3", captionsTextTrack4Label: "CC4" };

/**
 * hls.js forgets a caption at the start of each part, and hands one to the browser only once it has read its end, which this
 * near the live edge is too late. So it is told that parts follow each other, and each part's captions are handed over at once.
 * @param {import("hls.js").default} hls
 * @param {typeof import("hls.js").Events} events
 */
export function keepUpWithCaptions(hls, events) {
  const timeline = /** @type {any} */ (hls).coreComponents.find((/** @type {object} */ one) => "addCues" in one);
  intercept(hls, (event, data) => {
    const goesOn = event === events.FRAG_LOADING && data.frag.sn === timeline.lastSn && data.part?.index === timeline.lastPartIndex + 1;
    if (goesOn) --timeline.lastSn;
  });
  hls.on(events.FRAG_PARSING_USERDATA, (_, { samples }) => {
    const until = Math.max(...samples.map((sample) => sample.pts));
    for (const channel of [timeline.cea608Parser1, timeline.cea608Parser2].flatMap((parser) => parser?.channels ?? [])) {
      channel?.cueSplitAtTime(until);
      channel?.outputFilter.dispatchCue();
    }
  });
}

export function showCaptions(/** @type {HTMLVideoElement} */ video, /** @type {string} */ channel) {
  for (const track of video.textTracks) {
    const mode = track.label === channel ? "showing" : "hidden";
    if (track.kind === "captions" && track.mode !== mode) track.mode = mode;
  }
}
