# An early output is charged for the time just before it was added

**Found** by an independent check, whose report follows. `tests/cases/account/added-early-output-charged.py` shows it.

An output that leaves early is charged, as unrecorded, for frames that were due at it before a reload added it.

**Promise.** docs/operations.md: "An output is charged only while its edge has it."

**How it shows.** A reload adds a UDP output with `offset=-2500ms`. Its decoder has a frame 0.2 s later and misses none, but its row has 2.46 s unrecorded. With no offset it has 0. Each return of such an output adds as much.

**Cause** (by reading). `OutputLog::tick` dates the new list by the capture time that plays with no offset. The early output starts that much further on. 96048f4 mends only the removal.

**How often.** 3 of 3, one of them a return. The last release has it too (2.42 s), so 96048f4 did not bring it in.

No fix has been tried.

**Mended.** An output opens at its first frame and closes at its last (`OwnEntriesTest.AnOutputIsOwedFromItsFirstFrameToItsLast`).
