# With two frame rates, a split's end logs too many gaps

**Found** by an independent check, whose report follows. `tests/cases/sources/two-frame-rates-false-gap.py` shows it.

With two encoders of different frame rates, the end of a split makes edges log far more frames as gaps than they lost.

**Promise.** `gap log` in docs/promises.md (FRAME-5). Only the log is wrong; whether the as-run report counts them too was not checked.

**How it shows.** The leader's encoder makes 60 pictures a second and the standby's 25. After a split of 10 s, an edge that was dark for 7 frames' time logs 61. In a load run, edges that had played
the slower encoder logged 340 for 49 frames' time, and 277 for 13. With 60 on both sides the log is exact.

**Cause** (by reading, not traced). The two sides' frame numbers run apart at different rates during the split. At the merge the edge logs the whole leap in numbers (`Playout::account_until`), since
`is_next_picture` spares only a leap within one encoder. Across encoders the count should be limited by the time between the two frames.

**How often.** Every run; 5 of 6 healings in the load run. The last release has it too (64 for 12).

No fix has been tried in code. The edge also logs the leap by the new epoch's beacon, before it has any frame by which to tell that the encoder is another, so a limit in `account_until` alone would not do.

**Mended** with [the move onto the ledger](../source-on-the-ledger.md). Between two epochs an edge logs no more numbers than the time has room for.
