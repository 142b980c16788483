# The wait for a new source's first keyframe was in no column

**Found** by seed 33 of `Record.BillsEachMatchAndNoBreakWhileTheSourcesAreAway`: both sources come back late for a match, and 19 frames are neither missed nor unrecorded.

**Cause.** Once the input has stopped, an edge counts no frames by time, except where it hears nobody and the feed is due back. When the new source was heard, the stall's cause became "the source restarted or changed",
which was not such a case, until a keyframe came. The first guess, that the sources took 0.8 s to settle, was wrong: they took 0.3 s.

**Fix.** That cause shows that the input is back, since a source without any says so. It holds after a dropout as after a break.

**Tests.** The seed, and `OwnEntriesTest.TheWaitForANewSourcesKeyframeIsMissedThoughTheLastOneHadNoInput`.
