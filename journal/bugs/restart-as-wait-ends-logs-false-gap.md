# A waiting leader that restarted as its input caught up had its whole lag logged as a gap

**Found** by an independent check of the fix of [restart-while-behind-logs-false-gap](restart-while-behind-logs-false-gap.md), which moved the moment of the restart.
`tests/cases/sources/restart-as-wait-ends-logs-false-gap.py` shows it.

**How it showed.** One encoder, and the standby's input is 4 s behind. The leader is killed, and the standby restarts 3.6 to 4 s later. 29 pictures were not played, and 116 were logged as gaps.
With 8 s it was 29 and 240.

**Cause.** By then the standby has taken over and is waiting for its input, and such an epoch signs no landmark. After the restart the input has just passed the last picture, so it is not
behind by its stamps either, and those are too far from the clock to be trusted. The pictures were counted by the time that had passed, which includes the lag.

**Fix.** The last beacon shows that its source stood waiting at that picture. Its successor goes on as that one would have, and counts by stamps that are up to the longest lag behind.

**Test.** `InputsApart.ALeaderThatRestartsAsItsWaitEndsHasOnlyWhatIsLostLogged`, with the source down for 0, 2 and 7 s, fails without the fix in all nine runs, by 141 to 400 frames.
The script now loses 30 pictures and logs 30.

**Cost.** None measured: the script loses 29 or 30 pictures with and without it. By reading: a source that was waiting for what is in fact another encoder's stamp, and then restarts,
now logs too few by the difference between the encoders. The beacon does not say whether bytes or only stamps led to the wait.

**Left.** If the standby restarts before it has taken over, and its input also loses the pictures around the dead leader's landmark, nothing shows that the encoder is the same.
With 0.6 s of input lost, 30 pictures were not played and 150 were logged.
