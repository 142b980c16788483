# slate-outstays-unflagged-feed

**Found** by an independent check of the connectors, on real processes of `4bfc606f`.

**How it showed.** A scrambled feed, whose muxer sets no random-access flag, has a slate. Its input drops out for 1.5 s. Right outcome: the source has
never seen a keyframe in this feed, so it does not wait for one, and the match is back within 5 s. With `control` the muxer flags the keyframes.

**Seen.** A dropout of 45 pictures costs every site 944 or 945 (3 of 3). With the flag, 60 (2 of 2).

**Cause (by reading).** `LegChooser::start_beside_working` (src/core/input/leg_chooser.cpp) waits `kLongestWaitForKeyframe` from `heard_since_`, which
each silence resets, even if the leg had already run for 40 s with no keyframe.

**Fix.** The slate has left the legs ([slate-at-the-leader.md](../slate-at-the-leader.md)). The wait for a keyframe counts the time for which the input has run without one, which no pause resets.

**Test.** `tests/cases/inputs/slate-outstays-unflagged-feed.py` shows it.
