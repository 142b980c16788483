// With intra refresh no picture is a keyframe. A message marks where a decoder can start, and says how
// many pictures it then takes to build up a whole one. Chromium starts only where that is none, so
// the count is set to none, and the picture builds up on the screen.

const SEI = 6;
const RECOVERY_POINT = 6;
/** The count, three flags that are off, and the end of the message. */
const RECOVERS_AT_ONCE = 0x84;

/** @param {Uint8Array} unit An H.264 NAL unit of messages. */
function markIn(unit) {
  let at = 1;
  const next = () => {
    if (unit[at] === 3 && unit[at - 1] === 0 && unit[at - 2] === 0) ++at;
    return unit[at++] ?? 0;
  };
  const number = () => {
    for (let sum = 0; ; sum += 255) {
      const byte = next();
      if (byte < 255) return sum + byte;
    }
  };
  while (at + 2 < unit.length) {
    const [type, size] = [number(), number()];
    if (type === RECOVERY_POINT && size > 0) unit[at] = RECOVERS_AT_ONCE;
    for (let left = size; left > 0 && at < unit.length; --left) next();
  }
}

/** @param {Uint8Array} mp4 Whole boxes of H.264 pictures. They are changed in place. */
export function markRecoveryPoints(mp4) {
  const view = new DataView(mp4.buffer, mp4.byteOffset, mp4.length);
  for (let box = 0, end = 0; box + 8 <= mp4.length; box = end) {
    end = Math.min(box + Math.max(view.getUint32(box), 8), mp4.length);
    if (String.fromCharCode(...mp4.subarray(box + 4, box + 8)) !== "mdat") continue;
    for (let at = box + 8; at + 4 < end; at += 4 + view.getUint32(at)) {
      if ((mp4[at + 4] & 0x1f) === SEI) markIn(mp4.subarray(at + 4, at + 4 + view.getUint32(at)));
    }
  }
}
