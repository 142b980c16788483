# An output is charged for the time before and after it

**Found** by an independent check, whose report follows. `tests/cases/account/replaced-output-is-charged.py` shows it.

`report --outputs` charges an output with unrecorded time for all the time before it was added and after it was removed. No fault at all.

**Promise.** docs/promises.md, `report`: it "counts what each site, host and decoder got". docs/operations.md: `unrecorded_seconds` is time in which it "was owed the
feed, but was down, never came, is still cut off, or its record is lost".

**How it shows.** `apply` moves an edge's output to another port after 20 s of 40. The host's row has 0 s unrecorded. The old output's row has 20.8 s, and the new one's 18.1 s.
Both rows are also given the host's later gaps as missed frames (seen: 4 frames at an output that had been removed 20 s before).

**Cause** (by reading). src/core/telemetry/account.cpp:465-469 accounts each output against the whole host's `debt` and gaps; nothing records when an output was opened or closed.

**How often.** 2 of 2, and in one other run; control passes.

**Weighed.** To infer an output's life from its entries was weighed: a killed host's last entries outlast its outputs' by up to 12 s, so that would guess. The edge has to record when an output opens and closes.

**Fix.** An edge records which outputs it has, in an `outputs` entry: as it opens a feed, at each change, and every hour. The report charges an output nothing from a list that lacks it until one that has it.

**Test.** `AsRunTest.AnOutputIsOwedOnlyWhileItsHostHasIt`.

**Cost.** One more kind of entry. A source of an earlier release keeps it, and shows it as an event.

**Left.** Older records have no lists, and an edge with more than 44 outputs of one feed lists none. Their outputs are charged as before.
