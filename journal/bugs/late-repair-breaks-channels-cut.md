# late-repair-breaks-channels-cut

**Found** by an independent check of what clients send and get back, on real processes of `4bfc606f`.

**How it showed.** Two feeds with a latency of 500 ms cross lossy paths to two sites of two hosts each. Their channels are switched twelve times.
Nothing fails. Near some cuts a frame of the new feed is repaired after the next one has come, and in time to be played. The host takes that for a
hole: its channel drops the old feed's last frames, it logs a missed cut, and its RTP numbers leap away from its twin's. Right outcome: a host that
has every frame of both feeds plays the old one up to the new one's keyframe, and its RTP numbers run on. Only cuts are judged around which the feeds'
own outputs at that host got every frame. `control` has the default latency, at which repairs end sooner.

**Seen.** In 3 of 3 runs. On a quiet machine, 8 of 48 cuts went wrong at a host whose own feed outputs got every frame: the channel dropped 72 frames
(up to 13 a cut, no `gap`), RTP numbers leapt at 3 cuts, and twins' headers differed in 2,369 frames. Control (1.2 s): 0 of 48. The
host was up and lost no frame.

**Cause (by reading; logs agree).** `Playout::next_cues` (src/core/feed/playout.cpp) cues all whole frames due within 200 ms, past holes that are
still being repaired. `Switcher::foresee` (src/core/egress/switcher.cpp) assumes order: it sets `has_hole` for good, and ignores the repaired frame as
a repeat. So `first` is never set, the old feed is `kUnsure`, and the cut is `kJoins`. Any repair in the last 200 ms should do it. A hole is one only
once its deadline has passed.

**Fix.** Frames that are cued beyond a missing one wait. It is a hole only once a later frame is due.

**Tests.** `tests/cases/record/late-repair-breaks-channels-cut.py`, and `Switcher.AFrameThatIsRepairedInTimeIsNoHole`.
