# With two muxers, a takeover breaks HLS though no frame is lost

**Found** by an independent check, whose report follows. **No fix has been tried.** `tests/cases/viewers/two-muxers-break-hls.py` shows it, as an expected failure.

Older than the day's changes: with two muxers, a takeover in which the edge misses no frame still breaks HLS: a GAP, a DISCONTINUITY, sequence numbers up by 100,000, and the earlier segments unlisted.
Promise: VIEW-8, "A takeover with the same encoder is unseen in HLS". The new paragraph in docs/redundancy.md lists what two muxers cost, and names neither HLS nor the jump of RTP numbers.
Shows: the whole group in which the leader died (2 s) is in no listed segment. Before, the edge logged 49 frames as a gap; now nothing in its gap log shows the hole.
Cause (likely, not confirmed): numbering is matched by fingerprint (is_same_frame, marker.cpp), which another muxer's frames do not share, so Marker starts a new count of segments.
How often: script 2 of 2 at 2fc17ad; 4 of 4 other runs had the discontinuity. Control passes.

## The fix

- **Cause.** As guessed. The standby matched none of the leader's numbers, so it left them 100,000 behind and waited for a keyframe.
- **Fix.** If its first frame has the very next picture, the new leader goes on from the last frame's signed marks. It ends that segment at a discontinuity, which HLS asks for
  where counters jump, and opens the next at once under a name of its own. RTP numbers still jump, since the other source may be playing other bytes beyond a split.
- **Three more, found on the way.**
  - With no takeover at all, the follower's own numbers made the leader jump, in 3 of 4 real runs, and in 0 of 4 after. Unsigned numbers for a picture that the leader has had now move nothing.
  - An edge that changed over exactly a part later than its twin gave a longer segment the same name. That segment is now a gap there.
  - A standby that was 8 s behind published 385 pictures again, which edges dropped. It now knows them by their content.
- **Tests.** `TwoMuxersOfOneEncoder.TheLeadersDeathCostsHlsNoPicture`, `TwoSources.AnotherMuxersBytesShareNoNameWhereverAnEdgeChangesOver` and `AnotherMuxersNumbersMoveALeadersOnlyIfTheyWereSigned`
  fail without their fixes. The case passes.
- **What failed.** Going by `Shadow::is_remuxed()` alone. It is also true of one muxer in `splits` 7400072, where segments then had two numbers. So the last frame must itself be counted otherwise.
- **Left.** No player was tried on a segment that follows a discontinuity with no keyframe. A takeover that loses a picture still starts the playlist afresh.
