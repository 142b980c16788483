# A standby's own dropout hid what a takeover skipped

**Found** by an independent check, whose report follows. `tests/cases/sources/standby-dropout-hides-shared-encoder.py` showed it.

91 pictures are skipped, and 2 are logged as gaps. The standby held 75 of them.
Promise: FRAME-5; docs/redundancy.md (an input up to 6 s ahead: frames leave 4% faster). Of the README's known class "a takeover between inputs that are seconds apart",
but by a trigger that no open case has.
Shows: one encoder, standby 3 s ahead. Its RTP input drops out for 2.5 s, and the leader stalls or dies while the feed is within that hole. Edges leap from picture 418 to 510.
Cause (by reading): shadow.cpp:106-109. past_input_.spans() is true across a hole in our own input, so a picture that we never got counts as "other bytes at the
same stamp". The standby cuts in as another encoder (handover.cpp, start_after_gap), and numbers by time, not by stamps. compare_with_past has the same mistake for a hole in the feed.
How often: 3 of 3 now, 2 of 2 before. Control (no dropout) passes.

**Fix.** The rule in [cut-picture-hides-shared-encoder](cut-picture-hides-shared-encoder.md): in a hole there is nothing to compare with.

**Test.** `ShadowAcrossLag.AHoleTellsNoEncodersApart` fails without the fix, for a hole on either side. In the script all 90 skipped pictures are logged.

**Left.** They are still skipped, though the standby holds 75 of them. With no twin among the feed's last frames it cuts in at a keyframe, as a standby does that started less than the difference ago.
