# A stream with no keyframes is dark for 30 s after a restart at the other source

**Found** by an independent check, whose report follows. `tests/cases/sources/restart-without-keyframes-dark.py` shows it.

With a stream that shows no keyframes, such as a scrambled one, a source that restarts and goes on from the other source's epoch keeps every site dark for 30 s, where the last release lost 5 frames.

**Promise.** docs/promises.md, `recovery`, and "What is owed": frames are owed from 2 s after one source is back. docs/redundancy.md has such a source wait for "its next keyframe", but this stream has none, and the encoder is the same.
`FrameTraits::lacks_keyframes` names scrambled streams as the reason for the 30 s rule.

**How it shows.** Both sources get one encoder. Both are killed and the standby starts first: oslo is dark for 30 s. It is the same when all nodes restart while the standby leads (`all`), as for an upgrade.
It shows with x264's `keyint=infinite`, and with an ordinary clip whose video packets are marked as scrambled and filled with noise. The gap is logged and billed.

**Cause** (by reading). d9c2ef1 brought it in. `Source::may_change_encoder` now asks for a keyframe whenever no bytes were compared. `Intake` sets `lacks_keyframes` only after it has itself seen 30 s without one, and a restart sets that count to 0.
The feed had shown for long that it has no keyframes. If the last source's frames or beacon say so, no keyframe need be awaited.

**How often.** 3 of 3 (one of them scrambled), and 2 of 2 for a restart of all nodes. The control passes. The last release passes 3 of 3; with `all` it lacked 3.9 s on a busy machine, against 26.4 s now.

**Weighed, and not built.** The source would have to learn from the beacon that the feed has no keyframes, which changes the wire and what nodes store.
The [fix that brought it](locked-encoder-cuts-in-without-keyframe.md) stays: that bug gave decoders wrong pictures, and a stream with neither keyframes nor random-access flags is rare.

**Mended** with [the move onto the ledger](../source-on-the-ledger.md). The beacon says that the feed has no keyframes, and a source stores that.
