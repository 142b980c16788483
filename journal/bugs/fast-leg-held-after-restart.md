# A slower leg's stall held the faster one back after a restart

**Found** by an independent check, whose report follows. `tests/cases/inputs/fast-leg-held-after-restart.py` shows it.

New with 4982da5: after an encoder's restart, a working faster leg passes for behind and every site is dark for 7 s, if the slower leg had stalled once while it was on air and then does not come back.

**Promise.** docs/inputs-outputs.md, Two legs: the source changes after 300 ms of silence, and goes on across a restart of the encoder. FRAME-5: the lost pictures are in no gap either.

**How it shows.** The faster leg goes out, and one that is 2 s behind takes over. That one's path stalls for 0.7 s and loses nothing. The encoder restarts with its stamps from the beginning, and only the faster leg returns. Its first 211 pictures are dropped (181 by the script, which allows a second), with 0 or 1 logged. A slower leg that always comes in lumps of 0.7 s does the same.

**Cause,** by reading. The stall sets `Kinship::broke_at`, so `Trail::step_to` marks a seam in the old run, where the encoder did not restart. `Trail::lies_before` then gives a copy `room = kMemory` there, so every picture of the new run whose stamp is lower than that step's counts as behind, although that leg's own stamps have gone back since the step passed.

**How often.** 3 of 3, and 3 of 3 with lumps. The control, without the stall, passes. The last release passes, 3 of 3.

**Fix.** The cause was as reported. A stall, at which the stamps run on, still marks a seam, since a new run may have come just as far as the old. But that run can be no older than the stall, so the seam has only that much room.
And once the leg has made up the time, which it cannot after a restart, the seam is taken away (`Trail::close_stall`).

**Tests.** `Copies.LumpsOfTheSlowerDoNotHoldBackTheFasterOnesNewRun` and `Copies.NorDoesAStallThatItNeverMakesUp` fail without it. The script misses no picture.

**Simulated,** together with [stalled-slow-leg-repeats-after-restart](stalled-slow-leg-repeats-after-restart.md), by generators that were not kept.

| runs | that repeat, before | after | that play over one picture fewer | more |
| --- | --- | --- | --- | --- |
| 2,000 restarts in an outage of the faster leg | 0 | 0 | 1 | 2 |
| 2,000 such, with a stall or lumps on one leg | 8 | 7 | 10 | 21 |
| 1,447 with random outages and stalls (of 3,000, when time ran out) | 0 | 0 | 4 | 4 |

**Cost.** Those play up to 209 pictures fewer. In the three that were looked at, the source now leaps to the faster leg when that returns, where it used to stay on the slower.
One of the 7 is new, and repeats 260 pictures: an old run of 0.5 s, a pause of 65 ms and the same stamps again. By reading, its stamps keep time to within 500 ms, and only a false seam had covered it.

**What failed.** Measuring the stall from the trail's last step made it too long when the leg stalled just as it took over. It is now the leg's own time away.

**Left.** The other 6 repeated before too. None of the 7 is shown on the real programs, and those 6 are not traced.
