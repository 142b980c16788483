# An encoder's restart in a break hid most of what a frozen source had lost

**Found by** `Record.BillsEachMatchAndNoBreakWhileTheSourcesAreAway`, in seed 4.

**Showed.** The only source froze in one match and thawed in the next. Each site lacked about 600 frames, and had 198 missed and nothing unrecorded.

**Cause.** An edge counts no more frames than the stream's time stamps leave room for. The encoder had been started afresh, and its new stamps lay 8 s after the old ones by chance.

**Fix.** Stamps say nothing across a time off air, so such a gap is counted by the time that was due.
The first attempt went by the new source's numbers instead. Those of a source that had been frozen are far too few, and seeds 19, 30, 39 and 85 failed.

**Test.** That seed.
