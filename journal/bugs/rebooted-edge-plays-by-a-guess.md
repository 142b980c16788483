# An edge that rebooted onto a slower line played by a guess

Found by an independent reading of the limits, which showed that playing was a choice.

**Showed.** After a reboot behind an upload, or on a longer route, an edge stated an error of over 8 ms and played up to 60 ms off.

**Cause.** Two judgements could lock a clock: that one direction is clear (`Bracket`), and that a longer route is even (`PeerClock::find_route`).

**Fix, cost and wrong turns.** See [no lock by a guess](../no-lock-by-a-guess.md).

**Tests.** `FeedClockTest.NoEdgeLocksByAGuessAndEachLocksOnceItsLineIsClear`, whose earlier form demanded an error of over a frame;
`Restart.AnEdgeThatRebootsBehindAnUploadOnALongerRoutePlaysOnlyOnceItKnowsTheTime`; and the script of this name.
