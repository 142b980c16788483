# A restarted twin stepped back, and aired a frame under a slate

**Found by** an independent record of 32 faults and 31 commands, at a load average of over 100. It was seen once, with no control.

**How it showed.** A twin was down across a cut. Just after its restart, the channel's RTP number stepped back by 2,232. That frame was the match's, 0.25 s after the edge had logged that the slate was on. One source had been cut off at the command.

**Cause,** from the record. The frame was the cut-off leader's, which had just come back with its last second still in time.

- `SlateGate` counted from when the edge heard of the command. The restarted edge heard 4 s late, so it took the frame for one from before the command.
- The channel took its twin's lead, -8,581, which fits the new leader's count. That count had leapt by about 2,770 at the takeover. The old leader's 14,901 so became 6,320, after 8,550.

**Fix,** for the slate. An edge that hears of `slate on` within 3 s of being down, frozen or out of touch also goes by the command's date. It bars the match from a second after that,
and gives up such frames as it already holds. Other edges ignore the date, so a wrong one cannot cost every site the second before a slate.

**Tests.** `RandomSlates.AnEdgeThatMissedSlateOnShowsNoMatch` has whole nodes in virtual time. Without the fix 3 of its 40 worlds show the match: two after a freeze, and one after a restart, which also needed [another mend](seen-slate-opens-gate-to-other-source.md).
Also `SlateGate.OnlyAnEdgeThatWasAwayGoesByTheCommandsDate`. An independent check of the core showed it on real processes, 3 times of 3, with `restarted-edge-airs-match-under-slate.py`.
Three restarted edges aired 14, 72 and 67 pictures, and now air none. 0.3.0 has it too.

**Cost,** by reading. If the command's date is behind, or its vote takes over a second, an edge that has just come back skips up to the latency of the match before the slate.
One that restarts with a `slate on` that has since ended plays no match until it hears so.

**Left.** An edge that gets frames before the log plays those that fall due until it hears. The step back can no longer come by this frame, but with no slate it still can:
a twin's word does not say whose count its lead fits, and to add that changes the protocol. `ChannelTwins.DISABLED_OneThatRestartsOntoAnOldLeadersFramesDoesNotStepBack` shows it.
