# A match lost to a frozen source is counted twice in `frames_missed`

**Found** by an independent check, whose report follows. `tests/cases/account/frozen-source-counts-loss-twice.py` shows it.

**Promise.** docs/operations.md: `frames_missed` is the frames that no host played, and nothing is counted twice.

**Shows.** The only source is paused in the break, and goes on 3 s after the next match. The encoder made 570 frames meanwhile. The report has 985 to 1,019 missed for a site with the right to the feed,
and the wall 1,021. If the source is stopped and started instead: 454. If frames play again after the thaw, the count is right.

**Cause.** The edge tells the match as `stalled` (450 frames by time). After the thaw it learns of 570 numbered frames, and no frame follows. Its `gap` entry for them is dated straight
after the last played frame, in the break (seen in the record). By reading, that is `GapTimer::count`'s branch "the pause came after them" (src/core/telemetry/gap_timer.cpp), which tests `!blind`
and not the new `blind_again`. `Accountant::parts_of` (account.cpp) then adds all stalls after that gap's end as further gaps.

**How often.** Every run.

**Fix.** The reading was right. Numbers that cover the times in which the feed was due back are now dated in those times, each taking as many as it holds, and the last one the rest.
With frames after the thaw the count had been right, but the gap was dated just before them, and so outside the match if the freeze lasted long. That is mended too.

**Test.** `OwnEntriesTest.NumbersThatComeAfterMissedMatchesAreDatedInThoseMatches`.

**Cost.** None in frames.
