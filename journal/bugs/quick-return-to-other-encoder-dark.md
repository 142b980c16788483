# With two encoders, a quick return of the lead darkened every site for their stamps' difference

**Found** by an independent check, whose report follows. `tests/cases/sources/quick-return-to-other-encoder-dark.py` showed it.

New with the change (531996e): with two encoders, if the lead goes back soon after a takeover, every site is dark for as long as the encoders' stamps differ (up to 10 s), plus a keyframe's wait.

Promise: SOURCE-4 / docs/redundancy.md ("A standby with another encoder takes over: a gap until its next keyframe"); docs/promises.md `cut-over`.

How it shows: two encoders count their stamps from one value, as two ffmpegs do; the standby's was started 4 s earlier. The leader stalls for 1 s, the standby takes over, and is killed 2 s later.
The first source logs that it leads after 0.3 s, and then sends nothing: **dark for 5.0 s. Before the change 0.07 s.** With 8 s between the encoders and a 2 s cut of the leader: 9.1 s (before: no pause).
It is what is left of later-encoder-takes-over-late: that is mended only once the offset has passed since the cut-over. (8 s apart, after a 2 s stall or input dropout, it was dark before too.)

Cause (by reading): `has_shared_encoder_` is set by the source's own past pictures, and `is_told_apart()` stays false until our stamps reach the span of the other encoder's, which takes the whole offset. So `start_after_gap`
sets `published`. New: `Shadow::lag` now drops twins from before the cut-over, so `longest_lag` becomes 10 s instead of 3 s, and `is_behind_by_stamps` makes the leader wait for stamps that are another encoder's.
The source could know better: it made the feed before that cut-over, so its input cannot be behind it.

How often: every run. Control: the kill comes 7 s after the stall.

**Fix.** The fix of [later-encoder-takes-over-late](later-encoder-takes-over-late.md) took the false proof away, but the first source still waited for its stamps to reach the other's first picture.
Having made the feed does not rule a lag out: a fresh standby with the same encoder on a faster path leaps ahead too. But that one leaves numbers for all that its stamps leap over, and one that has
told the encoders apart does not. The first source now reads that from the numbers (`PastPictures::was_cut_over_from_own`).

**Test.** `Takeover.TheFirstEncoderComesBackAtAKeyframeSoonAfterACutOverToAnEarlierOne` fails without the fix at 4 and 8 s. The script is dark for 0.06 s.

**Left.** If the standby had run for less than the difference, neither source can know, and the first still waits.
