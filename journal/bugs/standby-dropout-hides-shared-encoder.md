# A standby's own dropout hides what a takeover skips (open)

**Found** by an independent check, whose report follows. **No fix has been tried.** `cases/standby-dropout-hides-shared-encoder.py` shows it, as an expected failure.

91 pictures are skipped, and 2 are logged as gaps. The standby held 75 of them.
Promise: FRAME-5; docs/redundancy.md (an input up to 6 s ahead: frames leave 4% faster). Of the README's known class "a takeover between inputs that are seconds apart",
but by a trigger that no open case has.
Shows: one encoder, standby 3 s ahead. Its RTP input drops out for 2.5 s, and the leader stalls or dies while the feed is within that hole. Edges leap from picture 418 to 510.
Cause (by reading): shadow.cpp:106-109. past_input_.spans() is true across a hole in our own input, so a picture that we never got counts as "other bytes at the
same stamp". The standby cuts in as another encoder (handover.cpp, start_after_gap), and numbers by time, not by stamps. compare_with_past has the same mistake for a hole in the feed.
How often: 3 of 3 now, 2 of 2 before. Control (no dropout) passes.
