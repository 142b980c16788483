# A paused edge was billed for a break

**Found** by an independent check, whose report follows. `tests/cases/account/frozen-edge-billed-between-matches.py` shows it.

An edge that is paused from one match into the next is billed, as missed frames, for the break in which it had no right. Also at c2a63df. Same cause as `readmitted-site-is-charged`.

**Promise.** docs/promises.md, "What is owed": no frame is owed "while it has no right". CHANGELOG: the report "counts what a frozen, cut-off or dead site lacked".

**How it shows.** Rights by match, two matches 30 s apart, encoder running throughout. rome is stopped by SIGSTOP 3 s before the first ends and continued 3 s into the second.
Its decoder got 365 frames fewer than oslo's, which has the same rights. The sealed report says 1,082 missed. `--match` is right; the report with no span is not.
Also seen once: an edge is cut off, and `apply` drops a feed from its `takes` meanwhile; it is billed that feed's frames until it is back (574 for a cut of 19 s, of which 5 s were owed).

**Cause** (by reading). src/core/telemetry/account.cpp:725, `add_gap`: a numbered gap is never cut by the `excused` spans.

**How often.** 3 of 3; control (killed, not paused) passes.

The fix and the test are those of `readmitted-site-is-charged`.
