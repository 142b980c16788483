# Upgrading an only server from 0.3.0 lost frames

**Found by** an independent check of upgrades.

**Showed.** With one source, no relay and one edge, each of 25 upgrades cost two or three frames.

**Cause.** 0.3.0 hands over no lead, so the new program waited 1.2 s, as after a restart.

**Fix.** That of [the cut to another encoder](upgrade-from-last-release-cuts-encoder.md). No frame was lost.

**Test.** The script of this name, which needs 0.3.0's program.
