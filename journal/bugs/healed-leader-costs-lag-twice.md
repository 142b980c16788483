# A leader that came back from a cut still made its lagging successor skip the whole lag

**Found** by an independent check, whose report follows. `tests/cases/sources/healed-leader-costs-lag-twice.py` showed it.

**Promise.** docs/redundancy.md, Two leaders meet: "If its input lags, they pause for the difference". NEW-38 (at most 12 frames). A hole in a7ff052's fix of woken-leader-costs-seconds.

**How it shows.** One encoder that states no lengths (ffmpeg's default), the standby's input 4 s behind. The leader is cut off for 3.4 s. The standby leads from 242, waits 4 s for its input, and at its first picture
logs "leading from frame 376: a node holds a newer record". Edges pause for the lag **and then lose 113 to 131 pictures** that the standby has: about 8 s dark for a cut of 3 s. The gap is logged.

**Cause**, by reading. Nodes object with the old epoch every 50 ms (`Succession::tick`), so one beacon that fails `count_alike` (handover.cpp) is enough. When the first own frame is open but not closed, `catches_up_by` is reset, so the beacon has a landmark
with the standby's own (4 s later) capture, while `stamp_at_zero` is still the old leader's (publisher.cpp sets it only in `close_frame`). `stamp_of_last_number` is then off by the lag. With no stated lengths a frame is open for a whole period.

**How often.** 2 of 10 worlds in the script, 1 of 2 by hand, and once in a random run with stated lengths. `control` (the leader stays cut off) passes.

**Fix.** The rule in [lagging-takeover-rtp-jumps](lagging-takeover-rtp-jumps.md): an epoch that starts behind makes no landmark until it has signed a picture, so a beacon never mixes two sources' times.

**Test.** `InputsApart.NoBeaconMixesTheOldLeadersTimesWithItsOwn`, which failed at 4 s without the fix.

**Cost.** Spares for such an epoch can begin one beacon later. A stamp in each landmark would have done too, but changes a stored record.

**Left.** 11 of 130 of the script's worlds still lose 86 to 88 pictures, which are logged. The standby opens no second epoch in those that were read. As the cut heals, the old leader's last dozen frames reach the edge
in time. The edge plays them, which gives up all the numbers before, and then waits for the standby's input to pass them. An edge should not leap to an earlier epoch's frame over numbers that a waiting leader
(`unseen_since`) has yet to send.

**Second fix.** That rule, in `Playout::leaps_waiting_leader`: while the leader waits and has input, an edge takes no frame of an earlier epoch that lies beyond both a hole and that leader's count.
None of 50 of the script's worlds lost a picture.

**Test.** `PlayoutTest.AnOldLeadersLastFramesLeapNothingThatAWaitingOneIsYetToSend` fails without it. Whole nodes in virtual time did not show the bug, in 72 ways of healing the cut.

**Cost.** If the waiting leader dies too, those last frames are lost with the ones before them.
