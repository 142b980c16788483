# After a takeover, every site played over 100 ms early for minutes

**Found** by an independent check, whose report follows. `tests/cases/inputs/returning-leg-plays-early.py` showed it.

After a takeover, every site plays over 100 ms early for about two minutes, with all inputs whole again.

Promise: B3, CLOCK-1, CLOCK-2 (capture is smoothed by at most 50 ms); IO-9 (frames are *later*, and only while the faster leg is down).
The README's known issue is for frames "around a change of leader" with lag, dropouts and new routes together. This lasts for minutes, with legs inside
the documented 150 ms (RTP beside default SRT is 120 ms).

How it shows: two sources, two legs each, the second 120 ms behind. The standby's fast leg is down when the leader dies (two ordinary faults, 5 s apart). The leg returns.
From then on frames leave at 1,200 - 120 ms after their first byte reached either source, and recover by 1 ms a second: 113 ms early at 25 s, 103 at 35 s, 93 at 45 s.
Repair time shrinks by as much. Any standby input that is late for a few seconds around a takeover should do the same, up to kMostLag, 200 ms. (Probably seen once
with single SRT legs on an overloaded host: a step to 168 ms early, 12 s after a takeover.)

Cause (by reading): `Source::take_lead` (src/core/source/source.cpp:421, `handover.capture_offset = *zero - own_zero`) takes the passing lag for a lasting difference of the two inputs.
`Publisher::open_frame` (publisher.cpp:238) then adds that negative offset to every frame, and sheds it by 1 ms a second, even when its own arrivals step earlier.
A step of the input towards earlier should use up a negative offset first.

How often: every run. Control: 0 ms early.

**Fix.** The reading was right. An offset that makes up for a late input never puts a picture earlier, by its stamp, than the feed's last 10 s of pictures were. What would is taken off the offset at once
(`Publisher::shed_offset`). That also holds if the leg came back just before the takeover, or if the other source stays dead, when nothing was shed at all.

**Tests.** `SlowLeg.ASuccessorWhoseFasterLegReturnsPlaysNothingEarly` and `NorDoesOneWhoseLegReturnedJustBefore` fail without the fix at 60, 120 and 190 ms. The script has 0 ms, from 112.

**Cost.** An encoder whose own delay falls looks the same. If that happens in a split, the side with the later input moves towards its own times, by the inputs' difference at most.

**Left.** A feed without picture stamps sheds the offset by 1 ms a second, as before.

Since then, [sound alone has stamps too](sound-standby-behind-repeats.md), and [a step in the stamps](stamp-step-moves-playout.md) no longer passes for a faster input.
