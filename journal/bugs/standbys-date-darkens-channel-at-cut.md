# standbys-date-darkens-channel-at-cut

**Found** by an independent check of what clients send and get back, on real processes of `4bfc606f`.

**How it showed.** The standby's date is 1.5 s behind the leader's, which no node warns of. A site's channel is switched, and the leader dies just
after the cut. The feed's own output loses nothing. The standby dates its frames before the switch, so the channel goes dark, with no gap logged.
Right outcome: a wrong date moves no frame, a takeover costs at most 12, and a switch that was made holds. `control` gives both sources the same date.

**Seen.** 2 of 2 runs: the feed's own output got 282 frames and the channel 245, with no gap, stall or date warning logged. Control (equal dates):
282. In a longer run, two such takeovers cost all four hosts 47 and 62 frames. The takeover back, where the date steps forward, made all four cut at a
picture that is no keyframe (once). docs/feeds.md asks for agreeing dates only for RTP stamps.

**Cause (by reading).** A new leader signs its own date at once (`Publisher::utc_offset`, src/core/source/publisher.cpp); `SourceDate::choose` accepts
2 s of difference in silence. So `capture_utc` steps back, and `Switcher::slot_of` (src/core/egress/switcher.cpp) finds no turn for frames of the feed
that is already on. A turn that has begun should hold by frame order, or the new leader should carry the feed's date on.

**Fix.** The turn that is on also takes frames that are dated up to 5 s before its time. The cut at no keyframe after a step forward was not looked
into.

**Tests.** `tests/cases/record/standbys-date-darkens-channel-at-cut.py`, and `Switcher.ATurnHoldsWhenTheDateStepsALittleBack`.
