# A restarted node played by a saved clock that was seconds wrong

Found while rerunning `restart-behind-upload` and `everything-restarts`, which an independent check of the core wrote for slow restarts. Edges played 25 ms to 1.1 s off,
and the source, outvoted by its restarted relays, took its own oscillator to have jumped.

**Cause.** A process trusted its saved estimate if the boot's name was the same and the date agreed with the oscillator. A machine that is restored from a snapshot passes
both, since its date and oscillator lose the same time. So do these scripts' reboots.

**Fix.** A saved estimate locks only once a sure peer bears it out within 6 ms: at an end of the bracket that had no queue, or by a new path's own offset.
Two saved estimates do not confirm each other, since their machines may have been stopped together. It costs a restarted process a round trip or two.

**Tests.** `FeedClockTest.ASavedEstimateFromAnOscillatorThatHasLostTimeIsNeverPlayedBy`. The test that a saved estimate locks before any packet has come demanded the bug.
It now has the same three cases on a route where nothing else could lock the edge in time.

## The slow restarts are still open

On a machine with a load of over 100, 7 of the script's 30 restarts took over 2 s, the slowest 2.8 s, with 7.5 ms of skew. That is one run.

Each round trip goes through the queue, and the link and the first exchange take two. The proof that one direction is clear then took 0.25 to 1.0 s in 25 simulated reboots.
The longer ones waited for the edge's own catch-up to drain from that direction. Taking no feed until the lock was worse: with 20 Mbps and 300 ms, 39 of 100 took over 2 s against 3.
A shorter proof is what [played 20 to 40 ms wrong](old-queue-hides-new-route.md).
