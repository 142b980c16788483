# With sound alone, the healing of a cut skipped the standby's lag

**Found** by an independent check, whose report follows. `tests/cases/sound/sound-heal-skips-lag.py` showed it.

New with [stamps for sound](sound-standby-behind-repeats.md): in a feed of sound alone, the healing of a cut skips the standby's whole lag and a second more (before: 0 lost, 6 pieces repeated).
Promise: docs/redundancy.md, "Two leaders meet ... If its input lags, they pause for the difference"; SOURCE-3 (MP2 loses 39 frames).
Shows: leader cut off, the lagging standby leads, edges play on whole. The cut heals; the standby logs "a node holds a newer record" and edges
skip 2.84 s (lag 2 s), 1.9 s (lag 1 s; AAC, MP2, Opus), 1.6 s (lag 0.6 s). The gap is logged. The same with pictures loses nothing.
Cause: count_alike (handover.cpp:313) is false without a picture period, which sound never has, so handle_conflict (source.cpp:166) goes on
to line 192. Now that beacons of sound have stamps, it sets published_by_rival_, and the standby passes over all that the cut-off source had, plus kMostStray.
How often: script 2 of 2 at 2fc17ad; 8 of 8 other runs on an earlier form of the two-muxer commit. Control passes.

**Fix.** The cause was as reported. The intake now keeps the usual step of sound, by the rule for pictures (`Intake::sound_period`), and `count_alike` goes by it. Lumps differ in length, so the counts agree if the stamps are within half a frame of the numbers.

**Test.** `SoundBehind.TheHealingOfASplitCostsNeitherSideAnything` has an edge on each side of the split, and fails for both without the fix.
The script loses nothing, nor do six variants with AAC, AC-3, MP2 and Opus at lags of 0.6 to 4 s (one run each).

**Left, by reading.** Sound whose frames keep to no period, or whose lumps stray by half of one over the lag, still skips, and logs it.
