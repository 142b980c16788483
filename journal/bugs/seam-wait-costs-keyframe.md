# At a very low latency, the wait at a seam costs a keyframe

**Found** by an independent check, whose report follows. **No fix has been tried.** `tests/cases/inputs/seam-wait-costs-keyframe.py` shows it, as an expected failure.

New with the change (6d83c19), only at low latency: the wait at a seam holds a new sender's first pictures for 150 ms whatever the latency, so they are skipped everywhere.

Promise: docs/limits.md (latency from 20 ms; 99.9% from `lowest_latency_ms`, which does not count this wait), SOURCE-11.

Shows: latency 120 ms on loopback. The encoder pauses 0.5 s, loses nothing, and goes on with a keyframe under a new SSRC. That keyframe and the next picture are
"not received in time", which spoils the whole group. At 200 ms on loopback nothing is lost; any feed with under 150 ms of slack should be affected.

Cause: src/core/ts/seam_wait.h, `kLongest`. With no loss no counter ever breaks, so the wait always runs to its end, even after every PID has shown that it counts on.

How often: 3 of 3 at 0918763, 0 of 2 on c2a63df; `control` passes.

**Mended.** The wait ends with the slack that the latency leaves ([ledger](../ledger.md)).
