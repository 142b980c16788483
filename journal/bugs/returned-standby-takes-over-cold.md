# A standby that a plan put in another's place took over cold

**Found by.** An independent check of the [standing seats](../standing-seats.md), on real processes.

**How it showed.** Twelve seconds after the plan, the leader's death cost 50 to 60 frames, in four runs of five.

**Cause.** By reading, and by the lack of spares: the leader was still fenced. It had made a roll just as the old source left, which never confirmed it, so it could make no other. It dismissed a source that had left only while *no* source was in touch.

**Fix.** A fenced holder dismisses each source that the plan has taken off the feed and that is itself out of touch.

**Test.** The script `lease/returned-standby-takes-over-cold`, which failed twice in two runs before, and passed three times in three.
