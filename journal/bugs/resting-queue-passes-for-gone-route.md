# A resting queue passed for a route that had gone

**Found** by an independent check, whose report follows. `tests/cases/clocks/resting-queue-passes-for-gone-route.py` shows it.

W (timing), NEW WITH THE CHANGE (44c75fb): a rebooted edge locks 20 to 25 ms wrong where it used to wait. It takes a coincidence.

**Promise.** B6 / CLOCK-3 (16.7 ms). The new sentence in docs/clocks.md admits this only for "a line full both ways"; here the line never was. RULES step 6: a weaker promise is no fix.

**How it shows.** A route grows by g each way, an upload starts, and the host goes down. Meanwhile the old route returns. After the boot a queue of 2g rests in one direction
(made by the emulator's delay, not by TCP). 22 s later the edge locks and plays every frame g off: -20 ms for g = 20, +24 ms for g = 25. So does 60/20 after g = 40 (-20 ms).
The program from before plays nothing in these worlds, nor in the control, which the change does mend.

**Cause.** src/core/clock/bracket.cpp:261 (`follow_rest`) looks at the sum of the two directions only. Any rest whose sum is within 12 ms of twice the lower height passes, however it is divided.
The packets cannot tell this from the control, so it is a choice between dark and wrong.

**How often.** 5 of 5 edges in 2 runs; before, 0 of 5; the control passes. The script is for cases/hosts/. With real window-limited TCP both ways, of which the download ends, 0 of 5 edges locked wrongly.

**Fix.** The rule that caused it is undone, since the packets cannot tell the two apart.

**Test.** `BracketTest.AQueueAsLongAsARouteThatHasGoneGivesNoLock`, which fails with that rule.

**Cost.** An edge whose route had just grown, and whose queue ended while it was down, stays dark again: 28 of 160 simulated worlds, where the rule left 14.
