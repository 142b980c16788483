# A standby whose encoder was started earlier had the difference logged as a gap

**Found** by an independent check, whose report follows. `tests/cases/sources/earlier-encoder-logs-false-gap.py` showed it.

New with the change (531996e): with two encoders, one takeover makes every site log up to 10 s of frames as lost that never existed.

Promise: `gap log` (docs/promises.md), FRAME-5; docs/redundancy.md "A standby with another encoder takes over: a gap until its next keyframe".

How it shows: two encoders count their stamps from one value, as two ffmpegs do, and the standby's was started 9 s earlier. Clean paths, default settings, one kill of the leader.
The edge is dark for 0.27 s (8 frames) and logs **277** frames as gaps. Before the change it logs 8. With a standby that restarted 3 s before the kill, 4 s is enough: 1 lost, 121 logged (before: 2).

Cause (by reading): handover.cpp `start_after_gap` now counts by stamps even when `needs_keyframe`, if `Shadow::may_be_far_ahead()`. That is true whenever the oldest picture in the intake
(6.7 s deep) is 0 to 10 s ahead of the feed's newest stamp. So it holds for ever for an encoder that is 6.7 to 10 s ahead, although the standby has had all the time needed to see other bytes at the feed's stamps:
`spans()` only tests pictures as they arrive, so an input that is ahead is never told apart. Keeping hashes of the own input's last 10 s would tell.

How often: every run. Control: 12 s earlier, 8 logged.

**Fix.** As the report says. A source keeps hashes of its own last 12 s of pictures, and the feed's are compared with those as they come. Other bytes at the same stamps tell the encoders apart, and
then stamps count nothing.

**Test.** `Takeover.AnEncoderThatWasStartedEarlierHasNoMoreLoggedThanFitsInThePause` fails without the fix at 7, 9 and 10 s, with 360 to 510 frames logged for 10.

**Cost.** One more hash of each picture at a source.

**Left.** A standby that has run for less than the difference has no bytes to compare, and still logs it. Logging nothing there was [the bug before](fresh-standby-ahead-skips-unlogged.md).
