# A feed's removal bills an SRT decoder's lost tail as played

**Found** by an independent check, whose report follows. `tests/cases/account/dropped-feed-srt-tail-counts-as-played.py` shows it.

When a reload takes a whole feed away from an edge, its SRT decoders still lose a latency's worth of frames that the report counts as played and no log names.

**Promise.** docs/inputs-outputs.md: "An SRT output that a reload changes or takes away stays connected for its latency". docs/promises.md, `report`. The known issues admit this only for a stop.

**How it shows.** With `latency=2000` the decoder got 237 frames, and its row has 297 played and 0 missed. If the reload takes only the output away, it is 297 and 298.

**Cause** (by reading). `FeedEnds::remove_all_but` destroys the feed's `Outputs`, whose `end()` takes that for a stop and calls `hurry()`. It runs on a helper thread, so waiting would hold nothing up.

**How often.** 3 of 3. The last release has it too: 528e1a1 did not bring it in, but misses this way of taking an output away.

No fix has been tried.

**The count is mended**, as in [srt-tail-counts-as-played](srt-tail-counts-as-played.md): the tail is unrecorded. The decoder still loses it, as at a stop.
