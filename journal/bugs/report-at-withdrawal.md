# report-at-withdrawal

**Found** by an independent check of `f0c82e3`. Its case: On a clean network, `lockstep withdraw` takes the feed from four sites, 2.5 s apart. A fifth keeps it. The operator asks for the as-run report 25 s after the last withdrawal. Right outcome: the report counts the frames that each site's decoder got, up to its last, within 3 frames. That holds from the source's record alone, as well as with the edges' records added. Control: nothing is withdrawn.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/account/report-at-withdrawal.py` passes from there on. Its cause and its test were not written down for this bug alone; [one-account.md](../one-account.md) tells of that part of the work.

Traced afterwards, from the code and the journal:

- **Cause.** Servers took no message about a feed from an edge whose right had ended, so its last entries never came.
- **Fix.** They take its reports for 5 s more (`host_messages.cpp`).
- **Test.** `FeedsTest.TheSourceLearnsOfEveryFrameThatASitePlayedBeforeItsRightEnded`, written after an audit of these entries found none. It fails when the fix is taken out.
