// node recovery-points.js
// The watch page marks the recovery points of intra refresh, and changes no other byte.

import assert from "node:assert/strict";
import { markRecoveryPoints } from "../watch/intra-refresh.js";

const sized = (bytes, more = 0) => [0, 0, 0, bytes.length + more, ...bytes];
const box = (name, bytes) => sized([...Buffer.from(name), ...bytes], 4);
const lookalike = sized([0x41, 6, 2, 0x07, 0x91, 0x80]);
// The message before it holds an escaped run of zeros.
const fragment = (count) =>
  Uint8Array.from([...box("moof", lookalike), ...box("mdat", [...lookalike, ...sized([6, 5, 3, 0, 0, 3, 1, 6, 2, count, 0x91, 0x80])])]);

const pictures = fragment(0x07);
markRecoveryPoints(pictures);
assert.deepEqual(pictures, fragment(0x84));
for (let length = 0; length < pictures.length; ++length) markRecoveryPoints(fragment(0x07).subarray(0, length));
