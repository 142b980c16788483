// What hls.js does with a feed's sound, where that does not suit a broadcast feed or a muted screen.

import { intercept } from "./intercept.js";

/** @typedef {import("hls.js").default} Hls */

/** hls.js has no setting for this, so the sound is taken out of the events that carry it to the buffers. */
export function leaveOutSound(/** @type {Hls} */ hls, /** @type {typeof import("hls.js").Events} */ events) {
  let hasPictures = false;
  let header = "";
  intercept(hls, (event, data) => {
    if (event === events.BUFFER_CODECS && data.video) {
      hasPictures = true;
      return { video: data.video };
    }
    if (!hasPictures) return;
    // When sound first turns up, the pictures' header is sent again, and they would then wait for a keyframe.
    if (event === events.BUFFER_RESET) header = "";
    if (event === events.BUFFER_APPENDING && data.type === "video" && String.fromCharCode(...data.data.subarray(4, 8)) === "ftyp") {
      if (header === data.data.join()) return false;
      header = data.data.join();
    }
    if (event === events.FRAG_PARSED) for (const piece of [data.frag, data.part ?? data.frag]) piece.elementaryStreams.audio = null;
    if (event === events.BUFFER_APPENDING && data.type === "audio") return false;
  });
}

/**
 * hls.js turns a rendition down for its sound, and gives up on a feed that lists E-AC-3. The
 * pictures are to play in any case.
 */
export function overlookSoundCodecs(/** @type {Hls} */ hls, /** @type {typeof import("hls.js").Events} */ events) {
  intercept(hls, (event, data) => {
    if (event === events.MANIFEST_LOADED) {
      for (const level of data.levels) if (level.videoCodec) level.audioCodec = level.unknownCodecs = undefined;
    }
    if (event === events.ERROR && /EC-3/.test(data.reason)) return false;
  });
}

/**
 * MPEG audio goes to the browser bare, without times. hls.js puts it at the start of the part that
 * brought it, though a muxer sends sound before or after its pictures, which leaves holes in it.
 */
export function timeMpegAudio(/** @type {Hls} */ hls, /** @type {typeof import("hls.js").Events} */ events) {
  /** @type {WeakMap<BufferSource, number>} */
  const starts = new WeakMap();
  let newestStart = 0;
  const controller = /** @type {any} */ (hls).streamController;
  const hand = controller.bufferFragmentData.bind(controller);
  controller.bufferFragmentData = (/** @type {{startPTS: number}} */ chunk, /** @type {unknown[]} */ ...rest) => {
    newestStart = chunk.startPTS;
    hand(chunk, ...rest);
  };
  intercept(hls, (event, data) => {
    if (event === events.BUFFER_APPENDING) starts.set(data.data, newestStart);
    if (event === events.BUFFER_CREATED && data.tracks.audio?.container === "audio/mpeg") {
      const buffer = /** @type {SourceBuffer} */ (data.tracks.audio.buffer);
      buffer.appendBuffer = (sound) => {
        buffer.timestampOffset = starts.get(sound) ?? buffer.timestampOffset;
        SourceBuffer.prototype.appendBuffer.call(buffer, sound);
      };
    }
  });
}
